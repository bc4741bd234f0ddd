# A held Enter key bypassed the confirmation

**Found by.** An independent tester (a model).

**Symptom.** With rho 0.0002 on display, an edited margin and an Enter key held for 0.6 s spent 0.02, in both browsers.

**Cause.** The first auto-repeat activated Cancel in the confirmation. The focus returned to the field, and the next
one submitted the form, whose higher cost was by then on display.

**Fix.** `main.js` cancels every auto-repeat of Enter outside a text area.

**Test.** `test_auto_repeat_of_enter_neither_closes_the_confirmation_nor_submits`.

**Cost.** None. Giving Cancel the focus had been assumed to suffice.
