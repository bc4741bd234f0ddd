// The cells of one entry of a document's `statistics`, which are row-major over its axes.

import { yieldToBrowser } from "./dom.js";

const CSV_CHUNK_ROWS = 2000;
// A spreadsheet evaluates text that starts with one of these, even after leading white space.
const FORMULA_PATTERN = /^(\s*[=+\-@＝＋－＠]|[\t\r\n])/;

export const getAxisName = (axis) => axis.column ?? "case";

/** Returns the labels of a cell, with null for a null cell and for no case. */
export function getCellLabels(axes, cellIndex) {
  const labels = new Array(axes.length);
  for (let index = axes.length - 1, remainder = cellIndex; index >= 0; index--) {
    const axisLabels = axes[index].labels;
    labels[index] = axisLabels[remainder % axisLabels.length];
    remainder = Math.floor(remainder / axisLabels.length);
  }
  return labels;
}

function encodeText(text) {
  if (text === null) return "";
  return `"${FORMULA_PATTERN.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** Returns a CSV file with one row per cell: labels, pooled intervals and each site's value. */
export async function createCsv({ definition, axes, pooled, sites }, siteNames) {
  const nestedNames = definition.kind === "variance" ? ["standard_deviation", "mean"] : [];
  const bounds = ["estimate", "low", "high"];
  const nestedTitles = nestedNames.flatMap((name) => bounds.map((bound) => `${name}_${bound}`));
  const titles = [...axes.map(getAxisName), ...bounds, ...nestedTitles, ...siteNames];
  const encodedAxes = axes.map(({ labels }) => ({ labels: labels.map(encodeText) }));
  const siteValues = siteNames.map((name) => sites[name].values);
  const encodeRow = (cellIndex) => {
    const cell = pooled[cellIndex];
    const numbers = [];
    for (const interval of [cell, ...nestedNames.map((name) => cell[name])]) {
      numbers.push(interval.estimate, interval.low, interval.high);
    }
    for (const values of siteValues) numbers.push(values[cellIndex]);
    return [...getCellLabels(encodedAxes, cellIndex), ...numbers].join(",") + "\r\n";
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
