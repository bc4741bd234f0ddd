# A store was reported missing, or lost, although it was intact

## How it showed

The fault run logged "a store is missing or damaged" after restarts. An independent tester (a model)
found by reading that a peer whose hash takes over 10 s counts as unreachable.

## Cause

After a restart, the applied state can precede a retirement whose store is already erased. Five
rounds of `site publish --retire-previous`, each followed by killing and starting the site, logged
the alarm 30 times on 0.5.0. They logged none without the retirement, and none with the fix.

As for the slow peer, each listing started a new hash and timed out.

## Fix

The warning waits for a read index, and is dropped if the snapshot is retired by then. A slow peer
answers `verifying`, which never counts towards a loss, and keeps the result for the next call.

## Test

`tests/site/test_store_services.py`.

## Cost

Without a quorum, the warning is delayed.
