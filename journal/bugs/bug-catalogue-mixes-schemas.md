# A catalogue search listed releases that contradict its filter

**Found by.** An independent tester (a model).

**Symptom.** If another dataset declared `age` from 65, `age >= 65 AND sex = 'female'` listed
`age < 18 AND sex = 'female'`, in 0.5.0 too. After `other` was added to a category,
`age < 10 AND sex IN ('female', 'male')` listed `age < 10 AND sex = 'other'`.

**Cause.** A canonical form omits what holds for every row of its schema, and every schema's form was compared with
every release.

**Fix.** A form applies only to releases of its own dataset whose schema is not newer.

**Test.** `test_filter_is_not_simplified_by_a_narrower_schema`.

**Cost.** Two lookups per examined record. The index holds no schema versions, so a page can be short. On a snapshot
that inherited releases of an older schema through a drop, that schema's form still applies to every release.
