// The network page: the caller's quotas, each site's health and budget, and pending releases.

import { fetchJson, retryCall, waitForDelay } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createError,
  createHeading,
  createHint,
  createTable,
  setChildren,
} from "./dom.js";
import { formatCount, formatRounded } from "./format.js";

const REFRESH_INTERVAL_MS = 2000;
const PATHS = ["/v1/me", "/v1/datasets", "/v1/sites", "/v1/pending"];

/** An account is {total, charged, reserved}; a null total is no limit. */
export function renderAccount({ total, charged, reserved }) {
  const text =
    `${charged} ${total === null ? "charged, no limit" : `of ${total}`}` +
    (reserved === "0" ? "" : `, ${reserved} reserved`);
  const createSegment = (className, amount) => {
    const width = `${Number(total) ? Math.min(100, (100 * amount) / total) : 0}%`;
    return createElement(`span.${className}`, { style: { width } });
  };
  const meter =
    total !== null &&
    createElement(
      "span.meter",
      {},
      createSegment("charged", charged),
      createSegment("reserved", reserved),
    );
  return createElement("span.account", {}, meter, text);
}

function describePolicy(policy) {
  const limits = [
    policy?.is_paused && "paused",
    policy?.statistic_cap && `${policy.statistic_cap} per statistic`,
    policy?.period_cap && `${policy.period_cap} per ${formatCount(policy.period_days, "day")}`,
    policy?.forbidden_columns.length && `forbids ${policy.forbidden_columns.join(", ")}`,
  ];
  return limits.filter(Boolean).join("; ") || "–";
}

function renderDataset(dataset, quota, upSites) {
  const {
    budget: { unit },
    approximate,
  } = dataset.sites[0];
  const describeEpsilon = ({ charged_epsilon, total_epsilon }) =>
    `${formatRounded(charged_epsilon)} of ${formatRounded(total_epsilon)}`;
  const rows = dataset.sites.map((site) => [
    site.name,
    upSites.has(site.name) ? createBadge("Up", "good") : createBadge("Down", "bad"),
    site.snapshot ?? "not published",
    renderAccount(site.budget),
    ...(approximate ? [describeEpsilon(site.approximate)] : []),
    describePolicy(site.policy),
  ]);
  const epsilonTitles = approximate
    ? [`Epsilon at delta ${approximate.delta.toExponential()}`]
    : [];
  const upCount = dataset.sites.filter(({ name }) => upSites.has(name)).length;
  return createCard(
    dataset.name,
    createHint(
      `${upCount} of ${formatCount(rows.length, "site")} up. A new release needs all of them.`,
    ),
    quota &&
      createElement(
        "p.row.quota",
        {},
        createElement("strong", {}, `Your quota (${unit})`),
        renderAccount(quota),
      ),
    createTable(
      ["Site", "Health", "Snapshot", `Budget (${unit})`, ...epsilonTitles, "Policy"],
      rows,
    ),
  );
}

function renderPending({ count, releases }) {
  const describeState = ({ state, down_sites }) => {
    if (down_sites.length) return `Waiting for ${down_sites.join(", ")}`;
    return state === "waiting" ? "Waiting for reserved budget" : "Running";
  };
  const rows = releases.map((release) => [
    createElement("a.code", { href: `#/releases/${release.id}` }, release.id.slice(0, 12)),
    release.dataset,
    release.analyst,
    release.statistic_count,
    release.cost,
    describeState(release),
  ]);
  return createCard(
    "Pending releases",
    count
      ? createTable(["Release", "Dataset", "Analyst", "Statistics", "Cost", "State"], rows)
      : createHint("None."),
    count > rows.length && createHint(`The oldest ${rows.length} of ${count}.`),
  );
}

export async function showNetwork(container, { signal }) {
  const [notice, content] = [createElement("div.optional"), createElement("div.stack")];
  setChildren(
    container,
    createHeading("Network", "Budgets, quotas and site health."),
    notice,
    content,
  );
  for (let previousText = null; ; await waitForDelay(REFRESH_INTERVAL_MS, signal)) {
    if (document.hidden && previousText) continue;
    const responses = await retryCall(
      () => Promise.all(PATHS.map((path) => fetchJson(path, { signal }))),
      signal,
      (error) =>
        setChildren(notice, createError({ detail: `This page is out of date: ${error.message}` })),
    );
    setChildren(notice);
    const text = JSON.stringify(responses);
    if (text === previousText) continue;
    previousText = text;
    const [caller, { datasets }, { sites }, pending] = responses;
    const upSites = new Set(sites.filter((site) => site.is_up).map(({ name }) => name));
    const focusedLink = content.querySelector("a:focus")?.hash;
    setChildren(
      content,
      datasets.map((dataset) => renderDataset(dataset, caller.quota[dataset.name], upSites)),
      renderPending(pending),
    );
    [...content.querySelectorAll("a")].find((link) => link.hash === focusedLink)?.focus();
  }
}
