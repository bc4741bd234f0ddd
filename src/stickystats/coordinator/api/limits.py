"""Per-analyst rate limits, local to one replica."""

MIN_PRUNED_SIZE = 1024


class RateLimiter:
    """One token bucket per name, stored as the time at which the bucket is full again."""

    def __init__(self, rate_per_s: float, burst: float) -> None:
        self.rate_per_s = rate_per_s
        self.burst = burst
        self._full_times_s: dict[str, float] = {}
        self._max_size = MIN_PRUNED_SIZE

    def acquire_tokens(self, name: str, token_count: float, now_s: float) -> float:
        """Take `token_count` tokens and return 0, or return the seconds until they exist."""
        full_time_s = max(self._full_times_s.get(name, now_s), now_s)
        full_time_s += token_count / self.rate_per_s
        delay_s = full_time_s - now_s - self.burst / self.rate_per_s
        if delay_s > 1e-9:
            return delay_s
        if len(self._full_times_s) > self._max_size:
            self._remove_full_buckets(now_s)
        self._full_times_s[name] = full_time_s
        return 0.0

    def _remove_full_buckets(self, now_s: float) -> None:
        """A name can be that of a session, and those never recur."""
        items = self._full_times_s.items()
        self._full_times_s = {name: time_s for name, time_s in items if time_s > now_s}
        self._max_size = max(MIN_PRUNED_SIZE, 2 * len(self._full_times_s))

    def refund_tokens(self, name: str, token_count: float) -> None:
        if name in self._full_times_s:
            self._full_times_s[name] -= token_count / self.rate_per_s
