"""The client library."""

from privmm.chunks.manifests import Matrix
from privmm.client.client import Client
from privmm.client.job import Job, as_completed
from privmm.client.status_page.server import serve_status_page

__all__ = ["Client", "Job", "Matrix", "as_completed", "serve_status_page"]
