// Calls to the coordinator that served the page. The token is kept per tab, and sent in a header.

const TOKEN_KEY = "stickystats.token";

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** Forgets the token. main.js then shows the sign-in form, with `reason` if there is one. */
export function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  dispatchEvent(new CustomEvent("signout", { detail: reason }));
}

export class ApiError extends Error {
  constructor({ code, detail }) {
    super(detail);
    this.code = code;
    this.isTransient = code === "unavailable" || code === "rate_limited";
  }
}

/** Returns a successful response. Throws ApiError, or the reason of an aborted `signal`. */
export async function callApi(method, path, { body, signal } = {}) {
  const token = getToken();
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  let response;
  try {
    response = await fetch(path, { method, headers, signal, body: JSON.stringify(body) });
  } catch {
    signal?.throwIfAborted();
    throw new ApiError({ code: "unavailable", detail: "The coordinator cannot be reached." });
  }
  if (response.ok) return response;
  const isProblem = response.headers.get("Content-Type") === "application/problem+json";
  const fallback = { code: "unavailable", detail: `Unexpected HTTP status ${response.status}.` };
  const error = new ApiError(isProblem ? await response.json() : fallback);
  if (error.code === "unauthenticated" && token === getToken()) signOut(error);
  throw error;
}

export async function fetchJson(path, { method = "GET", ...options } = {}) {
  return (await callApi(method, path, options)).json();
}

/** Resolves after `delayMs`, or rejects with the reason of an aborted `signal`. */
export async function waitForDelay(delayMs, signal) {
  await new Promise((resolve) => setTimeout(resolve, delayMs));
  signal.throwIfAborted();
}

/** Repeats `call` through transient errors, each of which it reports to `onError`. */
export async function retryCall(call, signal, onError) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!error.isTransient) throw error;
      onError(error);
      await waitForDelay(1000, signal);
    }
  }
}
