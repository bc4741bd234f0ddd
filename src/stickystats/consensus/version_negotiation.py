"""Raises a group's protocol version once every replica supports a later one.

Each message starts with the sender's applied group version and the latest version that it supports.
The leader logs the lowest supported version of all replicas. A replica that does not support the
group's version ignores the group: it neither votes, nor stores an entry, nor copies a checkpoint.
An absent replica cannot return with less than `MIN_PROTOCOL_VERSION`, so that one needs a majority.
"""

from stickystats.consensus.machine import Machine
from stickystats.consensus.messages import Entry
from stickystats.consensus.raft import Raft
from stickystats.versions import MIN_PROTOCOL_VERSION


class VersionNegotiation:
    def __init__(self, raft: Raft, machine: Machine) -> None:
        self._raft = raft
        self._machine = machine
        self._max_version = raft.settings.max_protocol_version
        self.min_version = min(MIN_PROTOCOL_VERSION, self._max_version)
        self._peer_max_versions: dict[str, int] = {}
        self._proposal = (0, 0)  # The term and the version.
        self.unsupported_versions: dict[str, int] = {}  # Group versions, by the peer that has it.

    def accept_header(self, sender: str, group_version: int, max_version: int) -> bool:
        """Record the versions of `sender`, and return whether its message can be decoded."""
        self._peer_max_versions[sender] = max_version
        if group_version > self._max_version:
            self.unsupported_versions[sender] = group_version
        return group_version <= self._max_version

    def remove_peer(self, name: str) -> None:
        """Call when the connection to `name` closes, since its next boot can run other code."""
        self._peer_max_versions.pop(name, None)
        self.unsupported_versions.pop(name, None)

    @property
    def is_proposal_pending(self) -> bool:
        term, version = self._proposal
        return term == self._raft.term and version > self._machine.protocol_version

    def propose_version(self) -> None:
        """On the leader, append the version that every replica supports, if that is a later one."""
        raft, group_version = self._raft, self._machine.protocol_version
        if group_version == self._max_version or not raft.leader or raft.leader.successor:
            return
        peer_versions = [
            self._peer_max_versions.get(it, self.min_version) for it in raft.peer_names
        ]
        version = min([self._max_version, *peer_versions])
        if version > group_version and (raft.term, version) > self._proposal:
            self._proposal = (raft.term, version)
            raft.log.append(Entry(raft.term, version))
