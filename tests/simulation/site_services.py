"""One boot of a site replica's production drift and store logic, over simulated files and calls."""

from math import inf

from stickystats.protocol.messages import encode
from stickystats.site.commit.sources.drift import DriftConfirmation
from stickystats.site.commit.sources.probes import POLL_INTERVAL_MS
from stickystats.site.commit.sources.store_copies import (
    UNREACHABLE_PEER_TIMEOUT_MS,
    StoreCopies,
    StoreKey,
)
from stickystats.site.server.sources.source_routes import CHECK_TIMEOUT_S
from stickystats.site.server.storage.store_sync import SYNC_INTERVAL_S
from stickystats.site.state.commands import RecordSourceSkip
from tests.simulation.exports import VoteChecker
from tests.simulation.scheduler import require

STORE_FAULT_RATE = 0.3
MAX_FETCH_MS = 300


class SiteServices:
    """It is the `Replica` of both parts, and the `StoreOperations`. Each node is its own host."""

    def __init__(self, node, handle):
        self._node, self._handle = node, handle
        self._group, self._world = node.group, node.group.world
        self._nodes = {other.name: other for other in node.group.nodes}
        self._timer_ms = inf
        self._is_flush_scheduled = False
        peers = [name for name in self._nodes if name != node.name]
        hosts = {name: name for name in self._nodes}
        self.get_time_ms = node.get_wall_clock_ms
        self.transfer_leadership = handle.transfer_leadership
        self._checker = VoteChecker(node, self)
        self.damaged_keys = set()  # During this boot, so that it may not have noticed.
        self.copies = StoreCopies(self, peers, self, node.get_monotonic_ms)
        self._confirmation = DriftConfirmation(
            self, node.name, hosts, self.copies, self._start_check
        )
        self._world.scheduler.schedule(0, self._start_services)

    @property
    def machine(self):
        return self._handle.application.machine

    @property
    def is_leader(self):
        return self._handle.application.reporter is not None

    @property
    def leader_term(self):
        return self._handle.term if self.is_leader else None

    def propose(self, entry):
        if isinstance(entry, RecordSourceSkip):
            self._checker.record_skip(entry)
        self._handle.propose(encode(entry))

    def begin_job(self, job):
        self._checker.begin_job(job)
        self._confirmation.begin_job(job)
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._node.call_later(0, self._run_step)

    def finish_job(self, job, values):
        self._checker.check_vote(job, values)
        self._handle.application.finish_job(job, values)

    def start_verification(self, key, is_full_read, callback):
        self._call_after(1, lambda: callback(self._node in self._group.get_store_holders(key)))

    def start_listing(self, key, peer, is_full_read, callback):
        def list_files(other):
            return {"rows": 1} if other in self._group.get_store_holders(key) else {}

        self._call_peer(peer, list_files, callback, None)

    def start_fetch(self, key, peer, file_sizes, callback):
        holders = self._group.get_store_holders(key)

        def install_store(is_complete):
            if is_complete:
                holders.add(self._node)
            self._world.counters["store fetched" if is_complete else "store fetch failed"] += 1
            callback("installed" if is_complete else "failed")

        arguments = (peer, holders.__contains__, install_store, False)
        self._call_after(MAX_FETCH_MS, self._call_peer, *arguments)

    def _call_after(self, max_delay_ms, function, *arguments):
        self._node.call_later(max_delay_ms * self._world.random.random(), function, *arguments)

    def _call_peer(self, name, function, callback, failure):
        """A call is answered once: by `function(peer)`, or with `failure`."""
        node, other, world = self._node, self._nodes[name], self._world
        callbacks = [callback]

        def respond(result):
            if callbacks and node.replica is self._handle:
                node.call(callbacks.pop(), result)

        def send(sender, recipient, *event):
            if not any((sender, recipient) in links for links in world.network.partitions):
                delay_ms = sender.send_delay_ms + world.network.delay_ms * world.random.random()
                world.scheduler.schedule(0.1 + delay_ms * (sender is not recipient), *event)

        def receive_call():
            if other.replica is None:
                return send(other, node, respond, failure)
            other.call(lambda: send(other, node, respond, function(other)))

        send(node, other, receive_call)
        world.scheduler.schedule(1000 * CHECK_TIMEOUT_S, respond, failure)

    def _start_services(self):
        if self._node.replica is self._handle:
            if self._draw_store_fault():
                self._replace_store_disk()
            self._node.call(self._run_step)
            self._node.call_later(0, self._verify_stores)

    def _run_step(self, handle_input=lambda: None):
        self._is_flush_scheduled = False
        now_ms = self._node.get_monotonic_ms()
        self._confirmation.tick(now_ms)
        handle_input()
        self._confirmation.flush()
        if (deadline_ms := self._confirmation.get_deadline_ms()) < self._timer_ms:
            self._timer_ms = deadline_ms
            self._node.call_later(deadline_ms - now_ms + 1, self._fire_timer, deadline_ms)

    def _fire_timer(self, deadline_ms):
        if deadline_ms == self._timer_ms:
            self._timer_ms = inf
            self._run_step()

    def _start_check(self, check, callback):
        host, record_result = check.host, self._checker.record_call(check)

        def read_report(_):
            return self._group.exports.read_report(host, check)

        def deliver(result):
            record_result(result)
            self._run_step(lambda: callback(result))

        def finish_call(result):
            if result in ("running", "stalled"):
                return self._node.call_later(POLL_INTERVAL_MS, deliver, result)
            deliver(result)

        if host == self._node.name:
            self._call_after(1, lambda: self._call_after(1, finish_call, read_report(self._node)))
        else:
            self._call_peer(host, read_report, finish_call, "unreachable")

    def scan_store(self, job):
        key = StoreKey(job.entry.dataset, job.entry.snapshot, job.fingerprint)

        def finish_repair(outcome):
            self._world.counters[f"store repair: {outcome}"] += 1
            is_overdue = self.copies.get_stalled_duration_ms(key) >= UNREACHABLE_PEER_TIMEOUT_MS
            require(outcome != "lost" or is_overdue, f"P2: {self._group.name} lost its rows")
            if outcome == "repaired":
                self._call_after(1, self.scan_store, job)
            else:
                self._confirmation.finish_job(job, "retry")

        if job.statistics and self._node not in self._group.get_store_holders(key):
            return self.copies.recover_store(key, finish_repair)
        self._call_after(1, self._confirmation.finish_job, job, self._group.draw_values(job))

    def _verify_stores(self):
        self.copies.verify_stores()
        self._node.call_later(1000 * SYNC_INTERVAL_S, self._verify_stores)
        self._call_after(1000 * SYNC_INTERVAL_S, self._damage_stores)

    def _draw_store_fault(self):
        world = self._world
        has_faults = world.is_faulty and "damage_disk" in world.profile.fault_names
        return has_faults and len(self._nodes) > 1 and world.random.random() < STORE_FAULT_RATE

    def _damage_stores(self):
        for key, holders in self._group.store_holders.items():
            if len(holders) == len(self._nodes) and self._draw_store_fault():
                holders.remove(self._node)
                self.damaged_keys.add(key)

    def _replace_store_disk(self):
        """The operator trusts the other replicas' own reports of their stores."""
        others = [other for other in self._nodes.values() if other is not self._node]
        for key, holders in self._group.store_holders.items():
            if all(
                other.replica and key in self._group.services[other].copies.list_intact_keys()
                for other in others
            ):
                holders.discard(self._node)
                self._world.counters["store erased"] += 1
                for other in set(others) - holders:
                    is_unnoticed = holders and key in self._group.services[other].damaged_keys
                    require(is_unnoticed, f"P2: {other.name} reported a store that it lacks")
