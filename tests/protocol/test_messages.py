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
