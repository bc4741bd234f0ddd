"""Simulated hosts of production replicas, and the network between them."""

from collections import deque
from dataclasses import replace
from math import inf
from random import Random
from zlib import crc32

from stickystats.consensus.errors import DamagedState
from stickystats.consensus.interface import Peer
from stickystats.consensus.leadership.paths import PATH_PREFIX
from stickystats.consensus.leadership.probes import Readings
from stickystats.consensus.replica import Replica
from stickystats.consensus.storage.disk import NoSpace
from stickystats.protocol.messages import COORDINATOR_GROUP
from stickystats.versions import MAX_PROTOCOL_VERSION
from tests.simulation.history import History
from tests.simulation.scheduler import Future, require, wait_until
from tests.support.memory_disk import MemoryDisk, SimulatedCrash
from tests.support.raft_cluster import flush_replica, list_disk_jobs

EPOCH_MS = 1_800_000_000_000
NOTIFICATION_DELAY_MS = 0.05
MAX_DUPLICATE_DELAY_MS = 1500
SYNC_MS = 2
NO_SPACE_RETRY_MS = 200
PROCESS_FAILURES = (SimulatedCrash, OSError, DamagedState)


class Network:
    def __init__(self, world):
        self._scheduler, self._random = world.scheduler, world.random.random
        self._counters = world.counters
        self._usual_delay_ms = world.profile.delay_ms
        self.nodes = {}
        self.digest = 0  # Of every message in order, to compare replays.
        self.heal()

    def heal(self):
        self.partitions = []  # Each is a set of blocked (sender, recipient) nodes.
        self.loss_rate = self.duplication_rate = 0
        self.delay_ms = self._usual_delay_ms

    def send(self, sender, recipient, payload):
        self.digest = crc32(payload, self.digest)
        for links in self.partitions:
            if (sender, recipient) in links:
                return
        random, schedule = self._random, self._scheduler.schedule
        if self.loss_rate and random() < self.loss_rate:
            self._counters["message lost"] += 1
            return
        message = (sender, sender.group.rollback_count, payload)
        if sender.group is recipient.group:
            recipient.recent_messages.append(message)
        schedule(0.1 + sender.send_delay_ms + self.delay_ms * random(), recipient.receive, *message)
        if self.duplication_rate and random() < self.duplication_rate:
            self._counters["message duplicated"] += 1
            schedule(MAX_DUPLICATE_DELAY_MS * random(), recipient.receive, *message)


class Node:
    """One replica's machine. The disk and the clocks outlive the process."""

    def __init__(self, world, group, name):
        self._world, self._scheduler = world, world.scheduler
        self.group = group
        self.name = name
        self.peer = Peer(group.name, name)
        self.disk = MemoryDisk(world.random)
        self.replica = None
        self.recent_messages = deque(maxlen=12)
        self.sync_ms = SYNC_MS
        self.send_delay_ms = self.batch_delay_ms = self.cpu_load = 0  # Of a slow machine.
        self.is_disk_full = False
        self.is_held_down = False
        self.overrides_quorum = False
        self._is_resync_pending = False
        self._override_rollback_count = 0  # `group.rollback_count` at the last overriding boot.
        self.max_protocol_version = MAX_PROTOCOL_VERSION  # Of the code that the next boot runs.
        self.remaining_send_count = inf  # The process crashes when this reaches zero.
        self.wall_clock_offset_ms = 0
        self._clock_offset_ms, self._clock_rate = world.random.uniform(0, 1e6), 1.0
        self._busy_until_ms = 0.0
        self._timer_ms = inf
        self._inbox = []
        self._requests = []

    @property
    def application(self):
        return self.replica.application

    def get_monotonic_ms(self):
        return self._clock_offset_ms + self._scheduler.now_ms * self._clock_rate

    def get_wall_clock_ms(self):
        return int(EPOCH_MS + self._scheduler.now_ms + self.wall_clock_offset_ms)

    def set_clock_rate(self, rate):
        self._clock_offset_ms = self.get_monotonic_ms() - self._scheduler.now_ms * rate
        self._clock_rate = rate

    def start(self):
        group, world = self.group, self._world
        if self.replica or group.is_shut_down or self.is_held_down:
            return
        if self.is_disk_full:
            self.disk.fail_after, self.disk.failure = 0, OSError
        try:
            self.replica = Replica(
                self.name,
                [node.name for node in group.nodes],
                self.disk.open(),
                lambda handle: group.create_application(self, handle),
                settings=replace(
                    world.profile.settings,
                    watches_paths=group.name == COORDINATOR_GROUP,
                    max_protocol_version=self.max_protocol_version,
                ),
                random=Random(world.random.random()),
                now_ms=self.get_monotonic_ms(),
                overrides_quorum=self.overrides_quorum,
                is_diverged=self._is_resync_pending,
                unix_time_us=int(1000 * (EPOCH_MS + self._scheduler.now_ms)),
                read_sensors=lambda: Readings(self.cpu_load),
            )
        except DamagedState as error:  # The application reads records while it loads its state.
            self._handle_failure(error)
            self._scheduler.schedule(200, self.start)
            return
        except (SimulatedCrash, OSError):
            world.counters["boot interrupted"] += 1
            self._scheduler.schedule(200, self.start)
            return
        self._is_resync_pending = False
        if self.overrides_quorum:
            group.repeated_override_count += self._override_rollback_count == group.rollback_count
            self._override_rollback_count = group.rollback_count
        world.counters["boot trusted" if self.replica.is_trusted else "boot recovering"] += 1
        world.counters["boot from checkpoint"] += self.replica.machine.applied_index > 0
        group.history.attach_replica(self.replica)
        self._busy_until_ms, self._timer_ms = 0.0, inf
        self._announce_connection(True)
        self.call(self._ignore_input)

    def crash(self, restart_delay_ms=None, closes_connections=True):
        if self.replica:
            self._world.counters["state transfer"] += self.replica.checkpoints.install_count
            self.group.history.retire_witness(self)
            self.replica, self._inbox = None, []
            requests, self._requests = self._requests, []
            for future in requests:
                future.resolve(None)
            if closes_connections:
                self._announce_connection(False)
        if restart_delay_ms is not None:
            self._scheduler.schedule(restart_delay_ms, self.start)

    def resync(self):
        """Discard the state, as `cluster resync` does."""
        self._world.counters["replica resynced"] += 1
        self.crash(1)
        self.disk.files.is_marked_damaged = self._is_resync_pending = True

    def pause(self, duration_ms):
        self._busy_until_ms = max(self._busy_until_ms, self._scheduler.now_ms + duration_ms)

    def _announce_connection(self, is_connected):
        is_coordinator = self.group.name == COORDINATOR_GROUP
        for other in self._world.network.nodes.values():
            is_neighbor = is_coordinator != (other.group.name == COORDINATOR_GROUP)
            if other.replica and other is not self and (is_neighbor or other.group is self.group):
                other.notify_connection(self, is_connected)
                if is_connected:
                    self.notify_connection(other, True)

    def notify_connection(self, other, is_connected):
        if other.group is self.group:
            function, argument = self.replica.set_connected, other.name
        else:
            function, argument = self.replica.set_peer_connected, other.peer
        self.call_later(NOTIFICATION_DELAY_MS, function, argument, is_connected)

    def receive(self, sender, rollback_count, payload):
        if (replica := self.replica) is None:
            return
        # Only a call to a site can outlive the restore of every disk of the group that sent it.
        is_current = rollback_count == sender.group.rollback_count
        if sender.group is self.group:
            if is_current:
                self.call(replica.receive, sender.name, payload)
        elif is_current:
            self.call(replica.receive_from_peer, sender.peer, payload)
        elif sender.group.name == COORDINATOR_GROUP:
            self._world.counters["message of a lost log delivered"] += 1
            delay_ms = MAX_DUPLICATE_DELAY_MS * self._world.random.random() ** 2
            self.call_later(delay_ms, replica.receive_from_peer, sender.peer, payload)

    def request(self, function):
        """Call `function(application, resolve)`. The future yields `None` if the process dies."""
        future = Future(self._scheduler)
        if self.replica is None:
            future.resolve(None)
        else:
            self._requests.append(future)
            self.call(function, self.application, future.resolve)
        return future

    def call_later(self, delay_ms, function, *arguments):
        """Deliver an input after `delay_ms`, unless the process dies first."""
        self._scheduler.schedule(delay_ms, self._call_in_boot, self.replica, function, arguments)

    def _call_in_boot(self, replica, function, arguments):
        if replica is not None and self.replica is replica:
            self.call(function, *arguments)

    def call(self, function, *arguments):
        """Deliver an input now, or with the next batch if the process is busy or paused."""
        self._inbox.append((function, arguments))
        if len(self._inbox) == 1:
            self._run_batch(self.replica)

    def _ignore_input(self):
        pass

    def _run_batch(self, replica):
        if self.replica is not replica:
            return
        now_ms = self._scheduler.now_ms
        if self._busy_until_ms > now_ms:
            self._scheduler.schedule(self._busy_until_ms - now_ms + 1e-6, self._run_batch, replica)
            return
        inputs, self._inbox = self._inbox, []
        self._busy_until_ms = now_ms + self._world.profile.batch_ms + self.batch_delay_ms
        local_ms = self._clock_offset_ms + now_ms * self._clock_rate
        try:
            replica.tick(local_ms)
            for function, arguments in inputs:
                function(*arguments)
            output = flush_replica(replica)
        except PROCESS_FAILURES as error:
            return self._handle_failure(error)
        group = self.group
        if replica.raft.leader and group.history.check_leader(replica.raft):
            self._world.counters[f"election: {replica.raft.election.campaign_reason}"] += 1
            group.record_election(self)
        if self.replica is replica and self._perform_output(output):
            delay_ms = max(replica.get_deadline_ms() - local_ms, 0) / self._clock_rate + 0.01
            if now_ms + delay_ms < self._timer_ms:
                self._timer_ms = now_ms + delay_ms
                self._scheduler.schedule(delay_ms, self._fire_timer, replica, self._timer_ms)

    def _perform_output(self, output):
        """Return whether the process survived."""
        world, network = self._world, self._world.network
        for job in list_disk_jobs(self.replica, output):
            duration_ms = 0.1 + self.sync_ms * world.random.random()
            self._scheduler.schedule(duration_ms, self._run_job, self.replica, job)
        for name, payload in output.replica_messages:
            if not self._count_send():
                return False
            network.send(self, network.nodes[name], payload)
        for peer, payload in output.peer_messages:
            if not self._count_send():
                return False
            if not payload.startswith(PATH_PREFIX):
                self.group.inspect_message(self, peer, payload)
                payload = self.group.forge_message(self, peer, payload)
            network.send(self, network.nodes[peer.replica], payload)
        return True

    def _count_send(self):
        self.remaining_send_count -= 1
        if self.remaining_send_count >= 0:
            return True
        self.remaining_send_count = inf
        self._world.counters["crash at send"] += 1
        self.crash(self._world.random.uniform(1, 400))
        return False

    def _fire_timer(self, replica, timer_ms):
        if self.replica is replica and self._timer_ms == timer_ms:
            self._timer_ms = inf
            self.call(self._ignore_input)

    def _run_job(self, replica, job):
        if self.replica is not replica:
            return
        try:
            result = job.run()
        except NoSpace:
            self._world.counters["log write waited for space"] += 1
            return self._scheduler.schedule(NO_SPACE_RETRY_MS, self._run_job, replica, job)
        except PROCESS_FAILURES as error:
            return self._handle_failure(error)

        def complete_job():
            replica.request_consensus()
            job.complete(result)

        self.call_later(self.sync_ms * self._world.random.random() / 4, complete_job)

    def _handle_failure(self, error):
        if isinstance(error, DamagedState):
            require(self.disk.files.corrupt_keys, f"P2: {self.name} diverged: {error}")
            self.disk.files.is_marked_damaged = True
        self._world.counters[f"process failure: {type(error).__name__}"] += 1
        self.crash(self._world.random.uniform(1, 400))


class Group:
    """Subclasses provide the application and report its messages to the model."""

    def __init__(self, world, name, replica_count):
        self.world = world
        self.name = name
        self.nodes = [Node(world, self, f"{name}-r{index}") for index in range(replica_count)]
        world.network.nodes.update((node.name, node) for node in self.nodes)
        self.history = History(name, self.nodes, self.inspect_command)
        self.is_shut_down = False
        self.is_offline = False  # A dropped site that stays down until the others have finished.
        self.rollback_count = 0
        self.repeated_override_count = 0  # Injected restarts of a node whose override is still set.
        self.on_election = None  # Called once, before the next leader sends anything.

    def create_application(self, node, handle):
        raise NotImplementedError

    def inspect_message(self, node, peer, payload):
        raise NotImplementedError

    def forge_message(self, node, peer, payload):
        """Return the payload to send instead of `payload`."""
        return payload

    def inspect_command(self, application, command):
        pass

    def record_election(self, node):
        self.world.counters["election"] += 1
        callback, self.on_election = self.on_election, None
        if callback:
            callback(node)

    def get_leader(self):
        """Return the serving leader of the highest term, or `None`."""
        leaders = [
            node for node in self.nodes if node.replica and node.replica.get_state() == "leader"
        ]
        return max(leaders, key=lambda node: node.replica.term, default=None)

    def wait_for_leader(self):
        return wait_until(self.get_leader)

    def is_converged(self):
        leader = self.get_leader()
        return leader is not None and all(
            node.replica
            and node.replica.is_trusted
            and node.replica.machine.applied_index == leader.replica.raft.log.last_index
            for node in self.nodes
        )

    def start(self):
        self.is_shut_down = False
        for node in self.nodes:
            node.start()

    def shut_down(self):
        self.is_shut_down = True
        for node in self.nodes:
            node.crash()
