"""A divergence that is planted in stopped replicas' databases, on real processes."""

from functools import partial

import pytest
import uvloop
from msgspec.structs import replace

from stickystats.cluster.monitoring.metrics import format_metrics
from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.consensus.messages import Row
from stickystats.consensus.storage.disk import get_first_revision
from stickystats.coordinator.state.archive import RELEASE_PREFIX, Saved
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol.messages import encode
from stickystats.protocol.state_format import decode_state, encode_state
from stickystats.site.state.model import SiteState
from tests.faults.disks import request_checkpoints
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.records import create_database
from tests.support.recovery import run_load, start_ages_network


def rewrite_checkpoint(network, name, change):
    with create_database(network.get_data_directory(name)) as database:
        database.write_checkpoint(*change(database.open()))


def change_checkpoint(network, name, change, running_count=3):
    """Stop the group of `name`, store the result of `change(checkpoint)`, and start it again."""
    nodes = [network.nodes[peer] for peer in network.nodes[name].config.peers]
    wait_until(lambda: uvloop.run(request_checkpoints(nodes)))
    network.kill_node(*network.get_names(network.nodes[name].config.group))
    rewrite_checkpoint(network, name, change)
    network.start_node(*network.get_names(network.nodes[name].config.group)[:running_count])
    problem = f"{name}: its state has diverged" if running_count == 3 else "no majority agrees"
    wait_until(lambda: problem in get_status_text(network))


def get_status_text(network):
    return run_command("cluster", "status", network.directory, check=False).stdout


def get_details(network, name):
    statuses = get_cluster_status(network.directory / network.nodes[name].config.group)
    return next(status.details for status in statuses if status.name == name)


def remove_charges(checkpoint):
    state = decode_state(checkpoint.state, SiteState)
    state.datasets["people"].charged = 0
    return replace(checkpoint, state=encode_state(state)), []


def test_site_replica_that_lost_a_charge_is_stopped_and_repaired(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)
    ages.request_new_counts(network)
    name = network.get_leader("site-01")

    change_checkpoint(network, name, remove_charges)
    with run_load(network):
        network.kill_node(name)
        network.start_node(name)
        assert network.get_states("site-01")[name] == "recovering"
        run_command("cluster", "resync", network.directory, "--node", name)
        network.start_all()
    assert "diverged" not in get_status_text(network)
    assert list((network.get_data_directory(name) / "damaged").glob("*records.sqlite"))
    run_command("cluster", "reconcile", network.directory)


@pytest.mark.parametrize("remedy", ["start", "resync"])
def test_two_differing_replicas_answer_nothing_until_a_remedy(create_network, tmp_path, remedy):
    network = start_ages_network(create_network, tmp_path, site_count=1, replica_count=1)
    ages.request_new_counts(network)
    names, expiry_times_ms = network.get_names("coordinator"), [2**50, 2**51]

    def change_expiry(checkpoint):
        state = decode_state(checkpoint.state, CoordinatorState)
        next(iter(state.analysts.values())).token_expires_ms = expiry_times_ms.pop()
        return replace(checkpoint, state=encode_state(state)), []

    def resync_replica(name):
        arguments = ("cluster", "resync", network.directory, "--node", name, "--yes")
        return run_command(*arguments, check=False).returncode == 0

    change_checkpoint(network, names[1], change_expiry, running_count=2)
    wait_until(lambda: list(network.get_states("coordinator").values()).count("recovering") == 2)
    network.kill_node(names[1])
    network.start_node(names[1])
    assert network.get_release(bytes(32).hex(), node=names[1]).status == 503
    assert not any(map(resync_replica, names[:2]))
    if remedy == "start":
        network.start_node(names[2])
        wait_until(lambda: f"{names[1]}: its state has diverged" in get_status_text(network))
    else:
        rewrite_checkpoint(network, names[2], change_expiry)
        network.start_node(names[2])
        for name in names[1:]:
            wait_until(partial(resync_replica, name))
    leader = network.get_leader("coordinator")
    assert ages.request_new_counts(network, node=leader) == {"site-01": ("s1", 10)}


def test_disputed_group_exports_no_leader(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)
    ages.request_new_counts(network)
    names = network.get_names("site-01")[:2]
    change_checkpoint(network, names[1], remove_charges, running_count=2)
    for field in ("is_disputed", "leader"):
        wait_until(lambda field=field: all(get_details(network, name)[field] for name in names))
    lines = format_metrics(network.directory / "site-01").splitlines()
    values = [line.split()[-1] for line in lines if line.startswith("stickystats_has_leader")]
    assert values == ["0.0", "0.0"]


def test_copy_of_a_disputed_state_decides_no_dispute(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)
    ages.request_new_counts(network)
    names, budgets = network.get_names("site-01"), ages.get_settled_budgets(network)

    # A checkpoint makes a restarted leader drop its log, so an empty replica needs its state.
    change_checkpoint(network, names[1], remove_charges, running_count=2)
    wait_until(lambda: all(get_details(network, name)["is_disputed"] for name in names[:2]))
    arguments = (network.directory, "--node", names[1], "--yes")
    result = run_command("cluster", "override-quorum", *arguments, check=False)
    assert result.returncode == 1 and "has a quorum" in result.stderr
    network.wipe_node(names[2])
    network.start_node(names[2])
    wait_until(lambda: get_details(network, names[2])["is_disputed"])
    assert get_details(network, names[2])["copied_from"]
    assert not any(get_details(network, name)["is_diverged"] for name in names)
    wait_until(lambda: run_command("cluster", "resync", *arguments, check=False).returncode == 0)
    if names[1] in get_details(network, names[2]).get("copied_from", ()):
        run_command("cluster", "resync", network.directory, "--node", names[2])
    network.start_all()
    assert ages.get_settled_budgets(network) == budgets


def test_resync_never_discards_the_only_copy_of_a_release(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path, site_count=1, replica_count=1)
    ages.request_new_counts(network)
    name, release_id, revocation_id = "coordinator-r3", bytes(32), b"invitation"

    def add_release(checkpoint):
        revision = get_first_revision(checkpoint.index + 1) - 1
        state = decode_state(checkpoint.state, CoordinatorState)
        state.revocation_ids.append(revocation_id)
        checkpoint = replace(checkpoint, state=encode_state(state))
        return checkpoint, [Row(revision, RELEASE_PREFIX + release_id, encode(Saved(0)))]

    change_checkpoint(network, name, add_release)
    assert network.get_release(release_id.hex(), node=name).status == 503
    assert network.get_release(release_id.hex(), node="coordinator-r1").status == 404
    arguments = ("cluster", "resync", network.directory, "--node")
    assert run_command(*arguments, "coordinator-r1", check=False).returncode == 1
    refusal = run_command(*arguments, name, "--yes", check=False)
    assert refusal.returncode == 1
    assert f"the saved release {release_id.hex()}" in refusal.stdout
    assert f"the revocation {revocation_id.hex()}" in refusal.stdout
    assert not (network.get_data_directory(name) / "damaged").exists()
    network.wipe_node(name)
    network.start_all()
    assert ages.request_new_counts(network, node=name) == {"site-01": ("s1", 10)}


@pytest.mark.parametrize("index", [0, 1])
def test_resync_after_a_reboot_keeps_the_state_with_more_records(create_network, tmp_path, index):
    network = start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)
    ages.request_new_counts(network)
    names = network.get_names("site-01")

    holder, revocation = names[index], f"the revocation {b'invitation'.hex()}"

    def add_revocation(checkpoint):
        state = decode_state(checkpoint.state, SiteState)
        state.revocation_ids.append(b"invitation")
        return replace(checkpoint, state=encode_state(state)), []

    def resync_replica(name):
        arguments = ("cluster", "resync", network.directory, "--node", name)
        return run_command(*arguments, check=False)

    def has_every_comparison():
        """A replica can list one differing peer before it has compared the other."""
        peers = {name: get_details(network, name)["differing_replicas"] for name in names}
        return all(peers[a] and all(a in peers[b] for b in peers[a]) for a in names)

    change_checkpoint(network, holder, add_revocation, running_count=2)
    wait_until(lambda: all(get_details(network, name)["is_disputed"] for name in names[:2]))
    network.wipe_node(names[2])
    for name in names:
        network.reboot_node(name)
    network.start_node(*names)
    wait_until(has_every_comparison)
    assert "override-quorum" not in get_status_text(network)

    result = resync_replica(holder)
    assert result.returncode == 1 and revocation in result.stdout
    for name in get_details(network, holder)["differing_replicas"]:
        wait_until(lambda name=name: resync_replica(name).returncode == 0)
    network.start_all()
    assert ages.request_new_counts(network) == {"site-01": ("s1", 10)}
    network.kill_node(*names)
    for name in names:
        with create_database(network.get_data_directory(name)) as database:
            assert b"invitation" in decode_state(database.open().state, SiteState).revocation_ids


@pytest.mark.parametrize(
    ("group", "state_type"), [("coordinator", CoordinatorState), ("site-01", SiteState)]
)
def test_replica_that_differs_only_in_a_revocation_is_stopped(
    create_network, tmp_path, group, state_type
):
    network = start_ages_network(create_network, tmp_path, site_count=1)
    name = network.get_names(group)[2]

    def add_revocation(checkpoint):
        state = decode_state(checkpoint.state, state_type)
        state.revocation_ids.append(b"invitation")
        return replace(checkpoint, state=encode_state(state)), []

    change_checkpoint(network, name, add_revocation)
    # Only a resync ends a divergence, so the command must not wait for its timeout.
    result = run_command("cluster", "up", network.directory, "--timeout", 3600, check=False)
    assert result.returncode == 1 and f"{name} has diverged" in result.stderr

    network.kill_node(*network.get_names(group)[:2])
    result = run_command(
        "cluster", "override-quorum", network.directory, "--node", name, check=False
    )
    assert result.returncode == 1 and f"{name} has diverged" in result.stdout
