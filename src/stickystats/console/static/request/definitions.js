// The definitions of a request that was opened from a release with events.

import { createCard, createElement, createHint } from "../ui/dom.js";
import { createField, createInput, FieldError } from "../ui/fields.js";
import { rewordMessage } from "./messages.js";

/** `events` is that of a draft. `readDraft()` returns it with the edited definitions. */
export function createDefinitionsForm(events) {
  const inputs = Object.entries(events.define).map(([name, text]) => {
    const input = createInput({ class: "code", rows: 2 }, "textarea");
    input.value = text;
    return [name, input];
  });
  const codeSets = Object.entries(events.code_sets ?? {}).map(
    ([name, codeSet]) => `${name} = ${JSON.stringify(codeSet)}`,
  );
  const attributes = { tabindex: 0, role: "group", "aria-label": "Code sets" };
  const element = createCard(
    "Definitions",
    createHint("The statistics can use these names. A definition that none uses has no effect."),
    codeSets.length > 0 && createElement("pre.legend", attributes, codeSets.join("\n")),
    inputs.map(([name, input]) => createField(name, input)),
  );
  const readDraft = () => ({
    ...events,
    define: Object.fromEntries(inputs.map(([name, input]) => [name, input.value])),
  });
  /** Returns a FieldError if `error` is the API's and concerns one definition. */
  const locateError = (error) => {
    const [, name, cause] = error.message.match(/^define\.(\w+): (.*)/s) ?? [];
    const input = new Map(inputs).get(name);
    return input && new FieldError(input, rewordMessage(cause));
  };
  return { element, readDraft, locateError };
}
