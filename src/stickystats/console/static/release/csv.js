// One statistic as a CSV file.

import { yieldToBrowser } from "../ui/dom.js";
import { getAxisName, getCellLabels } from "./cells.js";

const CSV_CHUNK_ROWS = 2000;
// A spreadsheet evaluates text that starts with one of these, even after leading white space.
const FORMULA_PATTERN = /^(\s*[=+\-@＝＋－＠]|[\t\r\n])/;

function encodeText(text) {
  if (text === null) return "";
  return `"${FORMULA_PATTERN.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** Returns the CSV text `csv` as a file with a column per field, whose text is in the first row. */
export function appendColumns(csv, fields) {
  const records = csv.match(/(?:"[^"]*"|[^"\r\n])+/g);
  const additions = [Object.keys(fields), Object.values(fields)];
  const lines = records.map((record, index) => {
    const texts = additions[index] ?? additions[0].map(() => null);
    return `${[record, ...texts.map(encodeText)].join(",")}\r\n`;
  });
  return new Blob(lines, { type: "text/csv" });
}

/** Appends underscores to each name that is in `usedNames`, and adds the results to that set. */
function reserveNames(names, usedNames) {
  return names.map((name) => {
    while (usedNames.has(name)) name += "_";
    usedNames.add(name);
    return name;
  });
}

/**
 * Returns a CSV file with one row per cell: labels, pooled intervals and each site's value.
 * `extraNames` are further fields of a cell that hold an interval. With a `legend`, the first row
 * defines the generated names in a last column.
 */
export async function createCsv(result, extraNames = []) {
  const { definition, axes, pooled, sites = {}, legend = [] } = result;
  const siteNames = Object.keys(sites);
  const nestedNames = definition.kind === "variance" ? ["standard_deviation", "mean"] : extraNames;
  const bounds = ["estimate", "low", "high"];
  const nestedTitles = nestedNames.flatMap((name) => bounds.map((bound) => `${name}_${bound}`));
  const usedNames = new Set();
  const valueTitles = reserveNames([...bounds, ...nestedTitles, ...siteNames], usedNames);
  const titles = [...reserveNames(axes.map(getAxisName), usedNames), ...valueTitles];
  if (legend.length) titles.push(...reserveNames(["definitions"], usedNames));
  const encodedAxes = axes.map(({ column, labels }) => ({
    labels: labels.map((label) => encodeText(column === null ? (label ?? "otherwise") : label)),
  }));
  const siteValues = siteNames.map((name) => sites[name].values);
  const encodeRow = (cellIndex) => {
    const cell = pooled[cellIndex];
    const numbers = [];
    for (const interval of [cell, ...nestedNames.map((name) => cell[name])]) {
      numbers.push(interval.estimate, interval.low, interval.high);
    }
    for (const values of siteValues) numbers.push(values[cellIndex]);
    const fields = [...getCellLabels(encodedAxes, cellIndex), ...numbers];
    if (legend.length) fields.push(cellIndex ? "" : encodeText(legend.join("; ")));
    return fields.join(",") + "\r\n";
  };
  const chunks = [titles.map(encodeText).join(",") + "\r\n"];
  for (let start = 0; start < pooled.length; start += CSV_CHUNK_ROWS) {
    const length = Math.min(CSV_CHUNK_ROWS, pooled.length - start);
    chunks.push(
      new Blob([Array.from({ length }, (_, offset) => encodeRow(start + offset)).join("")]),
    );
    await yieldToBrowser();
  }
  return new Blob(chunks, { type: "text/csv" });
}
