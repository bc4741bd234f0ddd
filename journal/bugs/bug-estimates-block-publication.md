# Four free estimates stopped all publication

**Found by** an independent tester (a model). On 4 cores, four estimates of 14 KB with a large expansion occupied every
worker for up to 120 s, and another analyst's count stayed pending.

**Cause.** A job was heavy only if its body was large, and documents were assembled in the same pool.

**Fix.** Documents have their own pool. In every pool, a worker reports when its job has used 0.5 s of CPU time. The job
then takes a slot for heavy jobs, or, if none is free, is killed and waits for one. So cost is measured and not predicted,
and half of the workers stay available for light jobs. A prediction would need the vocabulary's expansion, which is
itself the costly part.

**Cost.** One more idle worker per coordinator replica, and up to 0.5 s of repeated work per killed job.

**Test.** `test_light_jobs_that_compute_for_long_leave_a_worker_free`
