# A double tap skipped the console's confirmation

**Found by** an independent tester (a model). At 390 px, Spend opened under the finger, and the second
tap spent 63% of a quota.

**Cause.** A dialog accepted clicks as soon as it opened.

**Fix.** Every dialog ignores the pointer until 700 ms have passed without a click.

**Test.** `tests/console/test_spending.py`, in Chromium and Firefox:
`test_click_directly_after_the_confirmation_opens_is_ignored`.

**Cost.** That delay. The keyboard has none.
