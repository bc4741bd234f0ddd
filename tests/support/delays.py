"""Observes the delays that end scans without events."""

from types import SimpleNamespace

from stickystats.store.scan import snapshot


def record_delays(monkeypatch):
    """Return a list that receives each delay, in seconds. No scan then sleeps."""
    delays_s = []
    monkeypatch.setattr(snapshot, "time", SimpleNamespace(sleep=delays_s.append))
    return delays_s
