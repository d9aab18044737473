"""The Python client, the command line and the documents of the API."""
