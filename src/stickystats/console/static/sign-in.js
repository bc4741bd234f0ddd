// The sign-in page: a token, and single sign-on if the operator has enabled it.

import { waitForJson } from "./api/calls.js";
import { setToken } from "./api/session.js";
import { startSignOn } from "./api/sign-on.js";
import { createElement, createError, createHint, setChildren } from "./ui/dom.js";
import { createField, createForm, createInput } from "./ui/fields.js";

/** Calls `onToken` once a token is entered. `reason` is the error that led to this page, if any. */
export async function showSignInForms(container, { reason, signal, onToken }) {
  const input = createInput({ type: "password", required: true, pattern: " *[!-~]+ *" });
  const submitToken = () => {
    setToken(input.value.trim());
    onToken();
  };
  const tokenButton = createElement("button.primary", {}, "Sign in");
  const tokenForm = createForm(
    "form.stack.compact",
    submitToken,
    createHint(
      "Your token is in client.toml, or comes from an administrator. It stays in this tab.",
    ),
    createField("Token", input),
    tokenButton,
  );
  const heading = createElement("h1", {}, "Sign in");
  const notice = reason && createError(reason);
  setChildren(container, createElement("section.card.sign-in", {}, heading, notice, tokenForm));

  // A token works without this response, so a failure leaves the page as it is.
  const signOn = await waitForJson("/v1/sign-on", { signal }).catch(() => null);
  // The focus is set only now, since moving it later would lose what the user is about to type.
  const isFocusFree = [document.body, container].includes(document.activeElement);
  if (!signOn?.is_enabled) return isFocusFree && input.focus();
  const button = createElement("button.primary", {}, "Use single sign-on");
  const hint = createHint(`Sign in with your account at ${new URL(signOn.issuer).host}.`);
  tokenForm.before(createForm("form.stack.compact", startSignOn, hint, button));
  tokenButton.className = "secondary";
  if (isFocusFree) button.focus();
}
