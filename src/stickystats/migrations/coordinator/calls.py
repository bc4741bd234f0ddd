"""Applies a client's call at most once, although its copies reach several replicas at any time."""

from collections.abc import Callable

import msgspec

from stickystats.consensus.interface import Records
from stickystats.migrations.coordinator.admission.command_checks import RETRYABLE_CODES
from stickystats.migrations.coordinator.commands import Call, Command, CreateAnalyst, SetToken
from stickystats.migrations.coordinator.model import CoordinatorState, Outcome
from stickystats.migrations.protocol.messages import Message, Refusal, encode

CALL_PREFIX = b"W"


class _AppliedCall(Message, frozen=True):
    copy_number: int
    release_id: bytes
    refusal: Refusal | None
    token_hash: bytes | None


def apply_call(
    state: CoordinatorState,
    records: Records,
    call: Call,
    command: Command,
    apply_command: Callable[[Command], Outcome],
    is_aborted: Callable[[bytes], bool] = lambda _: False,
) -> Outcome:
    """Return the outcome of the first applied copy of `call`, unless its release `is_aborted`."""
    token_command = _get_token_command(command)
    token_hash = token_command.token_hash if token_command else None
    record = records.get(CALL_PREFIX + call.call_id)
    applied = None if record is None else msgspec.msgpack.decode(record, type=_AppliedCall)
    if applied is not None and not is_aborted(applied.release_id):
        if token_command is None or applied.refusal or applied.token_hash == token_hash:
            return Outcome(applied.release_id, applied.refusal)
        # Each copy has generated another token, and the caller can receive only the last copy's.
        is_replaced = state.analysts[token_command.name].token_hash != applied.token_hash
        if call.copy_number <= applied.copy_number or is_replaced:
            detail = "this call has already issued a token; replace the token again"
            return Outcome(refusal=Refusal("invalid_request", detail))
        command = token_command
    outcome = apply_command(command)
    if outcome.refusal is None or outcome.refusal.code not in RETRYABLE_CODES:
        applied = _AppliedCall(call.copy_number, outcome.release_id, outcome.refusal, token_hash)
        records.put(CALL_PREFIX + call.call_id, encode(applied))
    return outcome


def refuse_call(records: Records, call_id: bytes, refusal: Refusal) -> None:
    """Make `refusal` the outcome of every further copy of the call."""
    records.put(CALL_PREFIX + call_id, encode(_AppliedCall(0, b"", refusal, None)))


def _get_token_command(command: Command) -> SetToken | None:
    if isinstance(command, CreateAnalyst):
        return SetToken(command.name, command.token_hash, command.token_expires_ms)
    return command if isinstance(command, SetToken) else None
