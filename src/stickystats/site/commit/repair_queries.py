"""Answers the queries of a coordinator that recovers what a rollback lost.

Values leave only for a release id that this site's own audit trail shows as committed, and only if
its ledger has charged them. That id covers the roster, so the seal is the one that the site had
agreed to: the values open only if every other member has committed the same release.

A release that `site restore` added rests on the coordinator's word, and has no values. So the site
first computes its draws again and votes on it, as on a new request that costs nothing.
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
    SignedPayers,
    decode_network_snapshot,
    encode,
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
from stickystats.site.commit.responder import Responder
from stickystats.site.commit.sealing import ReplySealer
from stickystats.site.state.audit import (
    UNPUBLISHED_KIND,
    AuditEvent,
    decode_audit_event,
)
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.rosters import find_roster

RESTORED_KIND = "restore_release"
RESTORED_KINDS = (RESTORED_KIND, "restore_charges")
EVENT_KINDS: dict[str, recovery.EventKind] = {
    "prepare": "vote",
    "commit": "commit",
    UNPUBLISHED_KIND: "abort",
    RESTORED_KIND: "restore",
    "restore_charges": "restore",
}


class HistoryReader:
    def __init__(
        self, machine: SiteMachine, records: Records, sealer: ReplySealer, responder: Responder
    ) -> None:
        self._responder = responder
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
        voted_ids = self._responder.voted_repeat_ids
        for release in query.releases:
            event = self._find_event(release.commit_sequence, RESTORED_KIND)
            if event is None or not self._needs_repeat(event):
                continue
            if not query.is_poll:
                voted_ids.discard(event.release_id)  # The cause of that no can have ended.
            if event.release_id not in voted_ids:
                fields = (release.network_snapshot, event.definitions, event.analyst, event.purpose)
                request = ReleaseRequest(
                    *(0, event.release_id, *fields),
                    requires_charged_draws=True,
                    restrictions=(Restriction((self._machine.name,), event.restricted_ids),),
                )
                call, is_pending = Prepare(event.dataset, 0, (request,)), True
                can_start = can_start and self._responder.start_repeat(call)
        return is_pending

    def _needs_repeat(self, event: AuditEvent) -> bool:
        restoration = self._machine.administration.restoration
        return event.kind == RESTORED_KIND and not restoration.is_release_repeated(event.release_id)

    def _list_commits(self, query: recovery.ListCommits) -> recovery.CommitPage:
        audit, has_lost_time = self._machine.audit, self._machine.state.has_lost_time
        events: list[recovery.AttemptEvent] = []
        size_bytes, start_sequence = 0, query.start_sequence
        if (position := query.archived_position) and audit.has_event(position):
            start_sequence = max(start_sequence, position.sequence + 1)
        for index, (sequence, _, encoded) in enumerate(audit.scan(start_sequence)):
            if index >= recovery.MAX_PAGE_EVENTS or size_bytes >= recovery.MAX_PAGE_BYTES:
                return recovery.CommitPage(tuple(events), sequence, has_lost_time)
            size_bytes += len(encoded)
            event = decode_audit_event(encoded)
            if (kind := EVENT_KINDS.get(event.kind)) and (event.release_id or event.definitions):
                supersedes = event.decision.supersedes if event.decision else ()
                fields = (event.release_id, event.attempt, max(0, event.time_ms), supersedes)
                events.append(recovery.AttemptEvent(sequence, kind, *fields))
        return recovery.CommitPage(tuple(events), None, has_lost_time)

    def _read_commits(self, query: recovery.ReadCommits) -> list[recovery.CommitRecord]:
        records, size_bytes = [], 0
        committed_ids = {
            draw_id
            for dataset in self._machine.state.datasets.values()
            for attempt in dataset.attempts.values()
            if attempt.state == "committed"
            for draw_id in attempt.draw_ids
        }
        for vote_sequence, sequence in query.sequences:
            vote = self._find_event(vote_sequence, "prepare", *RESTORED_KINDS)
            commit = self._find_event(sequence, "commit", *RESTORED_KINDS)
            if vote is None or commit is None or size_bytes >= recovery.MAX_PAGE_BYTES:
                break
            payers = self._machine.ledger.doubts.read_payers(self._list_draw_ids(vote))
            size_bytes += sum(map(len, vote.definitions)) + len(vote.purpose) + len(encode(payers))
            if not vote.release_id:
                vote = self._select_restored_draws(vote, committed_ids, payers)
            records.append(
                recovery.CommitRecord(
                    *(sequence, commit.attempt, max(0, commit.time_ms), commit.kind != "commit"),
                    *(commit.decision, vote.dataset, vote.snapshot, vote.definitions),
                    *(vote.restricted_ids, vote.analyst, vote.purpose, payers),
                )
            )
        return records

    def _list_draw_ids(self, event: AuditEvent) -> Sequence[bytes]:
        drawn_ids = list_drawn_ids(event.definitions, event.restricted_ids)
        lineage = self._machine.state.datasets[event.dataset].lineage
        return get_draw_ids(lineage, event.snapshot, drawn_ids)

    def _select_restored_draws(
        self, event: AuditEvent, committed_ids: set[bytes], payers: SignedPayers
    ) -> AuditEvent:
        """Keep the draws that a restore has charged. `event` also lists those that it reserved.

        A commit can have charged one of those since the coordinator listed the events. Only that
        commit names the payer, so its own record or its attempt must report the draw.
        """
        mask = [
            (draw := self._machine.ledger.get_draw(draw_id)) is not None
            and draw.state == "charged"
            and (draw_id in payers or draw_id not in committed_ids)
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
            return recovery.SealedReleases(b"", tuple(unavailable_indexes))
        sealer = self._sealer.get_sealer(batch[0][0])
        return recovery.SealedReleases(sealer.seal_batch([values for _, values in batch]))

    def _read_values(self, release: recovery.CommittedRelease) -> tuple[bytes, SiteValues] | None:
        """Return the roster id and this site's values, or `None` if they may not leave."""
        try:
            network = decode_network_snapshot(release.network_snapshot)
        except DECODE_ERRORS:
            return None
        event = self._find_event(release.commit_sequence, "commit", RESTORED_KIND)
        if event is None or self._needs_repeat(event):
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
