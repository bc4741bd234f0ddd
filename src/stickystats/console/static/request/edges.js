// The edges of an axis: their default, their text and the bins that they form.

import { FieldError } from "../ui/fields.js";
import { formatCount, getTicks } from "../ui/format.js";

const MAX_LISTED_BINS = 12;
const MILLISECONDS_PER_DAY = 86_400_000;

export const splitText = (text, separator) =>
  text
    .split(separator)
    .map((part) => part.trim())
    .filter(Boolean);

/** Returns round edges that cover exactly the column's values. */
export function suggestEdges({ type, min, max, scale = 0 }) {
  if (type === "date") {
    const years = getTicks(parseInt(min), parseInt(max) + 1, 8, 1);
    const dates = years.map((year) => `${String(Math.min(year, 9999)).padStart(4, "0")}-01-01`);
    const nextDay = new Date(Date.parse(max) + MILLISECONDS_PER_DAY).toISOString().slice(0, 10);
    const last = max === "9999-12-31" ? max : nextDay;
    return [min, ...new Set(dates.filter((date) => date > min && date < max)), last];
  }
  const [low, high, unit] = [Number(min), Number(max), 10 ** -scale];
  const ticks = getTicks(low, high, 12, unit).filter((tick) => tick > low && tick < high);
  return [min, ...ticks, (high + unit).toFixed(scale)];
}

export function readEdges(control) {
  // In "0, 1,500, 2000" or "4, 6,5, 7", some comma is probably part of a number.
  if (/\d,\d/.test(control.value) && /,\s+\S/.test(control.value)) {
    const message = "Put a space after every comma, and none inside a number: 0, 1500, 2000.5";
    throw new FieldError(control, message);
  }
  return splitText(control.value, ",");
}

export function describeBins(text) {
  const edges = splitText(text, ",");
  const rule = "A bin runs from one edge up to the next, which it does not include.";
  if (edges.length < 2) return rule;
  const bins = edges.slice(1).map((edge, index) => `[${edges[index]}, ${edge})`);
  const listed = bins.length > MAX_LISTED_BINS ? [...bins.slice(0, 3), "…", bins.at(-1)] : bins;
  return `${formatCount(bins.length, "bin")}: ${listed.join(" ")}. ${rule}`;
}
