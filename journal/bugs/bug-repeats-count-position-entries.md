# The repeats benchmark counted the previous phase's entries

`tests/benchmarks/test_network.py` failed now and then with "repeats added 2 entries at sites": one at each site. A site
logs the coordinator's position at its first status after a release, up to 1.1 s later. The repeats phase read the sites'
log indexes at once, so that entry could fall inside it. This cause was read from the code, not from a failed run's log.

The phase now starts once no site's log has grown for 2.5 status intervals. It still allows no entry at all.
