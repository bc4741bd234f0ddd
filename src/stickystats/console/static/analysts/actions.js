// An administrator's changes. Each asks in a dialog, and resolves to a message or to null.

import { callApi, fetchJson } from "../api/calls.js";
import { adoptToken } from "../api/session.js";
import { createHint } from "../ui/dom.js";
import { createField, createInput, FieldError } from "../ui/fields.js";
import { confirmChange, locateError } from "./changes.js";
import { createQuotaField, DEFAULT_QUOTA, describeDefaultQuota, editQuota } from "./quotas.js";
import { createExpiryField, removeToken, showToken } from "./tokens.js";

const getPath = (name, resource) => `/v1/analysts/${encodeURIComponent(name)}/${resource}`;

export function changeQuota({ name, quota }, dataset, pageSignal) {
  const { total, is_default: isDefault } = quota[dataset.name];
  const placeholder = describeDefaultQuota(dataset);
  const dialog = {
    title: `Quota of ${name}`,
    hint: "Leave the field empty to follow the default quota.",
    field: createQuotaField(dataset, isDefault ? DEFAULT_QUOTA : total, placeholder),
    saveQuota: (value, signal) =>
      callApi(getPath(name, "quota"), { method: "PATCH", body: { [dataset.name]: value }, signal }),
    signal: pageSignal,
  };
  return editQuota(dialog, `Saved the quota of ${name}.`);
}

export function changeDefaultQuota(dataset, pageSignal) {
  const { total, is_automatic: isAutomatic } = dataset.default_quota;
  const path = `/v1/datasets/${encodeURIComponent(dataset.name)}/default-quota`;
  const dialog = {
    title: "Default quota",
    hint: "Leave the field empty for 1% of the smallest site budget.",
    field: createQuotaField(dataset, isAutomatic ? DEFAULT_QUOTA : total, "Automatic"),
    saveQuota: (value, signal) =>
      value === DEFAULT_QUOTA
        ? callApi(path, { method: "DELETE", signal })
        : callApi(path, { method: "PUT", body: { total: value }, signal }),
    signal: pageSignal,
  };
  return editQuota(dialog, `Saved the default quota for ${dataset.name}.`);
}

export function changeDefaultMargin({ name, default_margin: current }, pageSignal) {
  const value = !current.is_automatic && current.margin;
  const input = createInput({ size: 10, placeholder: "Automatic", inputmode: "numeric", value });
  const hint = "Leave the field empty for the finest at which the default quota buys 100 counts.";
  const dialog = {
    title: "Default margin",
    content: [createField(`Margin of a count in ${name} (±)`, input), createHint(hint)],
    acceptText: "Save",
    onAccept: async (signal) => {
      const text = input.value.trim();
      if (!/^([1-9]\d*)?$/.test(text)) throw new FieldError(input, "Enter a whole number from 1.");
      const options = { method: "PUT", body: { margin: text ? Number(text) : null }, signal };
      const path = `/v1/datasets/${encodeURIComponent(name)}/default-margin`;
      await callApi(path, options).catch((error) => Promise.reject(locateError(error, input)));
    },
    signal: pageSignal,
  };
  return confirmChange(dialog, `Saved the default margin for ${name}.`);
}

export function replaceToken({ name, token_expires_at }, isCaller, pageSignal) {
  const expiry = createExpiryField(token_expires_at);
  const dialog = {
    title: `New token for ${name}`,
    content: [createHint("The current token will stop working."), expiry.element],
    acceptText: "Replace token",
    // The call is sent once. Cancel does not abort it, since only its response has the token.
    onAccept: async () => {
      const body = { expires_at: expiry.readExpiry() };
      const call = fetchJson(getPath(name, "token"), { method: "POST", body, isRepeatable: false });
      showToken(await (isCaller ? adoptToken(call) : call));
    },
    signal: pageSignal,
  };
  return confirmChange(dialog, `Replaced the token of ${name}.`);
}

export function revokeToken({ name, identity }, pageSignal) {
  const dialog = {
    title: `Revoke the token of ${name}`,
    content: createHint(
      "It will stop working at once.",
      identity && " So will single sign-on, until you issue a new token.",
      ` The pending requests of ${name} are cancelled, and those of other analysts continue.`,
    ),
    acceptText: "Revoke token",
    onAccept: async (signal) => {
      await callApi(getPath(name, "token"), { method: "DELETE", signal });
      removeToken(name);
    },
    signal: pageSignal,
  };
  return confirmChange(dialog, `Revoked the token of ${name}.`);
}

export function confirmToken({ name }, pageSignal) {
  const dialog = {
    title: `Confirm the token of ${name}`,
    content: createHint(
      "The coordinator was restored from a backup, which lacks any later revocation. Confirm " +
        "this token only if it was not revoked or replaced since then.",
    ),
    acceptText: "Confirm token",
    onAccept: (signal) => callApi(getPath(name, "token/confirm"), { method: "POST", signal }),
    signal: pageSignal,
  };
  return confirmChange(dialog, `Confirmed the token of ${name}.`);
}
