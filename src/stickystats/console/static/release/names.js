// A document names a defined value by its digest. A description has readable names instead.

const COLUMN = /(?<="column":")#[0-9a-f]{64}/g;
const QUOTED_NAME = /"(#[0-9a-f]{64})"/g;

/** Returns `result` with the names of query/statistics/naming.py in its axes. */
export function nameDerivedColumns(result) {
  const { definition, definitionText } = result;
  if (!definition.events) return result;
  const { inputs, graph, types } = definition.events;
  const usedNames = [...inputs, ...definitionText.match(/(?<="column":")[^"]*/g)];
  const isUsed = (name) => usedNames.some((usedName) => usedName.toLowerCase() === name);
  const counts = { condition: 0, value: 0 };
  const names = new Map();
  for (const [index, digest] of [...new Set(definitionText.match(COLUMN))].sort().entries()) {
    const prefix = types[graph.outputs[index]] === "boolean" ? "condition" : "value";
    do counts[prefix]++;
    while (isUsed(prefix + counts[prefix]));
    names.set(digest, prefix + counts[prefix]);
  }
  const renameInCase = (label) =>
    label?.replace(QUOTED_NAME, (text, digest) => names.get(digest) ?? text) ?? null;
  const axes = result.axes.map(({ column, labels }) => ({
    column: names.get(column) ?? column,
    labels: column === null ? labels.map(renameInCase) : labels,
  }));
  return { ...result, axes };
}
