// The fields and the dialog for a quota: an amount, null for no limit, or DEFAULT_QUOTA.

import { createElement, createHint } from "../ui/dom.js";
import { createField, createInput, FieldError, readNumber } from "../ui/fields.js";
import { confirmChange, locateError } from "./changes.js";

export const DEFAULT_QUOTA = "default";

export const describeDefaultQuota = (dataset) =>
  `Default: ${dataset.default_quota.total ?? "no limit"}`;

/** An empty field is DEFAULT_QUOTA, which `placeholder` describes. */
export function createQuotaField({ name, unit }, quota, placeholder) {
  const value = quota === DEFAULT_QUOTA ? null : quota;
  const amount = createInput({ size: 14, placeholder, value, disabled: quota === null });
  const noLimit = createInput({
    type: "checkbox",
    checked: quota === null,
    "aria-label": `No limit for ${name}`,
    oninput: () => (amount.disabled = noLimit.checked),
  });
  const element = createElement(
    "div.row",
    {},
    createField(`Quota for ${name} (${unit})`, amount),
    createElement("label.choice", {}, noLimit, "No limit"),
  );
  const readQuota = () => {
    const quota = noLimit.checked ? null : (readNumber(amount) ?? DEFAULT_QUOTA);
    if (quota?.startsWith("-")) throw new FieldError(amount, "Enter a quota of 0 or more.");
    return quota;
  };
  return { element, amount, readQuota };
}

/** Always saves the value on display, even if unedited: the server's may have changed since. */
export function editQuota({ title, hint, field, saveQuota, signal }, successMessage) {
  const onAccept = (dialogSignal) =>
    saveQuota(field.readQuota(), dialogSignal).catch((error) => {
      throw locateError(error, field.amount);
    });
  const content = [field.element, createHint(hint)];
  return confirmChange({ title, content, acceptText: "Save", onAccept, signal }, successMessage);
}
