"""The limits on requests and memory."""
