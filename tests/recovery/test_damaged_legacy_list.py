"""A group directory's revocation list has no checksum after an upgrade from 0.5.0."""

import pytest

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.network import init_network
from stickystats.cluster.node import check_node_files
from stickystats.runtime.config import ConfigError
from stickystats.runtime.net.revocations import Revocations, RevocationStore, create_revocation_list


def test_damaged_legacy_list_fails_the_check_before_a_restart(tmp_path):
    init_network(directory := tmp_path / "coordinator")
    certificate, key = ((directory / f"authority.{it}").read_bytes() for it in ("pem", "key"))
    content = bytearray(create_revocation_list(certificate, key, 1, Revocations(frozenset([7]))))
    (directory / "coordinator.crl").write_bytes(content)
    check_node_files(list_nodes(directory)[0].config)
    index = content.index(b"\n", 200) + 1
    content[index] = ord("B" if content[index] == ord("A") else "A")
    (directory / "coordinator.crl").write_bytes(content)
    (store := RevocationStore(directory)).load_lists("coordinator", certificate)
    assert not store.is_intact("coordinator")
    with pytest.raises(ConfigError):
        check_node_files(list_nodes(directory)[0].config)
