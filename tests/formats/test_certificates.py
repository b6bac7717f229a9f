"""A server's invalid certificate is no outage: the same call fails again."""

import ssl

import botocore.exceptions
import pytest

from privmm.errors import classify_error, is_store_outage


@pytest.mark.parametrize(
    ("tls_error", "is_transient"), [(ssl.SSLCertVerificationError(), False), (ssl.SSLEOFError(), True)]
)
def test_only_an_invalid_certificate_is_a_permanent_tls_error(tls_error, is_transient):
    http_error, s3_error = ConnectionError(), OSError()
    http_error.__cause__ = tls_error
    s3_error.__cause__ = botocore.exceptions.SSLError(endpoint_url="https://store", error=tls_error)
    s3_error.__cause__.__context__ = tls_error
    assert classify_error(http_error).is_transient == classify_error(s3_error).is_transient == is_transient
    assert is_store_outage(s3_error) == is_transient
