// Finds a release, and waits for it while it is pending.

import { callApi, retryCall, waitForJson } from "../api/calls.js";
import { showDialog } from "../ui/dialog.js";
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
import { describeDelays } from "../ui/sites.js";
import { removeLegend, renderLegend } from "./names.js";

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

function renderQuestion(release, datasets) {
  const { unit } = datasets.find(({ name }) => name === release.dataset);
  return createCard(
    `Request to ${release.dataset}`,
    release.statistics.map((summary) => [
      createElement("code", {}, removeLegend(summary)),
      renderLegend(summary),
    ]),
    createElement("p", {}, `It costs up to ${unit} ${release.cost}, once every site has answered.`),
    explainUnit(unit),
  );
}

function confirmCancellation({ analyst }, signal) {
  const content = createHint(
    `As an administrator, you cancel every request for this release: that of ${analyst}, and ` +
      "those of any other analysts who asked the same. Each can send it again.",
  );
  const title = "Cancel it for everyone?";
  return showDialog({ title, content, acceptText: "Cancel every request", signal });
}

/** The view is created once, so that a poll does not take the focus from its button. */
function createPendingView({ parameter: releaseId, caller, datasets, signal }) {
  const notice = createElement("p.notice", { role: "status" });
  const [outcome, question] = [createElement("div.optional"), createElement("div")];
  const showError = (error) => setChildren(outcome, createError(error));
  let release;

  /** Only its requesters and administrators can read or cancel a pending release. */
  async function showRequest() {
    [release] = (await waitForJson(`/v1/pending?id=${releaseId}`, { signal })).releases;
    const text = "You have no pending request for it. It continues only for other analysts.";
    button.hidden = !release;
    setChildren(outcome, !release && createHint(text));
    setChildren(question, release && renderQuestion(release, datasets));
  }

  async function cancelRequest() {
    if (caller.is_administrator && !(await confirmCancellation(release, signal))) return;
    button.disabled = true;
    await callApi(`/v1/releases/${releaseId}`, { method: "DELETE", signal })
      .then(showRequest)
      .catch(showError);
    button.disabled = false;
  }

  const button = createButton("Cancel request", cancelRequest, "secondary", { hidden: true });
  showRequest().catch(showError);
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
    const sites = describeDelays(JSON.parse(await blob.text()));
    if (!view) setChildren(container, (view = createPendingView(context)).elements);
    view.notice.textContent = `Waiting for ${sites}`;
  }
}
