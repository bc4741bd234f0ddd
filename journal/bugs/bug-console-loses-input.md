# A late response took the console's focus, or erased what was typed

**Found by** a run of the console's tests with four workers on three cores and random delays of API responses (the first row), and by
reading every call of `focus` (the others).

| Effect | Cause | Fix |
|---|---|---|
| A token was not entered, and Enter started single sign-on | The empty token field had the focus, which the response of `GET /v1/sign-on` moved to the button. | The focus is set once, after that response, unless the user has chosen a control. |
| The next search text was erased | Adding a saved code set or a source concept cleared and focused the field after its look-up. | It does so before. |
| Enter did not open a saved cohort | The results of the final search text replaced the focused link. | The same link keeps the focus. |

**Cost.** The sign-in page has no focused control for one round trip.

**Tests.** `test_sign_on_settings_do_not_take_the_focus_from_the_token`, `test_saved_set_that_arrives_late_keeps_the_next_search` and
`test_saved_cohort_keeps_the_focus_when_later_results_arrive`. Each fails without its fix.
