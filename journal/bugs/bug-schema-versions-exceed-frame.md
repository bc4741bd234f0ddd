# Schema versions of 16 MiB in all cut every site off

- **Found by** an independent tester (a model).
- **Effect.** After three extensions of a schema of 4.9 MB, no acknowledgement reached a site again.
- **Cause.** An acknowledgement held every version of every schema, and so did a history page.
- **Fix.** Both name schemas by digest. A site fetches those that it lacks, 512 KiB per status. An offer
  lists the newest versions up to 32 MiB, and an approval logs only the new ones. A version over
  32 MiB, or a total over 256 MiB, is refused, because every checkpoint holds them all.
- **Test.** `test_no_message_holds_more_than_one_part_of_a_schema`.
- **Cost.** One round trip per 512 KiB before an offer shows. An offer no longer resends approved schemas.

The other messages between groups, by calculation, against the frame of 16 MiB:

| Message | Bound |
|---|---|
| Call, reply | Split by size when the batch forms |
| History and recovery pages | End at about 1 MiB, plus one release's definitions |
| Revocation ids | 16,384 of 16 bytes |
| A site's event | 4 MiB, which is about 50,000 snapshot ids: 137 years of one publication a day |
| Rosters in offers | About 150 KB at 1,000 sites, so about 100 rosters of that size at one site |
