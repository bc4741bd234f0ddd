# Code patterns that match nobody

`has_code(diagnoses, 'E10-E14')`, `'E11.x'`, `'NaN'` and `'e11.9'` were charged for an answer near 0. Each
is now refused before any budget is spent, with the spelling to use. The check reads only the schema and
the request.

| Option | Decision |
|---|---|
| Expand ranges and placeholders in the canonical form | Rejected. It changes the identity of a statistic on a column where such text is a real code. |
| Match without regard to case or points at the sites | Rejected. An existing identity would get another meaning. |
| Refuse a code that no site has | Rejected. The refusal would disclose a site's vocabulary. |
| Refuse by shape, unless the column's `pattern` allows the text | Chosen. The load applies the same rules, so new data has no code that a query cannot name. |

A prefix is now checked against the column's `pattern` too. RE2 has no partial match, so each atom `a` of the
pattern is rewritten to `(?:a|\z)`.

## Points

A request alone cannot show whether a column without normalization or a pattern holds `E11.9` or `E119`.

- A query with the point finds nothing in data without it. The load therefore refuses a column of mostly
  ICD codes without points until the schema declares the spelling. A snapshot that was published earlier is
  not checked again.
- A query without the point finds nothing in data with it. **This remains accepted.** A refusal would break
  correct queries on those earlier snapshots, and on HCPCS or local codes of the same shape. A `pattern`,
  which a schema extension can add, makes it a refusal.

A permissive `pattern` that matches `E11.X` or `E10-E14` also makes them valid codes.

## Checks

- Over 240,000 combinations of a column declaration and a pattern from the synthetic vocabulary, the
  canonical forms equal those of 0.4.0.
- 200,000 random patterns raised no exception other than a refusal.
- The first version made the check of 2,000 codes about 28% slower in CPU time, on a shared machine. One
  expression that accepts plain codes before the other rules run removed that cost.
