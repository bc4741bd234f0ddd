# The console was blank behind a proxy with its own CSP

**Found by.** An independent tester (a model). No released version had this bug.

**Symptom.** Under the CSP of 0.5.0, which has `trusted-types 'none'`, the page stayed empty.

**Cause.** `api/relay.js` created its Trusted Types policy at import, which threw before `main.js` ran.

**Fix.** The policy is created with the first worker. A page behind a proxy does not fail over, so it needs neither.

**Test.** `test_page_loads_under_a_csp_that_allows_no_trusted_types_policy`, in Chromium and Firefox.

**Cost.** None.
