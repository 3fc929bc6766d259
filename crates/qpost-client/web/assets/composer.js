// The message editor.

import { queueMessage } from "./api.js";
import { formatCount, getTypedElement, setText } from "./dom.js";
import { changeDraft, saveDrafts } from "./drafts.js";
import { clearFurtherRecipients, listenToRecipients, listFurtherRecipients } from "./recipients.js";
import { ApiError } from "./session.js";
import { describeSendDuration } from "./status.js";

const PART_BYTES = 4096;
const MAX_TEXT_BYTES = 65536;

const form = getTypedElement("composer", HTMLFormElement);
const editor = getTypedElement("text", HTMLTextAreaElement);
const sendButton = getTypedElement("send", HTMLButtonElement);

/** @type {number | undefined} */
let recipientId;
let isSending = false;

/**
 * @param {number} id
 * @param {string} text
 */
export function showDraft(id, text) {
  recipientId = id;
  editor.value = text;
  setText("send-error", "");
  clearFurtherRecipients();
  updateEditor();
}

function updateEditor() {
  sendButton.disabled = isSending || !editor.value.trim();
  editor.readOnly = isSending;
  editor.style.height = "";
  if (editor.value) editor.style.height = `${editor.scrollHeight + editor.offsetHeight - editor.clientHeight}px`;
  renderEstimate();
}

/** Shows how long the user must stay online, if the text takes more than one part. */
export function renderEstimate() {
  const byteCount = new TextEncoder().encode(editor.value).length;
  const partCount = Math.ceil(byteCount / PART_BYTES) * new Set([recipientId, ...listFurtherRecipients()]).size;
  const estimate =
    partCount > 1 ? `${partCount} parts. After sending, stay online${describeSendDuration(partCount)}.` : "";
  const excess = `Too long by ${formatCount(byteCount - MAX_TEXT_BYTES, "byte")}. Split it into several messages.`;
  setText("send-estimate", byteCount > MAX_TEXT_BYTES ? excess : estimate);
}

/** Returns whether the draft was queued. A refused draft stays in the editor. */
async function sendDraft() {
  const [id, text, furtherIds] = [recipientId, editor.value, listFurtherRecipients()];
  if (id === undefined || sendButton.disabled) return false;
  isSending = true;
  editor.focus();
  updateEditor();
  try {
    // The daemon removes the stored draft in the transaction that queues the same text.
    await saveDrafts();
    await queueMessage(id, furtherIds, text);
    if (id === recipientId) showDraft(id, "");
    return true;
  } catch (error) {
    const connectionFailure = "The client did not answer. Check the conversation before you send this again.";
    setText("send-error", error instanceof ApiError ? `Not sent: ${error.message}.` : connectionFailure);
    return false;
  } finally {
    isSending = false;
    updateEditor();
  }
}

/** @param {() => void} onQueued */
export function listenToComposer(onQueued) {
  listenToRecipients(updateEditor);
  editor.addEventListener("input", () => {
    if (recipientId !== undefined) changeDraft(recipientId, editor.value);
    setText("send-error", "");
    updateEditor();
  });
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
  });
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (await sendDraft()) onQueued();
  });
}
