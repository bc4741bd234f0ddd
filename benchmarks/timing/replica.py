"""Runs one replica of version 0.3.0 or later, and prints when it sends a call or receives a vote.

    python replica.py CONFIG [MAX_DELAY_S]

Each line has "call" or "vote", the time in nanoseconds, and an id that a call and its vote share.
"""

import os
import runpy
import sys
import time

from stickystats.protocol import messages


def print_events(event: str, type_names: tuple[str, ...], items: list) -> None:
    time_ns = time.monotonic_ns()
    for item in items:
        if type(getattr(item, "answer", item)).__name__ in type_names:
            key = item.call_id.hex() if hasattr(item, "call_id") else item.attempt
            os.write(sys.stdout.fileno(), f"{event} {time_ns} {key}\n".encode())


def observe_messages() -> None:
    decode_site_message = messages.decode_site_message
    is_batched = hasattr(messages, "Votes")  # Version 0.3.0 has a call and a vote per attempt.
    encoder_name = "encode" if is_batched else "encode_call_lists"
    encode = getattr(messages, encoder_name)

    def encode_and_print(message):
        calls = [message] if is_batched else message
        print_events("call", ("Call" if is_batched else "Prepare",), calls)
        return encode(message)

    def decode_and_print(payload):
        message = decode_site_message(payload)
        print_events("vote", ("Vote", "Votes"), getattr(message, "replies", [message]))
        return message

    setattr(messages, encoder_name, encode_and_print)
    messages.decode_site_message = decode_and_print


def limit_delays(max_delay_s: float) -> None:
    from stickystats.store.scan import snapshot

    sample_delay_s = snapshot.sample_delay_s
    snapshot.sample_delay_s = lambda time_s: min(sample_delay_s(time_s), max_delay_s)


if __name__ == "__main__":
    observe_messages()
    if len(sys.argv) > 2:
        limit_delays(float(sys.argv[2]))
    sys.argv = ["stickystats", "node", "run", sys.argv[1]]
    runpy.run_module("stickystats", run_name="__main__")
