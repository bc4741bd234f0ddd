// The names that the analyst gave to a release's definitions.
//
// Equivalent requests share one document, which therefore has no names. So the browser keeps the
// wording of the analyst's request, by release id. A wording is {define, code_sets, statistics}, and
// applies only to a statistic with the canonical definition that the API returned for it.

const MAX_TITLE_LENGTH = 120;
const MAX_LEGEND_LENGTH = 1000; // Within a description.
const KEY_PREFIX = "stickystats.wording.";
// Other pages need local storage too, of which a browser allows about 5 million characters.
const MAX_STORED_CHARACTERS = 3_000_000;

const abridgeText = (text, maxLength) =>
  text.length > maxLength ? `${text.slice(0, maxLength - 1)}…` : text;

const getStorageKey = (analyst, releaseId) => KEY_PREFIX + JSON.stringify([analyst, releaseId]);

/** A more precise or an earlier release of the same question has the same key. */
const getQuestionKey = ({ kind, column, lower, upper, by, where }) =>
  JSON.stringify([kind, column, lower, upper, by, where]);

/** Returns null if `body`, the request of `estimate`, names nothing. */
export function createWording({ define = {}, code_sets = {}, statistics }, estimate) {
  if (!Object.keys({ ...define, ...code_sets }).length) return null;
  const items = statistics.map(({ kind, column, by = [], where }, index) => {
    const { definition, axis_indexes } = estimate.statistics[index];
    return { key: getQuestionKey(definition), axis_indexes, fields: { kind, column, by, where } };
  });
  return { define, code_sets, statistics: items };
}

/** Evicts the oldest wordings. A release without one shows generated names and their definitions. */
export function saveWording(analyst, releaseId, body, estimate) {
  const wording = createWording(body, estimate);
  const [key, text] = [getStorageKey(analyst, releaseId), JSON.stringify([Date.now(), wording])];
  try {
    localStorage.removeItem(key);
    if (!wording || text.length > MAX_STORED_CHARACTERS) return;
    const getTime = (value) => parseInt(value.slice(1));
    const entries = Object.entries(localStorage)
      .filter(([name]) => name.startsWith(KEY_PREFIX))
      .sort(([, first], [, second]) => getTime(second) - getTime(first));
    let size = key.length + text.length;
    for (const [name, value] of entries) {
      size += name.length + value.length;
      if (size > MAX_STORED_CHARACTERS) localStorage.removeItem(name);
    }
    localStorage.setItem(key, text);
  } catch (error) {
    if (!(error instanceof DOMException)) throw error; // The storage is full or disabled.
  }
}

export const loadWording = (analyst, releaseId) =>
  JSON.parse(localStorage.getItem(getStorageKey(analyst, releaseId)))?.[1];

/** Returns the wording's statistic for each of `statistics`, or null unless all have one. */
export function matchStatistics(wording, statistics) {
  const unused = [...(wording?.statistics ?? [])];
  const matches = statistics.map(({ definition }) => {
    const key = getQuestionKey(definition);
    const index = unused.findIndex((item) => item.key === key);
    return index >= 0 && unused.splice(index, 1)[0];
  });
  return matches.every(Boolean) ? matches : null;
}

/** Returns "name = text" for each definition and code set that `texts` use, directly or not. */
function createLegend({ define, code_sets }, texts) {
  const usedNames = new Set();
  const addNames = (text) => text?.toLowerCase().match(/\w+/g)?.forEach((word) => usedNames.add(word));
  const isUsed = ([name]) => usedNames.has(name.toLowerCase());
  texts.forEach(addNames);
  // A definition uses only earlier ones.
  for (const entry of Object.entries(define).reverse()) if (isUsed(entry)) addNames(entry[1]);
  const codeSets = Object.entries(code_sets).map(([name, item]) => [name, JSON.stringify(item)]);
  return [...Object.entries(define), ...codeSets].filter(isUsed).map((pair) => pair.join(" = "));
}

/** Returns a summary as in the catalogue, for one of the wording's statistics. */
export function createSummary(wording, { fields: { kind, column, by, where } }) {
  const subject = column ? `${kind} of ${column}` : kind;
  const formatText = (axisTexts, separator) =>
    subject + (by.length ? ` by ${axisTexts.join(", ")}` : "") + (where ? separator + where : "");
  const texts = [column, where, ...by.flatMap((axis) => axis.cases ?? axis.column)];
  const legend = createLegend(wording, texts);
  const legendText = abridgeText(legend.join("; "), MAX_LEGEND_LENGTH);
  const axisTexts = by.map((axis) => axis.column ?? `cases (${axis.cases.join("; ")})`);
  const title = formatText(by.map((axis) => axis.column ?? "case"), ": ").replace(/^histogram/, "count");
  return {
    title: abridgeText(title[0].toUpperCase() + title.slice(1), MAX_TITLE_LENGTH),
    description: formatText(axisTexts, " where ") + (legendText && ` with ${legendText}`),
    legend: legend.length ? legend : undefined,
  };
}

/** Returns the own name of each derived axis of `definition`, by digest. */
export function getOwnNames({ by = [] }, { fields, axis_indexes }) {
  const pairs = by.map(({ column }, index) => [column, fields.by[axis_indexes[index]].column]);
  return new Map(pairs.filter(([column]) => column?.startsWith("#")));
}

/** As `nameDerivedColumns`, with the names and the cases of the wording's statistic. */
export function applyWording(result, { fields, axis_indexes }) {
  const axes = result.axes.map((axis, index) => {
    const { column, cases } = fields.by[axis_indexes[index]];
    return cases ? { ...axis, labels: [...cases, null] } : { ...axis, column };
  });
  return { ...result, axes };
}
