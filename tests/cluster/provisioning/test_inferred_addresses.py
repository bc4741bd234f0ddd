"""The addresses of a coordinator replica whose directory is only on another machine."""

import shutil

import pytest
from msgspec.structs import replace

from stickystats.cluster.monitoring.status import list_members, list_nodes
from stickystats.cluster.network import init_network
from stickystats.runtime.config import load_group_config, write_config


@pytest.mark.parametrize("name", ["coordinator-r1", "coordinator-r2"])
def test_new_group_port_moves_no_other_port(tmp_path, name):
    init_network(directory := tmp_path / "coordinator", 3)
    nodes, group = list_nodes(directory), load_group_config(directory)
    peers = group.peers | {name: "127.0.0.1:65535"}
    write_config(directory / "group.toml", replace(group, peers=peers))
    for node in nodes[1:]:
        shutil.rmtree(node.config_path.parent)
    for (_, actual), (_, expected) in zip(list_members(directory), nodes, strict=True):
        assert actual.site_address == expected.site_address
        assert actual.api_address == expected.api_address
