"""Appends, row changes, compaction and the names of tables."""
