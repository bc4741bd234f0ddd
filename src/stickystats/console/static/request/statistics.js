// The list of a request's statistics.

import { createButton, createElement } from "../ui/dom.js";
import { splitLocation } from "./messages.js";
import { StatisticForm } from "./statistic.js";

export class StatisticList {
  forms = [];
  #activeForm = null;
  #dataset;
  #onChange;
  #addButton = createButton("Add statistic", () => {
    this.#addForm({ where: this.forms.at(-1).controls.where.value }).controls.kind.focus();
    this.#onChange();
  });

  /** `onChange` follows the changes that fire no input event. */
  constructor(dataset, drafts, onChange) {
    this.#dataset = dataset;
    this.#onChange = onChange;
    this.element = createElement("div.stack", {}, this.#addButton);
    for (const draft of drafts) this.#addForm(draft);
  }

  /** Extends the filter of the statistic that last had the focus. */
  appendCondition(text) {
    this.#activeForm.appendCondition(text);
    this.#onChange();
  }

  /** Returns a FieldError if `error` is the API's and concerns one statistic, or else `error`. */
  locateError(error, skippedControls = new Set()) {
    const { name, index, cause } = splitLocation(error.message);
    return name === "statistics" ? this.forms[index].locateError(cause, skippedControls) : error;
  }

  #addForm(draft) {
    const form = new StatisticForm(this.#dataset, draft, this.#onChange, () => {
      this.forms.splice(this.forms.indexOf(form), 1);
      form.element.remove();
      this.#numberForms();
      this.#addButton.focus();
      this.#onChange();
    });
    form.element.addEventListener("focusin", () => (this.#activeForm = form));
    this.forms.push(form);
    this.#addButton.before(form.element);
    this.#numberForms();
    return form;
  }

  #numberForms() {
    this.#activeForm = this.forms.at(-1);
    this.forms.forEach((form, index) => {
      form.title.textContent = `Statistic ${index + 1}`;
      form.removeButton.hidden = this.forms.length === 1;
    });
  }
}
