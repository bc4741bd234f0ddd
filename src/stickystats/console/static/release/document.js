// Reads a release document.

import { yieldToBrowser } from "../ui/dom.js";

const SITES_FORMAT = 1;
export const POOLED_FORMAT = 2;
const GRAPH = /(?<=,"graph":)\{.*?\}(?=,"types":\[)/gs;

/** A definition is compact JSON whose only large numbers are in its graph: the next of `graphs`. */
function encodeDefinition(definition, graphs) {
  return JSON.stringify(definition).replace(GRAPH, (rounded) => {
    const exact = graphs?.next().value?.[0] ?? rounded;
    return JSON.stringify(JSON.parse(exact)) === rounded ? exact : rounded;
  });
}

/**
 * Each `sums` stays text, such as "[[1,2],[3,4]]". Its integers can exceed a float's 53 bits, and
 * as arrays they would take most of the time to parse. For the first reason, each result also gets
 * `definitionText`, the definition's exact JSON.
 */
export async function parseDocument(blob) {
  // A quote inside a JSON string is escaped, so this pattern cannot match in a label.
  const text = (await blob.text()).replace(/,"sums":(\[[^"}]*\])/g, ',"sums":"$1"');
  await yieldToBrowser();
  const release = JSON.parse(text);
  if (release.format !== SITES_FORMAT && release.format !== POOLED_FORMAT) {
    const formats = `formats ${SITES_FORMAT} and ${POOLED_FORMAT}`;
    throw new Error(`The document has format ${release.format}; this console reads ${formats}.`);
  }
  const graphs = text.includes(',"events":{') ? text.matchAll(GRAPH) : null;
  for (const result of release.statistics) {
    const { definition, pooled } = result;
    result.definitionText = encodeDefinition(definition, graphs);
    if (definition.kind === "mean") widenIntervals(pooled, "mean", definition);
    if (definition.kind !== "variance") continue;
    widenIntervals(pooled, "variance", definition);
    for (const quantity of ["mean", "standard_deviation"]) {
      const intervals = pooled.map((cell) => cell[quantity]);
      widenIntervals(intervals, quantity, definition);
    }
  }
  return release;
}

/**
 * Noise can push a whole interval past the clamp, which cuts it to one point. Such an interval says
 * nothing about the value, so this replaces it with the quantity's whole range.
 */
export function widenIntervals(intervals, quantity, { lower, upper }) {
  const halfWidth = (upper - lower) / 2;
  const range = {
    mean: { low: Number(lower), high: Number(upper) },
    standard_deviation: { low: 0, high: halfWidth },
    variance: { low: 0, high: halfWidth ** 2 },
  }[quantity];
  for (const interval of intervals) {
    if (interval.low === interval.high) Object.assign(interval, range);
  }
}

/** Returns the integers that a site released for one cell: its count, or its sums. */
export function getCellIntegers({ values, sums }, cellIndex) {
  if (sums === undefined) return [values[cellIndex]];
  let start = 0;
  for (let index = 0; index <= cellIndex; index++) start = sums.indexOf("[", start + 1);
  return JSON.parse(sums.slice(start, sums.indexOf("]", start) + 1));
}
