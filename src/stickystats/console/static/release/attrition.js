// A histogram's cases, read as exclusion steps.

import { listNullEffects } from "../request/coverage.js";
import { createChart } from "../ui/chart.js";
import { createButton, createElement, createHint, downloadFile } from "../ui/dom.js";
import { formatNumber } from "../ui/format.js";
import { createNumberColumn, createPager, createTable } from "../ui/tables.js";
import { getAxisName } from "./cells.js";
import { createCsv } from "./csv.js";
import { createDownloads } from "./downloads.js";
import { explainValues, getQuantity } from "./quantity.js";

export const hasAttrition = ({ definition, axes }) =>
  definition.kind === "histogram" && axes.filter(({ column }) => column === null).length === 1;

/** Returns the intervals of the rows that each case removes, and of those that reach it. */
function fetchSteps({ result: { axes, pooled }, fetchIntervals }) {
  const { labels } = axes.at(-1);
  const sums = labels.map(() => [0]);
  pooled.forEach(({ estimate }, index) => (sums[index % labels.length][0] += estimate));
  return fetchIntervals("attrition", sums);
}

/** Returns a CSV file with a row per step, and a last one for the final cohort. */
export async function createAttritionCsv(source) {
  const { definition, axes, sites, legend } = source.result;
  const { count, remaining } = await fetchSteps(source);
  const pooled = count.map((interval, index) => ({
    ...interval,
    start: remaining[index],
    remaining: remaining[index + 1] ?? remaining[index],
  }));
  const labels = axes.at(-1).labels.map((label) => label ?? "final cohort");
  const result = { definition, axes: [{ column: null, labels }], pooled, legend };
  return createCsv({ ...result, sites: axes.length === 1 ? sites : {} }, ["start", "remaining"]);
}

export async function renderAttrition(source) {
  const { definition, axes } = source.result;
  const quantity = getQuantity(definition);
  const { labels } = axes.at(-1);
  const { count: removed, remaining } = await fetchSteps(source);
  const nullEffects = listNullEffects(definition, source.columns);
  const describeNulls = (index) => nullEffects[index].map(({ text }) => `This step ${text}`);
  const chart = createChart(remaining.slice(1), true);
  const renderCount = ({ estimate, high }) => [
    formatNumber(estimate),
    createElement("span.hint", {}, ` ±${formatNumber(high - estimate, 0, "ceil")}`),
  ];
  const renderRow = (index) => [
    [
      createElement("code", {}, labels[index]),
      describeNulls(index).map((text) => createHint(text)),
    ],
    ...[remaining[index], removed[index], remaining[index + 1]].map(renderCount),
    chart.drawPoint(remaining[index + 1]),
  ];
  const numberColumns = ["Start", "Removed", "Remaining"].map(createNumberColumn);
  const columns = ["Step: removes rows where", ...numberColumns, chart.column];
  const otherNames = axes.slice(0, -1).map(getAxisName);
  const stepIndexes = [...labels.keys()].slice(0, -1);
  const downloads = createDownloads(source, "Rows that remain after each step", () =>
    remaining.map((interval, index) => {
      const step =
        index && [`After removing ${labels[index - 1]}.`, ...describeNulls(index - 1)].join(" ");
      return quantity.createFigureRow(step || "Start", interval);
    }),
  );
  const downloadCsv = async () =>
    downloadFile(`${source.fileName}-attrition.csv`, await createAttritionCsv(source));
  // With one axis, the statistic's own CSV file is this table.
  if (otherNames.length)
    downloads.prepend(createButton("Download attrition CSV", downloadCsv, "quiet"));
  return [
    createPager(stepIndexes, (page) => createTable(columns, page.map(renderRow))),
    createHint(
      "Each step removes the rows that match its case. The last remaining count is the final " +
        "cohort. ± is the 95% margin.",
      Boolean(definition.events) &&
        " A step keeps the rows for which its case is null, as a comparison is for a patient " +
          "who lacks the event or its value.",
      otherNames.length > 0 && ` Counts are totals over the cells of ${otherNames.join(" and ")}.`,
    ),
    explainValues(quantity, removed),
    downloads,
  ];
}
