"""The HTTP server, the Python client and the console."""
