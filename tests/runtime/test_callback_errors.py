"""A child process exits when a callback fails, so that its replica replaces it."""

import subprocess
import sys

import pytest

# Each process's first wait is `Channel.connect`, which here schedules a callback that fails.
SETUP = """
import asyncio, runpy, socket, sys
import uvloop

async def connect(*arguments, **options):
    asyncio.get_running_loop().call_soon(int, "the callback's argument")
    await asyncio.Event().wait()

uvloop.Loop.create_unix_connection = uvloop.Loop.create_connection = connect
channel, peer = socket.socketpair()
"""
FRONT_END = """
from stickystats.coordinator.api.front_end.process import run_front_end
run_front_end(None, [], [], [channel])
"""
RELAY = """
from stickystats.runtime.net import connection
connection.create_tls_context = lambda *arguments, **options: None
sys.stdin, sys.argv = channel, ["relay", str(peer.fileno()), "certificate", "key"]
runpy.run_module("stickystats.runtime.net.relay", run_name="__main__")
"""


@pytest.mark.parametrize("program", [FRONT_END, RELAY], ids=["front_end", "relay"])
def test_exception_of_a_callback_ends_a_child_process(program):
    command = [sys.executable, "-c", SETUP + program]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert "the callback's argument" in result.stderr
