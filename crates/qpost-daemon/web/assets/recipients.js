// The further recipients of the message in the editor, and the dialog that adds one.

import { getContact, searchContacts } from "./api.js";
import { findNotice } from "./contact.js";
import {
  bindSearchResults,
  createElement,
  findButton,
  formatNames,
  getElement,
  getTypedElement,
  setText,
  showDialog,
  updateChildren,
} from "./dom.js";
import { getOwnId } from "./status.js";

const SEARCH_LIMIT = 6;

const search = getTypedElement("recipient-search", HTMLInputElement);
const enableMatches = bindSearchResults(search, getElement("recipient-matches"));

/** @type {Map<number, string>} */
const namesById = new Map();

/** @param {number[]} ids */
export const areNamesLoaded = (ids) => ids.every((id) => namesById.has(id));

/** @param {number[]} ids */
export async function loadNames(ids) {
  for (const id of ids) if (!namesById.has(id)) namesById.set(id, (await getContact(id)).name);
}

/** @param {number[]} ids */
export const describeRecipients = (ids) => `To ${formatNames(ids.map((id) => namesById.get(id) ?? "…"))}.`;

/** @param {number[]} ids */
export function renderFurtherRecipients(ids) {
  const buttons = ids.map((id) => {
    const attributes = { id: `recipient-${id}`, type: "button", value: String(id), title: "Remove this recipient" };
    return createElement("button", attributes, "Also to ", createElement("bdi", {}, namesById.get(id) ?? "…"), " ×");
  });
  updateChildren(getElement("further-recipients"), buttons);
}

/** @typedef {(id: number, isRecipient: boolean) => void} RecipientListener */

/**
 * @param {number[]} excludedIds
 * @param {RecipientListener} onChange
 */
async function renderMatches(excludedIds, onChange) {
  const query = search.value.trim();
  const found = query ? await searchContacts(query, SEARCH_LIMIT + excludedIds.length) : [];
  const contacts = found.filter(({ id }) => !excludedIds.includes(id)).slice(0, SEARCH_LIMIT);
  if (query !== search.value.trim()) return;
  const buttons = contacts.map((contact) => {
    const notice = findNotice(contact);
    const label = [createElement("bdi", {}, contact.name), notice ? ` (${notice.title})` : ""];
    const button = createElement("button", { type: "submit", ...(notice && { disabled: "" }) }, ...label);
    namesById.set(contact.id, contact.name);
    button.addEventListener("click", () => onChange(contact.id, true));
    return button;
  });
  getElement("recipient-matches").replaceChildren(...buttons);
  enableMatches();
  setText("recipient-hint", query && contacts.length === 0 ? "No further contact has this name." : "");
}

/**
 * @param {() => number[]} listRecipientIds
 * @param {RecipientListener} onChange
 */
export function listenToRecipients(listRecipientIds, onChange) {
  const showMatches = () =>
    renderMatches([getOwnId(), ...listRecipientIds()], onChange).catch((error) =>
      setText("recipient-hint", error.message),
    );
  getElement("further-recipients").addEventListener("click", ({ target }) => {
    const button = findButton(target);
    if (!button) return;
    getElement("text").focus();
    onChange(Number(button.value), false);
  });
  search.addEventListener("input", showMatches);
  getElement("add-recipient").addEventListener("click", async () => {
    search.value = "";
    await showMatches();
    await showDialog("recipients");
    getElement("text").focus();
  });
}
