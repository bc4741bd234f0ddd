# The Network page showed wrong states

**Found by** an independent tester (a model). A block was not shown, a drifted site was "Up", and a
missing snapshot was blamed on missing approvals.

**Cause.** The page ignored `blocked_analysts`, and the API reported neither drift nor what a dataset
waits for.

**Fix.** A site's status lists its drifted datasets. `GET /v1/datasets` has `sites[].is_drifted` and
`unavailable_reason`.

**Test.** `tests/console/test_pages.py`, in Chromium and Firefox: `test_network_shows_a_block_and_drift`.
Also `test_new_dataset_breaks_no_page_and_charges_no_other_dataset`.

**Cost.** Analysts can read a site's drift without a request. Its free refusals already told them.
