import pytest

from stickystats.coordinator.api.limits import RateLimiter


def test_full_buckets_are_removed_and_others_stay():
    limiter = RateLimiter(1, 100_000)
    limiter.acquire_tokens("busy", 100_000, 0)
    for index in range(10_000):
        limiter.acquire_tokens(str(index), 1, index)
    assert len(limiter._full_times_s) < 2000
    assert limiter.acquire_tokens("busy", 100_000, 10_000)


def test_rate_limiter_allows_a_burst_then_the_rate():
    limiter = RateLimiter(rate_per_s=10, burst=5)
    assert [limiter.acquire_tokens("ada", 1, 100.0) for _ in range(5)] == [0] * 5
    assert limiter.acquire_tokens("ada", 1, 100.0) == pytest.approx(0.1)
    assert limiter.acquire_tokens("bob", 1, 100.0) == 0
    assert limiter.acquire_tokens("ada", 1, 100.1) == 0
    assert limiter.acquire_tokens("ada", 6, 999.0) > 0
