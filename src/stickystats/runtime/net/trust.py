"""Which certificates a replica accepts: the authorities of sites, and revocations."""

import logging
import ssl
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping

from stickystats.runtime.config import COORDINATOR_GROUP, NodeConfig
from stickystats.runtime.net.connection import ADMIN_NAME, Connection, HandshakeError, Identity
from stickystats.runtime.net.revocations import REVOCATION_FRAME_PREFIX, RevocationStore

logger = logging.getLogger(__name__)


class TrustStore:
    """`trust_authority` lets the leaves of a PEM authority finish the site port's TLS handshake."""

    def __init__(self, config: NodeConfig, trust_authority: Callable[[bytes], None]) -> None:
        self._config = config
        self._trust_authority = trust_authority
        self._invitation_authorities: set[bytes] = set()
        self.site_authorities: dict[str, bytes] = {}
        self.revocations = RevocationStore(config.key_file.parent, config.authority_file.parent)
        self._load_lists(config.group, self.get_authority(config.group))
        if config.coordinator_authority_file is not None:
            self._load_lists(COORDINATOR_GROUP, self.get_authority(COORDINATOR_GROUP))

    def _load_lists(self, group: str, authority: bytes) -> None:
        self.revocations.load_lists(group, authority)
        self.revocations.add_missing_checksum(group)

    def set_site_authorities(self, authorities: Mapping[str, bytes]) -> set[str]:
        """Return the sites whose authority was added, replaced or removed."""
        from stickystats.runtime.net.certificates import check_authority

        previous, self.site_authorities = self.site_authorities, {}
        for group, authority in authorities.items():
            if previous.get(group) != authority:
                try:
                    check_authority(authority, group)
                    # A context cannot forget an authority, so `check_site` is the real check.
                    self._trust_authority(authority)
                except (ValueError, ssl.SSLError) as error:
                    logger.error("invalid authority", extra={"group": group, "reason": error})
                    continue
                self._load_lists(group, authority)
            self.site_authorities[group] = authority
        return {group for group, _ in previous.items() ^ self.site_authorities.items()}

    def add_invitation_authorities(self, authorities: Iterable[bytes]) -> None:
        """Let their leaves finish the TLS handshake. Only a `JoinServer` may then accept them."""
        for authority in set(authorities) - self._invitation_authorities:
            self._invitation_authorities.add(authority)
            try:
                self._trust_authority(authority)
            except (ValueError, ssl.SSLError) as error:
                logger.error("invalid invitation authority", extra={"reason": error})

    def check_site(self, connection: Connection) -> None:
        from stickystats.runtime.net.certificates import is_issued_by

        group, name, *_ = connection.identity
        is_site_channel = connection.channel in ("peer", "restore", "download")
        if not is_site_channel or name == ADMIN_NAME or group == self._config.group:
            raise HandshakeError(f"{group}/{name} may not open channel {connection.channel!r}")
        authority = self.site_authorities.get(group)
        if authority is None or not is_issued_by(connection.certificate, authority):
            raise HandshakeError(f"{group}/{name} is not certified by the authority of {group}")

    def is_revoked(self, identity: Identity) -> bool:
        """A damaged list may have revoked any certificate of its group."""
        return identity.group in self.revocations.problems or self.revocations.is_revoked(identity)

    def update_revocations(self, group: str, pem: bytes) -> bool:
        """Verify and save the list of `group`; return whether it is new."""
        if problem := self.revocations.problems.get(group):
            raise ValueError(problem)  # One peer's list must not overwrite the damaged file.
        return self.revocations.update_list(group, pem, self.get_authority(group))

    def get_authority(self, group: str) -> bytes:
        config = self._config
        if group == config.group:
            return config.authority_file.read_bytes()
        if config.coordinator_authority_file is not None:
            return config.coordinator_authority_file.read_bytes()
        return self.site_authorities.get(group, b"")

    def create_revocation_frames(self, peer_group: str, groups: Collection[str]) -> Iterator[bytes]:
        # A group also gets its own list back, in case it was restored from an older backup.
        # A peer gets every list, since the group that signed one may never connect to it again.
        if peer_group != self._config.group:
            groups = {self._config.group, peer_group}.intersection(groups)
        for group in self.revocations.lists.keys() & groups:
            yield REVOCATION_FRAME_PREFIX + f"{group}\n".encode() + self.revocations.get_pem(group)
