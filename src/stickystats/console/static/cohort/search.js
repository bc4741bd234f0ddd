// The search field of a code set, with its results and the hierarchy around a concept.

import { waitForDelay } from "../api/calls.js";
import {
  createBadge,
  createButton,
  createElement,
  createError,
  createHint,
  setChildren,
} from "../ui/dom.js";
import { createField, createInput } from "../ui/fields.js";
import { formatCount } from "../ui/format.js";
import { createPager } from "../ui/tables.js";
import { fetchRelated, RELATION_LIMIT, SEARCH_LIMIT } from "./concepts.js";

const SEARCH_DELAY_MS = 150;
const MIN_WORD_LENGTH = 3;
const MAX_WORD_COUNT = 4;

export function describeCode({ code, system, source_vocabulary, source_code }) {
  return system === "omop" && source_code ? `${code} · ${source_vocabulary} ${source_code}` : code;
}

/**
 * `owner` has `searchConcepts(text, signal)`, `hasNames(signal)`, `describeSearch()`,
 * `getTableName(concept)` and
 * `addConcept(concept, isExcluded)`. A typed code is a concept without a name, and a saved
 * code set is one with `savedSet` and `description`.
 */
export class ConceptSearch {
  #scope;
  #owner;
  #controller = new AbortController();
  #task = null;
  #panel = createElement("div.concepts.optional");
  #status = createElement("p.hint.optional", { role: "status" });

  constructor(scope, owner, label) {
    this.#scope = scope;
    this.#owner = owner;
    const hasVocabulary = Boolean(scope.dataset.schema.vocabulary);
    this.input = createInput({
      type: "search",
      maxlength: 200,
      placeholder: hasVocabulary ? "Type a name or a code" : "Type a code, or a prefix with *",
      oninput: (event) => {
        event.stopPropagation(); // A search is not an edit of the design.
        this.#showResults(SEARCH_DELAY_MS);
      },
    });
    const onkeydown = (event) => this.#handleKey(event);
    const field = createField(label, this.input);
    this.element = createElement("div.stack.compact", { onkeydown }, field, this.#status);
    this.element.append(this.#panel);
  }

  close(statusText = "") {
    this.#controller.abort();
    this.input.value = "";
    this.#status.textContent = statusText;
    setChildren(this.#panel);
  }

  async showHierarchy(concept) {
    await this.#load(async (signal) => {
      const [parents, children] = await Promise.all(
        ["parents", "children"].map((name) =>
          fetchRelated({ ...this.#scope, signal }, concept, name),
        ),
      );
      const renderLevel = (title, concepts) =>
        createElement(
          "div",
          { role: "group", "aria-label": title },
          createElement("h4", {}, title),
          concepts.length ? this.#renderRows(concepts, concept) : createHint("None."),
        );
      const backButton = this.input.value
        ? createButton("Back to the results", () => this.#focusResults(true), "quiet")
        : createButton("Close the hierarchy", () => this.#dismiss(), "quiet");
      const isTruncated = concept.child_count > RELATION_LIMIT;
      const content = [
        renderLevel("Broader", parents),
        renderLevel("This concept", [concept]),
        renderLevel("Narrower", children),
        isTruncated && createHint(`Showing ${children.length} of ${concept.child_count}.`),
        backButton,
      ];
      return [`Hierarchy of ${concept.name}.`, content];
    });
    this.#panel.querySelector(".current button")?.focus();
  }

  /** `render(signal)` resolves to the status text and the panel's content. */
  #load(render) {
    this.#controller.abort();
    this.#controller = new AbortController();
    const signal = AbortSignal.any([this.#controller.signal, this.#scope.signal]);
    const showContent = ([statusText, content]) => {
      if (signal.aborted) return;
      this.#status.textContent = statusText;
      setChildren(this.#panel, content);
    };
    this.#task = render(signal)
      .catch((error) => ["", createError(error)])
      .then(showContent);
    return this.#task;
  }

  #showResults(delayMs) {
    const text = this.input.value.trim();
    return this.#load(async (signal) => {
      if (!text) return ["", null];
      await waitForDelay(delayMs, signal);
      const concepts = text.endsWith("*") ? [] : await this.#owner.searchConcepts(text, signal);
      const hasCodes = concepts.some(({ savedSet }) => !savedSet);
      if (!hasCodes && (await this.#isTypedCode(text, signal))) {
        const statusText = "This is used as a code, exactly as typed, and not as a name.";
        return [statusText, this.#renderRows([{ code: text }, ...concepts])];
      }
      if (!concepts.length) return this.#renderAlternatives(text, signal);
      const summary =
        concepts.length < SEARCH_LIMIT
          ? `${formatCount(concepts.length, "result")} found.`
          : `These are the best ${concepts.length} matches; add a word to see others.`;
      return [`${summary} Press ↓ to choose, and Enter to add.`, this.#renderRows(concepts)];
    });
  }

  async #isTypedCode(text, signal) {
    return !/[\s,]/.test(text) && (text.endsWith("*") || !(await this.#owner.hasNames(signal)));
  }

  /** For a text without a match: the matches of each of its words. */
  async #renderAlternatives(text, signal) {
    const words = text.split(/[\s,-]+/).filter((word) => word.length >= MIN_WORD_LENGTH);
    const searchWord = (word) => (word === text ? [] : this.#owner.searchConcepts(word, signal));
    const lists = await Promise.all(words.slice(0, MAX_WORD_COUNT).map(searchWord));
    const matches = lists.flatMap((list) => list.slice(0, Math.ceil(SEARCH_LIMIT / lists.length)));
    const concepts = [...new Map(matches.map((item) => [item.code ?? item.name, item])).values()];
    const subject = `Nothing ${this.#owner.describeSearch()}`;
    if (!concepts.length) return [`${subject} matches. Try another name or spelling.`, null];
    return [`${subject} has all these words. These have one of them.`, this.#renderRows(concepts)];
  }

  async #focusResults(needsSearch) {
    await (needsSearch ? this.#showResults(0) : this.#task);
    this.#panel.querySelector("li button")?.focus();
  }

  #dismiss() {
    this.close();
    this.input.focus();
  }

  #handleKey(event) {
    const { key, target } = event;
    if (key === "Escape") return this.#dismiss();
    const isInInput = target === this.input;
    if (!(key === "ArrowDown" || key === "ArrowUp" || (key === "Enter" && isInInput))) return;
    event.preventDefault();
    if (isInInput) return key === "ArrowUp" || this.#focusResults(false);
    const rows = [...this.#panel.querySelectorAll("li")];
    const index = rows.indexOf(target.closest("li")) + (key === "ArrowDown" ? 1 : -1);
    (index < 0 ? this.input : rows[index]?.querySelector("button"))?.focus();
  }

  /** `center` is the concept whose hierarchy is on display, if any. */
  #renderRows(concepts, center) {
    const renderRow = (concept) => {
      const name = concept.name ?? `Code ${concept.code}, as typed`;
      const addConcept = async (isExcluded) => {
        if (!center) this.#dismiss(); // Not after a response, when the user may be typing again.
        this.#status.textContent = await this.#owner.addConcept(concept, isExcluded);
      };
      const createAction = (text, label, onclick, variant = "quiet") =>
        createButton(text, onclick, variant, { "aria-label": `${label} ${name}` });
      const isConcept = concept.name && !concept.savedSet;
      const details = isConcept && [
        describeCode(concept),
        concept.concept_class,
        concept.descendant_count > 0 && formatCount(concept.descendant_count, "narrower concept"),
        this.#owner.getTableName(concept),
      ];
      return createElement(
        concept === center ? "li.current" : "li",
        {},
        createAction("Add", "Add", () => addConcept(false), "secondary"),
        createElement(
          "span.concept",
          {},
          name,
          concept.system === "omop" && !concept.is_standard && createBadge("Not standard"),
          createElement("span.hint", {}, details ? details.filter(Boolean).join(" · ") : concept.description),
        ),
        !concept.savedSet &&
          createAction("Leave out", "Leave out", () => addConcept(true), "quiet.exclusion"),
        isConcept &&
          concept !== center &&
          createAction("Hierarchy", "Hierarchy of", () => this.showHierarchy(concept)),
      );
    };
    return createPager(concepts, (page) => createElement("ul", {}, page.map(renderRow)));
  }
}
