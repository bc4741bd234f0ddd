// The offer to request a saved release's statistics again, with half their margins.

import { formatCommonMargin, renderPreciseLink } from "../request/estimate.js";
import { createElement, createHint, setChildren } from "../ui/dom.js";
import { renderOffer } from "./offer.js";
import { loadWording, saveWording } from "./own-names.js";
import { fetchSavedRequest, scaleMargins, waitForEstimate } from "./request.js";

const MARGIN_FACTOR = 0.5;

function describeOffer(estimate) {
  const margins = estimate.statistics.map(({ margin }) => margin);
  const target = formatCommonMargin(estimate, margins) ?? "half the margins";
  return `Refining to ${target} costs ${estimate.unit} ${estimate.cost}.`;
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
    const estimate = await waitForEstimate(body, context.signal);
    return renderOffer(releaseId, { body, estimate, describeOffer, buttonText: "Refine" }, context);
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
