"""Lost decisions across several epochs, and what a site may learn or set."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.commit import publisher
from stickystats.coordinator.state import commands
from stickystats.protocol import messages
from stickystats.protocol.repair_messages import ReadCommits
from stickystats.site.state.commands import AccountForLostTime, SetBudget
from tests.coordinator.recovery.repair.test_lying_site import change_answers
from tests.coordinator.test_final_decisions import (
    FIRST,
    LAST_SITE,
    SECOND,
    STAYING_SITES,
    Network,
)
from tests.simulation.direct import COORDINATOR_PEER, SITE_NAMES
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.site_rollback import roll_back_site, save_site


@pytest.fixture
def network():
    return Network()


def list_entries(network, start):
    entries = map(commands.decode_entry, network.log[start:])
    return [it.command if isinstance(it, commands.Submission) else it for it in entries]


def test_second_epoch_keeps_a_late_decision_at_its_reporter(network):
    with network.roll_back_on_exit(silent_site=LAST_SITE):
        network.send_request("ada", FIRST, messages.Commit, STAYING_SITES)
    network.drop_last_site()
    network.wait_until_idle()
    expected = ([("0", "0"), ("0", "0"), ("0.1", "0")],) * 2
    assert network.list_accounts() == expected
    with network.roll_back_on_exit():  # It loses nothing.
        pass
    network.wait_until_idle()
    assert network.list_accounts() == expected


def test_second_epoch_does_not_charge_accounted_time_again(network):
    site = network.sites["site-a"]
    site.submit(SetBudget(DATASET, "epsilon", "0.2"))
    network.settle_messages()
    backup = save_site(site)
    with network.roll_back_on_exit(silent_site="site-a"):
        network.send_request("ada", FIRST)
        roll_back_site(site, backup)
        site.application.backup_chain_hash = site.application.machine.state.chain_hash
        site.application.set_leadership(True)
    network.wait_until_idle()
    assert site.dataset.has_unaccounted_time
    site.submit(AccountForLostTime(DATASET, "epsilon", "0.1"))
    network.wait_until_idle()
    expected = ([("0", "0"), ("0.1", "0"), ("0.1", "0")],) * 2
    assert network.list_accounts() == expected
    with network.roll_back_on_exit():  # It loses nothing.
        pass
    network.wait_until_idle()
    outcome = network.submit(create_admit_command("bob", [SECOND]))
    assert (outcome.refusal, network.list_accounts()[0][0][0]) == (None, "0")


def test_reconciliation_of_a_serving_site_voids_no_vote(network):
    start = len(network.log)
    network.query_history("site-a", "open")
    assert not [it for it in list_entries(network, start) if isinstance(it, commands.VoidVotes)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each run copies every decision")
def test_each_lost_decision_is_logged_once_while_sites_reconnect(network):
    disks = network.copy_disks()
    for query in PROBE_QUERIES[:4]:
        network.send_request("ada", query)
    sites = dict(network.sites)
    network.sites = {"site-a": sites["site-a"]}
    start = len(network.log)
    network.boot_from_disks(disks, is_restore=True, is_cold_start=False)
    for name in SITE_NAMES:
        network.sites[name] = sites[name]
        sites[name].application.set_connected(COORDINATOR_PEER, True)
        network.wait_until_idle()
    network.assert_charged_everywhere("0.4")
    copies = [it for it in list_entries(network, start) if isinstance(it, commands.CopyDecisions)]
    assert sum(len(it.decisions) for it in copies) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the collector logs no parts")
def test_late_document_is_logged_in_parts(network, monkeypatch):
    monkeypatch.setattr(publisher, "MAX_PUBLISHED_BYTES", 100)
    monkeypatch.setattr(publisher, "PART_BYTES", 100)
    network.send_request("ada", FIRST, messages.Commit)
    network.drop_last_site()
    start = len(network.log)
    network.wait_until_idle()
    saved = [it for it in list_entries(network, start) if isinstance(it, commands.SaveDocuments)]
    assert max(len(document) for it in saved for document in it.documents.values()) <= 100


def test_site_outside_a_release_gets_no_decision(network):
    network.drop_last_site()
    release_id = network.send_request("ada", FIRST)
    archive = network.machine.archive
    attempt = archive.read_origin(archive.get_release(release_id).number).attempt
    link = network.application.get_link(LAST_SITE)
    link.unresolved_attempts = (messages.UnresolvedAttempt(DATASET, attempt, release_id),)
    assert not [it.decision for it in network.application._take_outcomes(link) if it.decision]


def test_lying_reporter_sets_no_time_of_a_release(network, monkeypatch):

    def change_times(records, _):
        return [replace(record, time_ms=2**62) for record in records]

    change_answers(monkeypatch, "site-a", ReadCommits, change_times)
    with network.roll_back_on_exit(silent_site=LAST_SITE):
        release_id = network.send_request("ada", FIRST, messages.Commit, ("site-b", "site-c"))
    network.wait_until_idle()
    archive = network.machine.archive
    origin = archive.read_origin(archive.get_release(release_id).number)
    assert origin.time_ms <= network.application._get_time_ms()
