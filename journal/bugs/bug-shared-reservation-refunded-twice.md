# A shared reservation was refunded twice

**Found by** an independent tester (a model), with random requests and roster changes under mixed schemas.

**Symptom.** After a drop, the coordinator showed a negative `reserved` for ever, and `cluster status` asked for a repair
that found no difference. The sites' ledgers were right.

**Cause.** A request with restrictions holds each draw under the id of the sites that draw it. `Holders` looked for the
other holders under the id of the whole network snapshot, so each of two requests seemed to be the only holder.

**Fix.** It looks under the id that the request itself holds. No released version was affected.

**Test.** `test_refusals_refund_a_shared_draw_once`. The earlier test published its requests, which reads no holders.
