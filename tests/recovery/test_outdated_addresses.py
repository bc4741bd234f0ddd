"""Commands in a directory whose copy of a replaced replica's `node.toml` is outdated."""

import itertools
import shutil
import tomllib
from functools import partial

import pytest

from stickystats.cluster.backup.archives import create_backup, restore_backup
from stickystats.cluster.certificates.credentials import renew_certificates
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.network import OperatorClient, init_network
from stickystats.cluster.node import check_node_files
from stickystats.cluster.processes import remove_witnesses, start_cluster, stop_cluster
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.cluster.provisioning.replacement import Addresses, replace_replica
from stickystats.cluster.tokens import reset_token
from stickystats.runtime.config import load_group_config, load_node_config
from tests.support.file_faults import run_with_fault

FIRST, SECOND, MOVED = (f"coordinator-r{number}" for number in (1, 2, 3))
PASSPHRASE = "correct horse battery staple"


def allocate_addresses(host):
    return Addresses(*(f"{host}:{port}" for port in allocate_ports(3)))


@pytest.fixture
def moved_addresses(tmp_path):
    """FIRST and SECOND run in `local`, and MOVED in `remote`. `outdated` predates the move."""
    local, remote = tmp_path / "local", tmp_path / "remote"
    init_network(local)
    shutil.copytree(local, remote)
    shutil.copytree(local, tmp_path / "outdated")
    replace_replica(remote, MOVED, addresses := allocate_addresses("127.0.0.2"))
    for name in ("group.toml", f"{FIRST}/node.toml", f"{SECOND}/node.toml"):
        shutil.copy(remote / name, local / name)
    try:
        for directory, name in ((local, FIRST), (local, SECOND), (remote, MOVED)):
            start_cluster(directory, node=name)
        OperatorClient(local).get_overview()
        yield addresses
    finally:
        for directory in (local, remote):
            stop_cluster(directory)
            remove_witnesses(directory)


def test_second_replacement_keeps_the_first(tmp_path, moved_addresses):
    stop_cluster(local := tmp_path / "local", node=FIRST)
    list_nodes(local)[0].config.witness_path.unlink()
    shutil.copy(tmp_path / "outdated" / FIRST / "node.toml", local / FIRST)  # An unused copy too.
    addresses = allocate_addresses("127.0.0.3")
    replace_replica(local, FIRST, addresses)
    for config in (load_group_config(local), *(node.config for node in list_nodes(local))):
        assert config.peers[FIRST] == addresses.group
        assert config.peers[MOVED] == moved_addresses.group
    # `local` has a copy of the directory of MOVED, which runs from `remote`.
    remote_config = load_node_config(tmp_path / "remote" / MOVED / "node.toml")
    assert remote_config.peers[FIRST] == addresses.group
    with pytest.raises(ValueError, match="correct the outdated file"):
        replace_replica(tmp_path / "outdated", FIRST, addresses)


def test_backup_restores_the_current_addresses(tmp_path, moved_addresses):
    create_backup(tmp_path / "local", tmp_path / "backup", PASSPHRASE)
    restore_backup(tmp_path / "backup", tmp_path / "restored", PASSPHRASE, lambda _: None)
    config = list_nodes(tmp_path / "restored")[-1].config
    assert (config.peers[MOVED], config.site_address, config.api_address) == moved_addresses


def test_invitation_has_the_current_address_or_is_refused(tmp_path, moved_addresses):
    operator = OperatorClient(tmp_path / "local")
    invitation = operator.invite_site("first", tmp_path / "first.json")
    assert invitation.coordinators[MOVED] == moved_addresses.site
    stop_cluster(tmp_path / "remote")
    with pytest.raises(ValueError, match=f"start {MOVED}"):
        operator.invite_site("second", tmp_path / "second.json")


def test_new_client_config_has_the_current_address(tmp_path, moved_addresses):
    reset_token(tmp_path / "local", "admin", path := tmp_path / "client.toml")
    assert tomllib.loads(path.read_text())["urls"][-1] == f"http://{moved_addresses.api}"


def test_renewed_api_certificate_names_the_current_host(tmp_path):
    init_network(tmp_path, hosts=["127.0.0.1"])
    content = (path := tmp_path / MOVED / "node.toml").read_bytes()
    replace_replica(tmp_path, MOVED, allocate_addresses("127.0.0.2"))
    path.write_bytes(content)
    assert renew_certificates(tmp_path, MOVED)[-1].hosts == ("127.0.0.2",)


@pytest.mark.parametrize("existing_name", [MOVED, f"{MOVED}/data"])
def test_replacement_fills_an_empty_directory(tmp_path, existing_name):
    init_network(tmp_path)
    shutil.rmtree(tmp_path / MOVED)
    (tmp_path / existing_name).mkdir(parents=True)
    check_node_files(replace_replica(tmp_path, MOVED, allocate_addresses("127.0.0.2")).node.config)
    assert (tmp_path / MOVED).stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("has_other_address", [False, True])
def test_repeated_replacement_updates_the_client_config(tmp_path, has_other_address):
    init_network(tmp_path, 1)
    for call_index in itertools.count():
        addresses = allocate_addresses("127.0.0.1")
        replace_first = partial(replace_replica, tmp_path, FIRST, addresses)
        if not run_with_fault(replace_first, call_index):
            break
        addresses = allocate_addresses("127.0.0.1") if has_other_address else addresses
        replace_replica(tmp_path, FIRST, addresses)
        urls = tomllib.loads((tmp_path / "client.toml").read_text())["urls"]
        assert urls == [f"http://{addresses.api}"]
    assert call_index > 6


def test_site_backup_restores_the_current_coordinator_addresses(create_network, tmp_path):
    network = create_network(site_count=1, coordinator_count=1)
    directory = network.directory / "site-01"
    network.stop_node("site-01-r1")
    content = (path := directory / "site-01-r1" / "node.toml").read_bytes()
    replace_replica(directory, FIRST, Addresses(None, "127.0.0.2:1"))
    path.write_bytes(content)  # Nothing updates the copy of another machine's file.
    create_backup(directory, tmp_path / "backup", PASSPHRASE)
    restore_backup(tmp_path / "backup", tmp_path / "restored", PASSPHRASE, lambda _: None)
    addresses = [node.config.coordinators for node in list_nodes(tmp_path / "restored")]
    assert addresses == [{FIRST: "127.0.0.2:1"}] * 3
