# The client sent another request than the analyst meant

**Found by** independent testers (models).

| Script | Effect | Cause | Fix |
|---|---|---|---|
| `analyst/cohort_misses_unbalanced_filter` | `age >= 65) OR (smoker` counted 100 patients for a cohort of 10. | The cohort was added to the filter's text. | The filter must parse by itself first. Only a whole expression keeps its meaning in parentheses. |
| `analyst/code_axis_set_is_charged_again` | A set of codes drew and paid again in each run. | A set was sent in hash order, which differs between processes. | Every set is sorted. A set of cases is still refused. |
| `analyst/defined_float_edge_moves_rows` | The edge `2.7e-15` moved 100 rows to the cell below. | A defined value has no known scale, so its edges were not checked. | They get the column's check, at six places. |
| `timedelta_edges_are_nanoseconds` | 30 days became 2,592,000,000,000,000. | `tolist` returns an integer for units finer than a microsecond. | A duration is refused. A time is sent alike in every unit. |
| `analyst/code_search_reads_none_as_text` | `domain=None` found nothing. | It was sent as the text `None`. | It is omitted. |
| `session_is_dropped_when_urls_change` | After an edit of `urls`, the file's token paid instead of the session. | The URLs were part of the session file's name, so a change looked like no session. | The file records them, and a new URL is an error. |

For the edges of a defined value, two other checks were considered. The largest scale, 12, misses the error of `1.7e-11` that a
longer `arange` gives. Every scale at once refuses `0.001`, which is ambiguous only for an integer.

`AlreadyDecided` stays outside `Refused`, although the client's page said that every 409 derives from it. Programs read `Refused`
as "nothing was charged", and this release is charged. The page is corrected.

**Tests.** `tests/client/test_arguments.py`, `tests/client/test_edges.py`, and `test_session_does_not_yield_to_the_token_when_urls_change`
