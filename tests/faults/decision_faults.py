"""Faults that stop a site between its votes and its commits, so that releases are left decided.

Each needs two sites without another fault, so a run has them only with `--long-faults`.
"""

import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from tests.faults.injector import Injector, restore_stopped_site, roll_back_coordinator
from tests.faults.stewards import raise_budget
from tests.support.recovery import roll_back_group, save_group

VOTE_DURATION_S = 1.0


def kill_after_votes(injector: Injector, site: str) -> list[str]:
    """Pause another site until `site` is dead. Return the replicas of both."""
    network = injector.network
    with injector.reserve_site() as other_site:
        network.pause_node(*(paused_nodes := network.get_names(other_site)))
        time.sleep(VOTE_DURATION_S)
        network.kill_node(*(killed_nodes := network.get_names(site)))
        network.resume_node(*paused_nodes)
        time.sleep(VOTE_DURATION_S)
    return [*killed_nodes, *paused_nodes]


@contextmanager
def stop_voting_site(
    injector: Injector, site: str, is_dropped: bool, is_rolled_back: bool
) -> Iterator[list[str]]:
    network, operator, steward = injector.network, injector.operator, injector.stewards[site]
    with operator.action_lock, ExitStack() as outage:
        operator.activate_full_roster()
        with steward.action_lock, ExitStack() as cleanup:
            start_s = injector.writer.get_time_s()
            if is_rolled_back:
                for directory in (disks := save_group(network, site)).values():
                    cleanup.callback(shutil.rmtree, directory)
                raise_budget(steward)
                cleanup.enter_context(steward.sample_lock)
            nodes = kill_after_votes(injector, site)
            if is_dropped:
                outage.enter_context(operator.drop_unreachable_site(site))
                time.sleep(injector.outage_duration_s)
            if is_rolled_back:
                roll_back_group(network, disks)
                restore_stopped_site(injector, site, start_s)
            injector.start_group(site)
    yield nodes


@contextmanager
def keep_voting_site_down(injector: Injector) -> Iterator[None]:
    with injector.reserve_site() as site, injector.stewards[site].action_lock:
        start_s, nodes = injector.writer.get_time_s(), kill_after_votes(injector, site)
        yield
        injector.wait_randomly()
        injector.finish_fault("kill_voting_site", site, nodes, start_s)


DECISION_FAULTS: dict[str, Callable] = {
    "drop_voting_site": partial(stop_voting_site, is_dropped=True, is_rolled_back=False),
    "roll_back_voting_site": partial(stop_voting_site, is_dropped=False, is_rolled_back=True),
    "roll_back_dropped_site": partial(stop_voting_site, is_dropped=True, is_rolled_back=True),
    "roll_back_decisions": partial(roll_back_coordinator, other_fault=keep_voting_site_down),
}
