// The states of sites.

import { createBadge, createElement, createHint } from "./dom.js";

const SITE_STATES = {
  serving: ["Up"],
  unreachable: ["Down"],
  incompatible_version: ["Incompatible version", "It or the coordinator must upgrade."],
  restoring: ["Restoring", "Its steward has yet to finish a restore."],
  unpublished: ["No snapshot", "Its steward has yet to publish."],
  paused: ["Paused", "Its steward has paused releases."],
  data_drift: ["Data drift", "Its source files changed, so it refuses new releases."],
  source_unavailable: ["Source unavailable", "Releases wait until it can read its source files."],
  store_missing: ["Store missing", "Its steward must publish the snapshot again."],
  disk_full: ["Disk full", "Releases wait until it has disk space."],
  budget_exhausted: ["Budget spent", "It answers only statistics that it has already released."],
};

export function renderHealth({ state }) {
  const [label, hint] = SITE_STATES[state] ?? [state];
  return [createBadge(label, state === "serving" ? "good" : "bad"), hint && createHint(hint)];
}

/** Names what a pending release waits for, from the body of its 202. */
export function describeDelays({ waiting_for: sites, reasons = {} }) {
  const states = new Map(Object.entries(reasons));
  const describeSite = (name) =>
    states.has(name) ? `${name} (${states.get(name).replaceAll("_", " ")})` : name;
  const names = new Set([...sites, ...states.keys()]);
  return [...names].map(describeSite).join(", ") || "other releases";
}

/** Returns a notice that names the sites that answer no new request, or null if there are none. */
export function renderSiteNotice({ sites }) {
  const sitesByState = Map.groupBy(sites, ({ state }) => state);
  sitesByState.delete("serving");
  if (!sitesByState.size) return null;
  const lines = [...sitesByState].map(([state, group]) => {
    const [label, hint = ""] = SITE_STATES[state] ?? [state];
    return `${label}: ${group.map(({ name }) => name).join(", ")}. ${hint} `;
  });
  const effect =
    "A new release needs every site, so it waits or is refused. Saved ones still open.";
  return createElement("p.notice.warning.site-notice", {}, lines, effect);
}
