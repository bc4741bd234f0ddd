# A store whose format number changed from 4 to 3 was never repaired

**Found by** an independent tester (a model).

**How it showed.** The replica stayed `recovering`, and had fetched the store 262 times when the
test ended.

**Cause.** The migration found the damage. The installation verified only the checksums, which do
not cover the number, and discarded each fetched copy.

**Fix.** A store in which the latest migration found damage is replaced by a fetch or an upload.

**Test.** `test_store_with_a_damaged_format_number_is_replaced` in `tests/site/test_stores.py`.

**Cost and limits.** None.
