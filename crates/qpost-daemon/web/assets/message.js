// One message of a conversation.

import { isUnsent } from "./api.js";
import { findNotice } from "./contact.js";
import { createElement, createTime, formatCount, markRange } from "./dom.js";
import { createErasureDetails, createTimerChange } from "./erasure.js";
import { createFile } from "./files.js";
import { createTimerAttribute, wrapTimedCaption } from "./timers.js";

/** @typedef {import("./api.js").Copy} Copy */

/** The recipients in one state that a message names. */
const MAX_LISTED_NAMES = 12;

/**
 * A text to several people has the first of these states that one of its copies has.
 * @type {Record<import("./api.js").MessageState | "partial" | "interrupted" | "held" | "unreleased" | "unconfirmed" | "refused", [label: string, explanation: string]>}
 */
const STATES = {
  queued: ["Queued", "Only on this device. Stay online until it is delivered."],
  resending: ["Resending", "It must be sent again. Stay online until it is delivered."],
  partial: ["Partly sent", "Its caption and its file's name have left. Stay online until the file is delivered."],
  unreleased: [
    "Held, may have arrived before",
    "It leaves only if you send it. An earlier attempt may have been read.",
  ],
  interrupted: [
    "Held, partly sent",
    "Its caption and its file's name left before the recipient was revoked or blocked.",
  ],
  held: ["Held, not sent", "The recipient is revoked or blocked."],
  saved: ["Saved", "Some servers have it. Stay online until it is delivered."],
  refused: [
    "Deleted or lost by the recipient",
    "The recipient deleted the file before it was complete, or their device lost it. It is not sent again.",
  ],
  expired: ["Expired, never confirmed", "It is not sent again. Send it anew if it still matters."],
  unconfirmed: ["Delivered, never confirmed", "It may have expired unread. It is resent until it is confirmed."],
  delivered: ["Delivered", "The recipient's device, or those of a group's members, can fetch it."],
  read: ["On their device", "The recipient's device has fetched it. You are not told whether anybody has opened it."],
};

/**
 * @param {Copy} copy
 * @param {boolean} hasFile
 */
function getShownState(copy, hasFile) {
  if (hasFile && copy.state === "expired") return "refused";
  if (copy.needs_release) return "unreleased";
  if (isUnsent(copy) && copy.is_caption_saved) return copy.is_held ? "interrupted" : "partial";
  if (copy.is_held) return "held";
  return copy.is_receipt_overdue && copy.state === "delivered" ? "unconfirmed" : copy.state;
}

/**
 * Returns the distinct names of the recipients of `copies`, or the first `limit` and the number of the others.
 * @param {Copy[]} copies
 */
export function createNameList(copies, limit = copies.length) {
  const names = [...new Set(copies.map((copy) => copy.to))];
  const nodes = names.slice(0, limit).flatMap((name) => [", ", createElement("bdi", {}, name)]);
  const otherNames = names.slice(limit);
  if (otherNames.length > 0)
    nodes.push(createElement("span", { title: otherNames.join("\n") }, ` and ${otherNames.length} more`));
  return nodes.slice(1);
}

/**
 * @param {Copy[]} copies
 * @param {boolean} hasFile
 */
function groupByState(copies, hasFile) {
  return Object.entries(STATES)
    .map(([state, [label, title]]) => ({
      state,
      label,
      title,
      copies: copies.filter((copy) => getShownState(copy, hasFile) === state),
    }))
    .filter((group) => group.copies.length > 0);
}

/**
 * @param {import("./api.js").Message & import("./api.js").Outgoing} message
 * @param {Copy[]} copies All copies of its text, including itself.
 */
function createProgress({ id, is_held, is_awaiting_receipts, part_count, saved_part_count, file }, copies) {
  const nodes = groupByState(copies, Boolean(file))
    .slice(0, 1)
    .map(({ state, label, title }) => createElement("span", { class: "state", "data-state": state, title }, label));
  if (!copies.some(isUnsent)) return nodes;
  const hasProgress = part_count > 1 && !is_held && copies.length === 1;
  let progress = hasProgress ? ` · ${saved_part_count} of ${part_count} parts saved` : "";
  if (is_awaiting_receipts && !is_held) progress = " · waits until the recipient confirms earlier files";
  const attributes = { id: `cancel-${id}`, type: "button", class: "link", value: String(id) };
  return [...nodes, `${progress} · `, createElement("button", attributes, "Cancel sending")];
}

/**
 * @param {import("./api.js").Message} message
 * @param {import("./api.js").Contact} peer
 * @param {string} [marker] The text of a line above the message.
 * @param {import("./api.js").Range | null} [matchRange]
 */
export function createMessage(message, peer, marker, matchRange) {
  const isSent = message.direction === "outgoing";
  const item = createElement("li", {
    id: `message-${message.position}`,
    class: `message ${isSent ? "sent" : "received"}`,
  });
  if (marker) item.append(createElement("p", { class: "marker" }, marker));
  const details = createElement("p", { class: "details" });
  const copies = isSent ? [{ ...message, to: peer.name }, ...(message.copies ?? [])] : [];
  if (isSent) {
    details.append(createTime(message.unix_millis, "full"), " · ", ...createProgress(message, copies));
    const release = { id: `release-${message.id}`, type: "button", class: "link", value: String(message.id) };
    if (message.needs_release && !findNotice(peer)) details.append(" · ", createElement("button", release, "Send now"));
  } else {
    if (message.missing_count > 0) {
      item.append(
        createElement("p", { class: "gap" }, `${formatCount(message.missing_count, "earlier message")} unavailable`),
      );
    }
    details.append(createTime(message.sent_unix_millis, "full"));
    if (message.is_sender_revoked) details.append(" · ", createElement("span", { class: "error" }, "Sender revoked"));
    if (message.author?.is_key_changed) details.append(" · ", createElement("span", { class: "error" }, "Key changed"));
    const forwarding = { id: `forward-${message.index}`, type: "button", class: "link", value: String(message.index) };
    if (message.text) details.append(" · ", createElement("button", forwarding, "Forward"));
    if (message.author) item.append(createElement("bdi", { class: "author" }, message.author.name));
  }
  details.append(...createErasureDetails(message));
  item.append(
    ...createTimerChange(message),
    createElement("span", { class: "visually-hidden" }, isSent ? "Sent:" : "Received:"),
    createElement(
      "p",
      { class: "text", dir: "auto", ...createTimerAttribute(message, "text") },
      ...createFile(message, peer.is_revoked),
      ...wrapTimedCaption(message, matchRange ? markRange(message.text, matchRange) : [message.text]),
    ),
    details,
  );
  for (const group of copies.length > 1 ? groupByState(copies, Boolean(message.file)) : []) {
    const names = createNameList(group.copies, MAX_LISTED_NAMES);
    item.append(createElement("p", { class: "details copies" }, `${group.label}: `, ...names));
  }
  return item;
}
