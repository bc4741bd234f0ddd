"""A backup can hold the reservation of an attempt that was refused before the rollback."""

from stickystats.site.state import commands
from tests.simulation.direct import HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES


def test_restore_refunds_a_closed_attempt_above_an_open_one():
    site = HonestSite("site-a")
    for number, query in enumerate(PROBE_QUERIES[:2], 1):
        site.send_calls(create_prepare(number, [query]))
    position = site.application.machine.audit.get_position()
    site.submit(
        commands.Resume(position, {}, closed_ranges={DATASET: ((2, 2),)}, superseded_attempts=())
    )
    assert site.get_account() == ("0", "0.1")


def test_restore_keeps_the_vote_that_a_successor_inherits():
    site, query = HonestSite("site-a"), PROBE_QUERIES[0]
    site.send_calls(create_prepare(1, [query]))
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))
    position = site.application.machine.audit.get_position()
    site.submit(
        commands.Resume(position, {}, closed_ranges={DATASET: ((1, 1),)}, superseded_attempts=(1,))
    )
    [vote] = site.send_calls(create_prepare(2, [query], supersedes=(1,)))
    assert vote.refusal is None
