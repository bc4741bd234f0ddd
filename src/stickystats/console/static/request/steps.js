// The form for an attrition table's steps, which become the cases of one axis.

import { createButton, createElement, createHint } from "../ui/dom.js";
import { createField, createInput, createSelect, FieldError, ignoreEnter } from "../ui/fields.js";
import { rewordMessage } from "./messages.js";

const ACTIONS = [
  ["include", "Keep only rows where"],
  ["exclude", "Remove rows where"],
];
const EXPLANATION =
  "Steps apply in order. A missing value meets no comparison, so “Keep only” removes that row, " +
  "and “Remove” keeps it, unless another part of the condition decides.";

/** Such a text would escape the parentheses that are put around it, as `a) OR (b` does. */
function hasUnopenedParenthesis(text) {
  let depth = 0;
  for (const [token] of text.matchAll(/'[^']*'|"[^"]*"|[()]/g)) {
    if (token === "(") depth++;
    if (token === ")" && --depth < 0) return true;
  }
  return false;
}

/** `onChange` follows the changes that fire no input event. */
export function createStepsForm(drafts, onChange) {
  const steps = [];
  const addButton = createButton("Add step", () => finishChange(addStep({}).action), "quiet");
  const element = createElement("div.stack.compact.steps", {}, addButton, createHint(EXPLANATION));

  function finishChange(focusedControl) {
    focusedControl.focus();
    onChange();
  }

  function numberSteps() {
    steps.forEach(({ action, condition, removeButton }, index) => {
      action.previousSibling.textContent = `Step ${index + 1}`;
      condition.previousSibling.textContent = `Condition ${index + 1}`;
      removeButton.ariaLabel = `Remove step ${index + 1}`;
      removeButton.hidden = steps.length === 1;
    });
  }

  function addStep(draft) {
    const action = createSelect(ACTIONS);
    const condition = createInput({
      class: "code",
      value: draft.condition,
      onkeydown: ignoreEnter,
    });
    const removeStep = () => {
      steps.splice(steps.indexOf(step), 1);
      row.remove();
      numberSteps();
      finishChange(addButton);
    };
    const step = { action, condition, removeButton: createButton("Remove", removeStep, "quiet") };
    const fields = [createField("", action), createField("", condition, "div.field.wide")];
    const row = createElement("div.row.axis", {}, fields, step.removeButton);
    action.value = draft.action ?? "include";
    steps.push(step);
    addButton.before(row);
    numberSteps();
    return step;
  }

  /** A case matches the rows that its step removes. Throws FieldError. */
  function readCases(skippedControls) {
    return steps.map(({ action, condition }) => {
      const text = condition.value.trim();
      if (skippedControls.has(condition)) return "FALSE";
      if (!text) throw new FieldError(condition, "Enter a condition, such as age >= 18.");
      if (hasUnopenedParenthesis(text)) {
        throw new FieldError(condition, "A parenthesis is closed but not opened; add ( or remove ).");
      }
      return action.value === "include" ? `(${text}) IS NOT TRUE` : text;
    });
  }

  function locateError(index, cause) {
    const { action, condition } = steps[index] ?? steps.at(-1);
    // Positions and tokens in `cause` refer to the case, which has added text.
    const message =
      action.value === "include"
        ? cause
            .replace(/(?<=at position )\d+/, (position) => position - 1)
            .replace(/but found '\)' at position (\d+)/, (text, position) =>
              position > condition.value.trim().length ? "but the expression ends" : text,
            )
        : cause;
    return new FieldError(condition, rewordMessage(message));
  }

  const readDrafts = () =>
    steps.map(({ action, condition }) => ({ action: action.value, condition: condition.value }));
  for (const draft of drafts) addStep(draft);
  return { element, readCases, readDrafts, locateError };
}
