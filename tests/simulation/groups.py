"""The production applications on simulated hosts, with the services that surround them."""

from random import Random

from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.recovery.suspension import are_sites_suspended
from stickystats.coordinator.state import commands
from stickystats.protocol import messages
from stickystats.protocol.batch import open_batch
from stickystats.protocol.document import assemble_document
from stickystats.protocol.signed_values import SIGNATURE_SIZE_BYTES, InvalidReply
from stickystats.query.events.vocabulary import get_unavailable_vocabulary
from stickystats.query.statistics.binding import BoundRelease
from stickystats.site.commit.participant import Participant
from stickystats.site.server.workers import compute_noisy_values
from stickystats.site.state import commands as site_commands
from tests.simulation.coordinator_observer import CoordinatorObserver
from tests.simulation.exports import Exports
from tests.simulation.fixtures import Table, get_site_keys
from tests.simulation.forgeries import forge_records, forge_status
from tests.simulation.hosts import Group
from tests.simulation.replay import serve_reads
from tests.simulation.site_observer import SiteObserver
from tests.simulation.site_services import SiteServices


def assemble_unless_overflowed(job):
    """Return b"" if a site's values overflowed their packed size. Any other error is raised."""
    try:
        return assemble_document(job)
    except InvalidReply as error:
        row_bytes = len(job.signed_values) // len(job.roster.members)
        offset = row_bytes * job.roster.site_names.index(error.sites[0])
        if any(job.signed_values[offset + SIGNATURE_SIZE_BYTES : offset + row_bytes]):
            raise
        return b""


class SiteGroup(Group):
    def __init__(self, world, name, replica_count, genesis):
        super().__init__(world, name, replica_count)
        self.exports = Exports(self)
        self._genesis = genesis + self.exports.list_policy_commands(genesis)
        self._keys = get_site_keys(name)
        self.changed_sources = set()
        self.services = {}  # By node: those of its latest boot.
        self.store_holders = {}  # By store key: the nodes that have an intact copy.
        self.is_added = not genesis
        self.had_lost_time = False  # With a cause, in entries that a rollback has discarded.
        self._observer = SiteObserver(world, name, self.history)

    @property
    def highest_epoch(self):
        return self._observer.highest_epoch

    def save_models(self):
        return self.world.scheduler.now_ms

    def roll_back_models(self, backup_ms):
        self.world.counters["site rolled back"] += 1
        self._observer.roll_back_models(backup_ms)

    def create_application(self, node, handle):
        world = self.world
        services = self.services[node] = SiteServices(node, handle)

        def start_job(job):
            world.counters["follower scanned"] += job.is_delegated
            services.begin_job(job)
            delay_ms = world.profile.scan_ms * world.random.random()
            node.call_later(delay_ms, self._run_draw_job, node, job)

        return Participant(
            handle,
            self.name,
            self._keys,
            self._genesis,
            start_job,
            node.get_wall_clock_ms,
            world.profile.failure_rate,
            Random(world.random.random()),
        )

    def _run_draw_job(self, node, job):
        self.services[node].scan_store(job)

    def get_store_holders(self, key):
        """A publication reaches every replica, or during faults only a majority."""
        if key not in self.store_holders:
            world, count = self.world, len(self.nodes)
            if world.is_faulty and "damage_disk" in world.profile.fault_names:
                count = world.random.randint(count // 2 + 1, count)
            self.store_holders[key] = set(world.random.sample(self.nodes, count))
        return self.store_holders[key]

    def draw_values(self, job):
        if self.world.random.random() < self.world.profile.failure_rate:
            return "retry"
        if job.has_events:
            bound = job.create_binder(get_unavailable_vocabulary)()
            is_bound = isinstance(bound, BoundRelease)
            self.world.counters["event form bound" if is_bound else "event form refused"] += 1
            if not is_bound:
                return bound
        true_values = Table(job.fingerprint, job.entry.snapshot).evaluate(job.statistics)
        return compute_noisy_values(true_values, job, self._keys.noise_key)

    def inspect_command(self, application, command):
        entry = site_commands.decode_entry(command)
        self._observer.inspect_entry(entry, application.machine.state)

    def inspect_message(self, node, peer, payload):
        message, world = messages.decode_site_message(payload), self.world
        if isinstance(message, messages.RecoveryAnswer):
            self._observer.inspect_recovery_answer(message)
        elif isinstance(message, messages.Reply):
            world.counters["reply sent by a follower"] += node.application.reporter is None
            dataset = world.call_bodies[message.call_id].dataset
            for number in self._observer.inspect_reply(message):
                if world.is_faulty and world.random.random() < world.profile.conflict_rate:
                    self._send_conflicting_calls(node, peer, dataset, number)

    def forge_message(self, node, peer, payload):
        world, rate = self.world, self.world.profile.forgery_rate
        if rate and self is world.groups[1] and world.random.random() < rate:
            message = messages.decode_site_message(payload)
            if isinstance(message, messages.RecoveryAnswer):
                return messages.encode(forge_records(world, self.name, message))
            if isinstance(message, messages.Status) and message.log_position:
                # Sent in addition, because a site that never reports the truth may stall a dataset.
                forged = messages.encode(forge_status(world, message))
                world.network.send(node, world.network.nodes[peer.replica], forged)
        return payload

    def _send_conflicting_calls(self, node, peer, dataset, attempt):
        """Act as a cheating coordinator that asks for both the values and the refund."""
        world = self.world
        bodies = [messages.Commit(dataset, (attempt,)), messages.Abort(dataset, (attempt,))]
        world.random.shuffle(bodies)
        world.models[dataset].attempts[attempt].conflict_sites.add(self.name)
        world.counters["conflicting calls"] += 1
        for body in bodies:
            world.call_bodies[call_id := world.random.randbytes(16)] = body
            payload = messages.encode(messages.Call(None, call_id, 1, messages.encode_body(body)))
            node.call_later(0.1, node.application.receive, peer, payload)


class ObservedCoordinator(Coordinator):
    serves_reads = False

    def restore(self, state):
        self.cached_refusals = {}  # The API's answers in the current state. See `submit_body`.
        super().restore(state)

    def apply(self, command):
        self.cached_refusals.clear()
        super().apply(command)
        if self.serves_reads:
            serve_reads(self.machine)

    def receive(self, peer, payload):
        if not are_sites_suspended(self.machine.state):  # The transport rejects their certificates.
            super().receive(peer, payload)


class CoordinatorGroup(Group):
    def __init__(self, world, replica_count, genesis):
        super().__init__(world, messages.COORDINATOR_GROUP, replica_count)
        self._observer = CoordinatorObserver(world, self.history)
        self.on_commit = None  # Called once, before the next commit is sent.
        self._genesis = genesis

    def create_application(self, node, handle):
        world = self.world

        def start_assembly(job):
            node.call_later(5 * world.random.random(), self._run_assembly, node, job)

        origin = world.random.randbytes(16)
        coordinator = ObservedCoordinator(
            handle, origin, self._genesis, start_assembly, node.get_wall_clock_ms
        )
        coordinator.serves_reads = node is self.nodes[0]
        return coordinator

    def _run_assembly(self, node, job):
        """Report the documents together, or one at a time."""
        world, documents = self.world, {}
        world.counters["follower assembled"] += node.application.driver is None
        world.counters["batch of several releases"] += len(job.releases) > 1
        for index, release in enumerate(open_batch(job)):
            has_failed = world.is_faulty and world.random.random() < world.profile.failure_rate / 2
            world.counters["assembly failed"] += has_failed
            documents[index] = b"" if has_failed else assemble_unless_overflowed(release)
        is_split = world.random.random() < 0.5
        for part in [dict([item]) for item in documents.items()] if is_split else [documents]:
            finish_assembly = node.application.finish_assembly
            node.call_later(world.random.random(), finish_assembly, job.call_id, part)

    def inspect_message(self, node, peer, payload):
        message = messages.decode_coordinator_message(payload)
        self._observer.inspect_message(peer.group, message)
        body = isinstance(message, messages.Call) and self.world.call_bodies[message.call_id]
        if isinstance(body, messages.Commit):
            self.world.counters["commit sent"] += 1
            callback, self.on_commit = self.on_commit, None
            if callback:
                callback()

    def save_models(self):
        return self._observer.save_models()

    def roll_back_models(self, saved_models):
        self.world.counters["coordinator rolled back"] += 1
        self._observer.roll_back_models(*saved_models)

    def inspect_command(self, application, command):
        self._observer.inspect_entry(commands.decode_entry(command), application.machine.state)
