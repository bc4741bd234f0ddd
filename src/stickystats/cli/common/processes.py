"""Runs one command's work for several sites at once, with the output of a sequential run."""

import multiprocessing
import os
import signal
import sys
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import redirect_stdout
from io import StringIO
from typing import TypeVar

PROCESSES_PER_CORE = 5  # Each mostly waits for its site.
MAX_PROCESS_COUNT = 40

Item = TypeVar("Item")
Result = TypeVar("Result")


def run_concurrently(function: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    """Return the results, and print each call's output, in the order of `items`.

    If calls raise, the first exception is raised after the output of every call.
    """
    if len(items) <= 1:
        return list(map(function, items))
    process_count = min(len(items), PROCESSES_PER_CORE * (os.cpu_count() or 1), MAX_PROCESS_COUNT)
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(process_count, context, _initialize_worker) as executor:
        futures = [executor.submit(_capture_output, function, item) for item in items]
        for future in futures:
            error = future.exception()
            sys.stdout.write(getattr(error, "captured_output", "") if error else future.result()[1])
            sys.stdout.flush()
    return [future.result()[0] for future in futures]


def _capture_output(function: Callable[[Item], Result], item: Item) -> tuple[Result, str]:
    with redirect_stdout(StringIO()) as output:
        try:
            return function(item), output.getvalue()
        except Exception as error:
            vars(error)["captured_output"] = output.getvalue()  # Pickled with the exception.
            raise


def _initialize_worker() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # The parent alone reports an interrupt.
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
