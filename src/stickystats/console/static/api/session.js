// The token, which is kept per tab.

const TOKEN_KEY = "stickystats.token";

let tokenReplacement = Promise.resolve();
let sessionController = new AbortController();

/** Returns a signal that aborts at the next sign-out, so that no call outlives its user. */
export const getSessionSignal = () => sessionController.signal;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** Forgets the token. main.js then shows the sign-in form, with `reason` if there is one. */
export function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionController.abort();
  sessionController = new AbortController();
  dispatchEvent(new CustomEvent("signout", { detail: reason }));
}

/** Signs in with the token of `responsePromise`, whose call revokes the current token. */
export function adoptToken(responsePromise) {
  tokenReplacement = responsePromise.then((response) => {
    if (getToken()) setToken(response.token);
    return response;
  });
  return tokenReplacement;
}

/** Returns whether `token` is still in use. A 401 can arrive before the token that replaces it. */
export async function isCurrentToken(token) {
  await Promise.allSettled([tokenReplacement]);
  return token === getToken();
}
