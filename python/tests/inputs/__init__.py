"""Input formats, types and imports."""
