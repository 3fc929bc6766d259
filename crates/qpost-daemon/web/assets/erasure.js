// The deletion of one message, and the time after which a conversation's messages disappear.

import * as api from "./api.js";
import { describeDeletion } from "./cancellation.js";
import {
  confirmAction,
  createElement,
  findButton,
  formatDuration,
  formatNames,
  formatSeconds,
  getElement,
  getTypedElement,
  selectSeconds,
  setText,
  showDialog,
} from "./dom.js";
import { ApiError } from "./session.js";

const NOT_FOUND_STATUS = 404;

const lifetimeSelect = getTypedElement("lifetime", HTMLSelectElement);

/**
 * Returns the line above a message that has changed its conversation's setting. No text of a peer can imitate it.
 * @param {api.Message} message
 */
export function createTimerChange(message) {
  const { timer } = message;
  if (!timer?.is_change) return [];
  const seconds = timer.lifetime_seconds;
  const text = seconds ? `now disappear after ${formatSeconds(seconds)}` : "no longer disappear";
  if (message.direction === "outgoing") return [createElement("p", { class: "gap" }, `Messages ${text}`)];
  const author = "author" in message ? "The owner" : "This contact";
  return [createElement("p", { class: "gap" }, `${author}'s change: messages ${text}`)];
}

/**
 * Returns the nodes that follow a message's time and state.
 * @param {api.Message} message
 */
export function createErasureDetails(message) {
  const route = message.direction === "outgoing" ? `outbox/${message.id}` : `inbox/${message.index}`;
  const attributes = { id: `delete-${message.position}`, type: "button", class: "link", "data-deleted-route": route };
  const nodes = [" · ", createElement("button", { ...attributes, "aria-label": "Delete message" }, "Delete")];
  const { lifetime_seconds: seconds, expiry_unix_millis: expiry } = message.timer ?? {};
  if (!seconds) return nodes;
  const start = message.direction === "outgoing" ? "delivery" : message.file ? "opening" : "reading";
  const time = expiry
    ? `in ${formatDuration(Math.max(expiry - Date.now(), 0))}`
    : `${formatSeconds(seconds)} after ${start}`;
  return [` · Disappears ${time}`, ...nodes];
}

/** @param {number | null} seconds */
export function renderLifetime(seconds) {
  setText("contact-lifetime", seconds ? `Messages disappear after ${formatSeconds(seconds)}` : "");
}

/** @param {api.Contact} contact */
export async function chooseLifetime({ id, group }) {
  const groupScope =
    "Only you, the owner, can change this. A member's device can still decrypt the group's encrypted mail that servers keep.";
  setText("lifetime-scope", group ? groupScope : "Either of you can change this, and the other is told.");
  selectSeconds(lifetimeSelect, await api.getLifetime(id));
  if (!(await showDialog("disappearing"))) return;
  const newSeconds = Number(lifetimeSelect.value) || null;
  // The contact can have changed it while the dialog was open.
  if (newSeconds !== (await api.getLifetime(id))) await api.setLifetime(id, newSeconds);
}

/**
 * Asks the user if a copy for one of `ids` would outlast another, or a source that disappears after `sourceSeconds`.
 * Returns undefined if the user declines.
 * @param {number[]} ids
 * @param {number | null} [sourceSeconds]
 * @returns {Promise<api.SendOptions | undefined>}
 */
export async function confirmLifetimes(ids, sourceSeconds) {
  if (ids.length === 1 && !sourceSeconds) return {};
  const lifetimes = (await Promise.all(ids.map(api.getLifetime))).map((seconds) => seconds ?? Infinity);
  const minSeconds = Math.min(...lifetimes, sourceSeconds ?? Infinity);
  const contacts = await api.listContacts(ids.filter((_, index) => lifetimes[index] !== minSeconds));
  if (contacts.length === 0) return {};
  const names = formatNames(contacts.map(({ name }) => name));
  const text = `This message disappears after ${formatSeconds(minSeconds)}, but its copy for ${names} stays longer or for good, at both ends.`;
  const isConfirmed = await confirmAction("Send a copy that stays longer?", text, "Send anyway");
  return isConfirmed ? { allow_longer_lifetime: true } : undefined;
}

/** @param {string} route */
async function deleteMessage(route) {
  getElement("message-deletion-sent").hidden = !route.startsWith("outbox");
  if (!(await showDialog("message-deletion"))) return;
  try {
    setText("action-error", describeDeletion(await api.deleteMessage(route)));
  } catch (error) {
    // It has disappeared, or another tab has deleted it, while the dialog was open.
    if (!(error instanceof ApiError && error.status === NOT_FOUND_STATUS)) throw error;
  }
}

/** @param {(action: () => unknown) => unknown} runAction */
export function listenToDeletions(runAction) {
  getElement("messages").addEventListener("click", ({ target }) => {
    const route = findButton(target)?.dataset.deletedRoute;
    if (route) runAction(() => deleteMessage(route));
  });
}
