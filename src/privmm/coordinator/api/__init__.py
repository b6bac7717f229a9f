"""The HTTPS API for clients and operators."""

from privmm.coordinator.api.application import JOBS_KEY, create_api_application

__all__ = ["JOBS_KEY", "create_api_application"]
