// The editor of one code set: its concepts, and the search that adds to them.

import { createBadge, createButton, createElement, setChildren } from "../ui/dom.js";
import { formatCount } from "../ui/format.js";
import { createPager } from "../ui/tables.js";
import {
  fetchByCode,
  fetchConcepts,
  fetchRelated,
  findCodeColumn,
  getSystem,
  isInVocabulary,
  listTables,
  SEARCH_LIMIT,
} from "./concepts.js";
import { createCheckbox, formatName, reportEdit } from "./controls.js";
import { describeVersion, fetchItem, getReference, searchItems, showSaveDialog } from "./library.js";
import { ConceptSearch, describeCode } from "./search.js";

const MISSING_CONCEPT = { message: "Search for a concept, and add it", isIncomplete: true };

function listItems({ codes = [], descendants = [] } = {}, isExcluded = false) {
  return [
    ...descendants.map((code) => ({ code, isExcluded, hasDescendants: true })),
    ...codes.map((code) => ({ code, isExcluded, hasDescendants: false })),
  ];
}

function collectCodes(items) {
  const selectCodes = (hasDescendants) =>
    items.filter((item) => item.hasDescendants === hasDescendants).map(({ code }) => code);
  const lists = { descendants: selectCodes(true), codes: selectCodes(false) };
  return Object.fromEntries(Object.entries(lists).filter(([, codes]) => codes.length));
}

/**
 * `target` has `label` and `getColumn()`. That of an event selection also has `getTable()` and
 * `setTable(name)`: its first concept selects the table, so the user need not know it.
 */
export class CodeSetEditor {
  #scope;
  #target;
  #items = [];
  #search;
  #list = createElement("div.optional.selected");
  #position = { start: 0 };

  constructor(scope, target, codeSet) {
    this.#scope = scope;
    this.#target = target;
    this.#search = new ConceptSearch(scope, this, target.label);
    this.#search.input.findProblem = () =>
      this.#items.every((item) => item.isExcluded) && MISSING_CONCEPT;
    this.element = createElement("div.stack.compact", {}, this.#list, this.#search.element);
    this.#addCodeSet(codeSet ?? {});
  }

  read() {
    const [included, excluded] = [false, true].map((isExcluded) =>
      this.#items.filter((item) => item.isExcluded === isExcluded),
    );
    return { ...collectCodes(included), ...(excluded.length && { exclude: collectCodes(excluded) }) };
  }

  replaceSet(codeSet, statusText) {
    this.#items = [];
    this.#search.close(statusText);
    this.#renderItems();
    this.#addCodeSet(codeSet);
  }

  hasNames(signal) {
    return isInVocabulary({ ...this.#scope, signal }, this.#target.getColumn());
  }

  describeSearch() {
    if (this.#canChangeTable() || !this.#target.getTable) return "in the vocabulary";
    return `of the same type as the concepts above (${formatName(this.#target.getTable())})`;
  }

  getTableName(concept) {
    const table = this.#canChangeTable() && this.#selectTable(concept);
    return table && formatName(table);
  }

  async searchConcepts(search, signal) {
    const column = this.#target.getColumn();
    const [system, scope] = [getSystem(column), { ...this.#scope, signal }];
    const [savedSets, own, all] = await Promise.all([
      this.#searchSavedSets(search, signal),
      system && fetchConcepts(scope, { search, system, domain: column.domain, limit: SEARCH_LIMIT }),
      this.#canChangeTable() && fetchConcepts(scope, { search, limit: 4 * SEARCH_LIMIT }),
    ]);
    // The order over all tables comes first: "metformin" is a drug before it is a poisoning.
    const concepts = [...(all || []).filter((item) => this.#selectTable(item)), ...(own || [])];
    const byKey = new Map(concepts.map((item) => [`${item.system} ${item.code}`, item]));
    return [...[...byKey.values()].slice(0, SEARCH_LIMIT), ...savedSets];
  }

  /** Returns the saved sets for this column, or for one that an empty set can change to. */
  async #searchSavedSets(search, signal) {
    const { name, schema } = this.#scope.dataset;
    const isUsable = ({ dataset, column }) => {
      const [table, columnName] = column.split(".");
      const columns = schema.events[table] ?? {};
      const isMainColumn = columns[columnName] && columns[columnName] === findCodeColumn(columns);
      const canSelect = column === this.#getColumnName() || (this.#canChangeTable() && isMainColumn);
      return dataset === name && canSelect;
    };
    const items = (await searchItems("code set", search, signal)).filter(isUsable);
    return items.slice(0, SEARCH_LIMIT).map((item) => ({
      name: item.title,
      savedSet: item,
      description: `Saved code set ${item.name} · ${describeVersion(item)}`,
    }));
  }

  /** Copies the codes, so a later version of the set does not change this cohort. */
  async #addSavedSet(item) {
    const { code_set } = await fetchItem("code set", getReference(item), this.#scope.signal);
    const { mapped, allow_unknown, exclude } = code_set;
    if (mapped || allow_unknown || exclude?.mapped || exclude?.exclude) {
      return `Not added: ${item.title} has options that only Python and the commands support.`;
    }
    // One list of exclusions covers the whole set, so it would also remove the other part's codes.
    if (this.#items.length && (exclude || this.#items.some(({ isExcluded }) => isExcluded))) {
      return "Not added: a set with left-out concepts cannot be merged. Use another criterion.";
    }
    if (this.#canChangeTable()) this.#target.setTable(item.column.split(".")[0]);
    this.#addCodeSet(code_set);
    reportEdit(this.#list);
    return `Added the concepts of ${item.title}.`;
  }

  async #saveSet() {
    const column = this.#getColumnName();
    const fields = { dataset: this.#scope.dataset.name, column, code_set: this.read() };
    const item = await showSaveDialog("code set", fields, null, this.#scope.signal);
    if (item) this.#search.close(`Saved ${getReference(item)}. A search for its title finds it.`);
  }

  /** Returns the column's name as the API has it: "column" or "table.column". */
  #getColumnName() {
    const { columns, events } = this.#scope.dataset.schema;
    const tables = Object.entries(events).map(([table, items]) => [`${table}.`, items]);
    for (const [prefix, items] of [["", columns], ...tables]) {
      const name = Object.keys(items).find((key) => items[key] === this.#target.getColumn());
      if (name) return prefix + name;
    }
  }

  /** Returns the text that reports the change. */
  async addConcept(concept, isExcluded) {
    if (concept.savedSet) return this.#addSavedSet(concept.savedSet);
    // OMOP records hold standard concepts. A classification concept has those as its descendants.
    const isSource = concept.system === "omop" && !concept.is_standard && !concept.descendant_count;
    const needsMapping = isSource && this.#target.getTable;
    const mapped = needsMapping ? await fetchRelated(this.#scope, concept, "maps_to") : [];
    if (mapped.length > 1) {
      return (
        `Not ${isExcluded ? "left out" : "added"}: records store ${concept.name} as ` +
        `${mapped.map(({ name }) => name).join(" and ")} together, and each alone has other ` +
        "patients too. Search for each, and require them in separate criteria."
      );
    }
    const item = mapped[0] ?? concept;
    const table = concept.name && this.#canChangeTable() && this.#selectTable(item);
    if (table) this.#target.setTable(table);
    this.#items = this.#items.filter(({ code }) => code !== item.code);
    const isKnown = Boolean(item.name);
    this.#items.push({ code: item.code, isExcluded, hasDescendants: isKnown, concept: item });
    this.#renderItems();
    reportEdit(this.#list);
    const origin = mapped.length ? `, which is how records store ${concept.name}` : "";
    return `${isExcluded ? "Left out" : "Added"} ${item.name ?? item.code}${origin}.`;
  }

  #canChangeTable() {
    return Boolean(this.#target.setTable) && !this.#items.length;
  }

  #selectTable(concept) {
    const tables = listTables(this.#scope.dataset.schema, concept);
    return tables.includes(this.#target.getTable()) ? this.#target.getTable() : tables[0];
  }

  async #addCodeSet(codeSet) {
    const items = [...listItems(codeSet), ...listItems(codeSet.exclude, true)];
    if (!items.length) return;
    const getKey = (item) => JSON.stringify([item.code, item.hasDescendants, item.isExcluded]);
    const newKeys = new Set(items.map(getKey));
    this.#items = [...this.#items.filter((item) => !newKeys.has(getKey(item))), ...items];
    this.#renderItems();
    const codes = items.map(({ code }) => code).filter((code) => !code.endsWith("*"));
    const lookUp = fetchByCode(this.#scope, getSystem(this.#target.getColumn() ?? {}), codes);
    const concepts = await lookUp.catch(() => new Map()); // The codes remain on display.
    for (const item of items) item.concept = concepts.get(item.code);
    this.#renderItems();
  }

  #renderItems() {
    if (this.#position.start >= this.#items.length) this.#position.start = 0;
    const renderPage = (items) =>
      createElement(
        "ul",
        { "aria-label": "Selected concepts" },
        items.map((item) => this.#renderItem(item)),
      );
    const content = this.#items.length > 0 && [
      createPager(this.#items, renderPage, this.#position),
      createButton("Save as a code set", () => this.#saveSet(), "quiet.save"),
    ];
    setChildren(this.#list, content);
  }

  #renderItem(item) {
    const concept = item.concept?.name && item.concept;
    const name = concept?.name ?? item.code;
    const narrowerText = `With ${formatCount(concept?.descendant_count ?? 0, "narrower concept")}`;
    const narrower = createCheckbox(narrowerText, item.hasDescendants, {
      "aria-label": `${narrowerText} of ${name}`,
      oninput: (event) => (item.hasDescendants = event.target.checked),
    });
    const removeItem = () => {
      this.#items.splice(this.#items.indexOf(item), 1);
      this.#renderItems();
      this.#search.close(`Removed ${name}.`);
      this.#search.input.focus();
      reportEdit(this.#list);
    };
    const showHierarchy = () => this.#search.showHierarchy(concept);
    return createElement(
      item.isExcluded ? "li.excluded" : "li",
      {},
      createElement(
        "span.concept",
        {},
        createElement("strong", {}, item.isExcluded && createBadge("Left out", "warning"), name),
        concept && createElement("span.hint", {}, describeCode(concept)),
      ),
      concept?.descendant_count > 0 && narrower.element,
      concept &&
        createButton("Hierarchy", showHierarchy, "quiet", { "aria-label": `Hierarchy of ${name}` }),
      createButton("Remove", removeItem, "quiet", { "aria-label": `Remove ${name}` }),
    );
  }
}
