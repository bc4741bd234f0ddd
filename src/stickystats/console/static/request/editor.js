// The form of one dataset's request, with an estimate that follows every edit.

import { retryCall, waitForDelay } from "../api/calls.js";
import { getDerivedNames } from "../release/names.js";
import { createSummary, createWording, getOwnNames, saveWording } from "../release/own-names.js";
import { createCard, createElement, createError, createHint, setChildren } from "../ui/dom.js";
import {
  clearFieldErrors,
  createField,
  createInput,
  createSelect,
  FieldError,
  showFieldError,
} from "../ui/fields.js";
import { renderSiteNotice } from "../ui/sites.js";
import { showPersistentWarning } from "../ui/warnings.js";
import { createColumnsCard } from "./columns.js";
import { getDefaultOutput } from "./defaults.js";
import { createDefinitionsForm } from "./definitions.js";
import { loadDraft, saveDraft } from "./drafts.js";
import { renderCost, renderForecast } from "./estimate.js";
import { StatisticList } from "./statistics.js";
import { fetchEstimate, Submission } from "./submission.js";

const ESTIMATE_DELAY_MS = 200;
const MAX_SHOWN_ERRORS = 8;
const OUTPUTS = [
  ["sites", "Totals and each site"],
  ["pooled", "Pooled totals only (cheaper)"],
];

export class RequestEditor {
  #context;
  #signal;
  #statistics;
  #definitions; // Undefined unless the draft has `events`.
  #output;
  #estimate = null; // The estimate on display, which may precede the latest edit; or null.
  #estimateController = new AbortController();
  #errorController = new AbortController();
  #estimateTask = null;
  #submission = null;
  #purpose = createInput({ maxlength: 2000, placeholder: "For the sites' audit trails" });
  #summary = createElement("div.stack.summary", { "aria-live": "polite" });
  #siteNotice = createElement("div.optional");
  #status = createElement("div.optional");
  #requestText = createElement("pre");
  #submitButton = createElement("button.primary", {}, "Release");

  /** `context` is {dataset, caller}. The editor stops, and sends nothing, once `signal` aborts. */
  constructor(context, signal) {
    const { dataset, caller } = context;
    const draft = loadDraft(caller.name, dataset.name) ?? { statistics: [{}] };
    this.#context = context;
    this.#signal = signal;
    const columns = { ...dataset.schema.columns, ...draft.events?.columns };
    const formDataset = { ...dataset, schema: { ...dataset.schema, columns } };
    this.#statistics = new StatisticList(formDataset, draft.statistics, () => this.#handleEdit());
    this.#definitions = draft.events && createDefinitionsForm(draft.events);
    if (this.#definitions) this.#statistics.element.prepend(this.#definitions.element);
    this.#output = createSelect(OUTPUTS.slice(0, dataset.unit === "rho" ? 2 : 1));
    this.#output.value = draft.output ?? getDefaultOutput(dataset);
    this.#purpose.value = draft.purpose ?? "";
    this.element = this.#render();
    setChildren(this.#siteNotice, renderSiteNotice(dataset));
    this.#updateEstimate(0);
  }

  /** Follows a change of budgets, quotas, policies or snapshots. The schema must be the same. */
  async setContext(context) {
    const isChanged = JSON.stringify(context) !== JSON.stringify(this.#context);
    this.#context = context;
    if (!isChanged) return;
    setChildren(this.#siteNotice, renderSiteNotice(context.dataset));
    // A busy network changes with every poll, which must not keep restarting a slow estimate.
    await this.#estimateTask;
    this.#updateEstimate(ESTIMATE_DELAY_MS);
  }

  #render() {
    const summary = createElement("summary", {}, "Request as JSON");
    const costCard = createCard(
      "Cost",
      this.#summary,
      this.#siteNotice,
      createField("Output", this.#output),
      createField("Purpose", this.#purpose),
      this.#submitButton,
      this.#status,
      createElement("details", {}, summary, this.#requestText),
    );
    const { columns, events } = this.#context.dataset.schema;
    const appendCondition = (text) => this.#statistics.appendCondition(text);
    const columnsCard = createColumnsCard(columns, appendCondition, events);
    const onsubmit = (event) => {
      event.preventDefault();
      // Some browsers submit a form on Enter in a list, where it only means "choose this".
      if (!document.activeElement.matches("select")) this.#submitRequest();
    };
    return createElement(
      "form.split.editor.stale",
      { oninput: () => this.#handleEdit(), onsubmit },
      this.#statistics.element,
      createElement("aside", {}, costCard),
      columnsCard,
    );
  }

  #readBody(skippedControls = new Set()) {
    const { code_sets, define } = this.#definitions?.readDraft() ?? {};
    return {
      dataset: this.#context.dataset.name,
      output: this.#output.value === "sites" ? undefined : this.#output.value,
      purpose: this.#purpose.value || undefined,
      code_sets,
      define,
      statistics: this.#statistics.forms.map((form) => form.readStatistic(skippedControls)),
    };
  }

  #readRequest() {
    const body = this.#readBody();
    this.#requestText.textContent = JSON.stringify(body, null, 1);
    return body;
  }

  #saveDraft(releaseId) {
    saveDraft(this.#context.caller.name, this.#context.dataset.name, {
      output: this.#output.value,
      purpose: this.#purpose.value,
      statistics: this.#statistics.forms.map((form) => form.readDraft()),
      events: this.#definitions?.readDraft(),
      releaseId,
    });
  }

  #handleEdit() {
    this.#cancelSubmission();
    this.#status.querySelector(".bad")?.remove();
    this.#setEstimate(this.#estimate, true, true);
    this.#updateEstimate(ESTIMATE_DELAY_MS);
    this.#saveDraft();
  }

  #setEstimate(estimate, canRelease, isStale = !estimate) {
    this.#estimate = estimate;
    this.#submitButton.ariaDisabled = String(!canRelease);
    this.#submitButton.textContent = !isStale && estimate.saved ? "Open release" : "Release";
    this.element.classList.toggle("stale", isStale);
  }

  #updateEstimate(delayMs) {
    this.#estimateController.abort();
    this.#errorController.abort();
    this.#estimateController = new AbortController();
    const signal = AbortSignal.any([this.#estimateController.signal, this.#signal]);
    this.#estimateTask = this.#loadEstimate(delayMs, signal);
  }

  async #loadEstimate(delayMs, signal) {
    const showError = (error) => signal.aborted || this.#showError(error);
    try {
      await waitForDelay(delayMs, signal);
      const body = this.#readRequest();
      const callEstimate = () => fetchEstimate(body, signal);
      // Until every site has published, the API is unavailable and no retry helps.
      const isPublished = this.#context.dataset.snapshot !== null;
      const estimate = isPublished ? retryCall(callEstimate, signal, showError) : callEstimate();
      this.#showEstimate(await estimate, body);
    } catch (error) {
      showError(error);
    }
  }

  #showEstimate(estimate, body) {
    const { columns } = this.#context.dataset.schema;
    clearFieldErrors(this.element);
    const generatedNames = getDerivedNames(estimate.statistics);
    const wording = createWording(body, estimate);
    this.#statistics.forms.forEach((form, index) => {
      let [forecast, names] = [estimate.statistics[index], generatedNames];
      if (wording) {
        // A generated name can be one that the form defines otherwise.
        const { description } = createSummary(wording, wording.statistics[index]);
        forecast = { ...forecast, description };
        names = getOwnNames(forecast.definition, wording.statistics[index]);
      }
      setChildren(form.forecast, renderForecast(forecast, body.statistics[index], names, columns));
    });
    for (const answer of [estimate.more_precise, estimate.earlier]) {
      if (answer && wording) saveWording(this.#context.caller.name, answer.id, body, estimate);
    }
    const refusals = estimate.refusals.filter(({ detail }) => !/requires a purpose/.test(detail));
    if (refusals.length < estimate.refusals.length) this.#showPurposeError();
    setChildren(this.#summary, renderCost({ ...estimate, refusals }, this.#context));
    this.#setEstimate(estimate, !estimate.refusals.length);
  }

  #locateError(error, skippedControls) {
    return this.#definitions?.locateError(error) ?? this.#statistics.locateError(error, skippedControls);
  }

  #showError(apiError) {
    const error = this.#locateError(apiError);
    clearFieldErrors(this.element);
    for (const form of this.#statistics.forms) setChildren(form.forecast);
    if (error instanceof FieldError) {
      this.#showPurposeError();
      this.#showFieldErrors(error);
    } else {
      setChildren(this.#summary, createError(error));
    }
    this.#setEstimate(null, error.isTransient && this.#context.dataset.snapshot !== null);
  }

  #showPurposeError() {
    const sites = this.#context.dataset.sites.filter(({ policy }) => policy?.requires_purpose);
    if (!sites.length || this.#purpose.value.trim()) return;
    const message = `Enter a purpose, which ${sites.map(({ name }) => name).join(", ")} must record.`;
    showFieldError(new FieldError(this.#purpose, message));
  }

  /** The API reports one error at a time, so each further estimate skips the marked controls. */
  async #showFieldErrors(error) {
    this.#errorController.abort();
    this.#errorController = new AbortController();
    const signal = AbortSignal.any([this.#errorController.signal, this.#signal]);
    const [controls, titles] = [new Set(), new Set()];
    while (!signal.aborted && error instanceof FieldError && !controls.has(error.control)) {
      showFieldError(error);
      controls.add(error.control);
      titles.add(error.control.closest(".card").querySelector("h2").textContent);
      const fields = `field${controls.size > 1 ? "s" : ""} in ${[...titles].join(", ")}`;
      setChildren(this.#summary, createHint(`Correct the marked ${fields}.`));
      if (controls.size === MAX_SHOWN_ERRORS) return;
      try {
        return await fetchEstimate(this.#readBody(controls), signal);
      } catch (nextError) {
        if (!signal.aborted) error = this.#locateError(nextError, controls);
      }
    }
  }

  #cancelSubmission() {
    if (this.#submission) setChildren(this.#status, this.#submission.cancel());
    this.#submission = null;
  }

  async #submitRequest() {
    if (this.#submission) return;
    try {
      if (this.#submitButton.ariaDisabled !== "true") await this.#runSubmission();
    } catch (error) {
      if (this.#locateError(error) instanceof FieldError) this.#showError(error);
      else setChildren(this.#status, createError(error));
    }
    this.element.querySelector("[aria-invalid]")?.focus();
    this.element.querySelector("[role=alert]")?.scrollIntoView({ block: "nearest" });
  }

  async #runSubmission() {
    const body = this.#readRequest();
    const submission = (this.#submission = new Submission(body, this.#estimate, this.#signal));
    const [outcome] = await Promise.allSettled([
      submission.run({
        getContext: () => this.#context,
        showEstimate: (estimate) => this.#showEstimate(estimate, body),
        showStatus: (content) => setChildren(this.#status, content),
        cancel: () => this.#cancelSubmission(),
      }),
    ]);
    const warning = this.#signal.aborted && submission.describeSentRequest();
    if (warning) showPersistentWarning(warning);
    if (submission.signal.aborted) return;
    this.#submission = null;
    setChildren(this.#status);
    if (outcome.reason) throw outcome.reason;
    if (!outcome.value) return;
    location.hash = `#/releases/${outcome.value}`;
    this.#saveDraft(outcome.value);
  }
}
