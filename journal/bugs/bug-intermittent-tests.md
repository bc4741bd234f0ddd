# Tests that failed only in some runs

Two CI runs failed in one test each, and did not name it. A full run at a load average of 60 to 100 and a later one had failures
that depend on chance, besides those that the product caused in the [fault run](../fault-tests.md).

| Test | Cause | Fix |
|---|---|---|
| `test_decoder_raises_only_its_declared_errors[entry]` | Its strategy passed positional arguments to a struct that takes only keywords. One of about 60 entry types has one, so 100 examples rarely reach it. Hypothesis draws constants from the source, so any edit changes the examples, even with a fixed seed. | Keyword arguments |
| `test_chart_is_grouped_by_either_axis_and_exported`, in both browsers | It took every SVG line that starts with "ward " for a heading. The caption ends with "by sex and ward (rho=0.001)", and wraps at a width that follows the noisy counts. | It selects the bold lines. |
| The fault runs, with `ConfigError` for a `node.toml` | Starting one replica listed every group's files, while the fault `lose_location` deleted a coordinator replica's directory. | It lists only its own group. |
| `test_upgrade_under_load_and_faults_fails_no_request`, with `site_policy` | Its own steward raised `max_colluding` from 0 to 1 while a pooled request was in progress. The refusal is correct, and the promise checker found its cause, but the test allowed no refusal by a steward. | It accepts that one refusal, if the record shows that the site raised the value since the request's latest admission (`test_pooled_checks.py`). |
| `test_study_with_an_outcome_by_keyboard_and_without_codes`, at a load average of 110 | By the code and the page's snapshot: a pause of 150 ms between keys shows a prefix's results. The arrow key waits for the last search, so Enter arrived while the field still had the focus. | It waits until a result has the focus. |
| `test_steps_include_or_exclude_and_state_what_happens_to_nulls`, in Firefox | A click on **Add step** added none. The previous error message disappeared and moved the button during the click. | [The page was fixed](bug-console-loses-click.md). |

These were found by reading, and were not seen to fail:

| Test | Risk | Fix |
|---|---|---|
| All of Hypothesis | Without `CI`, each run had other examples, and generation was timed. | The profile is seeded and untimed. `--hypothesis-profile explore` tries others. |
| Four refused joins | The expected error had to arrive within 1 s. | `check_timeout_error` repeats the call with a longer timeout. It must fail each time. |
| Two waits for the coordinator | The short timeout also applied to the upload and to the election. | It applies only to that wait. |
| `test_token_expires` | Two calls had to finish within 3 s. | One token is checked before a distant expiry, and another after a near one. |
| Two checks of `waiting_for` | The coordinator had 0.5 s or 1 s to single out a site. | They wait for the condition. |
| `test_backup_stays_usable_and_restore_can_be_repeated` | It took 600 s at a load average of 70. | Its two loops are two tests. |

`test_hostile_body_is_refused_within_the_cpu_cap` is unchanged. It measures CPU time, and its costliest body took 0.14 s of the
allowed 1 s at a load average of 40.

## 39 of 40 sites never committed

`test_coordinator_dies_one_site_short[committed-every_replica]` timed out once in its setup, at a load average of about 100. Its
logs were lost, and ten runs on four overloaded cores passed, so the cause is inferred. The test stops all calls to the last site
after its vote, which only the leader's memory has. A successor cannot ask again, so nothing commits. A forced election at that step
gives the same timeout. The setup is now repeated if the coordinator's term has changed. Without an election, the timeout still fails it.

## A resync left its group disputed

`test_resync_after_a_reboot_keeps_the_state_with_more_records` failed once, on 2 busy cores. It resyncs each replica that the holder lists as
differing, and had waited only until each list had one name. The logs show that the emptied replica had copied the other state, and that only one of
the two was resynced, so the holder had not compared both yet. The group stayed disputed, as it must. The test now waits until the lists agree.
