# After a site's return, four lookups disagreed with admission

**Found by** an independent tester (a model), in unreleased code. Each ignored some of the *equivalent* network snapshots, which
have the same sites and rows under another roster id.

| How it showed | Cause | Fix |
|---|---|---|
| An estimate of an old pin said cost 0, and the pooled release was charged at every site, under another id. | Only admission recorded the pin's equivalent under the active roster. The estimate priced the old one. | The estimate logs `RecordEquivalentNetwork`, once per pin and roster, and parses again. |
| A pinned repeat of a release that had finished through the drop got another document, and charged the returned site. | The lookup never followed a redirect. | A pin follows a redirect on its own roster or a later equal one. A request without a pin still gets every site. |
| During a standing drop, a release of an earlier equal roster had no `Missing-Sites`. | The header came from that release's old record. | A release whose roster equals the active one has the dataset's missing sites. |
| An estimate had no `more_precise`. | It read the answers of one network snapshot. | It reads those of each equivalent. |

**Rejected:** to price the equivalent without recording it. The estimate tells the analyst to pin its `snapshot`, and an
unrecorded id gets 404.

**Test.** `tests/coordinator/api/test_returning_rosters.py`.
