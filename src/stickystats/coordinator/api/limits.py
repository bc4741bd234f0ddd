"""Per-analyst rate limits, local to one replica."""


class RateLimiter:
    """One token bucket per name, stored as the time at which the bucket is full again."""

    def __init__(self, rate_per_s: float, burst: float) -> None:
        self.rate_per_s = rate_per_s
        self.burst = burst
        self._full_times_s: dict[str, float] = {}

    def acquire_tokens(self, name: str, token_count: float, now_s: float) -> float:
        """Take `token_count` tokens and return 0, or return the seconds until they exist."""
        full_time_s = max(self._full_times_s.get(name, now_s), now_s)
        full_time_s += token_count / self.rate_per_s
        delay_s = full_time_s - now_s - self.burst / self.rate_per_s
        if delay_s > 1e-9:
            return delay_s
        self._full_times_s[name] = full_time_s
        return 0.0

    def refund_tokens(self, name: str, token_count: float) -> None:
        if name in self._full_times_s:
            self._full_times_s[name] -= token_count / self.rate_per_s
