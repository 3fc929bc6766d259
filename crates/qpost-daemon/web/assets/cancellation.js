// The dialogs that decide whether unsent messages leave: a cancellation, a deletion and the end of a block.

import * as api from "./api.js";
import { formatCount, getElement, setText, showDialog } from "./dom.js";
import { createNameList, isUnsent } from "./message.js";

/** @param {api.Copy} copy */
const needsSuccessors = (copy) => copy.cancel_scope === "with_successors";

/**
 * Names the recipients of `copies` in the element `${id}-names`, and shows the element `id` only if there are any.
 * @param {string} id
 * @param {api.Copy[]} copies
 */
function renderRecipients(id, copies) {
  getElement(id).hidden = copies.length === 0;
  getElement(`${id}-names`).replaceChildren(...createNameList(copies));
}

/** @param {{to: string, may_arrive: boolean, error?: string}} result */
function describeCancellation({ to, may_arrive: mayArrive, error }) {
  if (error) return [`Not cancelled for ${to}: ${error}.`];
  return mayArrive ? [`Cancelled, but an attempt to send it to ${to} had already begun. It may still arrive.`] : [];
}

/** @param {number} messageId The message to cancel, alone or with its copies for other recipients. */
export async function cancelMessage(messageId) {
  const message = await api.getOutboxMessage(messageId);
  const copies = [message, ...message.copies];
  const lateCopies = copies.filter((copy) => copy.cancel_scope === "none");
  const cancellableCopies = copies.filter((copy) => copy.cancel_scope !== "none");
  renderRecipients("cancellation-recipients", cancellableCopies);
  renderRecipients("cancellation-late", lateCopies);
  renderRecipients("cancellation-successors", copies.filter(needsSuccessors));
  renderRecipients("cancel-one", cancellableCopies.includes(message) && cancellableCopies.length > 1 ? [message] : []);
  const decision = await showDialog("cancellation");
  if (!decision) return;
  const results =
    decision === "one"
      ? [{ to: message.to, ...(await api.cancelMessage(messageId, needsSuccessors(message))) }]
      : await api.cancelCopies(messageId, copies.some(needsSuccessors));
  const unexpectedResults = results.filter(({ to }) => lateCopies.every((copy) => copy.to !== to));
  setText("action-error", unexpectedResults.flatMap(describeCancellation).join(" "));
}

/**
 * States in the deletion dialog what becomes of the copies for other recipients.
 * @param {number} id
 * @param {number} endPosition
 */
export async function renderDeletedCopies(id, endPosition) {
  const messages = (await api.listUnsentMessages(id)).filter(({ position }) => position < endPosition);
  const copies = messages.flatMap((message) => message.copies ?? []).filter(isUnsent);
  const isCancelled = (/** @type {api.Copy} */ copy) => copy.cancel_scope === "single" && copy.resend_count === 0;
  const keptCopies = copies.filter((copy) => !isCancelled(copy));
  renderRecipients("deletion-copies", copies.filter(isCancelled));
  renderRecipients("deletion-late", keptCopies);
}

/** @param {api.Contact} contact The contact to unblock, once the user has decided on the messages that the block holds. */
export async function unblockContact({ id, name, is_revoked: isRevoked }) {
  const messages = isRevoked ? [] : await api.listHeldMessages(id);
  setText("unblocking-count", formatCount(messages.length, "unsent message"));
  setText("unblocking-name", name);
  const decision = messages.length > 0 ? await showDialog("unblocking") : "send";
  if (decision === "cancel") for (const message of messages.toReversed()) await api.cancelMessage(message.id, false);
  if (decision) await api.setBlocked(id, false);
}
