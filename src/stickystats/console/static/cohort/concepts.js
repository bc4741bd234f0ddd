// Look-ups in the dataset's vocabulary. A `scope` is {dataset, signal}.

import { waitForJson } from "../api/calls.js";

export const SEARCH_LIMIT = 15;
export const RELATION_LIMIT = 1000;
const CODES_PER_CALL = 200;

/** Returns the system under which the vocabulary lists the column's codes, if any. */
export const getSystem = (column) => column.normalize !== false && column.system;

/** As `find_code_column` in query/schema/event_tables.py. */
export function findCodeColumn(columns) {
  const entries = Object.entries(columns).filter(([, { type }]) => type === "code");
  const named = entries.find(([name]) => name.toLowerCase() === "code");
  return (named ?? (entries.length === 1 ? entries[0] : []))[1];
}

/** Returns the event tables in which a record can have `concept`, the most usual first. */
export function listTables({ events }, { system, domain }) {
  const hasConcept = (table) => {
    const column = findCodeColumn(events[table]);
    if (!column || getSystem(column) !== system) return false;
    if (column.domain && domain) return column.domain === domain;
    return system !== "omop" || table === domain.toLowerCase();
  };
  const isSummary = (table) => /_(era|detail)$/.test(table);
  return Object.keys(events)
    .filter(hasConcept)
    .sort((first, second) => isSummary(first) - isSummary(second));
}

async function callCodes({ dataset, signal }, parameters) {
  if (!dataset.schema.vocabulary) return { concepts: [], systems: [] };
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  return waitForJson(`/v1/datasets/${dataset.name}/codes?${query}`, { signal });
}

export const fetchConcepts = async (scope, parameters) =>
  (await callCodes(scope, parameters)).concepts;

/** If so, a code that the vocabulary lacks is a mistake. */
export const isInVocabulary = async (scope, column) =>
  (await callCodes(scope, { codes: "0" })).systems.includes(getSystem(column));

export const fetchRelated = (scope, { system, code }, relation) =>
  fetchConcepts(scope, { system, codes: code, relation, limit: RELATION_LIMIT });

/** Returns the known concepts among `codes`, by code. */
export async function fetchByCode(scope, system, codes) {
  const concepts = new Map();
  for (let start = 0; system && start < codes.length; start += CODES_PER_CALL) {
    const chunk = codes.slice(start, start + CODES_PER_CALL);
    const parameters = { system, codes: chunk.join(), limit: CODES_PER_CALL };
    for (const concept of await fetchConcepts(scope, parameters)) {
      concepts.set(concept.code, concept);
    }
  }
  return concepts;
}
