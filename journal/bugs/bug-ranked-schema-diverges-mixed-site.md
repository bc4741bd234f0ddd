# A schema with a `sort_rank` made a site's replicas diverge during its upgrade

**Found by.** An independent tester (a model).

**Symptom.** A site of 0.7.0 was outside the roster when an extension got a rank. Its steward approved that schema with the
command of 0.8.0, after upgrading one or two replicas. The minority diverged, or the site stopped as rolled back.

**Cause.** Replicas of 0.7.0 refuse the unknown field, and those of 0.8.0 apply it. The guard for mixed groups saw only
the commands' own added fields, and a schema is opaque bytes there.

**Fix.** `convert_command` refuses such a schema below protocol version 8. The command now passes everything through it, since the
leader may have 0.7.0. Refusing in the state machine instead would need the exact text of 0.7.0, because a call's outcome is replicated.
The tester's script now stops earlier, since the coordinator also refuses to add a site of 0.7.0 to a dataset with such a schema.

**Test.** `tests/coordinator/commit/test_version_8.py`, `test_schema_with_a_sort_rank_is_not_sent_to_a_site_of_version_7`.

**Cost.** Two more calls to the site for each steward's change.
