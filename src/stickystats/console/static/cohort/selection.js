// Editors of a filter on one column, and of a selection of events.

import { createElement, createHint, setChildren } from "../ui/dom.js";
import { createField, createInput } from "../ui/fields.js";
import { CodeSetEditor } from "./code-set.js";
import { findCodeColumn } from "./concepts.js";
import {
  addCheck,
  createCheckbox,
  createChoice,
  createEditorList,
  createEditorSwitch,
  formatName,
  MAX_ITEMS,
} from "./controls.js";

const NUMBER_PATTERN = /^-?\d+(\.\d+)?$/;
// For the lower and the upper limit: the inclusive comparison, and the strict one.
const BOUND_TEXTS = {
  number: [
    ["At least", "More than"],
    ["At most", "Less than"],
  ],
  date: [
    ["On or after", "After"],
    ["On or before", "Before"],
  ],
};

/** Returns the fields of a range. At least one of `inputs` needs a value. */
export function createRangeFields(inputs, labels = ["At least", "At most"]) {
  const isEmpty = () => inputs.every((input) => !input.value.trim());
  addCheck(inputs[0], () => isEmpty() && `Fill in “${labels[0]}”, “${labels[1]}” or both`, true);
  addCheck(inputs[1], () => {
    const [low, high] = inputs.map((input) => input.value.trim());
    const isReversed = NUMBER_PATTERN.test(low) ? Number(low) > Number(high) : low > high;
    const isComparable = low && high && !inputs[0].findProblem();
    return isComparable && isReversed && `The minimum, ${low}, exceeds the maximum, ${high}.`;
  });
  return inputs.map((input, index) => createField(labels[index], input));
}

function createBoundInput({ type }, value) {
  const isDate = type === "date";
  const input = createInput({ value, class: "medium", placeholder: isDate && "YYYY-MM-DD" });
  const message = isDate
    ? "Enter a date as YYYY-MM-DD, such as 2020-01-31."
    : "Enter a number without commas, such as 7 or 6.5.";
  const isValid = (text) =>
    isDate ? new Date(text).toJSON()?.slice(0, 10) === text : NUMBER_PATTERN.test(text);
  input.findProblem = () => input.value.trim() && !isValid(input.value.trim()) && { message };
  return input;
}

function createValueEditor(scope, column, filter) {
  if (column.type === "code" || column.type === "codes") {
    const target = { label: "Search for its values", getColumn: () => column };
    const editor = new CodeSetEditor(scope, target, filter.code_set);
    editor.element.classList.add("full");
    return { element: editor.element, read: () => ({ code_set: editor.read() }) };
  }
  if (column.type === "category" || column.type === "boolean") {
    const values = column.values ?? ["true", "false"];
    const boxes = values.map((value) => createCheckbox(value, filter.values?.includes(value)));
    const readValues = () => values.filter((_, index) => boxes[index].input.checked);
    boxes[0].input.findProblem = () =>
      !readValues().length && { message: "Tick at least one value", isIncomplete: true };
    const labels = boxes.map((box) => box.element);
    return {
      element: createElement("div.row.values", { role: "group", "aria-label": "Values" }, labels),
      read: () => ({ values: readValues() }),
    };
  }
  const inputs = [filter.minimum, filter.maximum].map((bound) => createBoundInput(column, bound));
  const texts = BOUND_TEXTS[column.type === "date" ? "date" : "number"];
  const operators = [filter.excludes_minimum, filter.excludes_maximum].map((isStrict, index) => {
    const [inclusiveText, strictText] = texts[index];
    const select = createChoice([inclusiveText, strictText], isStrict ? strictText : inclusiveText);
    select.ariaLabel = index ? "Upper comparison" : "Lower comparison";
    return select;
  });
  const fields = createRangeFields(inputs, ["Lower limit", "Upper limit"]);
  const isStrict = (index) => operators[index].selectedIndex === 1 || undefined;
  const readBound = (input) => input.value.trim() || undefined;
  return {
    element: fields.map((field, index) => createElement("div.row", {}, operators[index], field)),
    read: () => ({
      minimum: readBound(inputs[0]),
      maximum: readBound(inputs[1]),
      excludes_minimum: isStrict(0),
      excludes_maximum: isStrict(1),
    }),
  };
}

/** `columns` holds the declarations to choose from, by name. */
export function createFilterEditor(scope, columns, filter) {
  // A column that the schema lacks stays selected, so that the API's error names it.
  const names = new Set([...Object.keys(columns), filter.column ?? []].flat());
  const getTitle = (name) => formatName(name) + (name === "start" || name === "end" ? " date" : "");
  const options = [...names].map((name) => [name, getTitle(name)]);
  const defaultName = names.has("value") ? "value" : undefined;
  const select = createChoice(options, filter.column ?? defaultName, () => {
    editor = showEditor(select.value);
  });
  const values = createElement("div.contents");
  const showEditor = createEditorSwitch(values, (name) =>
    createValueEditor(scope, columns[name] ?? {}, name === filter.column ? filter : {}),
  );
  let editor = showEditor(select.value);
  return {
    element: createElement("div.row", {}, createField("Field", select), values),
    read: () => ({ column: select.value, ...editor.read() }),
  };
}

function getDefaultTable({ events, observation_periods }) {
  const names = Object.keys(events).filter((name) => findCodeColumn(events[name]));
  const isDiagnosis = (name) => /condition|diagnos/i.test(name) && !name.endsWith("_era");
  const fallback = Object.keys(events).find((name) => name !== observation_periods);
  return names.find(isDiagnosis) ?? names[0] ?? fallback ?? observation_periods;
}

/**
 * `fields` follow the table's field in its row. `getColumns()` returns the selected table's
 * declarations.
 */
export function createSelectionEditor(scope, selection, { label, fields }) {
  const { schema } = scope.dataset;
  const initialTable = selection.table ?? getDefaultTable(schema);
  const names = [...new Set([...Object.keys(schema.events), initialTable])];
  const options = names.map((name) => [name, formatName(name)]);
  // Arrow keys select each table in turn, so what the user chose for a table must come back.
  const codeSetsByKind = new Map();
  const filtersByTable = new Map();
  const getKind = (item) => JSON.stringify([item?.system, item?.pattern, item?.domain]);
  const select = createChoice(options, initialTable, () => {
    const [oldKind, newKind, oldSet] = [getKind(column), getKind(getColumn()), codes.read()];
    if (oldKind !== newKind) {
      const notice = `The concepts for ${formatName(table)} return if you select that type again.`;
      codeSetsByKind.set(oldKind, oldSet);
      codes.replaceSet(codeSetsByKind.get(newKind) ?? {}, Object.keys(oldSet).length ? notice : "");
    }
    changeTable();
  });
  const getColumns = () => schema.events[select.value] ?? {};
  const getColumn = () => findCodeColumn(getColumns());
  const setTable = (name) => {
    if (name === select.value) return;
    select.value = name;
    changeTable();
  };
  const target = { label, getColumn, setTable, getTable: () => select.value };
  const codes = new CodeSetEditor(scope, target, selection.code_set);
  const noCodesHint = createHint("Records of this type have no concept, so all of them count.");
  const filterView = createElement("div.optional");
  let table, column, filters;

  function showFilters(values) {
    [table, column] = [select.value, getColumn()];
    codes.element.hidden = !column;
    noCodesHint.hidden = Boolean(column);
    const isFilterable = ([name, item]) =>
      (item !== column && name !== "start" && name !== "end" && name !== "visit") ||
      values.some((filter) => filter.column === name);
    const columns = Object.fromEntries(Object.entries(getColumns()).filter(isFilterable));
    filters = createEditorList({
      values,
      createEditor: (filter) => createFilterEditor(scope, columns, filter),
      getTitle: (index) => `Value limit ${index + 1}`,
      additions: [["Limit by a value", {}]],
      maxCount: MAX_ITEMS,
    });
    setChildren(filterView, (Object.keys(columns).length > 0 || values.length > 0) && filters.element);
  }

  function changeTable() {
    filtersByTable.set(table, filters.read(String));
    showFilters(filtersByTable.get(select.value) ?? []);
  }

  showFilters(selection.filters ?? []);
  const row = createElement("div.row", {}, createField("Type of record", select), fields);
  return {
    element: createElement("div.stack.editor", {}, codes.element, noCodesHint, row, filterView),
    getColumns,
    read: (path) => ({
      table: select.value,
      code_set: column && codes.read(),
      filters: filters.read((index) => `${path}: filters[${index}]`),
    }),
  };
}
