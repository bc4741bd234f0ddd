"""The production applications on simulated hosts, with the services that surround them."""

from copy import deepcopy
from random import Random

from msgspec.structs import replace

from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import RefusedRelease
from stickystats.coordinator.state.legacy.rollback import may_have_lost_quota_charge
from stickystats.protocol import messages
from stickystats.protocol.batch import open_batch
from stickystats.protocol.document import assemble_document
from stickystats.protocol.seal import SIGNATURE_SIZE_BYTES, InvalidReply
from stickystats.query.identity import get_release_id, get_statistic_id
from stickystats.site.commit.participant import Participant
from stickystats.site.server.workers import compute_noisy_values
from tests.simulation.attempt_calls import Committed, Prepare, Vote, split_answer, split_call
from tests.simulation.fixtures import Table, get_draw, get_site_keys
from tests.simulation.hosts import Group
from tests.simulation.replay import serve_reads
from tests.simulation.request_lifetimes import RequestLifetimes
from tests.simulation.scheduler import require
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
        self._genesis = genesis
        self._keys = get_site_keys(name)
        self.changed_sources = set()
        self.services = {}  # By node: those of its latest boot.
        self.store_holders = {}  # By store key: the nodes that have an intact copy.
        self.is_added = not genesis

    def save_models(self):
        return self.world.scheduler.now_ms

    def roll_back_models(self, backup_ms):
        self.world.counters["site rolled back"] += 1
        for model in self.world.models.values():
            model.sites[self.name].record_rollback(backup_ms)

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
        true_values = Table(job.fingerprint, job.entry.snapshot).evaluate(job.statistics)
        return compute_noisy_values(true_values, job, self._keys.noise_key)

    def inspect_message(self, node, peer, payload):
        message, world = messages.decode_site_message(payload), self.world
        if not isinstance(message, messages.Reply):
            return
        body, answer = world.call_bodies[message.call_id], message.answer
        world.counters["reply sent by a follower"] += node.application.reporter is None
        for reply in split_answer(body, answer):
            if reply.attempt not in world.attempt_datasets:
                # A settlement also aborts the attempts that no leader had started.
                require(not isinstance(reply, Committed), "P6: commit without a prepare")
                continue
            world.models[body.dataset].check_reply(self.name, reply)
            is_yes = isinstance(reply, Vote) and reply.refusal is None
            if is_yes and world.is_faulty and world.random.random() < world.profile.conflict_rate:
                self._send_conflicting_calls(node, peer, body.dataset, reply.attempt)
        # An empty one went to a coordinator follower, in a message that is checked too.
        if isinstance(answer, messages.Committed) and answer.sealed:
            world.models[body.dataset].check_sealed_reply(self.name, body, answer.sealed)

    def _send_conflicting_calls(self, node, peer, dataset, attempt):
        """Act as a cheating coordinator that asks for both the values and the refund."""
        world = self.world
        bodies = [messages.Commit(dataset, (attempt,)), messages.Abort(dataset, (attempt,))]
        world.random.shuffle(bodies)
        world.models[dataset].record_conflict(self.name, attempt)
        for body in bodies:
            world.call_bodies[call_id := world.random.randbytes(16)] = body
            payload = messages.encode(messages.Call(None, call_id, 1, messages.encode_body(body)))
            node.call_later(0.1, node.application.receive, peer, payload)


class ObservedCoordinator(Coordinator):
    models = None
    serves_reads = False

    def apply(self, command):
        super().apply(command)
        if self.serves_reads:
            serve_reads(self.machine)

    def _check_site(self, link, status, size_bytes):
        """A cheating coordinator knows that no log entry precedes its own conflicting commits."""
        numbers = set().union(*(model.conflicted_numbers for model in self.models.values()))
        committed = tuple(number for number in status.committed_attempts if number not in numbers)
        return super()._check_site(link, replace(status, committed_attempts=committed), size_bytes)

    def on_closed(self, request):
        super().on_closed(request)
        if isinstance(self.machine.archive.get_release(request.release_id), RefusedRelease):
            self.models[request.dataset].refused_ids.add(request.release_id)


class CoordinatorGroup(Group):
    def __init__(self, world, replica_count, genesis):
        super().__init__(world, messages.COORDINATOR_GROUP, replica_count)
        self._document_parts = {}
        self._charge_reports = set()
        self.lifetimes = RequestLifetimes(world.scheduler, world.counters)
        self._genesis = genesis

    def create_application(self, node, handle):
        world = self.world

        def start_assembly(job):
            node.call_later(5 * world.random.random(), self._run_assembly, node, job)

        origin = world.random.randbytes(16)
        coordinator = ObservedCoordinator(
            handle, origin, self._genesis, start_assembly, node.get_wall_clock_ms
        )
        coordinator.models, coordinator.serves_reads = world.models, node is self.nodes[0]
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
        message, world = messages.decode_coordinator_message(payload), self.world
        if not isinstance(message, messages.Call):
            return
        body = messages.decode_body(message.body)
        is_unique = world.call_bodies.setdefault(message.call_id, body) == body
        require(is_unique, "P2: one call id names two calls")
        for call in split_call(body):
            if isinstance(call, Prepare):
                world.attempt_datasets[call.attempt] = call.dataset
            world.models[call.dataset].check_call(peer.group, call)

    def save_models(self):
        saved_models = {name: model.save_log_state() for name, model in self.world.models.items()}
        return saved_models, deepcopy(self.lifetimes.open_lifetimes)

    def roll_back_models(self, backup):
        saved_models, open_lifetimes = backup
        self.lifetimes.roll_back(deepcopy(open_lifetimes))
        self.world.counters["coordinator rolled back"] += 1
        for name, model in self.world.models.items():
            model.roll_back_log_state(*saved_models[name])

    def inspect_command(self, application, command):
        entry, world, machine = commands.decode_entry(command), self.world, application.machine
        for model in world.models.values():
            model.last_attempt = machine.state.last_attempt
        # First, because a reader may already have the document, and a damaged roster would raise.
        outcomes = entry.entries if isinstance(entry, commands.CloseBatch) else [entry]
        for item in outcomes:
            if isinstance(item, commands.Publish):
                parts = [*(self._document_parts[key] for key in item.part_keys), item.document]
                self._get_model(item).check_publish(
                    item.attempt, b"".join(parts), machine.state.rollback_id
                )
            elif isinstance(item, commands.Refuse):
                if is_readmitted := isinstance(item, commands.Readmit):
                    world.counters["request admitted again"] += 1
                    self.lifetimes.record_readmission(item)
                self._get_model(item).check_refuse(item.attempt, item.charged_sites, is_readmitted)
        self.lifetimes.inspect_entry(entry, machine.state, world.models)
        for name, dataset in machine.state.datasets.items():
            world.models[name].schema_version = len(dataset.schemas)
            for roster_id in dataset.list_proposed_roster_ids():
                world.models[name].add_roster(machine.archive.get_roster(roster_id))
            world.models[name].record_active_roster(machine.archive.get_roster(dataset.roster_id))
        world.counters["request waiting"] += any(
            not request.attempt for request in machine.state.requests.values()
        )
        world.counters["request withdrawn"] += any(
            request.withdrawal for request in machine.state.requests.values()
        )
        if isinstance(entry, commands.StartIncarnation):
            world.counters["attempt numbers skipped"] += bool(entry.highest_attempt)
        elif isinstance(entry, commands.SaveDocumentPart):
            self.world.counters["document part"] += 1
            self._document_parts[entry.key] = entry.content
        elif isinstance(entry, commands.SettleAttempts):
            self._record_settlement(machine.state, machine.archive, entry)
        elif isinstance(getattr(entry, "command", None), commands.RecoverReleases):
            self._record_recovery(machine, entry.command)
        elif isinstance(getattr(entry, "command", None), commands.RecordSiteCharges):
            report = entry.command
            analyst = report.origin.analyst if report.origin else ""
            world.models[report.dataset].check_reported_commits(
                analyst, report.site, report.snapshot, report.definitions
            )
            # A steward whose reply was lost sends the identical report again.
            world.counters["charge repaired"] += report not in self._charge_reports
            self._charge_reports.add(report)
        for model in world.models.values():
            if model.on_entry:
                model.on_entry(entry, machine.state)

    def _get_model(self, entry):
        return self.world.models[self.world.attempt_datasets[entry.attempt]]

    def _record_recovery(self, machine, command):
        for release in command.releases:
            network_id = release.network_snapshot_id
            model = self.world.models[machine.archive.get_network(network_id).record.dataset]
            release_id = get_release_id(
                network_id, list(map(get_statistic_id, release.definitions))
            )
            if release_id not in model.releases and release_id not in machine.state.requests:
                payers = (release.analyst, release.earlier_payers)
                model.check_recovery(release_id, release.document, *payers, release.attempt)

    def _record_settlement(self, state, archive, entry):
        for number, is_charged in entry.outcomes.items():
            attempt = archive.get_unsettled_attempt(number)
            network = archive.get_network(attempt.network_snapshot_id)
            snapshot = network.snapshots_by_site[entry.site]
            model = self.world.models[network.record.dataset]
            roster = archive.get_roster(network.record.roster_id)
            draws = {get_draw(snapshot, definition) for definition in attempt.definitions}
            model.check_settlement(entry.site, number, roster, draws, is_charged)
            if is_charged:
                # `check_recovery` independently requires every quota charge that was lost.
                if payer := state.sites[entry.site].unsettled_payers.get(number, attempt.payer):
                    model.charge_settled_draws(payer, entry.site, draws)
                elif may_have_lost_quota_charge(state, number):
                    model.sites[entry.site].record_unpublished_charges(draws, model.last_attempt)
                model.sites[entry.site].recorded_draws |= draws
                self.world.counters["charge of a dropped site settled"] += 1
