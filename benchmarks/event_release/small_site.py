"""Runs a replica that sleeps during its event delays, as if a machine of its own ran the padding.

python small_site.py CONFIG
"""

import runpy
import time

from stickystats.store.events import _events

_DELAY_INDEX = 11  # Of `padding_time_s`, in _events.pyi.


def replace_padding() -> None:
    run_program = _events.run_program

    def run_and_sleep(*arguments):
        time.sleep(arguments[_DELAY_INDEX])
        return run_program(*arguments[:_DELAY_INDEX], 0, *arguments[_DELAY_INDEX + 1 :])

    _events.run_program = run_and_sleep


if __name__ == "__main__":
    replace_padding()
    runpy.run_module("stickystats.cluster.node", run_name="__main__")
