// The offer to request a saved release's statistics again, with half their margins.

import { loadDraft } from "../request/drafts.js";
import {
  describeRemainingCount,
  formatCommonMargin,
  renderPreciseLink,
} from "../request/estimate.js";
import { Submission } from "../request/submission.js";
import { createElement, createHint, setChildren } from "../ui/dom.js";
import { createField, createForm, createInput, FieldError } from "../ui/fields.js";
import { showPersistentWarning } from "../ui/warnings.js";
import { loadWording, saveWording } from "./own-names.js";
import { fetchSavedRequest, scaleMargins, waitForEstimate } from "./request.js";

const MARGIN_FACTOR = 0.5;

function describeOffer(estimate) {
  const margins = estimate.statistics.map(({ margin }) => margin);
  const target = formatCommonMargin(estimate, margins) ?? "half the margins";
  return `Refining to ${target} costs ${estimate.unit} ${estimate.cost}.`;
}

function renderOffer(releaseId, body, estimate, context) {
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

  async function submitRefinement() {
    if (isPurposeRequired && !purpose.value.trim()) {
      throw new FieldError(purpose, "A steward requires a purpose. Enter one.");
    }
    const request = { ...body, purpose: purpose.value || undefined };
    // The next page has this button at the same position, so a double click must not spend again.
    const submission = new Submission(request, estimate, signal, describeOffer(estimate));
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
    createElement("button", {}, "Refine"),
  ];
  const row = createElement("div.heading", {}, price, createElement("div.row", {}, controls));
  return createForm("form.notice.stack.compact", submitRefinement, row, status);
}

async function loadRefinement(releaseId, context) {
  const request = await fetchSavedRequest(releaseId, context);
  const { more_precise } = request.estimate;
  if (more_precise) {
    if (loadWording(context.caller.name, releaseId)) {
      saveWording(context.caller.name, more_precise.id, request.body, request.estimate);
    }
    return renderPreciseLink(request.estimate);
  }
  const body = scaleMargins(request, MARGIN_FACTOR);
  try {
    return renderOffer(releaseId, body, await waitForEstimate(body, context.signal), context);
  } catch (error) {
    if (error.code !== "invalid_request") throw error;
    return createHint("This release cannot be refined: half its margin is below the minimum.");
  }
}

/** `context` is {dataset, caller, signal}. */
export function createRefinement(releaseId, context) {
  const container = createElement("div.refinement");
  loadRefinement(releaseId, context)
    .catch(({ message }) => createHint(`This release cannot be refined: ${message}`))
    .then((content) => setChildren(container, content));
  return container;
}
