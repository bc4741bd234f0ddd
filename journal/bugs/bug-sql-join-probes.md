# A `--sql` join of two formats passed through `upper`, and a crosswalk was refused

**This fix failed and was reverted, so both bugs are open.** Its commits are e347a73c and 1f689dac; the last section has the reasons.

**Found by** independent testers (models), as the limits of [two](bug-sql-join-through-expression.md) [fixes](bug-mapped-join-is-refused.md).

**Symptom.** `ON upper(patient) = mrn` joined `001` with `1` and loaded zeros, as did a macro, `COLUMNS`, `PIVOT`, `INSERT` and `UPDATE`.
`ON mrn = coalesce(new_id, patient)` was refused, although every legacy identifier was mapped.

**Cause.** The check read the syntax. Whether an expression converts a format, or a branch is ever taken, depends on the values.

**Attempt.** `sql/join_probes.py` runs the query, in a transaction that it rolls back, if it reads identifiers of several formats. A probe respells one
format as another, pairing `001` with `1`, and the rest in order. Its control appends `!` to the new spellings. If a column of the result equals
the control's, but not the probe's, then the query compares the two formats and nothing matched. A traced comparison of two formats is accepted
only if one format reaches both sides, and the probe changes nothing.

**Rejected.**

| Option | Why |
|---|---|
| DuckDB's row counts per operator | A `LEFT JOIN` returns its rows whether they match or not. |
| The probe without its control | It refuses `patient[3:] = mrn`, which the respelling breaks. |
| Pairing only similar identifiers, as in the first version | It missed a join of hashes with numbers. |
| Deleting the tracer | It also refuses a plain join in a query whose result is not deterministic. |

**Left.** A join that the tracer misses still passes if every affected column is not deterministic, or also depends on a join that converts the same
format, since the control then differs too (`test_join_beside_a_converted_one_is_refused`, an expected failure). A join of two unions of systems is still refused.

**Test.** `test_join_of_two_formats_is_refused_whatever_its_syntax`, `test_query_can_map_the_format_with_a_crosswalk` and
`test_crosswalk_that_omits_an_identifier_is_refused`, with DuckDB 1.5.6 and 2.0.1. Under 1.5.6 the first version missed `PIVOT`, which
changes a locked setting if it is parsed within a transaction.

**Cost.** One more match of every identifier, and no run of the query if the inputs have one format. Otherwise up to one run per format, and three per ordered pair that it reads.
On a heavily loaded machine, one validation each of 300,000 persons and 3 million visits took 3.5 s instead of 2.8 s if the query read one of three formats.
With 6 million results, joined by a second format, it took 19.3 s instead of 4.5 s. A `pattern` exempts a column.

## Why it was reverted

An independent tester (a model) found four regressions:

| Regression | Cause |
|---|---|
| A crosswalk that omitted 200 of 400 legacy ids loaded, and those patients counted nothing. | The probe paired `L00007` with the *encounter* id `7`, so it added no match, and the traced comparison was waived. |
| 2 million persons with 10 million encounters ran out of memory at the default limit. With 4 GiB they took 110 s of CPU time and 2,357 MiB, against 29 s and 1,246 MiB. | Each probe respelled every encounter id. |
| A correct join of seven-digit ids was refused if only one side had a leading zero. | Formats were inferred per column, and pairing unrelated ids by rank adds matches. |
| A query with `USE` failed. | A rollback does not restore the search path. |

The wrong guess was that "the probe adds no match" shows that a join is complete, and that "it adds one" shows a mistake. Both depend on an
invented pairing of identifiers, so repairing these four cases would not make either true. Refusing every untraced comparison in a query
that reads two formats was not built: the tracer cannot tell which columns a macro or an `INSERT` compares, and most exports have two formats.

`tests/ingest/sql/test_sql_joins.py` keeps the first, third and fourth case. The two original tests are expected to fail again.
