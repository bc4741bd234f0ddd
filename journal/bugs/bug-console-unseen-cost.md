# The console spent 100 times the cost on display

**Found by** an independent tester (a model). Enter directly after typing a margin spent rho 0.063 while
the card showed 0.00063.

**Cause.** An edit set the editor's estimate to null but left it on screen, and a null estimate skipped
the comparison.

**Fix.** The editor keeps the estimate for as long as it is on display. Any higher cost needs a
confirmation; with no estimate on display, any cost does. A retry compares the cost again, and all its
copies share one `Call-Id`.

**Test.** `tests/console/test_spending.py`, in Chromium and Firefox:
`test_cost_above_the_one_on_display_needs_a_confirmation`,
`test_retries_of_a_request_are_copies_of_one_call`.

**Cost.** One more dialog for a fast typist.
