"""A coordinator's backups and replaced disks keep its pinned vocabularies."""

import shutil
from unittest.mock import Mock

import pytest

from stickystats.cluster.backup import archives, vocabularies
from stickystats.cluster.backup.archives import create_backup, verify_backup
from stickystats.cluster.backup.encryption import DecryptingReader
from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.cluster.network import OperatorClient
from stickystats.cluster.processes import ClusterError
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.store.vocabulary.directory import VocabularyDirectory
from tests.support.network import run_command, wait_until
from tests.support.recovery import start_ages_network

PASSPHRASE = "correct horse battery staple"
SCHEMA = 'dataset = "d"\nkey = "id"\n[columns]\ndx = { type = "codes", system = "icd10" }\n'


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, site_count=1, replica_count=1)


@pytest.fixture
def copies(network, tmp_path):
    """Pin the vocabulary `tmp_path / "file"`, and return each coordinator replica's copy."""
    (tmp_path / "codes.csv").write_text("system,code,name,parent\nicd10,E11,Diabetes,\n")
    digest = build_vocabulary(tmp_path / "codes.csv", tmp_path / "file").digest
    (tmp_path / "coded.toml").write_text(SCHEMA)
    options = ("--schema", tmp_path / "coded.toml", "--vocabulary", tmp_path / "file")
    run_command("network", "create-dataset", network.directory / "coordinator", *options)
    return {
        name: VocabularyDirectory(network.get_data_directory(name)).get_file(digest)
        for name in network.get_names("coordinator")
    }


def get_status(network, name):
    statuses = get_cluster_status(network.directory / "coordinator")
    return next(status for status in statuses if status.name == name)


def damage_file(file):
    file.path.write_bytes(file.path.read_bytes()[:-1] + b"!")


def test_backup_without_a_pinned_vocabulary_replaces_no_file(
    network, copies, tmp_path, monkeypatch
):
    directory, path = network.directory / "coordinator", tmp_path / "backup"
    create_backup(directory, path, PASSPHRASE)
    content = path.read_bytes()
    for file in copies.values():
        damage_file(file)
    with monkeypatch.context() as patch:
        patch.setattr(vocabularies, "REPAIR_TIMEOUT_S", 0)
        with pytest.raises(
            ClusterError, match=r"intact copy of vocabulary .*No backup was written"
        ):
            create_backup(directory, path, PASSPHRASE)
    assert path.read_bytes() == content
    for _ in range(2):  # The second replaces a file that lacks the same vocabulary.
        with pytest.raises(ClusterError, match="was written, but it lacks vocabulary"):
            create_backup(directory, tmp_path / "incomplete", PASSPHRASE)
    with pytest.raises(ClusterError, match="a restore would need `vocabulary upload`"):
        verify_backup(tmp_path / "incomplete", PASSPHRASE)

    OperatorClient(directory).upload_vocabulary(tmp_path / "file")
    damage_file(file := copies["coordinator-r1"])
    create_backup(directory, path, PASSPHRASE)
    verify_backup(path, PASSPHRASE)
    wait_until(lambda: not file.list_missing_blocks(includes_names=True))


def test_replica_is_recovering_until_it_has_its_vocabulary(network, copies):
    name = network.get_followers("coordinator")[0]
    network.stop_node(name)
    shutil.rmtree(directory := copies[name].path.parent)
    directory.write_bytes(b"")  # So that no block can be stored.
    network.start_node(name)
    wait_until(lambda: (it := get_status(network, name)).is_trusted and it.pending_stores)
    status = get_status(network, name)
    assert status.state != "follower" and "replace no other disk" in str(status.details["problems"])
    directory.unlink()
    wait_until(lambda: not get_status(network, name).pending_stores)
    assert not copies[name].list_missing_blocks(includes_names=True)


def test_vocabulary_that_every_replica_has_lost_keeps_none_recovering(network, copies):
    network.stop_node(*copies)
    for file in copies.values():
        shutil.rmtree(file.path.parent)
    network.start_all()
    for name in copies:
        wait_until(lambda name=name: "vocabulary upload" in str(get_status(network, name).details))
        assert get_status(network, name).state != "recovering"


def test_lost_superseded_vocabulary_is_no_problem(network, copies, tmp_path, monkeypatch):
    directory, path = network.directory / "coordinator", tmp_path / "backup"
    create_backup(directory, tmp_path / "complete", PASSPHRASE)
    (tmp_path / "codes.csv").write_text("system,code,name,parent\nicd10,E11,Corrected,\n")
    digest = build_vocabulary(tmp_path / "codes.csv", tmp_path / "corrected").digest
    options = ("--schema", tmp_path / "coded.toml", "--vocabulary", tmp_path / "corrected")
    run_command("network", "extend-schema", directory, *options)
    network.stop_node(*copies)
    for file in copies.values():
        shutil.rmtree(file.path.parent)
    network.start_all()
    # The loss of the latest one shows when the status would report both.
    wait_until(lambda: digest[:12] in str(get_status(network, "coordinator-r1").details))
    problems = str(get_status(network, "coordinator-r1").details["problems"])
    assert copies["coordinator-r1"].digest[:12] not in problems

    OperatorClient(directory).upload_vocabulary(tmp_path / "corrected")
    for _ in range(2):
        create_backup(directory, path, PASSPHRASE)
    verify_backup(path, PASSPHRASE)
    monkeypatch.setattr(archives, "may_have_lost_entries", lambda state: True)
    monkeypatch.setattr(archives, "DecryptingReader", reader := Mock(wraps=DecryptingReader))
    create_backup(directory, path, PASSPHRASE)
    assert reader.call_count == 2  # For the new file and the replaced one.
    with pytest.raises(ClusterError, match=r"intact copy of vocabulary .*No backup was written"):
        create_backup(directory, tmp_path / "complete", PASSPHRASE)
