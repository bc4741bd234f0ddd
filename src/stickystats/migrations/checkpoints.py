"""Reads the state in a checkpoint of any version, for commands that run no replica.

An old state is converted by field name only. That suffices to describe and compare backups, but a
replica must start from the old state, and apply `Migrate`.
"""

from stickystats.coordinator.recovery.suspension import record_rollback
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.migrations.replay import is_frozen_state
from stickystats.protocol.state_format import decode_state, encode_state
from stickystats.site.state.model import SiteState


def read_coordinator_state(encoded: bytes) -> CoordinatorState:
    if not is_frozen_state(encoded):
        return decode_state(encoded, CoordinatorState)
    from stickystats.migrations.coordinator_conversion import read_state

    return read_state(encoded)


def read_site_state(encoded: bytes) -> SiteState:
    if not is_frozen_state(encoded):
        return decode_state(encoded, SiteState)
    from stickystats.migrations.site_conversion import read_state

    return read_state(encoded)


def mark_restored_state(encoded: bytes) -> bytes:
    """Return a coordinator's state with a recorded rollback, under the rules that it has."""
    if is_frozen_state(encoded):
        from stickystats.migrations.coordinator_conversion import mark_frozen_state

        return mark_frozen_state(encoded)
    state = decode_state(encoded, CoordinatorState)
    record_rollback(state)
    return encode_state(state)
