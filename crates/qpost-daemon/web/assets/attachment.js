// The dialog that shows what a chosen file becomes, and sends it with the draft as its caption.

import { previewFile, queueFile } from "./api.js";
import { formatCount, formatSize, getElement, getTypedElement, readBase64, setText, showDialog } from "./dom.js";
import { changeDraft, consumeDraft, getCurrentDraft, saveDrafts } from "./drafts.js";
import { confirmLifetimes } from "./erasure.js";
import { createPhotoUrl } from "./files.js";
import { describeRecipients, loadNames } from "./recipients.js";
import { ApiError, hasToken } from "./session.js";
import { describeSendDuration } from "./status.js";

const MAX_PHOTO_BYTES = 64 << 20;
const MAX_FILE_BYTES = 512 << 10;
/** The start of a file that tells the client whether it is a photo. */
const HEADER_BYTES = 64 << 10;

const dialog = getTypedElement("attachment", HTMLDialogElement);
const picker = getTypedElement("attachment-picker", HTMLInputElement);
const photo = getTypedElement("attachment-photo", HTMLImageElement);
const originalBox = getTypedElement("attachment-original", HTMLInputElement);
const sendButton = getTypedElement("send-attachment", HTMLButtonElement);

/**
 * The file, and the draft that the dialog shows.
 * @type {{id: number, draft: import("./api.js").Draft, file: File, preview?: import("./api.js").FilePreview} | undefined}
 */
let selection;
/** Counts the requests for a preview, so that only the latest is shown. */
let previewCount = 0;

const getCaptionEditor = () => getTypedElement("attachment-caption", HTMLTextAreaElement);

function clearPreview() {
  previewCount++;
  if (selection) selection.preview = undefined;
  URL.revokeObjectURL(photo.src);
  photo.removeAttribute("src");
  [photo.hidden, sendButton.disabled] = [true, true];
  for (const id of ["attachment-name", "attachment-summary", "attachment-estimate", "attachment-error"])
    setText(id, "");
}

/** Shows how long the user must stay online. That depends on the status, so each refresh calls it. */
export function renderAttachmentEstimate() {
  if (!selection?.preview) return;
  const { id, draft, preview } = selection;
  // The caption takes a cell of its own.
  const partCount = (preview.part_count + 1) * new Set([id, ...draft.also_to]).size;
  const estimate = `${formatCount(partCount, "part")}. After sending, stay online${describeSendDuration(partCount)}.`;
  setText("attachment-estimate", `${estimate} Texts go first, and it resumes if you go offline.`);
}

/**
 * @param {File} file
 * @param {import("./api.js").FilePreview} preview
 */
function renderPreview(file, preview) {
  const url = createPhotoUrl(Uint8Array.from(atob(preview.content), (character) => character.charCodeAt(0)));
  if (url) [photo.src, photo.hidden] = [url, false];
  setText("attachment-name", preview.name);
  const summary = preview.is_reduced
    ? `Reduced from ${formatSize(file.size)} to ${formatSize(preview.bytes)}. Its location, time and camera data are removed. Its name and what it shows are not.`
    : `${formatSize(preview.bytes)}. It is sent as it is, with any metadata in it, such as an author or a location.`;
  setText("attachment-summary", summary);
  getElement("attachment-options").hidden = !preview.is_reduced && !originalBox.checked;
  renderAttachmentEstimate();
  sendButton.disabled = false;
}

/**
 * Returns whether the client would send `file` unchanged. It uploads only the start, which is no valid photo.
 * @param {File} file
 */
async function isSentUnchanged(file) {
  const header = {
    name: file.name,
    content: await readBase64(file.slice(0, HEADER_BYTES)),
    original: originalBox.checked,
  };
  return previewFile(header).then(
    (preview) => !preview.is_reduced,
    () => false,
  );
}

async function loadPreview() {
  clearPreview();
  const [current, count] = [selection, previewCount];
  if (!current) return;
  setText("attachment-summary", "Preparing the file…");
  try {
    const { name, size } = current.file;
    if (size > MAX_PHOTO_BYTES) throw new Error("it exceeds 64 MiB; the limit is 512 KiB, except for a photo");
    if (size > MAX_FILE_BYTES && (await isSentUnchanged(current.file)))
      throw new Error(
        `the file has ${size} bytes, and the limit is ${MAX_FILE_BYTES}, except for a photo that is reduced`,
      );
    const preview = await previewFile({ name, content: await readBase64(current.file), original: originalBox.checked });
    if (count !== previewCount) return;
    current.preview = preview;
    renderPreview(current.file, preview);
  } catch (error) {
    if (count !== previewCount) return;
    setText("attachment-summary", "");
    setText("attachment-error", `This file cannot be sent: ${error instanceof Error ? error.message : error}.`);
    getElement("attachment-options").hidden = !originalBox.checked && !String(error).includes("export");
  }
}

/** Shows the current draft's caption and recipients, which are then the ones that are sent. */
function renderDraft() {
  if (!selection) return;
  selection.draft = getCurrentDraft(selection.id);
  getCaptionEditor().value = selection.draft.text;
  setText("attachment-recipients", describeRecipients([selection.id, ...selection.draft.also_to]));
  renderAttachmentEstimate();
}

/** Returns whether the file was queued. */
async function sendSelection() {
  if (!selection?.preview || sendButton.disabled) return false;
  const [id, preview, draft] = [selection.id, selection.preview, selection.draft];
  const isShown = () => dialog.open && selection?.preview === preview;
  sendButton.disabled = true;
  try {
    await saveDrafts();
    if (!isShown()) return false;
    const { text, also_to: furtherIds } = getCurrentDraft(id);
    if (draft.text !== text || draft.also_to.join() !== furtherIds.join()) {
      await loadNames(furtherIds);
      renderDraft();
      setText("attachment-error", "Not sent: another tab has changed the caption or the recipients. Check them.");
      return false;
    }
    const options = await confirmLifetimes([id, ...draft.also_to]);
    if (!options) return false;
    // The file is sent exactly as it was shown.
    await consumeDraft(id, async () => {
      if (!isShown()) throw new DOMException("the dialog was closed before the request", "AbortError");
      await queueFile(id, draft, { name: preview.name, content: preview.content, original: true }, options);
    });
    if (isShown()) dialog.close();
    else setText("action-error", "Cancel came too late: the file was queued. Select Cancel sending on it to stop it.");
    return true;
  } catch (error) {
    if (error instanceof DOMException) return false;
    const connectionFailure = "The client did not answer. Check the conversation before you send this again.";
    const text = error instanceof ApiError ? `Not sent: ${error.message}.` : connectionFailure;
    setText(isShown() ? "attachment-error" : "send-error", text);
    return false;
  } finally {
    sendButton.disabled = !selection?.preview;
  }
}

/**
 * @param {number} id
 * @param {File} file
 */
async function showAttachment(id, file) {
  if (dialog.open) return;
  [selection, originalBox.checked] = [{ id, draft: getCurrentDraft(id), file }, false];
  getElement("attachment-options").hidden = true;
  setText("send-error", "");
  renderDraft();
  loadPreview();
  await showDialog("attachment");
  if (!hasToken())
    setText(
      "send-error",
      "The connection to the client was lost, which closed the file. Check the conversation before you choose it again.",
    );
  clearPreview();
  selection = undefined;
  setText("attachment-recipients", "");
  // The undo history of the old element has the caption.
  getCaptionEditor().value = "";
  getCaptionEditor().replaceWith(getCaptionEditor().cloneNode());
}

/**
 * @param {() => number | undefined} findRecipientId Returns the contact to which a file may be sent.
 * @param {(isQueued: boolean) => unknown} onClose
 */
export function listenToAttachments(findRecipientId, onClose) {
  const attachFile = (/** @type {FileList | null | undefined} */ files) => {
    const [id, file] = [findRecipientId(), files?.[0]];
    if (!files || !file) return;
    if (id === undefined) setText("action-error", "No file can be sent to this conversation now.");
    else if (files.length > 1)
      setText("send-error", `None of the ${files.length} files was attached. Send one at a time.`);
    else showAttachment(id, file).then(() => onClose(false));
  };
  getElement("attach").addEventListener("click", () => picker.click());
  picker.addEventListener("change", () => {
    attachFile(picker.files);
    picker.value = "";
  });
  getElement("composer").addEventListener("paste", (event) => {
    // A word processor offers its text as an image too.
    if (!event.clipboardData?.getData("text/plain")) attachFile(event.clipboardData?.files);
  });
  for (const type of /** @type {const} */ (["dragover", "drop"])) {
    // The browser would otherwise open a dropped file in place of the page.
    window.addEventListener(type, (event) => {
      const isFileField = event.target instanceof HTMLInputElement && event.target.type === "file";
      if (!event.dataTransfer?.types.includes("Files") || isFileField) return;
      event.preventDefault();
      if (type === "drop" && !document.querySelector("dialog[open]")) attachFile(event.dataTransfer.files);
    });
  }
  originalBox.addEventListener("change", loadPreview);
  dialog.addEventListener("input", ({ target }) => {
    if (!selection || target !== getCaptionEditor()) return;
    selection.draft = { ...selection.draft, text: getCaptionEditor().value };
    changeDraft(selection.id, { text: selection.draft.text });
  });
  sendButton.addEventListener("click", async () => (await sendSelection()) && onClose(true));
}
