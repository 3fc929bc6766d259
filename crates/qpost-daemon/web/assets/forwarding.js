// The dialog that forwards a received message to a group or a contact.

import { searchContacts } from "./api.js";
import { findNotice } from "./contact.js";
import { bindSearchResults, createElement, getElement, getTypedElement, setText, showDialog } from "./dom.js";
import { describeGroup, listGroups } from "./groups.js";
import { sendRequest } from "./session.js";

const SEARCH_LIMIT = 5;

const search = getTypedElement("forward-search", HTMLInputElement);
const enableMatches = bindSearchResults(search, getElement("forward-matches"));

/** It offers no announcement, which would publish another person's text with one click. */
async function renderMatches() {
  const query = search.value.trim();
  const [groups, contacts] = await Promise.all([listGroups(), query ? searchContacts(query, SEARCH_LIMIT) : []]);
  if (query !== search.value.trim()) return;
  const targets = [
    ...groups
      .filter((group) => group.can_write && group.owner !== null)
      .filter((group) => group.name.toLowerCase().includes(query.toLowerCase()))
      .map((group) => ({ ...group, details: describeGroup(group) })),
    ...contacts.filter((contact) => !findNotice(contact)).map((contact) => ({ ...contact, details: "" })),
  ];
  const buttons = targets.map(({ id, name, details }) =>
    createElement(
      "button",
      { type: "submit", value: String(id) },
      createElement("bdi", {}, name),
      createElement("small", {}, details),
    ),
  );
  getElement("forward-matches").replaceChildren(...buttons);
  enableMatches();
  setText("forward-hint", query && targets.length === 0 ? "No group or contact has this name." : "");
}

/**
 * Lets the user forward the inbox message with `index`, and returns the identifier of the recipient, if there is one.
 * @param {number} index
 */
export async function forwardMessage(index) {
  const namesSender = getTypedElement("forward-origin", HTMLInputElement);
  [search.value, namesSender.checked] = ["", true];
  await renderMatches();
  const choice = await showDialog("forwarding");
  getElement("forward-matches").replaceChildren();
  if (!choice) return undefined;
  await sendRequest("POST", `inbox/${index}/forward`, { to_id: Number(choice), is_anonymous: !namesSender.checked });
  return Number(choice);
}

search.addEventListener("input", () => renderMatches().catch((error) => setText("forward-hint", error.message)));
