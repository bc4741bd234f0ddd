# Declaring code systems changed `first` of a union

Found by an independent tester (a model). After an extension declared `icd10` and `atc` for two columns named `code`,
`first(union(diagnoses, drugs)).is_inpatient` went from 200 to 0 on equal rows.

**Cause.** A union keeps a column only if its tables declare it alike. It lost `code`, which had ordered events with equal dates.

**Fix.** From rules version 3, the coordinator refuses an extension by which any two tables' union gains or loses a column that precedes another.
A pattern still validates such a column. The tester's script now stops at the refusal.

**Rejected.** Ignoring a validating system in a union. A restored site would compute other values for snapshots whose schema 0.7.0 extended.

**Test.** `test_declaration_keeps_the_order_of_a_union`
