// The message editor.

import { listenToAttachments } from "./attachment.js";
import { formatCount, getTypedElement, setText } from "./dom.js";
import { changeDraft, describeDraftProblem, getCurrentDraft, listenToDrafts, loadDraft, queueDraft } from "./drafts.js";
import { confirmLifetimes } from "./erasure.js";
import { confirmPublication } from "./groups.js";
import { areNamesLoaded, listenToRecipients, loadNames, renderFurtherRecipients } from "./recipients.js";
import { ApiError } from "./session.js";
import { describeSendDuration } from "./status.js";

const PART_BYTES = 4096;
const MAX_TEXT_BYTES = 65536;

const form = getTypedElement("composer", HTMLFormElement);
const sendButton = getTypedElement("send", HTMLButtonElement);

let editor = getTypedElement("text", HTMLTextAreaElement);
/** @type {number | undefined} */
let recipientId;
let isSending = false;
/**
 * The editor's text, if the user has typed since the start of the send in progress.
 * @type {string | undefined}
 */
let editedText;
/** @type {Promise<unknown>} */
let pendingSends = Promise.resolve();
let sendResult = Promise.resolve(true);
let isRecipientAllowed = true;
let isRecipientPublic = false;

const listFurtherRecipients = () => (recipientId === undefined ? [] : getCurrentDraft(recipientId).also_to);

/** @param {number} id The contact whose draft another tab may have changed. */
export async function refreshDraft(id) {
  await loadDraft(id);
  await loadNames([id, ...getCurrentDraft(id).also_to]);
  updateEditor();
}

/** @param {number} id */
export function showDraft(id) {
  const { text } = getCurrentDraft(id);
  if (id !== recipientId || !text) setText("send-error", "");
  recipientId = id;
  replaceEditor(text);
  setRecipientAllowed(true);
  resizeEditor();
}

/**
 * Shows `text` in a new element. The undo history of the old one can hold sent, deleted or another contact's text.
 * @param {string} text
 */
function replaceEditor(text) {
  const [oldEditor, hasFocus] = [editor, document.activeElement === editor];
  editor = /** @type {HTMLTextAreaElement} */ (oldEditor.cloneNode());
  editor.value = text;
  oldEditor.replaceWith(editor);
  if (hasFocus) editor.focus({ preventScroll: true });
}

/** @param {boolean} isAllowed If it is false, nothing is sent, and the editor stays only while it has a text. */
export function setRecipientAllowed(isAllowed) {
  isRecipientAllowed = isAllowed;
  updateEditor();
}

/** @param {boolean} isPublic Whether the open conversation is that of the announcements. */
export function setRecipientPublic(isPublic) {
  isRecipientPublic = isPublic;
  form.dataset.isPublic = String(isPublic);
  editor.placeholder = isPublic ? "Public announcement" : "Message";
  setText("send", isPublic ? "Publish" : "Send");
}

export function updateEditor() {
  if (recipientId === undefined) return;
  const { text, also_to: furtherIds } = getCurrentDraft(recipientId);
  form.hidden = !isRecipientAllowed && !text;
  // A textarea normalizes line ends, which a draft from the API may have.
  if (editedText === undefined && editor.value !== text.replace(/\r\n?/g, "\n")) {
    replaceEditor(text);
    resizeEditor();
  }
  renderFurtherRecipients(furtherIds);
  setText("draft-error", describeDraftProblem(recipientId));
  sendButton.disabled = isSending || !isRecipientAllowed || !text.trim() || !areNamesLoaded(furtherIds);
  getTypedElement("attach", HTMLButtonElement).disabled = isSending || !isRecipientAllowed;
  renderEstimate();
}

function resizeEditor() {
  editor.style.height = "";
  if (editor.value) editor.style.height = `${editor.scrollHeight + editor.offsetHeight - editor.clientHeight}px`;
}

/** Shows how long the user must stay online, if the text takes more than one part. */
export function renderEstimate() {
  const byteCount = new TextEncoder().encode(editor.value).length;
  const partCount = Math.ceil(byteCount / PART_BYTES) * new Set([recipientId, ...listFurtherRecipients()]).size;
  const estimate =
    partCount > 1 ? `Up to ${partCount} parts. After sending, stay online${describeSendDuration(partCount)}.` : "";
  const excess = `Too long by ${formatCount(byteCount - MAX_TEXT_BYTES, "byte")}. Split it into several messages.`;
  setText("send-estimate", byteCount > MAX_TEXT_BYTES ? excess : estimate);
}

/**
 * Adds what the user has typed during the sending of `sentText` to the draft that this has left.
 * @param {number} id
 * @param {string} sentText
 */
function applyEditedText(id, sentText) {
  if (editedText === undefined) return;
  const { text } = getCurrentDraft(id);
  const addition = editedText.startsWith(sentText) ? editedText.slice(sentText.length) : editedText;
  changeDraft(id, { text: text === sentText ? editedText : text + addition });
  editedText = undefined;
}

/** Returns whether the draft was queued. A refused draft stays in the editor. */
async function sendDraft() {
  const id = recipientId;
  if (id === undefined || sendButton.disabled) return false;
  setText("send-error", "");
  isSending = true;
  const sentText = editor.value;
  editor.focus();
  editor.setSelectionRange(sentText.length, sentText.length);
  updateEditor();
  try {
    return await queueDraft(id, async ({ also_to: furtherIds }) =>
      isRecipientPublic && !(await confirmPublication()) ? undefined : confirmLifetimes([id, ...furtherIds]),
    );
  } catch (error) {
    const connectionFailure = "The client did not answer. Check the conversation before you send this again.";
    setText("send-error", error instanceof ApiError ? `Not sent: ${error.message}.` : connectionFailure);
    return false;
  } finally {
    isSending = false;
    applyEditedText(id, sentText);
    updateEditor();
  }
}

/** Resolves once the page shows the result of every earlier click on Send. */
export const waitForSends = () => pendingSends;

/** Resolves to false if a send is in progress and fails. The conversation must then stay open, to show the error. */
export const canLeaveConversation = async () => !isSending || sendResult;

/** @param {() => Promise<void>} onQueued */
export function listenToComposer(onQueued) {
  listenToDrafts(updateEditor);
  listenToAttachments(
    () =>
      isRecipientAllowed && !isSending && getTypedElement("attach", HTMLButtonElement).checkVisibility()
        ? recipientId
        : undefined,
    (isQueued) => (isQueued ? onQueued() : updateEditor()),
  );
  const listRecipientIds = () => (recipientId === undefined ? [] : [recipientId, ...listFurtherRecipients()]);
  listenToRecipients(listRecipientIds, (id, isRecipient) => {
    if (recipientId === undefined || isSending) return;
    const otherIds = listFurtherRecipients().filter((otherId) => otherId !== id);
    changeDraft(recipientId, { also_to: isRecipient ? [...otherIds, id] : otherIds });
    updateEditor();
  });
  form.addEventListener("input", (event) => {
    if (event.target !== editor) return;
    if (isSending) editedText = editor.value;
    else if (recipientId !== undefined) changeDraft(recipientId, { text: editor.value });
    setText("send-error", "");
    updateEditor();
    resizeEditor();
  });
  form.addEventListener("keydown", (event) => {
    if (event.target === editor && event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    if (isSending) return;
    sendResult = sendDraft();
    const send = sendResult.then((isQueued) => (isQueued ? onQueued() : undefined));
    pendingSends = pendingSends.then(() => send);
  });
}
