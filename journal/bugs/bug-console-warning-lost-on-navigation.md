# Leaving the Analysts page hid that a change may take effect

**Found by.** A review (by a model).

**Symptom.** Going back while a revocation or a creation had no answer gave no lasting warning. Leaving
the request page after a release was sent had the same fault.

**Cause.** The warning was written to an element that had left the document.

**Fix.** Once its page has closed, it goes to a list above every page (`ui/warnings.js`), until it is
dismissed.

**Test.** `test_unanswered_change_is_reported_after_leaving_the_page` and
`test_unanswered_request_is_reported_after_leaving_the_page`, in Chromium and Firefox.

**Cost.** None.
