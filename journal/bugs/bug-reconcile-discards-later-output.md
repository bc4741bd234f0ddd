# An error at one site discarded the later sites' reconciliation reports

Found by an independent tester (a model). With one site's `admin.key` missing, `cluster reconcile` printed nothing for the later sites, although they had run,
with `--repair` too.

**Cause.** Only an `RpcError` counted as one site's failure. Any other exception ended the loop that prints the workers' captured output.

**Fix.** Every error is reported as that site's "not compared" line. An unexpected one is also raised, after `run_concurrently` has printed every call's output,
including what the failed call printed. The older test of that function expected the lost output, and now expects all of it.

**Tests.** `test_reconcile_reports_every_site_if_one_lacks_its_admin_key`, `test_exception_of_a_call_follows_the_output_of_every_call`
