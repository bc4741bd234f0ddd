"""One group of production replicas in virtual time, with safety checks after every step."""

import heapq
import zlib
from dataclasses import replace
from functools import partial
from itertools import count
from math import inf
from random import Random

from stickystats.consensus.errors import DamagedState
from stickystats.consensus.leadership.probes import Readings
from stickystats.consensus.messages import decode_message
from stickystats.consensus.replica import Replica
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage.disk import DiskJob, NoSpace
from tests.support.memory_disk import MemoryDisk, SimulatedCrash

# Small bounds, so that a few commands cause checkpoints, compaction and multi-chunk transfers.
SMALL_SETTINGS = Settings(
    max_append_bytes=400,
    max_in_flight_bytes=1500,
    max_entries_per_flush=5,
    segment_bytes=500,
    checkpoint_interval_ms=2000,
    checkpoint_bytes=3000,
    max_overlay_bytes=5000,
    retained_log_bytes=600,
    chunk_bytes=60,
)


class SafetyViolation(AssertionError):
    pass


def require(condition, message):
    if not condition:
        raise SafetyViolation(message)


def flush_replica(replica):
    """Return the output of a flush, with the log write that began during it, if any."""
    early_writes = []
    output = replica.flush(lambda *log_write: early_writes.append(log_write))
    if early_writes:
        require(output.log_write is None, "two log writes are in flight")
        [output.log_write] = early_writes
    return output


def list_disk_jobs(replica, output):
    """Return the disk work of `output`, with its log write as one more job."""
    log_job = DiskJob(
        lambda: replica._disk.segments.write(*output.log_write),
        lambda _: replica.complete_log_write(),
    )
    return [job for job in (output.log_write and log_job, output.job) if job]


class HashChain:
    """An application whose state depends on every command and on the records that it reads."""

    def __init__(self, group, on_apply=lambda application, command: None):
        self.group = group
        self.is_leader = False
        self.outbox = []
        self._on_apply = on_apply

    def restore(self, state):
        require(not self.is_leader, "restore during leadership")
        self.command_count, self.digest = divmod(int(state or b"0"), 1 << 32)

    def serialize(self):
        return b"%d" % (self.command_count << 32 | self.digest)

    def apply(self, command):
        records = self.group.records
        key = b"shared/%d" % (zlib.crc32(command) % 16)
        self.digest = zlib.crc32(command + (records.get(key) or b""), self.digest)
        self.command_count += 1
        records.put(key, b"%d" % self.digest)
        records.put(b"command/%08d" % self.command_count, command)
        self._on_apply(self, command)

    def get_commands(self):
        return [command for _, command in self.group.records.scan(b"command/")]

    def create_cold_start_command(self):
        return None

    def set_leadership(self, is_leader):
        require(is_leader != self.is_leader, "leadership notifications do not alternate")
        self.is_leader = is_leader

    def receive(self, peer, payload):
        pass

    def set_connected(self, peer, is_connected):
        pass

    def tick(self, now_ms):
        pass

    def get_deadline_ms(self):
        return inf

    def flush(self):
        messages, self.outbox = self.outbox, []
        return messages


class Node:
    def __init__(self, name, random):
        self.name = name
        self.disk = MemoryDisk(random)
        self.replica = None
        self.is_resync_pending = False
        self.paused_until_ms = 0
        self.sync_ms = (0.2, 2)  # the range of a disk job's duration
        self.timer_ms = inf
        self.cpu_set_id = self.usual_cpu_load = 0
        self.drained_ms = 0  # when the bytes sent so far have left
        self.remove_slowness()

    def remove_slowness(self):
        self.send_delay_ms = self.cpu_load = self.cpu_share = self.segment_loss_rate = 0
        self.link_bytes_per_ms = inf

    def queue_bytes(self, payload, now_ms):
        self.drained_ms = max(self.drained_ms, now_ms) + len(payload) / self.link_bytes_per_ms

    @property
    def raft(self):
        return self.replica.raft


class RaftCluster:
    def __init__(self, replica_count=3, seed=0, settings=SMALL_SETTINGS, **setting_changes):
        self.random = Random(seed)
        self.settings = replace(settings, **setting_changes)
        self.nodes = {name: Node(name, self.random) for name in "abcde"[:replica_count]}
        self.now_ms = 0.0
        self.delay_ms = (0.2, 0.2)
        self.loss_rate = self.duplication_rate = 0.0
        self.blocked_links = set()
        self.filter_message = None  # (sender, recipient, message) -> whether to deliver it
        self.send_to_peer = None  # (sender, peer, payload)
        self.history = []  # (command, digest) in applied order; `None` skips the check
        self.read_count = 0
        self._leaders = {}  # term -> boot
        self.election_reasons = {}  # by term
        self._events = []
        self._event_numbers = count()
        for name in self.nodes:
            self.start(name)

    def schedule(self, delay_ms, action):
        heapq.heappush(self._events, (self.now_ms + delay_ms, next(self._event_numbers), action))

    def run_until(self, condition, timeout_ms=10_000):
        """Return whether `condition` became true within `timeout_ms`."""
        end_ms = self.now_ms + timeout_ms
        while not condition():
            if not self._events or self._events[0][0] > end_ms:
                self.now_ms = end_ms
                return False
            self.now_ms, _, action = heapq.heappop(self._events)
            action()
        return True

    def run_for(self, duration_ms):
        self.run_until(lambda: False, duration_ms)

    def start(self, name, overrides_quorum=False):
        node = self.nodes[name]
        if node.replica:
            return
        try:
            node.replica = Replica(
                name,
                list(self.nodes),
                node.disk.open(),
                lambda group: HashChain(group, self._check_apply),
                settings=self.settings,
                random=Random(self.random.random()),
                now_ms=self.now_ms,
                overrides_quorum=overrides_quorum,
                is_diverged=node.is_resync_pending,
                unix_time_us=10**15 + int(self.now_ms * 1000),
                read_sensors=lambda: Readings(
                    node.cpu_load,
                    node.usual_cpu_load,
                    node.cpu_share * self.now_ms,
                    node.segment_loss_rate,
                    node.cpu_set_id,
                    node.segment_loss_rate > 0,
                ),
            )
        except (SimulatedCrash, OSError):
            self.schedule(50, lambda: self.start(name))
            return
        node.timer_ms, node.paused_until_ms, node.is_resync_pending = inf, 0, False
        self.call(name, lambda replica: None)
        self._announce_connection(name, True)

    def crash(self, name, closes_connections=True):
        if self.nodes[name].replica:
            self.nodes[name].replica = None
            if closes_connections:
                self._announce_connection(name, False)

    def restart(self, name, files=None):
        """Restart the process, optionally with other `files` in its data directory."""
        self.crash(name)
        if files is not None:
            self.nodes[name].disk.restore(files)
        self.start(name)

    def resync(self, name):
        """Discard the state of replica `name`, as `cluster resync` does."""
        node = self.nodes[name]
        self.crash(name)
        node.disk.files.is_marked_damaged = node.is_resync_pending = True
        self.start(name)

    def list_stopped_names(self):
        """Return the running replicas that report a conflict between histories."""
        nodes = (node for node in self.nodes.values() if node.replica)
        return [node.name for node in nodes if node.raft.history.list_blocking_peers()]

    def campaign(self, name):
        self.call(name, lambda replica: replica.raft.election.start_campaign("test"))

    def _announce_connection(self, name, is_connected):
        for other in self.nodes:
            if other != name and (name, other) not in self.blocked_links:
                self._call_later(
                    self.delay_ms[0], other, lambda peer: peer.set_connected(name, is_connected)
                )

    def partition(self, *sides):
        """Block every link that is not inside one of `sides`, each a string of replica names."""
        self.blocked_links = {
            (sender, recipient)
            for sender in self.nodes
            for recipient in self.nodes
            if not any(sender in side and recipient in side for side in sides)
        }

    def throttle(self, name, duration_ms, paused_ms=140, period_ms=150):
        """Pause the replica for `paused_ms` of every `period_ms`."""
        for delay_ms in range(0, int(duration_ms), period_ms):
            end_ms = self.now_ms + delay_ms + paused_ms
            self.schedule(delay_ms, partial(setattr, self.nodes[name], "paused_until_ms", end_ms))

    def heal(self):
        self.blocked_links = set()

    def _call_later(self, delay_ms, name, action):
        """Call `action` unless the replica restarts first."""
        node = self.nodes[name]
        replica = node.replica
        self.schedule(delay_ms, lambda: node.replica is replica and self.call(name, action))

    def call(self, name, action):
        """Run `action(replica)` as one batch of inputs."""
        node = self.nodes[name]
        if (replica := node.replica) is None:
            return
        if node.paused_until_ms > self.now_ms:
            self._call_later(node.paused_until_ms - self.now_ms + 1e-6, name, action)
            return
        try:
            replica.tick(self.now_ms)
            action(replica)
            output = flush_replica(replica)
        except (SimulatedCrash, OSError, DamagedState) as error:
            self._handle_failure(node, error)
            return
        if replica.raft.leader:
            self.election_reasons[replica.term] = replica.raft.election.campaign_reason
            boot = self._leaders.setdefault(replica.term, replica.raft.boot)
            require(boot == replica.raft.boot, f"two leaders in term {replica.term}")
        for recipient, payload in output.replica_messages:
            self._send(name, recipient, payload)
        for peer, payload in output.peer_messages:
            self.send_to_peer(name, peer, payload)
        for job in list_disk_jobs(replica, output):
            self.schedule(
                self.random.uniform(*node.sync_ms),
                lambda job=job: node.replica is replica and self._run_job(node, job),
            )
        deadline_ms = max(replica.get_deadline_ms(), self.now_ms) + 0.01
        if deadline_ms < node.timer_ms or node.timer_ms <= self.now_ms:
            node.timer_ms = deadline_ms
            self.schedule(deadline_ms - self.now_ms, lambda: self._fire_timer(node, deadline_ms))

    def _fire_timer(self, node, deadline_ms):
        if node.timer_ms == deadline_ms:
            node.timer_ms = inf
            self.call(node.name, lambda replica: None)

    def _run_job(self, node, job):
        try:
            result = job.run()
        except NoSpace:  # The host repeats the log write.
            replica = node.replica
            self.schedule(200, lambda: node.replica is replica and self._run_job(node, job))
            return
        except (SimulatedCrash, OSError, DamagedState) as error:
            self._handle_failure(node, error)
            return
        delay_ms = self.random.uniform(0, node.sync_ms[1] / 4)
        self._call_later(delay_ms, node.name, lambda replica: job.complete(result))

    def _handle_failure(self, node, error):
        if isinstance(error, DamagedState):
            require(node.disk.files.corrupt_keys, f"{node.name} discards its state: {error}")
            node.disk.open().database.mark_damaged()
        self.crash(node.name)
        self.schedule(self.random.uniform(1, 500), lambda: self.start(node.name))

    def _send(self, sender, recipient, payload):
        if (sender, recipient) in self.blocked_links or self.random.random() < self.loss_rate:
            return
        if self.filter_message and not self.filter_message(
            sender, recipient, decode_message(payload)
        ):
            return
        node = self.nodes[sender]
        node.queue_bytes(payload, self.now_ms)
        queue_ms = node.drained_ms - self.now_ms + node.send_delay_ms
        delays_ms = [queue_ms + self.random.uniform(*self.delay_ms)]
        if self.random.random() < self.duplication_rate:
            delays_ms.append(self.random.uniform(0, 3000))
        for delay_ms in delays_ms:
            self.schedule(delay_ms, lambda: self.deliver(sender, recipient, payload))

    def deliver(self, sender, recipient, payload):
        self.call(recipient, lambda replica: replica.receive(sender, payload))

    def _check_apply(self, application, command):
        if self.history is None:
            return
        index = application.command_count - 1
        if index == len(self.history):
            self.history.append((command, application.digest))
        require(
            self.history[index] == (command, application.digest),
            f"command {index} was {self.history[index]}, now {command, application.digest}",
        )

    def propose(self, name, command):
        self.call(name, lambda replica: replica.propose(command))

    def read(self, name):
        """Start a read that must see every command that any replica has applied."""
        expected_count = len(self.history)

        def check_read(replica):
            require(replica.application.command_count >= expected_count, f"stale read at {name}")
            require(replica.is_trusted, f"recovering replica {name} served a read")
            self.read_count += 1

        self.call(name, lambda replica: replica.request_read(lambda: check_read(replica)))

    def get_leader(self, names=None):
        """Return the name of the serving leader with the highest term among `names`, if any."""
        replicas = [self.nodes[name].replica for name in names or self.nodes]
        leaders = [replica for replica in replicas if replica and replica.get_state() == "leader"]
        return max(leaders, key=lambda replica: replica.term).raft.name if leaders else None

    def is_settled(self):
        """Return whether every running replica is trusted and has applied the leader's log."""
        if (leader := self.get_leader()) is None:
            return False
        raft = self.nodes[leader].raft
        return all(
            node.replica.is_trusted
            and node.replica.term == raft.term
            and node.replica.machine.applied_index == node.raft.durable_index == raft.log.last_index
            for node in self.nodes.values()
            if node.replica
        )

    def settle(self, timeout_ms=10_000):
        assert self.run_until(self.is_settled, timeout_ms), "the group did not settle"

    def commit(self, command, names=None):
        """Propose `command` at the leader among `names`, and run until it is applied."""
        assert self.run_until(lambda: self.get_leader(names)), "no leader was elected"
        self.propose(self.get_leader(names), command)
        assert self.run_until(lambda: self.has_applied(command)), f"{command} was not applied"

    def has_applied(self, command):
        return any(applied == command for applied, _ in reversed(self.history))


def start_group(replica_count=3, **arguments):
    """Return a group of trusted, caught-up replicas whose leader is "a"."""
    cluster = RaftCluster(replica_count, **arguments)
    cluster.settle()
    cluster.campaign("a")
    cluster.settle()
    assert cluster.get_leader() == "a"
    return cluster
