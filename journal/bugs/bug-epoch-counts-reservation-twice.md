# During an epoch, a quota showed more than its total

**Found by** the fault run, in its first run here with a site's and the coordinator's rollback together (`restore_both`, seed 1).

**Symptom.** For 4 s an analyst had 1.78 charged and 0.8 reserved, of a total of 1.8. Nothing was spent beyond the total.

**Cause.** The backup had a pending request, which the lost entries had published. While one member was absent, the repair copied the other
sites' charges, and the request kept its reservation. A request that the lost entries had cancelled did the same beside a later one.

**Fix.** An epoch frees the quota of every open attempt, since no request is admitted until its sweep. The sweep aborts the undecided ones,
and reserves what each decided one can still cost.

**Rejected.** Reducing the reservation when its own draws are copied misses the cancelled request. Limiting the reported amount would hide a
real excess.

**Cost.** While a dataset is closed, the reported reservations are 0. The epoch's entry visits each open request once more.

**Tests.** `tests/coordinator/recovery/test_closed_quotas.py`
