# An unreadable log segment stopped every start

**Found by** an independent tester (a model). EIO from one segment ended each start with no file name,
although both peers were intact.

**Cause.** Only malformed content counted as damage.

**Fix.** After two failed reads the log and the database are set aside together. The replica cannot know which
entries it had, so it supports no candidate until it has caught up. Without peers, or under an override, the
start fails and names the file.

**Test.** `test_unreadable_log_is_replaced_from_the_group` and `test_group_with_every_log_unreadable_halts`.

The first version kept the checkpoint of the database that it had just set aside, and so served a state
without its records. The first test caught that.

A second independent tester (a model) showed that refusing every candidate halted a rebooted group with two intact
logs. The replica now votes once a majority of the group has asked for its pre-vote, which only a replica with a
readable log does. An unreadable database header or revocation list now counts as damage too.
