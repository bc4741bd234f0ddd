"""Rollbacks and restores of a site whose applications run on an in-memory log."""

from stickystats.site.server.steward.history_server import ReadHistory
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.simulation.direct import COORDINATOR_PEER
from tests.simulation.restore import list_ledger_entries, run_handler


def save_site(site):
    site.flush()
    return site.application.serialize(), dict(site.records)


def roll_back_site(site, backup):
    state, records = backup
    site.flush()
    site.records.clear()
    site.records.update(records)
    site._start_application(state)
    site.application.set_connected(COORDINATOR_PEER, True)


def submit_refused_command(site, command):
    """Return the message with which the site refuses `command`."""
    errors = []
    site.application.submit(command, errors.append)
    site.flush()
    assert isinstance(errors[0], ValueError)
    return str(errors[0])


def run_network(coordinator, silent_site=None):
    """Advance the clocks past every retry delay and status interval."""
    for _ in range(4):
        coordinator.exchange_messages(1000, silent_site)


class DirectStewardClient:
    def __init__(self, coordinator, site, silent_site):
        self._coordinator, self._site, self._silent_site = coordinator, site, silent_site
        self.submit_command = site.submit

    def call_leader(self, request):
        if not isinstance(request, ReadHistory):
            return run_handler(self._site.application, request)
        pages, query = [], request.create_query(1)
        self._site.application.query_history(query, pages.append)
        self._coordinator.exchange_messages(silent_site=self._silent_site)
        return pages[0]

    def call_replicas(self, request, timeout_s):
        """These replicas have no files, so they acknowledge the record of a build and drop it."""
        return {"replica": b""}

    def read_ledger(self):
        return list_ledger_entries(self._site.application)

    def wait_for_coordinator(self, event_number, description):
        pass


def restore_site(coordinator, site, silent_site=None):
    """Run `site restore`, and return its list of changes."""
    run_network(coordinator, silent_site)
    client = DirectStewardClient(coordinator, site, silent_site)
    with compare_ledgers(client) as comparison:
        if (plan := RestorePlan(comparison, site.application.unconfirmed_events)).changes:
            plan.apply(client)
    run_network(coordinator, silent_site)
    return plan.changes
