// The values of one released statistic.
// A `source` is {result, sites, columns, title, notes, fileName, fetchIntervals}.

import { createChart, getSeriesColor } from "../ui/chart.js";
import { createButton, createElement, createHint, createLoader, setChildren } from "../ui/dom.js";
import { createField, createInput, createSelect } from "../ui/fields.js";
import { createNumberColumn, createPager, createTable } from "../ui/tables.js";
import { hasAttrition, renderAttrition } from "./attrition.js";
import { findCells, getAxisName, getCellLabels, getDisplayAxes, groupCells } from "./cells.js";
import { createDownloads } from "./downloads.js";
import { explainValues, getQuantity, INTERVAL_COLUMN } from "./quantity.js";
import { renderSites } from "./sites.js";

const MIN_FILTERED_CELLS = 13;

export class ResultView {
  #source;
  #quantity;
  #axes;
  #siteView = createElement("div.stack.compact.sites");
  #selectedIndex = null;

  constructor(source) {
    this.#source = source;
    this.#quantity = getQuantity(source.result.definition);
    this.#axes = getDisplayAxes(source.result.axes);
  }

  render() {
    if (!this.#axes.length) return this.#renderSingleCell();
    const { result } = this.#source;
    const cellView = createElement("div.cells");
    const filter = createInput({ type: "search", oninput: () => showCells() });
    const names = this.#axes.map(getAxisName);
    const options = names.map((name, index) => {
      const groupNames = names.toSpliced(index, 1).join(" and ");
      return [index, `${name}, within each ${groupNames}`];
    });
    const seriesAxis = createSelect(options, { oninput: () => showCells() });
    seriesAxis.value = names.length - 1;
    const showCells = () => {
      const axisIndex = Number(seriesAxis.value);
      const cells = groupCells(this.#axes, findCells(this.#axes, filter.value), axisIndex);
      setChildren(
        cellView,
        createPager(cells, (page) => this.#renderCells(page, axisIndex)),
      );
    };
    showCells();
    return [
      hasAttrition(result) && [
        createElement("h3", {}, "Cases as exclusion steps"),
        createElement("div.attrition", {}, createLoader(renderAttrition(this.#source))),
        createElement("h3", {}, "Cells"),
      ],
      createElement(
        "div.row.optional",
        {},
        names.length > 1 && createField("Compare", seriesAxis),
        result.pooled.length >= MIN_FILTERED_CELLS && createField("Filter cells", filter),
      ),
      cellView,
      this.#siteView,
    ];
  }

  #getInterval(cellIndex) {
    const cell = this.#source.result.pooled[cellIndex];
    return this.#source.result.definition.kind === "variance" ? cell.standard_deviation : cell;
  }

  #renderSingleCell() {
    const [quantity, interval] = [this.#quantity, this.#getInterval(0)];
    const value = createElement("p.cost", {}, quantity.formatEstimate(interval));
    const caption = `${quantity.title}, 95% interval ${quantity.formatInterval(interval)}`;
    const { mean } = this.#source.result.pooled[0];
    if (this.#source.result.sites) this.#showSites(0);
    return [
      createElement("div", {}, value, createHint(caption), explainValues(quantity, [interval])),
      mean &&
        createElement(
          "div.mean",
          {},
          createElement("strong", {}, quantity.formatEstimate(mean)),
          createHint(`Mean, 95% interval ${quantity.formatInterval(mean)}`),
        ),
      this.#siteView,
    ];
  }

  #renderCells(cells, seriesAxisIndex) {
    if (!cells.length) return createHint("No cell matches.");
    const indexes = cells.map(({ cellIndex }) => cellIndex);
    const isGrouped = this.#axes.length > 1;
    const { definition, pooled, sites } = this.#source.result;
    const { title, isCount, formatEstimate, formatInterval } = this.#quantity;
    const hasMean = definition.kind === "variance";
    const intervals = indexes.map((index) => this.#getInterval(index));
    const chart = createChart(intervals, isCount);
    const formatCells = (interval) => [formatEstimate(interval), formatInterval(interval)];
    const rows = indexes.map((cellIndex, rowIndex) => [
      ...getCellLabels(this.#axes, cellIndex),
      ...(hasMean ? formatCells(pooled[cellIndex].mean) : []),
      ...formatCells(intervals[rowIndex]),
      ...(sites ? [this.#createSitesButton(cellIndex)] : []),
      chart.drawPoint(
        intervals[rowIndex],
        isGrouped ? getSeriesColor(cells[rowIndex].seriesIndex) : "",
      ),
    ]);
    const columns = [
      ...this.#axes.map(getAxisName),
      ...(hasMean ? [createNumberColumn("Mean"), INTERVAL_COLUMN] : []),
      createNumberColumn(title),
      INTERVAL_COLUMN,
      ...(sites ? [{ title: "By site", className: "actions" }] : []),
      chart.column,
    ];
    const table = createTable(columns, rows);
    table.querySelectorAll("tbody tr").forEach((row, index) => {
      const isFirst = index > 0 && cells[index].groupKey !== cells[index - 1].groupKey;
      row.classList.toggle("group-start", isFirst);
    });
    const coverage =
      cells.length < pooled.length ? `: ${cells.length} of ${pooled.length} cells` : "";
    const getRows = () => cells.map((cell) => this.#createFigureRow(cell, seriesAxisIndex));
    return [
      table,
      explainValues(this.#quantity, intervals),
      createDownloads(this.#source, `${title}${coverage}`, getRows),
    ];
  }

  #createFigureRow({ cellIndex, seriesIndex }, seriesAxisIndex) {
    const labels = getCellLabels(this.#axes, cellIndex);
    const row = this.#quantity.createFigureRow(
      labels[seriesAxisIndex],
      this.#getInterval(cellIndex),
    );
    if (labels.length === 1) return row;
    const parts = this.#axes.map(getAxisName).map((name, index) => `${name} ${labels[index]}`);
    return { ...row, seriesIndex, group: parts.toSpliced(seriesAxisIndex, 1).join(", ") };
  }

  #createSitesButton(cellIndex) {
    const onclick = async () => {
      const pressedButton = button.closest("table").querySelector("[aria-pressed=true]");
      pressedButton?.setAttribute("aria-pressed", "false");
      button.ariaPressed = "true";
      await Promise.allSettled([this.#showSites(cellIndex)]);
      requestAnimationFrame(() => this.#siteView.scrollIntoView({ block: "nearest" }));
    };
    const button = createButton("Sites", onclick, "quiet", {
      "aria-label": `Sites for ${getCellLabels(this.#axes, cellIndex).join(", ")}`,
      "aria-pressed": String(cellIndex === this.#selectedIndex),
    });
    return button;
  }

  #showSites(cellIndex) {
    this.#selectedIndex = cellIndex;
    const labels = getCellLabels(this.#axes, cellIndex).join(", ");
    const title = createElement("h3", {}, labels ? `By site: ${labels}` : "By site");
    const contentPromise = renderSites(this.#source, cellIndex, labels);
    setChildren(this.#siteView, title, createLoader(contentPromise));
    return contentPromise;
  }
}
