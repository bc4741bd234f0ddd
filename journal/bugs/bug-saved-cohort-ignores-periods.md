# A saved cohort ignored later observation periods without a warning

Found by an independent tester (a model). After an extension added periods, a saved design followed patients for 341 person-years, and the same
criteria for 191. The warning about follow-up had disappeared, and the description said that it ends "at cohort exit".

**Cause.** The warning tested the schema instead of the cohort, and every text form was described as having an exit.

**Fix.** A text form that ends on `9999-12-31` has no exit, as in the design that it came from. If the dataset has periods, every analysis of it says so.

**Rejected.** Applying the periods to the saved version. A version's meaning is fixed, and its repeats must stay free.

**Test.** `test_text_form_warns_that_it_ignores_later_observation_periods`
