# Many silent sites hid a cut path to another site

**Found by** a reviewer (a model), from reading.

**How it showed.** In virtual time, with 48 sites that were connected but silent, a leader whose path to or from a
further site was cut was never replaced. The guess that 32 *disconnected* sites suffice did not reproduce with 48,
since their watches expire.

**Cause.** The coordinator's leader watches at most 16 sites, and each resent call extended a silent site's watch.

**Fix.** Late sites queue for a watch, and none is extended while another site waits.

**Test.** `test_cut_path_is_found_while_many_other_sites_are_silent`. It was not run on real processes.

**Cost.** Each 16 silent sites delay the detection by 1.5 s.
