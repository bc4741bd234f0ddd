"""The part of a replica that the monitors which move its leadership can use."""

from collections.abc import Callable, Sequence
from typing import NamedTuple


class LeadershipControl(NamedTuple):
    peer_names: Sequence[str]
    is_leader: Callable[[], bool]
    get_leader_name: Callable[[], str | None]
    transfer_leadership: Callable[[str], None]
