"""The status page and its local server."""
