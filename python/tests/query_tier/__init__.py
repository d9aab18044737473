"""The freshness and availability of queries."""
