"""A decision is final: through a drop, and through a rollback of either side."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.commit.links import SILENCE_TIMEOUT_MS
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import RefusedRelease
from stickystats.privacy.amounts import format_amount
from stickystats.protocol import messages
from stickystats.site.state.commands import SetBudget, UpdatePolicy
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import DirectStewardClient, restore_site, roll_back_site, save_site

FIRST, SECOND = PROBE_QUERIES[:2]  # Each costs epsilon 0.1.
*STAYING_SITES, LAST_SITE = SITE_NAMES


class Network(RestorableCoordinator):
    def __init__(self):
        super().__init__()
        for name in ("ada", "bob"):
            self.apply_command(commands.CreateAnalyst(name, name.encode(), quota={DATASET: "5"}))

    def send_request(self, analyst, query, withheld_type=None, withheld_sites=(LAST_SITE,)):
        """With a `withheld_type`, those sites get no such call until the next exchange."""
        with self.withhold_calls(withheld_type or messages.Abort, *withheld_sites):
            return self.apply_command(create_admit_command(analyst, [query])).release_id

    def wait_until_idle(self, silent_site=None):
        for _ in range(5):
            self.settle_messages(silent_site)

    def drop_last_site(self):
        self.submit(commands.ProposeRoster(DATASET, tuple(STAYING_SITES)))
        self.settle_messages(LAST_SITE)
        for name in STAYING_SITES:
            [approval] = self.list_approvals(name)
            self.sites[name].submit(approval.create_command(None))
        self.wait_until_idle(LAST_SITE)
        assert self.machine.archive.get_roster(self.dataset.roster_id).site_names == STAYING_SITES

    def get_quota(self, analyst):
        account = self.machine.admission.ledger.quotas.get_account(analyst, DATASET)
        return format_amount(account.charged), format_amount(account.reserved)

    def list_accounts(self):
        """Return each site's (charged, reserved) at the coordinator, and at the site."""
        accounts = [self.dataset.accounts[name] for name in SITE_NAMES]
        return (
            [(format_amount(item.charged), format_amount(item.reserved)) for item in accounts],
            [self.sites[name].get_account() for name in SITE_NAMES],
        )

    def assert_charged_everywhere(self, amount):
        assert self.list_accounts() == ([(amount, "0")] * 3,) * 2


@pytest.fixture
def network():
    return Network()


@pytest.fixture(scope="module")
def first_document():
    network = Network()
    return network.read_document(network.send_request("ada", FIRST))


def test_decision_charges_before_any_site_commits(network):
    release_id = network.send_request("ada", FIRST, messages.Commit, SITE_NAMES)
    assert network.machine.state.requests[release_id].decision.payer == "ada"
    assert network.list_accounts() == ([("0.1", "0")] * 3, [("0", "0.1")] * 3)
    assert network.get_quota("ada") == ("0.1", "0")


def test_drop_closes_a_decided_release_until_the_site_connects(network, first_document):
    release_id = network.send_request("ada", FIRST, messages.Commit)
    network.drop_last_site()
    release = network.machine.get_release(release_id)
    refusal = network.machine.admission.unpublished.get_refusal(release)
    assert (refusal.code, refusal.sites, refusal.is_charged) == (
        "roster_changed",
        (LAST_SITE,),
        True,
    )
    assert not network.machine.state.requests

    retry = create_admit_command("bob", [FIRST], release.retry_network_id)
    retry_id = network.submit(retry).release_id
    network.wait_until_idle(LAST_SITE)
    assert network.read_document(retry_id) and not network.read_document(release_id)
    assert network.list_accounts() == ([("0.1", "0")] * 3, [("0.1", "0")] * 2 + [("0", "0.1")])

    network.restart()
    network.wait_until_idle()
    assert network.read_document(release_id) == first_document
    assert not network.machine.state.awaited_documents
    network.assert_charged_everywhere("0.1")
    assert (network.get_quota("ada"), network.get_quota("bob")) == (("0.1", "0"), ("0", "0"))


def test_wait_for_a_dropped_site_visits_no_other_site(network, monkeypatch):
    network.send_request("ada", FIRST, messages.Commit)
    network.drop_last_site()
    network.exchange_messages(SILENCE_TIMEOUT_MS, LAST_SITE)
    network.wait_until_idle(LAST_SITE)
    collector, tested_sites = network.application.repairs.documents, set()
    is_absent = collector._is_site_absent
    monkeypatch.setattr(
        collector,
        "_is_site_absent",
        lambda site, now_ms: tested_sites.add(site) or is_absent(site, now_ms),
    )
    network.wait_until_idle(LAST_SITE)
    assert tested_sites == {LAST_SITE}


def test_dropped_site_refunds_an_undecided_attempt_once_it_asks(network):
    release_id = network.send_request("ada", FIRST, messages.Prepare, STAYING_SITES)
    network.application.driver.caller.rounds.clear()  # No resend completes the votes.
    network.drop_last_site()
    refusal = network.machine.get_release(release_id).refusal
    assert (refusal.code, refusal.is_charged) == ("roster_changed", False)
    assert network.sites[LAST_SITE].get_account() == ("0", "0.1")
    network.wait_until_idle()
    network.assert_charged_everywhere("0")
    assert network.get_quota("ada") == ("0", "0")


@pytest.mark.parametrize("is_dropped", [False, True])
def test_restored_site_repeats_its_lost_vote_despite_its_policy(
    network, first_document, is_dropped
):
    site = network.sites["site-a"]
    backup = save_site(site)
    release_id = network.send_request("ada", FIRST, messages.Commit, SITE_NAMES)
    with network.withhold_calls(messages.Commit, *SITE_NAMES):
        site.submit(UpdatePolicy(DATASET, is_paused=True))
        if is_dropped:
            network.drop_last_site()
        network.settle_messages(LAST_SITE)
        roll_back_site(site, backup)
        restore_site(network, site, LAST_SITE)
    assert site.get_account() == ("0.1", "0") and site.dataset.policy.is_paused
    network.wait_until_idle()
    assert network.read_document(release_id) == first_document
    network.assert_charged_everywhere("0.1")


def test_votes_from_before_a_restore_decide_nothing(network):
    release_id = network.send_request("ada", FIRST, messages.Prepare)
    request, state = network.machine.state.requests[release_id], network.machine.state
    votes = ((release_id, request.attempt, b""),)
    entry = commands.RecordVotes(b"call", state.log_sequence, 1, {}, votes)
    with network.withhold_calls(messages.Prepare, LAST_SITE):
        network.submit(commands.VoidVotes("site-a"))
        network.propose(messages.encode(entry))
        network.flush()
        assert not request.is_decided
        network.propose(messages.encode(replace(entry, log_sequence=state.log_sequence)))
        network.flush()
        assert request.is_decided


def test_restore_reads_only_the_releases_since_its_backup(network, monkeypatch):
    site = network.sites["site-a"]
    for query in PROBE_QUERIES[2:]:
        network.send_request("ada", query)
    backup = save_site(site)
    for query in (FIRST, SECOND):
        network.send_request("ada", query)
    roll_back_site(site, backup)
    read_numbers, get_entry = [], network.machine.archive.get_catalogue_entry
    monkeypatch.setattr(
        network.machine.archive,
        "get_catalogue_entry",
        lambda number: read_numbers.append(number) or get_entry(number),
    )
    monkeypatch.delattr(DirectStewardClient, "read_ledger")
    restore_site(network, site)
    assert read_numbers == [6, 7]
    network.assert_charged_everywhere("0.8")


def test_stale_reservation_postpones_a_vote_instead_of_refusing_it(network):
    site = network.sites["site-a"]
    site.submit(SetBudget(DATASET, "epsilon", "0.1"))
    network.settle_messages()
    with network.roll_back_on_exit():
        network.send_request("ada", FIRST, messages.Prepare)
        assert site.get_account() == ("0", "0.1")
    network.wait_until_idle()
    assert network.read_document(network.send_request("bob", SECOND))
    network.assert_charged_everywhere("0.1")


def test_lost_decision_that_one_site_committed_is_charged_and_published(network, first_document):
    with network.roll_back_on_exit():
        release_id = network.send_request("ada", FIRST, messages.Commit, STAYING_SITES)
    network.wait_until_idle()
    assert network.read_document(release_id) == first_document
    network.assert_charged_everywhere("0.1")
    assert network.get_quota("ada") == ("0.1", "0")


def test_first_lost_decision_pays_although_its_site_reports_last(network):
    with network.roll_back_on_exit(silent_site=LAST_SITE):
        network.send_request("ada", FIRST, messages.Commit, STAYING_SITES)
        network.application.driver.caller.rounds.clear()
        network.apply_command(create_admit_command("bob", [FIRST, SECOND]))
    network.wait_until_idle(LAST_SITE)
    assert not network.dataset.is_open
    network.wait_until_idle()
    assert (network.get_quota("ada"), network.get_quota("bob")) == (("0.1", "0"), ("0.1", "0"))
    network.assert_charged_everywhere("0.2")


def test_decision_reported_after_the_gate_opens_charges_only_its_reporter(network):
    with network.roll_back_on_exit(silent_site=LAST_SITE):
        release_id = network.send_request("ada", FIRST, messages.Commit, STAYING_SITES)
    network.drop_last_site()
    network.wait_until_idle(LAST_SITE)
    assert network.dataset.is_open
    network.wait_until_idle()
    assert network.list_accounts() == ([("0", "0"), ("0", "0"), ("0.1", "0")],) * 2
    assert network.machine.get_release(release_id) is None


def test_release_that_a_site_can_never_commit_can_be_sent_again(network, first_document):
    release_id = network.send_request("ada", FIRST, messages.Commit)
    attempt = network.machine.state.requests[release_id].attempt
    network.sites[LAST_SITE].send_calls(messages.Abort(DATASET, (attempt,)))  # As a deposed leader.
    network.wait_until_idle()
    release = network.machine.get_release(release_id)
    assert isinstance(release, RefusedRelease) and release.refusal.is_charged
    assert network.read_document(network.send_request("bob", FIRST)) == first_document
    network.assert_charged_everywhere("0.1")
    assert (network.get_quota("ada"), network.get_quota("bob")) == (("0.1", "0"), ("0", "0"))
