"""Object stores, damage, cleanup and recovery."""
