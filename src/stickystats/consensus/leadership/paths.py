"""Measures the paths between the coordinator's replicas and a site's, while that site is late.

Regular pings would cost the coordinator time in proportion to the site count. So its leader
*watches* a site only after one of its replicas has been silent, and its followers join in. Each
pings every replica of that site. The leader's pings carry its results, so the site's replicas learn
how their own paths compare without sending any. A prompt answer from the site's leader ends the
pings: the silent replica was a follower, or had nothing to say.
"""

import logging
from collections.abc import Collection
from dataclasses import dataclass, field
from math import inf
from typing import TYPE_CHECKING, Annotated

import msgspec

from stickystats.consensus.interface import Peer
from stickystats.consensus.leadership.probes import Probes
from stickystats.consensus.leadership.scores import MARGIN_MS, RATIO
from stickystats.consensus.messages import Compact, PathDelays

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft

logger = logging.getLogger(__name__)

PATH_PREFIX = b"\xc1path "  # No MessagePack value starts with this byte.
RESPONSE_TIMEOUT_MS = 150
PING_INTERVAL_MS = 100
WATCH_DURATION_MS = 1500  # Also the longest silence of a site, whose leader reports every second.
CLEARED_DURATION_MS = 500  # A site whose leader answered promptly is not pinged for this long.
MAX_WATCH_COUNT = 16
# A pong would wait behind this much data, and so would a pong from any other leader of the site.
MAX_WATCH_INPUT_BYTES = 16 << 10


class Ping(Compact, tag=1):
    sent_ms: float
    # By replica of the recipient's group. Empty unless the sender leads.
    delays_ms: dict[str, Annotated[float, msgspec.Meta(ge=0)]]


class Pong(Compact, tag=2):
    echo_ms: float
    is_leader: bool


_decoder: msgspec.msgpack.Decoder[Ping | Pong] = msgspec.msgpack.Decoder(Ping | Pong)


@dataclass(slots=True)
class Watch:
    start_ms: float
    end_ms: float
    ping_ms: float = -inf
    input_bytes: int = 0
    is_cleared: bool = False
    has_reported_delays: bool = False
    # By replica: when its last answered ping was sent, and that ping's round trip.
    answers: dict[str, tuple[float, float]] = field(default_factory=dict)

    def get_delay_ms(self, name: str, now_ms: float) -> float:
        echo_ms, round_trip_ms = self.answers.get(name, (self.start_ms - PING_INTERVAL_MS, 0))
        return max(round_trip_ms, now_ms - echo_ms - PING_INTERVAL_MS)


@dataclass(slots=True)
class RemoteGroup:
    check_ms: float  # the group is watched if it stays silent until then
    connection_times_ms: dict[str, float] = field(default_factory=dict)  # by connected replica
    min_round_trip_ms: float | None = None


class Paths:
    def __init__(self, raft: "Raft", probes: Probes) -> None:
        self._raft = raft
        self._probes = probes
        self._groups: dict[str, RemoteGroup] = {}
        self._watches: dict[str, Watch] = {}  # by group
        self._waiting_names: dict[str, None] = {}  # of late groups without a watch, oldest first
        self._send_times_ms: dict[Peer, float] = {}  # of the first message since the last input
        self._check_ms = raft.now_ms
        self._received_delays: PathDelays = {}
        self._received_ms = -inf
        self.outbox: list[tuple[Peer, bytes]] = []

    def set_groups(self, names: Collection[str]) -> None:
        """Name the groups that should be connected, so that one that never was is watched too."""
        self._groups = {name: self._get_group(name) for name in names}
        self._watches = {name: watch for name, watch in self._watches.items() if name in names}

    def _get_group(self, name: str) -> RemoteGroup:
        if name not in self._groups:
            self._groups[name] = RemoteGroup(self._raft.now_ms + WATCH_DURATION_MS)
        return self._groups[name]

    def set_connected(self, peer: Peer, is_connected: bool) -> None:
        if is_connected:
            self._get_group(peer.group).connection_times_ms[peer.replica] = self._raft.now_ms
        elif group := self._groups.get(peer.group):
            group.connection_times_ms.pop(peer.replica, None)
            if self._raft.leader and self._raft.settings.watches_paths:
                self._request_watch(peer.group)

    def record_input(self, peer: Peer, size_bytes: int, now_ms: float) -> None:
        """Count an application's message, or part of one."""
        self._probes.record_remote_bytes(size_bytes)
        self._send_times_ms.pop(peer, None)
        self._waiting_names.pop(peer.group, None)
        if group := self._groups.get(peer.group):
            group.check_ms = now_ms + WATCH_DURATION_MS
        if watch := self._watches.get(peer.group):
            watch.input_bytes += size_bytes
            if watch.input_bytes > MAX_WATCH_INPUT_BYTES:
                del self._watches[peer.group]

    def watch_late_groups(self, sent_messages: list[tuple[Peer, bytes]]) -> None:
        """Run on the coordinator's leader, with the messages of each flush."""
        now_ms = self._raft.now_ms
        for peer, _ in sent_messages:
            # After a longer gap, the earlier message was one that needs no response.
            silence_ms = now_ms - self._send_times_ms.setdefault(peer, now_ms)
            if silence_ms >= WATCH_DURATION_MS:
                self._send_times_ms[peer] = now_ms
            elif silence_ms >= RESPONSE_TIMEOUT_MS:
                self._request_watch(peer.group)
        if now_ms >= self._check_ms:
            self._check_ms = now_ms + RESPONSE_TIMEOUT_MS
            while self._waiting_names and len(self._watches) < MAX_WATCH_COUNT:
                name = next(iter(self._waiting_names))
                del self._waiting_names[name]
                self._start_watch(name, WATCH_DURATION_MS)
            for name, group in self._groups.items():
                if now_ms >= group.check_ms:
                    self._request_watch(name)
                    group.check_ms = now_ms + 2 * WATCH_DURATION_MS

    def _request_watch(self, name: str) -> None:
        """Above MAX_WATCH_COUNT, groups are watched in turn, so silent ones cannot hide another."""
        is_full = len(self._watches) >= MAX_WATCH_COUNT
        if name not in self._watches and (is_full or self._waiting_names):
            self._waiting_names[name] = None
        elif not self._waiting_names:
            self._start_watch(name, WATCH_DURATION_MS)

    def _start_watch(self, name: str, duration_ms: float) -> None:
        now_ms = self._raft.now_ms
        if name not in self._watches:
            if len(self._watches) >= MAX_WATCH_COUNT or name not in self._groups:
                return
            self._watches[name] = Watch(now_ms, now_ms)
            self._send_pings(name, self._watches[name])
        if not self._watches[name].is_cleared:
            self._watches[name].end_ms = now_ms + duration_ms
            self._probes.keep_active(duration_ms)

    def receive(self, peer: Peer, payload: bytes) -> None:
        raft, now_ms = self._raft, self._raft.now_ms
        try:
            message = _decoder.decode(payload.removeprefix(PATH_PREFIX))
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            logger.debug("dropping a path message from %s: %s", peer.replica, error)
            return
        if isinstance(message, Pong):
            self._receive_pong(peer, message)
        elif not raft.settings.watches_paths:
            pong = Pong(message.sent_ms, raft.leader is not None)
            self.outbox.append((peer, PATH_PREFIX + msgspec.msgpack.encode(pong)))
            if message.delays_ms:
                names = (raft.name, *raft.peer_names)  # One that is missing has no connection.
                delays_ms = {name: message.delays_ms.get(name, inf) for name in names}
                self._received_delays, self._received_ms = {peer.group: delays_ms}, now_ms
                self._probes.keep_active(WATCH_DURATION_MS)

    def _receive_pong(self, peer: Peer, pong: Pong) -> None:
        watch, now_ms = self._watches.get(peer.group), self._raft.now_ms
        if watch is None or watch.is_cleared or not watch.start_ms <= pong.echo_ms <= now_ms:
            return
        group, round_trip_ms = self._groups[peer.group], now_ms - pong.echo_ms
        watch.answers[peer.replica] = pong.echo_ms, round_trip_ms
        group.min_round_trip_ms = min(group.min_round_trip_ms or inf, round_trip_ms)
        is_prompt = round_trip_ms <= RATIO * group.min_round_trip_ms + MARGIN_MS
        if is_prompt and pong.is_leader and self._raft.leader:
            watch.is_cleared, watch.end_ms = True, now_ms + CLEARED_DURATION_MS
            if watch.has_reported_delays:
                # The site would count the last report at each probe, and one can depose its leader.
                self._send_ping(
                    peer.group,
                    group.connection_times_ms,
                    dict.fromkeys(group.connection_times_ms, 0),
                )

    def measure_delays(self) -> PathDelays:
        """Send the pings that are due, and return what this replica knows about watched paths."""
        raft, now_ms = self._raft, self._raft.now_ms
        if not raft.settings.watches_paths:
            is_fresh = now_ms - self._received_ms < 2 * PING_INTERVAL_MS
            return self._received_delays if is_fresh else {}
        if (link := self._probes.get_leader_link()) and link.report:
            for name in link.report.paths if now_ms - link.report_ms < PING_INTERVAL_MS else ():
                self._start_watch(name, PING_INTERVAL_MS)
        self._watches = {name: item for name, item in self._watches.items() if now_ms < item.end_ms}
        delays: PathDelays = {}
        for name, watch in self._watches.items():
            if watch.is_cleared:
                continue
            if now_ms - watch.ping_ms >= PING_INTERVAL_MS:
                self._send_pings(name, watch)
            if watch.answers or raft.leader:
                # The best path counts: where both groups could repair one, only the site moves.
                delays_ms = [watch.get_delay_ms(replica, now_ms) for replica in watch.answers]
                delay_ms = min(delays_ms, default=now_ms - watch.start_ms)
                # Distance does not count, or replicas near different sites would lead in turn.
                delay_ms -= self._groups[name].min_round_trip_ms or 0
                delays[name] = {raft.name: max(delay_ms, 0)}
        return delays

    def _send_pings(self, name: str, watch: Watch) -> None:
        now_ms, times_ms = self._raft.now_ms, self._groups[name].connection_times_ms
        watch.ping_ms, delays_ms = now_ms, {}
        # After a start, the replicas of both groups connect at different times.
        settled_names = [it for it in times_ms if now_ms - times_ms[it] >= WATCH_DURATION_MS]
        if self._raft.leader and watch.answers and settled_names:
            # This replica's own work delays its connections unevenly, so no path counts as faster.
            min_delay_ms = self._probes.busy_ms
            delays_ms = {it: max(watch.get_delay_ms(it, now_ms), min_delay_ms) for it in times_ms}
        watch.has_reported_delays |= bool(delays_ms)
        self._send_ping(name, times_ms if self._raft.leader else settled_names, delays_ms)

    def _send_ping(self, name: str, replicas: Collection[str], delays_ms: dict[str, float]) -> None:
        payload = PATH_PREFIX + msgspec.msgpack.encode(Ping(self._raft.now_ms, delays_ms))
        self.outbox += [(Peer(name, replica), payload) for replica in replicas]
