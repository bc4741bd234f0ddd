# Final check of 0.7.0

A model that wrote none of the product's code did this check, after the [midway check](midway-check.md). All runs shared a 32-core
machine whose load average was 35 to 150, so they show safety, and say nothing about latency.

## Violations

| Effect | Cause | Found by | Fix |
|---|---|---|---|
| During an outage, a dataset stated a cost of rho 0.0001 for its default margin, and the count was charged 0.00016. After the return the default changed, so the same count was charged again at every site. | The default margin counted the active roster, and a request's margin counts the whole membership. | Reading the code for the margins' load; seeds 303 and 304 then showed it. | 5895802a; `tests/faults/test_default_margin_outage.py` |
| After a return, the second of two concurrent requests with an old pin got `snapshot_retired`. It cost nothing. | The first request had recorded the equivalent snapshot, and only an unrecorded one made the API parse again. | `pins_work_after_a_return`, in `tests/faults/test_run.py` | e223f5ed |

No run showed a wrong value, a second value of a draw, or an overspent budget or quota.

Three more finds are limits that the docs had not stated:

| Behaviour | Why it stays | Found by |
|---|---|---|
| If a site and the coordinator are both restored, a release from after the newer backup answers 404 until it is sent again. It is lost if a member has retired its snapshot by then. | No party knows that it was published. | Seed 302, which lost 30 releases |
| A drop right after another site's return can need every steward, in spite of standing approvals. | A release that was decided without the first site needs a transitional roster that omits both. | Seed 303 |
| A changed source goes unnoticed if the leader shares its host address with the only replica that can read it. Two releases were published. | A site asks one replica per host, and a missing file counts as deleted. | Seed 308, whose added replicas had the source holder's address by mistake |

## Promises and their checks

The midway check [lists the promises](midway-check.md#promises-and-their-checks) of the requirements and the docs, and every run here has
those checks. These promises were not under load then:

| Promise | Source | Load or fault | Check |
|---|---|---|---|
| After a coordinator's restore from a backup file, every release reads back, and no site is charged again. | recovery.md | `restore_coordinator`, which also loses a drop or a return | All |
| A restore suspends tokens only until they are confirmed. | recovery.md | The same | `other_responses_have_no_values` |
| A site's restore into a new directory, with new certificates, recovers every charge. | recovery.md | `restore_site_directory` | `ledgers_lose_nothing`, `charges_match_documents` |
| After the restore of both, only the time since the newer backup is lost, and a repeated request gets the same bytes. | guarantees.md | `restore_both`, with a drop or a return, and pinned repeats | `saved_releases_stay_identical`, `draws_are_sticky`, `ledgers_lose_nothing` |
| A margin costs the same during an outage and after it, and the default margin costs what the dataset states. | network.md, api.md | `--margins` | `draws_are_sticky`, `charges_match_documents` |
| A request by a cohort's name is the same statistic as one with its content. Only a rollback loses a version. | cohorts.md | `--named-cohorts` | `draws_are_sticky`, `values`, `other_responses_have_no_values` |
| A group grows to five replicas without loss, and then survives two failures. | runbook.md | `grow` | All |
| A site works through a proxy that closes its tunnels. | deployment.md | `interrupt_proxy` | All |

A margin or a name is recorded as another spelling of a request with the expected cost or content. So the existing checks apply, and
the expected cost comes from the normal distribution, not from the product. Each margin is chosen so that one site fewer would make
it cheaper, at 40 sites too.

## Review of changed checks

`tests/faults/test_run.py` has six new doctored records for these checks. The checker accepted each of them before, and rejects it now.

| Check | Verdict |
|---|---|
| `snapshot_order` | Its change for equal rosters is as strict. **Too loose** before that: after any drop, a pinned release could gain a site. It must now lack only dropped sites. |
| `requests_publish_once` | **Too loose.** A release that no client read before a drop counted as a late document, even if it had been published long before the reboot. The catalogue's order now bounds its time. |
| `charges_match_documents` | **Too loose.** A request that a rollback, drop or abandonment could have interrupted excused a charge on every snapshot, even if it had got 400, 401 or 429. It now excuses only its own snapshots. |
| `data_drift` as a cause | The added interval of an overwritten export is as strict. **Too loose** before that: any drift since the statistic's first request counted, and a lost store excused any `data_drift`. A POST now needs a drift while it or an equal request was open, and a lost store its own message. |

No recorded run failed because of these four changes.

| Change of the simulator since 01045cbe | Verdict |
|---|---|
| A repeated decision moves behind those of the new log (6500195, 7102517). | As strict: it changes which analyst must pay, and still expects exactly one. |
| Accounts are counted in the site's log (7000397). | Stricter: a rollback no longer resets the count. |
| Two pooled documents under equal rosters are accepted after an abandonment (7201134). | Looser by that documented case. The first still needs every site's commit. |
| A recovered release may come from conflicting calls (7401882), and a later attempt may then pay (7407227). | Looser only if the coordinator cheated. Every site must still have been sent a commit. |
| A requested repair may stay open while a dataset's member is offline (7500533). | Looser for liveness only: it must finish once the site is back. |
| A dropped site may be refunded a commit that its rollback lost (10004438). | Looser only if the coordinator cheated, and no log had the decision. That is a proven limit. |
| A reopened attempt need not pay for a draw that it had refunded (10031049). | Looser by one possible payer, whose attempt the site had committed before the rollback. |
| A waiting request may use a replaced snapshot if a site and the coordinator return to old disks together (10037767). | **It excuses a deviation from P8** that another design could avoid, at the price of refusals after a reboot. The change was therefore reverted. |
| A key's release needs a refusal since its previous use, and a conflict needs a request that still holds the key. | Stricter |
| The simulated API caches refusals until the next entry. | As strict: every entry and restore clears the cache. |
| Authors of cohorts and default margins read their writes. | New. It reads only a configured margin, so it could not find the first violation above. |

**A waiting POST that misses a refusal and ends with 202** is [no violation](bugs/bug-waiting-post-misses-refusal.md). The call takes
effect at its admission, which precedes the refusal, and 202 promises nothing later. The analyst pays nothing for the document that
another request publishes, so a retry after a rotation is that key's first charge. The analyst can still get two answers for one key
without seeing a refusal, which docs/api.md states.

## Recorded runs

`run` stands for `python -m tests.faults.run --events`, and `run+` adds `--named-cohorts --margins --long-faults`. A `run+` has the five
long faults and, in the earlier runs, a selection of the others. Calls exclude the final read of every release from every replica.

The final runs, after both fixes. Their `src/` is that of 477daa0e. One line of it changed afterwards, in f373b1d2.

| Command | Commit | Sites | Calls | Faults | Result |
|---|---|---|---|---|---|
| `run --seed 402` | 477daa0e | 4 | 12,386 | 34 | Passed |
| `run+ --seed 403 --sites 39 --rate 6`, with all 34 kinds of fault | 1d7cf894 | 40 | 3,864 | 39 | Passed |
| `run+ --seed 404 --rate 10 --extra-rows 0 --duration 30 --faults drop_dead_site roll_back_site roll_back_coordinator cut_power` | 1d7cf894 | 4 | 3,581 | 9 | Passed |
| `python -m tests.faults.site_incidents --sites 40 --seed 401 --rate 4` | 477daa0e | 40 | 2,341 | 165 | Passed, **without the two checks of the replicas' disks and the search of their logs for exceptions**. The reviewer deleted the directory too early, and checked the record separately. Seed 310 below has those checks. |

The earlier runs, by their commit or the latest fix that they had:

| Command | Code | Sites | Calls | Faults | Result |
|---|---|---|---|---|---|
| `run --seed 301` | 7b299e85 | 4 | 6,821 | 34 | Passed |
| `run+ --seed 302` | Before 5895802a | 4 | | 5 | The releases that a restore of both sides forgets |
| `run+`, seeds 303 and 304 | Before 5895802a | 4 | 26,739 | 13 | The default margin, in 51 releases. Each also waited for an approval that the scenario did not give. |
| `run+`, seeds 305 and 306 | 5895802a | 4 | 6,087 | 22 | Passed |
| `run+ --seed 307` | 5895802a | 40 | | 11 | Not checked: the scenario deadlocked on its own lock. |
| `run+ --seed 308` | e223f5ed | 4 | 4,025 | 9 | The shared host address |
| `run+ --seed 309` | e223f5ed | 40 | 2,485 | 7 | Passed |
| `run+ --seed 311` | 08b38abc | 4 | 7,769 | 14 | Passed, with a coordinator of five replicas |
| `site_incidents --sites 40 --seed 310 --rate 6` | f940af05 | 40 | 4,305 | 165 | Passed. A first start had put the old package on the upgraded replicas' path, and timed out. |
| `run --seed 312 --sites 39 --rate 8` | 09258a9e | 40 | 7,765 | 34 | Passed |
| `run+ --seed 313` | 09258a9e | 4 | 6,094 | 10 | An error of the checker: it did not know the sites of a pin that only a forgotten totals view had shown. The corrected checker passes the same record. |

Seeds 303 and 305 named some of the long faults instead of all. In seeds 306 and 309, clients had read 97 releases that neither backup
had. Of those, 44 were published again, each with the same bytes. Those two runs answered 50 requests by a cohort's name, and 178
requests that have a margin, 69 of them without the dropped site.

The checker needed four new exceptions, each with a doctored record that bounds it: a 401 until the token's confirmation, a 404 for a
cohort that was saved after the backup, the releases and charges after the newer of two backups, and `site_policy` until that site's
account.

## Installations, upgrades and earlier bugs

These were run by an author of the code, at a load average of 50 to 120. [The 100,000 seeds](simulator-double-rollbacks.md#the-run-of-100000-seeds) had 12 failures.

| Check | Commit | Result |
|---|---|---|
| `make demo ARGS=--exit` in a fresh clone | 5895802a on 2 cores; e8f2ee3e | Passed |
| The demo and an ATLAS cohort on an OMOP sample, from a wheel and from a git URL | e8f2ee3e | Both counted 355, as DuckDB does. |
| `python -m tests.compatibility.old_installation`: disks and backups of 0.1.0 to 0.6.0, with a request pending | bc142578 | Equal documents and charges. After a restore, the pending request is refused at no cost, and gives the same bytes when sent again. |
| The tests of 0.6.0's tutorial, guides and runbook, on its own pages | Before 5895802a | The commands ran unchanged. Two assertions that a restored coordinator lacks charges were removed, since it now repairs itself. |
| Every test in a fresh clone without the sample data, in four parts of 2 cores each | f903e59b | 7,314 passed, 8 were skipped, and **one failed**. |

The failure was `tests/faults/test_events.py`: no saved release was read for 6.2 s, against a limit of 5. Its network shared the 2 cores with
another test's, and the recorder's own calls ended in bursts seconds apart. Alone on 2 cores it passed. Its limit and load are unchanged, so
it can fail again in `make test` on 2 busy cores.

Of the 147 scripts of earlier bugs, 137 passed unchanged on a commit before 5895802a. At bc142578:

- The six whose behaviour [changed on purpose](midway-check.md#scripts-of-earlier-bugs) still differ. So does `redirected_repeat_is_shed`, which
  needs a decided release; `tests/integration/test_redirected_repeats.py` replaces it. Three pass with the adaptations named there.
- `large_definitions_block_site_leader` reported 10.7 s, of which [most is its own client](bugs/bug-large-definitions-at-sites.md) in the runs
  that were traced. `waiting_requests_stall_all_coordinators` reported a read of 4.1 s against its limit of 4. Both had passed in the earlier run.

## Not covered

- Timing (P9), single sign-on, overload shares and the console were not under faults.
- Pooled margins, named code sets, and a proxy between analysts and the API were not in the load.
- `restore_both` states a lost amount of 0, and its site publishes nothing in the lost time. Old disks on both sides at once, which
  neither may notice, are only in the simulator.
- The two checks of disks pass on a record that has none, so read the count of `disks` in a run's summary.
- No run here overrode a quorum or used separate machines, and sites had 3,000 to 145,000 rows.
