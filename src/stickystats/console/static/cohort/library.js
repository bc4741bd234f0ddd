// Named cohorts and code sets: the dialogs that save and find them, and a version's description.

import { createCallIds, fetchJson, waitForDelay, waitForJson } from "../api/calls.js";
import { showDialog } from "../ui/dialog.js";
import {
  createButton,
  createElement,
  createError,
  createHint,
  createLoader,
  refreshChildren,
  setChildren,
} from "../ui/dom.js";
import { createField, createInput, FieldError } from "../ui/fields.js";
import { formatTime } from "../ui/format.js";

const SEARCH_DELAY_MS = 150;
const MAX_LISTED_ITEMS = 50;
const MAX_NAME_LENGTH = 64;
const NAME_PATTERN = /^[a-z0-9][a-z0-9_-]*$/;
const COLLECTIONS = { cohort: "cohorts", "code set": "code-sets" };

export const getReference = ({ name, version }) => `${name}@${version}`;

export const describeVersion = ({ version, author, saved_at }) =>
  `Version ${version}, by ${author}, ${formatTime(saved_at)}`;

export const fetchItem = (kind, reference, signal) =>
  waitForJson(`/v1/${COLLECTIONS[kind]}/${encodeURIComponent(reference)}`, { signal });

/** Returns the first matches, at least MAX_LISTED_ITEMS of them if there are so many. */
export async function searchItems(kind, search, signal) {
  const items = [];
  for (let after = ""; after !== null && items.length < MAX_LISTED_ITEMS; ) {
    const query = new URLSearchParams({ search, after, limit: MAX_LISTED_ITEMS });
    const page = await waitForJson(`/v1/${COLLECTIONS[kind]}?${query}`, { signal });
    items.push(...page.items);
    after = page.next;
  }
  return items;
}

function suggestName(title) {
  const words = title.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase().match(/[a-z0-9]+/g);
  return (words ?? []).join("-").slice(0, MAX_NAME_LENGTH);
}

/** Resolves to the saved version, or to null. `previous` is the version that was edited, if any. */
export async function showSaveDialog(kind, fields, previous, signal) {
  let hasOwnName = Boolean(previous);
  const name = createInput({
    value: previous?.name,
    maxlength: MAX_NAME_LENGTH,
    oninput: () => (hasOwnName = true),
  });
  const title = createInput({
    value: previous?.title,
    maxlength: 200,
    required: true,
    oninput: () => hasOwnName || (name.value = suggestName(title.value)),
  });
  let version = null;
  let confirmedName = previous?.name;
  const onAccept = async (dialogSignal) => {
    if (!NAME_PATTERN.test(name.value)) {
      throw new FieldError(name, "Use only a to z, digits, - and _, and start with no - or _.");
    }
    const path = `/v1/${COLLECTIONS[kind]}/${name.value}`;
    // Programs that use the name would follow a new version, so that needs a second look.
    const existing = await fetchJson(path, { signal: dialogSignal }).catch((error) => {
      if (error.code !== "not_found") throw error;
    });
    if (existing && confirmedName !== name.value) {
      confirmedName = name.value;
      const text = `“${existing.title}”, by ${existing.author}, has this name.`;
      throw new FieldError(name, `${text} Change the name, or save again to add a version to it.`);
    }
    const body = { ...fields, title: title.value };
    const options = { method: "PUT", body, signal: dialogSignal, callIds: createCallIds() };
    version = await fetchJson(path, options);
  };
  const content = [
    createField("Title", title),
    createField("Name, for links and programs", name),
    createHint(
      "Saving is free, and every analyst can read what you save. The same name adds a version, " +
        "and keeps the earlier ones.",
    ),
  ];
  await showDialog({ title: `Save the ${kind}`, content, acceptText: "Save", onAccept, signal });
  return version;
}

function renderLinks(items, getText) {
  const renderItem = (item) =>
    createElement(
      "li",
      {},
      createElement(
        "a.entry",
        { href: `#/cohort/${getReference(item)}` },
        createElement("strong", {}, item.title),
        createElement("span.hint", {}, getText(item)),
      ),
    );
  return createElement("ul.entries", {}, items.map(renderItem));
}

export const renderCohortLinks = (items) =>
  renderLinks(items, (item) => `${item.name} · ${item.dataset} · ${describeVersion(item)}`);

/** Returns a card that finds saved cohorts. Each result is a link that opens it. */
export function createCohortFinder(pageSignal, onClose) {
  let controller = new AbortController();
  const results = createElement("div", { "aria-live": "polite" }, createHint("Loading…"));
  const input = createInput({ type: "search", maxlength: 200, oninput: () => showResults() });

  async function showResults() {
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([controller.signal, pageSignal]);
    try {
      await waitForDelay(SEARCH_DELAY_MS, signal);
      const items = await searchItems("cohort", input.value, signal);
      refreshChildren(
        results,
        renderCohortLinks(items),
        !items.length && createHint(input.value ? "None matches." : "Nobody has saved one yet."),
        items.length >= MAX_LISTED_ITEMS && createHint("There may be more; add a word."),
      );
    } catch (error) {
      if (!signal.aborted) setChildren(results, createError(error));
    }
  }

  showResults();
  const title = createElement("h2", {}, "Saved cohorts");
  return createElement(
    "section.card",
    { "aria-label": "Saved cohorts", onkeydown: ({ key }) => key === "Escape" && onClose() },
    createElement("div.heading", {}, title, createButton("Close", onClose, "quiet")),
    createField("Search by title, name or author", input),
    results,
  );
}

/** Describes the version that the page's design came from, and lists the others on demand. */
export function renderOrigin({ item, sentences }, signal) {
  const history = createElement("div");
  const ontoggle = () => {
    const versions = waitForJson(`/v1/cohorts/${item.name}/versions`, { signal });
    setChildren(history, createLoader(versions.then(({ items }) => renderLinks(items, describeVersion))));
  };
  const link = createElement("a", { href: `#/cohort/${getReference(item)}` }, getReference(item));
  return createElement(
    "section.card.origin",
    { "aria-label": "Saved version" },
    createElement(
      "div.row",
      {},
      createElement("h2", {}, item.title),
      createElement("span.badge.warning.edited", {}, "Changed since it was saved"),
    ),
    createHint(`${describeVersion(item)}. To share it, copy this link: `, link),
    sentences &&
      createHint(
        "The dataset has changed since then, and the same criteria could now select other " +
          `patients. So this version opens in its saved text form: ${sentences.join(" ")}`,
      ),
    createElement("details", { ontoggle }, createElement("summary", {}, "All versions"), history),
  );
}
