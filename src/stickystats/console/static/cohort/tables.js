// The tables of an analysis, as `POST /v1/releases/ID/cohort-tables` returns them.

import { appendColumns } from "../release/csv.js";
import { renderNote } from "../request/estimate.js";
import { createButton, createElement, createHint, downloadFile } from "../ui/dom.js";
import { formatNumber } from "../ui/format.js";
import { createNumberColumn, createTable } from "../ui/tables.js";
import { renderCurves } from "./curves.js";

function formatValue({ unit, places }, value) {
  return formatNumber(value, places) + (unit === "percent" ? "%" : "");
}

const formatEstimate = (cell) =>
  cell.estimate === null ? "No estimate" : formatValue(cell, cell.estimate);

function formatRange(cell) {
  const [low, high] = [cell.low, cell.high].map((value) => value !== null && formatValue(cell, value));
  if (low && high) return `${low} to ${high}`;
  return low ? `at least ${low}` : high ? `at most ${high}` : "no bounds";
}

function renderCell(cell) {
  if (!cell) return null;
  const range = createElement("span.range", {}, formatRange(cell));
  return [createElement("span.estimate", {}, formatEstimate(cell)), " ", range];
}

function renderValues({ label_title, labels, columns }, analysis) {
  if (analysis === "count") {
    const [cell] = Object.values(columns)[0];
    const estimate = createElement("span.estimate", {}, formatEstimate(cell));
    return createElement(
      "div",
      {},
      createElement("p.cost", {}, estimate, " ", createElement("small", {}, "patients")),
      createHint("95% interval ", createElement("span.range", {}, formatRange(cell))),
    );
  }
  const titles = [label_title, ...Object.keys(columns).map(createNumberColumn)];
  const renderRow = (label, index) => [
    label,
    ...Object.values(columns).map((cells) => renderCell(cells[index])),
  ];
  return createTable(titles, labels.map(renderRow));
}

/** `describeSource()` returns the texts {cohort, release}, which every download has. */
export function renderTables(tables, analysis, describeSource) {
  return tables.map((table, index) => {
    const fileName = `${analysis}${index ? `-${index + 1}` : ""}`;
    const downloadCsv = () => {
      const { cohort, release } = describeSource();
      const fields = { Cohort: cohort, Release: release, Notes: table.notes.join(" ") };
      downloadFile(`${fileName}.csv`, appendColumns(table.csv, fields));
    };
    const getCaptions = () => {
      const { cohort, release } = describeSource();
      return [`Cohort: ${cohort}`, `Release ${release}`, ...table.notes];
    };
    return createElement(
      "div.stack.compact",
      {},
      createElement(
        "div.heading",
        {},
        createElement("h4", {}, table.title),
        createButton("Download CSV", downloadCsv, "quiet"),
      ),
      table.missing_sites.length > 0 && renderNote(`Missing sites: ${table.missing_sites.join(", ")}`),
      analysis === "survival" && renderCurves(table, getCaptions),
      renderValues(table, analysis),
      createElement("div", {}, table.notes.map((text) => createHint(text))),
    );
  });
}
