"""A replica's start and a checkpoint on real processes, with each system call failing in turn."""

import asyncio
import itertools
import json
import os
from contextlib import chdir, suppress
from functools import partial
from unittest.mock import patch

import pytest
import uvloop

from stickystats.cluster import node as node_module
from stickystats.cluster.monitoring.status import StatusClient
from stickystats.runtime.config import ConfigError, load_group_config
from stickystats.runtime.net.revocations import REVOCATION_METHOD
from stickystats.runtime.net.rpc import GroupClient, RpcError
from stickystats.runtime.net.trust import TrustStore
from tests.support import ages
from tests.support.network import run_command
from tests.support.recovery import start_ages_network
from tests.support.system_call_faults import start_fault_server

SERVICE_MODULES = {
    "coordinator": ["stickystats.coordinator.server.service", "stickystats.console.routes"],
    "site-01": ["stickystats.site.server.service"],
}
FAILED, INVALID_CONFIG, RESTARTED = 1, 2, 3  # Exit statuses of `run_replica`.


@pytest.fixture
def network(create_network, tmp_path):
    """With one replica per group, no peer can hide a loss."""
    network = start_ages_network(
        create_network, tmp_path, site_count=1, replica_count=1, coordinator_count=1
    )
    network.check_exceptions = False
    return network


def run_replica(config_path):
    with chdir(config_path.parent):  # A relative path gets no fault.
        os.dup2(os.open(node_module.LOG_NAME, os.O_WRONLY | os.O_APPEND), 2)
    with (
        patch.object(os, "execv", lambda *arguments: os._exit(RESTARTED)),
        patch.object(node_module, "RESTART_DELAY_S", 0),
        suppress(ConfigError, OSError),  # The entry points print these in one line.
    ):
        return node_module.run_node(config_path)
    return INVALID_CONFIG


def run_replica_with_failing_callback(config_path):
    with patch.object(TrustStore, "set_site_authorities", side_effect=OSError("too many files")):
        return run_replica(config_path)


async def wait_for_checkpoint(server, node):
    """Return once the replica leads with every entry in a checkpoint, or has exited."""
    async with StatusClient() as client, asyncio.timeout(60):
        while server.get_exit_status() is None:
            with suppress(RpcError):
                status = await client.call(node, "checkpoint")
                is_checkpointed = status["checkpoint_index"] == status["last_index"]
                has_stores = set(status.get("stores", {}).values()) <= {"intact"}
                if status["state"] == "leader" and is_checkpointed and has_stores:
                    return
            await asyncio.sleep(0.01)


async def read_revocations(node):
    async with GroupClient(load_group_config(node.config_path.parents[1])) as client:
        return await client.call(node.name, REVOCATION_METHOD, b"", 60)


@pytest.mark.parametrize("group", SERVICE_MODULES)
def test_failed_call_ends_with_right_answers_or_an_error(network, tmp_path, group):
    node, directory = network.nodes[network.get_leader(group)], network.directory / group
    run_command("certificates", "revoke", directory, "admin")
    (directory / f"{group}.crl").unlink()  # As on a machine that only runs a replica.
    revocations, failed_calls = uvloop.run(read_revocations(node)), []
    saved = [network.request_release([ages.create_new_count()])]
    run = partial(run_replica, node.config_path)
    network.kill_node(node.name)

    def check_answers():
        assert uvloop.run(read_revocations(node)) == revocations
        assert "ignored a list" not in node.log_path.read_text()  # The other group returns it.
        assert network.get_release(saved[-1].json()["id"]).body == saved[-1].body
        saved.append(network.request_release([ages.create_new_count()]))
        assert ages.get_counts(saved[-1]) == {"site-01": ("s1", 10)}

    with start_fault_server(tmp_path, [__name__, *SERVICE_MODULES[group]]) as server:
        for call_index in itertools.count():
            node.log_path.write_text("")
            server.start_child(run, directory, call_index)
            uvloop.run(wait_for_checkpoint(server, node))
            if not (failed_call := server.get_failed_call()):
                break
            failed_calls.append(failed_call)
            print(f"call {call_index}: {failed_call}")
            uvloop.run(wait_for_checkpoint(server, node))  # The fault may have followed the first.
            if (status := server.get_exit_status()) is not None:
                levels = {json.loads(line)["level"] for line in network.read_log(node.name)}
                assert status in (FAILED, INVALID_CONFIG, RESTARTED)
                assert status == INVALID_CONFIG or levels & {"error", "critical"}
                server.start_child(run)
                uvloop.run(wait_for_checkpoint(server, node))
            check_answers()
        server.start_child(run)
        uvloop.run(wait_for_checkpoint(server, node))
        for response in saved:
            assert network.get_release(response.json()["id"]).body == response.body
        run_command("cluster", "reconcile", network.directory)
    assert not (node.config.data_directory / "damaged").exists()
    assert {".crl", ".log", ".sqlite-wal"} <= {os.path.splitext(call)[1] for call in failed_calls}


def test_exception_of_a_callback_restarts_the_replica(network, tmp_path):
    """This one left a coordinator replica that refused every site."""
    node = network.nodes[network.get_leader("coordinator")]
    network.kill_node(node.name)
    with start_fault_server(tmp_path, [__name__]) as server:
        server.start_child(partial(run_replica_with_failing_callback, node.config_path))
        assert server.get_exit_status(timeout_s=60) == RESTARTED
