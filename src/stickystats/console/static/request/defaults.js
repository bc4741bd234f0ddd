// The defaults of a new request, which let a quota buy many answers.

export const DEFAULT_EXPECTED_COUNT = 10_000;
const FALLBACK_MARGIN = 100; // Until the dataset's sites have budgets.

export const getDefaultMargin = (dataset) => dataset.default_margin.margin ?? FALLBACK_MARGIN;

export const getDefaultOutput = (dataset) =>
  dataset.default_margin.pooled_cost === null ? "sites" : "pooled";

export function roundUp(value, digitCount) {
  const options = {
    maximumSignificantDigits: digitCount,
    roundingMode: "ceil",
    useGrouping: false,
  };
  return value.toLocaleString("en-US", options);
}

/** Returns the margin at which an unclamped mean costs about as much as a default count. */
export const getDefaultMeanMargin = (dataset, { min, max }) =>
  roundUp((getDefaultMargin(dataset) * (max - min)) / DEFAULT_EXPECTED_COUNT, 2);
