# A publication that paused for an hour left the site without rows

## How it showed

An independent tester (a model) stopped `site publish --retire-previous` after its upload, for 3,700
s. It exited 0, and no store remained.

## Cause

Replicas delete an unbound store after an hour, and nothing checked for it before the commit.

## Fix

The leader renews the store on a majority immediately before it proposes the binding, and otherwise
refuses. A renewal and the deletion of an abandoned store take one lock.

## Test

`test_publication_whose_stores_were_abandoned_during_a_pause_changes_nothing` in
`tests/site/test_store_sync.py`.

## Cost

One round trip per publication.

## Rejected, and what remains

A check by the command itself would leave the same gap, since it can pause after any step.
