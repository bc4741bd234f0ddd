"""Fails one file operation of a function that runs in this process."""

import errno
import itertools
import os
from contextlib import suppress
from pathlib import Path

import pytest

FAILING_CALLS = [(os, "fsync"), (os, "replace"), (os, "rename"), (Path, "read_bytes")]
CLEANUP_CALLS = [(os, "unlink"), (os, "rmdir")]


class ProcessKilled(BaseException):
    pass


def run_with_fault(function, call_index, is_killed=False, expected_errors=(OSError,)):
    """Fail call number `call_index`, and return whether `function` made that many calls.

    With `is_killed`, every later call fails too, so that no cleanup runs. Syncs do nothing.
    """
    counter, failures = itertools.count(), []

    def wrap_call(original, is_counted):
        def call_or_fail(*arguments, **options):
            if (is_counted and next(counter) == call_index) or (is_killed and failures):
                failures.append(original)
                raise ProcessKilled if is_killed else OSError(errno.EIO, os.strerror(errno.EIO))
            return original(*arguments, **options)

        return call_or_fail

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "fsync", lambda descriptor: None)
        for target in (*FAILING_CALLS, *CLEANUP_CALLS):
            patch.setattr(*target, wrap_call(getattr(*target), target in FAILING_CALLS))
        with suppress(ProcessKilled, *expected_errors):
            function()
            return bool(failures)
    assert failures, "the function failed without a fault"
    return True
