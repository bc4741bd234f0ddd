# A type error at the end of a large request was found last

**Found by** the fault tests. Refusing 1 MiB of conditions took up to 3 s of a worker.

**Cause.** Types and values were checked while each statistic was simplified.

**Fix.** One pass builds every distinct comparison of the request before any filter is simplified. It counts
its steps separately, so the same requests fit the limit on steps as before.

**What cannot be fixed.** The limits on the canonical form can be checked only on that form: a long
filter may simplify to `TRUE`. They are checked after each statistic, so such a refusal costs no more than
the free estimate of a valid request of that size.

**Test.** `test_type_error_is_found_before_any_filter_is_simplified`.
