"""Adopts a `SigningKey`, and tracks the sites whose signatures may lack its MAC."""

from stickystats.coordinator.recovery.positions import LogPositions
from stickystats.coordinator.state.commands import AdoptSigningKey
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.signing_key import SigningKey


def adopt_signing_key(
    state: CoordinatorState, positions: LogPositions, entry: AdoptSigningKey
) -> None:
    if state.signing_key is None:
        state.signing_key = SigningKey(entry.secret, state.last_attempt, list(state.sites))
        remove_recovered_sites(state)
        positions.start_segment(b"")


def remove_recovered_sites(state: CoordinatorState) -> None:
    if (key := state.signing_key) is not None and key.unrecovered_sites:
        key.unrecovered_sites = sorted(state.select_suspended_sites(key.unrecovered_sites))
