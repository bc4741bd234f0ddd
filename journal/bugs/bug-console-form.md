# The form changed entries, marked wrong fields and lost a refused draft

**Found by** an independent tester (a model). Arrow keys in a list replaced edges and left an axis.
Errors marked the empty clamp or Kind, and quoted a margin of 0.5 as 0. A refused request's draft was
replaced without a question.

**Cause.** Each input event reset the dependent fields. Messages were matched by their first word, and
the margin was rounded before its check. A draft counted as released once it was sent.

**Fix.** Edges, clamps and amounts are remembered per option, and an untouched default axis leaves with
Histogram. Errors mark the field that was filled. A draft is released only if the catalogue has it. A
refusal's page says that nothing was charged.

**Test.** `tests/console/test_request.py`, in Chromium and Firefox:
`test_passing_through_options_changes_no_other_field`, `test_small_margin_and_repeated_axis_are_named`,
`test_each_error_is_shown_at_its_field`, `test_refused_request_is_explained_and_its_draft_is_protected`.

**Cost.** One more call for Edit as new request.
