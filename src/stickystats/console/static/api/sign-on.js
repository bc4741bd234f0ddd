// Single sign-on: the authorization code flow with PKCE. Only the coordinator calls the provider.

import { callApi, fetchJson } from "./calls.js";
import { getToken, setToken, signOut } from "./session.js";

const FLOW_KEY = "stickystats.sign-on.flow";
const SESSION_KEY = "stickystats.sign-on.session";
// In local storage, so that the next user of this browser needs a password in any tab.
const SIGNED_OUT_KEY = "stickystats.sign-on.signed-out";
const SIGN_OUT_TIMEOUT_MS = 10_000;

const redirectUri = `${location.origin}/`;

/** Navigates to the provider, which redirects back to this replica. */
export async function startSignOn() {
  const body = { redirect_uri: redirectUri, requires_login: SIGNED_OUT_KEY in localStorage };
  const { url, ...flow } = await fetchJson("/v1/sign-on/authorizations", { method: "POST", body });
  sessionStorage.setItem(FLOW_KEY, JSON.stringify({ ...flow, hash: location.hash }));
  location.assign(url);
}

/** If the URL holds the provider's response, removes it from the history and opens a session. */
export async function finishSignOn() {
  const response = new URLSearchParams(location.search);
  if (!response.has("state")) return;
  const flow = JSON.parse(sessionStorage.getItem(FLOW_KEY));
  const isOwnFlow = flow?.state === response.get("state");
  history.replaceState(null, "", `/${isOwnFlow ? flow.hash : ""}`);
  if (!isOwnFlow) throw new Error("This sign-in was not started in this tab. Sign in again.");
  sessionStorage.removeItem(FLOW_KEY);
  if (!response.has("code")) {
    throw new Error(`The identity provider refused the sign-in: ${response.get("error")}.`);
  }
  if (flow.requires_iss && !response.has("iss")) {
    throw new Error("The response does not name its identity provider. Sign in again.");
  }
  const body = {
    flow: "code",
    code: response.get("code"),
    code_verifier: flow.code_verifier,
    redirect_uri: redirectUri,
    issuer: response.get("iss") ?? flow.issuer,
  };
  const { token } = await fetchJson("/v1/sessions", { method: "POST", body });
  setToken(token);
  sessionStorage.setItem(SESSION_KEY, "");
  localStorage.removeItem(SIGNED_OUT_KEY);
}

/** Signs out at once, and ends a session at the coordinator. If that fails, the session expires. */
export function endSession() {
  const token = getToken();
  const isSession = SESSION_KEY in sessionStorage;
  signOut();
  if (!isSession) return;
  localStorage.setItem(SIGNED_OUT_KEY, "");
  const signal = AbortSignal.timeout(SIGN_OUT_TIMEOUT_MS);
  callApi("/v1/sessions/current", { method: "DELETE", token, signal }).catch(() => {});
}

addEventListener("signout", () => sessionStorage.removeItem(SESSION_KEY));
