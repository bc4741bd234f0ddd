"""Authors of named cohorts and of the default margin. Each reads its writes at any replica."""

from functools import partial
from itertools import count

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.model import Refused
from stickystats.coordinator.state.registry.default_margin import get_default_margin
from tests.simulation.analysts import ANALYST_NAMES
from tests.simulation.api import confirm_command, read_state
from tests.simulation.fixtures import DATASET
from tests.simulation.scheduler import require

WRITE_INTERVAL_MS = 100


def start_authors(world):
    for analyst in ANALYST_NAMES:
        world.scheduler.start_task(_save_cohorts(world, analyst))
    world.scheduler.start_task(_set_default_margins(world))


def _write_and_read(world, command, read_machine):
    """Return what a replica has after `command`, or `None` if that need not include it."""
    yield world.random.expovariate(1 / WRITE_INTERVAL_MS)
    rollback_count = world.coordinator.rollback_count
    is_confirmed = yield from confirm_command(world, command)
    result = yield from read_state(world, read_machine)
    return result if is_confirmed and rollback_count == world.coordinator.rollback_count else None


def _read_contents(name, machine):
    """Return the content of each version, oldest first."""
    library = machine.library
    try:
        return list(map(library.get_content, library.list_versions("cohort", name)))[::-1]
    except Refused:
        return []


def _save_cohorts(world, analyst):
    saved_contents = {}  # By rollback count: the versions of the latest read.
    for index in count():
        if not world.is_faulty:
            return
        content = b'{"where": "age >= %d"}' % index
        command = commands.SaveItem("cohort", analyst, analyst, "", DATASET, "", content)
        contents = yield from _write_and_read(world, command, partial(_read_contents, analyst))
        if contents is not None:
            require(content in contents, f"P2: a confirmed cohort of {analyst} is lost")
            require(len(set(contents)) == len(contents), f"P2: {analyst} saved a cohort twice")
            earlier = saved_contents.get(world.coordinator.rollback_count, [])
            require(contents[: len(earlier)] == earlier, f"P2: a cohort of {analyst} has changed")
            saved_contents[world.coordinator.rollback_count] = contents
            world.counters["cohort saved"] += 1


def _set_default_margins(world):
    unconfirmed_margins = set()  # Each can take effect later.
    for margin in count(10):
        if not world.is_faulty:
            return
        command = commands.SetDefaultMargin(DATASET, margin)
        result = yield from _write_and_read(
            world, command, lambda machine: get_default_margin(machine, DATASET)
        )
        if result is None:
            unconfirmed_margins.add(margin)
        else:
            is_current = result.margin in {margin, *unconfirmed_margins}
            require(is_current, f"P2: the default margin is {result.margin}, expected {margin}")
            world.counters["default margin set"] += 1
