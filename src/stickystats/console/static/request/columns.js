// The list of a dataset's columns, each of which suggests a condition.

import { createButton, createCard, createElement, createHint } from "../ui/dom.js";

const MAX_LISTED_VALUES = 20;

export function getColumnNames(columns, types) {
  return Object.keys(columns).filter((name) => types.includes(columns[name].type));
}

function describeColumn({ type, values, min, max, nullable, system, pattern }) {
  if (type === "codes") return `codes: ${system ?? pattern ?? "icd10 or atc"}`;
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

function renderEventTable([name, columns]) {
  const description = createElement("span.hint", {}, ` events: ${Object.keys(columns).join(", ")}`);
  return createElement("p", {}, createElement("code", {}, name), description);
}

export function createColumnsCard(columns, onSelect, events = {}) {
  const items = Object.entries(columns).map(([name, column]) =>
    createButton(
      [createElement("code", {}, name), createElement("span.hint", {}, describeColumn(column))],
      () => onSelect(suggestCondition(name, column)),
      "column",
    ),
  );
  const hint = createHint("Select a column to add a condition to the filter.");
  const tables = Object.entries(events).map(renderEventTable);
  return createCard("Columns", hint, createElement("div.columns", {}, items), tables);
}
