"""TLS 1.2 with the cipher suite that IEEE 2030.5 mandates.

From OpenSSL 3.2, that suite needs security level 0, at which any key and hash are accepted. This
module therefore checks the certificates and the signatures of each handshake itself.
"""

import _ssl
import ssl
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Final, cast

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from cellvpp.errors import InputError

_CIPHERS: Final = "ECDHE+ECDSA+AESGCM:ECDHE-ECDSA-AES128-CCM8:@SECLEVEL=0"
_MIN_EC_KEY_BITS: Final = 256
_MIN_RSA_KEY_BITS: Final = 2048
_MIN_HASH_BYTES: Final = 32
# Codes of RFC 5246 and 8446: a content type, three handshake types, and the signature schemes
# that use SHA-256, SHA-384 or SHA-512 with RSA, ECDSA and RSA-PSS.
_HANDSHAKE: Final = 22
_CERTIFICATE: Final = 11
_SERVER_KEY_EXCHANGE: Final = 12
_CERTIFICATE_VERIFY: Final = 15
_SCHEMES: Final = {"0401", "0501", "0601", "0403", "0503", "0603", "0804", "0805", "0806"}


class _CheckedConnection(ssl.SSLObject):
    refusal: str | None = None

    def do_handshake(self) -> None:
        try:
            super().do_handshake()
        finally:
            if self.refusal is not None:
                raise ssl.SSLError(self.refusal)


def create_tls_context(certificate_file: Path, authority_file: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.verify_mode = ssl.CERT_REQUIRED
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.set_ciphers(_CIPHERS)
    context.sslobject_class = _CheckedConnection
    # `ssl` has no public setting for signature schemes.
    cast(Any, _ssl._SSLContext)._msg_callback.__set__(context, _check_message)
    try:
        context.load_cert_chain(certificate_file)
        context.load_verify_locations(authority_file)
    except OSError as error:
        raise InputError(
            f"cannot load {certificate_file} with {authority_file}: {error}; "
            "`cellvpp gateway test-client` creates test certificates"
        ) from error
    for path in (certificate_file, authority_file):
        try:
            for certificate in x509.load_pem_x509_certificates(path.read_bytes()):
                _check_certificate(certificate)
        except (ValueError, UnsupportedAlgorithm) as error:
            raise InputError(f"{path}: {error}") from error
    return context


def _check_message(
    connection: _CheckedConnection,
    direction: str,
    _version: int,
    content_type: int,
    message_type: int,
    message: bytes,
) -> None:
    if content_type != _HANDSHAKE:
        return
    body = message[4:]
    try:
        if message_type == _CERTIFICATE and direction == "read":
            for certificate in _iterate_certificates(body):
                _check_certificate(certificate)
        elif message_type == _CERTIFICATE_VERIFY:
            _check_signature(body)
        elif message_type == _SERVER_KEY_EXCHANGE and direction == "write":
            _check_signature(body[4 + body[3] :])  # after the curve, and the point with its length
    except Exception as error:  # `ssl` would discard it if the handshake needed more data
        connection.refusal = str(error)


def _iterate_certificates(body: bytes) -> Iterator[x509.Certificate]:
    """The list and each of its certificates start with a length of 3 bytes."""
    end = 3
    while (start := end + 3) < len(body):
        end = start + int.from_bytes(body[end:start])
        yield x509.load_der_x509_certificate(body[start:end])


def _check_signature(signature: bytes) -> None:
    if (scheme := signature[:2].hex()) not in _SCHEMES:
        raise ValueError(f"the signature scheme 0x{scheme} is not allowed")


def _check_certificate(certificate: x509.Certificate) -> None:
    key, algorithm = certificate.public_key(), certificate.signature_hash_algorithm
    if isinstance(key, ec.EllipticCurvePublicKey):
        has_strong_key = key.key_size >= _MIN_EC_KEY_BITS
    else:
        has_strong_key = isinstance(key, rsa.RSAPublicKey) and key.key_size >= _MIN_RSA_KEY_BITS
    if not (has_strong_key and algorithm and algorithm.digest_size >= _MIN_HASH_BYTES):
        raise ValueError(
            f"the certificate {certificate.subject.rfc4514_string()!r} needs an EC key of at least "
            f"{_MIN_EC_KEY_BITS} bits or an RSA key of {_MIN_RSA_KEY_BITS}, and at least SHA-256"
        )
