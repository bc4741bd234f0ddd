// The cohort page: the choice of a dataset, its draft, saved cohorts and the import of a file.
//
// A draft that came from a saved version has `origin`: its `item`, and `designText` as first read.
// If the version had to be opened as a text form, `origin` also has its saved `sentences`.

import { fetchJson, watchResources } from "../api/calls.js";
import { formatSentence } from "../request/messages.js";
import { showDialog } from "../ui/dialog.js";
import {
  createButton,
  createElement,
  createError,
  createHeading,
  createHint,
  setChildren,
} from "../ui/dom.js";
import { createField, createSelect } from "../ui/fields.js";
import { CohortEditor } from "./editor.js";
import {
  createCohortFinder,
  fetchItem,
  getReference,
  renderOrigin,
  showSaveDialog,
} from "./library.js";

const SUBTITLE = "Describe the patients, check the wording, and then run an analysis.";
const MAX_FILE_BYTES = 16 << 20;

const hasEvents = ({ schema }) => Object.keys(schema.events ?? {}).length > 0;

function hasContent({ entry, groups, characteristics, ...parts }) {
  const items = [entry?.code_set, groups, characteristics, ...Object.values(parts)];
  return items.some((item) => Object.keys(item ?? {}).length > 0);
}

const isSaved = ({ design, origin }) => JSON.stringify(design) === origin?.designText;

const formatTitle = (draft) =>
  isSaved(draft) ? `${draft.origin.item.title} (${getReference(draft.origin.item)})` : undefined;

/** Converts an ATLAS definition, a text form or a design. The API validates the result. */
async function readDesign(file) {
  if (file.size > MAX_FILE_BYTES) throw new Error("It is larger than 16 MiB.");
  const text = await file.text();
  if (!text.trimStart().startsWith("{")) throw new Error("It does not hold a JSON object.");
  const value = JSON.parse(text);
  if (value.entry || value.atlas || value.definitions) return value;
  return value.define ? { definitions: value } : { atlas: value };
}

const fetchPlan = (dataset, design, signal) =>
  fetchJson(`/v1/datasets/${dataset}/cohort-plans`, {
    method: "POST",
    body: { design, margin: 1 },
    signal,
  });

/** A schema extension, such as observation periods, can change how a design is translated. */
async function hasSavedDefinitions({ dataset, design, code_sets, define }, signal) {
  const { entry, groups, atlas, definitions } = design;
  try {
    const { cohort } = await fetchPlan(dataset, { entry, groups, atlas, definitions }, signal);
    return JSON.stringify([cohort.code_sets, cohort.define]) === JSON.stringify([code_sets, define]);
  } catch (error) {
    if (error.code !== "invalid_request") throw error;
    return false;
  }
}

class CohortPage {
  #caller;
  #datasets;
  #signal;
  #current = null; // {dataset, editor, controller, origin}
  #select = createSelect([], { oninput: () => this.#showDataset(this.#select.value) });
  #notice = createElement("div.optional");
  #originView = createElement("div.optional");
  #content = createElement("div");
  #openButton = createButton("Open", () => this.#showFinder());
  #importButton = createButton("", () => this.#fileInput.click());
  #fileInput = createElement("input", {
    type: "file",
    accept: ".json,.txt",
    hidden: true,
    onchange: () => this.#importFile(),
  });

  constructor(signal) {
    this.#signal = signal;
    const heading = createHeading(
      "Cohort builder",
      SUBTITLE,
      createField("Dataset", this.#select),
      this.#openButton,
      createButton("Save", () => this.#saveCohort()),
      this.#importButton,
      createButton("Start again", () => this.#replaceDraft({})),
    );
    this.elements = [heading, this.#fileInput, this.#notice, this.#originView, this.#content];
  }

  /** `datasets` must not be empty. */
  setContext(caller, datasets) {
    [this.#caller, this.#datasets] = [caller, datasets];
    if (this.#select.length !== datasets.length) {
      const options = datasets.map(({ name }) => new Option(name, name));
      setChildren(this.#select, options);
    }
    this.#showDataset(this.#current?.dataset.name ?? sessionStorage.getItem(this.#getKey()));
  }

  #getKey(...names) {
    return `stickystats.cohort.${JSON.stringify([this.#caller.name, ...names])}`;
  }

  #loadDraft(name) {
    return JSON.parse(sessionStorage.getItem(this.#getKey(name))) ?? {};
  }

  #saveDraft(name, draft) {
    sessionStorage.setItem(this.#getKey(name), JSON.stringify(draft));
    this.#originView.classList.toggle("unchanged", isSaved(draft));
  }

  /** `origin` is undefined if the draft came from no saved version. */
  #setOrigin(origin) {
    const { dataset, editor } = this.#current;
    const draft = editor.readDraft();
    this.#current.origin = origin && { designText: JSON.stringify(draft.design), ...origin };
    setChildren(this.#originView, origin && renderOrigin(origin, this.#signal));
    if (origin) this.#saveDraft(dataset.name, { ...draft, origin: this.#current.origin });
  }

  #showDataset(name) {
    const dataset =
      this.#datasets.find((item) => item.name === name) ??
      this.#datasets.find((item) => item.snapshot !== null) ??
      this.#datasets[0];
    const context = { dataset, caller: this.#caller };
    const getIdentity = (item) => item && JSON.stringify([item.name, item.schema]);
    const isOmop = "condition_occurrence" in dataset.schema.events;
    this.#importButton.textContent = isOmop ? "Import an ATLAS file" : "Import a text form";
    this.#select.value = dataset.name;
    if (getIdentity(dataset) === getIdentity(this.#current?.dataset)) {
      return this.#current.editor.setContext(context);
    }
    this.#closeEditor();
    sessionStorage.setItem(this.#getKey(), dataset.name);
    const controller = new AbortController();
    const { origin, ...initialDraft } = this.#loadDraft(dataset.name);
    const addOrigin = (draft) => ({ ...draft, origin: this.#current.origin });
    const editor = new CohortEditor(
      context,
      initialDraft,
      {
        saveDraft: (draft) => this.#saveDraft(dataset.name, addOrigin(draft)),
        getTitle: (draft) => formatTitle(addOrigin(draft)),
      },
      AbortSignal.any([controller.signal, this.#signal]),
    );
    this.#current = { dataset, editor, controller };
    setChildren(this.#content, editor.element);
    this.#setOrigin(origin);
  }

  #closeEditor() {
    this.#current?.controller.abort();
    this.#current = null;
    setChildren(this.#content);
    setChildren(this.#notice);
  }

  /** Keeps the margin, the output and the purpose. */
  async #replaceDraft(design, origin, name = this.#current.dataset.name) {
    const draft = this.#loadDraft(name);
    if (hasContent(draft.design ?? {}) && !isSaved(draft)) {
      const content = createHint(`Your cohort for ${name} is not saved, and would be lost.`);
      const dialog = { title: "Replace this cohort?", content, acceptText: "Replace" };
      if (!(await showDialog({ ...dialog, signal: this.#signal }))) return;
    }
    this.#saveDraft(name, { ...draft, design, origin });
    this.#closeEditor();
    this.#showDataset(name);
  }

  async openCohort(reference) {
    // A reload must keep later edits, and not open the version again.
    history.replaceState(null, "", "#/cohort");
    try {
      const saved = await fetchItem("cohort", decodeURIComponent(reference), this.#signal);
      const { design, sentences, code_sets, define, ...item } = saved;
      if (!this.#datasets.some(({ name }) => name === item.dataset)) {
        throw new Error(`The cohort is for the dataset ${item.dataset}, which is not available.`);
      }
      const { entry, groups, atlas, ...analyses } = design;
      // As `entry_events` in cohorts/membership.py.
      const events = Object.keys(define).findLast((name) => name.startsWith("cohort_step"));
      const entry_record = entry ? { table: entry.table, events } : undefined;
      const textForm = { ...analyses, definitions: { code_sets, define, entry_record } };
      const isEditable = await hasSavedDefinitions(saved, this.#signal);
      const origin = { item, sentences: isEditable ? undefined : sentences };
      await this.#replaceDraft(isEditable ? design : textForm, origin, item.dataset);
    } catch ({ message }) {
      setChildren(this.#notice, createError({ message: formatSentence(message) }));
    }
  }

  #showFinder() {
    const finder = createCohortFinder(this.#signal, () => {
      finder.remove();
      this.#openButton.focus();
    });
    setChildren(this.#notice, finder);
    finder.querySelector("input").focus();
  }

  async #saveCohort() {
    const { dataset, editor, origin } = this.#current;
    const problem = editor.describeProblem();
    setChildren(this.#notice, problem && createError({ message: `Not saved. ${problem}` }));
    if (problem) return;
    const fields = { dataset: dataset.name, design: editor.readDraft().design };
    const item = await showSaveDialog("cohort", fields, origin?.item, this.#signal);
    if (item && editor === this.#current?.editor) this.#setOrigin({ item });
  }

  async #importFile() {
    const [file] = this.#fileInput.files;
    if (!file) return;
    try {
      const design = await readDesign(file);
      await fetchPlan(this.#current.dataset.name, design, this.#signal);
      await this.#replaceDraft(design);
    } catch ({ message }) {
      const text = `${file.name} was not imported. ${formatSentence(message)}`;
      setChildren(this.#notice, createError({ message: text }));
    }
    this.#fileInput.value = "";
  }
}

export async function showCohort(container, { caller, datasets, parameter, signal }) {
  const page = new CohortPage(signal);
  const showContext = (currentCaller, allDatasets) => {
    const eventDatasets = allDatasets.filter(hasEvents);
    if (!eventDatasets.length) {
      const link = createElement("a", { href: "#/request" }, "New request");
      const hint = createHint("No dataset has dated events, which a cohort needs. Use ", link, ".");
      return setChildren(container, createHeading("Cohort builder", SUBTITLE), hint);
    }
    if (!container.contains(page.elements[0])) setChildren(container, page.elements);
    page.setContext(currentCaller, eventDatasets);
  };
  showContext(caller, datasets);
  if (parameter && datasets.some(hasEvents)) page.openCohort(parameter);
  await watchResources(["/v1/me", "/v1/datasets"], signal, (currentCaller, body) =>
    showContext(currentCaller, body.datasets),
  );
}
