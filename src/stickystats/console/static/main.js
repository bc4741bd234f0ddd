// Routing. A page is `async (container, context)`, and stops when its signal aborts.

import { showAnalysts } from "./analysts/page.js";
import { waitForJson } from "./api/calls.js";
import { getToken } from "./api/session.js";
import { endSession, finishSignOn } from "./api/sign-on.js";
import { showCatalogue } from "./catalogue.js";
import { showCohort } from "./cohort/page.js";
import { showNetwork } from "./network.js";
import { showRelease } from "./release/page.js";
import { showRequest } from "./request/page.js";
import { showSignInForms } from "./sign-in.js";
import { followConnection } from "./ui/banner.js";
import { createButton, createElement, createError, createHint, setChildren } from "./ui/dom.js";

const PAGES = [
  { path: "request", title: "New request", show: showRequest },
  { path: "cohort", title: "Cohort builder", show: showCohort },
  { path: "catalogue", title: "Catalogue", show: showCatalogue },
  { path: "network", title: "Network", show: showNetwork },
  { path: "analysts", title: "Analysts", show: showAnalysts, isForAdministrators: true },
  { path: "releases", title: "Release", show: showRelease, isHidden: true },
];

const main = document.querySelector("main");
const navigation = document.querySelector("nav");
const account = document.querySelector("#account");
let controller = new AbortController();

function showSignIn(reason) {
  controller.abort();
  const { signal } = (controller = new AbortController());
  document.title = "Sign in · stickystats";
  setChildren(navigation);
  setChildren(account);
  showSignInForms(main, { reason, signal, onToken: showPage });
}

function renderHeader(caller, currentPage) {
  const links = PAGES.filter(
    (page) => !page.isHidden && (caller.is_administrator || !page.isForAdministrators),
  ).map((page) => {
    const attributes = { href: `#/${page.path}`, "aria-current": page === currentPage && "page" };
    return createElement("a", attributes, page.title);
  });
  setChildren(navigation, links);
  const name = createElement("span", {}, caller.name);
  setChildren(
    account,
    name,
    createButton("Sign out", endSession, "quiet"),
  );
}

async function showPage() {
  if (!getToken()) return showSignIn();
  controller.abort();
  const { signal } = (controller = new AbortController());
  const [, path, parameter] = location.hash.split("/");
  const page = PAGES.find((candidate) => candidate.path === path) ?? PAGES[0];
  const container = createElement("div.stack", {}, createHint("Loading…"));
  document.title = `${page.title} · stickystats`;
  setChildren(main, container);
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  try {
    const [caller, { datasets }] = await Promise.all(
      ["/v1/me", "/v1/datasets"].map((url) => waitForJson(url, { signal })),
    );
    renderHeader(caller, page);
    await page.show(container, { caller, datasets, parameter, signal });
  } catch (error) {
    if (signal.aborted) return;
    controller.abort(); // The page is replaced, so none of its calls may continue.
    setChildren(container, createError(error));
  }
}

/** The auto-repeat of Enter would cancel a confirmation, and then submit its form again. */
function ignoreRepeatedEnter(event) {
  const isRepeatedEnter = event.repeat && event.key === "Enter";
  if (isRepeatedEnter && !event.target.matches("textarea")) event.preventDefault();
}

addEventListener("keydown", ignoreRepeatedEnter);
history.scrollRestoration = "manual";
followConnection(document.querySelector("#banner"));
addEventListener("hashchange", showPage);
addEventListener("signout", (event) => showSignIn(event.detail));
finishSignOn().then(showPage, showSignIn);
