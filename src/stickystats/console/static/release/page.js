// The release page: waits for a pending release, then shows and verifies its document.

import { callApi, retryCall, waitForJson } from "../api/calls.js";
import { convertToDraft, loadDraft, saveDraft } from "../request/drafts.js";
import { showDialog } from "../ui/dialog.js";
import {
  createBadge,
  createButton,
  createDeferred,
  createElement,
  createError,
  createHeading,
  createHint,
  downloadFile,
  setChildren,
} from "../ui/dom.js";
import { formatCount, formatId } from "../ui/format.js";
import { createCsv } from "./csv.js";
import { parseDocument, POOLED_FORMAT } from "./document.js";
import { createIntervalFetcher } from "./quantity.js";
import { ResultView } from "./result.js";
import { verifyDocument } from "./verification.js";

const POLL_WAIT_S = 2;
const REFUSED_STATUS = 409;

/** The view is created once, so that a poll does not take the focus from its button. */
function createPendingView(releaseId, signal) {
  const notice = createElement("p.notice", { role: "status" });
  const outcome = createElement("div");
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
  const subtitle = "It finishes even if you close this page.";
  return { heading: createHeading("Pending release", subtitle, button), notice, outcome };
}

async function waitForDocument(container, releaseId, signal) {
  const { heading, notice, outcome } = createPendingView(releaseId, signal);
  const path = `/v1/releases/${releaseId}?wait=${POLL_WAIT_S}`;
  for (;;) {
    const { status, blob } = await retryCall(() => callApi(path, { signal }), signal);
    if (status === 200) return blob;
    const sites = JSON.parse(await blob.text()).waiting_for.join(", ") || "other releases";
    notice.textContent = `Waiting for ${sites}`;
    if (!container.contains(heading)) setChildren(container, heading, notice, outcome);
  }
}

function renderResult(release, index, description, signal) {
  const result = release.statistics[index];
  const fileName = `release-${formatId(release.id)}-${index + 1}.csv`;
  const download = createButton("Download CSV", async () =>
    downloadFile(fileName, await createCsv(result)),
  );
  const definitionText = createElement("pre");
  const ontoggle = () => (definitionText.textContent = JSON.stringify(result.definition, null, 1));
  const fetchIntervals = createIntervalFetcher(release.id, index, signal);
  return createElement(
    "section.card.result",
    {},
    createElement("div.heading", {}, createElement("h2.code", {}, description), download),
    createDeferred(() => new ResultView({ result, sites: release.sites, fetchIntervals }).render()),
    createElement(
      "details",
      { ontoggle },
      createElement("summary", {}, "Definition"),
      definitionText,
    ),
  );
}

/** A request that was sent may still be pending, or have been refused. */
async function isSaved(releaseId, signal) {
  if (!releaseId) return false;
  return (await waitForJson(`/v1/releases?id=${releaseId}`, { signal })).releases.length > 0;
}

/** Opens the request page with the release's statistics, as they were typed if this tab knows. */
async function reopenRelease({ id, dataset }, { caller, signal }) {
  let draft = loadDraft(caller.name, dataset);
  if (draft && !(await isSaved(draft.releaseId, signal))) {
    const content = createHint(`You have a draft for ${dataset} that is not released.`);
    const dialog = { title: "Replace your draft?", content, acceptText: "Replace", signal };
    if (!(await showDialog(dialog))) return;
  }
  if (draft?.releaseId !== id) {
    draft = convertToDraft(await waitForJson(`/v1/releases/${id}/request`, { signal }));
  }
  saveDraft(caller.name, dataset, { ...draft, releaseId: id });
  location.hash = "#/request";
}

function renderHeading(release, blob, context) {
  const shortId = formatId(release.id);
  const output = release.format === POOLED_FORMAT ? ", pooled totals only" : "";
  const subtitle =
    `${release.dataset} · ${formatCount(release.sites.length, "site")}${output} · snapshot ` +
    `${formatId(release.snapshot)} · intervals cover the privacy noise, not sampling error`;
  const heading = createHeading(
    `Release ${shortId}`,
    subtitle,
    createButton("Edit as new request", () =>
      reopenRelease(release, context).catch((error) => heading.after(createError(error))),
    ),
    createButton("Download signed JSON", () => downloadFile(`release-${shortId}.json`, blob)),
  );
  return heading;
}

function renderVerified({ sites, roster }) {
  const badge = createBadge(`${formatCount(sites.length, "signature")} verified`, "good");
  const explanation = createHint(
    "This browser checked that every site signed these definitions and its values, and that the " +
      "pooled estimates follow from them. The sites' keys are those of roster ",
    createElement("code", {}, roster),
    ", which a steward can confirm. To check labels and intervals too, without trusting the " +
      "coordinator that served this page, run ",
    createElement("code", {}, "stickystats verify"),
    " on the signed JSON.",
  );
  return createElement("details", {}, createElement("summary", {}, badge), explanation);
}

export async function showRelease(container, context) {
  const { parameter, signal } = context;
  if (!/^[0-9a-f]{64}$/i.test(parameter)) {
    throw new Error("A release id has 64 hexadecimal digits.");
  }
  let blob;
  try {
    blob = await waitForDocument(container, parameter, signal);
  } catch (error) {
    if (error.status !== REFUSED_STATUS) throw error;
    // The operator can abandon a charged release, so the detail of that code states the cost.
    const summary =
      error.code === "roster_changed" ? "A site left the roster." : "Nothing was charged for it.";
    const title = error.code === "cancelled" ? "Cancelled request" : "Refused request";
    const heading = createHeading(title, summary);
    return setChildren(container, heading, createError(error));
  }
  const release = await parseDocument(blob);
  const paths = [`/v1/releases?id=${release.id}`, `/v1/rosters/${release.roster}`];
  const [page, roster] = await Promise.all(paths.map((path) => waitForJson(path, { signal })));
  const heading = renderHeading(release, blob, context);
  setChildren(container, heading, createHint("Verifying signatures…"));
  let verdict;
  try {
    await verifyDocument(release, roster, signal);
    verdict = renderVerified(release);
  } catch (error) {
    if (crypto.subtle && error.name !== "NotSupportedError") {
      const message = `This document failed verification, so it is not shown: ${error.message}.`;
      return setChildren(container, heading, createError({ message }));
    }
    const text = "Signatures are not verified: that needs HTTPS and a browser with Ed25519.";
    verdict = createElement("p.notice.warning", {}, text);
  }
  const results = page.releases[0].statistics.map(({ description }, index) =>
    renderResult(release, index, description, signal),
  );
  setChildren(container, heading, verdict, results);
}
