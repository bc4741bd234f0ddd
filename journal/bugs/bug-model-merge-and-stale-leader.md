# The model rejected a merged request and read a stale leader

**Found by** the simulator. Both faults were in the model.

**Seed 1290772:** "a provisional request started before its sites reported". A drop merged a waiting provisional request with
another analyst's attempt from before the reboot. That analyst pays. The model now stops requiring the reports if the request
supersedes an attempt and its payer is confirmed.

**Seed 1305738:** "asks for an account without cause". The simulated steward read the memory of a new leader that had yet to apply
the steward's account. The steward now also requires that the last committed state asks for one.
