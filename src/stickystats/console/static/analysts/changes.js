// The dialog in which an administrator confirms a change.

import { formatSentence } from "../request/messages.js";
import { showDialog } from "../ui/dialog.js";
import { FieldError } from "../ui/fields.js";
import { showPersistentWarning } from "../ui/warnings.js";

/** Returns a FieldError at `control` if the API has refused a value, or else `error`. */
export function locateError(error, control) {
  if (error.code !== "invalid_request" || !control) return error;
  return new FieldError(control, formatSentence(error.message.replace(/^quota of .*?: /, "")));
}

/**
 * As `showDialog`, where `onAccept` sends the change. Resolves to `successMessage`, to a warning if
 * the dialog closed while the outcome of a call was unknown, or else to null. If the page has closed
 * too, the warning is shown on the next one.
 */
export async function confirmChange({ onAccept, ...dialog }, successMessage) {
  let unansweredCount = 0;
  const sendChange = async (signal) => {
    unansweredCount++;
    try {
      await onAccept(signal);
    } catch (error) {
      if (!signal.aborted && error.code !== "unavailable") unansweredCount--;
      throw error;
    }
  };
  if (await showDialog({ ...dialog, onAccept: sendChange })) return successMessage;
  if (!unansweredCount) return null;
  const outcome = "cancelled, but the change was already sent, and may still take effect.";
  const warning = `${dialog.title}: ${outcome}`;
  if (dialog.signal.aborted) showPersistentWarning(warning);
  return warning;
}
