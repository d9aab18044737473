"""Indexes, and the results of queries."""
