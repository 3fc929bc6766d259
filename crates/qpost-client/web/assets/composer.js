// The message editor. Drafts stay in memory, and never reach the browser's storage.

import { ApiError, queueMessage } from "./api.js";
import { getElement, getTypedElement, setText } from "./dom.js";

const form = getTypedElement("composer", HTMLFormElement);
const editor = getTypedElement("text", HTMLTextAreaElement);
const sendButton = getTypedElement("send", HTMLButtonElement);

/** @type {Map<number, string>} */
const drafts = new Map();
/** @type {number | undefined} */
let recipientId;
let isSending = false;

/** @param {number} id */
export function showDraft(id) {
  recipientId = id;
  editor.value = drafts.get(id) ?? "";
  setText("send-error", "");
  updateEditor();
}

/** @param {number} id */
export function deleteDraft(id) {
  drafts.delete(id);
}

export function listDrafts() {
  return [...drafts.values()].filter((text) => text.trim());
}

function updateEditor() {
  sendButton.disabled = isSending || !editor.value.trim();
  editor.readOnly = isSending;
  editor.style.height = "";
  if (editor.value) editor.style.height = `${editor.scrollHeight + editor.offsetHeight - editor.clientHeight}px`;
}

/** Returns whether the draft was queued. A refused draft stays in the editor. */
async function sendDraft() {
  const id = recipientId;
  if (id === undefined || sendButton.disabled) return false;
  isSending = true;
  editor.focus();
  updateEditor();
  try {
    await queueMessage(id, editor.value);
    deleteDraft(id);
    if (id === recipientId) showDraft(id);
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
  editor.addEventListener("input", () => {
    if (recipientId !== undefined) drafts.set(recipientId, editor.value);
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
  window.addEventListener("beforeunload", (event) => {
    if (listDrafts().length > 0 && !getElement("app").hidden) event.preventDefault();
  });
}
