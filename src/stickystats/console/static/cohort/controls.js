// Controls of the cohort form. A control with `findProblem()` takes part in its validation.
//
// Every editor is {element, read(path)}. `read` never throws, so an unfinished design is a draft
// too. `path` is the location that the API's errors use, such as "groups[0]: criteria[1]".

import { createButton, createElement, setChildren } from "../ui/dom.js";
import { createInput, createSelect } from "../ui/fields.js";
import { formatNumber } from "../ui/format.js";

export const MAX_DAYS = 36_500;
export const MAX_ITEMS = 20;

export const formatName = (name) => name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");

/** Reports an edit that is not typed, such as a removal, as an `input` event. */
export const reportEdit = (element) => element.dispatchEvent(new Event("input", { bubbles: true }));

export function createChoice(options, value, oninput) {
  const select = createSelect(options, { oninput });
  select.value = value;
  if (select.selectedIndex < 0) select.selectedIndex = 0;
  return select;
}

/**
 * `readValue()` returns a valid number, undefined for an empty optional field, or else the text as
 * typed, which a draft keeps and the API refuses.
 */
export function createIntegerInput(value, { minimum, maximum, isRequired, placeholder }) {
  const input = createInput({ value, placeholder, inputmode: "numeric", class: "short" });
  const range = `${formatNumber(minimum)} to ${formatNumber(maximum)}`;
  input.readValue = () => {
    const text = input.value.trim();
    if (!text && !isRequired) return undefined;
    const number = /^-?\d+$/.test(text) ? Number(text) : NaN;
    return number >= minimum && number <= maximum ? number : input.value;
  };
  input.findProblem = () =>
    typeof input.readValue() === "string" && {
      message: `Enter a whole number from ${range}, without commas.`,
    };
  return input;
}

/** `findMessage()` returns a text or false. An earlier check of `input` takes precedence. */
export function addCheck(input, findMessage, isIncomplete = false) {
  const findOwnProblem = input.findProblem;
  input.findProblem = () => {
    const [problem, message] = [findOwnProblem(), findMessage()];
    return problem || (message && { message, isIncomplete });
  };
}

/** Returns `showEditor(key)`, which keeps each key's editor with all that was typed in it. */
export function createEditorSwitch(container, createEditor) {
  const editors = new Map();
  return (key) => {
    if (!editors.has(key)) editors.set(key, createEditor(key));
    setChildren(container, editors.get(key).element);
    return editors.get(key);
  };
}

export function createCheckbox(text, isChecked, attributes = {}) {
  const input = createElement("input", { type: "checkbox", checked: isChecked, ...attributes });
  return { input, element: createElement("label.check", {}, input, text) };
}

/** Returns {control, message, isIncomplete} for each visible control that has a problem. */
export function listProblems(container) {
  return [...container.querySelectorAll("input")].flatMap((control) => {
    const problem = !control.closest("[hidden]") && control.findProblem?.();
    return problem ? { control, ...problem } : [];
  });
}

/**
 * A list of removable editors. `createEditor(value)` returns one. `getTitle(index)` names its
 * group. Each of `additions` is [button text, value of the new item].
 */
export function createEditorList({ values, createEditor, getTitle, additions, maxCount, onEmpty }) {
  const items = [];
  const list = createElement("div.stack.optional.items");
  const addButtons = additions.map(([text, value]) =>
    createButton(text, () => {
      const { element } = addItem(structuredClone(value));
      (element.querySelector("input[type=search]") ?? element.querySelector("select")).focus();
      reportEdit(list);
    }),
  );

  function updateTitles() {
    for (const [index, { element, title, removeButton }] of items.entries()) {
      element.ariaLabel = title.textContent = getTitle(index);
      removeButton.ariaLabel = `Remove ${getTitle(index).toLowerCase()}`;
    }
    for (const button of addButtons) button.hidden = items.length >= maxCount;
  }

  function removeItem(item) {
    items.splice(items.indexOf(item), 1);
    item.element.remove();
    updateTitles();
    addButtons[0].focus();
    if (onEmpty && !items.length) onEmpty();
    else reportEdit(list);
  }

  function addItem(value) {
    const editor = createEditor(value, () => removeItem(item));
    const title = createElement("h3");
    const removeButton = createButton("Remove", () => removeItem(item), "quiet");
    const heading = createElement("div.heading", {}, title, removeButton);
    const element = createElement("div.item", { role: "group" }, heading, editor.element);
    const item = { editor, element, title, removeButton };
    items.push(item);
    list.append(element);
    updateTitles();
    return item;
  }

  for (const value of values) addItem(value);
  return {
    element: createElement("div.stack.list", {}, list, createElement("div.row", {}, addButtons)),
    read: (getPath) =>
      items.map(({ editor, element }, index) => {
        element.dataset.path = getPath(index);
        return editor.read(getPath(index));
      }),
  };
}
