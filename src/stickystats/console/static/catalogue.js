// The catalogue page: saved releases, which cost nothing to read.

import { fetchJson, waitForDelay } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createError,
  createField,
  createHeading,
  createHint,
  createInput,
  createSelect,
  setChildren,
} from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_SIZE = 25;
const SEARCH_DELAY_MS = 200;
const MAX_CALLS_PER_PAGE = 25;
const MAX_LISTED_STATISTICS = 4;

function renderEntry(release, datasets) {
  const isCurrent = datasets.some(({ snapshot }) => snapshot === release.snapshot);
  const hiddenCount = release.statistics.length - MAX_LISTED_STATISTICS;
  const descriptions = release.statistics
    .slice(0, MAX_LISTED_STATISTICS)
    .map(({ description }) => createElement("code", {}, description));
  const link = createElement(
    "a.entry",
    { href: `#/releases/${release.id}` },
    createElement(
      "span.descriptions",
      {},
      descriptions,
      hiddenCount > 0 && createHint(`and ${hiddenCount} more`),
    ),
    createElement("span.hint", {}, `${release.dataset} · ${release.id.slice(0, 12)}`),
    isCurrent ? createBadge("Current snapshot", "good") : createBadge("Older snapshot"),
  );
  return createElement("li", {}, link);
}

export function showCatalogue(container, { datasets, signal: pageSignal }) {
  const oninput = () => startSearch(SEARCH_DELAY_MS);
  const search = createInput({
    type: "search",
    maxlength: 200,
    placeholder: "Columns, codes or values",
    oninput,
  });
  const dataset = createSelect([["", "All"], ...datasets.map(({ name }) => name)], { oninput });
  const list = createElement("ul.entries");
  const status = createElement("div.hint", { role: "status" });
  const moreButton = createButton("Show older releases", () => loadPage(0), "secondary", {
    hidden: true,
  });
  let controller = new AbortController();
  let before = "";

  async function loadPage(delayMs) {
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([controller.signal, pageSignal]);
    status.textContent = "Searching…";
    try {
      await waitForDelay(delayMs, signal);
      // The server bounds the work of one call, so a rare term takes several to fill a page.
      for (
        let limit = PAGE_SIZE, callCount = 0;
        limit && before !== null && callCount < MAX_CALLS_PER_PAGE;
        callCount++
      ) {
        const query = new URLSearchParams({
          dataset: dataset.value,
          search: search.value,
          limit,
          before,
        });
        const page = await fetchJson(`/v1/releases?${query}`, { signal });
        signal.throwIfAborted();
        list.append(...page.releases.map((release) => renderEntry(release, datasets)));
        limit -= page.releases.length;
        before = page.next;
      }
      status.textContent =
        formatCount(list.children.length, "release") + (before === null ? "" : " so far");
    } catch (error) {
      if (signal.aborted) return;
      setChildren(status, createError(error));
    }
    moreButton.hidden = before === null;
  }

  function startSearch(delayMs) {
    before = "";
    moreButton.hidden = true;
    setChildren(list);
    loadPage(delayMs);
  }

  const searchField = createField("Search", search);
  searchField.classList.add("wide");
  const filters = createElement("div.row", {}, searchField, createField("Dataset", dataset));
  setChildren(
    container,
    createHeading("Catalogue", "Saved releases, newest first. Reading one is free."),
    createElement(
      "section.card",
      {},
      filters,
      list,
      createElement("div.heading", {}, status, moreButton),
    ),
  );
  startSearch(0);
}
