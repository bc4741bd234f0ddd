// Drafts of requests, kept in the tab's session storage per analyst and dataset.
//
// A draft is {output, purpose, statistics, releaseId}, and holds each field's text as typed.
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

/** Converts a body of `GET /v1/releases/ID/request`. */
export function convertToDraft({ output = "sites", statistics, define }) {
  if (define) throw new Error("The console cannot edit definitions yet; use the Python client.");
  const convertStatistic = ({ by = [], rho, epsilon, margin, ...fields }) => ({
    ...fields,
    accuracy: margin ? "margin" : rho ? "rho" : "epsilon",
    amount: margin ?? rho ?? epsilon,
    axes: by.map(({ column, edges, cases }) => ({
      column,
      edges: edges?.join(", "),
      cases: cases?.join("\n"),
    })),
  });
  return { output, statistics: statistics.map(convertStatistic) };
}
