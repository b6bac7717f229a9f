from tests.api.conftest import client, harness, replicated_harness
from tests.client.browser import browser, page

__all__ = ["browser", "client", "harness", "page", "replicated_harness"]
