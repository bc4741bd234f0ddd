"""A replica that stops or fails does not wait for a scan, whose delay can take minutes."""

import subprocess
import sys

SCRIPT = """
import asyncio, threading
from stickystats.site.server.scheduler import Lane, Scheduler

has_started = threading.Event()

def run_batch(tasks):
    has_started.set()
    threading.Event().wait()

async def start_batch():
    scheduler = Scheduler([Lane(1)], run_batch, print)
    scheduler.submit_task("task", "ana", 0)
    await asyncio.to_thread(has_started.wait)
    scheduler.close()

asyncio.run(start_batch())
raise SystemExit(3)
"""


def test_process_exits_while_a_batch_runs():
    assert subprocess.run([sys.executable, "-c", SCRIPT], timeout=60, check=False).returncode == 3
