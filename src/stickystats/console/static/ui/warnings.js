// Warnings that outlive their page, until the user dismisses them or signs out.

import { createButton, createElement, setChildren } from "./dom.js";

const warningList = document.querySelector("#warnings");
addEventListener("signout", () => setChildren(warningList));

export function showPersistentWarning(content) {
  const notice = createElement(
    "div.notice.warning.heading",
    {},
    createElement("p", { role: "alert" }, content),
    createButton("Dismiss", () => notice.remove()),
  );
  warningList.append(notice);
  notice.scrollIntoView({ block: "nearest" });
}
