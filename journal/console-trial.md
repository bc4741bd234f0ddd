# A trial of the console without docs or codes

The tester was a model that wrote none of the console. It acted as a clinician on the demo's `clinical` dataset (3 sites,
300,000 patients), from screenshots and the accessibility tree of headless Chromium. It read no docs and no source until it had
completed A and B. No person has tried the console.

| Study | Design | Cohort in the source | Count shown, at ±240 |
|---|---|---|---|
| A, by pointer | First coxib, 365 days of observation, no earlier gastrointestinal bleeding; outcome: bleeding | 96,275 | 96,423 |
| B, by keyboard | Type 2 diabetes with HbA1c above 8; outcome: metformin | 6,240 | 6,108 |
| C, added for the check | The earliest coxib that passes two windowed steps, one with a count; an outcome with an excluded concept; two groups | 95,300 | |

A and B were completed unaided, and nothing was spent unexpectedly. Empty, negative and fractional numbers, a reversed window
and six wrong import files were refused with a message; an empty observation period means 0. Markup in a title stayed text.
Saving was added during the trial, so it was tried after the docs were read.

## Findings

| Finding | Result |
|---|---|
| In B nearly everyone has the outcome on day 14. The survival table said "Too few patients" throughout, on an axis from 99% to 100%. | Fixed: it gives an upper limit and a range for the median. |
| A rate of 66,384 was shown for person-years whose interval included 0. The truth is 25,837. | Fixed |
| "Above 8" had to be entered as "at least 8.1". | Fixed: strict limits |
| Changing the type of record deleted the selected concepts. | Fixed |
| "COX-2" was offered as a code, and "GI bleed" found nothing. | Fixed |
| The wording omitted the baseline characteristics. ATLAS import was offered on a dataset that cannot take it. | Fixed |
| The catalogue could not find a study by its title. | Fixed: it lists matching saved cohorts. |
| `analyst revoke` with the provider's spelling of a name said only that there was no such analyst. | Fixed: it names the account. |
| A builder's release appears in the catalogue and on its own page as `Count by condition1 and value1`, with its definitions. An unsaved study is hard to recognise. | Open |
| The life table assumes evenly spread exits. At ±1, B shows 0.9% (0.6% to 1.2%) on day 61, where Kaplan-Meier gives 0%. | Open; the table states the assumption. |
| In the demo nobody bleeds before a first coxib, so A's exclusion removes nobody. | Open; C covers an exclusion. |

## Figures against the source

The truth came from DuckDB SQL on the Parquet files, written from the console's sentences, with Kaplan-Meier for survival. The
network had the demo's data and a budget of rho 100,000. Each row covers the five analyses of A, B and C, except the
age-adjusted rate ratio and the numbers still followed, which were not checked.

| Run | Margins | Intervals that contain the truth |
|---|---|---|
| Chromium | 240, 60, 15, 1 | 543 of 555 |
| Firefox | 120, 30, 2 | 271 of 278 |
| Chromium, after the fixes | 240, 30, 1 | 407 of 417 |
| Chromium, pooled output | 100 | 133 of 139 |

The intervals of one table are correlated. Those of rates and survival also cover sampling error, and shares are rounded
outwards, so coverage above 95% is expected. With rho 102 or 1,000, 10 of 10 counts through the commands and Python equalled the
source: 6 of a saved cohort by name, and 4 of windowed definitions.

One false alarm: a count of 2,603 for 6,240. The stores had been published before a change of the event store's format within
0.7.0, and the later code read them without an error. Freshly published stores gave exact counts.

## Single sign-on

These matched the docs against `oidc-provider`, in Chromium and Firefox, with `stickystats login` beside each: the roles, a user
with no mapped group, a denial, a demotion, a revocation, the expiry of an 18 s session, and a new login after signing out. The
draft survived a new sign-in. Six other spellings of a name were refused, and a steward's block covered another spelling and a
rename. Names that differ in a separator, such as `zoe li` and `zoe_li`, are different accounts.
