"""Runs a replica that sleeps during its event delays, as if a machine of its own ran the padding.

python small_site.py CONFIG
"""

import runpy
import time

from stickystats.store.events import _events


def replace_padding() -> None:
    run_program = _events.run_program

    def run_and_sleep(*arguments):
        *program, delay_s, seed, scan_blocks = arguments
        time.sleep(delay_s)
        return run_program(*program, 0, seed, scan_blocks)

    _events.run_program = run_and_sleep


if __name__ == "__main__":
    replace_padding()
    runpy.run_module("stickystats.cluster.node", run_name="__main__")
