"""The CPU time of the coordinator's event loops, without sockets, Raft, HTTP or workers.

    python -m benchmarks coordinator_rounds [--sites 1000 --coordinators 5 --rate 100]

The replicas are production code, on one in-memory log and in virtual time. Sites are scripted: they
reply at round trips of 20, 50 and 80 ms, with valid sizes and no values. No document is verified.
"""

import argparse
import heapq
import itertools
import time
from collections import Counter
from collections.abc import Callable
from functools import lru_cache

from benchmarks.coordinator import ANALYST, create_genesis, create_site_event
from benchmarks.report import format_line
from benchmarks.traffic import DATASET, Traffic, sample_arrival_times
from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.coordinator.state.commands import Admit
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.protocol import messages
from stickystats.protocol.batch import BatchJob
from stickystats.protocol.seal import get_reply_size
from stickystats.query.request import Pooling
from stickystats.query.schema.model import encode_schema, load_schema
from stickystats.versions import MAX_PROTOCOL_VERSION
from tests.simulation.direct import MemoryRecords
from tests.support.documents import create_roster

ROUND_TRIPS_MS = (20, 50, 80)
SITE_REPLICA_COUNT = 3
LOG_WRITE_MS = 2
ASSEMBLY_MS = 10
DOCUMENT_BYTES_PER_SITE = 100
STARTUP_MS = 3000
LIGHT_SHAPES = ("count", "breakdown", "means")

_decode_body = lru_cache(maxsize=64)(messages.decode_body)


class ScriptedGroup:
    """One replica's `Group`. It counts the CPU time of the replica's calls, by name."""

    term, leader_name, is_trusted, protocol_version = 1, "r0", True, MAX_PROTOCOL_VERSION

    def __init__(self, network: "ScriptedNetwork", name: str, names: list[str]) -> None:
        self.name, self.peer_names = name, [other for other in names if other != name]
        self.records = MemoryRecords()
        self.cpu_times_s: Counter[str] = Counter()
        self._network = network
        self._has_input = False
        self.application = Coordinator(self, name.encode(), network.genesis, self._assemble, int)
        self.application.restore(None)

    def is_replica_slow(self, name: str) -> bool:
        return False

    def propose(self, command: bytes) -> None:
        for group in self._network.groups.values():
            self._network.schedule_call(LOG_WRITE_MS, group.deliver_input, "apply", command)

    def send_to_replica(self, name: str, payload: bytes) -> None:
        deliver = self._network.groups[name].deliver_input
        self._network.schedule_call(0, deliver, "receive_from_replica", self.name, payload)

    def deliver_input(self, method: str, *arguments: object) -> None:
        self._has_input = True
        self._call_application(method, *arguments)

    def flush(self, now_ms: float) -> None:
        """Flush if a host would, and start the next millisecond."""
        if self._has_input or self.application.get_deadline_ms() <= now_ms:
            self._has_input = False
            for peer, payload in self._call_application("flush"):
                self._network.sites[peer.group].receive_message(self.name, peer, payload)
        self.application.tick(now_ms + 1)

    def _call_application(self, method: str, *arguments: object):
        function, start_s = getattr(self.application, method), time.thread_time()
        result = function(*arguments)
        self.cpu_times_s[method] += time.thread_time() - start_s
        return result

    def _assemble(self, job: BatchJob) -> None:
        document = bytes(DOCUMENT_BYTES_PER_SITE * len(job.replies))
        documents = dict.fromkeys(range(len(job.releases)), document)
        arguments = ("finish_assembly", job.call_id, documents)
        self._network.schedule_call(ASSEMBLY_MS, self.deliver_input, *arguments)


class ScriptedSite:
    def __init__(self, network: "ScriptedNetwork", name: str, round_trip_ms: int) -> None:
        self.peers = [Peer(name, f"{name}-r{index}") for index in range(SITE_REPLICA_COUNT)]
        self._network = network
        self._round_trip_ms = round_trip_ms
        self._sequences = itertools.count(2)
        self._acknowledgement: messages.Acknowledgement | None = None

    def send_status(self) -> None:
        last = self._acknowledgement
        status = messages.Status(
            1,
            True,
            last.offer_version if last else 0,
            None if last and last.event_number else self._network.site_event,
            is_routine=last is not None,
            leader_nonce=b"nonce",
            log_position=last and last.log_position,
            protocol_version=MAX_PROTOCOL_VERSION,
        )
        for name in self._network.groups:
            self._send_message(name, self.peers[0], status)
        self._network.schedule_call(1000, self.send_status)

    def receive_message(self, caller: str, peer: Peer, payload: bytes) -> None:
        call = messages.decode_coordinator_message(payload)
        if isinstance(call, messages.Acknowledgement):
            self._acknowledgement = call
            return
        body, answers = _decode_body(call.body), dict[str, messages.Answer]()
        if isinstance(body, messages.Prepare):
            signatures = bytes(messages.VOTE_SIGNATURE_BYTES * len(body.requests))
            answers[caller] = messages.Votes({}, signatures=signatures)
        else:
            count = len(body.attempts)
            sealed = bytes(get_reply_size(len(self._network.sites), count, count))
            answers[caller] = messages.Committed(b"")
            collector = messages.get_collector(body.collectors, peer.group)
            answers[collector or caller] = messages.Committed(sealed)
            if len(sealed) > messages.MAX_COPIED_COLLECTOR_BYTES and peer != self.peers[0]:
                return
        position = messages.Position(next(self._sequences), bytes(32), bytes(32))
        for name, answer in answers.items():
            self._send_message(name, peer, messages.Reply(position, call.call_id, answer, b"nonce"))

    def _send_message(self, name: str, peer: Peer, message: messages.SiteMessage) -> None:
        deliver, payload = self._network.groups[name].deliver_input, messages.encode(message)
        self._network.schedule_call(self._round_trip_ms, deliver, "receive", peer, payload)


class ScriptedNetwork:
    def __init__(self, site_count: int, coordinator_count: int) -> None:
        self.schema, roster = encode_schema(load_schema(SCHEMA_PATH)), create_roster(site_count)
        self.genesis = create_genesis(roster, self.schema)
        self.site_event = create_site_event(roster)
        self._now_ms = 0
        self._calls: list[tuple[float, int, Callable[..., None], tuple[object, ...]]] = []
        self._numbers = itertools.count()
        names = [f"r{index}" for index in range(coordinator_count)]
        self.groups = {name: ScriptedGroup(self, name, names) for name in names}
        self.leader = self.groups[ScriptedGroup.leader_name]
        self.leader.application.set_leadership(True)
        self.sites = {
            name: ScriptedSite(self, name, round_trip_ms)
            for name, round_trip_ms in zip(roster.site_names, itertools.cycle(ROUND_TRIPS_MS))
        }
        for site in self.sites.values():
            for group, peer in itertools.product(self.groups.values(), site.peers):
                group.application.set_connected(peer, True)
            site.send_status()
        self.advance_time(STARTUP_MS)
        for group in self.groups.values():
            group.cpu_times_s.clear()

    def schedule_call(
        self, delay_ms: float, function: Callable[..., None], *arguments: object
    ) -> None:
        item = (self._now_ms + delay_ms, next(self._numbers), function, arguments)
        heapq.heappush(self._calls, item)

    def advance_time(self, duration_ms: int) -> None:
        for _ in range(duration_ms):
            while self._calls and self._calls[0][0] <= self._now_ms:
                _, _, function, arguments = heapq.heappop(self._calls)
                function(*arguments)
            for group in self.groups.values():
                group.flush(self._now_ms)
            self._now_ms += 1

    def schedule_releases(self, traffic: Traffic, rate_per_s: float, count: int) -> None:
        """The replicas take turns to submit the light requests of a Poisson process."""
        pooling, groups = Pooling("rho", len(self.sites)), itertools.cycle(self.groups.values())
        requests = traffic.generate_requests(count, LIGHT_SHAPES)
        times_s = sample_arrival_times(traffic.random, rate_per_s, count)
        for request, time_s, group in zip(requests, times_s, groups, strict=False):
            form = canonicalize_body(request.body, self.schema, pooling)
            fields = (ANALYST, DATASET, None, 1, form.definitions, form.costs)
            command = Admit(*fields, columns=form.columns)
            self.schedule_call(1000 * time_s, group.deliver_input, "submit", command, id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--rate", type=float, default=500, help="light releases a second")
    parser.add_argument("--seconds", type=int, default=4, help="of virtual time")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    network = ScriptedNetwork(options.sites, options.coordinators)
    count = round(options.rate * options.seconds)
    network.schedule_releases(Traffic(options.seed, 1), options.rate, count)
    network.advance_time(1000 * options.seconds)
    while any(
        item.application.machine.state.catalogue_size < count for item in network.groups.values()
    ):
        network.advance_time(100)
    for name, group in network.groups.items():
        times_s = {"total": group.cpu_times_s.total(), **dict(sorted(group.cpu_times_s.items()))}
        fields = {f"{key}_us": round(1e6 * time_s / count) for key, time_s in times_s.items()}
        print(format_line("leader" if group is network.leader else f"follower.{name}", fields))
