"""Exceptions of the public interface, and the kind of each failure."""

import concurrent.futures
import enum
import errno
import ssl


class FailureKind(enum.Enum):
    """A value is a constant phrase, so the cluster may store it. A message may quote users' data."""

    INVALID_INPUT = "a layout or an option that privmm refuses"
    UNREADABLE = "a file that is corrupt or cannot be read"
    MISSING_VALUE = "a missing value"
    MISSING_ROW_ID = "a missing row ID"
    NOT_WHOLE = "a value that is not a whole number"
    NOT_FINITE = "a value that is not a finite number"
    OUT_OF_RANGE = "a value that is out of range"
    AMBIGUOUS_LABELS = "labels that are ambiguous or undeclared"
    DIFFERENT_NAMES = "the features and the weights have different names"
    DIFFERENT_SHAPES = "the features and the weights have different shapes"
    OVERFLOW = "the product may overflow"
    TOLERANCE = "the scores would miss the tolerance"
    BLOCKED_OUTPUT = "an output path that cannot be written"
    ACCESS_DENIED = "the cluster refuses the credential"
    INTERRUPTED = "its client got Ctrl-C or SIGTERM"
    OTHER = "another error, which the client's own output describes"
    CHANGED_INPUT = "an input changed while it was read"
    DISK_FULL = "a disk of the client is full"
    STORAGE_UNAVAILABLE = "a disk or a server of the inputs or outputs failed"
    CLUSTER_UNAVAILABLE = "the cluster is unavailable"
    JOB_FAILED = "the job failed"
    CANCELLED = "the job was cancelled or deleted"
    CONCURRENT_RUN = "another run has the same outputs"

    @property
    def is_transient(self) -> bool:
        """Whether the same call may succeed later."""
        return self in _TRANSIENT_KINDS


_TRANSIENT_KINDS = {
    FailureKind.CHANGED_INPUT,
    FailureKind.DISK_FULL,
    FailureKind.STORAGE_UNAVAILABLE,
    FailureKind.CLUSTER_UNAVAILABLE,
    FailureKind.JOB_FAILED,
    FailureKind.CANCELLED,
    FailureKind.CONCURRENT_RUN,
}


class PrivmmError(Exception):
    """Base class of every error that privmm reports to its user."""

    kind = FailureKind.OTHER
    subject: tuple[str, str] | None = None
    """The side and the name of the input at fault, if it is one."""

    def __init__(self, *arguments: object, kind: FailureKind | None = None) -> None:
        super().__init__(*arguments)
        self.kind = kind or self.kind


class InvalidInputError(PrivmmError):
    """A shape, value, file or setting is invalid. Nothing was acknowledged."""

    kind = FailureKind.INVALID_INPUT

    def reword(self, message: str) -> "InvalidInputError":
        """Return an error of the same kind and subject, without a traceback."""
        error = InvalidInputError(message, kind=self.kind)
        error.subject = self.subject
        return error


class JobFailedError(PrivmmError):
    """An acknowledged job ended without a product."""

    kind = FailureKind.JOB_FAILED


class ClusterUnavailableError(PrivmmError):
    """The cluster cannot be reached, or cannot store a request durably."""

    kind = FailureKind.CLUSTER_UNAVAILABLE


_KINDS_BY_ERRNO = {
    **dict.fromkeys([errno.ENOSPC, errno.EDQUOT], FailureKind.DISK_FULL),
    **dict.fromkeys(
        [errno.EIO, errno.ESTALE, errno.ENETUNREACH, errno.EHOSTUNREACH], FailureKind.STORAGE_UNAVAILABLE
    ),
    **dict.fromkeys(
        [errno.EACCES, errno.EPERM, errno.EROFS, errno.EISDIR, errno.EFBIG], FailureKind.BLOCKED_OUTPUT
    ),
}
_TRANSIENT_HTTP_STATUSES = (408, 421, 423, 425, 429)
_BOTOCORE_NETWORK_ERRORS = ("ConnectionError", "HTTPClientError")


def is_denied_or_absent(error: BaseException) -> bool:
    """The errors of HTTP have a status, and are no OSError."""
    status = getattr(error, "status", 0)
    is_refused = 400 <= status < 500 and status not in _TRANSIENT_HTTP_STATUSES
    return is_refused or isinstance(error, FileNotFoundError | PermissionError)


def _has_invalid_certificate(error: BaseException) -> bool:
    """botocore raises its own error while it handles that of TLS, and names no cause."""
    cause = error.__context__ if type(error).__module__.startswith("botocore.") else error.__cause__
    return isinstance(error, ssl.SSLCertVerificationError) or bool(cause and _has_invalid_certificate(cause))


def is_store_outage(error: BaseException) -> bool:
    """s3fs and each request wrap the errors of botocore, so the whole chain of causes counts."""
    if _has_invalid_certificate(error):
        return False
    if type(error).__module__.startswith("botocore."):
        response = getattr(error, "response", None) or {}
        status = response.get("ResponseMetadata", {}).get("HTTPStatusCode")
        is_unreachable = any(base.__name__ in _BOTOCORE_NETWORK_ERRORS for base in type(error).__mro__)
        return is_unreachable or status in (*_TRANSIENT_HTTP_STATUSES, 500, 502, 503, 504)
    return error.__cause__ is not None and is_store_outage(error.__cause__)


def classify_error(error: BaseException) -> FailureKind:
    """A reader reports its errors as invalid input, so a refusal by the system concerns an output."""
    if isinstance(error, PrivmmError):
        return error.kind
    if isinstance(error, KeyboardInterrupt):
        return FailureKind.INTERRUPTED
    if isinstance(error, concurrent.futures.CancelledError):
        return FailureKind.CANCELLED
    if _has_invalid_certificate(error):
        return FailureKind.UNREADABLE
    if is_store_outage(error):
        return FailureKind.STORAGE_UNAVAILABLE
    packages = {type(item).__module__.partition(".")[0] for item in (error, error.__cause__)}
    is_remote = not packages.isdisjoint({"aiohttp", "aiobotocore", "botocore"})
    if (is_remote or isinstance(error, ConnectionError | TimeoutError)) and not is_denied_or_absent(error):
        return FailureKind.STORAGE_UNAVAILABLE
    return _KINDS_BY_ERRNO.get(getattr(error, "errno", None) or 0, FailureKind.OTHER)
