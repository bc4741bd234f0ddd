import asyncio
import os
import signal
from contextlib import closing

import uvloop

from stickystats.coordinator.server import fork_server
from stickystats.runtime.net import framing
from tests.support.network import wait_until


class Receiver(framing.FrameReceiver):
    def __init__(self):
        super().__init__(lambda frame: None, 100)
        self.closed = asyncio.Event()

    def close(self, reason):
        self.is_closed = True
        self.closed.set()


def test_receiver_closes_only_after_the_keepalives_have_stopped(monkeypatch):
    monkeypatch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.005)
    keepalives = []

    async def run_scenario():
        sender, receiver = Receiver(), Receiver()

        def send_keepalive():
            keepalives.append(receiver.data_received(bytes(4)))
            sender.is_closed = len(keepalives) == 20

        sender.repeat_keepalive(send_keepalive)
        receiver.close_if_silent()
        await receiver.closed.wait()

    uvloop.run(run_scenario())
    assert len(keepalives) == 20


def test_hung_fork_server_is_detected_and_ended_although_sigchld_was_ignored(monkeypatch):
    monkeypatch.setattr(fork_server, "EXIT_TIMEOUT_S", 0.01)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with closing(fork_server.ForkServer()) as server:
            assert server.is_running()
            os.kill(server.pid, signal.SIGSTOP)
            wait_until(lambda: not server.is_running())
    finally:
        assert signal.signal(signal.SIGCHLD, signal.SIG_DFL) == signal.SIG_DFL
