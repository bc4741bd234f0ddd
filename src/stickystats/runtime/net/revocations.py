"""Certificate revocation lists, each signed by its group's authority.

A list is not replicated state: connected replicas pass it on. So it spreads without a quorum, and
a rollback of a data directory cannot undo it. A group's lists are merged, and never replaced,
because a restored copy of its directory can sign a new list that lacks earlier revocations.
"""

import re
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

import msgspec

from stickystats.runtime.files import read_with_retry, write_private_file
from stickystats.runtime.net.connection import Identity

# Byte 0xC1 starts neither a MessagePack value nor a consensus message.
REVOCATION_FRAME_PREFIX = b"\xc1revocations 1\n"
REVOCATION_METHOD = "update_revocations"
MAX_LIST_BYTES = 1 << 20
MAX_LIST_COUNT = 64
LIST_SUFFIX = ".crl"
_CUTOFFS_OID = "2.25.81762305931748220457156392018834761253"  # Of an extension of a list.
_PEM_PATTERN = re.compile(rb"-----BEGIN X509 CRL-----[^-]*-----END X509 CRL-----\n?")


class Revocations(NamedTuple):
    serials: frozenset[int] = frozenset()
    # By holder: every certificate whose validity starts before this Unix time is revoked. That
    # covers those whose serial numbers the signer does not know, as after a restore.
    # The key "HOLDER CUTOFF" applies to the holder's certificates that are exempt from CUTOFF.
    cutoffs_s: Mapping[str, int] = {}

    def is_revoked(self, identity: Identity) -> bool:
        exempt_cutoffs = identity.exempt_cutoffs.split()
        keys = {identity.name, *(f"{identity.name} {item}" for item in exempt_cutoffs)}
        return identity.serial in self.serials or any(
            key in keys and identity.not_before_s < cutoff_s and str(cutoff_s) not in exempt_cutoffs
            for key, cutoff_s in self.get_effective().cutoffs_s.items()
        )

    def get_effective(self) -> "Revocations":
        """Omit the cutoffs in the future, which would also revoke every new certificate."""
        now_s = time.time()
        return self._replace(
            cutoffs_s={key: it for key, it in self.cutoffs_s.items() if it <= now_s}
        )

    def merge_with(self, other: "Revocations") -> "Revocations":
        cutoffs_s = dict(sorted([*self.cutoffs_s.items(), *other.cutoffs_s.items()]))
        return Revocations(self.serials | other.serials, cutoffs_s)


class RevocationList(NamedTuple):
    number: int  # Of two lists with equal revocations, the one with the higher number is kept.
    revocations: Revocations
    pem: bytes


def create_revocation_list(
    authority_certificate: bytes, authority_key: bytes, number: int, revocations: Revocations
) -> bytes:
    from datetime import UTC, datetime

    from cryptography import x509
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    authority, now = x509.load_pem_x509_certificate(authority_certificate), datetime.now(UTC)
    key = serialization.load_pem_private_key(authority_key, None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError("the authority key is not an elliptic-curve key")
    cutoffs = msgspec.json.encode(revocations.cutoffs_s)
    builder = (
        x509.CertificateRevocationListBuilder()
        .issuer_name(authority.subject)
        .last_update(now)
        .next_update(authority.not_valid_after_utc)
        .add_extension(x509.CRLNumber(number), critical=False)
        .add_extension(
            x509.UnrecognizedExtension(x509.ObjectIdentifier(_CUTOFFS_OID), cutoffs), critical=False
        )
    )
    for serial in sorted(revocations.serials):
        entry = x509.RevokedCertificateBuilder().serial_number(serial).revocation_date(now)
        builder = builder.add_revoked_certificate(entry.build())
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def parse_revocation_list(pem: bytes, authority: bytes) -> RevocationList:
    """Raise `ValueError` if `pem` is malformed, or not signed by the PEM `authority`."""
    from cryptography import x509
    from cryptography.hazmat.primitives.asymmetric import ec

    try:
        parsed = x509.load_pem_x509_crl(pem)
        keys = [item.public_key() for item in x509.load_pem_x509_certificates(authority)]
        if not any(
            isinstance(key, ec.EllipticCurvePublicKey) and parsed.is_signature_valid(key)
            for key in keys
        ):
            raise ValueError("the revocation list is not signed by the group's authority")
        number = parsed.extensions.get_extension_for_class(x509.CRLNumber).value.crl_number
    except (x509.ExtensionNotFound, x509.DuplicateExtension, x509.InvalidVersion) as error:
        raise ValueError(f"invalid revocation list: {error}") from error
    cutoffs_s: dict[str, int] = {}
    for extension in parsed.extensions:
        if extension.oid.dotted_string == _CUTOFFS_OID:
            cutoffs_s = msgspec.json.decode(extension.value.value, type=dict[str, int])
    serials = frozenset(entry.serial_number for entry in parsed)
    return RevocationList(number, Revocations(serials, cutoffs_s), pem)


class RevocationStore:
    """The verified lists of each group, from files named GROUP.crl. Updates go to `directory`."""

    def __init__(self, directory: Path, *other_directories: Path) -> None:
        self._directories = (directory, *other_directories)
        self.lists: dict[str, list[RevocationList]] = {}
        self._revocations: dict[str, Revocations] = {}
        self.problems: dict[str, str] = {}  # By group that has a damaged or unreadable file.
        self.unsaved_groups: set[str] = set()

    def load_lists(self, group: str, authority: bytes) -> None:
        """Read the stored lists of `group`, except those of an authority that it has dropped."""
        lists, problem = [], None
        if group in self.unsaved_groups:
            lists += _parse_lists(self.get_pem(group), authority)[0]
        for directory in self._directories:
            path = directory / f"{group}{LIST_SUFFIX}"
            try:
                content = read_with_retry(path)
                lists += _parse_lists(content, authority)[0]
                check_file_content(content, authority)
            except FileNotFoundError:
                continue
            except (OSError, ValueError) as error:
                problem = (
                    f"every certificate of {group} is refused, because its revocation list {path} "
                    f"is damaged or unreadable ({error}); copy another replica's {path.name} there"
                )
        self._set_lists(group, _remove_redundant_lists(lists))
        self.problems.pop(group, None)
        if problem is not None:
            self.problems[group] = problem

    def add_missing_checksum(self, group: str) -> None:
        """Version 0.5.0 wrote none. After an error, the next start tries again."""
        with suppress(OSError):
            content = (self._directories[0] / f"{group}{LIST_SUFFIX}").read_bytes()
            if self.is_intact(group) and _PEM_PATTERN.match(content):
                self._write_file(group, content)

    def is_intact(self, group: str) -> bool:
        return group in self._revocations and group not in self.problems

    def replace_damaged_lists(self, group: str, pems: Iterable[bytes], authority: bytes) -> None:
        received = [item for pem in pems for item in _parse_lists(pem, authority)[0]]
        lists = _remove_redundant_lists([*self.lists.get(group, ()), *received])
        self._write_file(group, b"".join(item.pem for item in lists))
        self._set_lists(group, lists)
        del self.problems[group]

    def get_revocations(self, group: str) -> Revocations:
        return self._revocations.get(group, Revocations())

    def is_revoked(self, identity: Identity) -> bool:
        # Not the merged lists, in which a future or exempt cutoff hides every lower one.
        return any(it.revocations.is_revoked(identity) for it in self.lists.get(identity.group, ()))

    def list_cutoffs_s(self, group: str, holder: str) -> list[int]:
        lists = self.lists.get(group, ())
        items = (item for it in lists for item in it.revocations.cutoffs_s.items())
        return sorted({cutoff_s for key, cutoff_s in items if key.partition(" ")[0] == holder})

    def get_pem(self, group: str) -> bytes:
        return b"".join(item.pem for item in self.lists.get(group, ()))

    def update_list(self, group: str, pem: bytes, authority: bytes) -> bool:
        """Verify and save the lists in `pem`; return whether that changed those of `group`.

        After an `OSError` they are in effect, and `save_lists` repeats the write.
        """
        if pem in (b"", self.get_pem(group)):
            return False
        verified, error = _parse_lists(pem, authority)
        if future_lists := [
            it for it in verified if it.revocations != it.revocations.get_effective()
        ]:
            verified = [item for item in verified if item not in future_lists]
            error = ValueError(
                "the revocation list was signed with a clock that is over a day ahead"
            )
        if error and not verified:
            raise error
        lists = _remove_redundant_lists([*self.lists.get(group, ()), *verified])
        if (merged := b"".join(item.pem for item in lists)) == self.get_pem(group):
            return False
        _split_lists(merged)
        self._set_lists(group, lists)
        self.unsaved_groups.add(group)
        self.save_lists()
        return True

    def save_lists(self) -> None:
        for group in sorted(self.unsaved_groups):
            self._write_file(group, self.get_pem(group))
            self.unsaved_groups.remove(group)

    def _write_file(self, group: str, pem: bytes) -> None:
        write_private_file(self._directories[0] / f"{group}{LIST_SUFFIX}", _add_checksum(pem))

    def _set_lists(self, group: str, lists: list[RevocationList]) -> None:
        self.lists.pop(group, None)
        self._revocations[group] = Revocations()
        for item in lists:
            self.lists.setdefault(group, []).append(item)
            self._revocations[group] = self._revocations[group].merge_with(item.revocations)


def _add_checksum(pem: bytes) -> bytes:
    """A damaged list fails its signature, but so does an intact one of a dropped authority."""
    return b"sha256 %b\n%b" % (sha256(pem).hexdigest().encode(), pem)


def check_file_content(content: bytes, authority: bytes | None) -> None:
    """Raise `ValueError` unless `content` has a matching checksum, or only intact PEM lists.

    Without an `authority`, the signatures of such lists are not verified.
    """
    is_legacy_file = content and not _PEM_PATTERN.sub(b"", content)
    if not is_legacy_file and content != _add_checksum(content.partition(b"\n")[2]):
        raise ValueError("the checksum does not match")
    if is_legacy_file and authority is not None:
        _check_legacy_lists(content, authority)


def _check_legacy_lists(content: bytes, authority: bytes) -> None:
    """Raise `ValueError` if a list without a checksum is damaged, and not a dropped authority's.

    Each authority has a unique subject. So a damaged list either names a trusted issuer and fails
    its signature, or names another issuer and verifies once that field is corrected.
    """
    from cryptography import x509
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives import hashes
    from cryptography.hazmat.primitives.asymmetric import ec

    for pem in _split_lists(content):
        if (error := _parse_lists(pem, authority)[1]) is None:
            continue
        try:
            parsed = x509.load_pem_x509_crl(pem)
            issuer = parsed.issuer.public_bytes()
        except (x509.InvalidVersion, KeyError, TypeError):
            raise error from None
        for certificate in x509.load_pem_x509_certificates(authority):
            subject, key = certificate.subject.public_bytes(), certificate.public_key()
            if subject in parsed.tbs_certlist_bytes or issuer not in parsed.tbs_certlist_bytes:
                raise error
            if isinstance(key, ec.EllipticCurvePublicKey):
                corrected = parsed.tbs_certlist_bytes.replace(issuer, subject, 1)
                with suppress(InvalidSignature):
                    key.verify(parsed.signature, corrected, ec.ECDSA(hashes.SHA256()))
                    raise error


def _split_lists(pem: bytes) -> list[bytes]:
    if len(pem) > MAX_LIST_BYTES:
        raise ValueError(f"the revocation lists have {len(pem)} bytes, over {MAX_LIST_BYTES}")
    if not 0 < len(parts := _PEM_PATTERN.findall(pem)) <= MAX_LIST_COUNT:
        raise ValueError(f"expected 1 to {MAX_LIST_COUNT} revocation lists, got {len(parts)}")
    return parts


def _parse_lists(pem: bytes, authority: bytes) -> tuple[list[RevocationList], ValueError | None]:
    """Return the lists that verify, and the error of one that does not."""
    lists: list[RevocationList] = []
    last_error = None
    try:
        parts = _split_lists(pem)
    except ValueError as error:
        return [], error
    for part in parts:
        try:
            lists.append(parse_revocation_list(part, authority))
        except ValueError as error:
            last_error = error
    return lists, last_error


def _remove_redundant_lists(lists: Iterable[RevocationList]) -> list[RevocationList]:
    """Keep, from the highest number down, each list that revokes something more."""
    kept: list[RevocationList] = []
    revocations = Revocations()
    for item in sorted(lists, key=lambda item: (item.number, item.pem), reverse=True):
        if (merged := revocations.merge_with(item.revocations)) != revocations:
            kept.append(item)
            revocations = merged
    return kept
