// The form that creates an analyst.

import { fetchJson } from "../api/calls.js";
import { createElement } from "../ui/dom.js";
import {
  createField,
  createForm,
  createInput,
  createSelect,
  FieldError,
  readFields,
} from "../ui/fields.js";
import { showPersistentWarning } from "../ui/warnings.js";
import { locateError } from "./changes.js";
import { createQuotaField, DEFAULT_QUOTA, describeDefaultQuota } from "./quotas.js";
import { createExpiryField, showToken } from "./tokens.js";

export function createCreationForm(onCreation) {
  const name = createInput({ "aria-required": "true", maxlength: 100 });
  let usedNames = new Set();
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

  function setAnalysts(analysts) {
    usedNames = new Set(analysts.map((analyst) => analyst.name));
  }

  function readName() {
    const text = name.value.trim();
    if (!text) throw new FieldError(name, "Enter a name.");
    if (usedNames.has(text)) throw new FieldError(name, `An analyst named ${text} already exists.`);
    return text;
  }

  function findErrorControl({ message }) {
    const dataset = message.match(/^quota of '(.*?)'/)?.[1];
    if (dataset) return quotaFields.get(dataset)?.amount;
    return message.includes("expires_at") ? expiry.input : name;
  }

  async function createAnalyst() {
    const fields = quotaRows.hidden ? [] : [...quotaFields];
    const quotaReaders = fields.map(([, field]) => field.readQuota);
    const [newName, expiresAt, ...quotas] = readFields(
      readName,
      expiry.readExpiry,
      ...quotaReaders,
    );
    const body = {
      name: newName,
      is_administrator: role.value === "Administrator",
      quota: Object.fromEntries(fields.map(([dataset], index) => [dataset, quotas[index]])),
      expires_at: expiresAt,
    };
    try {
      showToken(await fetchJson("/v1/analysts", { method: "POST", body, isRepeatable: false }));
    } catch (error) {
      const isAborted = error.name === "AbortError"; // By a sign-out.
      const outcome = isAborted ? "The change was sent, and may still take effect." : error.message;
      if (!element.isConnected) showPersistentWarning(`New analyst ${body.name}: ${outcome}`);
      throw locateError(error, findErrorControl(error));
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
  return { element, setDatasets, setAnalysts };
}
