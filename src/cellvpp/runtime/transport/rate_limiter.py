"""A token bucket."""

from cellvpp.runtime.clock import Clock


class RateLimiter:
    """Holds at most `burst_s` seconds of tokens, and starts full."""

    def __init__(self, rate_per_s: float, clock: Clock, burst_s: float = 1.0) -> None:
        self._rate_per_s = rate_per_s
        self._clock = clock
        self._available = self._capacity = rate_per_s * burst_s
        self._updated_at_s = clock()

    def try_acquire(self) -> bool:
        self.add_tokens(0)
        if self._available < 1:
            return False
        self._available -= 1
        return True

    def reserve_tokens(self, token_count: float) -> float:
        """Take `token_count` even if fewer are available. Return the deficit in seconds."""
        self.add_tokens(0)
        self._available -= token_count
        return max(-self._available / self._rate_per_s, 0.0)

    def add_tokens(self, token_count: float) -> None:
        """Add `token_count` and the tokens that have accrued since the last call."""
        now_s = self._clock()
        token_count += (now_s - self._updated_at_s) * self._rate_per_s
        self._available = min(self._capacity, self._available + token_count)
        self._updated_at_s = now_s
