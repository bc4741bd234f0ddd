"""One call to every site of a roster, and when to repeat it to those that have not answered.

A site acknowledges a prepare at once and votes after its scan. So a lost request shows as a missing
receipt within a round trip, however long the scan takes. A lost vote delays the round only once
the other sites have voted, so only the last few sites are polled at short intervals.
"""

import math
from typing import NamedTuple

from stickystats.coordinator.links import MAX_RESEND_TIMEOUT_MS, Link, RoundTripEstimate
from stickystats.protocol import messages

RESEND_BACKOFF = 2
MAX_BACKOFF_STEPS = 10
MIN_SLOW_POLL_INTERVAL_MS = 100.0
LARGE_CALL_ALLOWANCE_MS = 8.0  # For validating or sealing; round trips are timed on small calls.
SITES_PER_STRAGGLER = 32
MIN_STRAGGLER_COUNT = 2


class Resend(NamedTuple):
    sent_ms: float
    unanswered_count: int  # Resends since the site's last receipt.
    is_probe: bool = False


class Round:
    def __init__(self, call: messages.AnyCall, links: tuple[Link, ...], is_large: bool) -> None:
        """If the call or its reply `is_large`, a timeout sends a probe instead of the call."""
        self.call = call
        self.links = links
        self.is_large = is_large
        self.unanswered = dict.fromkeys(links)
        self.straggler_count = MIN_STRAGGLER_COUNT + len(links) // SITES_PER_STRAGGLER
        self.sent_ms = math.inf  # Set when its batch leaves.
        self.deadline_ms = math.inf
        self.is_timed = False  # One small call of each type in a batch is.
        self.receipts_ms: dict[Link, float] = {}
        self.resends: dict[Link, Resend] = {}
        self._is_prepare = isinstance(call, messages.Prepare)

    def get_estimate(self, link: Link) -> RoundTripEstimate:
        return link.receipt_estimate if self._is_prepare else link.commit_estimate

    def record_response(self, link: Link, now_ms: float) -> None:
        """Time the site's first response, which is a receipt or the answer."""
        elapsed_ms = now_ms - self.sent_ms
        if link in self.receipts_ms:
            return
        estimate = self.get_estimate(link)
        if link in self.resends:
            # It may answer either call, so it may only raise the estimate by a step.
            elapsed_ms = min(elapsed_ms, 2 * estimate.timeout_ms)
        estimate.add_sample(elapsed_ms)

    def record_receipt(self, link: Link, now_ms: float) -> None:
        if self.is_timed:
            self.record_response(link, now_ms)
        self.receipts_ms[link] = now_ms
        self.resends.pop(link, None)

    def record_resend(self, link: Link, now_ms: float, is_probe: bool) -> None:
        self.resends[link] = Resend(now_ms, self.get_resend_count(link) + 1, is_probe)

    def set_max_backoff(self, now_ms: float) -> None:
        """Make the first call wait for the longest resend timeout."""
        self.sent_ms = now_ms
        self.resends = dict.fromkeys(self.links, Resend(now_ms, MAX_BACKOFF_STEPS + 1))

    def get_resend_count(self, link: Link) -> int:
        resend = self.resends.get(link)
        return 0 if resend is None else resend.unanswered_count

    def get_due_ms(self, link: Link, min_timeout_ms: float) -> float:
        """Return when to repeat the call to `link`, unless it responds first."""
        timeout_ms = max(self.get_estimate(link).timeout_ms, min_timeout_ms)
        if (resend := self.resends.get(link)) is not None:
            if link.peer is None:
                return resend.sent_ms + MAX_RESEND_TIMEOUT_MS
            start_ms = resend.sent_ms
            timeout_ms *= RESEND_BACKOFF ** min(resend.unanswered_count - 1, MAX_BACKOFF_STEPS)
        elif link in self.receipts_ms:
            start_ms = self.receipts_ms[link]
            age_ms = start_ms - self.sent_ms
            if len(self.unanswered) <= self.straggler_count:
                timeout_ms = max(timeout_ms, age_ms / 4)
            else:
                timeout_ms = max(timeout_ms, 2 * age_ms, MIN_SLOW_POLL_INTERVAL_MS)
        else:
            start_ms = self.sent_ms + self.is_large * LARGE_CALL_ALLOWANCE_MS
        return start_ms + min(timeout_ms, MAX_RESEND_TIMEOUT_MS)
