// Element builders. A string child always becomes a text node.

import { waitForPointerRelease } from "./pointer.js";

const flattenChildren = (children) =>
  children.flat(Infinity).filter((child) => child instanceof Node || (child ?? false) !== false);

/** `specifier` is "tag.class.class". An attribute that is a function becomes a listener. */
export function createElement(specifier, attributes = {}, ...children) {
  const [tag, ...classes] = specifier.split(".");
  const element = document.createElement(tag);
  if (classes.length) element.className = classes.join(" ");
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice("on".length), value);
    else if (name === "style") Object.assign(element.style, value);
    else if ((value ?? false) !== false) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...flattenChildren(children));
  return element;
}

export function setChildren(element, ...children) {
  element.replaceChildren(...flattenChildren(children));
}

/** As `setChildren`, for content that is polled: the equivalent link or button keeps the focus. */
export function refreshChildren(element, ...children) {
  const getKey = (control) => control?.ariaLabel ?? control?.textContent;
  const focusedKey = getKey(element.querySelector(":focus"));
  setChildren(element, children);
  const controls = [...element.querySelectorAll("a, button")];
  controls.find((control) => getKey(control) === focusedKey)?.focus({ preventScroll: true });
}

export function createButton(text, onclick, variant = "secondary", attributes = {}) {
  return createElement(`button.${variant}`, { type: "button", onclick, ...attributes }, text);
}

export const createBadge = (text, tone = "neutral") =>
  createElement(`span.badge.${tone}`, {}, text);

export const createHint = (...text) => createElement("p.hint", {}, text);

export const createReleaseLink = (id, text) =>
  createElement("a", { href: `#/releases/${id}` }, text);

export const createEarlierLink = ({ id }) =>
  createReleaseLink(id, "Read the saved answer on an earlier snapshot, for free.");

export function createError({ message, earlier }) {
  const link = earlier && [" ", createEarlierLink(earlier)];
  return createElement("p.notice.bad", { role: "alert" }, message, link);
}

export function createCard(title, ...children) {
  return createElement("section.card", {}, createElement("h2", {}, title), children);
}

export function createHeading(title, subtitle, ...actions) {
  const text = createElement("div", {}, createElement("h1", {}, title), createHint(subtitle));
  return createElement("div.heading", {}, text, createElement("div.row", {}, actions));
}

/** Resolves in a later task, so that the browser can paint and handle input in between. */
export const yieldToBrowser = () => new Promise((resolve) => setTimeout(resolve));

/** Returns a container that calls `render` for its content once it is near the viewport. */
export function createDeferred(render) {
  const container = createElement("div.stack.deferred");
  const observer = new IntersectionObserver(
    async (entries) => {
      if (!entries.some((entry) => entry.isIntersecting)) return;
      observer.disconnect();
      await waitForPointerRelease();
      setChildren(container, render());
    },
    { rootMargin: "50%" },
  );
  observer.observe(container);
  return container;
}

/** Returns a container that will show the content of `contentPromise`, or its error. */
export function createLoader(contentPromise) {
  const container = createElement("div.stack.compact", {}, createHint("Loading…"));
  contentPromise.catch(createError).then((content) => setChildren(container, content));
  return container;
}

export function downloadFile(name, blob) {
  const url = URL.createObjectURL(blob);
  createElement("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}
