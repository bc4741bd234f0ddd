"""The contract between a consensus replica and the application that it replicates.

Neither side does I/O. A host (the runtime or the simulator) delivers messages and clock ticks on
one thread, and after each batch of inputs calls `Application.flush`, then drains the replica.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol

from stickystats.consensus.storage.disk import DiskLevel


class Peer(NamedTuple):
    """An authenticated replica of another group."""

    group: str
    replica: str


class Records(Protocol):
    """The unbounded part of the replicated state: an ordered map that never deletes."""

    def get(self, key: bytes) -> bytes | None: ...

    def put(self, key: bytes, value: bytes) -> None:
        """Insert or overwrite `key` (at most 1 KiB). Valid only inside `Application.apply`."""

    def scan(self, prefix: bytes, start: bytes = b"") -> Iterator[tuple[bytes, bytes]]:
        """Yield the records under `prefix` with key >= `prefix + start`, in key order.

        The iterator is valid only until the next `put`, or until control returns to the host.
        """


class Group(Protocol):
    """An application's handle on its own replica."""

    @property
    def records(self) -> Records: ...

    @property
    def term(self) -> int: ...

    @property
    def protocol_version(self) -> int:
        """The latest that the group has logged. Entries and messages must be valid in it."""

    @property
    def leader_name(self) -> str | None: ...

    @property
    def is_trusted(self) -> bool: ...

    @property
    def peer_names(self) -> list[str]:
        """The other replicas of this group."""

    @property
    def disk_level(self) -> DiskLevel:
        """That of the majority with the most space. Unless it is `OK`, accept no new work."""

    def is_replica_slow(self, name: str) -> bool:
        """Return whether replica `name` is disconnected, silent or clearly slower than another.

        On the leader, this is also true of a recovering follower.
        """

    def send_to_replica(self, name: str, payload: bytes) -> None:
        """Send `payload` to the application of replica `name`, with the current or next flush.

        Works in any role and term. The message can be lost, duplicated or reordered.
        """

    def propose(self, command: bytes) -> None:
        """Append `command` to the log; a follower forwards it to the leader.

        A leader's proposals are applied in order unless it loses leadership. A forwarded proposal
        can be lost, duplicated or reordered.
        """

    def request_read(self, callback: Callable[[], None]) -> None:
        """Call `callback` once every entry committed before this call has been applied here.

        Works on any trusted replica, shares one round trip between concurrent calls, and retries
        across leader changes.
        """

    def transfer_leadership(self, successor: str | None = None) -> None:
        """Hand leadership to `successor`, or the most up-to-date follower, if it is trusted."""


class Application(Protocol):
    """A replicated state machine and the volatile protocol logic around it."""

    def restore(self, state: bytes | None) -> None:
        """Load the bounded state at boot or after a state transfer; `None` is the empty state."""

    def serialize(self) -> bytes:
        """Return the bounded state, for a checkpoint."""

    def apply(self, command: bytes) -> None:
        """Apply one committed command, deterministically."""

    def create_cold_start_command(self) -> bytes | None:
        """Return the first command of a leader that no majority of trusted replicas has elected.

        The log may then lack committed entries, since old disks look like a reboot. The command
        is committed before any replica becomes trusted.
        """

    def set_leadership(self, is_leader: bool) -> None:
        """`True` once this replica leads, is trusted and has applied an entry of its own term.

        `False` precedes the next `True`, and any `restore` or `apply` from a later term.
        """

    def receive(self, peer: Peer, payload: bytes) -> None:
        """Handle a message from another group. `payload` is untrusted."""

    def receive_from_replica(self, name: str, payload: bytes) -> None:
        """Handle a message that replica `name` sent with `Group.send_to_replica`."""

    def set_connected(self, peer: Peer, is_connected: bool) -> None: ...

    def tick(self, now_ms: float) -> None:
        """Advance the monotonic clock. Called before each batch of inputs and at the deadline."""

    def get_deadline_ms(self) -> float:
        """Return the monotonic time at which the next `tick` is due."""

    def flush(self) -> list[tuple[Peer, bytes]]:
        """Return and clear the messages for other groups. May propose."""


class Migration(Protocol):
    """Precedes an application, and applies the entries of earlier versions in its place.

    Its methods replace those of the application, which has the empty state while `is_pending`.
    """

    @property
    def is_pending(self) -> bool: ...

    def restore(self, state: bytes | None) -> None: ...

    def serialize(self) -> bytes: ...

    def apply(self, command: bytes) -> None: ...

    def set_leadership(self, is_leader: bool) -> None: ...
