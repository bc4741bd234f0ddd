// New tokens, and the field for a token's expiry.

import { createButton, createElement, setChildren } from "../ui/dom.js";
import { createField, createInput, FieldError } from "../ui/fields.js";
import { formatTime } from "../ui/format.js";

/** The server shows a token once, so this list outlives the page, until the user signs out. */
export const tokenList = createElement("div.stack.compact.optional");
addEventListener("signout", () => setChildren(tokenList));

/** Removes the notice of a token that no longer works. */
export function removeToken(name) {
  [...tokenList.children].find((notice) => notice.dataset.name === name)?.remove();
}

export function showToken({ name, token }) {
  const text = createElement("code.token", {}, token);
  const copyButton = createButton("Copy", async () => {
    try {
      await navigator.clipboard.writeText(token);
      copyButton.textContent = "Copied";
    } catch {
      getSelection().selectAllChildren(text);
      copyButton.textContent = "Selected: press Ctrl+C";
    }
  });
  const notice = createElement(
    "div.notice.good.heading",
    { "data-name": name },
    createElement("p", {}, `Token of ${name}, which cannot be shown again: `, text),
    createElement(
      "div.row",
      {},
      copyButton,
      createButton("Dismiss", () => notice.remove()),
    ),
  );
  removeToken(name);
  tokenList.append(notice);
  notice.scrollIntoView({ block: "center" });
}

/**
 * `expiry` is the previous token's, if any, and stays exact unless the user chooses another date.
 * The token then expires at the end of that local day.
 */
export function createExpiryField(expiry) {
  const value = expiry && new Date(expiry).toLocaleDateString("sv"); // YYYY-MM-DD
  const isPast = (time) => new Date(time) <= new Date();
  let isEdited = false;
  const oninput = () => (isEdited = true);
  const input = createInput({ type: "date", max: "9998-12-31", value, oninput });

  function readExpiry() {
    if (!input.value) return undefined;
    const isKept = input.value === value && !(isEdited && isPast(expiry));
    const time = isKept ? expiry : new Date(`${input.value}T23:59:59`).toISOString();
    if (!isPast(time)) return time;
    const advice = "Choose a later date, or clear the field for a token that never expires.";
    throw new FieldError(input, `${formatTime(time)} has passed. ${advice}`);
  }

  return { element: createField("Token valid through (optional)", input), input, readExpiry };
}
