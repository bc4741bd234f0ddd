# The OMOP recipe counted gaps as observation

**Found by** the comparison with Circe in [phenotype-count.md](../phenotype-count.md), and reproduced by an
independent tester (a model).

**Symptom.** The filter for new users selected 20 persons for 10. Most translated cohorts were too large.

**Cause.** `persons.sql` read only the start of each person's first observation period.

**Fix.** An event counts only inside a period. `early_*` now lists a code if the first event under that code,
observed or not, lacks 365 days in its period. With one period that covers every event, the rows are as before.

Some definitions cannot be exact with gaps: the first event of several codes, or two events in one period.
`phenotypes.py` refuses those unless the schema declares `observation_continuity`, whose only value makes a
load refuse an export with a gap. Always refusing such exports was rejected, since gaps are valid data.

**Tests.** `tests/client/test_omop_observation.py`. Circe's SQL (duckcdm 0.4.7) was also run once on 120 random
persons and 32 constructed definitions of diagnoses, visits and measurements. With continuous observation,
all 32 were equal. With up to three periods, the 14 accepted ones were equal, and 18 were refused.

**Cost.** The estimate of 67% holds only with that column. The transcribed samples were not at hand, so the share
without it is unknown. `observation_period` needs its end date. On the public sample, which has no periods, the
fingerprint is unchanged, and `validate_sources` takes 50 to 59 s of CPU time instead of 49 to 50 s (three runs each).
