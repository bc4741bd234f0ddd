// The editor of one criterion. `scope` also has `getEntryColumns()`.

import { createElement, createHint, setChildren } from "../ui/dom.js";
import { createField } from "../ui/fields.js";
import {
  addCheck,
  createChoice,
  createEditorSwitch,
  createIntegerInput,
  MAX_DAYS,
} from "./controls.js";
import { createFilterEditor, createRangeFields, createSelectionEditor } from "./selection.js";

const MAX_AGE = 200;
const MAX_RECORD_COUNT = 1_000_000;
// By key: the text, and [from_day, to_day] for a number of days, which is undefined for any.
const WINDOWS = {
  before: ["Before the day of entry", (days) => [days && -days, -1]],
  until: ["On or before the day of entry", (days) => [days && -days, 0]],
  on: ["On the day of entry", () => [0, 0]],
  from: ["On or after the day of entry", (days) => [0, days]],
  after: ["After the day of entry", (days) => [1, days]],
  any: ["At any time", () => [undefined, undefined]],
};
const OPERATORS = [
  ["at_least", "At least"],
  ["exactly", "Exactly"],
  ["at_most", "At most"],
];

/** Returns the fields that give these bounds: `key`, of WINDOWS or "custom", and its days. */
function findWindow(fromDay, toDay) {
  for (const days of [undefined, -fromDay, toDay].filter((item) => item === undefined || item > 0)) {
    for (const [key, [, getBounds]] of Object.entries(WINDOWS)) {
      const [start, end] = getBounds(days);
      if (start === fromDay && end === toDay) return { key, days };
    }
  }
  return { key: "custom", bounds: [fromDay, toDay] };
}

/** Invalid text has no bounds. It is read as `invalid_window`, which no design can have. */
function createWindowEditor({ from_day, to_day, invalid_window }) {
  const { key, days, bounds = [] } =
    invalid_window ?? findWindow(from_day ?? undefined, to_day ?? undefined);
  const options = Object.entries(WINDOWS).map(([value, [text]]) => [value, text]);
  const select = createChoice([...options, ["custom", "Between two days"]], key, changeWindow);
  const limits = { minimum: 1, maximum: MAX_DAYS, placeholder: "No limit" };
  const daysInput = createIntegerInput(days, limits);
  const boundInputs = [0, 1].map((index) =>
    createIntegerInput(bounds[index], { ...limits, minimum: -MAX_DAYS }),
  );
  const readBounds = () => boundInputs.map((input) => input.readValue());
  addCheck(boundInputs[1], () => {
    const [start, end] = readBounds();
    const isReversed = typeof start === "number" && start > end;
    return isReversed && `The window starts on day ${start}, after its end, ${end}.`;
  });
  const daysField = createField("Within days", daysInput);
  const customFields = [
    createField("From day", boundInputs[0]),
    createField("To day", boundInputs[1]),
    createElement("p.hint.full", {}, "Day 0 is the day of entry, and -30 is 30 days before it."),
  ];
  let previousKey = key;
  let hasOwnBounds = key === "custom";
  for (const input of boundInputs) input.addEventListener("input", () => (hasOwnBounds = true));

  function showFields() {
    daysField.hidden = ["on", "any", "custom"].includes(select.value);
    for (const field of customFields) field.hidden = select.value !== "custom";
  }

  function changeWindow() {
    // Arrow keys reach "custom" through "any", which has no days to carry over.
    if (select.value === "custom" && !hasOwnBounds && !daysInput.findProblem()) {
      const previousBounds = WINDOWS[previousKey][1](daysInput.readValue());
      boundInputs.forEach((input, index) => (input.value = previousBounds[index] ?? ""));
    }
    if (!["any", "custom"].includes(select.value)) previousKey = select.value;
    showFields();
  }

  function readWindow() {
    const fields = { key: select.value, days: daysInput.readValue(), bounds: readBounds() };
    const shownInputs = [daysInput, ...boundInputs].filter((input) => !input.parentElement.hidden);
    if (shownInputs.some((input) => input.findProblem())) return { invalid_window: fields };
    const [from_day, to_day] = WINDOWS[fields.key]?.[1](fields.days) ?? fields.bounds;
    return { from_day, to_day };
  }

  showFields();
  return { element: [createField("When", select), daysField, customFields], read: readWindow };
}

function createEventEditor(scope, criterion) {
  const timeWindow = createWindowEditor(criterion);
  const operator = createChoice(OPERATORS, criterion.operator);
  const limits = { minimum: 0, maximum: MAX_RECORD_COUNT, isRequired: true };
  const count = createIntegerInput(criterion.count ?? 1, limits);
  const zeroMessage = "Every patient has at least 0 records. Enter 1 or more.";
  addCheck(count, () => operator.value === "at_least" && count.readValue() === 0 && zeroMessage);
  const countFields = [createField("How many", operator), createField("Records", count)];
  const selection = createSelectionEditor(scope, criterion, {
    label: "Search for a diagnosis, drug or other concept",
    fields: [countFields, createElement("div.row", {}, timeWindow.element)],
  });
  return {
    element: selection.element,
    read: (path) => ({
      ...selection.read(path),
      ...timeWindow.read(),
      operator: operator.value,
      count: count.readValue(),
    }),
  };
}

function createAgeEditor(scope, { minimum, maximum }) {
  const inputs = [minimum, maximum].map((age) =>
    createIntegerInput(age, { minimum: 0, maximum: MAX_AGE }),
  );
  const hint = createHint("The year of entry minus the year of birth.");
  return {
    element: createElement("div.row", {}, createRangeFields(inputs), hint),
    read: () => ({ minimum: inputs[0].readValue(), maximum: inputs[1].readValue() }),
  };
}

/** Its fields follow the entry's table. A filter on a column that both tables declare is kept. */
function createEntryEditor(scope, criterion) {
  const element = createElement("div");
  let columns = scope.getEntryColumns();
  let editor = createFilterEditor(scope, columns, criterion);
  element.append(editor.element);
  const read = () => {
    const [filter, newColumns] = [editor.read(), scope.getEntryColumns()];
    if (newColumns === columns) return filter;
    const [oldColumn, newColumn] = [columns[filter.column], newColumns[filter.column]];
    const isKept = oldColumn?.type === newColumn?.type && oldColumn?.system === newColumn?.system;
    editor = createFilterEditor(scope, (columns = newColumns), isKept ? filter : {});
    setChildren(element, editor.element);
    return editor.read();
  };
  return { element, read };
}

const KINDS = {
  event: ["A diagnosis, drug or other record", createEventEditor],
  age: ["Age at entry", createAgeEditor],
  patient: [
    "Sex or another patient field",
    (scope, criterion) => {
      const { columns } = scope.dataset.schema;
      const column = Object.keys(columns).find((name) => /^(sex|gender)/i.test(name));
      return createFilterEditor(scope, columns, { column, ...criterion });
    },
  ],
  entry: ["The entry record's date or concept", createEntryEditor],
};

/** `eventDefaults` are the fields of a new criterion of the kind "event". */
export function createCriterionEditor(scope, criterion, eventDefaults) {
  const hasAge = Object.keys(scope.dataset.schema.columns).some((name) => /birth/i.test(name));
  const options = Object.entries(KINDS)
    .filter(([kind]) => kind !== "age" || hasAge || criterion.kind === "age")
    .map(([kind, [text]]) => [kind, text]);
  const select = createChoice(options, criterion.kind, () => (editor = showEditor(select.value)));
  const content = createElement("div");
  const showEditor = createEditorSwitch(content, (kind) => {
    const defaults = kind === "event" ? eventDefaults : {};
    return KINDS[kind][1](scope, kind === criterion.kind ? criterion : defaults);
  });
  let editor = showEditor(select.value);
  const row = createElement("div.row", {}, createField("Based on", select));
  return {
    element: createElement("div.stack.editor", {}, row, content),
    read: (path) => ({ kind: select.value, ...editor.read(path) }),
  };
}
