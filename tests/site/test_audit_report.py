from random import Random

import pytest

from stickystats.protocol.messages import encode
from stickystats.site.server.steward.audit_server import AuditHead, GetAuditHead
from stickystats.site.state.audit import AuditEvent
from stickystats.steward.audit_report import AuditFilter, read_last_records, read_records


class GeneratedChain:
    """A steward's client for a chain of overlapping attempts. `stuck_attempt` never ends."""

    def __init__(self, seed, stuck_attempt=None):
        random, open_attempts, self.events = Random(seed), [], []
        for attempt in range(1000):
            analyst = random.choice(["ada", "bob"])
            self.events.append(AuditEvent("prepare", 0, "d", "", attempt, analyst=analyst))
            if attempt != stuck_attempt:
                open_attempts.append(attempt)
            if len(open_attempts) > 4 * seed:
                ended = open_attempts.pop(random.randrange(len(open_attempts)))
                self.events.append(
                    AuditEvent(random.choice(["commit", "abort"]), 0, "d", "", ended)
                )
        self.pending_count = len(open_attempts) + (stuck_attempt is not None)
        self.read_count = 0

    def call_leader(self, request):
        if isinstance(request, GetAuditHead):
            return AuditHead(len(self.events), b"", {}, None, self.pending_count)
        sequences = range(max(request.start, 1), len(self.events) + 1)[:50]
        self.read_count += len(sequences)
        return [(sequence, b"", encode(self.events[sequence - 1])) for sequence in sequences]


@pytest.mark.parametrize("stuck_attempt", [None, 3])
@pytest.mark.parametrize("record_count", [1, 5, 5000])
@pytest.mark.parametrize("selection", [AuditFilter(), AuditFilter(None, "ada", ("release",))])
def test_last_records_equal_the_end_of_the_whole_trail(selection, record_count, stuck_attempt):
    for seed in range(4):
        chain = GeneratedChain(seed, stuck_attempt)
        expected = list(filter(selection.matches, read_records(chain)))[-record_count:]
        assert list(read_last_records(chain, selection, record_count)) == expected


def test_last_records_read_only_a_suffix():
    chain = GeneratedChain(1)
    assert len(read_last_records(chain, AuditFilter(), 10)) == 10
    assert chain.read_count < len(chain.events) / 10
