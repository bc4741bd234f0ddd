// Element builders. A string child always becomes a text node.

const PAGE_SIZE = 50;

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

export function createButton(text, onclick, variant = "secondary", attributes = {}) {
  return createElement(`button.${variant}`, { type: "button", onclick, ...attributes }, text);
}

export function createInput(attributes = {}, tag = "input") {
  return createElement(tag, { autocomplete: "off", spellcheck: "false", ...attributes });
}

/** `options` holds values, or [value, text] pairs. */
export function createSelect(options, attributes = {}) {
  const pairs = options.map((option) => (Array.isArray(option) ? option : [option, option]));
  return createElement(
    "select",
    attributes,
    pairs.map(([value, text]) => new Option(text, value)),
  );
}

let fieldCount = 0;

export function createField(label, control) {
  control.id = `field-${++fieldCount}`;
  const caption = createElement("label", { for: control.id }, label);
  return createElement("div.field", {}, caption, control);
}

/** `onSubmit` may be asynchronous. Submissions during it are ignored. */
export function createForm(specifier, onSubmit, ...children) {
  let isSubmitting = false;
  async function onsubmit(event) {
    event.preventDefault();
    if (isSubmitting) return;
    isSubmitting = true;
    await Promise.resolve(onSubmit()).finally(() => (isSubmitting = false));
  }
  return createElement(specifier, { onsubmit }, children);
}

export const createBadge = (text, tone = "neutral") =>
  createElement(`span.badge.${tone}`, {}, text);

export const createHint = (...text) => createElement("p.hint", {}, text);

export function createError(error) {
  return createElement("p.notice.bad", { role: "alert" }, error.message ?? error.detail);
}

export function createCard(title, ...children) {
  return createElement("section.card", {}, createElement("h2", {}, title), children);
}

export function createHeading(title, subtitle, ...actions) {
  const text = createElement("div", {}, createElement("h1", {}, title), createHint(subtitle));
  return createElement("div.heading", {}, text, createElement("div.row", {}, actions));
}

/** A column is its title, or {title, className}. A row is an array of cell contents. */
export function createTable(columns, rows) {
  const createCell = (tag, index, content) =>
    createElement(tag, { class: columns[index].className, scope: tag === "th" && "col" }, content);
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((content, index) => createCell(tag, index, content)),
    );
  const titles = columns.map((column) => column.title ?? column);
  const head = createElement("thead", {}, createRow("th", titles));
  const body = createElement(
    "tbody",
    {},
    rows.map((cells) => createRow("td", cells)),
  );
  return createElement("div.scroll", {}, createElement("table", {}, head, body));
}

/** Shows `items` one page at a time, so the DOM's size does not depend on their number. */
export function createPager(items, renderPage) {
  if (items.length <= PAGE_SIZE) return renderPage(items);
  const content = createElement("div");
  const range = createElement("span.hint", { role: "status" });
  const previous = createButton("Previous", () => showPage(start - PAGE_SIZE));
  const next = createButton("Next", () => showPage(start + PAGE_SIZE));
  let start = 0;

  function showPage(newStart) {
    if (newStart < 0 || newStart >= items.length) return;
    start = newStart;
    const end = Math.min(start + PAGE_SIZE, items.length);
    setChildren(content, renderPage(items.slice(start, end)));
    range.textContent = `${start + 1} to ${end} of ${items.length.toLocaleString("en-US")}`;
    // Unlike `disabled`, this keeps the keyboard focus on the button.
    previous.ariaDisabled = String(start === 0);
    next.ariaDisabled = String(end === items.length);
  }

  showPage(0);
  const controls = createElement("div.row.pager", {}, range, previous, next);
  return createElement("div", {}, controls, content);
}

/** Resolves in a later task, so that the browser can paint and handle input in between. */
export const yieldToBrowser = () => new Promise((resolve) => setTimeout(resolve));

/** Returns a container that calls `render` for its content once it is near the viewport. */
export function createDeferred(render) {
  const container = createElement("div.stack.deferred");
  const observer = new IntersectionObserver(
    (entries) => {
      if (!entries.some((entry) => entry.isIntersecting)) return;
      observer.disconnect();
      setChildren(container, render());
    },
    { rootMargin: "50%" },
  );
  observer.observe(container);
  return container;
}

export function downloadFile(name, blob) {
  const url = URL.createObjectURL(blob);
  createElement("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}
