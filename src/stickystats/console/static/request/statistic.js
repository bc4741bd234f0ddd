// The form for one statistic of a request. The server validates it; this collects text.

import { createButton, createElement, createHint } from "../ui/dom.js";
import { describeClamp } from "../ui/explanations.js";
import { createField, createInput, createSelect, FieldError, readNumber } from "../ui/fields.js";
import { createAxesForm } from "./axes.js";
import { getColumnNames } from "./columns.js";
import { DEFAULT_EXPECTED_COUNT, getDefaultMargin, getDefaultMeanMargin } from "./defaults.js";
import { rewordMessage, splitLocation } from "./messages.js";

const KINDS = [
  ["count", "Count"],
  ["histogram", "Histogram"],
  ["mean", "Mean"],
  ["variance", "Variance"],
];
const DEFAULT_COSTS = { rho: "0.001", epsilon: "0.1" };
const MEASURE_CONTROLS = ["column", "lower", "upper", "expectedCount"];
// The control that a message of the API concerns. The first match applies.
const ERROR_CONTROLS = [
  [/^where\b/, "where"],
  [/^the clamp|^lower .* must be less than upper/, "clamp"],
  [/^lower\b/, "lower"],
  [/^upper\b/, "upper"],
  [/`by`|cell count/, "axes"],
  [/^expected_count|`expected_count`/, "expectedCount"],
  [/\b(margin|rho|epsilon)\b/, "amount"],
  [/^/, "kind"],
];

export class StatisticForm {
  title = createElement("h2");
  forecast = createElement("div.stack.compact.forecast.optional");
  #dataset;
  #clampHint = createHint();
  #axesForm;
  #amountScale = null;
  #clampColumn;
  // What was typed before a list changed. Arrow keys select every option that they pass.
  #amountsByScale = new Map();
  #clampsByColumn = new Map();

  /** `onChange` follows the changes that fire no input event. */
  constructor(dataset, draft, onChange, onRemove) {
    const { unit, schema } = dataset;
    const { columns } = schema;
    const measureNames = getColumnNames(columns, ["integer", "decimal"]);
    const kinds = KINDS.slice(0, measureNames.length ? 4 : 2);
    const units = unit === "rho" ? ["rho", "epsilon"] : ["epsilon"];
    const oninput = () => this.#updateFields();
    this.controls = {
      kind: createSelect(kinds, { oninput: () => this.#changeKind() }),
      column: createSelect(measureNames, { oninput: () => this.#changeColumn() }),
      lower: createInput({ size: 7, oninput }),
      upper: createInput({ size: 7, oninput }),
      where: createInput({ class: "code", rows: 1, placeholder: "All rows" }, "textarea"),
      accuracy: createSelect([["margin", "95% margin (±)"], ...units], { oninput }),
      amount: createInput({ size: 10 }),
      expectedCount: createInput({ size: 10, value: DEFAULT_EXPECTED_COUNT, inputmode: "numeric" }),
    };
    this.#dataset = dataset;
    this.#axesForm = createAxesForm(columns, draft.axes ?? [], onChange);
    this.removeButton = createButton("Remove statistic", onRemove, "quiet");
    this.element = this.#render();
    for (const [name, control] of Object.entries(this.controls)) {
      control.value = draft[name] ?? control.value;
    }
    this.#clampColumn = this.controls.column.value;
    this.#updateFields();
    this.controls.amount.value = draft.amount ?? this.controls.amount.value;
  }

  readDraft() {
    const texts = Object.entries(this.controls).map(([name, control]) => [name, control.value]);
    const axes = this.#axesForm.axes.map((axis) => axis.readDraft());
    return { ...Object.fromEntries(texts), axes };
  }

  /**
   * Returns the fields of the request, from the visible controls alone. Throws FieldError.
   * Each of `skippedControls` has a known error, and a valid value replaces it to expose the next.
   */
  readStatistic(skippedControls) {
    const { kind, column, lower, upper, where, accuracy, amount, expectedCount } = this.controls;
    const isSkipped = (control) => skippedControls.has(control);
    const readValue = (control) => (isSkipped(control) ? undefined : readNumber(control));
    const filter = isSkipped(where) ? "" : where.value.trim();
    const statistic = { kind: kind.value, where: filter || undefined };
    const axes = this.#selectAxes(skippedControls);
    const hasSkippedAxis = isSkipped(kind) || axes.length < this.#axesForm.axes.length;
    if (kind.value === "histogram" && hasSkippedAxis && !axes.length) statistic.kind = "count";
    if (statistic.kind !== "count")
      statistic.by = axes.map((axis) => axis.readAxis(skippedControls));
    if (this.#hasMeasure()) {
      const rowCount = readValue(expectedCount);
      statistic.column = column.value;
      statistic.lower = readValue(lower);
      statistic.upper = readValue(upper);
      statistic.expected_count = rowCount && Number(rowCount);
    }
    const value = readValue(amount);
    if (!value && !isSkipped(amount)) throw new FieldError(amount, `Enter the ${accuracy.value}.`);
    // Whether a margin is valid depends on all of these controls.
    if (![lower, upper, expectedCount, amount].some(isSkipped)) {
      return { ...statistic, [accuracy.value]: value };
    }
    return { ...statistic, [this.#dataset.unit]: DEFAULT_COSTS[this.#dataset.unit] };
  }

  /** Converts the API's `message` about this statistic to a FieldError. */
  locateError(message, skippedControls) {
    const axes = this.#selectAxes(skippedControls);
    const { name, index, cause } = splitLocation(message);
    if (name === "by") return axes[index].locateError(cause);
    const control = this.#findErrorControl(message, axes);
    const [, lower, upper] = cause.match(/^lower \((.*)\) must be less than upper \((.*)\)/) ?? [];
    if (!lower) return new FieldError(control, rewordMessage(cause));
    return control === this.controls.lower
      ? new FieldError(control, `Enter a lower clamp below ${upper}, not ${lower}.`)
      : new FieldError(control, `Enter an upper clamp above ${lower}, not ${upper}.`);
  }

  appendCondition(text) {
    const { where } = this.controls;
    const filter = where.value.trim();
    const operand = /\bor\b/i.test(filter) ? `(${filter})` : filter;
    where.value = filter ? `${operand} AND ${text}` : text;
    where.focus();
    // The placeholder code is selected, so that typing replaces it inside the quotes.
    if (text.endsWith("'*')"))
      where.setSelectionRange(where.value.length - 3, where.value.length - 2);
  }

  #selectAxes(skippedControls) {
    const isSkipped = ({ controls }) => controls.some((control) => skippedControls.has(control));
    return this.#axesForm.axes.filter((axis) => !isSkipped(axis));
  }

  #findErrorControl(message, axes) {
    const { kind, lower, upper } = this.controls;
    const [, name] = ERROR_CONTROLS.find(([pattern]) => pattern.test(message));
    if (name === "clamp") return lower.value.trim() && !upper.value.trim() ? lower : upper;
    if (name !== "axes") return this.controls[name];
    const selects = axes.map(({ select }) => select);
    const values = selects.map(({ value }) => value);
    const repeated = selects.find(({ value }, index) => values.indexOf(value) < index);
    return repeated ?? selects.at(-1) ?? kind;
  }

  #hasMeasure() {
    return ["mean", "variance"].includes(this.controls.kind.value);
  }

  #changeKind() {
    this.#axesForm.setRequired(this.controls.kind.value === "histogram");
    this.#updateFields();
  }

  #changeColumn() {
    const { column, lower, upper } = this.controls;
    this.#clampsByColumn.set(this.#clampColumn, [lower.value, upper.value]);
    this.#clampColumn = column.value;
    [lower.value, upper.value] = this.#clampsByColumn.get(column.value) ?? ["", ""];
    this.#updateFields();
  }

  #updateFields() {
    const { kind, column, lower, upper, accuracy, amount } = this.controls;
    const hasMeasure = this.#hasMeasure();
    for (const name of MEASURE_CONTROLS) this.controls[name].parentElement.hidden = !hasMeasure;
    this.#axesForm.element.hidden = kind.value === "count";
    const { min = 0, max = 0 } = this.#dataset.schema.columns[column.value] ?? {};
    [lower.placeholder, upper.placeholder] = [min, max];
    this.#clampHint.hidden = !hasMeasure;
    const clampText = describeClamp(lower.value.trim() || min, upper.value.trim() || max);
    this.#clampHint.textContent = `${clampText} Narrower clamps cost less, but can bias the result.`;
    // The same number on another scale is a very different cost, so it is not carried over.
    const isInColumnUnits = hasMeasure && accuracy.value === "margin";
    const scale = isInColumnUnits ? `margin of ${column.value}` : accuracy.value;
    if (scale === this.#amountScale) return;
    this.#amountsByScale.set(this.#amountScale, amount.value);
    this.#amountScale = scale;
    const defaultAmount = isInColumnUnits
      ? getDefaultMeanMargin(this.#dataset, { min, max })
      : (DEFAULT_COSTS[scale] ?? getDefaultMargin(this.#dataset));
    amount.value = this.#amountsByScale.get(scale) ?? defaultAmount;
  }

  #render() {
    const { kind, column, lower, upper, where, accuracy, amount, expectedCount } = this.controls;
    return createElement(
      "section.card.statistic",
      {},
      createElement("div.heading", {}, this.title, this.removeButton),
      createElement(
        "div.row",
        {},
        createField("Kind", kind),
        createField("Column", column),
        createField("Lower clamp", lower),
        createField("Upper clamp", upper),
      ),
      this.#clampHint,
      createField("Where", where),
      this.#axesForm.element,
      createElement(
        "div.row",
        {},
        createField("Accuracy", accuracy),
        createField("Value", amount),
        createField("Expected rows per cell", expectedCount),
      ),
      this.forecast,
    );
  }
}
