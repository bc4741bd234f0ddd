// The release page: waits for a pending release, then shows and verifies its document.

import { waitForJson } from "../api/calls.js";
import { listEdgeGaps } from "../request/coverage.js";
import { convertToDraft, loadDraft, saveDraft } from "../request/drafts.js";
import { renderNote } from "../request/estimate.js";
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
import { describeClamp, explainUnit } from "../ui/explanations.js";
import { formatCount, formatId } from "../ui/format.js";
import { createAttritionCsv, hasAttrition } from "./attrition.js";
import { createCsv } from "./csv.js";
import { parseDocument, POOLED_FORMAT } from "./document.js";
import { getDerivedNames, nameDerivedColumns, removeLegend, renderLegend } from "./names.js";
import { applyWording, createSummary, getOwnNames, loadWording, matchStatistics } from "./own-names.js";
import { findReleaseId, waitForDocument } from "./pending.js";
import { createIntervalFetcher } from "./quantity.js";
import { createRefinement } from "./refinement.js";
import { renderRefusal } from "./refusal.js";
import { convertToMargins, fetchSavedRequest } from "./request.js";
import { ResultView } from "./result.js";
import { verifyDocument } from "./verification.js";

const REFUSED_STATUS = 409;

/** Returns {result, names, summary} per statistic, in the analyst's own wording if it is known. */
function nameStatistics({ id, statistics }, summaries, caller) {
  const wording = loadWording(caller.name, id);
  const matches = matchStatistics(wording, statistics);
  const names = getDerivedNames(statistics);
  return statistics.map((result, index) =>
    matches
      ? {
          result: applyWording(result, matches[index]),
          names: getOwnNames(result.definition, matches[index]),
          summary: createSummary(wording, matches[index]),
        }
      : { result: nameDerivedColumns(result, names), names, summary: summaries[index] },
  );
}

function renderResult(release, index, { summary, names, ...named }, { dataset, signal }) {
  const { description, title, legend } = summary;
  const result = { ...named.result, legend };
  const { definition } = result;
  const { columns } = dataset.schema;
  const gaps = listEdgeGaps(definition, columns, names);
  const clampNote = definition.column && describeClamp(definition.lower, definition.upper);
  const source = {
    result,
    sites: release.sites,
    columns,
    title,
    notes: [...gaps, clampNote, `Release ${formatId(release.id)}: ${description}`].filter(Boolean),
    fileName: `release-${formatId(release.id)}-${index + 1}`,
    fetchIntervals: createIntervalFetcher(release.id, index, signal),
  };
  const isAttritionTable = hasAttrition(result) && result.axes.length === 1;
  const download = createButton("Download CSV", async () => {
    const csv = await (isAttritionTable ? createAttritionCsv(source) : createCsv(result));
    downloadFile(`${source.fileName}.csv`, csv);
  });
  const definitionText = createElement("pre");
  const ontoggle = () => (definitionText.textContent = JSON.stringify(result.definition, null, 1));
  return createElement(
    "section.card.result",
    {},
    createElement("div.heading", {}, createElement("h2.code", {}, removeLegend(summary)), download),
    renderLegend(summary),
    gaps.map(renderNote),
    createDeferred(() => new ResultView(source).render()),
    clampNote && createHint(clampNote),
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
    const request = await fetchSavedRequest(id, { caller, signal });
    draft = convertToDraft(await convertToMargins(request, signal));
  }
  saveDraft(caller.name, dataset, { ...draft, releaseId: id });
  location.hash = "#/request";
}

function renderHeading(release, blob, { statistics, cost, date }, context) {
  const { dataset } = context;
  let errorView;
  const showError = (error) => {
    errorView?.remove();
    heading.after((errorView = createError(error)));
  };
  const shortId = formatId(release.id);
  const output = release.format === POOLED_FORMAT ? ", pooled totals only" : "";
  const parts = [
    `Release ${shortId}${date ? ` of ${date}` : ""}`,
    release.dataset,
    `${formatCount(release.sites.length, "site")}${output}`,
    `cost ${dataset.unit} ${cost}`,
    `snapshot ${formatId(release.snapshot)}`,
  ];
  const isOlder = dataset.snapshot !== null && dataset.snapshot !== release.snapshot;
  const subtitle = [parts.join(" · "), isOlder && [" ", createBadge("Older snapshot", "warning")]];
  const otherCount = statistics.length - 1;
  const heading = createHeading(
    statistics[0].title + (otherCount ? `, and ${formatCount(otherCount, "other statistic")}` : ""),
    subtitle,
    createButton("Edit as new request", () => reopenRelease(release, context).catch(showError)),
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
  if (!/^[0-9a-f]{12,64}$/i.test(parameter)) {
    throw new Error("A release's address has the first 12 to 64 hexadecimal digits of its id.");
  }
  if (parameter.length < 64) {
    return location.replace(`#/releases/${await findReleaseId(parameter, signal)}`);
  }
  let blob, missingSites;
  try {
    ({ blob, missingSites } = await waitForDocument(container, context));
  } catch (error) {
    if (error.status !== REFUSED_STATUS) throw error;
    return setChildren(container, renderRefusal(error, context));
  }
  const release = await parseDocument(blob);
  const paths = [`/v1/releases?id=${release.id}`, `/v1/rosters/${release.roster}`];
  const [page, roster] = await Promise.all(paths.map((path) => waitForJson(path, { signal })));
  const [entry] = page.releases;
  context = { ...context, dataset: context.datasets.find(({ name }) => name === entry.dataset) };
  const named = nameStatistics(release, entry.statistics, context.caller);
  const statistics = named.map(({ summary }) => summary);
  const heading = renderHeading(release, blob, { ...entry, statistics }, context);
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
  const results = named.map((item, index) => renderResult(release, index, item, context));
  const notices = missingSites
    ? [createElement("p.notice.warning", {}, `Missing sites: ${missingSites}`)]
    : [];
  const footer = [
    createHint("Intervals cover the privacy noise, not sampling error."),
    explainUnit(context.dataset.unit),
  ];
  const refinement = createRefinement(release.id, context);
  setChildren(container, heading, verdict, notices, refinement, results, footer);
}
