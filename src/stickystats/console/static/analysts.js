// The administrators' page: analysts, their quotas and their tokens.

import { fetchJson, setToken } from "./api.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createError,
  createField,
  createForm,
  createHeading,
  createInput,
  createPager,
  createSelect,
  createTable,
  setChildren,
} from "./dom.js";
import { renderAccount } from "./network.js";

const getPath = (name, resource) => `/v1/analysts/${encodeURIComponent(name)}/${resource}`;

/** Returns one field per dataset, and a function that reads them. An empty field is no limit. */
function createQuotaFields(datasets, quota = {}) {
  const inputs = datasets.map(({ name }) =>
    createInput({ size: 10, placeholder: "No limit", value: quota[name]?.total }),
  );
  const fields = datasets.map(({ name, sites }, index) =>
    createField(`Quota for ${name} (${sites[0].budget.unit})`, inputs[index]),
  );
  const readQuota = () =>
    Object.fromEntries(
      datasets
        .map(({ name }, index) => [name, inputs[index].value.trim()])
        .filter(([, amount]) => amount),
    );
  return { fields, readQuota };
}

class AnalystsPage {
  #notice = createElement("div.optional", { tabindex: -1 });
  #list = createElement("div");

  constructor(context) {
    this.context = context;
  }

  render() {
    return [
      createHeading("Analysts", "A quota limits what one analyst can spend of the sites' budgets."),
      createCard("New analyst", this.#renderCreationForm()),
      this.#notice,
      createCard("All analysts", this.#list),
    ];
  }

  async loadAnalysts() {
    const { analysts } = await fetchJson("/v1/analysts", { signal: this.context.signal });
    const columns = ["Name", "Role", "Spending", { title: "Actions", className: "number" }];
    const renderPage = (page) =>
      createTable(
        columns,
        page.map((analyst) => this.#renderRow(analyst)),
      );
    setChildren(this.#list, createPager(analysts, renderPage));
  }

  /** Makes one change, shows `describeResult(response)` or the error, and returns whether it succeeded. */
  async #applyChange(path, options, describeResult) {
    let isApplied = false;
    try {
      const content = describeResult(await fetchJson(path, options));
      isApplied = true;
      setChildren(this.#notice, createElement("p.notice.good", { role: "status" }, content));
      await this.loadAnalysts();
    } catch (error) {
      // A new token is shown only once, so a failed refresh must not replace it.
      if (isApplied) this.#notice.append(createError(error));
      else setChildren(this.#notice, createError(error));
    }
    this.#notice.focus();
    return isApplied;
  }

  #describeToken({ name, token }) {
    if (name === this.context.caller.name) setToken(token);
    return [`Token of ${name}, shown only once: `, createElement("code.token", {}, token)];
  }

  #renderCreationForm() {
    const name = createInput({ required: true, maxlength: 100 });
    const { fields, readQuota } = createQuotaFields(this.context.datasets);
    const isAdministrator = () => role.value === "Administrator";
    const updateFields = () => fields.forEach((field) => (field.hidden = isAdministrator()));
    const role = createSelect(["Analyst", "Administrator"], { oninput: updateFields });
    const createAnalyst = async () => {
      const quota = isAdministrator() ? {} : readQuota();
      const body = { name: name.value.trim(), is_administrator: isAdministrator(), quota };
      const describeResult = (response) => this.#describeToken(response);
      if (await this.#applyChange("/v1/analysts", { method: "POST", body }, describeResult)) {
        form.reset();
        updateFields();
      }
    };
    const submit = createElement("button.primary", {}, "Create");
    const form = createForm(
      "form.row",
      createAnalyst,
      createField("Name", name),
      createField("Role", role),
      fields,
      submit,
    );
    return form;
  }

  #editQuota({ name, quota }) {
    const { fields, readQuota } = createQuotaFields(this.context.datasets, quota);
    const saveQuota = async () => {
      // Only edited fields are sent, so another administrator's change to the others is kept.
      const amounts = readQuota();
      const changes = this.context.datasets
        .map((dataset) => [dataset.name, amounts[dataset.name] ?? null])
        .filter(([dataset, amount]) => amount !== (quota[dataset]?.total ?? null));
      const options = { method: "PATCH", body: Object.fromEntries(changes) };
      dialog.close();
      await this.#applyChange(getPath(name, "quota"), options, () => `Saved the quota of ${name}.`);
    };
    const buttons = [
      createElement("button.primary", {}, "Save"),
      createButton("Cancel", () => dialog.close()),
    ];
    const title = `Quota of ${name}`;
    const form = createForm(
      "form.stack",
      saveQuota,
      createElement("h2", {}, title),
      fields,
      createElement("div.row", {}, buttons),
    );
    const dialog = createElement(
      "dialog",
      { "aria-label": title, onclose: () => dialog.remove() },
      form,
    );
    this.#notice.after(dialog);
    dialog.showModal();
  }

  #renderRow(analyst) {
    const { name } = analyst;
    const createAction = (text, onclick) =>
      createButton(text, onclick, "quiet", { "aria-label": `${text}: ${name}` });
    const changeToken = (method, describeResult) => () =>
      confirm(`The current token of ${name} will stop working.`) &&
      this.#applyChange(getPath(name, "token"), { method }, describeResult);
    const spending = Object.entries(analyst.quota).map(([dataset, account]) =>
      createElement(
        "div.row.quota",
        {},
        createElement("span.hint", {}, dataset),
        renderAccount(account),
      ),
    );
    const actions = [
      !analyst.is_administrator && createAction("Edit quota", () => this.#editQuota(analyst)),
      createAction(
        "New token",
        changeToken("POST", (response) => this.#describeToken(response)),
      ),
      !analyst.is_revoked &&
        createAction(
          "Revoke",
          changeToken("DELETE", () => `Revoked the token of ${name}.`),
        ),
    ];
    const role = analyst.is_administrator ? "Administrator" : "Analyst";
    return [
      name,
      [role, " ", analyst.is_revoked && createBadge("Revoked", "bad")],
      spending,
      actions,
    ];
  }
}

export async function showAnalysts(container, context) {
  const page = new AnalystsPage(context);
  await page.loadAnalysts();
  setChildren(container, page.render());
}
