# A transitional roster became the baseline of a standing approval

## How it showed

In a recorded fault run, one site returned in the change that dropped another. The transitional roster omitted both,
so it needed the steward. The next return then needed every steward again. The coordinator could also have omitted K
more sites of the smaller roster with no approval.

## Cause

`PinRoster` did not record why a roster was approved, so each manual approval replaced `Policy.approved_roster_id`.

## Fix

`PinTransitionalRoster` leaves that setting, and does not count as newer than the roster whose version it shares.
The coordinator declares which rosters are transitional, so the approval's digest covers that too.

## Test

`tests/faults/test_transitional_approval.py`.
