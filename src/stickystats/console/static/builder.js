// The request page: statistics, the schema, and an estimate that follows every edit.

import { callApi, fetchJson, retryCall, waitForDelay } from "./api.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createError,
  createField,
  createHeading,
  createHint,
  createInput,
  createSelect,
  setChildren,
} from "./dom.js";
import { formatCount, formatMargin, formatRounded, getRemaining } from "./format.js";
import { createStatisticForm } from "./statistic.js";

const ESTIMATE_DELAY_MS = 200;
const MAX_LISTED_VALUES = 20;

let builder = null; // Kept between visits, so that a draft survives a look at another page.

export function discardDraft() {
  builder = null;
}

function describeColumn({ type, values, min, max, nullable }) {
  const more = values?.length > MAX_LISTED_VALUES ? ", …" : "";
  const domain = values ? values.slice(0, MAX_LISTED_VALUES).join(", ") + more : `${min} to ${max}`;
  return (values || min !== undefined ? domain : type) + (nullable ? ", null" : "");
}

function suggestCondition(name, column) {
  const isPlain =
    /^[a-z_]\w*$/i.test(name) && !/^(and|or|not|in|is|null|between|date|true|false)$/i.test(name);
  const identifier = isPlain ? name : `"${name}"`;
  if (column.type === "codes") return `has_code(${identifier}, '*')`;
  if (column.type === "boolean") return identifier;
  if (column.values) return `${identifier} = '${column.values[0].replaceAll("'", "''")}'`;
  return `${identifier} >= ${column.type === "date" ? `'${column.min}'` : column.min}`;
}

function createSchemaCard(columns, onSelect) {
  const items = Object.entries(columns).map(([name, column]) =>
    createButton(
      [createElement("code", {}, name), createElement("span.hint", {}, describeColumn(column))],
      () => onSelect(suggestCondition(name, column)),
      "column",
    ),
  );
  const hint = createHint("Select a column to add a condition to the filter.");
  return createCard("Columns", hint, createElement("div.columns", {}, items));
}

function renderForecast(statistic) {
  const unit = "rho" in statistic ? "rho" : "epsilon";
  const margins =
    statistic.margin === null
      ? "Enter the expected rows to see the margin"
      : `${formatMargin(statistic.margin)} pooled, ${formatMargin(statistic.site_margin)} per site`;
  const cost = `${unit} ${statistic[unit]} · ${formatCount(statistic.cell_count, "cell")}`;
  return [
    createElement("strong", {}, margins),
    createHint(cost, " ", statistic.is_charged && createBadge("Already paid", "good")),
  ];
}

function renderCost(estimate, dataset, caller) {
  const describeShare = (remaining, noun) =>
    estimate.cost > 0 &&
    remaining > 0 &&
    createHint(`${formatRounded((100 * estimate.cost) / remaining)}% of ${noun}`);
  const quota = caller.quota[dataset.name];
  const remaining = Math.min(...dataset.sites.map((site) => getRemaining(site.budget)));
  return [
    createElement("p.cost", {}, estimate.cost, " ", createElement("small", {}, estimate.unit)),
    describeShare(remaining, "the smallest remaining site budget"),
    quota.total !== null && describeShare(getRemaining(quota), "your remaining quota"),
    estimate.saved &&
      createElement("p.notice.good", {}, "This release is saved. Reading it is free."),
    estimate.refusals.map(({ detail, sites }) =>
      createError({
        detail: `Would be refused${sites.length ? ` by ${sites.join(", ")}` : ""}: ${detail}`,
      }),
    ),
  ];
}

class Builder {
  #forms = [];
  #context = null;
  #estimateController = new AbortController();
  #plan = null; // The request on display and its estimate; null while the estimate is out of date.
  #purpose = createInput({ maxlength: 2000, placeholder: "Optional, for the audit trails" });
  #summary = createElement("div.stack.summary", { "aria-live": "polite" });
  #requestText = createElement("pre");
  #submitButton = createButton("Release", () => this.#submitRequest(), "primary");
  #addButton = createButton("Add statistic", () => this.#addStatistic().kind.focus());
  #activeForm = null;

  constructor(dataset) {
    this.dataset = dataset;
    const oninput = () => this.#updateEstimate();
    const requestDetails = createElement(
      "details",
      {},
      createElement("summary", {}, "Request as JSON"),
      this.#requestText,
    );
    const purposeField = createField("Purpose", this.#purpose);
    const sidebar = [
      createCard("Cost", this.#summary, purposeField, this.#submitButton, requestDetails),
      createSchemaCard(dataset.schema.columns, (text) => this.#appendCondition(text)),
    ];
    this.element = createElement(
      "div.split",
      { oninput },
      createElement("div.stack", {}, this.#addButton),
      createElement("aside.stack", {}, sidebar),
    );
    this.#addStatistic();
  }

  activate(context) {
    this.#context = context;
    this.dataset = context.datasets.find(({ name }) => name === this.dataset.name);
    this.#updateEstimate();
  }

  #addStatistic() {
    const { schema, sites } = this.dataset;
    const onChange = () => this.#updateEstimate();
    const form = createStatisticForm(schema.columns, sites[0].budget.unit, onChange, () => {
      this.#forms = this.#forms.filter((other) => other !== form);
      form.element.remove();
      this.#numberForms();
      this.#addButton.focus();
    });
    form.element.addEventListener("focusin", () => (this.#activeForm = form));
    form.where.value = this.#forms.at(-1)?.where.value ?? "";
    this.#forms.push(form);
    this.#addButton.before(form.element);
    this.#numberForms();
    return form;
  }

  #numberForms() {
    this.#activeForm = this.#forms.at(-1);
    this.#forms.forEach((form, index) => {
      form.title.textContent = `Statistic ${index + 1}`;
      form.removeButton.hidden = this.#forms.length === 1;
    });
    this.#updateEstimate();
  }

  #appendCondition(text) {
    const { where } = this.#activeForm;
    const filter = where.value.trim();
    const operand = /\bor\b/i.test(filter) ? `(${filter})` : filter;
    where.value = filter ? `${operand} AND ${text}` : text;
    where.focus();
    this.#updateEstimate();
  }

  #setPlan(plan) {
    this.#plan = plan;
    this.#submitButton.ariaDisabled = String(!plan || plan.estimate.refusals.length > 0);
    this.#submitButton.textContent = plan?.estimate.saved ? "Open release" : "Release";
    this.element.classList.toggle("stale", !plan);
  }

  async #updateEstimate() {
    if (!this.#context) return;
    this.#setPlan(null);
    this.#estimateController.abort();
    this.#estimateController = new AbortController();
    const signal = AbortSignal.any([this.#estimateController.signal, this.#context.signal]);
    try {
      await waitForDelay(ESTIMATE_DELAY_MS, signal);
      const body = {
        dataset: this.dataset.name,
        purpose: this.#purpose.value || undefined,
        statistics: this.#forms.map((form) => form.readStatistic()),
      };
      this.#requestText.textContent = JSON.stringify(body, null, 1);
      const estimate = await retryCall(
        () => fetchJson("/v1/estimates", { method: "POST", body, signal }),
        signal,
        (error) => this.#showError(error),
      );
      signal.throwIfAborted();
      this.#forms.forEach((form, index) =>
        setChildren(form.forecast, renderForecast(estimate.statistics[index])),
      );
      setChildren(this.#summary, renderCost(estimate, this.dataset, this.#context.caller));
      this.#setPlan({ body, estimate });
    } catch (error) {
      if (!signal.aborted) this.#showError(error);
    }
  }

  #showError({ message }) {
    const [, index, cause] = message.match(/^statistics\[(\d+)\]: (.*)/s) ?? [];
    const detail = index ? `Statistic ${Number(index) + 1}: ${cause}` : message;
    for (const form of this.#forms) setChildren(form.forecast);
    setChildren(this.#summary, createError({ detail }));
  }

  async #submitRequest() {
    if (this.#submitButton.ariaDisabled === "true") return;
    const { body, estimate } = this.#plan;
    const { signal } = this.#context;
    this.#setPlan(null);
    try {
      if (!estimate.saved) {
        // With the estimate's snapshot pinned, neither a retry nor a rotation can raise the cost.
        const options = { body: { ...body, snapshot: estimate.snapshot }, signal };
        const response = await retryCall(
          () => callApi("POST", "/v1/releases?wait=0", options),
          signal,
          (error) => this.#showError(error),
        );
        await response.body.cancel();
      }
      location.hash = `#/releases/${estimate.id}`;
    } catch (error) {
      if (signal.aborted) return;
      await this.#updateEstimate();
      this.#summary.append(createError(error));
    }
  }
}

export function showBuilder(container, context) {
  const { datasets } = context;
  if (!datasets.length)
    return setChildren(container, createHint("The network has no dataset yet."));
  const select = createSelect(
    datasets.map(({ name }) => name),
    { oninput: showDataset },
  );
  const content = createElement("div");

  function showDataset() {
    const dataset = datasets[select.selectedIndex];
    const isCurrent = JSON.stringify(builder?.dataset.schema) === JSON.stringify(dataset.schema);
    if (!isCurrent) builder = new Builder(dataset);
    builder.activate(context);
    setChildren(content, builder.element);
  }

  if (builder) select.value = builder.dataset.name;
  const subtitle = "Estimates are free. Nothing is charged until you select Release.";
  setChildren(
    container,
    createHeading("New request", subtitle, createField("Dataset", select)),
    content,
  );
  showDataset();
}
