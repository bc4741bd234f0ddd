# A coordinator's restore published and charged a request that was refused

- **Found by** an independent tester (a model).
- **Effect.** A request was pending at the backup and then got 409. After the restore it was published
  and charged, although nobody had sent it again.
- **Cause.** The sites refuse the closed attempt number, and the coordinator admitted the request again
  like a new one. Neither side remembers how a closed attempt ended.
- **Fix.** An inherited attempt is admitted again with `requires_charged_draws`, and a site that has not
  charged them refuses it. Refusing every such request would be simpler, but would answer 409 for a
  published release until the repair.
- **Test.** `test_request_that_was_open_at_the_backup_ends_as_it_did_before`.
- **Cost.** An equal new request that joins it in those milliseconds is refused too, for free.
