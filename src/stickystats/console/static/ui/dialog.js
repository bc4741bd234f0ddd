// Modal dialogs.

import { createButton, createElement } from "./dom.js";
import { createForm } from "./fields.js";

// Longer than the usual limit of 500 ms between the clicks of a double click.
const POINTER_DELAY_MS = 700;

/** A dialog can open under the pointer, so it ignores the rest of a series of clicks or taps. */
function ignoreRepeatedClicks(dialog) {
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => dialog.classList.remove("opening"), POINTER_DELAY_MS);
  };
  dialog.classList.add("opening");
  dialog.addEventListener("pointerdown", restartTimer);
  dialog.addEventListener("mousedown", (event) => {
    if (dialog.classList.contains("opening")) event.preventDefault(); // Keeps the focus.
  });
  restartTimer();
}

/**
 * Resolves to whether the user accepted. The dialog stays open while `onAccept` runs, and shows
 * its error. Without a field, Cancel has the focus, so a repeated Enter accepts nothing.
 * `onAccept` gets a signal that aborts when the dialog closes.
 */
export function showDialog({ title, content, acceptText, onAccept, signal }) {
  let isAccepted = false;
  const controller = new AbortController();
  const closeDialog = () => {
    controller.abort();
    dialog.close();
  };
  const acceptDialog = async () => {
    await onAccept?.(controller.signal);
    isAccepted = true;
    closeDialog();
  };
  const cancelButton = createButton("Cancel", closeDialog);
  const form = createForm(
    "form.stack",
    acceptDialog,
    createElement("h2", {}, title),
    content,
    createElement("div.row", {}, createElement("button.primary", {}, acceptText), cancelButton),
  );
  const dialog = createElement("dialog", { "aria-label": title, oncancel: closeDialog }, form);
  ignoreRepeatedClicks(dialog);
  document.body.append(dialog);
  dialog.showModal();
  (form.querySelector("input:enabled") ?? cancelButton).focus();
  signal.addEventListener("abort", closeDialog);
  return new Promise((resolve) =>
    dialog.addEventListener("close", () => {
      signal.removeEventListener("abort", closeDialog);
      controller.abort();
      dialog.remove();
      resolve(isAccepted);
    }),
  );
}
