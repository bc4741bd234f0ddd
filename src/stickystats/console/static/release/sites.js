// One cell's values by site, each with the interval of that site's noise.

import { createChart } from "../ui/chart.js";
import { createHint } from "../ui/dom.js";
import { createNumberColumn, createPager, createTable } from "../ui/tables.js";
import { getCellIntegers, widenIntervals } from "./document.js";
import { createDownloads } from "./downloads.js";
import { explainValues, getQuantity, INTERVAL_COLUMN } from "./quantity.js";

export async function renderSites(source, cellIndex, labels) {
  const { result, sites, fetchIntervals } = source;
  const quantity = getQuantity(result.definition);
  const sums = sites.map(({ name }) => getCellIntegers(result.sites[name], cellIndex));
  const intervals = (await fetchIntervals("sites", sums))[quantity.name];
  widenIntervals(intervals, quantity.name, result.definition);
  const chart = createChart(intervals, quantity.isCount);
  const valueColumn = createNumberColumn(quantity.title);
  const columns = ["Site", "Snapshot", "As of", valueColumn, INTERVAL_COLUMN, chart.column];
  const renderRow = (index) => {
    const [{ name, snapshot, as_of }, interval] = [sites[index], intervals[index]];
    const numbers = [quantity.formatEstimate(interval), quantity.formatInterval(interval)];
    return [name, snapshot, as_of ?? "–", ...numbers, chart.drawPoint(interval)];
  };
  return [
    createPager([...sites.keys()], (page) => createTable(columns, page.map(renderRow))),
    createHint(
      "Each site adds its own noise. Where intervals overlap, noise may explain the difference.",
    ),
    explainValues(quantity, intervals),
    createDownloads(source, `${quantity.title} by site${labels && ` for ${labels}`}`, () =>
      sites.map(({ name }, index) => quantity.createFigureRow(name, intervals[index])),
    ),
  ];
}
