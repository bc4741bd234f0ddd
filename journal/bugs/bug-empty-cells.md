# Cells that must be empty were charged without a confirmation

**Found by** an independent tester (a model). Cases `age<18` then `age<10`, a case outside the filter,
and age edges `200, 300` had no warning.

**Cause.** Each condition was checked alone.

**Fix.** `query/empty_cells.py` simplifies each case together with the filter, the edges and the
negations of earlier cases, and each axis of edges with the filter. No definition changes.

**Test.** `tests/query/test_empty_cells.py`, and `test_cells_that_must_be_empty_need_a_confirmation` in
both browsers.

**Cost.** Up to a million more steps per estimate, after which the search stops. It finds only what the
simplifier can prove.

Single empty bins get no warning: they add no cost, and the suggested edges have them under most filters.
