// The open conversation.

import { listMessages } from "./api.js";
import { describeTrust, findNotice } from "./contact.js";
import { createElement, createTime, formatCount, getElement, setText, updateChildren } from "./dom.js";

/** @typedef {import("./api.js").Message} Message */

const PAGE_LENGTH = 50;
/** The distance from the end, in pixels, within which the view follows new messages. */
const FOLLOW_DISTANCE = 48;

/** @type {Record<import("./api.js").MessageState, [label: string, explanation: string]>} */
const STATES = {
  queued: ["Queued", "Only on this device. Stay online until it is saved."],
  resending: ["Resending", "An attempt failed. Stay online until it is saved."],
  saved: ["Saved", "The servers have it. You may go offline."],
  delivered: ["Delivered", "It is in the recipient's mailbox."],
  read: ["Read", "The recipient's device has fetched it."],
  expired: ["Expired", "The recipient never confirmed it. It is not sent again."],
};

const history = getElement("history");

export class Thread {
  /** @type {Message[]} */
  messages = [];
  #limit = PAGE_LENGTH;

  /** @param {import("./api.js").Contact} contact */
  constructor(contact) {
    this.contact = contact;
  }

  /** Returns the position after the latest message that is shown. */
  getEndPosition() {
    return (this.messages.at(-1)?.position ?? -1) + 1;
  }

  addPage() {
    this.#limit += PAGE_LENGTH;
  }

  /** Loads the messages that are shown, for their states, and all later ones. */
  async loadMessages() {
    const messages = await listMessages(this.contact.id, this.#limit);
    const omittedCount = (messages[0]?.position ?? 0) - (this.messages[0]?.position ?? Number.POSITIVE_INFINITY);
    if (omittedCount > 0) {
      this.#limit += omittedCount;
      await this.loadMessages();
    } else {
      this.messages = messages;
    }
  }

  renderView() {
    const wasAtEnd = isAtEnd();
    const anchor = getElement("messages").firstElementChild;
    const anchorTop = anchor?.getBoundingClientRect().top ?? 0;
    renderContact(this.contact);
    getElement("load-earlier").hidden = !this.messages[0]?.position;
    getElement("no-messages").hidden = this.messages.length > 0;
    updateChildren(getElement("messages"), this.messages.map(createMessage));
    if (wasAtEnd) scrollToEnd();
    else if (anchor?.isConnected) history.scrollTop += anchor.getBoundingClientRect().top - anchorTop;
  }
}

export function isAtEnd() {
  return history.scrollHeight - history.scrollTop - history.clientHeight < FOLLOW_DISTANCE;
}

export function scrollToEnd() {
  history.scrollTop = history.scrollHeight;
}

/** @param {import("./api.js").Contact} contact */
function renderContact(contact) {
  const notice = findNotice(contact);
  setText("contact-name", contact.name);
  setText("contact-trust", describeTrust(contact));
  getElement("contact-trust").dataset.trust = notice ? "" : contact.trust;
  getElement("composer").hidden = Boolean(notice);
  getElement("notice").hidden = !notice;
  setText("notice-title", notice?.title ?? "");
  setText("notice-text", notice?.text ?? "");
  setText("notice-action", notice?.action ?? "");
  getElement("notice-action").hidden = !notice?.action;
}

/** @param {Message} message */
function createMessage(message) {
  const isSent = message.direction === "outgoing";
  const item = createElement("li", {
    id: `message-${message.position}`,
    class: `message ${isSent ? "sent" : "received"}`,
  });
  const details = createElement("p", { class: "details" });
  if (isSent) {
    const [label, title] = STATES[message.state];
    const state = createElement("span", { class: "state", "data-state": message.state, title }, label);
    details.append(createTime(message.unix_millis, "full"), " · ", state);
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
