// The list of conversations, which shows the matching contacts during a search.

import { searchContacts } from "./api.js";
import { describeTrust, findNotice } from "./contact.js";
import { createElement, createTime, formatCount, getElement, getTypedElement, setText, updateChildren } from "./dom.js";

/** @typedef {import("./api.js").Conversation} Conversation */

const SEARCH_LIMIT = 30;

const search = getTypedElement("search", HTMLInputElement);

/**
 * @param {Conversation[]} conversations
 * @param {number | undefined} openId
 */
export async function renderList(conversations, openId) {
  const query = search.value.trim();
  const contacts = query ? await searchContacts(query, SEARCH_LIMIT) : conversations.map(({ contact }) => contact);
  if (query !== search.value.trim()) return;
  const conversationsById = new Map(conversations.map((conversation) => [conversation.contact.id, conversation]));
  const entries = contacts.map((contact) => createEntry(contact, conversationsById.get(contact.id), openId));
  updateChildren(getElement("entries"), entries);
  setText("list-hint", describeList(query, contacts.length));
}

/**
 * @param {string} query
 * @param {number} entryCount
 */
function describeList(query, entryCount) {
  if (!query) return entryCount === 0 ? "No conversations yet. Find a contact to start one." : "";
  if (entryCount === SEARCH_LIMIT) return "Type more of the name to see other contacts.";
  return entryCount === 0 ? "No contact has this name." : `${formatCount(entryCount, "contact")} found`;
}

/**
 * @param {import("./api.js").Contact} contact
 * @param {Conversation | undefined} conversation
 * @param {number | undefined} openId
 */
function createEntry(contact, conversation, openId) {
  const notice = findNotice(contact);
  const preview = notice?.title ?? conversation?.preview ?? describeTrust(contact);
  const button = createElement(
    "button",
    {
      id: `open-${contact.id}`,
      type: "button",
      class: "entry",
      value: String(contact.id),
      "aria-current": String(contact.id === openId),
    },
    createElement("span", { class: "avatar", "aria-hidden": "true" }, [...contact.name][0]?.toUpperCase() ?? ""),
    createElement("span", { class: "name", dir: "auto" }, contact.name),
  );
  if (conversation?.unread_count) {
    const label = createElement("span", { class: "visually-hidden" }, " unread");
    button.append(createElement("span", { class: "badge" }, String(conversation.unread_count), label));
  }
  button.append(createElement("span", { class: notice ? "preview warning" : "preview", dir: "auto" }, preview));
  if (conversation) button.append(createTime(conversation.last_unix_millis, "short"));
  return createElement("li", { id: `entry-${contact.id}` }, button);
}

/**
 * @param {() => void} onSearch
 * @param {(id: number) => void} onSelect
 */
export function listenToList(onSearch, onSelect) {
  const entries = getElement("entries");
  search.addEventListener("input", onSearch);
  getElement("search-form").addEventListener("submit", (event) => {
    event.preventDefault();
    entries.querySelector("button")?.focus();
  });
  entries.addEventListener("click", ({ target }) => {
    const button = target instanceof Element ? target.closest("button") : null;
    if (!button) return;
    search.value = "";
    onSelect(Number(button.value));
  });
}

/** @param {number} id The contact whose entry gets the focus, if it is listed. */
export function focusEntry(id) {
  (document.getElementById(`open-${id}`) ?? search).focus();
}
