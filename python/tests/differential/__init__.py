"""Random tables, operations and queries, and the oracles that predict their results."""
