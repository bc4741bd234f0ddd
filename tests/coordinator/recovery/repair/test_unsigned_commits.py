"""A cheating coordinator's commit has no decision, so a rollback loses the order of the payers."""

from stickystats.protocol import messages
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.repair import create_analysts, finish_repair, get_quota_charges
from tests.support.rollbacks import RestorableCoordinator

SHARED, OWN = PROBE_QUERIES[:2]  # Each costs epsilon 0.1.


def collect_votes(coordinator, analyst, queries):
    """Admit a request, and return its attempt and each site's yes vote, which is not delivered."""
    with coordinator.withhold_calls(messages.Prepare, *SITE_NAMES) as calls:
        release_id = coordinator.submit(create_admit_command(analyst, queries)).release_id
    for site, call in calls:
        site.receive(call)
    votes = [(site.name, reply) for site, _ in calls for reply in site.take_replies()]
    return coordinator.machine.get_release(release_id).attempt, votes


def deliver_votes(coordinator, votes):
    for name, reply in votes:
        coordinator.receive(name, reply)
    coordinator.exchange_messages()


def run_history(is_ada_first):
    """Return the quota charges before and after a rollback."""
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "1", "ada", "ben")
    with coordinator.roll_back_on_exit():
        _, ada_votes = collect_votes(coordinator, "ada", [SHARED, OWN])
        ben_attempt, ben_votes = collect_votes(coordinator, "ben", [SHARED])
        for site in coordinator.sites.values():
            site.send_calls(messages.Commit(DATASET, (ben_attempt,)))
        for votes in (ada_votes, ben_votes) if is_ada_first else (ben_votes, ada_votes):
            deliver_votes(coordinator, votes)
        lost_charges = get_quota_charges(coordinator, "ada", "ben")
    finish_repair(coordinator)
    coordinator.assert_charged_everywhere("0.2")
    return lost_charges, get_quota_charges(coordinator, "ada", "ben")


def test_limit_unsigned_commit_sorts_before_every_decision():
    assert run_history(is_ada_first=True) == (["0.2", "0"], ["0.1", "0.1"])
    assert run_history(is_ada_first=False) == (["0.1", "0.1"], ["0.1", "0.1"])
