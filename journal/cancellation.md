# Cancelling a pending request

A mistaken `--rho 0.5`, sent during an outage, spent half of every budget when the site returned. A revoked analyst's
pending requests were charged in the same way. This page was written from the code, after it; the other options were
rejected by reading, and none was measured.

## Design

A cancellation is one entry of the coordinator's log, so it is ordered against `RecordVotes`. Before that entry the release
is undecided and can be withdrawn. After it a commit may have left, and the answer is `already_decided`.

| Question | Choice | Rejected |
|---|---|---|
| The payer cancels, and others wait | The attempt is aborted, and the others get a new one with the same draws. | Changing the payer in place: sites have judged the payer's name and purpose, and logged them. |
| When is the cost free? | The quota at once. The budgets after every site has acknowledged the abort. | Freeing both at once: a site that is down still holds its reservation, and would refuse a request that admission let through. |
| After a reboot or a rollback | The cancellation is logged, answers 503, and applies just before the decision. | Applying it at once: lost entries can have decided the release. Refusing it: the release could be decided before the retry. |
| A revocation | A sweep cancels 32 requests per entry, and each decision first checks the sweeps in progress. | One entry for all: its work would not be bounded. |

## Wrong guess: one key group per request

The idempotency keys of a request formed one group, which a refusal released with one write. A cancellation of a shared
release could therefore free either everyone's keys or nobody's, and it freed none: the analyst's corrected request got
`idempotency_conflict`. Each requester now has a group of its own.

## Tests

The simulator's preset `cancellations` races cancellations and revocations with decisions, drops, reboots and rollbacks. It
detects two injected bugs: cancelling a decided release, and a revocation without a sweep. The fault runs send
`DELETE /v1/releases/ID`, and check that a 204 frees the key, costs no quota, and publishes nothing that nobody else requested.
