# `site account` could not add a forgotten snapshot id

**Found by** a reviewer (a model).

**Symptom.** A second `site account` with another `--lost-snapshot` failed with "no lost time to account for".
`site retire` refuses an unknown id, so the forgotten id could still be bound to other rows.

**Cause.** One flag guarded both the subtraction, which must happen once, and the retirements, which are idempotent.

**Fix.** At a site that has lost time, a repeat retires further ids and leaves the total unchanged, and says so.
The command also names each given id that is already bound, which it used to skip silently.

**Test.** `test_budget_is_not_spent_twice_after_both_sides_are_restored` in `tests/recovery/test_site_backups.py`.

**Cost.** One more read of the site's state. No released version logged this command, so no old log replays differently.
