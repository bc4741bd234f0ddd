import subprocess
import sys

SCRIPT = """
import multiprocessing
from stickystats.cli.common.processes import run_concurrently

barrier = multiprocessing.get_context("fork").Barrier(3)

def print_item(item):
    print("start", item)
    barrier.wait(60)
    print("end", item)
    return 10 // item

print(run_concurrently(print_item, ITEMS))
"""


def run_script(items):
    command = [sys.executable, "-c", SCRIPT.replace("ITEMS", repr(items))]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_calls_overlap_and_their_output_does_not():
    expected = "start 1\nend 1\nstart 2\nend 2\nstart 5\nend 5\n[10, 5, 2]\n"
    assert run_script([1, 2, 5]).stdout == expected


def test_exception_of_a_call_follows_the_output_of_every_call():
    result = run_script([1, 0, 5])
    expected = "start 1\nend 1\nstart 0\nend 0\nstart 5\nend 5\n"
    assert (result.returncode, result.stdout) == (1, expected)
    assert "ZeroDivisionError" in result.stderr


CANCELLATION_SCRIPT = """
import time
from stickystats.cli.common import processes

def print_item(item):
    print(1 // item)
    time.sleep(0.5)

processes.MAX_PROCESS_COUNT = 1
processes.run_concurrently(print_item, range(50))
"""


def test_exception_cancels_the_calls_that_have_not_started():
    command = [sys.executable, "-c", CANCELLATION_SCRIPT]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert len(result.stdout.split()) < 49
    assert "in print_item" in result.stderr


def test_exception_cancels_calls_while_an_earlier_one_runs():
    script = """
from concurrent.futures import Future
from multiprocessing import Event
from stickystats.cli.common import processes

release_event, cancel_future = Event(), Future.cancel

def cancel_and_release(future):
    is_cancelled = cancel_future(future)
    if is_cancelled:
        release_event.set()
    return is_cancelled

def print_item(item):
    print(1 // (item - 1))
    assert release_event.wait(20)

Future.cancel = cancel_and_release
processes.MAX_PROCESS_COUNT = 2
processes.run_concurrently(print_item, range(50))
"""
    command = [sys.executable, "-c", script]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.stderr.count("ZeroDivisionError") and "AssertionError" not in result.stderr
