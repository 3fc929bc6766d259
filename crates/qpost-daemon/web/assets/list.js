// The list of conversations, which shows the matching contacts and messages during a search.

import { searchContacts, searchMessages } from "./api.js";
import { describeTrust, findNotice } from "./contact.js";
import {
  bindSearchResults,
  createElement,
  createTime,
  findButton,
  formatCount,
  getElement,
  getTypedElement,
  markRange,
  matchesQuery,
  setText,
  updateChildren,
} from "./dom.js";

/** @typedef {import("./api.js").Conversation} Conversation */

const SEARCH_LIMIT = 30;
/** The conversations that are listed although they have nothing unread. */
const LIST_LIMIT = 200;
const EXCERPT_LENGTH = 100;
/** The characters of an excerpt before the match. */
const EXCERPT_OFFSET = 12;

const search = getTypedElement("search", HTMLInputElement);
const enableEntries = bindSearchResults(search, getElement("entries"));

/**
 * @param {Conversation[]} conversations
 * @param {import("./api.js").Contact[]} unreadableSenders
 * @param {import("./api.js").Contact[]} groups
 * @param {Set<number>} heldIds The conversations with a message that waits for its release.
 * @param {number | undefined} openId
 */
export async function renderList(conversations, unreadableSenders, groups, heldIds, openId) {
  const query = search.value.trim();
  const [found, results] = query
    ? await Promise.all([searchContacts(query, SEARCH_LIMIT), searchMessages(query, SEARCH_LIMIT)])
    : [selectContacts(conversations, unreadableSenders, heldIds), []];
  if (query !== search.value.trim()) return;
  const matches = groups.filter(
    ({ id, name }) => matchesQuery(name, query) && found.every((contact) => contact.id !== id),
  );
  // A group without a message is first, since it is new or waits for the user's decision. In a search, Enter selects
  // the first entry, so a person precedes every larger audience.
  const contacts = query ? [...found, ...matches] : [...matches.filter(isListedWithoutMessage), ...found];
  const conversationsById = new Map(conversations.map((conversation) => [conversation.contact.id, conversation]));
  const entries = contacts.map((contact) =>
    createEntry(contact, conversationsById.get(contact.id), heldIds.has(contact.id), openId),
  );
  const heading = results.length > 0 ? [createElement("li", { id: "results-heading" }, "Messages")] : [];
  updateChildren(getElement("entries"), [...entries, ...heading, ...results.map(createResult)]);
  const hint = query
    ? describeSearch(contacts.length, results.length)
    : describeList(contacts.length, conversations.length);
  setText("list-hint", hint);
  enableEntries();
}

/** @param {import("./api.js").Contact} contact A former group leaves the list together with its conversation. */
const isListedWithoutMessage = ({ group }) =>
  group?.membership === "joined" || group?.membership === "invited" || Boolean(group?.loss_unix_millis);

/**
 * Returns the contacts of the unread, the held and the latest conversations. Blocked ones are last.
 * @param {Conversation[]} conversations
 * @param {import("./api.js").Contact[]} unreadableSenders
 * @param {Set<number>} heldIds
 */
function selectContacts(conversations, unreadableSenders, heldIds) {
  const contacts = conversations
    .toSorted((left, right) => Number(left.contact.is_blocked) - Number(right.contact.is_blocked))
    .filter(
      (conversation, index) =>
        index < LIST_LIMIT || conversation.unread_count > 0 || heldIds.has(conversation.contact.id),
    )
    .map(({ contact }) => contact);
  return [...new Map([...unreadableSenders, ...contacts].map((contact) => [contact.id, contact])).values()];
}

/**
 * @param {number} listedCount
 * @param {number} totalCount
 */
function describeList(listedCount, totalCount) {
  if (listedCount < totalCount) return `Search to find ${formatCount(totalCount - listedCount, "older conversation")}.`;
  return listedCount === 0 ? "No conversations yet. Find a contact to start one." : "";
}

/**
 * @param {number} contactCount
 * @param {number} messageCount
 */
function describeSearch(contactCount, messageCount) {
  if (Math.max(contactCount, messageCount) === SEARCH_LIMIT) return "Type more to see other matches.";
  return `${formatCount(contactCount, "contact")} and ${formatCount(messageCount, "message")} found`;
}

/** @param {import("./api.js").SearchResult} result */
function createResult(result) {
  const { peer_id: id, position, text } = result;
  const range = result.match_range ?? { start: 0, end: 0 };
  const start = Math.max(range.start - EXCERPT_OFFSET, 0);
  const isSent = result.direction === "outgoing";
  const author = !isSent && result.author ? [createElement("bdi", {}, result.author.name), " in "] : [];
  const button = createElement(
    "button",
    {
      id: `open-${id}-${position}`,
      type: "button",
      class: "entry result",
      value: String(id),
      "data-match": JSON.stringify({ position, match_range: result.match_range }),
    },
    createElement(
      "span",
      { class: "name" },
      isSent ? "To " : "From ",
      ...author,
      createElement("bdi", {}, result.name),
    ),
    createElement(
      "span",
      { class: "preview", dir: "auto" },
      start > 0 ? "…" : "",
      !text && result.file ? result.file.name : "",
      ...markRange(text, range, start, start + EXCERPT_LENGTH),
    ),
    createTime(isSent ? result.unix_millis : result.sent_unix_millis, "short"),
  );
  return createElement("li", { id: `result-${id}-${position}` }, button);
}

/**
 * @param {import("./api.js").Contact} contact
 * @param {Conversation | undefined} conversation
 * @param {boolean} hasHeldMessage
 * @param {number | undefined} openId
 */
function createEntry(contact, conversation, hasHeldMessage, openId) {
  const notice = findNotice(contact);
  const failureText = contact.undecryptable_mail ? "Some mail could not be read" : undefined;
  const waitingText = contact.withheld_message_count > 0 ? "New mail waits for an earlier message" : failureText;
  const warning =
    (notice?.isNormal ? undefined : notice?.title) ??
    (hasHeldMessage ? "A held message waits for you" : undefined) ??
    (contact.has_unreadable_mail ? "Accept to read new mail" : waitingText);
  const draftPrefix = conversation?.has_draft ? "Draft: " : "";
  const preview = warning ?? draftPrefix + (conversation?.preview ?? describeTrust(contact));
  const button = createElement(
    "button",
    {
      id: `open-${contact.id}`,
      type: "button",
      class: "entry",
      value: String(contact.id),
      "aria-current": String(contact.id === openId),
    },
    createElement(
      "span",
      { class: contact.group ? "avatar group" : "avatar", "aria-hidden": "true" },
      [...contact.name][0]?.toUpperCase() ?? "",
    ),
    createElement("span", { class: "name", dir: "auto" }, contact.name),
  );
  if (contact.group?.owner) button.append(createElement("span", { class: "visually-hidden" }, " group"));
  if (conversation?.unread_count && !contact.is_blocked) {
    const label = createElement("span", { class: "visually-hidden" }, " unread");
    button.append(createElement("span", { class: "badge" }, String(conversation.unread_count), label));
  }
  button.append(createElement("span", { class: warning ? "preview warning" : "preview", dir: "auto" }, preview));
  if (conversation) button.append(createTime(conversation.last_unix_millis, "short"));
  return createElement("li", { id: `entry-${contact.id}` }, button);
}

/**
 * @param {() => void} onSearch
 * @param {(id: number, match?: import("./api.js").Match) => void} onSelect
 */
export function listenToList(onSearch, onSelect) {
  const entries = getElement("entries");
  search.addEventListener("input", onSearch);
  getElement("search-form").addEventListener("submit", (event) => event.preventDefault());
  entries.addEventListener("click", ({ target }) => {
    const button = findButton(target);
    if (!button) return;
    search.value = "";
    onSelect(Number(button.value), button.dataset.match ? JSON.parse(button.dataset.match) : undefined);
  });
}

/** @param {number} id The contact whose entry gets the focus, if it is listed. */
export function focusEntry(id) {
  (document.getElementById(`open-${id}`) ?? search).focus();
}
