# An edited release swapped `condition1` and `condition2`

**Found by** a trial in a browser (a model).

**Cause.** Generated names follow the order of digests. **Edit as new request** made them the analyst's own names, and
the next release generated them again, in the order of the new digests.

**Fix.** The browser keeps the request's wording by analyst and release id. It applies only to statistics with the same
canonical definition, and the estimate's `axis_indexes` says which axis is which. Pages, charts and files then use no
generated name, so the two sets never meet.

| Option, compared by reasoning | Why not |
|---|---|
| Names at the coordinator, by analyst | They would follow the analyst to another browser. But a repeat, which logs nothing today, would write to the log. |
| The first requester's names | Another analyst's `condition1` would be swapped as before. |
| Replace generated names in the coordinator's text | A filter's conditions and the intermediate definitions have no digest to match by. |
| Rename the definitions when a release is edited | No swap, but the analyst's names still appear nowhere. |

Another browser shows generated names with their definitions.

**Test.** `test_edited_release_keeps_the_names_of_the_form`.
