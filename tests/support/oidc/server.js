// `oidc-provider` on loopback. The argument is a JSON file, which is read again for each request.
// Each start generates a new signing key. Its own pages load web fonts, so all are replaced.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { decodeJwt, exportJWK, generateKeyPair, SignJWT, UnsecuredJWT } from "jose";
import Provider from "oidc-provider";

const readOptions = () => JSON.parse(readFileSync(process.argv[2]));
const { issuer, redirect_uris, client_secret, tls } = readOptions();
const createKey = async () => (await generateKeyPair("RS256", { extractable: true })).privateKey;
const [signingKey, unpublishedKey, keyId] = [await createKey(), await createKey(), randomUUID()];

const renderPage = (html) => `<!doctype html><link rel="icon" href="data:,">${html}`;
const renderDeviceForm = (formId) => (context, form) => {
  context.body = renderPage(`${form}<button form="${formId}">Continue</button>`);
};
const client = {
  redirect_uris,
  grant_types: ["authorization_code", "urn:ietf:params:oauth:grant-type:device_code"],
};

const provider = new Provider(issuer, {
  clients: [
    { ...client, client_id: "public", token_endpoint_auth_method: "none" },
    { ...client, client_id: "confidential", client_secret },
  ],
  jwks: { keys: [{ ...(await exportJWK(signingKey)), kid: keyId }] },
  cookies: { keys: [randomUUID()] },
  pkce: { required: () => true },
  claims: { profile: ["preferred_username", "groups"], email: ["email", "email_verified"] },
  features: {
    devInteractions: { enabled: false },
    rpInitiatedLogout: { enabled: false },
    deviceFlow: {
      enabled: true,
      userCodeInputSource: renderDeviceForm("op.deviceInputForm"),
      userCodeConfirmSource: renderDeviceForm("op.deviceConfirmForm"),
      successSource: (context) => (context.body = renderPage("The device is signed in.")),
    },
  },
  findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...readOptions().users[sub] }) }),
  async loadExistingGrant({ oidc }) {
    const grant = new provider.Grant({
      clientId: oidc.client.clientId,
      accountId: oidc.session.accountId,
    });
    grant.addOIDCScope("openid profile email");
    await grant.save();
    return grant;
  },
  renderError: (context, details) => (context.body = JSON.stringify(details)),
});

function replaceIdToken(idToken, { claims, signature }) {
  const payload = { ...decodeJwt(idToken), ...claims };
  if (signature === "none") return new UnsecuredJWT(payload).encode();
  const [alg, key, kid] = {
    valid: ["RS256", signingKey, keyId],
    wrong_key: ["RS256", unpublishedKey, keyId],
    unknown_key: ["RS256", unpublishedKey, "unknown"],
    symmetric: ["HS256", new TextEncoder().encode(client_secret), keyId],
  }[signature ?? "valid"];
  return new SignJWT(payload).setProtectedHeader({ alg, kid }).sign(key);
}

provider.use(async (context, next) => {
  if (context.path.startsWith("/interaction/") && context.method === "GET") {
    context.body = renderPage(`<form method="post"><label>Subject <input name="subject" autofocus>
      </label><button>Log in</button><button name="deny" value="1">Deny</button></form>`);
  } else if (context.path.startsWith("/interaction/")) {
    const form = new URLSearchParams(await text(context.req));
    const login = { accountId: form.get("subject") };
    const result = form.has("deny") ? { error: "access_denied" } : { login };
    context.status = 303;
    context.redirect(await provider.interactionResult(context.req, context.res, result));
  } else {
    await next();
    const { id_token_changes: changes } = readOptions();
    if (context.body?.id_token && changes) {
      context.body.id_token = await replaceIdToken(context.body.id_token, changes);
    }
    if (context.body?.device_code) context.body.interval = 1;
  }
});

const { hostname, port } = new URL(issuer);
const server = (tls ? https : http).createServer(tls ?? {}, provider.callback());
server.listen(Number(port), hostname, () => console.log("listening"));
process.stdin.on("end", () => process.exit()).resume(); // The test process has exited.
