# A rotation during a request left a draw unrestricted

**Found by** an independent tester (a model): 7 of 72 concurrent requests.

**Symptom.** With three schema versions, a site rotated from the first to the second. After a fourth version, it drew and
charged some filters again on that snapshot.

**Cause.** The worker had computed restricted ids for the first schema alone. The admission compared only the newest
schema, and used the unrestricted id for a schema that the command lacked.

**Fix.** An `Admit` lists the older schemas that it was built for. It is stale if the network snapshot has another, and
the API builds it again. No released version was affected.

**Test.** `test_rotation_to_another_older_schema_makes_a_command_stale`.
