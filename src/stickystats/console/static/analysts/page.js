// The administrators' page: analysts, their quotas and their tokens.

import { watchResources } from "../api/calls.js";
import { renderAccount } from "../ui/accounts.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createHeading,
  createHint,
  refreshChildren,
  setChildren,
} from "../ui/dom.js";
import { explainUnit } from "../ui/explanations.js";
import { formatCount, formatMargin, formatTime } from "../ui/format.js";
import { createPager, createTable } from "../ui/tables.js";
import {
  changeDefaultMargin,
  changeDefaultQuota,
  changeQuota,
  confirmToken,
  replaceToken,
  revokeToken,
} from "./actions.js";
import { createCreationForm } from "./creation.js";
import { tokenList } from "./tokens.js";

const COLUMNS = ["Name", "Role", "Token", "Spending", { title: "Actions", className: "actions" }];
const TOKEN_BADGES = {
  active: ["Active", "good"],
  revoked: ["Revoked", "bad"],
  expired: ["Expired", "bad"],
  suspended: ["Suspended", "warning"],
};

class AnalystsPage {
  #caller;
  #signal;
  #pollController = null;
  #position = { start: 0 };
  #notice = createElement("div.optional");
  #defaults = createElement("div.stack.compact");
  #margins = createElement("div.stack.compact");
  #list = createElement("div.analysts");
  #creationForm = createCreationForm((name) => this.#finishChange(`Created ${name}.`));

  constructor({ caller, datasets, signal }) {
    this.#caller = caller;
    this.#signal = signal;
    this.#creationForm.setDatasets(datasets);
  }

  render() {
    const defaultsHint = createHint("They apply to every analyst who has no quota of their own.");
    return [
      createHeading("Analysts", "A quota limits what one analyst can spend of any site's budget."),
      createCard("New analyst", this.#creationForm.element),
      tokenList,
      this.#notice,
      createCard("All analysts", this.#list),
      createCard("Default quotas", defaultsHint, this.#defaults),
      createCard(
        "Default margins",
        createHint("A new count or histogram starts with this margin."),
        this.#margins,
      ),
    ];
  }

  /** Polls until the page closes. A change restarts the poll, so no older response follows it. */
  async followServer() {
    while (!this.#signal.aborted) {
      this.#pollController = new AbortController();
      const signal = AbortSignal.any([this.#pollController.signal, this.#signal]);
      try {
        await watchResources(["/v1/analysts", "/v1/datasets"], signal, (...bodies) =>
          this.#showState(...bodies),
        );
      } catch (error) {
        if (!signal.aborted) throw error;
      }
    }
  }

  #showState({ analysts }, { datasets }) {
    const renderRow = (analyst) => this.#renderRow(analyst, datasets);
    const renderPage = (page) => createTable(COLUMNS, page.map(renderRow));
    const defaultRows = datasets.map((dataset) => this.#renderDefaultQuota(dataset));
    this.#creationForm.setDatasets(datasets);
    refreshChildren(this.#list, createPager(analysts, renderPage, this.#position));
    const units = new Set(datasets.map(({ unit }) => unit));
    refreshChildren(this.#defaults, defaultRows, [...units].map(explainUnit));
    refreshChildren(
      this.#margins,
      datasets.map((dataset) => this.#renderDefaultMargin(dataset)),
    );
    this.#creationForm.setAnalysts(analysts);
  }

  #finishChange(message) {
    if (!message) return;
    setChildren(this.#notice, createElement("p.notice", { role: "status" }, message));
    this.#notice.scrollIntoView({ block: "nearest" });
    this.#pollController.abort();
  }

  #createAction(text, subject, makeChange) {
    const onclick = async () => this.#finishChange(await makeChange(this.#signal));
    return createButton(text, onclick, "quiet", { "aria-label": `${text}: ${subject}` });
  }

  #renderDefaultQuota(dataset) {
    const { total, is_automatic: isAutomatic } = dataset.default_quota;
    return createElement(
      "div.row.quota",
      {},
      createElement("strong", {}, dataset.name),
      total === null ? "No limit" : `${dataset.unit} ${total}`,
      isAutomatic && createBadge("1% of the smallest site budget"),
      this.#createAction("Edit default", dataset.name, (signal) =>
        changeDefaultQuota(dataset, signal),
      ),
    );
  }

  #renderDefaultMargin(dataset) {
    const { margin, is_automatic: isAutomatic, counts_per_quota: count } = dataset.default_margin;
    return createElement(
      "div.row.quota",
      {},
      createElement("strong", {}, dataset.name),
      margin === null ? "None until sites have budgets" : formatMargin(margin),
      isAutomatic && createBadge("Automatic"),
      count !== null && createHint(`The default quota buys ${formatCount(count, "count")}.`),
      this.#createAction("Edit margin", dataset.name, (signal) =>
        changeDefaultMargin(dataset, signal),
      ),
    );
  }

  #renderQuota(analyst, dataset) {
    const account = analyst.quota[dataset.name];
    const editQuota = (signal) => changeQuota(analyst, dataset, signal);
    return createElement(
      "div.row.quota",
      {},
      createElement("span.hint", {}, dataset.name),
      renderAccount(account),
      !analyst.is_administrator && [
        account.is_default && createBadge("Default"),
        this.#createAction("Edit quota", `${analyst.name}, ${dataset.name}`, editQuota),
      ],
    );
  }

  #renderRow(analyst, datasets) {
    const { name, token_state: state, token_expires_at: expiry } = analyst;
    const isCaller = name === this.#caller.name;
    const spending = datasets
      .filter((dataset) => dataset.name in analyst.quota)
      .map((dataset) => this.#renderQuota(analyst, dataset));
    const actions = [
      state === "suspended" &&
        this.#createAction("Confirm", name, (signal) => confirmToken(analyst, signal)),
      this.#createAction("New token", name, (signal) => replaceToken(analyst, isCaller, signal)),
      state !== "revoked" &&
        this.#createAction("Revoke", name, (signal) => revokeToken(analyst, signal)),
    ];
    const token = [
      createBadge(...TOKEN_BADGES[state]),
      analyst.identity && createHint("Also governs single sign-on"),
      expiry && state !== "revoked" && createHint(`Valid until ${formatTime(expiry)}`),
    ];
    return [name, analyst.is_administrator ? "Administrator" : "Analyst", token, spending, actions];
  }
}

export async function showAnalysts(container, context) {
  const page = new AnalystsPage(context);
  setChildren(container, page.render());
  await page.followServer();
}
