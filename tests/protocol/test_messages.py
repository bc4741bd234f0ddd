import msgspec
import pytest
import zstandard

from stickystats.protocol import messages


def create_prepare(attempt, network_snapshot):
    return messages.Prepare(
        "patients", attempt, 0, bytes(32), network_snapshot, (b"{}",), "ana", ""
    )


def test_each_batch_holds_a_repeated_network_snapshot_once(monkeypatch):
    monkeypatch.setattr(messages, "MAX_BATCH_BYTES", 2500)
    snapshots = [b"a" * 1000] * 5 + [b"b" * 1000] * 3 + [b"a" * 1000] * 2
    calls = [create_prepare(*item) for item in enumerate(snapshots)]
    calls.insert(2, messages.Commit("patients", 99))
    payloads = [messages.encode_calls(None, item, 7) for item in messages.encode_call_lists(calls)]
    batches = list(map(messages.decode_coordinator_message, payloads))
    assert len(batches) > 1
    assert [call for batch in batches for call in batch.calls] == calls
    assert {batch.batch_interval_ms for batch in batches} == {7}
    assert sum(map(len, payloads)) < 6000


def test_compressed_calls_decode_as_the_same_calls():
    calls = [create_prepare(attempt, b"a" * 5000) for attempt in range(3)]
    (encoded,) = messages.encode_call_lists(calls)
    payload = messages.encode_calls(None, messages.compress_calls(encoded), 7)
    assert messages.decode_coordinator_message(payload) == messages.Calls(None, calls, 7)
    assert len(payload) < 500


@pytest.mark.parametrize(
    ("frame", "message"),
    [
        (b"not a frame", "invalid compressed calls"),
        (zstandard.compress(b"\x90" * 100)[:-1], "invalid compressed calls"),
        (zstandard.compress(bytes(messages.MAX_EXPANDED_BYTES + 1)), "state 16777217 bytes"),
        (zstandard.ZstdCompressor(write_content_size=False).compress(b"\x90"), "state -1 bytes"),
        (zstandard.compress(b"\x01"), "Expected `array`"),
    ],
    ids=["no_frame", "truncated", "too_large", "unknown_size", "no_list"],
)
def test_invalid_compressed_calls_are_a_decode_error(frame, message):
    with pytest.raises(msgspec.DecodeError, match=message):
        messages.decode_coordinator_message(messages.encode_calls(None, frame, 0))
