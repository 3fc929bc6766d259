// The dialog that forwards a received message to a group or a contact.

import { searchContacts } from "./api.js";
import { findNotice } from "./contact.js";
import {
  bindSearchResults,
  createElement,
  findButton,
  getElement,
  getTypedElement,
  matchesQuery,
  setText,
  showDialog,
} from "./dom.js";
import { confirmLifetimes } from "./erasure.js";
import { describeGroup, listGroups } from "./groups.js";
import { sendRequest } from "./session.js";

const SEARCH_LIMIT = 5;
const EXCERPT_LENGTH = 200;

const dialog = getTypedElement("forwarding", HTMLDialogElement);
const search = getTypedElement("forward-search", HTMLInputElement);
const matches = getElement("forward-matches");
const confirmButton = getTypedElement("confirm-forwarding", HTMLButtonElement);
const enableMatches = bindSearchResults(search, matches);

let forwardedIndex = 0;

/** @param {(index: number) => unknown} findMessage The dialog closes once its message has disappeared or is deleted. */
export function closeStaleForwarding(findMessage) {
  if (dialog.open && !findMessage(forwardedIndex)) dialog.close("");
}

/** @param {HTMLButtonElement | null} match The entry of the recipient. Without one, nothing can be forwarded. */
function selectRecipient(match) {
  for (const button of matches.children) button.ariaPressed = String(button === match);
  [confirmButton.disabled, confirmButton.value] = [!match, match?.value ?? ""];
  setText("confirm-forwarding", match ? `Forward to ${match.name}` : "Choose a recipient");
}

/** It offers no announcement, which would publish another person's text. */
async function renderMatches() {
  selectRecipient(null);
  const query = search.value.trim();
  const [groups, contacts] = await Promise.all([listGroups(), query ? searchContacts(query, SEARCH_LIMIT) : []]);
  if (query !== search.value.trim()) return;
  const targets = [
    ...contacts.filter((contact) => !findNotice(contact)).map((contact) => ({ ...contact, details: "" })),
    ...groups
      .filter((group) => group.can_write && group.owner !== null && matchesQuery(group.name, query))
      .map((group) => ({ ...group, details: describeGroup(group) })),
  ];
  const buttons = targets.map(({ id, name, details }) =>
    createElement(
      "button",
      { type: "button", name, value: String(id) },
      createElement("bdi", {}, name),
      createElement("small", {}, details),
    ),
  );
  matches.replaceChildren(...buttons);
  selectRecipient(null);
  enableMatches();
  setText("forward-hint", query && targets.length === 0 ? "No group or contact has this name." : "");
}

/**
 * Lets the user forward `message`, and returns the identifier of the recipient, if there is one.
 * @param {import("./api.js").Message & import("./api.js").Incoming} message
 */
export async function forwardMessage({ index, text, file, timer }) {
  const namesSender = getTypedElement("forward-origin", HTMLInputElement);
  [search.value, namesSender.checked] = ["", true];
  await renderMatches();
  setText("forward-excerpt", text.slice(0, EXCERPT_LENGTH));
  getElement("forward-file").hidden = !file;
  forwardedIndex = index;
  const choice = await showDialog("forwarding");
  // A later call shows the dialog.
  if (dialog.open) return undefined;
  matches.replaceChildren();
  setText("forward-excerpt", "");
  const options = choice && (await confirmLifetimes([Number(choice)], timer?.lifetime_seconds));
  if (!options) return undefined;
  await sendRequest("POST", `inbox/${index}/forward`, {
    ...options,
    to_id: Number(choice),
    is_anonymous: !namesSender.checked,
  });
  return Number(choice);
}

search.addEventListener("input", () => renderMatches().catch((error) => setText("forward-hint", error.message)));
matches.addEventListener("click", ({ target }) => selectRecipient(findButton(target)));
