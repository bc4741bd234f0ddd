"""Keeps a coordinator's event loop on its CPU while it wakes other processes.

See journal/scheduling.md.
"""

import os
import sys
from contextlib import suppress


def disable_wakeup_preemption() -> None:
    """Make the calling thread, and those that it starts, wait for a CPU instead of taking one.

    Their share of CPU time is unchanged. This affects only speed, so a refusal is not an error.
    """
    if sys.platform == "linux":
        with suppress(OSError):
            if os.sched_getscheduler(0) == os.SCHED_OTHER:
                os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
