// Numbers for display. Amounts are shown as the API's exact strings wherever they fit.

const formats = new Map();

export function formatNumber(value, places = 0, roundingMode = "halfExpand") {
  if (value === null) return "undefined";
  const key = `${places} ${roundingMode}`;
  if (!formats.has(key)) {
    const digits = { minimumFractionDigits: places, maximumFractionDigits: places };
    const options = { ...digits, roundingMode, signDisplay: "negative" };
    formats.set(key, new Intl.NumberFormat("en-US", options));
  }
  return formats.get(key).format(String(value)); // The double nearest to 0.4 is above 0.4.
}

const roundedFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });

export const formatRounded = (value) => roundedFormat.format(value);

export const formatMargin = (margin) =>
  `±${Number.isInteger(margin) ? formatNumber(margin) : formatRounded(margin)}`;

export const formatCount = (count, noun) =>
  `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

/** The catalogue finds a release by these digits. */
export const formatId = (id) => id.slice(0, 12);

export const formatTime = (text) =>
  new Date(text).toLocaleString("en-US", { dateStyle: "medium", timeStyle: "short" });

/** Returns round values that span [low, high] in at most `maxStepCount` + 1 steps. */
export function getTicks(low, high, maxStepCount, minStep = 0) {
  const roughStep = Math.max((high - low) / maxStepCount, minStep) || 1;
  const power = 10 ** Math.floor(Math.log10(roughStep));
  const step = [1, 2, 5, 10].find((factor) => factor * power >= roughStep) * power;
  const first = Math.floor(low / step);
  const length = Math.max(Math.ceil(high / step) - first, 1) + 1;
  return Array.from({ length }, (_, index) => Number(((first + index) * step).toPrecision(15)));
}
