"""Runs one command's work for several sites at once, with the output of a sequential run."""

import multiprocessing
import os
import signal
import threading
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError, Future, ProcessPoolExecutor
from contextlib import redirect_stdout
from dataclasses import dataclass
from io import StringIO
from typing import Generic, TypeVar

PROCESSES_PER_CORE = 5  # Each mostly waits for its site.
MAX_PROCESS_COUNT = 40

Item = TypeVar("Item")
Result = TypeVar("Result")


@dataclass
class _Outcome(Generic[Result]):
    output: str
    result: Result | Exception


def run_concurrently(function: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    """Return the results, and print each call's output, in the order of `items`.

    An exception or an interrupt cancels the calls that have not started. The first exception of a
    call is raised after the output of every call that has.
    """
    if len(items) <= 1:
        return list(map(function, items))
    process_count = min(len(items), PROCESSES_PER_CORE * (os.cpu_count() or 1), MAX_PROCESS_COUNT)
    context = multiprocessing.get_context("fork")
    results: list[Result] = []
    errors: list[Exception] = []
    executor = ProcessPoolExecutor(process_count, context, _initialize_worker)
    futures: list[Future[_Outcome[Result]]] = []

    def cancel_after_error(future: Future[_Outcome[Result]]) -> None:
        has_outcome = not future.cancelled() and future.exception() is None
        if has_outcome and isinstance(future.result().result, Exception):
            for other_future in futures:
                other_future.cancel()

    try:
        futures.extend(executor.submit(_capture_outcome, function, item) for item in items)
        for future in futures:
            future.add_done_callback(cancel_after_error)
        for future in futures:
            try:
                outcome = future.result()
            except CancelledError:
                continue
            print(outcome.output, end="", flush=True)
            if isinstance(outcome.result, Exception):
                errors.append(outcome.result)
            else:
                results.append(outcome.result)
    finally:
        executor.shutdown(cancel_futures=True)
    if errors:
        raise errors[0]
    return results


def _capture_outcome(function: Callable[[Item], Result], item: Item) -> _Outcome[Result]:
    result: Result | Exception
    with redirect_stdout(StringIO()) as output:
        try:
            result = function(item)
        except Exception as error:
            error.add_note(traceback.format_exc())  # A traceback is not pickled.
            result = error
    return _Outcome(output.getvalue(), result)


def _initialize_worker() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # The parent alone reports an interrupt.
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
