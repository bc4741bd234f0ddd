// The banner that says when the page uses another replica, or has lost all of them.

import { createElement, setChildren } from "./dom.js";

const createLink = (origin) => createElement("a", { href: origin, target: "_blank" }, origin);

function renderBanner({ currentOrigin, listedOrigins, error }) {
  if (error) {
    const otherOrigins = listedOrigins.filter((origin) => origin !== location.origin);
    return createElement(
      "p.notice.bad",
      {},
      `This page is out of date, and keeps your draft. ${error.message}`,
      otherOrigins.length > 0 && " Other replicas:",
      otherOrigins.map((origin) => [" ", createLink(origin)]),
    );
  }
  if (currentOrigin === location.origin) return null;
  const text = `${location.origin} stopped answering. This page now uses `;
  return createElement("p.notice", {}, text, createLink(currentOrigin), ".");
}

export function followConnection(banner) {
  // The banner is sticky, so whatever is scrolled into view must stop below it.
  const { style } = document.documentElement;
  new ResizeObserver(() => (style.scrollPaddingTop = `${banner.offsetHeight}px`)).observe(banner);
  addEventListener("connection", ({ detail }) => {
    const content = renderBanner(detail);
    if (banner.textContent !== (content?.textContent ?? "")) setChildren(banner, content);
  });
}
