// The request of a saved release, in terms of margins.

import { retryCall, waitForJson } from "../api/calls.js";
import { DEFAULT_EXPECTED_COUNT, roundUp } from "../request/defaults.js";
import { fetchEstimate } from "../request/submission.js";
import { loadWording, matchStatistics } from "./own-names.js";

export const waitForEstimate = (body, signal) =>
  retryCall(() => fetchEstimate(body, signal), signal);

/**
 * Returns {body, estimate}, in the analyst's own wording if that still selects this release. The
 * margin of a mean is that of DEFAULT_EXPECTED_COUNT rows.
 */
export async function fetchSavedRequest(releaseId, { caller, signal }) {
  const body = await waitForJson(`/v1/releases/${releaseId}/request`, { signal });
  for (const statistic of body.statistics) {
    if (statistic.column) statistic.expected_count = DEFAULT_EXPECTED_COUNT;
  }
  const estimate = await waitForEstimate(body, signal);
  const wording = loadWording(caller.name, releaseId);
  const matches = matchStatistics(wording, estimate.statistics);
  if (!matches) return { body, estimate };
  const statistics = matches.map(({ fields: { by, column, where } }, index) => ({
    ...body.statistics[index],
    ...{ by: by.length ? by : undefined, column, where },
  }));
  const ownBody = { ...body, define: wording.define, code_sets: wording.code_sets, statistics };
  try {
    const ownEstimate = await waitForEstimate(ownBody, signal);
    if (ownEstimate.id === estimate.id) return { body: ownBody, estimate: ownEstimate };
  } catch (error) {
    if (error.code !== "invalid_request") throw error;
  }
  return { body, estimate };
}

/** Returns `body` with `factor` times each statistic's margin in place of its cost. */
export function scaleMargins({ body, estimate }, factor) {
  const statistics = body.statistics.map(({ rho, epsilon, ...statistic }, index) => {
    const margin = estimate.statistics[index].margin * factor;
    return { ...statistic, margin: statistic.column ? roundUp(margin, 3) : Math.floor(margin) };
  });
  return { ...body, statistics };
}

/** Returns an equivalent body, with a margin for each cost that some margin resolves to. */
export async function convertToMargins(request, signal) {
  const { body, estimate } = request;
  const converted = scaleMargins(request, 1);
  let forecasts;
  try {
    forecasts = (await waitForEstimate(converted, signal)).statistics;
  } catch (error) {
    if (error.code === "invalid_request") return body; // A margin is below the minimum.
    throw error;
  }
  const hasEqualCost = (index) =>
    ["rho", "epsilon"].every((unit) => forecasts[index][unit] === estimate.statistics[index][unit]);
  const statistics = converted.statistics.map((statistic, index) =>
    hasEqualCost(index) ? statistic : body.statistics[index],
  );
  return { ...body, statistics };
}
