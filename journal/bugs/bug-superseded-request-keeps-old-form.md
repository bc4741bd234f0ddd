# A request that moved to a new roster kept its old filter and margin

**Found by** independent testers (models).

**How it showed.** A pooled count of `sex != 'female'` was pending when a site with a third value replaced a
dead one. It published 832 for 1,165. A margin of 200 came out as 219, and its pinned repeat was drawn and
charged again. A request that waited for quota also gained the new site.

**Cause.** A definition depends on the schema version and, for a margin, on the site count. Supersession
copied the definitions, and the coordinator no longer had the request.

**Fix.** An open request keeps its bodies, without purpose and snapshot. If it starts afresh where its form
can differ, the leader canonicalizes them again in a worker and logs `ResolveRequest`. Doing that in `apply`
would take up to seconds, and would make the parser part of the replicated rules. An attempt that keeps its
votes keeps its definitions. The archive records their context, and the API tries that context first, so
the repeat is free. A waiting per-site request now uses the transitional roster too.

**Wrong guesses.** One body per request is not enough: `sex <> 'male'` and `sex = 'female'` share a request
under two values. Refusing both, and following a redirect only for the bodies that it was made for, were
wrong too: see `bug-drop-refuses-shared-release.md`. An alias from the repeat's id to the kept release would
have given that release to a request with an explicit, different cost.

**Test.** `tests/coordinator/test_supersession.py`.

**Cost.** Each `Admit` entry also holds the body. A request that was admitted before the upgrade has none, so
it is refused if its schema version changes, and keeps its cost otherwise. While a sweep moves a backlog, a
new request with a margin waits. On a network snapshot with a kept attempt, a request may be parsed twice.
