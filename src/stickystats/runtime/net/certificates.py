"""Certificate authorities and leaves. Every group has its own authority.

A leaf's subject names a group (organization) and a replica or "admin" (common name). Keys are
P-256, which browsers accept for the API too.
"""

import ipaddress
import re
import secrets
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
LEAF_LIFETIME = timedelta(days=825)  # The longest that every browser accepts from a private CA.
CLOCK_SKEW = timedelta(days=1)


class Credentials(NamedTuple):
    """A certificate and its private key, in PEM."""

    certificate: bytes
    key: bytes


def create_authority(group: str) -> Credentials:
    key = ec.generate_private_key(ec.SECP256R1())
    subject = _create_name(group, f"authority-{secrets.token_hex(8)}")
    builder = _create_builder(subject, subject, key, key, AUTHORITY_LIFETIME, is_authority=True)
    return _encode_credentials(builder.sign(key, hashes.SHA256()), key)


def issue_certificate(
    authority: Credentials,
    group: str,
    name: str,
    hosts: Sequence[str] = (),
    lifetime: timedelta = LEAF_LIFETIME,
    earlier_cutoffs_s: Sequence[int] = (),
) -> Credentials:
    """Issue a leaf for (`group`, `name`). `hosts` are the names that HTTPS clients check.

    `earlier_cutoffs_s` are those of the existing revocations of `name`. One that was signed under
    a clock that was ahead would cover the new leaf, so the leaf's subject names it as exempt.
    """
    authority_key = serialization.load_pem_private_key(authority.key, None)
    if not isinstance(authority_key, ec.EllipticCurvePrivateKey):
        raise ValueError(f"the authority key of group {group} is not an elliptic-curve key")
    issuer = x509.load_pem_x509_certificate(authority.certificate).subject
    key = ec.generate_private_key(ec.SECP256R1())
    subject, not_before_s = _create_name(group, name), (datetime.now(UTC) - CLOCK_SKEW).timestamp()
    if exempt_cutoffs := " ".join(str(it) for it in earlier_cutoffs_s if it > int(not_before_s)):
        subject = x509.Name([*subject, x509.NameAttribute(NameOID.DN_QUALIFIER, exempt_cutoffs)])
    builder = _create_builder(
        subject, issuer, key, authority_key, lifetime, is_authority=False
    ).add_extension(
        x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]),
        critical=False,
    )
    if hosts:
        names = x509.SubjectAlternativeName([_create_host_name(host) for host in hosts])
        builder = builder.add_extension(names, critical=False)
    return _encode_credentials(builder.sign(authority_key, hashes.SHA256()), key)


def get_expiry(certificate: bytes) -> datetime:
    """Return the end of the validity of the first certificate in the PEM `certificate`."""
    return x509.load_pem_x509_certificate(certificate).not_valid_after_utc


def get_not_before_s(certificate: bytes) -> int:
    """Return the Unix time at which the validity of a PEM `certificate` starts."""
    return int(x509.load_pem_x509_certificate(certificate).not_valid_before_utc.timestamp())


def has_matching_key(credentials: Credentials) -> bool:
    """Return whether the key belongs to the first certificate."""
    key = serialization.load_pem_private_key(credentials.key, None)
    return key.public_key() == x509.load_pem_x509_certificate(credentials.certificate).public_key()


def match_keys(certificates: bytes, keys: bytes) -> list[Credentials]:
    """Return each of the PEM `certificates` that has a valid key among the PEM `keys`."""
    matches = []
    for certificate in x509.load_pem_x509_certificates(certificates):
        for key in re.split(rb"(?=-----BEGIN )", keys):
            credentials = Credentials(certificate.public_bytes(serialization.Encoding.PEM), key)
            with suppress(ValueError):
                if has_matching_key(credentials):
                    matches.append(credentials)
    return matches


def read_certificate_in_use(certificate_file: Path, key_file: Path | None) -> bytes:
    """Return the certificate that TLS presents: the key file's copy if only that has its key."""
    certificate = certificate_file.read_bytes()
    key = key_file.read_bytes() if key_file else b""
    matches = match_keys(certificate + b"\n" + key, key)
    return matches[0].certificate if matches else certificate


def has_subject(certificate: bytes, group: str, name: str) -> bool:
    """Return whether a PEM `certificate` has the subject that `issue_certificate` gives it."""
    return x509.load_pem_x509_certificate(certificate).subject == _create_name(group, name)


def get_serial(certificate: bytes) -> int:
    """Return the serial number of a PEM `certificate`, by which it is revoked."""
    return x509.load_pem_x509_certificate(certificate).serial_number


def get_fingerprint(certificate: bytes) -> str:
    """Return the fingerprint of each certificate in a PEM file, for people to compare."""
    return " and ".join(list_fingerprints(certificate))


def list_fingerprints(certificates: bytes) -> list[str]:
    """Return 160 bits of the SHA-256 of each certificate in the PEM `certificates`."""
    parsed = x509.load_pem_x509_certificates(certificates)
    return [item.fingerprint(hashes.SHA256())[:20].hex("-", 4) for item in parsed]


def find_oldest_issuer(leaves: Sequence[bytes], authorities: bytes) -> str | None:
    """Return the fingerprint of the last of `authorities` that one of `leaves` names as issuer."""
    issuers = set()
    for leaf in leaves:
        with suppress(ValueError):  # A damaged certificate names no issuer.
            issuers.add(x509.load_pem_x509_certificate(leaf).issuer)
    parsed = x509.load_pem_x509_certificates(authorities)
    pairs = list(zip(parsed, list_fingerprints(authorities), strict=True))
    return next((fingerprint for item, fingerprint in pairs[::-1] if item.subject in issuers), None)


def check_authority(authority: bytes, group: str) -> None:
    """Raise `ValueError` unless every certificate in the PEM `authority` names `group` alone.

    TLS finds an issuer by subject, so an authority with another site's subject could shadow it.
    """
    for certificate in x509.load_pem_x509_certificates(authority):
        attributes = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATION_NAME)
        groups = [attribute.value for attribute in attributes]
        if groups != [group]:
            raise ValueError(f"the authority names groups {groups}, expected {group!r}")


def is_issued_by(leaf: bytes, authority: bytes) -> bool:
    """Return whether a certificate in the PEM `authority` directly issued the DER `leaf`."""
    for issuer in x509.load_pem_x509_certificates(authority):
        try:
            x509.load_der_x509_certificate(leaf).verify_directly_issued_by(issuer)
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
            continue
        return True
    return False


def _create_name(group: str, name: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, group),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
        ]
    )


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_builder(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    issuer_key: ec.EllipticCurvePrivateKey,
    lifetime: timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    not_before = datetime.now(UTC) - CLOCK_SKEW
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(not_before)
        .not_valid_after(not_before + lifetime)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), False
        )
    )


def _encode_credentials(
    certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey
) -> Credentials:
    encoded_key = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return Credentials(certificate.public_bytes(serialization.Encoding.PEM), encoded_key)
