// The catalogue page: saved releases, which cost nothing to read.

import { waitForDelay, waitForJson } from "./api/calls.js";
import { renderCohortLinks, searchItems } from "./cohort/library.js";
import { createSummary, loadWording } from "./release/own-names.js";
import { rewordMessage, splitLocation } from "./request/messages.js";
import {
  createBadge,
  createButton,
  createElement,
  createError,
  createHeading,
  createHint,
  setChildren,
} from "./ui/dom.js";
import { createField, createInput, createSelect } from "./ui/fields.js";
import { formatCount, formatId } from "./ui/format.js";

const PAGE_SIZE = 25;
const SEARCH_DELAY_MS = 200;
const MAX_CALLS_PER_PAGE = 25;
const MAX_LISTED_STATISTICS = 4;

let lastVisit = null; // {key, search, scrollY}, for the history entry whose state has that key.

/** The results of one search, which are fetched a page at a time. */
class CatalogueSearch {
  releases = [];
  cohorts = null; // The saved cohorts that match the text, once fetched.
  fallbackReason = null; // Why the text is searched as words, unless it has the form of an id.
  #before = "";
  #parameterNames;

  constructor(text, dataset) {
    this.text = text.trim();
    this.dataset = dataset;
    // The text is a release id, or else a valid filter, or else words.
    const isId = /^[0-9a-f]{12,64}$/i.test(this.text);
    this.#parameterNames = [isId ? "id" : "where", "search"];
  }

  get isComplete() {
    return this.#before === null;
  }

  /** Yields after each call. The server bounds a call's work, so a rare term takes several. */
  async *fetchPage(signal) {
    this.cohorts ??= await this.#fetchCohorts(signal);
    const targetCount = this.releases.length + PAGE_SIZE;
    for (let callCount = 0; callCount < MAX_CALLS_PER_PAGE; callCount++) {
      const limit = targetCount - this.releases.length;
      if (!limit || this.isComplete) return;
      const page = await this.#fetchMatches(limit, signal);
      this.releases.push(...page.releases);
      this.#before = page.next;
      yield page.releases;
    }
  }

  /** A release's description has codes and no concept names, so a study is found by its title. */
  async #fetchCohorts(signal) {
    if (!this.text) return [];
    try {
      const items = await searchItems("cohort", this.text, signal);
      return items.filter(({ dataset }) => !this.dataset || dataset === this.dataset);
    } catch (error) {
      if (error.code !== "invalid_request") throw error;
      return []; // A filter can exceed the length limit of a cohort search.
    }
  }

  async #fetchMatches(limit, signal) {
    const [name] = this.#parameterNames;
    const parameters = { dataset: this.dataset, [name]: this.text, limit, before: this.#before };
    try {
      const page = await waitForJson(`/v1/releases?${new URLSearchParams(parameters)}`, { signal });
      if (name !== "id" || page.releases.length) return page;
    } catch (error) {
      if (error.code !== "invalid_request") throw error;
      if (name !== "where") throw new Error(this.fallbackReason ?? error.message);
      this.fallbackReason = /^[0-9a-f]{4,}$/i.test(this.text)
        ? `A release id needs 12 to 64 digits, not ${this.text.length}.`
        : `This is not a valid filter. ${rewordMessage(splitLocation(error.message).cause)}`;
    }
    this.#parameterNames.shift();
    return this.#fetchMatches(limit, signal);
  }
}

function renderEntry(release, datasets, caller) {
  const isCurrent = datasets.some(({ snapshot }) => snapshot === release.snapshot);
  const hiddenCount = release.statistics.length - MAX_LISTED_STATISTICS;
  const wording = loadWording(caller.name, release.id);
  const summaries = wording?.statistics.map((item) => createSummary(wording, item));
  const descriptions = (summaries ?? release.statistics)
    .slice(0, MAX_LISTED_STATISTICS)
    .map(({ description }) => createElement("code", {}, description));
  if (hiddenCount > 0) descriptions.push(createHint(`and ${hiddenCount} more`));
  const link = createElement(
    "a.entry",
    { href: `#/releases/${release.id}` },
    createElement("span.descriptions", {}, descriptions),
    createElement(
      "span.hint",
      {},
      [release.dataset, release.date, formatId(release.id)].filter(Boolean).join(" · "),
    ),
    isCurrent ? createBadge("Current snapshot", "good") : createBadge("Older snapshot"),
  );
  return createElement("li", {}, link);
}

function renderCohorts(cohorts) {
  return createElement(
    "section",
    { "aria-label": "Saved cohorts" },
    createElement("h2", {}, "Saved cohorts"),
    createHint("A cohort opens in the builder, with the answers that are saved for it."),
    renderCohortLinks(cohorts),
  );
}

export function showCatalogue(container, { caller, datasets, signal: pageSignal }) {
  const oninput = () => startSearch(SEARCH_DELAY_MS);
  const placeholder = "Filter, release id, cohort title or words";
  const text = createInput({ type: "search", maxlength: 2000, placeholder, oninput });
  const dataset = createSelect([["", "All"], ...datasets.map(({ name }) => name)], { oninput });
  const note = createElement("div.optional");
  const list = createElement("ul.entries");
  const status = createElement("div.hint", { role: "status" });
  const moreButton = createButton("Show older releases", () => loadPage(0));
  const key = history.state?.key ?? Date.now();
  let controller = new AbortController();
  let search = null;

  function appendEntries(releases) {
    list.append(...releases.map((release) => renderEntry(release, datasets, caller)));
  }

  function showCount() {
    const suffix = search.isComplete ? "" : " so far";
    const { releases, cohorts, fallbackReason } = search;
    if (cohorts?.length) {
      status.textContent = formatCount(releases.length, "release") + suffix;
      setChildren(note, renderCohorts(cohorts));
    } else if (fallbackReason && !releases.length) {
      const message = `${fallbackReason} No description${suffix} has these words either.`;
      setChildren(status, createElement("p.notice.warning", {}, message));
    } else {
      status.textContent = formatCount(releases.length, "release") + suffix;
      setChildren(note, fallbackReason && createHint(`Searched as words. ${fallbackReason}`));
    }
    moreButton.hidden = search.isComplete;
  }

  async function loadPage(delayMs) {
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([controller.signal, pageSignal]);
    status.textContent = "Searching…";
    try {
      await waitForDelay(delayMs, signal);
      history.replaceState({ key, text: text.value, dataset: dataset.value }, "");
      for await (const releases of search.fetchPage(signal)) appendEntries(releases);
      showCount();
    } catch (error) {
      if (!signal.aborted) setChildren(status, createError(error));
    }
  }

  function startSearch(delayMs) {
    search = new CatalogueSearch(text.value, dataset.value);
    moreButton.hidden = true;
    setChildren(note);
    setChildren(list);
    loadPage(delayMs);
  }

  const fields = [createField("Search", text, "div.field.wide"), createField("Dataset", dataset)];
  const footer = createElement("div.heading", {}, status, moreButton);
  setChildren(
    container,
    createHeading("Catalogue", "Saved releases, newest first. Reading one is free."),
    createElement("section.card", {}, createElement("div.row", {}, fields), note, list, footer),
  );
  text.value = history.state?.text ?? "";
  dataset.value = history.state?.dataset ?? "";
  pageSignal.addEventListener("abort", () => (lastVisit = { key, search, scrollY }));
  if (lastVisit?.key !== key || !lastVisit.search.releases.length) return startSearch(0);
  search = lastVisit.search;
  appendEntries(search.releases);
  showCount();
  scrollTo(0, lastVisit.scrollY);
}
