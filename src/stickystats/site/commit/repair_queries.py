"""Answers a coordinator that recovers what a rollback lost, or collects a late document.

Values leave only for a release id that this site's own audit trail shows as committed, and only if
its ledger has charged them. That id covers the roster, so the seal is the one that the site had
agreed to: the values open only if every other member has committed the same release.
"""

from collections.abc import Sequence
from itertools import compress

from msgspec.structs import replace

from stickystats.consensus.interface import Records
from stickystats.protocol import repair_messages as recovery
from stickystats.protocol.messages import (
    DECODE_ERRORS,
    MAX_SEALED_BYTES,
    Prepare,
    ReleaseRequest,
    Restriction,
    decode_network_snapshot,
    list_later_cancellations,
)
from stickystats.protocol.schema_transfer import find_schema, get_schema_digest, read_schema_part
from stickystats.protocol.seal import SiteValues
from stickystats.query.identity import (
    get_draw_ids,
    get_network_snapshot_id,
    get_release_id,
    list_drawn_ids,
)
from stickystats.site.commit.reporting import Reporter
from stickystats.site.commit.responder import Responder
from stickystats.site.commit.sealing import ReplySealer
from stickystats.site.state.audit import (
    AuditEvent,
    decode_audit_event,
)
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.recovery.releases import RESTORED_KIND
from stickystats.site.state.rosters import find_roster

RESTORED_KINDS = (RESTORED_KIND, "restore_charges")
EVENT_KINDS: dict[str, recovery.EventKind] = {
    "prepare": "vote",
    "commit": "commit",
    RESTORED_KIND: "restore",
    "restore_charges": "restore",
}


class HistoryReader:
    def __init__(
        self,
        machine: SiteMachine,
        records: Records,
        sealer: ReplySealer,
        responder: Responder,
        reporter: Reporter,
    ) -> None:
        self._responder = responder
        self._reporter = reporter
        self._machine = machine
        self._records = records
        self._sealer = sealer

    def answer_query(self, query: recovery.Query) -> object:
        datasets = self._machine.state.datasets
        match query:
            case recovery.ListDatasets():
                return {
                    name: recovery.JoinedDataset(
                        dataset.lineage,
                        dataset.unit,
                        tuple(map(get_schema_digest, dataset.schemas)),
                        dataset.roster_versions,
                    )
                    for name, dataset in datasets.items()
                }
            case recovery.ReadSchema(schema_range):
                dataset = datasets.get(schema_range.dataset)
                schema = find_schema(dataset.schemas if dataset else (), schema_range.digest)
                return read_schema_part(schema, schema_range)
            case recovery.ReadRoster():
                return find_roster(self._records, query.roster_id)
            case recovery.ListNetworks():
                networks, next_start = self._machine.networks.read_page(query.start)
                return recovery.NetworkPage(tuple(networks), next_start)
            case recovery.ListCommits():
                return self._list_commits(query)
            case recovery.ReadCommits():
                return self._read_commits(query)
            case recovery.SealReleases():
                return self._seal_releases(query.releases)
            case recovery.RepeatReleases():
                return self._repeat_releases(query)
            case recovery.ListCancellations(last_ids):
                lists = self._machine.state.cancellations
                return list_later_cancellations(lists, lists, last_ids)

    def _repeat_releases(self, query: recovery.RepeatReleases) -> bool:
        """Only a logged vote ends a repeat, so a new leader starts the unfinished ones again."""
        is_pending, can_start = False, True
        machine, voted_ids = self._machine, self._responder.voted_repeat_ids
        prepared, floors = self._index_prepared_attempts(), self._reporter.question_floors
        for release in query.releases:
            release_id = release.release_id
            event = machine.ledger.find_commit(release_id)
            if event is not None and not machine.restored_releases.needs_repeat(event):
                continue
            if release_id in prepared:  # An older attempt can hold the floor below it.
                (name, number), is_pending = prepared[release_id], True
                floors[name] = max(floors.get(name, 0), number + 1)
            elif event is not None and not (query.is_poll and release_id in voted_ids):
                voted_ids.discard(release_id)  # The cause of an earlier no can have ended.
                fields = (release.network_snapshot, event.definitions, event.analyst, event.purpose)
                request = ReleaseRequest(
                    *(0, release_id, *fields),
                    vote_signatures=query.vote_signatures.get(release_id, b""),
                    requires_charged_draws=True,
                    restrictions=(Restriction((machine.name,), event.restricted_ids),),
                )
                call, is_pending = Prepare(event.dataset, 0, (request,)), True
                can_start = can_start and self._responder.start_repeat(call)
        self._reporter.send_new_questions(machine)
        return is_pending

    def _index_prepared_attempts(self) -> dict[bytes, tuple[str, int]]:
        """Return the dataset and the number of each, by release id."""
        return {
            attempt.release_id: (name, number)
            for name, dataset in self._machine.state.datasets.items()
            for number, attempt in dataset.attempts.items()
            if attempt.state == "prepared"
        }

    def _list_commits(self, query: recovery.ListCommits) -> recovery.CommitPage:
        audit = self._machine.audit
        events: list[recovery.AttemptEvent] = []
        size_bytes, start_sequence = 0, query.start_sequence
        if (position := query.archived_position) and audit.has_event(position):
            start_sequence = max(start_sequence, position.sequence + 1)
        for index, (sequence, _, encoded) in enumerate(audit.scan(start_sequence)):
            if index >= recovery.MAX_PAGE_EVENTS or size_bytes >= recovery.MAX_PAGE_BYTES:
                return recovery.CommitPage(tuple(events), sequence)
            size_bytes += len(encoded)
            event = decode_audit_event(encoded)
            if (kind := EVENT_KINDS.get(event.kind)) and (event.release_id or event.definitions):
                fields = (event.release_id, event.attempt, max(0, event.time_ms))
                events.append(recovery.AttemptEvent(sequence, kind, *fields))
        return recovery.CommitPage(tuple(events), None)

    def _read_commits(self, query: recovery.ReadCommits) -> list[recovery.CommitRecord]:
        records, size_bytes = [], 0
        for vote_sequence, sequence in query.sequences:
            vote = self._find_event(vote_sequence, "prepare", *RESTORED_KINDS)
            commit = self._find_event(sequence, "commit", *RESTORED_KINDS)
            if vote is None or commit is None or size_bytes >= recovery.MAX_PAGE_BYTES:
                break
            size_bytes += sum(map(len, vote.definitions)) + len(vote.purpose)
            if not vote.release_id:
                vote = self._select_restored_draws(vote)
            records.append(
                recovery.CommitRecord(
                    *(sequence, commit.attempt, max(0, commit.time_ms), commit.kind != "commit"),
                    *(commit.decision, commit.stored_decision, vote.dataset, vote.snapshot),
                    *(vote.definitions, vote.restricted_ids, vote.analyst, vote.purpose),
                )
            )
        return records

    def _list_draw_ids(self, event: AuditEvent) -> Sequence[bytes]:
        drawn_ids = list_drawn_ids(event.definitions, event.restricted_ids)
        lineage = self._machine.state.datasets[event.dataset].lineage
        return get_draw_ids(lineage, event.snapshot, drawn_ids)

    def _select_restored_draws(self, event: AuditEvent) -> AuditEvent:
        """Keep the charged draws. Up to version 0.8.0, `event` could list reserved ones too."""
        mask = [
            (draw := self._machine.ledger.get_draw(draw_id)) is not None and draw.state == "charged"
            for draw_id in self._list_draw_ids(event)
        ]
        return replace(
            event,
            analyst="",
            definitions=tuple(compress(event.definitions, mask)),
            restricted_ids=tuple(compress(event.restricted_ids, mask)),
        )

    def _seal_releases(
        self, releases: Sequence[recovery.CommittedRelease]
    ) -> recovery.SealedReleases:
        batch: list[tuple[bytes, SiteValues]] = []
        unavailable_indexes, size_bytes = [], 0
        for index, release in enumerate(releases):
            saved = self._read_values(release) if size_bytes <= MAX_SEALED_BYTES else None
            # Under a smaller roster's seal, a release would open without the sites that it lacks.
            if saved is None or (batch and saved[0] != batch[0][0]):
                unavailable_indexes.append(index)
            else:
                batch.append(saved)
                size_bytes += len(saved[1].values)
        if unavailable_indexes:
            find_commit, prepared = (
                self._machine.ledger.find_commit,
                self._index_prepared_attempts(),
            )
            uncommitted_indexes = tuple(
                index
                for index in unavailable_indexes
                if (key := releases[index].release_id) not in prepared and not find_commit(key)
            )
            return recovery.SealedReleases(b"", tuple(unavailable_indexes), uncommitted_indexes)
        sealer = self._sealer.get_sealer(batch[0][0])
        return recovery.SealedReleases(sealer.seal_batch([values for _, values in batch]))

    def _read_values(self, release: recovery.CommittedRelease) -> tuple[bytes, SiteValues] | None:
        """Return the roster id and this site's values, or `None` if they may not leave."""
        try:
            network = decode_network_snapshot(release.network_snapshot)
        except DECODE_ERRORS:
            return None
        event = self._machine.ledger.find_commit(release.release_id)
        if event is None or self._machine.restored_releases.needs_repeat(event):
            return None
        if (roster := find_roster(self._records, network.roster_id)) is None:
            return None
        network_id = get_network_snapshot_id(network.roster_id, roster.lineage, network.snapshots)
        if get_release_id(network_id, release.statistic_ids) != event.release_id:
            return None
        machine = self._machine
        snapshot = network.snapshots[roster.site_names.index(machine.name)]
        drawn_ids = event.restricted_ids or release.statistic_ids
        draw_ids = get_draw_ids(roster.lineage, snapshot, drawn_ids)
        record = machine.state.datasets[roster.dataset].snapshots.get(snapshot)
        draws = map(machine.ledger.get_draw, draw_ids)
        if record is None or not all(
            draw is not None and draw.state == "charged" and draw.values_key for draw in draws
        ):
            return None
        values = machine.ledger.read_values(draw_ids)
        return network.roster_id, SiteValues(event.release_id, snapshot, record.as_of, values)

    def _find_event(self, sequence: int, *kinds: str) -> AuditEvent | None:
        event = self._machine.audit.find_event(sequence)
        return event if event is not None and event.kind in kinds else None
