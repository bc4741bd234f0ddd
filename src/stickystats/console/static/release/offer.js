// A form that shows the price of a prepared request, and sends it.

import { loadDraft } from "../request/drafts.js";
import { describeRemainingCount } from "../request/estimate.js";
import { Submission } from "../request/submission.js";
import { createElement, setChildren } from "../ui/dom.js";
import { createField, createForm, createInput, FieldError } from "../ui/fields.js";
import { showPersistentWarning } from "../ui/warnings.js";

/** `describeOffer(estimate)` states the price. `context` is {dataset, caller, signal}. */
export function renderOffer(releaseId, { body, estimate, describeOffer, buttonText }, context) {
  const { dataset, caller, signal } = context;
  const draft = loadDraft(caller.name, dataset.name);
  const purpose = createInput({
    maxlength: 2000,
    value: draft?.releaseId === releaseId && draft.purpose,
  });
  const isPurposeRequired = dataset.sites.some(({ policy }) => policy?.requires_purpose);
  const price = createElement("p");
  const status = createElement("div.optional");

  function showEstimate(newEstimate) {
    estimate = newEstimate;
    const isOlder = dataset.snapshot !== null && dataset.snapshot !== estimate.snapshot;
    const scope = isOlder ? " It uses the same older snapshot." : "";
    const count = describeRemainingCount(estimate, context);
    price.textContent = `${describeOffer(estimate)}${scope} ${count}`;
  }

  async function submitRequest() {
    if (isPurposeRequired && !purpose.value.trim()) {
      throw new FieldError(purpose, "A steward requires a purpose. Enter one.");
    }
    const request = { ...body, purpose: purpose.value || undefined };
    // The next page has this button at the same position, so a double click must not spend again.
    const notice = Number(estimate.cost) ? describeOffer(estimate) : null;
    const submission = new Submission(request, estimate, signal, notice);
    const showStatus = (content) => setChildren(status, content);
    const cancel = () => showStatus(submission.cancel());
    try {
      const id = await submission.run({
        getContext: () => context,
        showEstimate,
        showStatus,
        cancel,
      });
      if (id && !submission.signal.aborted) location.hash = `#/releases/${id}`;
    } catch (error) {
      if (!submission.signal.aborted) throw error;
    } finally {
      const warning = signal.aborted && submission.describeSentRequest();
      if (warning) showPersistentWarning(warning);
      if (!submission.signal.aborted) showStatus();
    }
  }

  showEstimate(estimate);
  const controls = [
    isPurposeRequired && createField("Purpose", purpose),
    createElement("button", {}, buttonText),
  ];
  const row = createElement("div.heading", {}, price, createElement("div.row", {}, controls));
  return createForm("form.notice.stack.compact", submitRequest, row, status);
}
