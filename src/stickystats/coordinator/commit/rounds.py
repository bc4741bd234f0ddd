"""Sends one call to every site of a batch, and repeats it until each has answered.

A small call goes to a site's leader and, over a WAN, to followers that pass it on. So a single
loss costs nothing, and resends are rare: they need to be certain, and not fast. A resend goes to
every replica of the site. `resends` limits those that a timeout causes.

Under load, the coordinator's followers send the calls and receive the replies, a slice of the sites
each. The leader resends on its own connections, which also tries another path.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from operator import attrgetter

from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.assembly.slices import SiteCall, SliceCall
from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.links import CallOutbox, Link, Links
from stickystats.coordinator.commit.resends import ResendLimiter
from stickystats.coordinator.commit.scheduling.followers import Followers
from stickystats.coordinator.commit.scheduling.scheduler import Lane, select_lane
from stickystats.protocol import messages
from stickystats.protocol.messages import CallBody, LogPosition, Position

MIN_TIMEOUT_MS = 10.0
MAX_TIMEOUT_MS = 1000.0
# Once only this share of the sites is missing, the others have shown how long the round takes.
STRAGGLER_SHARE = 1 / 8
STRAGGLER_TIMEOUT_RATIO = 1.5
# Large calls and replies extend the timeouts: by 2 MB/s per site, and by 40 MB/s over all sites.
TRANSFER_BYTES_PER_MS = 2000
PARALLEL_TRANSFER_COUNT = 20
# Per timeout. If more sites are late, the cause is an overload, which resends would deepen.
MAX_RESENT_SITE_COUNT = 128
# A resend that its limiter has denied is considered again after this share of the round's age.
RECHECK_AGE_SHARE = 1 / 8


@dataclass(slots=True, eq=False)
class Round:
    call_id: bytes
    body: CallBody
    encoded_body: bytes
    reply_bytes: int
    attempts: list[Attempt]
    links: Links  # In roster order.
    unanswered: dict[Link, None]
    followers: tuple[str, ...]  # One per slice. Empty if the leader sends the calls.
    limiters: dict[Link, ResendLimiter]  # Shared by the rounds of one call type and lane.
    deadline_ms: float = -math.inf  # Of the next timeout.
    recheck_ms: float = math.inf  # Of `overdue_links`.
    transmission: int = 0
    sent_ms: float = math.inf  # Of the first transmission.
    timeout_ms: float = MAX_TIMEOUT_MS / 2
    failed_links: set[Link] = field(default_factory=set)  # Since the last timeout.
    restarted_links: dict[Link, None] = field(default_factory=dict)  # Since the last flush.
    overdue_links: list[Link] = field(default_factory=list)  # Timed out, and not yet resent to.
    resent_times_ms: dict[Link, float] = field(default_factory=dict)  # Of the latest resend.
    token_transmissions: dict[Link, list[int]] = field(default_factory=dict)  # Each took a token.
    vote_signatures: list[bytes] = field(default_factory=list)  # One item per site.
    sealed_replies: dict[Link, bytes] = field(default_factory=dict)
    # By index. An assembler can finish before the leader has every answer.
    early_documents: dict[int, bytes] = field(default_factory=dict)

    def get_follower(self, link: Link) -> str:
        return messages.get_collector(self.followers, link.name)

    def get_transfer_ms(self, site_count: int) -> float:
        site_ms = (len(self.encoded_body) + self.reply_bytes) / TRANSFER_BYTES_PER_MS
        return int(site_ms * max(site_count / PARALLEL_TRANSFER_COUNT, 1))

    def take_resendable_links(self, now_ms: float) -> list[Link]:
        """Remove from `overdue_links` and return those that get the next transmission."""
        links, denied_links = [], []
        for link in filter(self.unanswered.__contains__, self.overdue_links):
            limiter = self.limiters[link]
            if limiter.is_lost(self.resent_times_ms.get(link, self.sent_ms), now_ms):
                links.append(link)
            elif limiter.take_token(now_ms):
                self.token_transmissions.setdefault(link, []).append(self.transmission + 1)
                links.append(link)
            else:
                denied_links.append(link)
        delay_ms = max(RECHECK_AGE_SHARE * (now_ms - self.sent_ms), MIN_TIMEOUT_MS)
        self.overdue_links = denied_links
        self.recheck_ms = now_ms + delay_ms if denied_links else math.inf
        self.resent_times_ms |= dict.fromkeys(links, now_ms)
        return links


class Caller:
    """Lives for one term of leadership. `call_id_prefix` is never used in another."""

    def __init__(
        self,
        call_id_prefix: bytes,
        followers: Followers,
        get_position: Callable[[Link], Position | None],
        get_log_position: Callable[[], LogPosition],
        select_suspended_sites: Callable[[Iterable[str]], set[str]],
    ) -> None:
        """A suspended site gets no call, as if it were unreachable."""
        self._select_suspended_sites = select_suspended_sites
        self._followers = followers
        self._call_ids = (call_id_prefix + number.to_bytes(6) for number in itertools.count())
        self._get_position = get_position
        self._get_log_position = get_log_position
        self._outbox = CallOutbox()
        self._limiters: dict[tuple[type, Lane], dict[Link, ResendLimiter]] = defaultdict(
            lambda: defaultdict(ResendLimiter)
        )
        self.rounds: dict[bytes, Round] = {}  # By call id.
        self.deadline_ms = math.inf
        self.call_count = self.resend_count = 0

    def start_round(
        self,
        body: CallBody,
        attempts: list[Attempt],
        links: Links,
        followers: tuple[str, ...],
        reply_bytes: int = 0,
    ) -> Round:
        call_id, encoded = next(self._call_ids), messages.encode_body(body)
        limiters = self._limiters[type(body), select_lane(attempts[0].request)]
        sites = (links, dict.fromkeys(links), followers, limiters)
        call_round = Round(call_id, body, encoded, reply_bytes, attempts, *sites)
        self.rounds[call_id], self.deadline_ms = call_round, -math.inf
        for attempt in attempts:
            attempt.call_id = call_id
        return call_round

    def accepts_relayed_reply(self, link: Link, reply: messages.Reply) -> bool:
        """Return whether the reply is from a leader that has led the site since before the call.

        A paused follower can hold a call or a reply while the site is rolled back. A position of
        the new chain could then overtake one of the lost chain, and hide the rollback.
        """
        call_round = self.rounds.get(reply.call_id)
        return call_round is not None and (
            (reply.position is None and isinstance(reply.answer, messages.Failure))
            or (
                reply.leader_nonce == link.leader_nonce
                and link.leader_since_ms < call_round.sent_ms
            )
        )

    def record_reply(self, link: Link, reply: messages.Reply, now_ms: float) -> None:
        """Tell the site's limiter which resends were needed. Call it before `record_answer`."""
        call_round = self.rounds.get(reply.call_id)
        if call_round is None or link not in call_round.unanswered or reply.position is None:
            return
        if reply.transmission > 1:
            transmissions = call_round.token_transmissions.pop(link, ())
            needed_count = sum(number <= reply.transmission for number in transmissions)
            call_round.limiters[link].add_tokens(needed_count)
        elif call_round.transmission:
            call_round.limiters[link].record_answer(call_round.sent_ms, now_ms)

    def record_answer(self, call_round: Round, link: Link, now_ms: float) -> None:
        unanswered, elapsed_ms = call_round.unanswered, now_ms - call_round.sent_ms
        del unanswered[link]
        if isinstance(call_round.body, messages.Commit) and not call_round.attempts[0].is_heavy:
            # The limit keeps an outage from setting the timeouts that follow it.
            link.record_round_trip(min(elapsed_ms, 2 * link.round_trip_ms or MAX_TIMEOUT_MS))
        if len(unanswered) == math.ceil(STRAGGLER_SHARE * len(call_round.links)):
            expected_ms = max(elapsed_ms, *(other.round_trip_ms for other in unanswered))
            timeout_ms = STRAGGLER_TIMEOUT_RATIO * expected_ms + MIN_TIMEOUT_MS
            if timeout_ms < call_round.timeout_ms:
                self._set_timeout(call_round, call_round.sent_ms, timeout_ms)

    def record_failure(self, call_round: Round, link: Link) -> None:
        """Repeat a copy that the site answered with an error, once per timeout."""
        if link not in call_round.failed_links:
            call_round.failed_links.add(link)
            self._resend_call(call_round, [link])

    def on_link_up(self, link: Link) -> None:
        """The site has a new leader or is back: whatever was sent to it may be lost."""
        for call_round in self.rounds.values():
            if link in call_round.unanswered and call_round.transmission:
                call_round.restarted_links[link] = None
                self.deadline_ms = -math.inf

    def remove_stalled_followers(self, now_ms: float) -> list[Round]:
        """Resend their calls through the others. Remove and return their commit rounds."""
        commit_rounds = []
        delegated_rounds = [item for item in self.rounds.values() if item.followers]
        if not (delegated_rounds and self._followers.has_slow_follower()):
            return []
        for call_round in delegated_rounds:
            due_ms = call_round.sent_ms + call_round.get_transfer_ms(len(call_round.links))
            names, detect_stall = call_round.followers, self._followers.detect_stall
            others = tuple([name for name in names if not detect_stall(name, due_ms, now_ms)])
            if others == names:
                continue
            links = [
                link
                for link in call_round.unanswered
                if call_round.get_follower(link) not in others
            ]
            if links and isinstance(call_round.body, messages.Commit):
                commit_rounds.append(self.rounds.pop(call_round.call_id))
            elif links:
                call_round.followers = others
                call_round.transmission += 1
                self.resend_count += len(links)
                self._distribute_call(call_round, links)
        return commit_rounds

    def take_messages(self, now_ms: float) -> list[tuple[Peer, bytes]]:
        if now_ms >= self.deadline_ms:
            self.deadline_ms = math.inf
            for call_round in self.rounds.values():
                self._transmit_if_due(call_round, now_ms)
                self.deadline_ms = min(
                    self.deadline_ms, call_round.deadline_ms, call_round.recheck_ms
                )
        return self._outbox.take_messages()

    def _transmit_if_due(self, call_round: Round, now_ms: float) -> None:
        links = [link for link in call_round.restarted_links if link in call_round.unanswered]
        call_round.restarted_links.clear()
        if now_ms >= call_round.deadline_ms:
            if call_round.transmission:
                call_round.overdue_links = list(call_round.unanswered)[:MAX_RESENT_SITE_COUNT]
                call_round.recheck_ms, backoff = now_ms, 2
            else:
                links, backoff = list(call_round.unanswered), 1
            call_round.failed_links.clear()
            self._set_timeout(call_round, now_ms, backoff * call_round.timeout_ms)
        if now_ms >= call_round.recheck_ms:
            links = list(dict.fromkeys(links + call_round.take_resendable_links(now_ms)))
        if not links:
            return
        call_round.transmission += 1
        if call_round.transmission > 1:
            return self._resend_call(call_round, links)
        call_round.sent_ms = now_ms
        self.call_count += len(links)
        self._distribute_call(call_round, links)

    def _set_timeout(self, call_round: Round, start_ms: float, timeout_ms: float) -> None:
        call_round.timeout_ms = min(timeout_ms, MAX_TIMEOUT_MS)
        transfer_ms = call_round.get_transfer_ms(len(call_round.unanswered))
        call_round.deadline_ms = start_ms + call_round.timeout_ms + transfer_ms
        self.deadline_ms = min(self.deadline_ms, call_round.deadline_ms)

    def _resend_call(self, call_round: Round, links: list[Link]) -> None:
        self.resend_count += len(links)
        fields = (call_round.call_id, call_round.transmission, call_round.encoded_body)
        for link in self._omit_suspended_links(links):
            call = messages.Call(self._get_position(link), *fields, self._get_log_position())
            self._outbox.add_call(link, call, len(link.replicas))

    def _distribute_call(self, call_round: Round, links: list[Link]) -> None:
        # A socket write takes about 60 µs, so the most distant site gets its call first.
        links.sort(key=attrgetter("round_trip_ms"), reverse=True)
        fields = (call_round.call_id, call_round.transmission, call_round.encoded_body)
        is_delegated, log_position = bool(call_round.followers), self._get_log_position()
        slices: dict[str, list[SiteCall]] = defaultdict(list)
        for link in self._omit_suspended_links(links):
            position, copy_count = self._get_position(link), link.get_copy_count(is_delegated)
            if is_delegated and link.leader_since_ms < call_round.sent_ms:
                slices[call_round.get_follower(link)].append((link.name, position, copy_count))
            else:
                call = messages.Call(position, *fields, log_position)
                self._outbox.add_call(link, call, copy_count)
        for name, site_calls in slices.items():
            self._followers.send_message(name, SliceCall(*fields, site_calls, log_position))

    def _omit_suspended_links(self, links: list[Link]) -> list[Link]:
        sites = self._select_suspended_sites(link.name for link in links)
        return [link for link in links if link.name not in sites] if sites else links
