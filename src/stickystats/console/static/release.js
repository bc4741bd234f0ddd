// The release page: waits for a pending release, then shows each statistic's cells and sites.

import { callApi, fetchJson, retryCall } from "./api.js";
import { createCsv, getAxisName, getCellLabels } from "./cells.js";
import { createChart } from "./chart.js";
import {
  createButton,
  createDeferred,
  createElement,
  createError,
  createField,
  createHeading,
  createHint,
  createInput,
  createPager,
  createTable,
  downloadFile,
  setChildren,
  yieldToBrowser,
} from "./dom.js";
import { formatCount, formatNumber } from "./format.js";

const DOCUMENT_FORMAT = 1;
const POLL_WAIT_S = 2;
const MIN_FILTERED_CELLS = 13;
const VALUE_TITLES = {
  count: "Count",
  histogram: "Count",
  mean: "Mean",
  variance: "Standard deviation",
};

const createNumberColumn = (title) => ({ title, className: "number" });

/** One statistic. A variance is shown as a standard deviation; its CSV file has both. */
class ResultView {
  #siteView = createElement("div.stack.sites");
  #selectedIndex = null;

  constructor(result, sites) {
    const { kind, scale = 0 } = result.definition;
    this.result = result;
    this.sites = sites;
    this.isVariance = kind === "variance";
    this.hasBars = kind === "count" || kind === "histogram";
    this.valueColumn = createNumberColumn(VALUE_TITLES[kind]);
    this.formatValue = (value) => formatNumber(value, this.hasBars ? 0 : scale + 2);
  }

  render() {
    const { axes, pooled } = this.result;
    if (!axes.length) {
      const point = this.#getPoint(0);
      this.#showSites(0);
      const caption = `${this.valueColumn.title}, 95% interval ${this.#formatInterval(point)}`;
      const value = createElement("p.cost", {}, this.formatValue(point.estimate));
      return [createElement("div", {}, value, createHint(caption)), this.#siteView];
    }
    const cellView = createElement("div.cells");
    const showCells = (indexes) =>
      setChildren(
        cellView,
        createPager(indexes, (page) => this.#renderCells(page)),
      );
    const filter = createInput({
      type: "search",
      oninput: () => showCells(this.#findCells(filter.value)),
    });
    showCells([...pooled.keys()]);
    return [
      pooled.length >= MIN_FILTERED_CELLS && createField("Filter cells", filter),
      cellView,
      this.#siteView,
    ];
  }

  #getPoint(cellIndex) {
    const cell = this.result.pooled[cellIndex];
    return this.isVariance ? cell.standard_deviation : cell;
  }

  #getLabels(cellIndex) {
    const { axes } = this.result;
    return getCellLabels(axes, cellIndex).map(
      (label, index) => label ?? (axes[index].column === null ? "(no case)" : "(null)"),
    );
  }

  #formatInterval({ low, high }) {
    return `${this.formatValue(low)} to ${this.formatValue(high)}`;
  }

  #findCells(text) {
    const terms = text.toLowerCase().split(/\s+/);
    return [...this.result.pooled.keys()].filter((cellIndex) => {
      const labels = this.#getLabels(cellIndex).join("\n").toLowerCase();
      return terms.every((term) => labels.includes(term));
    });
  }

  #renderCells(indexes) {
    if (!indexes.length) return createHint("No cell matches.");
    const chart = createChart(
      indexes.map((index) => this.#getPoint(index)),
      this.hasBars,
    );
    const rows = indexes.map((cellIndex) => {
      const [labels, point] = [this.#getLabels(cellIndex), this.#getPoint(cellIndex)];
      const onclick = () => {
        table.querySelector("[aria-pressed=true]")?.setAttribute("aria-pressed", "false");
        button.ariaPressed = "true";
        this.#showSites(cellIndex);
        this.#siteView.scrollIntoView({ block: "nearest" });
      };
      const button = createButton("Sites", onclick, "quiet", {
        "aria-label": `Sites for ${labels.join(", ")}`,
        "aria-pressed": String(cellIndex === this.#selectedIndex),
      });
      const mean = this.isVariance
        ? [this.formatValue(this.result.pooled[cellIndex].mean.estimate)]
        : [];
      const numbers = [...mean, this.formatValue(point.estimate), this.#formatInterval(point)];
      return [...labels, ...numbers, chart.drawPoint(point), button];
    });
    const columns = [
      ...this.result.axes.map(getAxisName),
      ...(this.isVariance ? [createNumberColumn("Mean")] : []),
      this.valueColumn,
      { title: "95% interval", className: "number hint" },
      chart.column,
      createNumberColumn("By site"),
    ];
    const table = createTable(columns, rows);
    return table;
  }

  #showSites(cellIndex) {
    this.#selectedIndex = cellIndex;
    const points = this.sites.map(({ name }) => {
      const value = this.result.sites[name].values[cellIndex];
      return { estimate: this.isVariance && value !== null ? Math.sqrt(value) : value };
    });
    const chart = createChart(points, this.hasBars);
    const columns = ["Site", "Snapshot", "As of", this.valueColumn, chart.column];
    const renderRow = (index) => {
      const [{ name, snapshot, as_of }, point] = [this.sites[index], points[index]];
      return [
        name,
        snapshot,
        as_of ?? "–",
        this.formatValue(point.estimate),
        chart.drawPoint(point),
      ];
    };
    const title = ["By site", this.#getLabels(cellIndex).join(", ")].filter(Boolean).join(": ");
    const pager = createPager([...points.keys()], (page) =>
      createTable(columns, page.map(renderRow)),
    );
    setChildren(this.#siteView, createElement("h3", {}, title), pager);
  }
}

function renderResult(release, index, description) {
  const result = release.statistics[index];
  const fileName = `release-${release.id.slice(0, 12)}-${index + 1}.csv`;
  const siteNames = release.sites.map(({ name }) => name);
  const download = createButton("Download CSV", async () =>
    downloadFile(fileName, await createCsv(result, siteNames)),
  );
  const heading = createElement(
    "div.heading",
    {},
    createElement("h2.code", {}, description),
    download,
  );
  const definitionText = createElement("pre");
  const ontoggle = () => (definitionText.textContent = JSON.stringify(result.definition, null, 1));
  const definition = createElement(
    "details",
    { ontoggle },
    createElement("summary", {}, "Definition"),
    definitionText,
  );
  const view = createDeferred(() => new ResultView(result, release.sites).render());
  return createElement("section.card.result", {}, heading, view, definition);
}

/** Skips the sites' `sums`, which no page shows and which take most of the time to parse. */
async function parseDocument(blob) {
  // A quote inside a JSON string is escaped, so this pattern cannot match in a label.
  const text = (await blob.text()).replace(/,"sums":\[[^}]*/g, "");
  await yieldToBrowser();
  return JSON.parse(text);
}

async function waitForDocument(container, releaseId, signal) {
  const showStatus = (notice) =>
    setChildren(
      container,
      createHeading("Pending release", "It finishes even if you close this page."),
      notice,
    );
  for (;;) {
    const response = await retryCall(
      () => callApi("GET", `/v1/releases/${releaseId}?wait=${POLL_WAIT_S}`, { signal }),
      signal,
      (error) => showStatus(createError(error)),
    );
    if (response.status === 200) return response.blob();
    const sites = (await response.json()).waiting_for.join(", ") || "other releases";
    showStatus(createElement("p.notice", { role: "status" }, `Waiting for ${sites}`));
  }
}

export async function showRelease(container, { parameter, signal }) {
  if (!/^[0-9a-f]{64}$/i.test(parameter))
    throw new Error("A release id has 64 hexadecimal digits.");
  const blob = await waitForDocument(container, parameter, signal);
  const release = await parseDocument(blob);
  if (release.format !== DOCUMENT_FORMAT) {
    throw new Error(
      `The document has format ${release.format}; this console reads format ${DOCUMENT_FORMAT}.`,
    );
  }
  const {
    releases: [entry],
  } = await retryCall(
    () => fetchJson(`/v1/releases?id=${release.id}`, { signal }),
    signal,
    (error) => setChildren(container, createError(error)),
  );
  const shortId = release.id.slice(0, 12);
  const subtitle =
    `${release.dataset} · ${formatCount(release.sites.length, "site")} · snapshot ` +
    `${release.snapshot.slice(0, 12)} · intervals cover the privacy noise, not sampling error`;
  const download = createButton("Download signed JSON", () =>
    downloadFile(`release-${shortId}.json`, blob),
  );
  setChildren(
    container,
    createHeading(`Release ${shortId}`, subtitle, download),
    entry.statistics.map(({ description }, index) => renderResult(release, index, description)),
  );
}
