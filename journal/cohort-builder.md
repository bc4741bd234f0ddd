# The cohort builder and named cohorts

The console was a SQL box, so a clinician who knew no codes could not use it. These decisions were made by argument; only
the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a design translated? | In Python, at the coordinator. One function gives a criterion's expression and its English. | In the browser. The commands could then not save a design, and the API would store a sentence that nothing ties to its definitions. |
| Where are rates and life tables derived? | At the coordinator, with `client.Release`. `client` moved one layer down for that. | A JavaScript copy of Fieller's, Greenwood's and Mantel and Haenszel's formulas, with shared vectors. The console already gets its intervals from the coordinator, so a copy would add no assurance. |
| Which answers are on display? | Those of the release that the current design's estimate names as saved. The page stores none. | Keeping the last answers with a "stale" mark, which leaves one design's numbers beside another's words. |
| How are groups compared? | One criterion splits the cohort into A and the rest. | A group per entry concept. Concepts overlap (NSAIDs and coxibs), so their order would decide a patient's group unseen. |
| Where are named items stored? | In the replicated records, which state transfer and backups already copy. | In the state, which every checkpoint rewrites whole. |
| Who adds a version to a name? | Its first author, or an administrator. | Anyone, who could then change what another analyst's program selects. |
| How does a request use a name? | The replica substitutes the content before it parses, on a copy of the call. The Python client substitutes it once by itself, so its retries keep their version. | A name in the canonical form, which would give one statistic two identities and two charges. Both caches of parsed bodies are keyed by the body's digest, so a body with a name must stay out of them. |

## Details that a first draft had wrong

- The tutorial's life table puts an outcome on day 730 into the last bin, which no curve reaches. The builder bins the days
  *without* the outcome instead, so the curve at day N includes day N, and agrees with the incidence table's cases.
- When nearly everyone had the outcome in the first bin, the survivors could be noise alone. The curve then kept its previous
  upper bound, 100%, and the chart's axis ran from 99% to 100%: the opposite of the truth. Such a bin now multiplies the bound
  by the most that its noisy counts allow, for Python too, and the axis spans the bands.
- A rate whose person-years could be zero was shown as "66,383.9, no bounds", against a true 25,837. It now has no estimate.
- Changing the type of record deleted its concepts, and arrow keys make that change in passing. They are now kept per type.
- Bins of 90 days gave points at 360 and 630, and none at one year. Widths are now fractions of 365.
- In the demo's data the crude rate ratio is about 0.95 and the true one 0.5. A table with only the first would mislead, so a
  comparison also buys the ratio adjusted for age. That is a second statistic: one statistic with an age axis would have 5
  more cells of noise in each crude rate.

## Checks

`tests/integration/test_cohort_designs.py` compares each kind of criterion, and each analysis, with SQL on the source rows,
without noise. For 553 definitions of OHDSI's PhenotypeLibrary, with an outcome and a comparison added, all five analyses
had a canonical form and every design fitted the size limit. That run used a vocabulary without descendants, and no data.

On the demo's 300,000 patients, 200 releases of one incidence analysis at the default cost were compared with one at 3,000
times that cost. Each of its 10 intervals covered that answer 190 to 199 times.
