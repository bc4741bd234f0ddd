"""The time until which a draw is held."""

import time

_DRAW_NS = 60_000
_NOISE_VALUE_NS = 250


def estimate_noise_ns(draw_count: int, value_count: int) -> int:
    return _DRAW_NS * draw_count + _NOISE_VALUE_NS * value_count


class Deadline:
    overrun_count = 0  # In this process, for the steward's metrics.

    def __init__(self) -> None:
        self.end_ns = 0

    def start_interval(self, duration_ns: int) -> None:
        """Call this before the work whose duration is to be hidden."""
        self.end_ns = time.monotonic_ns() + duration_ns

    def wait_until_end(self) -> None:
        if (remaining_ns := self.end_ns - time.monotonic_ns()) > 0:
            time.sleep(remaining_ns / 1e9)
        else:
            Deadline.overrun_count += 1
