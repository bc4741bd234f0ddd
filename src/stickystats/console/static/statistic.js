// The form for one statistic of a request. The server validates it; this only collects text.

import { createButton, createElement, createField, createInput, createSelect } from "./dom.js";
import { getTicks } from "./format.js";

const MAX_AXES = 3;
const CASES = ""; // No column has the empty name.
const KINDS = [
  ["count", "Count"],
  ["histogram", "Histogram"],
  ["mean", "Mean"],
  ["variance", "Variance"],
];
const DEFAULT_AMOUNTS = { rho: "0.001", epsilon: "0.1" };
const DEFAULT_COUNT_MARGIN = "100";

const splitText = (text, separator) =>
  text
    .split(separator)
    .map((part) => part.trim())
    .filter(Boolean);
const readText = (input) => input.value.trim() || undefined;

function getColumnNames(columns, types) {
  return Object.keys(columns).filter((name) => types.includes(columns[name].type));
}

function suggestEdges(column) {
  if (column.type === "date") {
    const years = getTicks(parseInt(column.min), parseInt(column.max) + 1, 8, 1);
    const formatYear = (year) => String(Math.min(Math.max(year, 1), 9999)).padStart(4, "0");
    return years.map((year) => `${formatYear(year)}-01-01`);
  }
  const unit = 10 ** -(column.scale ?? 0);
  return getTicks(column.min, column.max + unit, 12, unit);
}

function createAxisForm(columns, usedNames, onRemove) {
  const names = [
    ...getColumnNames(columns, ["category", "boolean"]),
    ...getColumnNames(columns, ["integer", "decimal", "date"]),
  ];
  const select = createSelect([...names, [CASES, "Cases (first match)"]], {
    oninput: updateFields,
  });
  select.value = names.find((name) => !usedNames.includes(name)) ?? CASES;
  const edges = createInput({ class: "code" });
  const cases = createInput({ class: "code", rows: 3 }, "textarea");
  const edgesField = createField("Edges", edges);
  const casesField = createField("Cases, one per line", cases);
  const remove = createButton("Remove", onRemove, "quiet", { "aria-label": "Remove axis" });
  for (const field of [edgesField, casesField]) field.classList.add("wide");

  function updateFields() {
    casesField.hidden = select.value !== CASES;
    edgesField.hidden = !casesField.hidden || !("min" in columns[select.value]);
    if (!edgesField.hidden) edges.value = suggestEdges(columns[select.value]).join(", ");
  }

  function readAxis() {
    if (select.value === CASES) return { cases: splitText(cases.value, "\n") };
    return {
      column: select.value,
      edges: edgesField.hidden ? undefined : splitText(edges.value, ","),
    };
  }

  updateFields();
  const fields = [createField("Group by", select), edgesField, casesField, remove];
  return { element: createElement("div.row.axis", {}, fields), select, readAxis };
}

function createAxesForm(columns, onChange) {
  const axes = new Set();
  const addButton = createButton("Add axis", () => addAxis().select.focus(), "quiet");
  const element = createElement("div.stack.axes", {}, addButton);

  function finishChange() {
    addButton.hidden = axes.size >= MAX_AXES;
    onChange();
  }

  function addAxis() {
    const usedNames = [...axes].map((other) => other.select.value);
    const axis = createAxisForm(columns, usedNames, () => {
      axes.delete(axis);
      axis.element.remove();
      finishChange();
      addButton.focus();
    });
    axes.add(axis);
    addButton.before(axis.element);
    finishChange();
    return axis;
  }

  return { element, addAxis, readAxes: () => [...axes].map((axis) => axis.readAxis()) };
}

/** `unit` is that of the dataset's budgets. `onChange` follows changes that fire no input event. */
export function createStatisticForm(columns, unit, onChange, onRemove) {
  const measureNames = getColumnNames(columns, ["integer", "decimal"]);
  const kind = createSelect(KINDS.slice(0, measureNames.length ? 4 : 2), { oninput: updateFields });
  const column = createSelect(measureNames, { oninput: updateFields });
  const [lower, upper] = [createInput({ size: 7 }), createInput({ size: 7 })];
  const where = createInput({ class: "code", rows: 1, placeholder: "All rows" }, "textarea");
  const units = unit === "rho" ? ["rho", "epsilon"] : ["epsilon"];
  const accuracy = createSelect([["margin", "95% margin (±)"], ...units], {
    oninput: updateFields,
  });
  const amount = createInput({ size: 10 });
  const expectedCount = createInput({ size: 10, value: "10000", inputmode: "numeric" });
  const axesForm = createAxesForm(columns, onChange);
  const measureFields = [
    createField("Column", column),
    createField("Lower clamp", lower),
    createField("Upper clamp", upper),
    createField("Expected rows per cell", expectedCount),
  ];
  const forecast = createElement("div.forecast");
  const title = createElement("h2");
  const removeButton = createButton("Remove statistic", onRemove, "quiet");
  const hasMeasure = () => kind.value === "mean" || kind.value === "variance";
  let defaultAmount = null;

  function updateFields() {
    for (const field of measureFields) field.hidden = !hasMeasure();
    axesForm.element.hidden = kind.value === "count";
    if (kind.value === "histogram" && !axesForm.readAxes().length) axesForm.addAxis();
    const { min = 0, max = 0 } = columns[column.value] ?? {};
    [lower.placeholder, upper.placeholder] = [min, max];
    // A value in another unit would be a very different cost, so it is not carried over.
    const margin = hasMeasure() ? String(getTicks(0, max - min, 500)[1]) : DEFAULT_COUNT_MARGIN;
    const newDefault = DEFAULT_AMOUNTS[accuracy.value] ?? margin;
    if (newDefault !== defaultAmount) amount.value = defaultAmount = newDefault;
  }

  function readStatistic() {
    const statistic = { kind: kind.value, where: readText(where) };
    if (kind.value !== "count") statistic.by = axesForm.readAxes();
    if (hasMeasure()) {
      const count = readText(expectedCount);
      statistic.column = column.value;
      statistic.lower = readText(lower);
      statistic.upper = readText(upper);
      statistic.expected_count = /^\d+$/.test(count) ? Number(count) : count;
    }
    return { ...statistic, [accuracy.value]: amount.value.trim() };
  }

  updateFields();
  const accuracyFields = [createField("Accuracy", accuracy), createField("Value", amount)];
  const element = createElement(
    "section.card.statistic",
    {},
    createElement("div.heading", {}, title, removeButton),
    createElement("div.row", {}, createField("Kind", kind), measureFields.slice(0, 3)),
    createField("Where", where),
    axesForm.element,
    createElement("div.row", {}, accuracyFields, measureFields[3], forecast),
  );
  return { element, title, removeButton, kind, where, forecast, readStatistic };
}
