// The dialogs that decide whether unsent messages leave: a cancellation, a deletion, a release and the end of a block.

import * as api from "./api.js";
import { confirmAction, formatCount, formatNames, getElement, setText, showDialog } from "./dom.js";
import { confirmPublication } from "./groups.js";
import { createNameList } from "./message.js";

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

/** @param {string} names */
const describeStoppedFile = (names) => `The file has stopped, but its name and caption reach ${names}.`;

/** @param {api.Cancellation} result */
function describeCancellation({ to, may_arrive: mayArrive, is_caption_saved: isCaptionSaved, error }) {
  if (error) return [`Not cancelled for ${to}: ${error}.`];
  if (isCaptionSaved) return [describeStoppedFile(to)];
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
  getElement("cancellation-caption").hidden = !cancellableCopies.some((copy) => copy.is_caption_saved);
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
 * Names the unsent copies for other recipients in the deletion dialog. Only the deletion's result says what became of them.
 * Returns the identifiers of the unsent messages and copies.
 * @param {number} id
 * @param {number} endPosition
 */
export async function renderDeletedCopies(id, endPosition) {
  const messages = (await api.listUnsentMessages(id)).filter(({ position }) => position < endPosition);
  const copies = messages.flatMap((message) => message.copies ?? []).filter(api.isUnsent);
  const isCancelled = (/** @type {api.Copy} */ copy) => copy.cancel_scope === "single" && copy.resend_count === 0;
  const keptCopies = copies.filter((copy) => !isCancelled(copy));
  renderRecipients("deletion-copies", copies.filter(isCancelled));
  renderRecipients("deletion-late", keptCopies);
  return [...messages.filter(api.isUnsent), ...copies].map((copy) => copy.id);
}

/**
 * Returns what `deletion` could not stop or erase, or "".
 * @param {api.Deletion} deletion
 */
export function describeDeletion({ messages, keeps_backup_secret: keepsBackupSecret }) {
  /** @type {Record<string, (names: string) => string>} */
  const describers = {
    may_arrive: (names) => `An attempt to send to ${names} had already begun, and may still arrive.`,
    file_stopped: describeStoppedFile,
    sent: (names) => `What had already left for ${names} could not be cancelled.`,
  };
  const sentences = Object.entries(describers).flatMap(([outcome, describe]) => {
    const names = new Set(messages.filter((message) => message.outcome === outcome).map(({ to }) => to));
    return names.size > 0 ? [describe(formatNames([...names]))] : [];
  });
  if (keepsBackupSecret) sentences.push("The key of the restored backup decrypts it until your waiting mail is read.");
  return sentences.length > 0 ? `Deleted. ${sentences.join(" ")}` : "";
}

/**
 * Sends the held message with `messageId`, once the user has confirmed who gets it.
 * @param {number} messageId
 * @param {api.Contact} recipient
 */
export async function releaseMessage(messageId, { group }) {
  const text = group
    ? "It goes to the present members, also to those who were added after you wrote it. Some may get it twice."
    : "This device was restored or copied. You may have sent or cancelled this message since then.";
  const confirmation =
    group?.owner === null ? confirmPublication() : confirmAction("Send this held message?", text, "Send it");
  if (await confirmation) await api.releaseMessage(messageId);
}

/** @param {api.Contact} contact The contact to unblock, once the user has decided on the messages that the block holds. */
export async function unblockContact({ id, name, is_revoked: isRevoked }) {
  const messages = isRevoked ? [] : await api.listHeldMessages(id);
  setText("unblocking-count", formatCount(messages.length, "unsent message"));
  setText("unblocking-name", name);
  const decision = messages.length > 0 ? await showDialog("unblocking") : "send";
  const results = decision === "cancel" ? await api.cancelUnsentMessages(id) : [];
  setText("action-error", [...new Set(results.flatMap(describeCancellation))].join(" "));
  if (decision) await api.setBlocked(id, false);
}
