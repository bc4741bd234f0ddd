# A histogram was charged again after a drop and a coordinator's repair

**Found by** an independent tester (a model).

**How it showed.** A histogram was pending when the only site with a newer category value was dropped, and so kept its
additional cell. After a restore and repair, its pinned repeat was drawn and charged again.

**Cause.** The fix in `bug-repair-loses-inherited-release.md` varied only the number of sites.

**Fix.** A repeat also looks for a recovered release under up to three newer schema versions that sites outside its roster use.

**Test.** `test_recovered_release_can_have_the_schema_of_a_dropped_site` in `tests/coordinator/test_lost_rosters.py`.

**Cost.** Each such version repeats the extra canonicalizations of a request on that network snapshot.
