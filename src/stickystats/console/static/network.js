// The network page: the caller's quotas, each site's health and budget, and pending releases.

import { watchResources } from "./api/calls.js";
import { formatSentence } from "./request/messages.js";
import { renderAccount } from "./ui/accounts.js";
import {
  createCard,
  createElement,
  createHeading,
  createHint,
  createReleaseLink,
  refreshChildren,
} from "./ui/dom.js";
import { explainUnit } from "./ui/explanations.js";
import { formatCount, formatId, formatRounded, formatTime } from "./ui/format.js";
import { renderHealth } from "./ui/sites.js";
import { createTable } from "./ui/tables.js";

const PATHS = ["/v1/me", "/v1/datasets", "/v1/pending"];

function describePolicy({ policy, pooled_max_colluding: maxColluding }) {
  const limits = [
    policy?.is_paused && "paused",
    policy?.blocked_analysts.length && `blocks ${policy.blocked_analysts.join(", ")}`,
    policy?.statistic_cap && `${policy.statistic_cap} per statistic`,
    policy?.period_cap && `${policy.period_cap} per ${formatCount(policy.period_days, "day")}`,
    policy?.forbidden_columns.length && `forbids ${policy.forbidden_columns.join(", ")}`,
    policy?.requires_purpose && "requires a purpose",
    Number.isInteger(maxColluding) && `pooled if at most ${maxColluding} collude`,
  ];
  return limits.filter(Boolean).join("; ") || "–";
}

function renderSites({ unit, sites }) {
  const { approximate } = sites[0];
  const describeEpsilon = ({ charged_epsilon, total_epsilon }) =>
    `${formatRounded(charged_epsilon)} spent of ${formatRounded(total_epsilon)}`;
  const rows = sites.map((site) => [
    site.name,
    renderHealth(site),
    site.snapshot ?? "not published",
    site.as_of ?? "–",
    renderAccount(site.budget),
    ...(approximate ? [describeEpsilon(site.approximate)] : []),
    describePolicy(site),
  ]);
  const titles = ["Site", "Health", "Snapshot", "As of", `Budget (${unit})`];
  if (approximate) titles.push(`Epsilon at delta ${approximate.delta.toExponential()}`);
  return createElement("div.network", {}, createTable([...titles, "Policy"], rows));
}

function renderDataset(dataset, quota) {
  const { name, unit, sites, unavailable_reason: reason } = dataset;
  const notice = reason && createElement("p.notice.warning", {}, formatSentence(reason));
  if (!sites.length) return createCard(name, notice);
  const upCount = sites.filter((site) => site.state === "serving").length;
  const quotaTitle = createElement("strong", {}, `Your quota (${unit})`);
  return createCard(
    name,
    notice,
    createHint(
      `${upCount} of ${formatCount(sites.length, "site")} up. A new release needs all of them.`,
    ),
    quota && createElement("p.row.quota", {}, quotaTitle, renderAccount(quota)),
    renderSites(dataset),
    explainUnit(unit),
  );
}

function renderPending({ count, releases }) {
  const describeState = ({ state, down_sites }) => {
    if (down_sites.length) return `Waiting for ${down_sites.join(", ")}`;
    return state === "waiting" ? "Waiting for reserved budget" : "Running";
  };
  const rows = releases.map((release) => [
    createReleaseLink(release.id, createElement("code", {}, formatId(release.id))),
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
  await watchResources(PATHS, signal, (caller, { datasets }, pending) => {
    const expiry = caller.token_expires_at;
    const subtitle = [
      "Budgets, quotas and site health.",
      expiry && ` Your token expires on ${formatTime(expiry)}.`,
    ];
    refreshChildren(
      container,
      createHeading("Network", subtitle),
      datasets.map((dataset) => renderDataset(dataset, caller.quota[dataset.name])),
      renderPending(pending),
    );
  });
}
