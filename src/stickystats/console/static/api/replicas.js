// Which coordinator replica the page calls, and how it detects one that has stopped answering.

import { startRelay } from "./relay.js";

const PROBE_INTERVAL_MS = 1000;
const PROBE_TIMEOUT_MS = 3000;
const RETURN_INTERVAL_MS = 2000;
const DISCOVERY_INTERVAL_MS = 2000;
const CALL_TIMEOUT_MS = 300_000;

const listedOrigins = document.querySelector("meta[name=replica-origins]").content.split(" ");
// The other replicas refuse a page that was opened through an alias or a proxy.
const origins = listedOrigins.includes(location.origin) ? listedOrigins : [location.origin];
const probes = new Map();
const relays = new Map(); // By origin, for the replicas that the page's CSP does not name.
let currentOrigin = location.origin;

/** Returns the origins in the order in which to call them. */
export const getOrigins = () => [...new Set([currentOrigin, ...origins])];

function announceConnection(error) {
  const detail = { currentOrigin, listedOrigins, error };
  dispatchEvent(new CustomEvent("connection", { detail }));
}

/** Without `isFailover`, the call may have started before the page changed its replica. */
export function reportAnswer(origin, isFailover) {
  if (isFailover) currentOrigin = origin;
  announceConnection(null);
}

export const reportOutage = (error) => announceConnection(error);

async function fetchBlob(origin, path, options) {
  if (relays.has(origin)) return relays.get(origin)(origin + path, options);
  const response = await fetch(origin + path, options);
  const missingSites = response.headers.get("Missing-Sites");
  return { status: response.status, missingSites, blob: await response.blob() };
}

/** Resolves to whether the replica runs and reaches a quorum. Concurrent calls share a probe. */
function probeReplica(origin) {
  if (!probes.has(origin)) {
    const probe = fetchBlob(origin, "/readyz", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) })
      .then(({ status }) => status < 300)
      .catch(() => false)
      .finally(() => probes.delete(origin));
    probes.set(origin, probe);
  }
  return probes.get(origin);
}

// The page returns to its own replica as soon as that is ready.
setInterval(async () => {
  if (currentOrigin === location.origin || document.hidden) return;
  if (await probeReplica(location.origin)) reportAnswer(location.origin, true);
}, RETURN_INTERVAL_MS);

async function addNewOrigins() {
  const options = { method: "HEAD", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) };
  const servedOrigins = (await fetch("/", options)).headers.get("Replica-Origins").match(/\S+/g);
  const isNew = (origin) => !listedOrigins.includes(origin);
  if (!servedOrigins.some(isNew)) return;
  const relay = await startRelay();
  for (const origin of servedOrigins.filter(isNew)) {
    relays.set(origin, relay);
    listedOrigins.push(origin);
  }
}

// The page's replica can learn of others at any time. The next poll retries after a failure.
setInterval(() => addNewOrigins().catch(() => {}), DISCOVERY_INTERVAL_MS);

/**
 * Returns {status, blob}, or null if the replica does not answer. A long-poll or a large document
 * can rightly take long, so a slow call ends only when its replica fails a probe.
 */
export async function callReplica(origin, path, options) {
  const controller = new AbortController();
  const timer = setInterval(async () => {
    if (!(await probeReplica(origin))) controller.abort();
  }, PROBE_INTERVAL_MS);
  const signals = [options.signal, controller.signal, AbortSignal.timeout(CALL_TIMEOUT_MS)];
  try {
    const signal = AbortSignal.any(signals.filter(Boolean));
    return await fetchBlob(origin, path, { ...options, signal });
  } catch {
    options.signal?.throwIfAborted();
    return null;
  } finally {
    clearInterval(timer);
  }
}
