"""A cluster's private certificate authority."""

import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Final

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cellvpp.errors import InputError
from cellvpp.runtime.transport.handshake import Peer

AUTHORITY_NAME: Final = "authority"
AUTHORITY_VALIDITY: Final = timedelta(days=20 * 365)
CERTIFICATE_VALIDITY: Final = timedelta(days=2 * 365)
_EXPIRY_SPACING: Final = timedelta(days=3)
_EXPIRY_SLOT_COUNT: Final = 60
_BACKDATING: Final = timedelta(days=7)  # so that a host with a slow wall clock can connect
_PEM: Final = serialization.Encoding.PEM


def create_authority(cluster_id: str) -> bytes:
    """Return a new authority's key and self-signed certificate as PEM."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = _create_name(f"cellvpp cluster {cluster_id}")
    builder = _start_certificate(name, key, AUTHORITY_VALIDITY, is_authority=True).issuer_name(name)
    return _encode_pem(key, builder.sign(key, hashes.SHA256()))


def extract_certificate(pem: bytes) -> bytes:
    """Return the certificate in `pem` without its key."""
    return x509.load_pem_x509_certificate(pem).public_bytes(_PEM)


def create_trust_anchor(authority_pem: bytes, revoked_names: Sequence[str]) -> bytes:
    """Return the authority's certificate as PEM, with constraints that exclude `revoked_names`.

    TLS clients ignore revocation lists by default, but check name constraints. These are on the
    subject, because a DNS name such as `node-3` can also be another node's address.
    """
    if not revoked_names:
        return extract_certificate(authority_pem)
    authority, key = _load_authority(authority_pem)
    validity = authority.not_valid_after_utc - datetime.now(UTC)
    subtrees = [x509.DirectoryName(_create_name(name)) for name in revoked_names]
    builder = (
        _start_certificate(authority.subject, key, validity, is_authority=True)
        .issuer_name(authority.subject)
        .add_extension(x509.NameConstraints(None, subtrees), critical=True)
    )
    return builder.sign(key, hashes.SHA256()).public_bytes(_PEM)


def read_expiry_s(path: Path) -> float:
    """Return the Unix time at which the certificate in the PEM file `path` expires."""
    return x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc.timestamp()


def choose_validity(peer: Peer) -> timedelta:
    """Stagger the expiry times, so that a missed renewal costs one process at a time."""
    slot = (2 * peer.id + (peer.kind == "gateway")) % _EXPIRY_SLOT_COUNT
    return CERTIFICATE_VALIDITY + slot * _EXPIRY_SPACING


def issue_certificate(
    authority_pem: bytes,
    name: str,
    server_address: str | None,
    generation: int = 0,
    validity: timedelta = CERTIFICATE_VALIDITY,
) -> bytes:
    """Return a new key and certificate as PEM. Without `server_address` it cannot be a server's."""
    authority, authority_key = _load_authority(authority_pem)
    names: list[x509.GeneralName] = [x509.DNSName(name)]
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if server_address is not None:
        names.append(_create_alternative_name(server_address))
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
    key = ec.generate_private_key(ec.SECP256R1())
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    qualifier = x509.NameAttribute(NameOID.GENERATION_QUALIFIER, str(generation))
    subject = x509.Name([*_create_name(name), qualifier])
    builder = (
        _start_certificate(subject, key, validity, is_authority=False)
        .issuer_name(authority.subject)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(key_identifier, critical=False)
    )
    return _encode_pem(key, builder.sign(authority_key, hashes.SHA256()))


def _load_authority(pem: bytes) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    certificate = x509.load_pem_x509_certificate(pem)
    key = serialization.load_pem_private_key(pem, password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError("the certificate authority's key is not an elliptic curve key")
    return certificate, key


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_alternative_name(address: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(address))
    except ValueError:
        return x509.DNSName(address)


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity: timedelta, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _BACKDATING)
        .not_valid_after(now + validity)
        .add_extension(constraints, critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _encode_pem(key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate) -> bytes:
    key_pem = key.private_bytes(
        _PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return key_pem + certificate.public_bytes(_PEM)
