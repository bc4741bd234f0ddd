# `site offers` hid a changed `pattern` or `max_row_codes`

- **Found by** an independent tester (a model).
- **Effect.** A first pattern showed as "gains []", and a limit raised from 50 to 2,000 as no change.
- **Cause.** The command printed only added values, and a `max_row_codes` above the default.
- **Fix.** It compares every field of a column, whatever its name, and always compares `max_row_codes`.
- **Test.** `test_offer_shows_every_change_of_a_schema`. No cost.
