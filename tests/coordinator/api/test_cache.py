from stickystats.coordinator.api.cache import SizedCache


def test_cache_evicts_the_least_recently_used_entry():
    cache = SizedCache(capacity_bytes=25_000)
    cache.put("a", 1, 10_000)
    cache.put("b", 2, 10_000)
    assert cache.get("a") == 1
    cache.put("c", 3, 10_000)
    cache.put("oversized", 4, 20_000)
    assert [cache.get(key) for key in ("a", "b", "c", "oversized")] == [1, None, 3, None]


def test_cache_is_cleared_only_after_an_interval_without_a_lookup():
    cache = SizedCache(10_000)
    cache.put("first", 1, 4000)
    assert cache.get("absent") is None
    assert [cache.clear_if_unused() for _ in range(3)] == [False, True, False]
    assert cache.get("first") is None
    for key in ("second", "third"):
        cache.put(key, key, 4000)
    assert cache.get("second") == "second"
