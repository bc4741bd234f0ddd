// How the values of a statistic are named and written.

import { waitForJson } from "../api/calls.js";
import { createHint } from "../ui/dom.js";
import { formatNumber } from "../ui/format.js";

const MAX_PLACES = 100; // The limit of Intl.NumberFormat.
const COUNT = { name: "count", title: "Count" };
const QUANTITIES = {
  count: COUNT,
  histogram: COUNT,
  mean: { name: "mean", title: "Mean" },
  variance: { name: "standard_deviation", title: "Standard deviation" },
};

export const INTERVAL_COLUMN = { title: "95% interval", className: "number hint" };

/** A variance is shown as a standard deviation; its CSV file has both. */
export function getQuantity({ kind, scale = 0 }) {
  const isCount = QUANTITIES[kind] === COUNT;
  const minPlaces = isCount ? 0 : scale + 2;
  // The interval's width keeps two significant digits, and its bounds are rounded outwards.
  const getPlaces = ({ low, high }) =>
    !isCount && high > low
      ? Math.min(Math.max(minPlaces, 1 - Math.floor(Math.log10(high - low))), MAX_PLACES)
      : minPlaces;
  const formatEstimate = (interval) => formatNumber(interval.estimate, getPlaces(interval));
  const formatInterval = ({ low, high }) => {
    const places = getPlaces({ low, high });
    return `${formatNumber(low, places, "floor")} to ${formatNumber(high, places, "ceil")}`;
  };
  const createFigureRow = (label, interval) => {
    const text = `${formatEstimate(interval)} (${formatInterval(interval)})`;
    return { ...interval, label, text };
  };
  return { ...QUANTITIES[kind], isCount, formatEstimate, formatInterval, createFigureRow };
}

/** Explains the negative or undefined estimates among `intervals`, if there are any. */
export function explainValues(quantity, intervals) {
  if (quantity.isCount && intervals.some(({ estimate }) => estimate < 0)) {
    return createHint(
      "A count is negative when the noise is larger than the true count, which is then small or " +
        "zero. It is not raised to 0, so that totals stay unbiased.",
    );
  }
  if (!intervals.some(({ estimate }) => estimate === null)) return null;
  return createHint(
    "A value is undefined when its noisy row count is not positive: there are too few rows, or " +
      "none, to estimate it.",
  );
}

/** Returns a function that gets the intervals of a `table` from the integers in `sums`. */
export function createIntervalFetcher(releaseId, statisticIndex, signal) {
  return (table, sums) => {
    const body = { statistic: statisticIndex, table, sums };
    return waitForJson(`/v1/releases/${releaseId}/intervals`, { method: "POST", body, signal });
  };
}
