// The further recipients of the message in the editor, and the dialog that adds one.

import { searchContacts } from "./api.js";
import { findNotice } from "./contact.js";
import { createElement, getElement, getTypedElement, setText, showDialog } from "./dom.js";

const SEARCH_LIMIT = 6;

const search = getTypedElement("recipient-search", HTMLInputElement);

/** @type {Map<number, string>} */
const namesById = new Map();

export const listFurtherRecipients = () => [...namesById.keys()];

export function clearFurtherRecipients() {
  namesById.clear();
  getElement("further-recipients").replaceChildren();
}

/**
 * @param {import("./api.js").Contact} contact
 * @param {() => void} onChange
 */
function addRecipient({ id, name }, onChange) {
  if (namesById.has(id)) return;
  namesById.set(id, name);
  const label = ["Also to ", createElement("bdi", {}, name), " ×"];
  const button = createElement("button", { type: "button", title: "Remove this recipient" }, ...label);
  button.addEventListener("click", () => {
    namesById.delete(id);
    button.remove();
    getElement("text").focus();
    onChange();
  });
  getElement("further-recipients").append(button);
  onChange();
}

/** @param {() => void} onChange */
async function renderMatches(onChange) {
  const query = search.value.trim();
  const contacts = query ? await searchContacts(query, SEARCH_LIMIT) : [];
  if (query !== search.value.trim()) return;
  const buttons = contacts.map((contact) => {
    const notice = findNotice(contact);
    const label = [createElement("bdi", {}, contact.name), notice ? ` (${notice.title})` : ""];
    const button = createElement("button", { type: "submit", ...(notice && { disabled: "" }) }, ...label);
    button.addEventListener("click", () => addRecipient(contact, onChange));
    return button;
  });
  getElement("recipient-matches").replaceChildren(...buttons);
  setText("recipient-hint", query && contacts.length === 0 ? "No contact has this name." : "");
}

/** @param {() => void} onChange */
export function listenToRecipients(onChange) {
  const showMatches = () => renderMatches(onChange).catch((error) => setText("recipient-hint", error.message));
  search.addEventListener("input", showMatches);
  search.addEventListener("keydown", (event) => {
    if (event.key !== "Enter") return;
    // The form's default action would add the first match unseen.
    event.preventDefault();
    getElement("recipient-matches").querySelector("button")?.focus();
  });
  getElement("add-recipient").addEventListener("click", async () => {
    search.value = "";
    await showMatches();
    await showDialog("recipients");
    getElement("text").focus();
  });
}
