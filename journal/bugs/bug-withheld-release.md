# The last site and the coordinator can read a release and withhold it

**Found by** reading the code and the journal (a model). **Open: no fix is possible in this trust model.**

**How it shows.** The coordinator gives the other sites' replies to the last site, which computes its own shares without
committing. Both then know the values. The other sites have been charged, so no budget is exceeded, but P1 is broken.

**Why no protocol prevents it.** A commit is a write to the site's own disks, which nobody else can observe. Take any run
in which a release is published, and let the last site and the coordinator send the same messages, but skip that write
and the response to the analyst. The honest sites see the same run, so they disclose the same values.

Only a party outside the coalition could attest the commit and deliver the document: trusted hardware, or an honest
majority of sites that holds shares of each site's key. But such a majority could open a partial release, which today
even all other sites together cannot.

**Test.** `test_limit_last_site_opens_a_release_without_committing` in `tests/protocol/test_trust_limits.py`.
