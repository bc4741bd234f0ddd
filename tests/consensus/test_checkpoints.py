from stickystats.consensus.settings import Settings
from tests.support.raft_cluster import HashChain, start_group


def list_checkpoint_indexes():
    """Return each replica's checkpoints during 400 KB of entries."""
    cluster = start_group(3, settings=Settings(checkpoint_bytes=20_000))
    indexes = {name: set() for name in cluster.nodes}
    for number in range(400):
        cluster.commit(b"%1000d" % number)
        for name, node in cluster.nodes.items():
            indexes[name].add(node.replica.checkpoints.index)
    return list(indexes.values())


def test_replicas_under_load_checkpoint_at_different_entries():
    first, second, third = list_checkpoint_indexes()
    assert len(first) > 20
    assert len(first & second & third) < 5


def test_large_state_is_stored_less_often(monkeypatch):
    monkeypatch.setattr(HashChain, "serialize", lambda self: bytes(20_000))
    assert all(4 <= len(indexes) <= 12 for indexes in list_checkpoint_indexes())
