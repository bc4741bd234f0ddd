"""The documented replacement of a site's keys and of a group's authority, under load."""

import json
import re
import shutil
from contextlib import suppress

import msgspec
import pytest

from stickystats.client.verification import verify_release
from stickystats.cluster.certificates.site_keys import PublicKeys, read_member
from stickystats.cluster.network import OperatorClient
from stickystats.cluster.processes import ClusterError, spawn_node
from stickystats.protocol.roster import Member
from tests.support import ages
from tests.support.guides import Guide
from tests.support.network import run_command, wait_until
from tests.support.pooled import set_max_colluding
from tests.support.recovery import (
    roll_back_group,
    run_load,
    save_group,
    start_ages_network,
    wait_until_stopped,
)

GUIDE = Guide("certificates.md")
KEYS_HEADING = "Replace a site's keys"


def run_section(network, heading, block=None, **variables):
    names = {"SITE": "site-01", "COORDINATOR": "coordinator", "KEYS_FILE": "keys.json"}
    return GUIDE.run_section(heading, network.directory, block, **names, **variables)


def approve_roster(network, site, check=True):
    directory = network.directory / site
    (offer,) = json.loads(run_command("site", "offers", directory, "--json").stdout)["offers"]
    assert [item["change"] for item in offer["roster"]["sites"]] == ["KEYS CHANGED", ""]
    return run_command("site", "approve", directory, offer["digest"], check=check)


def verify_document(network, response):
    """Return the signing key of site-01 in the roster that the document verifies against."""
    roster = network.call_api("GET", f"/v1/rosters/{response.json()['roster']}")
    verify_release(response.body, roster.body, None)
    return bytes.fromhex(roster.json()["members"][0]["signing_key"])


def test_new_site_keys_keep_every_draw_charge_and_document(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path)
    directory, statistic = network.directory / "site-01", ages.create_new_count()
    operator = OperatorClient(network.directory / "coordinator")
    saved, old_member = network.request_release([statistic]), read_member(directory)
    old_keys, disks = (directory / "site.keys").read_bytes(), save_group(network, "site-01")

    with run_load(network, thread_count=1):
        run_section(network, KEYS_HEADING)
        network.stop_node("site-01-r1")
        assert "as loaded by site-01-r1;" in approve_roster(network, "site-01", check=False).stderr
        network.start_all()
        for site in network.sites:
            approve_roster(network, site)
        wait_until(lambda: operator.get_dataset("people").roster_version == 2)

    budgets = ages.get_settled_budgets(network)
    repeat = network.request_release([statistic])
    assert repeat.json()["statistics"] == saved.json()["statistics"]
    assert ages.get_settled_budgets(network) == budgets
    assert network.get_release(saved.json()["id"]).body == saved.body
    assert verify_document(network, saved) == old_member.signing_key
    assert verify_document(network, repeat) == read_member(directory).signing_key
    assert read_member(directory).exchange_key != old_member.exchange_key
    assert read_member(directory).signing_key != old_member.signing_key
    assert "replace_keys" in run_command("site", "audit", directory, "--kind", "steward").stdout
    assert not run_command("cluster", "reconcile", network.directory, "--repair").stderr

    roll_back_group(network, disks)
    wait_until_stopped(network, "site-01")
    run_command("site", "restore", directory, "--yes")
    assert ages.get_settled_budgets(network) == budgets
    assert ages.request_new_counts(network)["site-01"] == ("s1", 10)

    name = network.get_followers("site-01")[0]
    network.stop_node(name)
    (directory / "site.keys").write_bytes(old_keys)
    network.check_exceptions = False
    with suppress(ClusterError):  # It stops at boot, or when it applies the replacement.
        network.start_node(name)
    wait_until(lambda: network.get_pid(name) is None)
    assert "keys file of this replica lacks" in network.read_log(name)[-1]


def test_pooled_masks_cancel_before_and_after_the_roster_has_the_new_keys(create_network):
    network = create_network()
    network.publish_all(row_count=2000)
    for site in network.sites:
        set_max_colluding(network.directory / site, "patients", 0)
    run_section(network, KEYS_HEADING)
    with network.create_client() as client:
        before = client.count("patients", rho="0.01", output="pooled")
        for site in network.sites:
            approve_roster(network, site)
        wait_until(lambda: client.get_dataset("patients").roster != before.roster)
        after = client.count("patients", rho="0.01", output="pooled")
    for release, max_colluding in ((before, 0), (after, 1)):  # New keys count as a new site.
        assert abs(release.pooled.estimate - 4000) < 70  # Sigma is at most 10.
        assert release.statistics[0].definition["pooled"]["max_colluding"] == max_colluding


def test_operator_refuses_a_wrong_keys_file(create_network, tmp_path):
    network, path = create_network(replica_count=1, coordinator_count=1), tmp_path / "keys.json"
    own, other = (read_member(network.directory / site) for site in network.sites)
    authority = (network.directory / "site-01" / "authority.pem").read_text()
    for keys, message in [
        ("text", "is not a file from `site export-keys`"),
        (PublicKeys(other, authority), "expected 'site-02'"),
        (PublicKeys(Member(own.name, other.signing_key, own.exchange_key), authority), "same"),
        (PublicKeys(Member(own.name, own.signing_key, bytes(32)), authority), "X25519"),
    ]:
        path.write_bytes(msgspec.json.encode(keys))
        arguments = ("network", "update-site", network.directory / "coordinator", path, "--yes")
        assert message in run_command(*arguments, check=False).stderr


@pytest.mark.parametrize("group", ["site-01", "coordinator"])
def test_replaced_authority_is_refused_by_both_groups(create_network, tmp_path, group):
    network = start_ages_network(create_network, tmp_path, site_count=1)
    directory, copy = network.directory / group, tmp_path / "copy"
    shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("data", "node.lo*"))
    run_command("certificates", "revoke", directory, "admin")
    (directory / "authority.key").unlink()

    def announce_authority():
        if group == "coordinator":
            run_section(
                network, "Announce an authority", AUTHORITY_FILE=directory / "authority.pem"
            )
        else:
            (network.directory / "keys.json").unlink(missing_ok=True)
            run_command("site", "export-keys", directory, network.directory / "keys.json")
            assert "Proposed" not in run_section(network, KEYS_HEADING, block=1)

    with run_load(network, thread_count=1):
        run_command("certificates", "replace-authority", directory)
        result = run_command("certificates", "renew", directory, check=False)
        assert "does not trust the new authority" in result.stderr
        run_section(network, "Replace an authority", 0, GROUP=group)
        announce_authority()
        result = run_command("certificates", "drop-authority", directory, check=False)
        assert "has a certificate from an old authority" in result.stderr
        for block in (1, 2):
            run_section(network, "Replace an authority", block, GROUP=group)
        announce_authority()
    ages.get_settled_budgets(network)

    # A replica that presents its certificate from the old authority.
    name, config = f"{group}-r1", network.nodes[f"{group}-r1"].config
    observers = [f"{group}-r2", "site-01-r2" if group == "coordinator" else "coordinator-r2"]
    network.stop_node(name)
    for path in (config.certificate_file, config.key_file):
        shutil.copyfile(copy / name / path.name, path)
    line_counts = {item: len(network.read_log(item)) for item in (name, *observers)}
    spawn_node(network.nodes[name])

    def is_refused_by(observer):
        """The side that dials logs the failed handshake."""
        return any(
            other in line
            and re.search("unknown ca|verify failed|not certified", line, re.IGNORECASE)
            for own, other in ((name, observer), (observer, name))
            for line in network.read_log(own)[line_counts[own] :]
        )

    wait_until(lambda: all(map(is_refused_by, observers)), 15)
    assert ages.request_new_counts(network, node="coordinator-r2") == {"site-01": ("s1", 10)}
