// The form for the axes of one statistic.

import { createButton, createElement, createHint } from "../ui/dom.js";
import { createField, createInput, createSelect, FieldError, ignoreEnter } from "../ui/fields.js";
import { getColumnNames } from "./columns.js";
import { describeBins, readEdges, splitText, suggestEdges } from "./edges.js";
import { rewordMessage, splitLocation } from "./messages.js";
import { createStepsForm } from "./steps.js";

const MAX_AXES = 5;
const [CASES, STEPS] = ["", " "]; // No column has such a name.

function createAxisForm(columns, names, draft, onChange, onRemove) {
  const options = [...names, [STEPS, "Attrition steps"], [CASES, "Cases or exclusion steps"]];
  const select = createSelect(options, { oninput: updateFields });
  const edgesByColumn = new Map([[draft.column, draft.edges]]); // As typed.
  const oninput = () => {
    edgesByColumn.set(select.value, edges.value);
    bins.textContent = describeBins(edges.value);
  };
  const edges = createInput({ class: "code", oninput, onkeydown: ignoreEnter });
  const bins = createHint();
  const cases = createInput({ class: "code", rows: 3 }, "textarea");
  const steps = createStepsForm(draft.steps ?? [{}], onChange);
  const edgesField = createField("Edges", edges, "div.field.wide");
  const casesLabel = "Cases, one per line; a row counts in the first that matches";
  const casesField = createField(casesLabel, cases, "div.field.wide");
  const remove = createButton("Remove", onRemove, "quiet", { "aria-label": "Remove axis" });

  const getValues = () => (select.value === draft.column ? draft.values : undefined); // Of a code.

  function updateFields() {
    casesField.hidden = select.value !== CASES;
    steps.element.hidden = select.value !== STEPS;
    edgesField.hidden = bins.hidden = columns[select.value]?.min === undefined;
    if (edgesField.hidden) return;
    edges.value = edgesByColumn.get(select.value) ?? suggestEdges(columns[select.value]).join(", ");
    bins.textContent = describeBins(edges.value);
  }

  function readAxis(skippedControls) {
    if (select.value === STEPS) return { cases: steps.readCases(skippedControls) };
    if (select.value === CASES) return { cases: splitText(cases.value, "\n") };
    const axisEdges = edgesField.hidden ? undefined : readEdges(edges);
    return { column: select.value, edges: axisEdges, values: getValues() };
  }

  function locateError(message) {
    const { name, index, cause } = splitLocation(message);
    if (select.value === STEPS) return steps.locateError(index, cause);
    const control = [cases, edges].find((input) => !input.parentElement.hidden) ?? select;
    const prefix = name === "cases" ? `Case ${index + 1}: ` : "";
    return new FieldError(control, prefix + rewordMessage(cause));
  }

  select.value = draft.column ?? CASES;
  updateFields();
  cases.value = draft.cases ?? "";
  const fields = [createField("Group by", select), edgesField, casesField, remove];
  const row = createElement("div.row.axis", {}, fields);
  const element = createElement("div.stack.compact", {}, row, bins, steps.element);
  const readDraft = () => ({
    column: select.value,
    edges: edges.value,
    values: getValues(),
    cases: cases.value,
    steps: steps.readDrafts(),
  });
  return { element, select, controls: [select, edges, cases], readAxis, readDraft, locateError };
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
    const axis = createAxisForm(columns, names, draft ?? { column }, onChange, () => {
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
