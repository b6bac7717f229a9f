"""Which of a local cluster's own credentials can still be used."""

from collections.abc import Container
from pathlib import Path

from privmm.deploy.deployment import CREDENTIAL_DIRECTORY, Deployment, get_config_path, get_profile_path
from privmm.protocol.identity import CERTIFICATE_FILE_NAME, KEY_FILE_NAME, load_identity

_REPLACEMENT_PREFIX = "local-operator"


def is_disabled(node_directory: Path, revoked_serials: Container[str]) -> bool:
    """Return whether the node's certificate is revoked, or a retirement has erased its key."""
    directory = node_directory / CREDENTIAL_DIRECTORY
    return (directory / CERTIFICATE_FILE_NAME).exists() and (
        not (directory / KEY_FILE_NAME).exists()
        or any(serial in revoked_serials for serial in load_identity(directory).serials)
    )


def find_operator_profile(deployment: Deployment) -> Path | None:
    """Return the profile of the client `operator`, or once that is revoked, of its replacement."""
    default_directory = get_profile_path(deployment.directory).parent
    revoked_serials = deployment.find_revoked_serials()
    for directory in (default_directory, *sorted(default_directory.parent.glob(f"{_REPLACEMENT_PREFIX}-*"))):
        has_certificate = (directory / CREDENTIAL_DIRECTORY / CERTIFICATE_FILE_NAME).exists()
        if has_certificate and not is_disabled(directory, revoked_serials):
            return get_config_path(directory, "client")
    return None


def prepare_operator_profile(deployment: Deployment) -> Path:
    """Return a valid operator's profile with the current addresses. Enroll a replacement if necessary."""
    path = find_operator_profile(deployment)
    if path is None:
        [name] = deployment.authority.register_identities("client", [None], _REPLACEMENT_PREFIX)
        directory = deployment.enroll_nodes("client", {name: None}, client_role="operator")[name]
        return get_config_path(directory, "client")
    deployment.write_config("client", path.parent.name, path.parent)
    return path
