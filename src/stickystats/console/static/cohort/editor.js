// One dataset's cohort: the design's form, its reading in words, and its analyses.

import { waitForDelay, waitForJson } from "../api/calls.js";
import { getDefaultMargin, getDefaultOutput } from "../request/defaults.js";
import { formatSentence } from "../request/messages.js";
import {
  createButton,
  createCard,
  createElement,
  createHint,
  downloadFile,
  setChildren,
} from "../ui/dom.js";
import { clearFieldErrors, createField, createInput, showFieldError } from "../ui/fields.js";
import { formatCount } from "../ui/format.js";
import { renderSiteNotice } from "../ui/sites.js";
import { ANALYSES, AnalysisView } from "./analysis.js";
import { createChoice, createIntegerInput, listProblems } from "./controls.js";
import { createDesignEditor } from "./design.js";

const PLAN_DELAY_MS = 250;
const MAX_MARGIN = 1_000_000_000;
const OUTPUTS = [
  ["pooled", "Totals only (cheaper)"],
  ["sites", "Totals and each site"],
];
const LOCATION_PATTERN = /^((?:(?:entry|outcome|comparison|\w+\[\d+\]): )+)(.*)/s;

/** Returns the titles of the section and groups around `element`, such as "Step 1, Criterion 2". */
function describeLocation(element) {
  const titles = [];
  for (let item = element; (item = item.closest(".item, section")); item = item.parentElement) {
    if (!titles.length || item.matches(".item")) titles.unshift(item.ariaLabel);
  }
  return titles.join(", ");
}

const formatProblem = ({ control, message }) =>
  (control ? `${describeLocation(control)}: ` : "") + formatSentence(message);

export class CohortEditor {
  #context;
  #signal;
  #saveDraft;
  #form;
  #margin;
  #output;
  #views;
  #controller = new AbortController();
  #refreshTask = null;
  #sentences = [];
  #purpose = createInput({
    maxlength: 2000,
    placeholder: "Optional; the sites' stewards see it",
    oninput: (event) => {
      event.stopPropagation(); // It changes neither prices nor answers.
      this.#saveDraft(this.readDraft());
    },
  });
  #reading = createElement("div.stack.compact.reading", { "aria-live": "polite" });
  #siteNotice = createElement("div.optional");
  #blocker = createElement("div.optional");
  #textForm = createElement("pre", { tabindex: 0, "aria-label": "Text form" });
  #details = createElement("details", { hidden: true });

  /**
   * `context` is {dataset, caller}. A draft is {design, margin, output, purpose}.
   * `getTitle(draft)` returns the title of the saved version that has its design, if any.
   */
  constructor(context, draft, { saveDraft, getTitle }, signal) {
    const { dataset } = context;
    [this.#context, this.#saveDraft, this.#signal] = [context, saveDraft, signal];
    this.#form = createDesignEditor({ dataset, signal }, draft.design ?? {});
    const limits = { minimum: 1, maximum: MAX_MARGIN, isRequired: true };
    this.#margin = createIntegerInput(draft.margin ?? getDefaultMargin(dataset), limits);
    const outputs = OUTPUTS.slice(dataset.pooled_max_colluding === null ? 1 : 0);
    this.#output = createChoice(outputs, draft.output ?? getDefaultOutput(dataset));
    this.#purpose.value = draft.purpose ?? "";
    const owner = {
      getContext: () => this.#context,
      getPurpose: () => this.#purpose.value || undefined,
      describeCohort: () => getTitle(this.readDraft()) ?? this.#sentences.join(" "),
      onSpending: () => this.#refreshPrices(),
    };
    this.#views = Object.keys(ANALYSES).map((name) => [name, new AnalysisView(name, owner)]);
    this.element = this.#render();
    setChildren(this.#siteNotice, renderSiteNotice(dataset));
    this.#updatePlan(0);
  }

  readDraft() {
    const [margin, output] = [this.#margin.readValue(), this.#output.value];
    return { design: this.#form.read(), margin, output, purpose: this.#purpose.value };
  }

  /** Returns what makes the design's form incomplete or invalid, or undefined. */
  describeProblem() {
    const [problem] = listProblems(this.element.firstChild);
    return problem && formatProblem(problem);
  }

  /** Follows a change of budgets, quotas, policies or snapshots. The schema must be the same. */
  setContext(context) {
    const previous = this.#context;
    this.#context = context;
    setChildren(this.#siteNotice, renderSiteNotice(context.dataset));
    if (context.dataset.snapshot !== previous.dataset.snapshot) this.#updatePlan(0);
    else if (JSON.stringify(context) !== JSON.stringify(previous)) this.#refreshPrices();
  }

  /** A busy network changes with every poll, so at most one refresh runs at a time. */
  async #refreshPrices() {
    await this.#refreshTask;
    this.#refreshTask ??= Promise.all(this.#views.map(([, view]) => view.refresh())).then(
      () => (this.#refreshTask = null),
    );
  }

  #render() {
    const outputField = createField("Numbers for", this.#output);
    outputField.hidden = this.#output.length < 2;
    const results = createCard(
      "Results",
      createHint(
        "Every answer has random noise that protects patients, and uses up some of each site's " +
          `privacy budget, which is measured in ${this.#context.dataset.unit}. A smaller ` +
          "margin costs more. Only a Run button spends, and reading an answer again is free.",
      ),
      createElement(
        "div.row",
        {},
        createField("Margin of one count, ± patients", this.#margin),
        outputField,
        createField("Purpose", this.#purpose, "div.field.wide"),
      ),
      this.#siteNotice,
      this.#blocker,
      this.#views.map(([, view]) => view.element),
    );
    results.ariaLabel = "Results";
    const downloadText = () =>
      downloadFile("cohort.json", new Blob([this.#textForm.textContent], { type: "text/json" }));
    this.#details.append(
      createElement("summary", {}, "Text form"),
      createHint("Who is in the cohort, for the option --cohort and for Python."),
      this.#textForm,
      createButton("Download the text form", downloadText, "quiet"),
    );
    const aside = createCard("In words", this.#reading, this.#details);
    aside.ariaLabel = "In words";
    const oninput = () => {
      this.#saveDraft(this.readDraft());
      this.#updatePlan(PLAN_DELAY_MS);
    };
    return createElement(
      "div.cohort",
      { oninput },
      createElement("div.stack", {}, this.#form.sections),
      createElement("aside", {}, aside),
      results,
    );
  }

  async #updatePlan(delayMs) {
    this.#controller.abort();
    this.#controller = new AbortController();
    const signal = AbortSignal.any([this.#controller.signal, this.#signal]);
    for (const [, view] of this.#views) view.reset();
    this.element.classList.add("stale");
    try {
      await waitForDelay(delayMs, signal);
      const { design, margin, output } = this.readDraft();
      const problems = listProblems(this.element);
      if (problems.length) return this.#showProblems(problems);
      const { name, snapshot, unavailable_reason } = this.#context.dataset;
      const options = { method: "POST", body: { design, margin }, signal };
      const plan = await waitForJson(`/v1/datasets/${name}/cohort-plans`, options);
      this.#showPlan(plan);
      if (snapshot === null) {
        const text = `The dataset answers nothing yet: ${unavailable_reason}.`;
        return setChildren(this.#blocker, createElement("p.notice.warning", {}, text));
      }
      const { code_sets, define, analyses } = plan;
      for (const [analysis, view] of this.#views) {
        const statistics = analyses[analysis];
        const request = statistics && { dataset: name, output, code_sets, define, statistics };
        view.setRequest(design, request, signal);
      }
    } catch (error) {
      if (!signal.aborted) this.#showProblems([this.#locateError(error)]);
    }
  }

  #clearProblem() {
    clearFieldErrors(this.element);
    setChildren(this.#blocker);
    this.element.classList.remove("stale");
  }

  #showPlan({ sentences, warnings, cohort }) {
    this.#clearProblem();
    this.#sentences = sentences;
    const renderWarning = (text) => createElement("p.notice.warning", {}, text);
    const paragraphs = sentences.map((text) => createElement("p", {}, text));
    setChildren(this.#reading, paragraphs, warnings.map(renderWarning));
    this.#textForm.textContent = JSON.stringify(cohort, null, 2);
    this.#details.hidden = false;
  }

  #locateError({ message }) {
    const [, location, cause] = message.match(LOCATION_PATTERN) ?? [];
    const path = CSS.escape(location?.slice(0, -": ".length) ?? "");
    const group = location && this.element.querySelector(`[data-path="${path}"]`);
    const control = group?.querySelector("input, select");
    return { group, control, message: formatSentence(group ? cause : message) };
  }

  /** `group` is the part of the form that the API's error names, if any. */
  #showProblems(problems) {
    this.#clearProblem();
    for (const { group, control, message, isIncomplete } of problems.toReversed()) {
      if (group) group.append(createElement("p.field-error", { role: "alert" }, message));
      else if (control) showFieldError({ control, message: formatSentence(message), isIncomplete });
    }
    const { control, message, isIncomplete } = problems[0];
    const otherCount = problems.length - 1;
    const others = otherCount ? ` See ${formatCount(otherCount, "other marked field")} too.` : "";
    const text = formatProblem({ control, message }) + others;
    for (const container of [this.#reading, this.#blocker]) {
      const button = control && createButton("Go there", () => control.focus(), "quiet");
      const tone = isIncomplete ? "neutral" : "bad";
      setChildren(container, createElement(`p.notice.${tone}`, {}, text, " ", button));
    }
    this.#details.hidden = true;
  }
}
