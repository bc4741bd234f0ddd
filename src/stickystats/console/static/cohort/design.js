// The form of a design: entry, steps, outcome, comparison and baseline characteristics.

import { createCard, createElement, createHint } from "../ui/dom.js";
import { createField } from "../ui/fields.js";
import {
  createChoice,
  createEditorList,
  createIntegerInput,
  MAX_DAYS,
  MAX_ITEMS,
} from "./controls.js";
import { createCriterionEditor } from "./criterion.js";
import { createSelectionEditor } from "./selection.js";

const MAX_GROUPS = 30;
const DEFAULT_FOLLOW_UP_DAYS = 365;
const HISTORY_DEFAULTS = { to_day: 0 };
const IMPORTED_ENTRY_COLUMNS = { start: { type: "date" } };
const OCCURRENCES = [
  ["first", "The first record only"],
  ["any", "The earliest that passes every step"],
];
const ACTIONS = [
  ["include", "Keep only patients who have"],
  ["exclude", "Exclude patients who have"],
];
const MATCHES = [
  ["any", "Any of these criteria"],
  ["all", "All of these criteria"],
];

function createEntryEditor(scope, entry) {
  const occurrence = createChoice(OCCURRENCES, entry.occurrence);
  const priorDays = createIntegerInput(entry.prior_days ?? 0, { minimum: 0, maximum: MAX_DAYS });
  const hasPeriods = scope.dataset.schema.observation_periods || entry.prior_days;
  const selection = createSelectionEditor(scope, entry, {
    label: "Search for the entry's diagnosis, drug or other concept",
    fields: [
      createField("Which record", occurrence),
      hasPeriods ? createField("Days observed before it, at least", priorDays) : null,
    ],
  });
  return {
    element: createElement("div.stack.editor", { "data-path": "entry" }, selection.element),
    getColumns: selection.getColumns,
    read: () => ({
      ...selection.read("entry"),
      occurrence: occurrence.value,
      prior_days: priorDays.readValue(),
    }),
  };
}

function createGroupEditor(scope, group, removeGroup) {
  const action = createChoice(ACTIONS, group.action);
  const match = createChoice(MATCHES, group.match);
  const matchField = createField("Matching", match);
  const criteria = createEditorList({
    values: group.criteria,
    createEditor: (criterion) => createCriterionEditor(scope, criterion, HISTORY_DEFAULTS),
    getTitle: (index) => `Criterion ${index + 1}`,
    additions: [["Add a criterion to this step", {}]],
    maxCount: MAX_ITEMS,
    onEmpty: removeGroup,
  });
  const row = createElement("div.row", {}, createField("Action", action), matchField);
  return {
    element: createElement("div.stack.editor", {}, row, criteria.element),
    read: (path) => {
      const items = criteria.read((index) => `${path}: criteria[${index}]`);
      matchField.hidden = items.length < 2;
      return { action: action.value, match: match.value, criteria: items };
    },
  };
}

function createOutcomeEditor(scope, outcome) {
  const limits = { minimum: 2, maximum: MAX_DAYS, isRequired: true };
  const maxDays = createIntegerInput(outcome.max_days ?? DEFAULT_FOLLOW_UP_DAYS, limits);
  const selection = createSelectionEditor(scope, outcome, {
    label: "Search for the outcome",
    fields: createField("Days of follow-up, at most", maxDays),
  });
  return {
    element: selection.element,
    read: (path) => ({ ...selection.read(path), max_days: maxDays.readValue() }),
  };
}

const createOptionalEditor = (value, title, buttonText, createEditor) =>
  createEditorList({
    values: value ? [value] : [],
    createEditor,
    getTitle: () => title,
    additions: [[buttonText, {}]],
    maxCount: 1,
  });

function createSection(title, hint, ...content) {
  const card = createCard(title, createHint(hint), content);
  card.ariaLabel = title;
  return card;
}

/** An imported cohort, with `atlas` or `definitions`, has no editable entry and steps. */
export function createDesignEditor({ dataset, signal }, design) {
  const { atlas, definitions } = design;
  const recordColumns = dataset.schema.events[definitions?.entry_record?.table ?? ""];
  const getEntryColumns = () => entry?.getColumns() ?? recordColumns ?? IMPORTED_ENTRY_COLUMNS;
  const scope = { dataset, signal, getEntryColumns };
  const entry = atlas || definitions ? null : createEntryEditor(scope, design.entry ?? {});
  const groups = createEditorList({
    values: design.groups ?? [],
    createEditor: (group, removeGroup) => createGroupEditor(scope, group, removeGroup),
    getTitle: (index) => `Step ${index + 1}`,
    additions: [
      ["Add an inclusion step", { action: "include", criteria: [{}] }],
      ["Add an exclusion step", { action: "exclude", criteria: [{}] }],
    ],
    maxCount: MAX_GROUPS,
  });
  const outcome = createOptionalEditor(design.outcome, "Outcome", "Add an outcome", (value) =>
    createOutcomeEditor(scope, value),
  );
  const comparison = createOptionalEditor(design.comparison, "Group A", "Compare two groups", (value) =>
    createCriterionEditor(scope, value, { from_day: 0, to_day: 0 }),
  );
  const characteristics = createEditorList({
    values: design.characteristics ?? [],
    createEditor: (criterion) => createCriterionEditor(scope, criterion, HISTORY_DEFAULTS),
    getTitle: (index) => `Characteristic ${index + 1}`,
    additions: [["Add a characteristic", {}]],
    maxCount: MAX_ITEMS,
  });
  const membershipSections = entry
    ? [
        createSection(
          "Who enters the cohort",
          "A patient enters on the date of one record, such as a first prescription or diagnosis.",
          entry.element,
        ),
        createSection(
          "Who is included or excluded",
          "Optional. Steps apply in order, and each is a row of the attrition table.",
          groups.element,
        ),
      ]
    : createSection(
        atlas ? "Imported ATLAS cohort" : "Cohort in text form",
        "Its entry and criteria apply exactly as imported, and cannot be edited here. " +
          "You can add an outcome, a comparison and characteristics.",
      );
  return {
    sections: [
      membershipSections,
      createSection(
        "Outcome",
        "Needed for incidence and survival. It is looked for after the day of entry.",
        outcome.element,
      ),
      createSection(
        "Comparison and baseline table",
        "Optional. Group A is the patients who meet one criterion, such as a drug on the day of " +
          "entry, and group B is the rest. A characteristic adds a row to the baseline table.",
        comparison.element,
        characteristics.element,
      ),
    ],
    read: () => ({
      ...(entry
        ? { entry: entry.read(), groups: groups.read((index) => `groups[${index}]`) }
        : { atlas, definitions }),
      outcome: outcome.read(() => "outcome")[0],
      comparison: comparison.read(() => "comparison")[0],
      characteristics: characteristics.read((index) => `characteristics[${index}]`),
    }),
  };
}
