// One message of a conversation.

import { createElement, createTime, formatCount } from "./dom.js";

/** @type {Record<import("./api.js").MessageState | "held" | "unconfirmed", [label: string, explanation: string]>} */
const STATES = {
  queued: ["Queued", "Only on this device. Stay online until it is delivered."],
  resending: ["Resending", "It must be sent again. Stay online until it is delivered."],
  held: ["Held, not sent", "The recipient is revoked or blocked."],
  saved: ["Saved", "Some servers have it. Stay online until it is delivered."],
  delivered: ["Delivered", "It is in the recipient's mailbox."],
  unconfirmed: ["Delivered, never confirmed", "It may have expired unread. It is resent until it is confirmed."],
  read: ["On their device", "The recipient's device has fetched it. You are not told whether anybody has opened it."],
  expired: ["Expired, never confirmed", "It is not sent again. Send it anew if it still matters."],
};

/** @param {import("./api.js").Outgoing} message */
function createProgress({ id, state, is_held, is_receipt_overdue, part_count, saved_part_count }) {
  const shownState = (is_held && "held") || (is_receipt_overdue && state === "delivered" && "unconfirmed") || state;
  const [label, title] = STATES[shownState];
  const nodes = [createElement("span", { class: "state", "data-state": shownState, title }, label)];
  if (state !== "queued" && state !== "resending") return nodes;
  const progress = part_count > 1 && !is_held ? ` · ${saved_part_count} of ${part_count} parts saved` : "";
  const attributes = { id: `cancel-${id}`, type: "button", class: "link", value: String(id) };
  return [...nodes, `${progress} · `, createElement("button", attributes, "Cancel sending")];
}

/**
 * @param {import("./api.js").Message} message
 * @param {string} [marker] The text of a line above the message.
 */
export function createMessage(message, marker) {
  const isSent = message.direction === "outgoing";
  const item = createElement("li", {
    id: `message-${message.position}`,
    class: `message ${isSent ? "sent" : "received"}`,
  });
  if (marker) item.append(createElement("p", { class: "marker" }, marker));
  const details = createElement("p", { class: "details" });
  if (isSent) {
    details.append(createTime(message.unix_millis, "full"), " · ", ...createProgress(message));
  } else {
    if (message.missing_count > 0) {
      item.append(
        createElement("p", { class: "gap" }, `${formatCount(message.missing_count, "earlier message")} unavailable`),
      );
    }
    details.append(createTime(message.sent_unix_millis, "full"));
    if (message.is_sender_revoked) details.append(" · ", createElement("span", { class: "error" }, "Sender revoked"));
  }
  item.append(
    createElement("span", { class: "visually-hidden" }, isSent ? "Sent:" : "Received:"),
    createElement("p", { class: "text", dir: "auto" }, message.text),
    details,
  );
  return item;
}
