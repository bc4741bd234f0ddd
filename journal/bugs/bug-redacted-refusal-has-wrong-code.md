# Another analyst's refusal had the code of a different cause

**Found by** the fault checker, in a run on real processes.

**How it showed.** One site refused for a block or a missing purpose, and another for a retired snapshot. Other
readers of that id got `snapshot_retired` with no sites, and a text that called the reason personal.

**Cause.** The redaction replaced the text and the sites of the combined refusal, but not its code. The record holds
only the redacted responses, so this is from reading.

**Fix.** A redacted refusal has the code `site_policy` or `quota_exceeded`. The checker requires a block or a purpose
rule as its cause.

**Test.** `test_redacted_refusal_does_not_keep_the_code_of_another_sites_cause`.
