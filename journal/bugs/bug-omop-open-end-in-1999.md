# The OMOP recipe read the open end `31-DEC-99` as 1999

**Found by** a developer (a model), as a limit of [an earlier fix](bug-omop-reversed-period.md).

**Symptom.** A period from `01-JAN-95` to `31-DEC-99` lost every event after 1999, without a message.

**Cause.** The recipe questioned the century only of an end that precedes its start.

**Fix.** `check_open_end` stops the load if a period or an event ends on the last day of 1999, and its year has two digits.

**Test.** `test_possible_open_end_after_a_start_before_2000_is_refused` in `tests/client/test_omop_observation.py`.

**Cost.** An export with a real end on that day needs four-digit years. One more scan of `observation_period`.
