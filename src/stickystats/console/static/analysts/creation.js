// The form that creates an analyst.

import { fetchJson } from "../api/calls.js";
import { createElement } from "../ui/dom.js";
import { createField, createForm, createInput, createSelect } from "../ui/fields.js";
import { showPersistentWarning } from "../ui/warnings.js";
import { createQuotaField, DEFAULT_QUOTA, describeDefaultQuota } from "./quotas.js";
import { createExpiryField, showToken } from "./tokens.js";

export function createCreationForm(onCreation) {
  const name = createInput({ required: true, maxlength: 100 });
  const role = createSelect(["Analyst", "Administrator"], {
    oninput: () => (quotaRows.hidden = role.value === "Administrator"),
  });
  const expiry = createExpiryField();
  const quotaFields = new Map();
  const quotaRows = createElement("div.stack.compact");

  /** Keeps what was typed, since the datasets are polled. */
  function setDatasets(datasets) {
    for (const dataset of datasets) {
      if (!quotaFields.has(dataset.name)) {
        quotaFields.set(dataset.name, createQuotaField(dataset, DEFAULT_QUOTA));
        quotaRows.append(quotaFields.get(dataset.name).element);
      }
      quotaFields.get(dataset.name).amount.placeholder = describeDefaultQuota(dataset);
    }
  }

  async function createAnalyst() {
    const fields = quotaRows.hidden ? [] : [...quotaFields];
    const body = {
      name: name.value.trim(),
      is_administrator: role.value === "Administrator",
      quota: Object.fromEntries(fields.map(([dataset, field]) => [dataset, field.readQuota()])),
      expires_at: expiry.readExpiry(),
    };
    try {
      showToken(await fetchJson("/v1/analysts", { method: "POST", body, isRepeatable: false }));
    } catch (error) {
      const isAborted = error.name === "AbortError"; // By a sign-out.
      const outcome = isAborted ? "The change was sent, and may still take effect." : error.message;
      if (!element.isConnected) showPersistentWarning(`New analyst ${body.name}: ${outcome}`);
      throw error;
    }
    element.reset();
    quotaRows.hidden = false;
    for (const { amount } of quotaFields.values()) amount.disabled = false;
    onCreation(body.name);
  }

  const fields = [createField("Name", name), createField("Role", role), expiry.element];
  const element = createForm(
    "form.stack",
    createAnalyst,
    createElement("div.row", {}, fields),
    quotaRows,
    createElement("button.primary", {}, "Create"),
  );
  return { element, setDatasets };
}
