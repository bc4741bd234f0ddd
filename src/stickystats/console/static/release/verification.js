// Verifies a document in the browser: its identities, each site's signature, and that the pooled
// estimates follow from the signed integers. Labels and intervals are left to `stickystats verify`.

import { yieldToBrowser } from "../ui/dom.js";
import { POOLED_FORMAT } from "./document.js";
import { encodeSiteIntegers, getIntegerCount, IntegerTotals, scanIntegers } from "./integers.js";

const IDENTITY_VERSION = "stickystats/1";
// Of the clamp's width. A document rounds to a millionth of the column's last decimal place.
const ESTIMATE_TOLERANCE = 1e-5;
const MAX_TASK_MS = 50;

const encoder = new TextEncoder();
const decodeHex = (text) => Uint8Array.from(text.match(/../g) ?? [], (pair) => parseInt(pair, 16));
const encodeHex = (bytes) =>
  Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
const hashBytes = async (bytes) => new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));

function decodeBase64(text) {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = binary.charCodeAt(index);
  return bytes;
}

/** As `hash_fields` in query/identity.py. A field is a string or bytes. */
function hashFields(...fields) {
  const parts = [IDENTITY_VERSION, ...fields].map((field) =>
    typeof field === "string" ? encoder.encode(field) : field,
  );
  const bytes = new Uint8Array(parts.reduce((size, part) => size + 8 + part.length, 0));
  const view = new DataView(bytes.buffer);
  let offset = 0;
  for (const part of parts) {
    view.setBigUint64(offset, BigInt(part.length));
    bytes.set(part, offset + 8);
    offset += 8 + part.length;
  }
  return hashBytes(bytes);
}

/** Recomputes the ids that bind the signatures to the roster, snapshots and definitions. */
async function checkIdentities(release, { dataset, lineage, version, members }) {
  const memberFields = members.flatMap(({ name, signing_key, exchange_key }) => [
    name,
    decodeHex(signing_key),
    decodeHex(exchange_key),
  ]);
  const lineageBytes = decodeHex(lineage);
  const rosterId = await hashFields("roster", dataset, lineageBytes, `${version}`, ...memberFields);
  const snapshots = release.sites.map(({ snapshot }) => snapshot);
  const snapshotId = await hashFields("network-snapshot", rosterId, lineageBytes, ...snapshots);
  const statisticIds = await Promise.all(
    release.statistics.map(({ definitionText }) => hashFields("statistic", definitionText)),
  );
  const expectedFields = {
    dataset,
    roster: encodeHex(rosterId),
    snapshot: encodeHex(snapshotId),
    id: encodeHex(await hashFields("release", snapshotId, ...statisticIds)),
  };
  for (const [name, expected] of Object.entries(expectedFields)) {
    if (release[name] !== expected) throw new Error(`its ${name} does not match its content`);
  }
  const joinNames = (sites) => sites.map(({ name }) => name).join();
  if (joinNames(release.sites) !== joinNames(members)) {
    throw new Error("its sites are not those of its roster");
  }
}

function getAxisLength({ cases, values, edges, null: hasNullCell }) {
  if (cases) return cases.length + 1;
  return (values?.length ?? edges.length - 1) + (hasNullCell ? 1 : 0);
}

/** A site signs one sequence of integers. Only the definitions assign them to cells. */
function checkLayout({ format, statistics }) {
  for (const [index, { definition, pooled, sites }] of statistics.entries()) {
    if (Boolean(definition.pooled) !== (format === POOLED_FORMAT)) {
      throw new Error("its format does not match its definitions");
    }
    if (definition.pooled && sites) throw new Error("it is pooled, but has values by site");
    const cellCount = (definition.by ?? []).reduce((count, axis) => count * getAxisLength(axis), 1);
    if (pooled.length !== cellCount) {
      throw new Error(`statistic ${index + 1} has the wrong number of cells`);
    }
  }
}

async function checkSignature(releaseId, { name, snapshot, as_of, signature }, publicKey, bytes) {
  const key = await crypto.subtle.importKey("raw", publicKey, "Ed25519", false, ["verify"]);
  const fields = [name, snapshot, as_of === null ? "" : `\x01${as_of}`, await hashBytes(bytes)];
  const message = await hashFields("site-values", releaseId, ...fields);
  if (!(await crypto.subtle.verify("Ed25519", key, decodeHex(signature), message))) {
    throw new Error(`the signature of ${name} does not match its values`);
  }
}

/** Returns whether the estimates of `cell` follow from `totals`, as in privacy/intervals.py. */
function isDerivedFrom(cell, totals, { kind, lower, upper }) {
  if (totals.length === 1) return cell.estimate === totals[0];
  const width = Math.max(upper - lower, Number.EPSILON * Math.abs(lower));
  const total = totals.reduce((sum, value) => sum + value);
  const getFraction = (sum, maximum = 1) => Math.min(Math.max(sum / total, 0), maximum);
  // A narrow clamp far from zero leaves few of a float's digits for the position within it.
  const tolerance = ESTIMATE_TOLERANCE + (4 * Number.EPSILON * Math.abs(lower)) / width;
  const isNear = ({ estimate }, origin, range, fraction) =>
    total > 0
      ? estimate !== null && Math.abs((estimate - origin) / range - fraction) <= tolerance
      : estimate === null;
  if (kind === "mean") return isNear(cell, lower, width, getFraction(totals[0]));
  const [product, fromLower, toUpper] = totals;
  const mean = getFraction(fromLower + product / 2);
  const deviations = (1 - mean) * ((1 - mean) * fromLower - mean * product) + mean ** 2 * toUpper;
  const variance = getFraction(deviations, 1 / 4);
  return (
    isNear(cell.mean, lower, width, mean) &&
    isNear(cell, 0, width ** 2, variance) &&
    isNear(cell.standard_deviation, 0, width, Math.sqrt(variance))
  );
}

function checkTotals(result, number, integerTotals) {
  const { definition, pooled, sums } = result;
  const bitCount = definition.pooled && definition.column ? 128 : 64;
  const length = getIntegerCount(result);
  const totals = Array.from({ length }, () => integerTotals.readTotal(bitCount));
  const statedSums = [];
  scanIntegers(sums ?? "", (value) => statedSums.push(BigInt(value)));
  const size = length / pooled.length;
  const isValidCell = (cell, index) =>
    isDerivedFrom(cell, totals.slice(size * index, size * (index + 1)).map(Number), definition);
  if (!pooled.every(isValidCell) || statedSums.some((sum, index) => sum !== totals[index])) {
    throw new Error(`the totals of statistic ${number} do not follow from the signed values`);
  }
}

/** Throws unless `release` is signed by every site of `roster`. */
export async function verifyDocument(release, roster, signal) {
  await checkIdentities(release, roster);
  checkLayout(release);
  const totals = new IntegerTotals();
  let taskStartMs = performance.now();
  for (const [index, site] of release.sites.entries()) {
    const bytes =
      release.format === POOLED_FORMAT
        ? decodeBase64(release.masked[site.name])
        : encodeSiteIntegers(release.statistics, site.name);
    const publicKey = decodeHex(roster.members[index].signing_key);
    await checkSignature(decodeHex(release.id), site, publicKey, bytes);
    signal.throwIfAborted();
    totals.addSite(bytes);
    if (performance.now() - taskStartMs > MAX_TASK_MS) {
      await yieldToBrowser();
      taskStartMs = performance.now();
    }
  }
  await yieldToBrowser();
  for (const [index, result] of release.statistics.entries()) {
    checkTotals(result, index + 1, totals);
  }
}
