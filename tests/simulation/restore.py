"""Runs the steward's blocking `site restore` and `reconcile --repair` inside the simulator.

The command is deterministic, so it is run again from its start after each remote call, with the
recorded answers. That suspends it without a thread.
"""

from types import SimpleNamespace

from stickystats.protocol.messages import HistoryQuery
from stickystats.site.server.steward.audit_server import AuditServer, GetAuditHead, ReadAudit
from stickystats.site.server.steward.history_server import (
    FindCharges,
    FindCommits,
    GetLocalState,
    HistoryServer,
    ReadHistory,
)
from stickystats.steward.reconciliation import HistoryChanged, compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.simulation.scheduler import run_coroutine

QUERY_TIMEOUT_MS = 500


class UnansweredCall(BaseException):
    """Carries the task that obtains the answer."""


def run_handler(participant, request):
    async def read_machine():
        return participant.machine

    replica = SimpleNamespace(
        read_machine=read_machine,
        wait_for_read_index=read_machine,
        wake_participant=lambda: participant,
        machine=participant.machine,
    )
    handlers = {
        GetLocalState: HistoryServer(replica)._get_local_state,
        FindCharges: HistoryServer(replica)._find_charges,
        FindCommits: HistoryServer(replica)._find_commits,
        GetAuditHead: AuditServer(replica)._get_head,
        ReadAudit: AuditServer(replica)._read_page,
    }
    return run_coroutine(handlers[type(request)](request))


def list_ledger_entries(participant):
    return [
        SimpleNamespace(
            draw=draw_id.hex(),
            state=draw.state,
            cost=draw.cost,
            dataset=draw.dataset,
            snapshot=draw.snapshot,
        )
        for draw_id, draw in participant.machine.ledger.scan_draws()
    ]


def restore_site(client, comparison):
    plan = RestorePlan(comparison)
    return plan.changes and plan.apply(client)


class Restore:
    """Stands in for the `StewardClient` of one run of the command."""

    def __init__(self, world, steward):
        self._world, self._steward = world, steward
        self._answers = []
        self._call_count = 0

    def run(self, action=restore_site):
        while True:
            self._call_count = 0
            try:
                with compare_ledgers(self) as comparison:
                    return action(self, comparison)
            except UnansweredCall as call:
                task = call.args[0]
            except HistoryChanged:
                return None
            answer = yield from task
            if isinstance(answer, Exception):
                return None
            self._answers.append(answer)

    def recover_history(self):
        request = ReadHistory("recovery", self._world.random.getrandbits(62))
        while not (yield from self._query_history(request)).is_last:
            yield QUERY_TIMEOUT_MS

    def _get_answer(self, task):
        if self._call_count == len(self._answers):
            raise UnansweredCall(task)
        self._call_count += 1
        return self._answers[self._call_count - 1]

    def _read_site(self, function):
        return self._steward.call_leader(
            lambda site, resolve: site._group.request_read(lambda: resolve(function(site)))
        )

    def _query_history(self, request):
        def send_query(site, resolve):
            query_id = self._world.random.getrandbits(62)
            query = HistoryQuery(query_id, request.section, request.cursor)
            site.query_history(query, resolve)
            self._world.scheduler.schedule(QUERY_TIMEOUT_MS, resolve, None)

        return self._steward.call_leader(send_query)

    def call_leader(self, request):
        if isinstance(request, ReadHistory):
            return self._get_answer(self._query_history(request))
        return self._get_answer(self._read_site(lambda site: run_handler(site, request)))

    def call_replicas(self, request, timeout_s):
        """These replicas have no files, so they acknowledge the record of a build and drop it."""
        return {"replica": b""}

    def read_ledger(self):
        return self._get_answer(self._read_site(list_ledger_entries))

    def submit_command(self, command):
        return self._get_answer(self._steward.apply_command(command))

    def wait_for_coordinator(self, event_number, subject):
        pass
