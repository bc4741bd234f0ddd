"""Users who sign in and out at any replica, and check their sessions at another."""

from itertools import count

from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.model import Refused
from tests.simulation.api import confirm_command, read_state
from tests.simulation.scheduler import require
from tests.support.sign_on import SETTINGS, build_sign_in

USER_COUNT = 3
SESSION_INTERVAL_MS = 30


def start_users(world):
    for index in range(USER_COUNT):
        world.scheduler.start_task(_run_user(world, f"user-{index}"))


def _run_user(world, name):
    closed_hashes = []  # Those whose sign-out was confirmed.
    for index in count():
        if not world.is_faulty:
            return
        yield world.random.expovariate(1 / SESSION_INTERVAL_MS)
        unique_id = f"{name} {index}".encode()
        if (before := (yield from _read_session(world, unique_id))) is None:
            continue
        if (settings := before.settings) is None:
            settings = replace(SETTINGS, settings_id=unique_id)
            yield from confirm_command(world, commands.ConfigureSignOn(settings))
            continue
        sign_in = build_sign_in(unique_id, name, name, settings_id=settings.settings_id)
        if not (yield from confirm_command(world, sign_in)):
            continue
        after = yield from _read_session(world, unique_id)
        if after is not None and after.context == before.context:
            require(after.analyst == name, f"a confirmed session of {name} is unknown")
            world.counters["session accepted"] += 1
        if (yield from confirm_command(world, commands.CloseSession(unique_id))):
            closed_hashes.append(unique_id)
        if closed_hashes:
            view = yield from _read_session(world, world.random.choice(closed_hashes))
            require(not (view and view.analyst), f"a closed session of {name} is accepted")
            world.counters["closed session refused"] += view is not None


class _SessionView:
    def __init__(self, world, machine, session_hash):
        self.settings = machine.state.sign_on
        # A change of any of these can end every session.
        self.context = (self.settings, machine.state.fence_id, world.coordinator.rollback_count)
        try:
            self.analyst = machine.registry.analysts.check_token(session_hash, 0)
        except Refused:
            self.analyst = None


def _read_session(world, session_hash):
    return read_state(world, lambda machine: _SessionView(world, machine, session_hash))
