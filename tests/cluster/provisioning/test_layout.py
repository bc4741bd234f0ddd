import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning import ports as port_allocation
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.cluster.provisioning.ports import PORT_RANGE, allocate_ports
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.privacy.amounts import parse_cost
from stickystats.runtime.config import ConfigError, load_node_config


def create_cluster(directory, site_count=2, schema_path=SCHEMA_PATH, **options):
    init_cluster(directory, site_count, schema_path, parse_cost("rho=1"), **options)
    return list_nodes(directory)


def test_files_are_private_and_data_directories_are_empty(tmp_path):
    nodes = create_cluster(tmp_path)
    assert len(nodes) == 9
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.rglob("*") if path.is_file())
    assert not any(any(node.config.data_directory.iterdir()) for node in nodes)


def test_witnesses_are_unique_and_outside_the_cluster_directory(tmp_path):
    witnesses = []
    for _ in range(2):
        witnesses += [node.config.witness_path for node in create_cluster(tmp_path / "cluster")]
        shutil.rmtree(tmp_path / "cluster")
    assert len(set(witnesses)) == 18
    assert all(path.is_relative_to("/dev/shm") for path in witnesses)


def test_site_directory_is_self_contained(tmp_path):
    create_cluster(tmp_path / "cluster")
    (tmp_path / "cluster/site-01").rename(tmp_path / "moved")
    shutil.rmtree(tmp_path / "cluster")
    config = list_nodes(tmp_path / "moved")[0].config
    paths = [getattr(config, name) for name in config.__struct_fields__ if name.endswith("_file")]
    assert all(path.exists() for path in paths if path is not None)
    assert config.data_directory == tmp_path / "moved/site-01-r1/data"


def test_hosts_spread_each_group_and_enable_api_tls(tmp_path):
    hosts = ["127.0.0.1", "127.0.0.2", "::1"]
    nodes = create_cluster(tmp_path, hosts=hosts, base_port=7000)
    assert [node.host for node in nodes] == hosts * 3
    client_config = tomllib.loads((tmp_path / "client.toml").read_text())
    expected_urls = ["https://127.0.0.1:7000", "https://127.0.0.2:7001", "https://[::1]:7002"]
    assert client_config["urls"] == expected_urls
    assert client_config["ca_file"] == "coordinator/authority.pem"
    assert (tmp_path / client_config["ca_file"]).is_file()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"site_count": 0}, "site count must be 1 to 1000, got 0"),
        ({"replica_count": 0}, "replica count"),
        ({"coordinator_count": 10}, "coordinator count"),
        ({"fault_rate": 1.01}, "fault rate"),
        ({"base_port": 65530}, "needs 15 ports"),
        ({"hosts": ["127.0.0.1:80"]}, "with no port"),
        ({"hosts": ["127.0.0.1", ""]}, "with no port"),
        ({"schema_path": [SCHEMA_PATH, SCHEMA_PATH]}, "another dataset"),
    ],
)
def test_invalid_argument_creates_nothing(tmp_path, options, message):
    with pytest.raises(ValueError, match=message):
        create_cluster(tmp_path / "cluster", **options)
    assert not (tmp_path / "cluster").exists()


def test_existing_cluster_is_never_overwritten(tmp_path):
    create_cluster(tmp_path)
    keys = (tmp_path / "site-01/site.keys").read_bytes()
    with pytest.raises(FileExistsError, match="already exists"):
        create_cluster(tmp_path)
    assert (tmp_path / "site-01/site.keys").read_bytes() == keys


def test_directory_may_hold_unrelated_files(tmp_path):
    (tmp_path / "site-01.csv").write_text("id")
    create_cluster(tmp_path)
    assert (tmp_path / "site-01.csv").read_text() == "id"
    assert (tmp_path / "site-01/site.keys").is_file()


def test_fault_rate_may_be_one(tmp_path):
    assert create_cluster(tmp_path, fault_rate=1.0)[-1].config.fault_rate == 1


@pytest.mark.parametrize(
    ("old_text", "new_text", "message"),
    [
        ("format = 1", "format = 2", "format is 2; this version reads 1"),
        ("log_level", "loglevel", "unknown field `loglevel`"),
        ('name = "site-01-r1"', 'name = "other"', "does not contain name 'other'"),
        ('"127.0.0.1:', '"', "must be HOST:PORT"),
        ("keys_file", "# keys_file", "role 'site' requires keys_file"),
        ("fault_rate", 'proxy = "socks5://localhost"\nfault_rate', "proxy must be"),
    ],
)
def test_invalid_node_config_names_the_cause(tmp_path, old_text, new_text, message):
    create_cluster(tmp_path, site_count=1)
    path = tmp_path / "site-01/site-01-r1/node.toml"
    path.write_text(path.read_text().replace(old_text, new_text))
    with pytest.raises(ConfigError, match=message):
        load_node_config(path)


def test_concurrent_port_allocations_are_disjoint():
    with ThreadPoolExecutor(8) as executor:
        ports = [port for block in executor.map(allocate_ports, [20] * 16) for port in block]
    assert len(set(ports)) == 320
    assert all(port in PORT_RANGE for port in ports)


def test_port_that_browsers_block_is_not_allocated(monkeypatch, tmp_path):
    (cursor_path := tmp_path / "cursor").write_bytes((79).to_bytes(4, "little"))
    monkeypatch.setattr(port_allocation, "Path", lambda _: cursor_path)
    monkeypatch.setattr(port_allocation, "can_bind", lambda *_: True)
    monkeypatch.setattr(port_allocation, "get_excluded_ports", lambda: range(0))
    assert allocate_ports(2) == [10_079, 10_081]
