// The page of a refused request, which can offer the request for the sites that a drop has left.

import { createElement, createError, createHeading, setChildren } from "../ui/dom.js";
import { renderOffer } from "./offer.js";
import { waitForEstimate } from "./request.js";

function describeOffer({ cost, unit }) {
  return `Asking the remaining sites ${Number(cost) ? `costs ${unit} ${cost}` : "is free"}.`;
}

async function loadOffer(body, context) {
  const dataset = context.datasets.find(({ name }) => name === body.dataset);
  const estimate = await waitForEstimate(body, context.signal);
  const offer = { body, estimate, describeOffer, buttonText: "Ask the remaining sites" };
  return renderOffer(context.parameter, offer, { ...context, dataset });
}

export function renderRefusal(error, context) {
  const title = error.code === "cancelled" ? "Cancelled request" : "Refused request";
  const heading = error.isCharged
    ? createHeading("Unpublished release", "It was charged, but has no document.")
    : createHeading(title, "Nothing was charged for it.");
  const offer = createElement("div.optional");
  if (error.request) {
    loadOffer(error.request, context)
      .catch(createError)
      .then((content) => setChildren(offer, content));
  }
  return [heading, createError(error), offer];
}
