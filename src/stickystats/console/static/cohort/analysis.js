// One analysis of a cohort: its price, the button that pays it, and its tables.
//
// Tables are only ever those of the release that the current design's estimate names. So an edit
// cannot leave another design's numbers on display.

import { callApi, retryCall, waitForJson } from "../api/calls.js";
import { saveWording } from "../release/own-names.js";
import { describeRefusal, describeRemainingCount, getShares, renderNote } from "../request/estimate.js";
import { formatSentence } from "../request/messages.js";
import { fetchEstimate, Submission } from "../request/submission.js";
import {
  createButton,
  createElement,
  createError,
  createHint,
  createReleaseLink,
  refreshChildren,
  setChildren,
} from "../ui/dom.js";
import { formatId } from "../ui/format.js";
import { describeDelays } from "../ui/sites.js";
import { showPersistentWarning } from "../ui/warnings.js";
import { renderTables } from "./tables.js";

const POLL_WAIT_S = 2;
const NEEDS_OUTCOME = "Add an outcome first.";
// By name: the title, what it shows, and what a design lacks if its plan has no such analysis.
export const ANALYSES = {
  count: ["Count", "How many patients are in the cohort."],
  attrition: ["Attrition", "How many patients each step removes.", "This cohort has no steps."],
  baseline: ["Baseline table", "Who the patients are at entry.", "Add a characteristic first."],
  incidence: ["Incidence", "How often the outcome occurs, per person-year.", NEEDS_OUTCOME],
  survival: ["Survival curve", "How many stay without the outcome, over time.", NEEDS_OUTCOME],
};
// The field of an estimate that names another saved release, its button, and its notice.
const FREE_ANSWERS = [
  [
    "more_precise",
    "Show a saved, more precise answer, for free",
    "This saved answer has a smaller margin than you asked for.",
  ],
  [
    "earlier",
    "Show the answer on earlier data, for free",
    "This answer is from earlier data. At least one site has published since.",
  ],
];

export class AnalysisView {
  #name;
  #owner;
  #current = null; // {design, request, signal, estimate}
  #isRunning = false;
  #button = createButton("Run", () => this.#run(), "primary");
  #price = createElement("div.stack.compact.optional.price");
  #status = createElement("div.optional");
  #result = createElement("div.stack.optional.tables", { tabindex: -1 });

  /** `owner` has `getContext()`, `getPurpose()`, `describeCohort()` and `onSpending()`. */
  constructor(name, owner) {
    const [title, description] = ANALYSES[name];
    this.#name = name;
    this.#owner = owner;
    this.#result.ariaLabel = `${title}: result`;
    const text = createElement("div", {}, createElement("h3", {}, title), createHint(description));
    this.element = createElement(
      "section.analysis",
      { "aria-label": title },
      createElement("div.heading", {}, text, this.#button),
      [this.#price, this.#status, this.#result],
    );
  }

  /** Removes the price and the tables, directly after an edit. */
  reset() {
    this.#current = null;
    this.#isRunning = false;
    this.#setButton("Run", false);
    for (const element of [this.#price, this.#status, this.#result]) setChildren(element);
  }

  /** `request` is null if the design has no such analysis. `signal` aborts at the next edit. */
  async setRequest(design, request, signal) {
    if (!request) return setChildren(this.#price, createHint(ANALYSES[this.#name][2]));
    this.#current = { design, request, signal };
    await this.refresh();
  }

  /** Follows a change of budgets or policies. A saved answer does not depend on those. */
  async refresh() {
    const current = this.#current;
    if (!current || current.estimate?.saved || this.#isRunning) return;
    const { request, signal } = current;
    try {
      const estimate = await retryCall(() => fetchEstimate(request, signal), signal);
      if (!this.#isRunning && !current.estimate?.saved) await this.#showEstimate(current, estimate);
    } catch (error) {
      if (!signal.aborted) setChildren(this.#price, createError(error));
    }
  }

  #setButton(text, isEnabled) {
    Object.assign(this.#button, { textContent: text, hidden: false });
    this.#button.ariaDisabled = String(!isEnabled);
    this.#button.ariaLabel = `${ANALYSES[this.#name][0]}: ${text}`;
  }

  async #showEstimate(current, estimate) {
    if (estimate.saved) return this.#showTables(current, estimate);
    current.estimate = estimate;
    const { cost, unit, refusals, statistics } = estimate;
    const shares = getShares(estimate, this.#owner.getContext()).map(({ text }) => text);
    const remaining = describeRemainingCount(estimate, this.#owner.getContext());
    const warnings = new Set(statistics.flatMap((item) => item.warnings.map(({ detail }) => detail)));
    this.#setButton(Number(cost) ? `Run for ${unit} ${cost}` : "Run for free", !refusals.length);
    const createOffer = ([field, buttonText, notice]) => {
      const showAnswer = async () => {
        const { id } = estimate[field];
        const tables = await this.#fetchTables(current, id, estimate).catch(createError);
        if (current.signal.aborted) return;
        setChildren(this.#result, renderNote(notice), tables);
        this.#result.focus();
      };
      return estimate[field] && createButton(buttonText, showAnswer, "quiet");
    };
    refreshChildren(
      this.#price,
      shares.length > 0 && createHint(`Costs ${shares.join(", and ")}. ${remaining}`),
      [...warnings].map((text) => renderNote(formatSentence(text))),
      refusals.map((refusal) => createElement("p.notice.bad", {}, describeRefusal(refusal))),
      FREE_ANSWERS.map(createOffer),
    );
  }

  async #fetchTables({ design, request, signal }, releaseId, estimate) {
    saveWording(this.#owner.getContext().caller.name, releaseId, request, estimate);
    const options = { method: "POST", body: { design, analysis: this.#name }, signal };
    const { tables } = await waitForJson(`/v1/releases/${releaseId}/cohort-tables`, options);
    const link = createReleaseLink(releaseId, `release ${formatId(releaseId)}`);
    const advice = ". Save the cohort to find this answer again here, for free.";
    const describeSource = () => ({ cohort: this.#owner.describeCohort(), release: releaseId });
    const source = createHint("From the signed ", link, advice);
    return [renderTables(tables, this.#name, describeSource), source];
  }

  async #showTables(current, estimate) {
    const tables = await this.#fetchTables(current, estimate.id, estimate);
    const hasFocus = this.element.contains(document.activeElement);
    current.estimate = estimate;
    setChildren(this.#result, tables);
    setChildren(this.#price);
    this.#button.hidden = true;
    if (hasFocus) this.#result.focus();
  }

  async #run() {
    const current = this.#current;
    if (this.#button.ariaDisabled === "true") return;
    const { request, estimate, signal } = current;
    const body = { ...request, purpose: this.#owner.getPurpose() };
    const submission = new Submission(body, estimate, signal);
    let releaseId, notice;
    this.#isRunning = true;
    this.#button.ariaDisabled = "true";
    try {
      releaseId = await submission.run({
        getContext: this.#owner.getContext,
        showEstimate: () => {},
        showStatus: (content) => setChildren(this.#status, content),
        cancel: () => (notice = submission.cancel()),
      });
      if (releaseId) {
        await this.#waitForRelease(releaseId, signal);
        await this.#showTables(current, { ...estimate, id: releaseId, saved: true });
      }
    } catch (error) {
      notice ??= createError(error);
    }
    if (signal.aborted) {
      const link = releaseId && createReleaseLink(releaseId, "Open it.");
      const text = `${ANALYSES[this.#name][0]} was already requested, and continues at its price. `;
      const warning = link ? [text, link] : submission.describeSentRequest();
      return warning && showPersistentWarning(warning);
    }
    this.#isRunning = false;
    setChildren(this.#status, notice);
    this.#owner.onSpending();
  }

  async #waitForRelease(releaseId, signal) {
    const text = createElement("span", {}, "Waiting for the sites… ");
    const link = createReleaseLink(releaseId, "Open the request");
    setChildren(this.#status, createElement("p.notice", { role: "status" }, text, link));
    const path = `/v1/releases/${releaseId}?view=totals&wait=${POLL_WAIT_S}`;
    for (;;) {
      const { status, blob } = await retryCall(() => callApi(path, { signal }), signal);
      if (status === 200) return;
      const sites = describeDelays(JSON.parse(await blob.text()));
      text.textContent = `Waiting for ${sites}. It finishes even if you close this page. `;
    }
  }
}
