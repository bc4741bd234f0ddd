# A drop charges a pooled release twice if a site that stays is down (open)

**Found by** an independent tester (a model).

**How it shows.** A site approves the drop of a healthy site, votes on a pooled release, and fails. The last approval
arrives while it is down. After 5 s the release starts afresh, and a third site has charged 2 for one document.

**Cause.** The drain times out whichever site is late. The proof in `bug-pooled-release-charged-twice.md` covers only a
late site that is dropped. The successor needs a site that stays anyway, so here the timeout gains no answer.

**Options, none of them built.** Delaying the approval for longer blocks every event of the approving site, in all
datasets. Logging it and delaying only the activation needs a new field in `RecordSiteEvent`, and an `ActivateRosters`
per dataset. Either lets one site that has approved a drop postpone it without limit.

**Until then.** Give the last approval of a drop while every site that stays is up.

**Test.** The expected failure in `tests/coordinator/test_pooled_drain.py`.
