// A histogram's cases, read as exclusion steps.

import { createChart } from "../ui/chart.js";
import { createElement, createHint } from "../ui/dom.js";
import { formatNumber } from "../ui/format.js";
import { createNumberColumn, createPager, createTable } from "../ui/tables.js";
import { getAxisName } from "./cells.js";
import { explainValues, getQuantity } from "./quantity.js";

export const hasAttrition = ({ definition, axes }) =>
  definition.kind === "histogram" && axes.filter(({ column }) => column === null).length === 1;

export async function renderAttrition({ result: { definition, axes, pooled }, fetchIntervals }) {
  const quantity = getQuantity(definition);
  const { labels } = axes.at(-1);
  const sums = labels.map(() => [0]);
  pooled.forEach(({ estimate }, index) => (sums[index % labels.length][0] += estimate));
  const { count: removed, remaining } = await fetchIntervals("attrition", sums);
  const chart = createChart(remaining, true);
  const renderCount = ({ estimate, high }) => [
    formatNumber(estimate),
    createElement("span.hint", {}, ` ±${formatNumber(high - estimate, 0, "ceil")}`),
  ];
  const renderRow = (index) => [
    createElement("code", {}, labels[index]),
    ...[remaining[index], removed[index], remaining[index + 1]].map(renderCount),
    chart.drawPoint(remaining[index + 1]),
  ];
  const numberColumns = ["Start", "Removed", "Remaining"].map(createNumberColumn);
  const columns = ["Exclusion step", ...numberColumns, chart.column];
  const otherNames = axes.slice(0, -1).map(getAxisName);
  const stepIndexes = [...labels.keys()].slice(0, -1);
  return [
    createPager(stepIndexes, (page) => createTable(columns, page.map(renderRow))),
    createHint(
      "Each step removes the rows that match its case. The last remaining count is the final " +
        "cohort. ± is the 95% margin.",
      otherNames.length > 0 && ` Counts are totals over the cells of ${otherNames.join(" and ")}.`,
    ),
    explainValues(quantity, removed),
  ];
}
