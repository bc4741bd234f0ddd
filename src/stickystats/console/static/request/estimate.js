// What an estimate tells the analyst before anything is spent.

import { getRemaining } from "../ui/accounts.js";
import {
  createBadge,
  createEarlierLink,
  createElement,
  createError,
  createHint,
  createReleaseLink,
} from "../ui/dom.js";
import { explainUnit } from "../ui/explanations.js";
import { formatCount, formatMargin, formatRounded } from "../ui/format.js";
import { listEdgeGaps, listNullEffects } from "./coverage.js";
import { formatSentence } from "./messages.js";

const CONFIRMED_SHARE = 0.1;

/** Returns the cost's share of each account that limits it, as {share, count, text}. */
export function getShares({ cost }, { dataset, caller }) {
  const quota = caller.quota[dataset.name];
  // A site with nothing left may have paid already, and must not hide the others' shares.
  const budgets = dataset.sites.map((site) => getRemaining(site.budget));
  const budget = Math.min(...budgets.filter((remaining) => remaining > 0));
  const limits = [[budget, "the smallest remaining site budget"]];
  if (quota?.total) limits.push([getRemaining(quota), "your remaining quota"]);
  return limits
    .filter(([remaining]) => cost > 0 && remaining > 0 && remaining < Infinity)
    .map(([remaining, noun]) => ({
      share: Number((cost / remaining).toPrecision(12)), // 0.01 / 0.1 is below 0.1.
      count: Math.floor((remaining / cost).toPrecision(12)),
      text: `${formatRounded((100 * cost) / remaining)}% of ${noun}`,
    }));
}

/** Returns how many new answers at the estimate's cost the caller can afford, this one included. */
export function describeRemainingCount(estimate, context) {
  if (!Number(estimate.cost)) return "";
  const isUnaffordable = estimate.refusals.some(({ code }) => code.endsWith("_exceeded"));
  const counts = getShares(estimate, context).map(({ count }) => count);
  const count = isUnaffordable || !counts.length ? 0 : Math.min(...counts);
  return `You have ${formatCount(count, "such answer")} left.`;
}

/** Returns the text of `margins`, if the estimate's statistics are counts that all share one. */
export function formatCommonMargin({ statistics }, margins) {
  const hasMeasure = statistics.some(({ definition }) => definition.column);
  return hasMeasure || new Set(margins).size > 1 ? null : formatMargin(margins[0]);
}

export function renderPreciseLink(estimate) {
  const { id, margins } = estimate.more_precise;
  const margin = formatCommonMargin(estimate, margins);
  const accuracy = margin ? ` (${margin})` : "";
  const link = createReleaseLink(id, `Read a saved, more precise answer${accuracy}, for free.`);
  return createElement("p.notice.good", {}, link);
}

function describeMargin({ definition, margin, site_margin }, { column, expected_count: rowCount }) {
  if (margin === null) return [createHint("Enter the expected rows per cell to see the margin.")];
  const perSite = site_margin === null ? "" : `, ${formatMargin(site_margin)} per site`;
  const margins = `${formatMargin(margin)} pooled${perSite}`;
  if (!definition.column) return [createElement("strong", {}, margins)];
  const subject = definition.kind === "variance" ? "The mean is within " : "";
  const rows = `${formatCount(rowCount, "row")} with a value of ${column}`;
  return [
    createElement("strong", {}, `${subject}${margins}, if a cell has ${rows}`),
    createHint(
      "The margin grows as a cell gets smaller: with a tenth of those rows it is " +
        `${formatMargin(10 * margin)}. Enter the rows that you expect in the smallest cell.`,
    ),
  ];
}

export const renderNote = (text) => createElement("p.notice.warning", {}, text);

/** `forecast` is an entry of an estimate's `statistics`, and `statistic` that of the request. */
export function renderForecast(forecast, statistic, names, columns = {}) {
  const unit = "rho" in forecast ? "rho" : "epsilon";
  const cost = `${unit} ${forecast[unit]} · ${formatCount(forecast.cell_count, "cell")}`;
  return [
    createHint("Understood as ", createElement("code", {}, forecast.description)),
    forecast.warnings.map(({ detail }) => renderNote(formatSentence(detail))),
    listEdgeGaps(forecast.definition, columns, names).map(renderNote),
    listNullEffects(forecast.definition, columns).map((effects, index) =>
      effects.map(({ isKept, text }) =>
        (isKept ? renderNote : createHint)(`Step ${index + 1} ${text}`),
      ),
    ),
    describeMargin(forecast, statistic),
    createHint(cost, " ", forecast.is_charged && createBadge("Already paid", "good")),
  ];
}

export const describeRefusal = ({ detail, sites }) =>
  `Would be refused${sites.length ? ` by ${sites.join(", ")}` : ""}: ${detail}`;

export function renderCost(estimate, context) {
  const renderRefusal = (refusal) => createError({ message: describeRefusal(refusal) });
  return [
    createElement("p.cost", {}, estimate.cost, " ", createElement("small", {}, estimate.unit)),
    createElement("strong.optional", {}, describeRemainingCount(estimate, context) || null),
    getShares(estimate, context).map(({ text }) => createHint(text)),
    estimate.saved &&
      createElement("p.notice.good", {}, "This release is saved. Reading it is free."),
    estimate.more_precise && renderPreciseLink(estimate),
    estimate.earlier && createElement("p.notice.good", {}, createEarlierLink(estimate.earlier)),
    estimate.refusals.map(renderRefusal),
    explainUnit(estimate.unit),
  ];
}

export const exceedsCost = (estimate, seenEstimate) =>
  Number(estimate.cost) > Number(seenEstimate?.cost ?? 0);

/** Returns why a release needs a confirmation. `seenEstimate` is the one on display, or null. */
export function listConcerns(estimate, seenEstimate, context) {
  const concerns = getShares(estimate, context)
    .filter(({ share }) => share >= CONFIRMED_SHARE)
    .map(({ text }) => `This release spends ${text}.`);
  if (estimate.more_precise && Number(estimate.cost)) {
    concerns.push("A saved answer to this question is at least as precise, and free to read.");
  }
  if (exceedsCost(estimate, seenEstimate)) {
    concerns.push(
      seenEstimate
        ? `The cost has risen from ${seenEstimate.cost}, which was on display, to ${estimate.cost}.`
        : `The cost, ${estimate.cost}, was not yet on display.`,
    );
  }
  for (const [index, { warnings }] of estimate.statistics.entries()) {
    const seenWarnings = seenEstimate?.statistics[index]?.warnings ?? [];
    for (const { code, detail } of warnings) {
      if (code === "matches_nobody" || !seenWarnings.some((seen) => seen.detail === detail)) {
        concerns.push(formatSentence(`Statistic ${index + 1}: ${detail}`));
      }
    }
  }
  return concerns;
}
