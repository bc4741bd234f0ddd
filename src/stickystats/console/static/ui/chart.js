// A chart as a table column: one bar or point per row, with its interval, on a shared scale.
// The row's other columns hold the same numbers, so the marks are hidden from screen readers.

import { createElement } from "./dom.js";
import { getTicks } from "./format.js";

const MAX_STEP_COUNT = 4;
const largeFormat = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumFractionDigits: 3,
});
const plainFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 18 });

// Each row also has its label, so a colour may repeat.
const SERIES_COLORS = ["#4fb3a6", "#e8a33d", "#7d9fe0", "#d98cb3", "#a9b85c", "#a08c7d"];

export const getSeriesColor = (index) => SERIES_COLORS[index % SERIES_COLORS.length];

/** Returns the ticks of `points`, and the position of a value as a fraction of the width. */
export function getScale(points, hasBars) {
  const values = points
    .flatMap(({ estimate, low, high }) => [estimate, low, high])
    .filter(Number.isFinite);
  if (hasBars || !values.length) values.push(0);
  const minValue = Math.min(...values);
  const ticks = getTicks(minValue, Math.max(...values), MAX_STEP_COUNT, hasBars ? 1 : 0);
  // A count is negative only by noise, so that side is not extended to the next tick.
  const start = hasBars ? minValue : ticks[0];
  const span = ticks.at(-1) - start || 1;
  return {
    ticks: ticks.filter((tick) => tick >= start),
    getFraction: (value) => (value - start) / span,
    formatTick: (span >= 10_000 ? largeFormat : plainFormat).format,
  };
}

/** `points` are {estimate, low?, high?}. Returns the column, and a function that draws a point. */
export function createChart(points, hasBars) {
  const { ticks, getFraction, formatTick } = getScale(points, hasBars);
  const getOffset = (value) => `${100 * getFraction(value)}%`;
  const createMark = (className, start, end = start, color = "") => {
    const width = `${100 * Math.abs(getFraction(end) - getFraction(start))}%`;
    const style = { left: getOffset(Math.min(start, end)), width, color };
    return createElement(`span.${className}`, { style });
  };
  const labels = ticks.map((tick) =>
    createElement("span.tick", { style: { left: getOffset(tick) } }, formatTick(tick)),
  );
  const createTrack = (...marks) => createElement("div.track", { "aria-hidden": "true" }, marks);
  return {
    column: { title: createTrack(labels), className: "chart" },
    drawPoint: ({ estimate, low, high }, color) =>
      createTrack(
        ticks.map((tick) => createMark("grid", tick)),
        estimate !== null && hasBars && createMark("bar", 0, estimate, color),
        low !== undefined && createMark("interval", low, high),
        estimate !== null && !hasBars && createMark("point", estimate, estimate, color),
      ),
  };
}
