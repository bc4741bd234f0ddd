// The form for the axes of one statistic.

import { createButton, createElement } from "../ui/dom.js";
import { createField, createInput, createSelect, FieldError } from "../ui/fields.js";
import { getTicks } from "../ui/format.js";
import { getColumnNames } from "./columns.js";
import { rewordMessage, splitLocation } from "./messages.js";

const MAX_AXES = 5;
const CASES = ""; // No column has the empty name.

const splitText = (text, separator) =>
  text
    .split(separator)
    .map((part) => part.trim())
    .filter(Boolean);

function suggestEdges(column) {
  if (column.type === "date") {
    const years = getTicks(parseInt(column.min), parseInt(column.max) + 1, 8, 1);
    const formatYear = (year) => String(Math.min(Math.max(year, 1), 9999)).padStart(4, "0");
    return years.map((year) => `${formatYear(year)}-01-01`);
  }
  const unit = 10 ** -(column.scale ?? 0);
  return getTicks(column.min, column.max + unit, 12, unit);
}

function readEdges(control) {
  // In "0, 1,500, 2000" or "4, 6,5, 7", some comma is probably part of a number.
  if (/\d,\d/.test(control.value) && /,\s+\S/.test(control.value)) {
    const message = "Put a space after every comma, and none inside a number: 0, 1500, 2000.5";
    throw new FieldError(control, message);
  }
  return splitText(control.value, ",");
}

function createAxisForm(columns, names, draft, onRemove) {
  const options = [...names, [CASES, "Cases or exclusion steps"]];
  const select = createSelect(options, { oninput: updateFields });
  const edgesByColumn = new Map([[draft.column, draft.edges]]); // As typed.
  const oninput = () => edgesByColumn.set(select.value, edges.value);
  const edges = createInput({ class: "code", oninput });
  const cases = createInput({ class: "code", rows: 3 }, "textarea");
  const edgesField = createField("Edges", edges, "div.field.wide");
  const casesLabel = "Cases, one per line; a row counts in the first that matches";
  const casesField = createField(casesLabel, cases, "div.field.wide");
  const remove = createButton("Remove", onRemove, "quiet", { "aria-label": "Remove axis" });

  function updateFields() {
    casesField.hidden = select.value !== CASES;
    edgesField.hidden = !casesField.hidden || !("min" in columns[select.value]);
    if (edgesField.hidden) return;
    edges.value = edgesByColumn.get(select.value) ?? suggestEdges(columns[select.value]).join(", ");
  }

  function readAxis() {
    if (select.value === CASES) return { cases: splitText(cases.value, "\n") };
    return { column: select.value, edges: edgesField.hidden ? undefined : readEdges(edges) };
  }

  function locateError(message) {
    const { name, index, cause } = splitLocation(message);
    const control = [cases, edges].find((input) => !input.parentElement.hidden) ?? select;
    const prefix = name === "cases" ? `Case ${index + 1}: ` : "";
    return new FieldError(control, prefix + rewordMessage(cause));
  }

  select.value = draft.column ?? CASES;
  updateFields();
  cases.value = draft.cases ?? "";
  const fields = [createField("Group by", select), edgesField, casesField, remove];
  const element = createElement("div.stack.compact", {}, createElement("div.row.axis", {}, fields));
  const readDraft = () => ({ column: select.value, edges: edges.value, cases: cases.value });
  return { element, select, readAxis, readDraft, locateError };
}

/** `onChange` follows the changes that fire no input event. */
export function createAxesForm(columns, drafts, onChange) {
  const names = [
    ...getColumnNames(columns, ["category", "boolean"]),
    ...getColumnNames(columns, ["integer", "decimal", "date"]),
  ];
  const axes = [];
  const addButton = createButton("Add axis", () => finishChange(addAxis().select), "quiet");
  let defaultAxis = null; // The axis that `setRequired` added, until the user changes any axis.
  const oninput = () => (defaultAxis = null);
  const element = createElement("div.stack.compact", { oninput }, addButton);

  function setRequired(isRequired) {
    if (defaultAxis) removeAxis(defaultAxis);
    defaultAxis = isRequired && !axes.length ? addAxis() : null;
  }

  function removeAxis(axis) {
    axes.splice(axes.indexOf(axis), 1);
    axis.element.remove();
    addButton.hidden = false;
  }

  function finishChange(focusedControl) {
    defaultAxis = null;
    focusedControl.focus();
    onChange();
  }

  function addAxis(draft) {
    const column = names.find((name) => !axes.some(({ select }) => select.value === name));
    const axis = createAxisForm(columns, names, draft ?? { column }, () => {
      removeAxis(axis);
      finishChange(addButton);
    });
    axes.push(axis);
    addButton.before(axis.element);
    addButton.hidden = axes.length >= MAX_AXES;
    return axis;
  }

  for (const draft of drafts) addAxis(draft);
  return { element, axes, setRequired };
}
