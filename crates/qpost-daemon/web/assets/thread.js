// The open conversation: the messages that are loaded, and those that the user has seen.

import { listHeldMessages, listMessages } from "./api.js";
import { renderUndecryptableMail } from "./backups.js";
import { setRecipientAllowed, setRecipientPublic } from "./composer.js";
import { describeTrust, findNotice } from "./contact.js";
import { formatCount, getElement, setText, updateChildren } from "./dom.js";
import { renderGroup } from "./groups.js";
import { createMessage } from "./message.js";
import { isConversationVisible } from "./presence.js";

/** @typedef {import("./api.js").Message} Message */

const PAGE_LENGTH = 50;
/** The messages that are loaded before the one at which a conversation opens. */
const CONTEXT_LENGTH = 5;
/** The distance from the end, in pixels, within which the view follows new messages. */
const FOLLOW_DISTANCE = 48;

const history = getElement("history");

// The end stays visible when the editor grows.
let historyHeight = 0;
new ResizeObserver(() => {
  const wasAtEnd = historyHeight > 0 && history.scrollHeight - history.scrollTop - historyHeight < 1;
  if (wasAtEnd && getElement("unread").hidden) history.scrollTop = history.scrollHeight;
  historyHeight = history.clientHeight;
}).observe(history);

export class Thread {
  /** @type {Message[]} */
  #messages = [];
  #limit = PAGE_LENGTH;
  #hasEarlierMessages = false;
  /** The position after the last message to load. */
  #endPosition = Number.MAX_SAFE_INTEGER;
  /**
   * Where the conversation opens: at a search result, or at the first incoming message from `position` on.
   * @type {{position: number, isMatch: boolean, range: import("./api.js").Range | null} | undefined}
   */
  #target;
  /**
   * The positions of the messages whose end has been on the screen.
   * @type {Set<number>}
   */
  #seenPositions = new Set();
  /**
   * Where the messages were last shown. The page removes them while the client is stopped.
   * @type {number | undefined}
   */
  #scrollTop;

  /**
   * @param {import("./api.js").Contact} contact
   * @param {import("./api.js").Conversation | undefined} conversation
   * @param {import("./api.js").Match} [match] A search result.
   */
  constructor(contact, conversation, match) {
    this.contact = contact;
    this.conversation = conversation;
    const position = match?.position ?? (conversation?.unread_count ? conversation.first_unread_position : undefined);
    if (position === undefined) return;
    this.#target = { position, isMatch: match !== undefined, range: match?.match_range ?? null };
    this.#setEndPosition(Math.max(position - CONTEXT_LENGTH, 0) + PAGE_LENGTH);
  }

  /** @param {number} position */
  #setEndPosition(position) {
    this.#endPosition = position < (this.conversation?.end_position ?? 0) ? position : Number.MAX_SAFE_INTEGER;
  }

  addEarlierPage() {
    this.#limit += PAGE_LENGTH;
  }

  addLaterPage() {
    this.#setEndPosition(this.#endPosition + PAGE_LENGTH);
  }

  async showLatestMessage() {
    if (this.#endPosition !== Number.MAX_SAFE_INTEGER) this.#messages = [];
    this.#endPosition = Number.MAX_SAFE_INTEGER;
    await this.loadMessages();
    this.renderView();
    history.scrollTop = history.scrollHeight;
  }

  /** Loads the messages that are shown, for their states, and the later ones up to the end position. */
  async loadMessages() {
    const { id, is_blocked: isBlocked } = this.contact;
    if (isBlocked) {
      [this.#messages, this.#hasEarlierMessages] = [await listHeldMessages(id), false];
      return;
    }
    const messages = await listMessages(id, this.#endPosition, this.#limit + 1);
    this.#hasEarlierMessages = messages.length > this.#limit;
    if (this.#hasEarlierMessages) messages.shift();
    const omittedCount = (messages[0]?.position ?? 0) - (this.#messages[0]?.position ?? Number.POSITIVE_INFINITY);
    if (this.#hasEarlierMessages && omittedCount > 0) {
      this.#limit += omittedCount;
      await this.loadMessages();
    } else {
      this.#messages = messages;
    }
  }

  /** @param {number} index */
  findIncomingMessage(index) {
    return this.#messages
      .filter((message) => message.direction === "incoming")
      .find((message) => message.index === index);
  }

  #findTargetMessage() {
    const target = this.#target;
    if (!target || !this.#isLoadedFrom(target.position)) return undefined;
    return this.#messages.find(
      ({ position, direction }) => position >= target.position && (target.isMatch || direction === "incoming"),
    );
  }

  /** @param {number} position */
  #isLoadedFrom(position) {
    return !this.#hasEarlierMessages || (this.#messages[0]?.position ?? 0) <= position;
  }

  renderView() {
    const list = getElement("messages");
    const wasAtEnd = history.scrollHeight - history.scrollTop - history.clientHeight < FOLLOW_DISTANCE;
    const [firstId, lastId] = [list.firstElementChild?.id, list.lastElementChild?.id];
    const firstTop = list.firstElementChild?.getBoundingClientRect().top ?? 0;
    const target = this.#findTargetMessage();
    const marker = this.#target?.isMatch ? "Search result" : "New messages";
    renderContact(this.contact, this.#messages);
    getElement("load-earlier").hidden = !this.#hasEarlierMessages;
    getElement("load-later").hidden = this.#endPosition === Number.MAX_SAFE_INTEGER || this.contact.is_blocked;
    updateChildren(
      list,
      this.#messages.map((message) =>
        message === target
          ? createMessage(message, this.contact, marker, this.#target?.range)
          : createMessage(message, this.contact),
      ),
    );

    const first = firstId ? document.getElementById(firstId) : null;
    if (first?.previousElementSibling) {
      history.scrollTop += first.getBoundingClientRect().top - firstTop;
    } else if (!lastId && this.#scrollTop !== undefined) {
      history.scrollTop = this.#scrollTop;
    } else if (!lastId) {
      scrollToMessage(target && getElement(`message-${target.position}`));
      const mark = list.querySelector("mark");
      if (mark && mark.getBoundingClientRect().bottom > history.getBoundingClientRect().bottom) {
        mark.scrollIntoView({ block: "center" });
      }
    } else if (wasAtEnd) {
      scrollToMessage(document.getElementById(lastId)?.nextElementSibling);
    }
  }

  renderUnreadCount() {
    const count = this.contact.is_blocked ? 0 : (this.conversation?.unread_count ?? 0);
    getElement("unread").hidden = count === 0;
    setText("unread-text", formatCount(count, "unread message"));
  }

  recordSeenMessages() {
    if (getElement("messages").hasChildNodes()) this.#scrollTop = history.scrollTop;
    if (!isConversationVisible()) return;
    const view = history.getBoundingClientRect();
    for (const { position } of this.#messages) {
      const bottom = document.querySelector(`#message-${position} .text`)?.getBoundingClientRect().bottom ?? 0;
      if (bottom > view.top && bottom <= view.bottom) this.#seenPositions.add(position);
    }
  }

  /** Returns the position before which the user has seen every incoming message. */
  findFirstUnseenPosition() {
    let unseenPosition = this.conversation?.first_unread_position ?? 0;
    if (this.contact.is_blocked || !this.#isLoadedFrom(unseenPosition)) return unseenPosition;
    for (const { position, direction } of this.#messages) {
      if (position < unseenPosition) continue;
      if (direction === "incoming" && !this.#seenPositions.has(position)) break;
      unseenPosition = position + 1;
    }
    return unseenPosition;
  }
}

/** @param {Element | null | undefined} message The message to show from its start. Without one, shows the end. */
function scrollToMessage(message) {
  if (message) history.scrollTop += message.getBoundingClientRect().top - history.getBoundingClientRect().top;
  else history.scrollTop = history.scrollHeight;
}

/**
 * @param {import("./api.js").Contact} contact
 * @param {Message[]} messages
 */
function renderContact(contact, messages) {
  const notice = findNotice(contact);
  setText("contact-name", contact.name);
  setText("contact-trust", describeTrust(contact));
  getElement("contact-trust").dataset.trust = notice ? "" : contact.trust;
  getElement("ask-block").hidden = contact.is_blocked || Boolean(contact.group);
  renderGroup(contact.group);
  setRecipientPublic(contact.group?.owner === null);
  setRecipientAllowed(!notice);
  getElement("notice").hidden = !notice;
  getElement("notice").dataset.isNormal = String(Boolean(notice?.isNormal));
  setText("notice-title", notice?.title ?? "");
  setText("notice-text", notice?.text ?? "");
  setText("notice-action", notice?.action ?? "");
  getElement("notice-action").hidden = !notice?.action;

  renderUndecryptableMail(contact);
  getElement("withheld").hidden = contact.withheld_message_count === 0;
  const withheldCount = contact.withheld_message_count;
  setText("withheld-count", withheldCount > 0 ? formatCount(withheldCount, "new message") : "");
  const hasMail = messages.length > 0 || contact.has_unreadable_mail || contact.withheld_message_count > 0;
  getElement("request").hidden = Boolean(notice) || contact.is_accepted || !hasMail;
  getElement("request-unreadable").hidden = !contact.has_unreadable_mail;
  getElement("no-messages").hidden = hasMail || contact.is_blocked;
  const isOneWay = messages.length > 0 && messages.every(({ direction }) => direction === "outgoing");
  getElement("no-answer").hidden = Boolean(notice) || contact.has_answered || !isOneWay;
}
