"""A coordinator and its sites in one process, with rollbacks of the coordinator."""

from contextlib import contextmanager

from msgspec.structs import replace

from stickystats.coordinator.recovery.suspension import confirm_sites, record_rollback
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.privacy.amounts import parse_cost
from stickystats.protocol.messages import (
    Call,
    HistoryQuery,
    decode_body,
    decode_coordinator_message,
)
from stickystats.protocol.state_format import decode_state, encode_state
from stickystats.site.state.steward.offers import list_approvals
from tests.simulation import fixtures
from tests.simulation.direct import COORDINATOR_PEER, HonestCoordinator, MemoryRecords
from tests.simulation.fixtures import DATASET


class RestorableCoordinator(HonestCoordinator):
    @property
    def machine(self):
        return self.application.machine

    @property
    def dataset(self):
        return self.machine.state.datasets[DATASET]

    def settle_messages(self, silent_site=None):
        for _ in range(3):
            self.exchange_messages(1100, silent_site)

    def apply_command(self, command):
        outcome = self.submit(command)
        assert outcome.refusal is None, outcome.refusal
        self.settle_messages()
        return outcome

    @contextmanager
    def roll_back_on_exit(self, is_restore=True, silent_site=None, is_cold_start=False):
        """Without `is_restore` the disks are old, which only `is_cold_start` makes it check."""
        disks = self.copy_disks()
        yield
        self.boot_from_disks(disks, is_restore, silent_site, is_cold_start)

    def copy_disks(self):
        return self.application.serialize(), MemoryRecords(self.records)

    def boot_from_disks(self, disks, is_restore=False, silent_site=None, is_cold_start=True):
        encoded, records = disks
        state = decode_state(encoded, CoordinatorState)
        if is_restore:
            record_rollback(state)
            confirm_sites(state, commands.ConfirmSites(()))
        self.flush()
        self.term += 1
        if is_cold_start:
            self.propose(self.application.create_cold_start_command())
        self.records = MemoryRecords(records)
        self._start_application(encode_state(state))
        for site in self.sites.values():
            site.application.set_connected(COORDINATOR_PEER, True)
        self.settle_messages(silent_site)

    @contextmanager
    def withhold_calls(self, body_type, *sites):
        """Yield a list that collects each site and call of `body_type`, which is not delivered."""
        calls, flush = [], self.flush

        def filter_output(elapsed_ms=0):
            output = []
            for peer, payload in flush(elapsed_ms):
                message = decode_coordinator_message(payload)
                is_call = peer.group in sites and isinstance(message, Call)
                if is_call and isinstance(decode_body(message.body), body_type):
                    calls.append((self.sites[peer.group], message))
                else:
                    output.append((peer, payload))
            return output

        self.flush = filter_output
        yield calls
        self.flush = flush

    def list_approvals(self, site):
        participant = self.sites[site].application
        return list_approvals(participant.machine, participant.reporter.offers)

    def approve_offers(self, *sites):
        for name in sites or self.sites:
            for approval in self.list_approvals(name):
                budget = parse_cost(f"{approval.unit}=10") if approval.kind == "dataset" else None
                self.sites[name].submit(approval.create_command(budget))
        self.settle_messages()

    def publish_snapshot(self, site, snapshot, retire_previous=False, dataset=DATASET):
        version = len(self.sites[site].application.machine.state.datasets[dataset].schemas)
        self.sites[site].submit(
            fixtures.create_publish_command(site, snapshot, retire_previous, dataset, version)
        )
        self.settle_messages()

    def change_roster(self, *sites):
        self.apply_command(commands.ProposeRoster(DATASET, sites))
        self.approve_offers()
        assert self.machine.archive.get_roster(self.dataset.roster_id).site_names == list(sites)

    def drop_site(self, dropped_site):
        """Activate the roster without `dropped_site`, which is disconnected meanwhile."""
        members = self.machine.archive.get_roster(self.dataset.roster_id).site_names
        sites = [name for name in members if name != dropped_site]
        self.submit(commands.ProposeRoster(DATASET, tuple(sites)))
        self.settle_messages(dropped_site)
        for name in sites:
            for approval in self.list_approvals(name):
                self.sites[name].submit(approval.create_command(None))
        self.settle_messages(dropped_site)
        assert self.machine.archive.get_roster(self.dataset.roster_id).site_names == sites

    def request_release(self, query, dataset=DATASET):
        """Return the id of the release, which has ended."""
        network_id = self.machine.state.datasets[dataset].network_snapshot_id
        version = self.machine.archive.get_network(network_id).record.schema_version
        command = fixtures.create_admit_command(fixtures.ADMINISTRATOR, [query], dataset=dataset)
        return self.apply_command(replace(command, schema_version=version)).release_id

    def read_document(self, release_id):
        release = self.machine.get_release(release_id)
        return self.machine.archive.get_document(release) if isinstance(release, Saved) else None

    def count_documents(self):
        numbers = range(self.machine.state.catalogue_size)
        return sum(bool(self.machine.archive.get_catalogue_entry(it).release_id) for it in numbers)

    def get_unpublished_refusal(self, release_id):
        """Return the code of the answer for an unpublished release, which must be charged."""
        release = self.machine.get_visible_release(release_id)
        refusal = self.machine.admission.unpublished.get_refusal(release)
        assert refusal.is_charged
        return refusal.code

    def query_history(self, site, section, cursor=0, silent_site=None):
        pages = []
        self.sites[site].application.query_history(HistoryQuery(1, section, cursor), pages.append)
        self.exchange_messages(500, silent_site)
        return pages[0]

    def recover_history(self, site="site-a", silent_site=None):
        """Return the problems of a recovery that the steward of `site` starts."""
        request_id = int(self.now_ms)
        for _ in range(200):
            if (page := self.query_history(site, "recovery", request_id, silent_site)).is_last:
                self.settle_messages(silent_site)
                return list(page.problems)
        raise AssertionError("the recovery did not finish in 200 polls")

    def get_site_accounts(self):
        return {
            (name, dataset_name): (dataset.charged, dataset.reserved)
            for name, site in self.sites.items()
            for dataset_name, dataset in site.application.machine.state.datasets.items()
        }

    def get_coordinator_accounts(self):
        return {
            (site, name): (account.charged, account.reserved)
            for name, dataset in self.machine.state.datasets.items()
            for site, account in dataset.accounts.items()
        }

    def assert_charged_everywhere(self, amount):
        """Assert that both ledgers of every site have charged `amount`, and reserve nothing."""
        assert {site.get_account() for site in self.sites.values()} == {(amount, "0")}
        assert self.get_coordinator_accounts() == self.get_site_accounts()
