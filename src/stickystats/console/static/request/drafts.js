// Drafts of requests, kept in the tab's session storage per analyst and dataset.
//
// A draft is {output, purpose, statistics, events, releaseId}, and holds each field's text as typed.
// `events` is {define, code_sets, columns}, if the draft came from a release with definitions.
// `releaseId` is set once it has been sent. A field that is absent has its default.

const getKey = (...names) => `stickystats.draft.${JSON.stringify(names)}`;

export const loadSelectedDataset = (analyst) => sessionStorage.getItem(getKey(analyst));

export function saveSelectedDataset(analyst, dataset) {
  sessionStorage.setItem(getKey(analyst), dataset);
}

export const loadDraft = (analyst, dataset) =>
  JSON.parse(sessionStorage.getItem(getKey(analyst, dataset)));

export function saveDraft(analyst, dataset, draft) {
  saveSelectedDataset(analyst, dataset);
  sessionStorage.setItem(getKey(analyst, dataset), JSON.stringify(draft));
}

/** Declares the defined values that `statistics` measure or group by, as a schema would. */
function declareDefinedColumns(statistics, define) {
  const columns = {};
  for (const { by = [] } of statistics) {
    for (const { column, edges } of by) {
      const type = edges && Number.isNaN(Number(edges[0])) ? "date" : "decimal";
      columns[column] = edges ? { type, min: edges[0], max: edges.at(-1) } : { type: "category" };
    }
  }
  for (const { column, lower, upper } of statistics) {
    columns[column] = { type: "decimal", min: lower, max: upper };
  }
  return Object.fromEntries(Object.entries(columns).filter(([name]) => Object.hasOwn(define, name)));
}

/** Converts a body of `GET /v1/releases/ID/request`. */
export function convertToDraft({ output = "sites", statistics, define = {}, code_sets }) {
  const hasEvents = code_sets || Object.keys(define).length > 0;
  const columns = declareDefinedColumns(statistics, define);
  const events = hasEvents ? { define, code_sets, columns } : undefined;
  const convertStatistic = ({ by = [], rho, epsilon, margin, ...fields }) => ({
    ...fields,
    accuracy: margin ? "margin" : rho ? "rho" : "epsilon",
    amount: margin ?? rho ?? epsilon,
    axes: by.map(({ column, edges, cases, values }) => ({
      column,
      values,
      edges: edges?.join(", "),
      cases: cases?.join("\n"),
    })),
  });
  return { output, events, statistics: statistics.map(convertStatistic) };
}
