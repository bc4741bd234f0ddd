# An alias list in `--sql` named the wrong columns

**Found by** an independent tester (a model).

**Symptom.** Over `id,dose,dose,weight,height`, `AS u(id, dose, b, weight)` loaded the height as the weight.

**Cause.** Unless it [numbered a repeated header](bug-sql-repeated-header.md), staging merged its columns, which shifted
the later ones. It also omitted `Dose` beside `dose`, so `DISTINCT *` ignored that column. The refusal for an unnamed column
missed an alias list on a view, a qualified name, a macro or a chain of CTEs.

**Fix.** In a query with an alias list or `#2`, each merged or omitted column keeps its index as a placeholder, whose use is
refused. The search for alias lists follows subqueries and definitions.

**Test.** `test_column_index_counts_headers_that_share_a_name` and its neighbours in `tests/store/test_sql_exports.py`.

**Cost.** `DISTINCT *` over `dose,Dose` is refused. A query that relied on the miscount gives other rows, so it must be
rewritten to publish its bound snapshot id again. A plan has no alias lists, so the search still reads tokens.
