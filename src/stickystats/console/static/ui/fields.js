// Forms, their fields, and messages at a field.

import { createElement, createError, setChildren } from "./dom.js";

let fieldCount = 0;

/** An input error, to be shown at `control`. */
export class FieldError extends Error {
  constructor(control, message) {
    super(message);
    this.control = control;
  }
}

export function createInput(attributes = {}, tag = "input") {
  return createElement(tag, { autocomplete: "off", spellcheck: "false", ...attributes });
}

/** `options` holds values, or [value, text] pairs. */
export function createSelect(options, attributes = {}) {
  const pairs = options.map((option) => (Array.isArray(option) ? option : [option, option]));
  return createElement(
    "select",
    attributes,
    pairs.map(([value, text]) => new Option(text, value)),
  );
}

export function createField(label, control, specifier = "div.field") {
  control.id = `field-${++fieldCount}`;
  const caption = createElement("label", { for: control.id }, label);
  return createElement(specifier, {}, caption, control);
}

/** A control that `isIncomplete` still lacks a value, which is no alert. */
export function showFieldError({ control, message, isIncomplete }) {
  const id = `field-error-${++fieldCount}`;
  const notice = isIncomplete
    ? createElement("p.field-prompt", { id }, message)
    : createElement("p.field-error", { id, role: "alert" }, message);
  (control.closest(".row") ?? control.parentElement).after(notice);
  control.setAttribute(isIncomplete ? "data-incomplete" : "aria-invalid", "true");
  control.setAttribute("aria-describedby", id);
}

export function clearFieldErrors(container) {
  for (const notice of container.querySelectorAll(".field-error, .field-prompt")) notice.remove();
  for (const control of container.querySelectorAll("[aria-invalid], [data-incomplete]")) {
    for (const name of ["aria-invalid", "data-incomplete", "aria-describedby"]) {
      control.removeAttribute(name);
    }
  }
}

/** A listener for a field in which Enter must not submit the form. */
export function ignoreEnter(event) {
  if (event.key === "Enter") event.preventDefault();
}

/** Returns the result of each function. Throws an AggregateError of all of their errors. */
export function readFields(...readers) {
  const errors = [];
  const values = readers.map((readField) => {
    try {
      return readField();
    } catch (error) {
      errors.push(error);
    }
  });
  if (errors.length) throw new AggregateError(errors, errors[0].message);
  return values;
}

/** Returns the number as text, so that it stays exact, or undefined for an empty field. */
export function readNumber(control) {
  const text = control.value.trim();
  if (/^([+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?)?$/i.test(text)) return text || undefined;
  // A comma separates thousands in some locales and decimals in others, so it is never guessed.
  throw new FieldError(control, "Enter a number without commas or spaces, such as 10000 or 0.5.");
}

/** `onSubmit` may be asynchronous. Submissions during it are ignored, and its error is shown. */
export function createForm(specifier, onSubmit, ...children) {
  const notice = createElement("div.optional");
  let isSubmitting = false;
  async function onsubmit(event) {
    event.preventDefault();
    if (isSubmitting) return;
    isSubmitting = true;
    setChildren(notice);
    clearFieldErrors(form);
    try {
      await onSubmit();
    } catch (error) {
      for (const cause of (error.errors ?? [error]).toReversed()) {
        if (cause instanceof FieldError) showFieldError(cause);
        else setChildren(notice, createError(cause));
      }
      form.querySelector("[aria-invalid]")?.focus();
    }
    isSubmitting = false;
  }
  const form = createElement(specifier, { onsubmit }, children, notice);
  return form;
}
