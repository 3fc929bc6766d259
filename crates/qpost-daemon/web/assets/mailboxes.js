// The number of the client's mailboxes, and the request for more.

import { getElement, getTypedElement, setText, showDialog } from "./dom.js";

const request = getTypedElement("mailbox-request", HTMLTextAreaElement);

/** @param {import("./api.js").Status} status */
export function renderMailboxes({ cells_per_round: count, mailbox_request: token }) {
  setText("show-mailboxes", `Mailboxes: ${count}`);
  if (request.value !== token) request.value = token;
}

getElement("show-mailboxes").addEventListener("click", () => showDialog("mailboxes"));
request.addEventListener("focus", () => request.select());
