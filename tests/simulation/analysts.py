"""Analysts: they use a coordinator replica as the HTTP API does, and report to the model."""

from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.coordinator.state.admission.refusals import select_refusal
from stickystats.coordinator.state.archive import Saved, Unpublished
from stickystats.coordinator.state.commands import CancelRelease, SetToken
from stickystats.coordinator.state.model import Request
from tests.simulation.api import select_node, submit_body
from tests.simulation.fixtures import (
    ADMINISTRATOR,
    EVENT_QUERIES,
    EXTENSION_EVENT_QUERIES,
    NEW_COLUMN_QUERIES,
    POOLED_EVENT_QUERIES,
    POOLED_QUERIES,
    WARD_QUERIES,
    WORKLOAD_QUERIES,
    create_admit_command,
    create_request_body,
)
from tests.simulation.model import answers, documents, refusals
from tests.simulation.model.answers import Submission
from tests.simulation.model.cancellations import Cancellation
from tests.simulation.model.coordinator_rollback import may_be_lost
from tests.simulation.model.state import NetworkSnapshot
from tests.simulation.scheduler import require

ANALYST_NAMES = ("ana", "ben", "cho")


def _read_charged_refusal(machine, release):
    """Return the refusal, and the network snapshot that it offers or `None`."""
    refusal, network_id = (
        machine.admission.unpublished.get_refusal(release),
        release.retry_network_id,
    )
    if refusal.code != "roster_changed" or network_id is None:
        return refusal, None
    network = machine.archive.get_network(network_id)
    roster = machine.archive.get_roster(network.record.roster_id)
    return refusal, NetworkSnapshot(network_id, roster, network.snapshots_by_site)


class Analysts:
    def __init__(self, world, dataset):
        self._world, self._random, self._model = world, world.random, dataset.model
        self._dataset = dataset
        self._queries = WORKLOAD_QUERIES[: world.profile.query_count]
        if world.profile.extends_schema:
            self._queries += 2 * NEW_COLUMN_QUERIES + WARD_QUERIES
        if world.profile.has_events:
            self._queries += EVENT_QUERIES[: world.profile.query_count]
            self._queries += EXTENSION_EVENT_QUERIES * world.profile.extends_schema

    def run_workload(self):
        world, profile, random = self._world, self._world.profile, self._random
        interval_ms = profile.duration_ms * (profile.burst_size + 1) / 2 / profile.request_count
        while world.is_faulty:
            for _ in range(random.randint(1, profile.burst_size)):
                world.start_work(self.request_release(*self._draw_request()), self._dataset)
            yield random.expovariate(1 / interval_ms)

    def _draw_request(self):
        random, model = self._random, self._model
        analyst = random.choice(ANALYST_NAMES)
        profile, candidates = self._world.profile, self._queries
        if profile.pooled_rate and random.random() < profile.pooled_rate:
            candidates = POOLED_QUERIES[: profile.query_count]
            candidates += POOLED_EVENT_QUERIES[: profile.query_count] * profile.has_events
        queries = random.choices(candidates, k=random.choice([1, 1, 1, 2, 3]))
        has_key = random.random() < profile.key_rate
        key = f"{self._dataset.name}-{random.randrange(profile.key_count)}" if has_key else None
        pin = None
        if model.submissions and random.random() < 0.25:
            earlier = random.choice(model.submissions[-4:])
            queries = earlier.queries
            if random.random() < 0.5:
                analyst, key = earlier.command.analyst, earlier.command.idempotency_key
        if model.log.releases and random.random() < 0.2:
            pin = random.choice(list(model.log.releases.values())).network
        return analyst, queries, pin, key

    def request_release(self, analyst, queries, pin=None, key=None, charged_attempt=None):
        world, model = self._world, self._model
        pinned_id = pin and pin.network_snapshot_id
        submission = Submission(
            create_admit_command(analyst, queries, pinned_id, key, self._dataset.name),
            queries,
            pin,
            world.scheduler.now_ms,
            len(model.rollbacks),
            model.log.schema_version,
            charged_attempt,
        )
        model.submissions.append(submission)
        offered_pin = yield from self._get_answer(submission)
        if refusal := submission.refusal:
            submission.refused_ms = world.scheduler.now_ms
            refusals.check_refusal(world, model, submission)
            if refusal.code in refusals.WITHDRAWAL_CODES and self._random.random() < 0.7:
                world.counters["request sent again"] += 1
                yield 100
                if offered_pin and not may_be_lost(model, submission):
                    pin, key = offered_pin, None
                    charged_attempt = model.list_attempts(submission.admitted_id)[-1]
                return (
                    yield from self.request_release(analyst, queries, pin, key, charged_attempt)
                )
        elif submission.release_id and not may_be_lost(model, submission):
            answers.check_release(model, submission)
            if world.is_faulty and self._random.random() < 0.3:
                yield self._random.uniform(0, 1000)
                yield from self._read_release_again(submission)
        return submission

    def _get_answer(self, submission):
        """Return the network snapshot that a charged refusal offers, or `None`."""
        world = self._world
        while True:
            replica = (node := select_node(world)).replica
            if (outcome := (yield from self._submit_command(node, submission))) is not None:
                break
            submission.is_ambiguous |= replica is not None
            if submission.is_ambiguous and self._random.random() < 0.5:
                world.counters["request abandoned"] += 1
                return
            yield 100
        submission.refusal = outcome.refusal
        if outcome.refusal is None:
            submission.admitted_id = outcome.release_id
            rate = world.profile.cancellation_rate
            if rate and world.is_faulty and self._random.random() < rate:
                world.start_work(self._cancel_request(submission), self._dataset)
            is_same_boot = self._random.random() < 0.8 and node.replica is replica
            return (yield from self._fetch_release(submission, node if is_same_boot else None))

    def _read_release_again(self, submission):
        submission.release_id = None
        yield from self._fetch_release(submission)
        is_stable = submission.release_id or may_be_lost(self._model, submission)
        require(is_stable, "P2: a saved release did not read back")
        self._world.counters["release read again"] += 1

    def _submit_command(self, node, submission):
        """Retry a stale command as the API does, and a 503 as the client does."""
        command, queries = submission.command, submission.queries
        body = create_request_body(queries, command.network_snapshot_id, command.dataset)
        # A simulated margin has the same cost on every roster.
        changes = {"has_margin": len(queries) == 2}
        if len(queries) < 3:  # Hidden from admission, so that the sites refuse a forbidden column.
            changes["columns"] = ()
        while True:
            outcome = yield submit_body(
                node, command.analyst, body, command.idempotency_key, **changes
            )
            if not (outcome and outcome.refusal and self._is_transient(outcome.refusal)):
                return outcome
            yield 20

    def _is_transient(self, refusal):
        if refusal.is_charged:
            return False
        if refusal.code == "unavailable" and "revoked token" in refusal.detail:
            return True  # Until the sweep of the revocation has finished.
        if refusal.code == "unavailable" and "has rebooted" in refusal.detail:
            return True  # Until its sites have reported.
        if refusal.code == "unavailable":  # The dataset is closed.
            return bool(self._model.rollbacks)
        return refusal.code == STALE_SCHEMA

    def _fetch_release(self, submission, admitting_node=None):
        """Long-poll a release. Only `admitting_node` needs no read barrier."""
        model, release_id = self._model, submission.admitted_id

        def read_release(coordinator, resolve):
            release = coordinator.machine.get_visible_release(release_id)
            if may_be_lost(model, submission):
                return resolve((None, None, None))
            require(release is not None, "P7: an accepted request is unknown")
            if isinstance(release, Request):
                coordinator.watch_release(release_id, lambda: read_release(coordinator, resolve))
            elif isinstance(release, Saved):
                resolve((coordinator.machine.archive.get_document(release), None, None))
            elif isinstance(release, Unpublished):
                resolve((None, *_read_charged_refusal(coordinator.machine, release)))
            else:
                resolve((None, select_refusal(release, submission.command.analyst, True), None))

        def read_after_barrier(coordinator, resolve):
            node.replica.request_read(lambda: read_release(coordinator, resolve))

        result = admitting_node and (yield admitting_node.request(read_release))
        while result is None:
            yield 20
            result = yield (node := select_node(self._world)).request(read_after_barrier)
        document, submission.refusal, offered_pin = result
        submission.release_id = document and release_id
        if document and not may_be_lost(model, submission):
            documents.check_read(model, release_id, document)
        return offered_pin

    def _cancel_request(self, submission):
        """The analyst or an administrator cancels it, or the analyst's token is revoked."""
        world, random = self._world, self._random
        yield random.expovariate(1 / random.choice([2, 20, 500]))
        analyst, release_id = submission.command.analyst, submission.admitted_id
        caller = random.choice([analyst, analyst, ADMINISTRATOR, None])
        command = CancelRelease(caller, release_id) if caller else SetToken(analyst, None)
        cancellation = Cancellation(caller or analyst, caller and release_id)
        world.cancellations.append(cancellation)
        outcome = yield select_node(world).request(
            lambda coordinator, resolve: coordinator.submit(command, resolve)
        )
        if outcome is not None:
            result = outcome.refusal.code if outcome.refusal else "accepted"
            if result in ("already_decided", "forbidden"):
                world.cancellations.remove(cancellation)
            elif result == "accepted":
                cancellation.end_ms = world.scheduler.now_ms
            world.counters[f"{type(command).__name__}: {result}"] += 1
