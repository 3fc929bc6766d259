// DOM helpers. Untrusted text enters the page only as text nodes.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`the page has no ${type.name} with id "${id}"`);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * @param {keyof HTMLElementTagNameMap} tag
 * @param {Record<string, string>} attributes
 * @param {(Node | string)[]} children
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @param {EventTarget | null} target */
export function findButton(target) {
  return target instanceof Element ? target.closest("button") : null;
}

/** Makes a double-click act once. Its first click can put another element under the pointer, which would take the focus. */
export function ignoreRepeatedClicks() {
  let hasStartedOnButton = false;
  for (const type of /** @type {const} */ (["mousedown", "click"])) {
    const ignoreRepetition = (/** @type {MouseEvent} */ event) => {
      if (event.detail === 1 && type === "mousedown") hasStartedOnButton = findButton(event.target) !== null;
      if (event.detail < 2 || !(hasStartedOnButton || findButton(event.target))) return;
      event.preventDefault();
      event.stopPropagation();
    };
    window.addEventListener(type, ignoreRepetition, { capture: true });
  }
}

/**
 * Makes Enter in `search` focus the first button of `results`, which are inert from each change of the query on.
 * Returns the function to call once they match it again.
 * @param {HTMLInputElement} search
 * @param {HTMLElement} results
 */
export function bindSearchResults(search, results) {
  let isFocusPending = false;
  const focusFirstResult = () => {
    isFocusPending = results.inert;
    if (document.activeElement === search) results.querySelector("button")?.focus();
  };
  search.addEventListener("input", () => {
    [results.inert, isFocusPending] = [true, false];
  });
  search.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.isComposing) return;
    // The form's default action would select the first result unseen.
    event.preventDefault();
    focusFirstResult();
  });
  return () => {
    results.inert = false;
    if (isFocusPending) focusFirstResult();
  };
}

/**
 * The elements whose content `setText` or `updateChildren` has written.
 * @type {Set<HTMLElement>}
 */
const renderedElements = new Set();

/**
 * Empties every element and text field that can hold a name or a text.
 * @param {string[]} retainedIds The elements that keep their content.
 */
export function clearRenderedContent(retainedIds) {
  for (const element of [...renderedElements, ...document.querySelectorAll("[id$=-matches], [id$=-names]")])
    if (!retainedIds.includes(element.id)) element.replaceChildren();
  for (const field of [...document.querySelectorAll("input"), ...document.querySelectorAll("textarea")])
    if (!retainedIds.includes(field.id) && !["checkbox", "radio"].includes(field.type)) field.value = "";
}

/**
 * Leaves equal text untouched, so that a live region does not repeat it.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const element = getElement(id);
  renderedElements.add(element);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Gives `parent` the `nodes`, without moving those that it already has in order.
 * @param {Node} parent
 * @param {ChildNode[]} nodes
 */
function setChildNodes(parent, nodes) {
  const retained = new Set(nodes);
  for (const node of [...parent.childNodes]) if (!retained.has(node)) node.remove();
  let cursor = parent.firstChild;
  for (const node of nodes) {
    if (node === cursor) cursor = node.nextSibling;
    else parent.insertBefore(node, cursor);
  }
}

/**
 * Returns `existing` with the content of `next`, or `next` if their tags or attributes differ.
 * @param {ChildNode | null | undefined} existing
 * @param {ChildNode} next
 * @returns {ChildNode}
 */
function reuseNode(existing, next) {
  if (existing?.isEqualNode(next)) return existing;
  if (!existing?.cloneNode().isEqualNode(next.cloneNode())) return next;
  setChildNodes(
    existing,
    [...next.childNodes].map((node, index) => reuseNode(existing.childNodes[index], node)),
  );
  return existing;
}

/**
 * Gives `parent` the `children`, which have unique `id` attributes and no listeners. Their unchanged parts stay in the
 * document, so that they keep the focus, the selection and a screen reader's position.
 * @param {HTMLElement} parent
 * @param {HTMLElement[]} children
 */
export function updateChildren(parent, children) {
  renderedElements.add(parent);
  const focusedId = parent.contains(document.activeElement) ? document.activeElement?.id : undefined;
  setChildNodes(
    parent,
    children.map((child) => reuseNode(document.getElementById(child.id), child)),
  );
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
}

/** @type {Map<string, (value: string) => void>} */
const resolversByDialogId = new Map();

/**
 * Shows a modal dialog, and returns the value of the button that closed it, or "". A later call for the same dialog has
 * replaced its content, so the earlier one then returns "".
 * @param {string} id
 * @returns {Promise<string>}
 */
export function showDialog(id) {
  const dialog = getTypedElement(id, HTMLDialogElement);
  dialog.returnValue = "";
  dialog.showModal();
  // The focus on a button at its end has scrolled a long dialog.
  dialog.scrollTop = 0;
  resolversByDialogId.get(id)?.("");
  return new Promise((resolve) => {
    resolversByDialogId.set(id, resolve);
    dialog.addEventListener("close", () => resolve(dialog.returnValue), { once: true });
  });
}

export function closeDialogs() {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
}

/**
 * Asks the question `title`, and returns whether the user has selected the button with `label`. Enter alone declines.
 * @param {string} title
 * @param {string} text
 * @param {string} label
 */
export async function confirmAction(title, text, label) {
  setText("confirmation-title", title);
  setText("confirmation-text", text);
  setText("confirm-action", label);
  return Boolean(await showDialog("confirmation"));
}

const SEARCH_COLLATOR = new Intl.Collator("en", { usage: "search", sensitivity: "base" });

/**
 * Returns whether `name` contains each word of `query`, ignoring case and diacritics.
 * @type {(name: string, query: string) => boolean}
 */
export function matchesQuery(...texts) {
  const [name = "", query = ""] = texts.map((text) => text.normalize("NFKD").replace(/\p{M}/gu, ""));
  const offsets = [...Array(name.length).keys()];
  const isContained = (/** @type {string} */ word) =>
    offsets.some((offset) => SEARCH_COLLATOR.compare(name.slice(offset, offset + word.length), word) === 0);
  return query.split(/\s+/).filter(Boolean).every(isContained);
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {string[]} names */
export function formatNames(names) {
  // The isolates keep a right-to-left name from reordering its neighbors.
  return new Intl.ListFormat("en").format(names.map((name) => `\u2068${name}\u2069`));
}

/**
 * @param {Blob} file
 * @returns {Promise<string>}
 */
export function readBase64(file) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",").at(-1) ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file);
  });
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  if (byteCount < 1000) return formatCount(byteCount, "byte");
  return byteCount < 999_500 ? `${Math.round(byteCount / 1e3)} kB` : `${(byteCount / 1e6).toFixed(1)} MB`;
}

/** @param {number} millis */
export function formatDuration(millis) {
  const seconds = Math.ceil(millis / 1000);
  if (seconds < 60) return formatCount(seconds, "second");
  if (seconds < 2 * 3600) return formatCount(Math.ceil(seconds / 60), "minute");
  const hours = Math.round(seconds / 3600);
  return hours < 48 ? formatCount(hours, "hour") : formatCount(Math.floor(hours / 24), "day");
}

/** @param {number} seconds It is stated exactly, in the largest unit that divides it. */
export function formatSeconds(seconds) {
  const units = Object.entries({ week: 604_800, day: 86_400, hour: 3600, minute: 60 });
  const [unit, length] = units.find(([, length]) => seconds % length === 0) ?? ["second", 1];
  return formatCount(seconds / length, unit);
}

/**
 * Selects the option of `seconds`, which it adds if a command or a peer has set an unusual time.
 * @param {HTMLSelectElement} select
 * @param {number | null} seconds
 */
export function selectSeconds(select, seconds) {
  const value = String(seconds ?? 0);
  if (![...select.options].some((option) => option.value === value))
    select.add(new Option(formatSeconds(seconds ?? 0), value));
  select.value = value;
}

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const DATE_FORMAT = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });
const FULL_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/**
 * @param {number} unixMillis A peer may state a value that is out of range.
 * @param {"short" | "full"} style The form of a time that is not today.
 */
export function createTime(unixMillis, style) {
  const date = new Date(unixMillis);
  if (Number.isNaN(date.getTime())) return createElement("span", {}, "Invalid time");
  const isToday = date.toDateString() === new Date().toDateString();
  const format = isToday ? TIME_FORMAT : { short: DATE_FORMAT, full: FULL_FORMAT }[style];
  return createElement("time", { datetime: date.toISOString() }, format.format(date));
}

/** @param {number} unixMillis */
export const formatFullTime = (unixMillis) => FULL_FORMAT.format(unixMillis);

/**
 * Returns the nodes of the code points of `text` from `start` to `end`, with those of `range` marked.
 * @param {string} text
 * @param {import("./api.js").Range} range
 */
export function markRange(text, range, start = 0, end = text.length) {
  const characters = [...text];
  const sliceText = (/** @type {number[]} */ ...bounds) => characters.slice(...bounds).join("");
  return [
    sliceText(start, range.start),
    createElement("mark", {}, sliceText(range.start, range.end)),
    sliceText(range.end, end),
  ];
}
