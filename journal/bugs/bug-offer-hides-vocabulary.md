# `site offers` did not show a new vocabulary

**Found by** an independent tester (a model), on a running network.

**How it showed.** A schema version that only replaced the vocabulary was shown without any change, also with `--json`.

**Cause.** The offer compared a fixed list of settings. Reading it showed two more omissions. It compared only the last of several
versions, although the approval accepts each. And it took a category's new values from the end of the list, although a site accepts
them in any order: for `[a, b]` to `[c, a, b]` it showed `b` as new.

**Fix.** The offer compares every field of the encoded schema, for each version with its predecessor. `--json` keeps `schema`, the
total change, and gains `schema_versions`.

**Test.** `tests/cli/test_offers.py`, which has a case for each of the schema's settings, and fails for a new one without a value.
