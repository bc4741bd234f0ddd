import shutil
import time
from datetime import timedelta

import pytest

from stickystats.cluster.certificates.authority import add_authority, keep_newest_authority
from stickystats.cluster.certificates.credentials import renew_certificates
from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.network import init_network
from stickystats.cluster.node import check_node_files
from stickystats.cluster.provisioning.groups import read_authority, write_credentials
from stickystats.runtime.config import ConfigError
from stickystats.runtime.net.certificates import create_authority, get_expiry, issue_certificate
from stickystats.runtime.net.revocations import Revocations, RevocationStore, create_revocation_list
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.recovery import start_ages_network


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, site_count=1)


def has_logged(network, name, text):
    return any(text in line for line in network.read_log(name))


@pytest.mark.parametrize(
    ("holder", "observers"),
    [
        ("site-01-r1", ["site-01-r2", "site-01-r3", "coordinator-r1", "coordinator-r3"]),
        ("coordinator-r1", ["coordinator-r2", "site-01-r1", "site-01-r3"]),
    ],
)
def test_revoked_certificate_is_refused_by_both_groups(network, holder, observers):
    config = network.nodes[holder].config
    group_directory = network.directory / config.group
    old_files = {path: path.read_bytes() for path in (config.certificate_file, config.key_file)}
    network.stop_node(holder, observers[-1])
    run_command("certificates", "renew", group_directory)
    result = run_command("certificates", "revoke", group_directory, holder)
    assert f"{holder} did not confirm" in result.stderr and str(config.key_file) in result.stdout
    new_files = {path: path.read_bytes() for path in old_files}
    network.start_node(observers[-1])
    wait_until(lambda: has_logged(network, observers[-1], "updated a revocation list"))

    for path, content in old_files.items():
        path.write_bytes(content)
    # No command reaches a replica with a revoked certificate, so `up` times out.
    arguments = ("cluster", "up", network.directory, "--node", holder, "--timeout", "0.1")
    assert run_command(*arguments, check=False).returncode == 1
    wait_until(lambda: all(has_logged(network, name, "is revoked") for name in observers))
    assert ages.request_new_counts(network, node="coordinator-r2") == {"site-01": ("s1", 10)}

    network.stop_node(holder)
    for path, content in new_files.items():
        path.write_bytes(content)
    network.start_all()


@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_coordinator_replica_gets_a_revocation_from_its_peers(network, has_empty_disk):
    name, site_directory = network.get_followers("coordinator")[0], network.directory / "site-01"
    network.stop_node(name)
    run_command("certificates", "revoke", site_directory, "admin")
    paths = {it: get_list_path(network, it).with_name("site-01.crl") for it in network.urls}
    wait_until(lambda: all(path.exists() for it, path in paths.items() if it != name))
    network.stop_node(*network.get_names("site-01"))
    if has_empty_disk:  # It then receives the list before it has applied the site's authority.
        network.wipe_node(name)
    network.start_node(name)
    wait_until(
        lambda: paths[name].exists() and len({it.read_bytes() for it in paths.values()}) == 1
    )


def test_revoked_admin_certificate_stays_refused_after_a_restart(network, tmp_path):
    site_directory, copy = network.directory / "site-01", tmp_path / "copy"
    shutil.copytree(site_directory, copy, ignore=shutil.ignore_patterns("data"))
    arguments = ("--dataset", "people")
    run_command("site", "budget", copy, *arguments)
    run_command("certificates", "revoke", site_directory, "admin")
    (site_directory / "site-01.crl").unlink()  # As on a machine that only runs a replica.
    run_command("cluster", "restart", site_directory)
    run_command("site", "budget", site_directory, *arguments)
    assert run_command("site", "budget", copy, *arguments, check=False).returncode == 1


def test_restart_refuses_a_broken_key_and_status_shows_a_near_expiry(network):
    site_directory, config = network.directory / "site-01", network.nodes["site-01-r1"].config
    arguments = ("cluster", "restart", site_directory, "--node", "site-01-r1")
    config.key_file.write_text("not a key")
    assert "was not restarted" in run_command(*arguments, check=False).stderr
    authority, lifetime = read_authority(site_directory), timedelta(days=5)
    credentials = issue_certificate(authority, "site-01", "site-01-r1", lifetime=lifetime)
    write_credentials(credentials, config.certificate_file, config.key_file)
    run_command(*arguments)
    status = run_command("cluster", "status", site_directory, check=False).stdout
    assert "site-01-r1: the replica certificate is valid until" in status
    assert "site-01-r2: the" not in status


def test_status_shows_the_certificate_in_use_if_a_renewed_key_is_missing(network):
    name, group_directory = "site-01-r1", network.directory / "site-01"
    config = network.nodes[name].config
    authority = read_authority(group_directory)
    credentials = issue_certificate(authority, "site-01", name, lifetime=timedelta(days=3))
    write_credentials(credentials, config.certificate_file, config.key_file)
    old_key = config.key_file.read_bytes()
    assert str(config.key_file) in run_command("certificates", "renew", group_directory).stdout
    config.key_file.write_bytes(old_key)
    network.stop_node(name)
    network.start_all()
    [status] = [it for it in get_cluster_status(group_directory) if it.name == name]
    assert status.details["certificate_expiry_s"] == get_expiry(credentials.certificate).timestamp()


def test_store_merges_the_lists_of_the_group_authority(tmp_path):
    authority, store = create_authority("site-01"), RevocationStore(tmp_path)

    def update_list(signer, number, serials):
        pem = create_revocation_list(*signer, number, Revocations(frozenset(serials)))
        return store.update_list("site-01", pem, authority.certificate)

    assert update_list(authority, 2, [7, 8])
    assert not update_list(authority, 1, [7])
    with pytest.raises(ValueError, match="not signed"):
        update_list(create_authority("site-01"), 3, [])
    with pytest.raises(ValueError):
        store.update_list("site-01", b"not a list", authority.certificate)
    assert update_list(authority, 4, [9])  # Signed in a directory that was restored.
    store = RevocationStore(tmp_path)
    store.load_lists("site-01", authority.certificate)
    assert store.get_revocations("site-01").serials == {7, 8, 9}


def test_list_that_would_revoke_future_certificates_is_refused(tmp_path):
    authority = create_authority("site-01")
    revocations = Revocations(cutoffs_s={"admin": int(time.time()) + 3600})
    pem = create_revocation_list(*authority, 1, revocations)
    with pytest.raises(ValueError, match="clock"):
        RevocationStore(tmp_path).update_list("site-01", pem, authority.certificate)


def test_damaged_list_is_detected_and_received_again(tmp_path):
    authority, revocations = create_authority("site-01"), Revocations(frozenset([7]), {"admin": 5})
    pem = create_revocation_list(*authority, 1, revocations)
    (path := tmp_path / "site-01.crl").write_bytes(pem)  # As version 0.5.0 wrote it.
    store = RevocationStore(tmp_path)
    store.load_lists("site-01", authority.certificate)
    store.add_missing_checksum("site-01")
    store.load_lists("site-01", create_authority("site-01").certificate)
    assert store.is_intact("site-01")  # A list of a dropped authority is no damage.
    stored = path.read_bytes()
    flipped = [
        stored[:index] + bytes([byte ^ 1]) + stored[index + 1 :]
        for index, byte in enumerate(stored)
    ]
    for content in (*(stored[:size] for size in range(len(stored))), *flipped):
        path.write_bytes(content)
        store.load_lists("site-01", authority.certificate)
        assert not store.is_intact("site-01")
    store.replace_damaged_lists("site-01", [b"", pem], authority.certificate)
    store.load_lists("site-01", authority.certificate)
    assert store.is_intact("site-01")
    assert store.get_revocations("site-01") == revocations


@pytest.mark.filterwarnings("ignore:Attribute's length")
def test_flipped_bit_in_a_list_without_a_checksum_loses_no_revocation(tmp_path):
    authority, revocations = create_authority("site-01"), Revocations(frozenset([7]), {"admin": 5})
    pem = create_revocation_list(*authority, 1, revocations)
    dropped_pem = create_revocation_list(*create_authority("site-01"), 1, revocations)
    (path := tmp_path / "site-01.crl").write_bytes(pem + dropped_pem)
    store = RevocationStore(tmp_path)
    store.load_lists("site-01", authority.certificate)
    assert store.is_intact("site-01")
    for index in range(8 * len(pem)):
        content = bytearray(pem + dropped_pem)
        content[index // 8] ^= 1 << index % 8
        path.write_bytes(content)
        store.load_lists("site-01", authority.certificate)
        assert not store.is_intact("site-01") or store.get_revocations("site-01") == revocations


@pytest.mark.parametrize("name", ["coordinator.crl", "coordinator-r1/site-01.crl"])
def test_damaged_list_fails_the_check_before_a_restart_or_backup(tmp_path, name):
    init_network(directory := tmp_path / "coordinator")
    (directory / name).write_bytes(b"")
    with pytest.raises(ConfigError, match=name):
        check_node_files(list_nodes(directory)[0].config)


def get_list_path(network, name):
    return network.nodes[name].config.key_file.with_name("site-01.crl")


def test_replica_with_a_damaged_list_refuses_its_group_until_a_majority_answers(network, tmp_path):
    site_directory, copy = network.directory / "site-01", tmp_path / "copy"
    shutil.copytree(site_directory, copy, ignore=shutil.ignore_patterns("data"))
    run_command("certificates", "revoke", site_directory, "admin")
    run_command("cluster", "down", site_directory)
    (site_directory / "site-01.crl").unlink()  # As on a machine that only runs a replica.
    get_list_path(network, "site-01-r1").write_bytes(b"")
    get_list_path(network, "site-01-r2").unlink()  # It answers as an impostor would.
    network.start_node("site-01-r2")
    arguments = ("cluster", "up", site_directory, "--node", "site-01-r1", "--timeout", "0.1")
    run_command(*arguments, check=False)
    wait_until(lambda: has_logged(network, "site-01-r1", "is damaged or unreadable"))
    assert get_cluster_status(copy)[0].state == "down"
    network.start_node("site-01-r3")
    wait_until(lambda: get_cluster_status(site_directory)[0].state != "down")
    assert get_cluster_status(copy)[0].state == "down"


def test_unreadable_list_of_a_site_disconnects_it_until_the_file_is_readable(network):
    run_command("certificates", "revoke", network.directory / "site-01", "admin")
    statistic, directory = ages.create_new_count(), network.directory / "coordinator"
    document = network.request_release([statistic]).body
    paths = [get_list_path(network, name) for name in network.urls]
    wait_until(lambda: all(path.exists() for path in paths))
    run_command("cluster", "down", directory)
    for path in paths:
        path.rename(path.with_suffix(".saved"))
        path.symlink_to(path.name)  # ELOOP, unlike EACCES, also applies to root.
    run_command("cluster", "up", directory)
    assert (
        "site-01.crl is damaged" in run_command("cluster", "status", directory, check=False).stdout
    )
    assert network.request_release([statistic]).body == document
    wait_until(lambda: has_logged(network, "coordinator-r1", "refused a connection"))
    for path in paths:
        path.with_suffix(".saved").replace(path)
    assert ages.request_new_counts(network) == {"site-01": ("s1", 10)}


def test_revocation_covers_a_certificate_that_another_copy_issued(network, tmp_path):
    site_directory, copy = network.directory / "site-01", tmp_path / "copy"
    shutil.copytree(site_directory, copy, ignore=shutil.ignore_patterns("data"))
    run_command("certificates", "renew", copy)
    issue_time_s = time.time()
    run_command("site", "budget", copy, "--dataset", "people")
    wait_until(lambda: time.time() > issue_time_s + 1)  # A certificate's times are whole seconds.
    run_command("certificates", "revoke", site_directory, "admin")
    arguments = ("site", "budget", copy, "--dataset", "people", "--timeout", "1")
    assert run_command(*arguments, check=False).returncode == 1


def test_restart_fails_for_a_running_replica_that_it_cannot_call(network):
    directory = network.directory / "site-01"
    paths = (directory / "admin.pem", directory / "admin.key")
    contents = [path.read_bytes() for path in paths]
    expired = issue_certificate(
        read_authority(directory), "site-01", "admin", (), timedelta(hours=1)
    )
    write_credentials(expired, *paths)
    result = run_command("cluster", "restart", directory, check=False)
    for path, content in zip(paths, contents, strict=True):
        path.write_bytes(content)
    assert result.returncode == 1
    assert "runs, but cannot be called" in result.stderr


@pytest.mark.parametrize("is_public", [True, False])
def test_renewal_keeps_the_key_of_a_damaged_public_api_certificate(tmp_path, is_public):
    directory = tmp_path / "coordinator"
    init_network(directory, replica_count=1, hosts=["127.0.0.2"])
    [(_, config)] = list_nodes(directory)
    config.api_certificate_file.write_bytes(b"damaged")
    if is_public:
        config.api_key_file.write_bytes(create_authority("public").key)
        with pytest.raises(ConfigError, match=r"api\.pem"):
            check_node_files(config)
    key = config.api_key_file.read_bytes()
    renew_certificates(directory)
    assert (config.api_key_file.read_bytes() == key) == is_public
    config.api_key_file.unlink()
    renew_certificates(directory)
    check_node_files(config)


def test_api_certificate_from_a_dropped_authority_is_renewed(tmp_path):
    init_network(tmp_path, replica_count=1, hosts=["127.0.0.2"])
    add_authority(tmp_path)
    keep_newest_authority(tmp_path)
    assert "api" in [leaf.common_name for leaf in renew_certificates(tmp_path)]
