"""Handshakes between memory buffers, with a client at security level 0."""

import contextlib
import ssl
from datetime import UTC, datetime

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from cellvpp.deployment.certificates import create_authority, extract_certificate, issue_certificate
from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus.tls import create_tls_context

CCM8 = "ECDHE-ECDSA-AES128-CCM8"
AUTHORITY = create_authority("test")
ECDSA_SHA1 = b"\x02\x03"


def create_pem(key=None, algorithm=hashes.SHA256):
    key, pem = key or ec.generate_private_key(ec.SECP256R1()), serialization.Encoding.PEM
    certificate = x509.CertificateBuilder(
        issuer_name=x509.load_pem_x509_certificate(AUTHORITY).subject,
        subject_name=x509.Name.from_rfc4514_string("CN=client"),
        public_key=key.public_key(),
        serial_number=1,
        not_valid_before=datetime(2020, 1, 1, tzinfo=UTC),
        not_valid_after=datetime(9999, 1, 1, tzinfo=UTC),
    ).sign(serialization.load_pem_private_key(AUTHORITY, None), algorithm())
    key_pem = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return key_pem + certificate.public_bytes(pem)


def create_server_context(directory, authority=AUTHORITY):
    (directory / "ca.pem").write_bytes(extract_certificate(authority))
    (directory / "server.pem").write_bytes(issue_certificate(AUTHORITY, "server", "127.0.0.1"))
    return create_tls_context(directory / "server.pem", directory / "ca.pem")


def create_client_context(directory, pem=None, ciphers=CCM8):
    (directory / "client.pem").write_bytes(pem or create_pem())
    context = ssl.create_default_context(cadata=extract_certificate(AUTHORITY).decode())
    context.set_ciphers(f"{ciphers}:@SECLEVEL=0")
    context.load_cert_chain(directory / "client.pem")
    return context


def run_handshake(directory, client_context, edit_flight=bytes):
    """Return the cipher suite, or raise the server's error. It receives one byte at a time."""
    to_server, to_client, from_client = ssl.MemoryBIO(), ssl.MemoryBIO(), ssl.MemoryBIO()
    server = create_server_context(directory).wrap_bio(to_server, to_client, server_side=True)
    client = client_context.wrap_bio(to_client, from_client, server_hostname="server")
    for _ in range(2):
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        for byte in edit_flight(from_client.read()):
            to_server.write(bytes([byte]))
            with contextlib.suppress(ssl.SSLWantReadError):
                server.do_handshake()
    client.do_handshake()
    return server.cipher()[0]


def omit_signature_schemes(flight):
    """Rename the extension, whose list starts with ECDSA. Without it, TLS 1.2 uses SHA-1."""
    start = flight.rindex(b"\x04\x03\x05\x03")
    start = flight.rindex(b"\x00\x0d\x00", 0, start)
    return flight[:start] + b"\xff\xaa" + flight[start + 2 :]


def sign_with_sha1(flight):
    start = 0
    while start < len(flight):
        if (flight[start], flight[start + 5]) == (22, 15):  # a record with a CertificateVerify
            return flight[: start + 9] + ECDSA_SHA1 + flight[start + 11 :]
        start += 5 + int.from_bytes(flight[start + 3 : start + 5])
    return flight


@pytest.mark.parametrize("cipher", [CCM8, "ECDHE-ECDSA-AES128-GCM-SHA256"])
@pytest.mark.parametrize("key", [None, rsa.generate_private_key(65537, 2048)], ids=["ec", "rsa"])
def test_strong_client_connects(tmp_path, cipher, key):
    client_context = create_client_context(tmp_path, create_pem(key), cipher)
    assert run_handshake(tmp_path, client_context) == cipher


@pytest.mark.parametrize(
    "pem",
    [
        create_pem(rsa.generate_private_key(65537, 1024)),
        create_pem(ec.generate_private_key(ec.SECP224R1())),
        create_pem(algorithm=hashes.SHA224),
    ],
    ids=["rsa-1024", "p-224", "sha-224"],
)
def test_weak_certificate_is_refused_from_a_client_and_in_a_file(tmp_path, pem):
    for chain in (pem, create_pem() + extract_certificate(pem)):
        with pytest.raises(ssl.SSLError, match="needs an EC key"):
            run_handshake(tmp_path, create_client_context(tmp_path, chain))
    with pytest.raises(InputError, match=r"ca\.pem: the certificate 'CN=client' needs an EC key"):
        create_server_context(tmp_path, authority=pem)


@pytest.mark.parametrize(
    ("edit_flight", "reason"),
    [(sign_with_sha1, "scheme 0x0203"), (omit_signature_schemes, "scheme 0x0203|NO_SHARED_CIPHER")],
)
def test_sha1_signature_is_refused(tmp_path, edit_flight, reason):
    with pytest.raises(ssl.SSLError, match=reason):
        run_handshake(tmp_path, create_client_context(tmp_path), edit_flight)


def test_other_cipher_suites_are_refused(tmp_path):
    ciphers = f"ALL:eNULL:!ECDHE+ECDSA+AESGCM:!{CCM8}"
    with pytest.raises(ssl.SSLError, match="NO_SHARED_CIPHER"):
        run_handshake(tmp_path, create_client_context(tmp_path, ciphers=ciphers))


def test_small_curve_is_refused(tmp_path):
    client_context = create_client_context(tmp_path)
    client_context.maximum_version = ssl.TLSVersion.TLSv1_2
    client_context.set_ecdh_curve("secp224r1")
    with pytest.raises(ssl.SSLError, match="NO_SHARED_CIPHER"):
        run_handshake(tmp_path, client_context)


@pytest.mark.filterwarnings("ignore:ssl.TLSVersion")
def test_older_protocol_versions_are_refused(tmp_path):
    client_context = create_client_context(tmp_path, ciphers="ALL")
    client_context.minimum_version = ssl.TLSVersion.TLSv1
    client_context.maximum_version = ssl.TLSVersion.TLSv1_1
    with pytest.raises(ssl.SSLError, match="UNSUPPORTED_PROTOCOL"):
        run_handshake(tmp_path, client_context)
