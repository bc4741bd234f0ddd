// A document names a defined value by its digest. A description has readable names instead.

import { createElement } from "../ui/dom.js";

const COLUMN = /(?<="column":")#[0-9a-f]{64}/g;
const QUOTED_NAME = /"(#[0-9a-f]{64})"/g;
const UNABRIDGED_LENGTH = 100; // An abridged legend keeps at least so many of its first characters.

/** Returns the description of a catalogue's summary, without the legend at its end. */
export function removeLegend({ description, legend }) {
  const index = legend ? description.indexOf(` with ${legend[0].slice(0, UNABRIDGED_LENGTH)}`) : -1;
  return index < 0 ? description : description.slice(0, index);
}

/** Shows the whole definition of each generated name, if there are any. */
export function renderLegend({ legend }) {
  const attributes = { tabindex: 0, role: "group", "aria-label": "Definitions of the names" };
  return legend && createElement("pre.legend", attributes, legend.join("\n"));
}

/** Returns the names of query/statistics/naming.py, by digest, for all of a release's statistics. */
export function getDerivedNames(statistics) {
  const names = new Map();
  const definitions = statistics.map(({ definition }) => definition);
  if (!definitions.some(({ events }) => events)) return names;
  const texts = definitions.map((definition) => JSON.stringify(definition));
  const usedNames = [
    ...definitions.flatMap(({ events }) => events?.inputs ?? []),
    ...texts.flatMap((text) => text.match(/(?<="column":")[^"]*/g) ?? []),
  ];
  const isUsed = (name) => usedNames.some((usedName) => usedName.toLowerCase() === name);
  const counts = { condition: 0, value: 0 };
  definitions.forEach(({ events }, statisticIndex) => {
    for (const [index, digest] of [...new Set(texts[statisticIndex].match(COLUMN))].sort().entries()) {
      if (names.has(digest)) continue;
      const prefix = events.types[events.graph.outputs[index]] === "boolean" ? "condition" : "value";
      do counts[prefix]++;
      while (isUsed(prefix + counts[prefix]));
      names.set(digest, prefix + counts[prefix]);
    }
  });
  return names;
}

/** Returns `result` with readable names in its axes. */
export function nameDerivedColumns(result, names) {
  if (!result.definition.events) return result;
  const renameInCase = (label) =>
    label?.replace(QUOTED_NAME, (text, digest) => names.get(digest) ?? text) ?? null;
  const axes = result.axes.map(({ column, labels }) => ({
    column: names.get(column) ?? column,
    labels: column === null ? labels.map(renameInCase) : labels,
  }));
  return { ...result, axes };
}
