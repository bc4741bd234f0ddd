# A site of 0.7.0 was offered a schema that it cannot decode

**Found by** an independent tester (a model), in unreleased code.

**Symptom.** After an extension had given an event column a `sort_rank`, a site of 0.7.0 was added. It could not approve the schema, and the
operator was not told why.

**Cause.** Only the extension checked the sites' versions, and only those of the active roster.

**Fix.** A proposal checks each added site, and an extension also checks the proposed roster. The operator's command names the sites that must
upgrade. Version 0.7.0 cannot be given the schema without the rank, since it would then order events differently from the other sites.

**Test.** `test_added_site_must_support_the_ranks_of_the_schema`.

**Cost.** A site must have connected once before it is added to such a dataset, so that its version is known.
