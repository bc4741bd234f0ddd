# A rollback loses a cancellation that got 204

Found by an independent tester (a model). The coordinator returned to disks from just before the cancellation. No site held a later position, so no
epoch started, and the request was published and charged.

**Cause.** The 204 needed only the coordinator's own log.

**Fix.** It waits until one of the request's sites reports a log position that covers the entry. A pending request needs that site's report after a
cold start, so the epoch starts first and aborts it. Every replica receives the statuses, so no message changes.

**Tests.** `test_site_confirms_a_cancellation_before_its_next_routine_status`, and `test_cancellation_is_confirmed_only_once_a_site_has_logged_it`
