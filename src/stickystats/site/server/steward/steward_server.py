"""The leader's side of steward commands. Reads are linearizable."""

import asyncio
import time
from functools import partial
from itertools import islice

from stickystats.privacy.amounts import format_amount
from stickystats.protocol.times import MILLISECONDS_PER_DAY
from stickystats.runtime.net.rpc import NotLeader
from stickystats.runtime.net.transport import Transport
from stickystats.runtime.records.database import SCAN_KEY_COUNT
from stickystats.site.commit.participant import LeadershipLost
from stickystats.site.commit.sources.store_copies import StoreKey, list_store_keys
from stickystats.site.server import methods
from stickystats.site.server.methods import DatasetStatus, LedgerEntry, register_method
from stickystats.site.server.replica import SiteReplica, wait_for_callback
from stickystats.site.server.sources.drift import DriftMonitor
from stickystats.site.server.steward.key_replacement import KeyReplacement
from stickystats.site.server.storage.store_sync import StoreSync
from stickystats.site.state.commands import (
    PublishSnapshot,
    ReplaceKeys,
    StewardCall,
    StewardCommand,
    UpdatePolicy,
)
from stickystats.site.state.spending import get_period_spending, get_recent_spending
from stickystats.site.state.steward.administration import OBSOLETE_PUBLICATION
from stickystats.site.state.steward.offers import Approval, list_approvals
from stickystats.site.state.steward.policy_update import select_pooled_roster

LONG_POLL_TIMEOUT_S = 1.0

LEDGER_READ_TIMEOUT_S = 0.2  # Then a page ends. It outweighs a remote steward's round trip.


class StewardServer:
    def __init__(
        self,
        replica: SiteReplica,
        store_sync: StoreSync,
        drift_monitor: DriftMonitor,
        key_replacement: KeyReplacement,
    ) -> None:
        self._key_replacement = key_replacement
        self._drift_monitor = drift_monitor
        self._replica = replica
        self._store_sync = store_sync

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, methods.GetDataset, self._get_dataset)
        register_method(transport, methods.ListApprovals, self._list_approvals)
        register_method(transport, methods.CheckPublish, self._check_publish)
        register_method(transport, methods.ReadLedger, self._read_ledger)
        register_method(transport, methods.GetLastCallId, self._get_last_call_id)
        register_method(transport, methods.SubmitCommand, self._submit_command)
        register_method(transport, methods.WaitForEvent, self._wait_for_event)

    async def _get_dataset(self, request: methods.GetDataset) -> DatasetStatus:
        machine = await self._replica.read_machine()
        dataset = machine.administration.get_dataset(request.dataset)
        rosters = map(machine.get_roster, dataset.roster_versions)
        day = int(time.time() * 1000) // MILLISECONDS_PER_DAY
        recent_spending, recent_day_count = get_recent_spending(dataset, day)
        status = DatasetStatus(
            dataset.get_budget(),
            dataset.schemas,
            dataset.snapshots,
            dataset.current_snapshot,
            dataset.drifted_hosts,
            dataset.policy,
            format_amount(get_period_spending(dataset, day)),
            dataset.erasure_count,
            sorted(rosters, key=lambda roster: roster.version),
            [*dataset.source_reports, *dataset.drifted_hosts],
            dataset.is_unwatched,
            format_amount(recent_spending),
            recent_day_count,
            day,
        )
        return status

    async def _list_approvals(self, _: methods.ListApprovals) -> list[Approval] | None:
        await self._replica.read_machine()
        reporter = self._replica.wake_participant().reporter
        if reporter is None:
            raise NotLeader
        # The first acknowledgement may have left the coordinator before this call.
        for _index in range(2):
            self._replica.wake_participant()
            if not await wait_for_callback(
                partial(reporter.wait_for_event, 0), LONG_POLL_TIMEOUT_S
            ):
                return None
        offers = reporter.offers
        return None if offers is None else list_approvals(self._replica.machine, offers)

    async def _check_publish(self, request: methods.CheckPublish) -> None:
        administration, key = (await self._replica.read_machine()).administration, request.key
        dataset = administration.get_dataset(key.dataset)
        administration.check_publish(dataset, key.snapshot, key.fingerprint)

    async def _read_ledger(self, request: methods.ReadLedger) -> list[LedgerEntry]:
        await self._replica.read_machine()
        entries: list[LedgerEntry] = []
        start, deadline_s = request.start, time.monotonic() + LEDGER_READ_TIMEOUT_S
        while len(entries) < methods.LEDGER_PAGE_SIZE or time.monotonic() < deadline_s:
            draws = list(islice(self._replica.machine.ledger.scan_draws(start), SCAN_KEY_COUNT))
            entries += (
                LedgerEntry(draw_id.hex(), draw.dataset, draw.snapshot, draw.cost, draw.state)
                for draw_id, draw in draws
            )
            if len(draws) < SCAN_KEY_COUNT:
                break
            start = draws[-1][0] + b"\0"
            await asyncio.sleep(0)
        return entries

    async def _get_last_call_id(self, _: methods.GetLastCallId) -> bytes:
        return (await self._replica.read_machine()).state.last_call_id

    async def _submit_command(self, request: methods.SubmitCommand) -> int | None:
        if (await self._replica.read_machine()).calls.is_next_call(request.call):
            await self._apply_call(request)
        if outcome := self._replica.machine.calls.find_outcome(request.call):
            raise ValueError(outcome)
        return None if outcome is None else self._replica.machine.state.event_number

    async def _apply_call(self, request: methods.SubmitCommand) -> None:
        if member := await self._key_replacement.find_new_member(request.command):
            await self._apply_command(ReplaceKeys(member), request.actor)
        if isinstance(command := request.command, PublishSnapshot):
            await self._check_store(command)
        elif isinstance(command, UpdatePolicy):
            machine = await self._replica.read_machine()
            dataset = machine.administration.get_dataset(command.dataset)
            reporter = self._replica.wake_participant().reporter
            offer = reporter.offers.get(command.dataset) if reporter and reporter.offers else None
            command = select_pooled_roster(dataset, command, offer)
        await self._apply_command(command, request.actor, request.call)
        self._store_sync.request_sync()
        self._drift_monitor.request_check()

    async def _check_store(self, command: PublishSnapshot) -> None:
        """A publication can pause for longer than the replicas keep an unbound store."""
        machine = await self._replica.read_machine()
        key = StoreKey(command.dataset, command.snapshot, command.fingerprint)
        dataset = machine.administration.get_dataset(key.dataset)
        machine.administration.check_publish(dataset, key.snapshot, key.fingerprint)
        is_obsolete = command.erasure_count not in (None, dataset.erasure_count)
        if is_obsolete and key.snapshot not in dataset.snapshots:
            raise ValueError(OBSOLETE_PUBLICATION)
        if key not in list_store_keys(machine.state):
            await self._store_sync.renew_on_majority(key)

    async def _apply_command(
        self, command: StewardCommand, actor: str, call: StewardCall | None = None
    ) -> None:
        errors: asyncio.Queue[Exception | None] = asyncio.Queue(maxsize=1)
        self._replica.wake_participant().submit(command, errors.put_nowait, actor, call)
        error = await errors.get()
        if isinstance(error, LeadershipLost):
            raise NotLeader
        if error is not None:
            raise error

    async def _wait_for_event(self, request: methods.WaitForEvent) -> bool:
        reporter = self._replica.wake_participant().reporter
        if reporter is None:
            raise NotLeader
        register_callback = partial(reporter.wait_for_event, request.event_number)
        return await wait_for_callback(register_callback, LONG_POLL_TIMEOUT_S)
