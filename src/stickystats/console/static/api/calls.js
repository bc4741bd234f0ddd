// Calls to the API: errors, failover, retries and polling.

import { waitForPointerRelease } from "../ui/pointer.js";
import { callReplica, getOrigins, reportAnswer, reportOutage } from "./replicas.js";
import { getSessionSignal, getToken, isCurrentToken, signOut } from "./session.js";

const RETRY_DELAY_MS = 1000;
const POLL_INTERVAL_MS = 2000;

class ApiError extends Error {
  constructor({ status, code, detail, earlier, is_charged, request }) {
    super(detail);
    this.status = status;
    this.code = code;
    this.earlier = earlier;
    this.isCharged = Boolean(is_charged);
    this.request = request;
    this.isTransient = code === "unavailable" || code === "rate_limited";
  }
}

async function readError({ status, blob }) {
  const isProblem = blob.type.startsWith("application/problem+json");
  const fallback = { code: "unavailable", detail: `Unexpected HTTP status ${status}.` };
  return new ApiError(isProblem ? JSON.parse(await blob.text()) : fallback);
}

/** Yields the `Call-Id` of each copy of one call. The coordinator applies at most one of them. */
export function* createCallIds() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  const id = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  for (let copyNumber = 0; ; copyNumber++) yield `${id}.${copyNumber}`;
}

const addSessionSignal = (signal) => AbortSignal.any([getSessionSignal(), signal].filter(Boolean));

/**
 * Returns {status, blob} from the first replica that is available. A call that is not
 * `isRepeatable` goes to one replica only. A caller that retries a change passes the same `callIds`.
 * `token` replaces the one of the tab.
 * Throws ApiError, or an AbortError after `signal` aborts or the user signs out.
 */
export async function callApi(path, options = {}) {
  const { method, body, isRepeatable = true, callIds = createCallIds() } = options;
  const signal = addSessionSignal(options.signal);
  const token = options.token ?? getToken();
  const headers = { "Content-Type": "application/json" };
  if (token) headers.Authorization = `Bearer ${token}`;
  const request = { method, headers, signal, body: JSON.stringify(body) };
  const detail = isRepeatable
    ? "The coordinator cannot be reached."
    : "The coordinator did not answer. The change may still take effect.";
  const origins = getOrigins().slice(0, isRepeatable ? undefined : 1);
  let error = new ApiError({ code: "unavailable", detail });
  for (const origin of origins) {
    headers["Call-Id"] = callIds.next().value;
    const response = await callReplica(origin, path, request);
    if (response) error = response.status < 300 ? null : await readError(response);
    await waitForPointerRelease();
    signal.throwIfAborted();
    if (!response) reportOutage(error);
    if (error?.code === "unavailable") continue;
    reportAnswer(origin, origin !== origins[0]);
    if (!error) return response;
    break;
  }
  if (error.code === "unauthenticated" && token && !options.token) {
    const isCurrent = await isCurrentToken(token);
    signal.throwIfAborted();
    if (!isCurrent) return callApi(path, options);
    signOut(error);
  }
  throw error;
}

export async function fetchJson(path, options = {}) {
  const signal = addSessionSignal(options.signal);
  const text = await (await callApi(path, options)).blob.text();
  await waitForPointerRelease();
  signal.throwIfAborted();
  return JSON.parse(text);
}

/** Resolves after `delayMs`, or rejects with the reason of an aborted `signal`. */
export async function waitForDelay(delayMs, signal) {
  signal.throwIfAborted();
  const { promise, resolve } = Promise.withResolvers();
  setTimeout(resolve, delayMs);
  signal.addEventListener("abort", resolve);
  await promise;
  signal.removeEventListener("abort", resolve);
  await waitForPointerRelease();
  signal.throwIfAborted();
}

/** Repeats `call` through transient errors, each of which it reports to `onError`. */
export async function retryCall(call, signal, onError = reportOutage) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      signal.throwIfAborted();
      if (!error.isTransient) throw error;
      onError(error);
      await waitForDelay(RETRY_DELAY_MS, signal);
    }
  }
}

/** As `fetchJson`, but waits through an outage, which the connection banner shows. */
export const waitForJson = (path, options) =>
  retryCall(() => fetchJson(path, options), options.signal);

/** Polls `paths` until `signal` aborts. `onChange` gets the first bodies, and changed ones. */
export async function watchResources(paths, signal, onChange) {
  for (let previousText = null; ; await waitForDelay(POLL_INTERVAL_MS, signal)) {
    if (document.hidden && previousText) continue;
    const bodies = await Promise.all(paths.map((path) => waitForJson(path, { signal })));
    const text = JSON.stringify(bodies);
    if (text !== previousText) onChange(...bodies);
    previousText = text;
  }
}
