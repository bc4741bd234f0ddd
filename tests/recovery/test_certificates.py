import shutil
import time
from datetime import timedelta

import pytest

from stickystats.cluster.authority import add_authority, keep_newest_authority
from stickystats.cluster.credentials import renew_certificates
from stickystats.cluster.groups import read_authority, write_credentials
from stickystats.cluster.network import init_network
from stickystats.cluster.node import check_node_files
from stickystats.cluster.status import list_nodes
from stickystats.runtime.config import ConfigError
from stickystats.runtime.net.certificates import create_authority, issue_certificate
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
    assert f"{holder} did not confirm" in result.stderr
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


def test_revoked_admin_certificate_stays_refused_after_a_restart(network, tmp_path):
    site_directory, copy = network.directory / "site-01", tmp_path / "copy"
    shutil.copytree(site_directory, copy, ignore=shutil.ignore_patterns("data"))
    arguments = ("--dataset", "people", "--timeout", "1")
    run_command("site", "budget", copy, *arguments)
    run_command("certificates", "revoke", site_directory, "admin")
    (site_directory / "site-01.crl").unlink()  # As on a machine that only runs a replica.
    run_command("cluster", "restart", site_directory)
    assert run_command("site", "budget", copy, *arguments, check=False).returncode == 1
    run_command("site", "budget", site_directory, *arguments)


def test_restart_refuses_a_broken_key_and_status_shows_a_near_expiry(network):
    site_directory, config = network.directory / "site-01", network.nodes["site-01-r1"].config
    arguments = ("cluster", "restart", site_directory, "--node", "site-01-r1")
    config.key_file.write_text("not a key")
    assert "was not restarted" in run_command(*arguments, check=False).stderr
    authority, lifetime = read_authority(site_directory), timedelta(days=5)
    credentials = issue_certificate(authority, "site-01", "site-01-r1", lifetime=lifetime)
    write_credentials(credentials, config.certificate_file, config.key_file)
    run_command(*arguments)
    status = run_command("cluster", "status", site_directory).stdout
    assert "site-01-r1: the replica certificate is valid until" in status
    assert "site-01-r2: the" not in status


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


def test_damaged_list_is_ignored_and_received_again(tmp_path):
    authority, revocations = create_authority("site-01"), Revocations(frozenset([7]), {"admin": 5})
    pem = create_revocation_list(*authority, 1, revocations)
    flipped = [
        pem[:index] + bytes([pem[index] ^ 1]) + pem[index + 1 :] for index in range(len(pem))
    ]
    for content in (b"", *flipped):
        (tmp_path / "site-01.crl").write_bytes(content)
        store = RevocationStore(tmp_path)
        store.load_lists("site-01", authority.certificate)
        store.update_list("site-01", pem, authority.certificate)
        assert store.get_revocations("site-01") == revocations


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
