// Finds a release, and waits for it while it is pending.

import { callApi, retryCall, waitForJson } from "../api/calls.js";
import {
  createButton,
  createCard,
  createElement,
  createError,
  createHeading,
  createHint,
  setChildren,
} from "../ui/dom.js";
import { explainUnit } from "../ui/explanations.js";

const POLL_WAIT_S = 2;

/** Returns the id of the caller's pending release, or of the saved one, that has this prefix. */
export async function findReleaseId(prefix, signal) {
  // In this order, a release that is published between the two calls is still found.
  for (const path of ["/v1/pending", "/v1/releases"]) {
    const { releases } = await waitForJson(`${path}?id=${prefix}`, { signal });
    if (releases.length) return releases[0].id;
  }
  throw new Error(`No saved release, and no pending one of yours, has the id ${prefix}.`);
}

/** Only its requesters and administrators can read a pending release's statistics. */
async function renderQuestion({ parameter: releaseId, datasets, signal }) {
  const [release] = (await waitForJson(`/v1/pending?id=${releaseId}`, { signal })).releases;
  if (!release) return null;
  const { unit } = datasets.find(({ name }) => name === release.dataset);
  return createCard(
    `Request to ${release.dataset}`,
    release.statistics.map(({ description }) => createElement("code", {}, description)),
    createElement("p", {}, `It costs up to ${unit} ${release.cost}, once every site has answered.`),
    explainUnit(unit),
  );
}

/** The view is created once, so that a poll does not take the focus from its button. */
function createPendingView(context) {
  const { parameter: releaseId, signal } = context;
  const notice = createElement("p.notice", { role: "status" });
  const [outcome, question] = [createElement("div.optional"), createElement("div")];
  const button = createButton("Cancel request", async () => {
    button.disabled = true;
    try {
      await callApi(`/v1/releases/${releaseId}`, { method: "DELETE", signal });
      const text = "Your request is cancelled. The release continues only for other analysts.";
      setChildren(outcome, createHint(text));
    } catch (error) {
      button.disabled = false;
      setChildren(outcome, createError(error));
    }
  });
  renderQuestion(context)
    .catch(createError)
    .then((content) => setChildren(question, content));
  const heading = createHeading(
    "Pending release",
    "It finishes even if you close this page.",
    button,
  );
  return { notice, elements: [heading, notice, outcome, question] };
}

export async function waitForDocument(container, context) {
  const { parameter: releaseId, signal } = context;
  const path = `/v1/releases/${releaseId}?wait=${POLL_WAIT_S}`;
  let view = null;
  for (;;) {
    const { status, blob, missingSites } = await retryCall(() => callApi(path, { signal }), signal);
    if (status === 200) return { blob, missingSites };
    const sites = JSON.parse(await blob.text()).waiting_for.join(", ") || "other releases";
    if (!view) setChildren(container, (view = createPendingView(context)).elements);
    view.notice.textContent = `Waiting for ${sites}`;
  }
}
