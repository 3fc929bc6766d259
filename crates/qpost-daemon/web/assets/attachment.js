// The dialog that shows what a chosen file becomes, and sends it with the draft as its caption.

import { previewFile, queueFile } from "./api.js";
import { formatCount, formatSize, getElement, getTypedElement, readBase64, setText, showDialog } from "./dom.js";
import { changeDraft, consumeDraft, getCurrentDraft, saveDrafts } from "./drafts.js";
import { createPhotoUrl } from "./files.js";
import { describeFurtherRecipients } from "./recipients.js";
import { ApiError } from "./session.js";
import { describeSendDuration } from "./status.js";

const MAX_PHOTO_BYTES = 64 << 20;

const dialog = getTypedElement("attachment", HTMLDialogElement);
const picker = getTypedElement("attachment-picker", HTMLInputElement);
const photo = getTypedElement("attachment-photo", HTMLImageElement);
const originalBox = getTypedElement("attachment-original", HTMLInputElement);
const sendButton = getTypedElement("send-attachment", HTMLButtonElement);

/** @type {{id: number, file: File, preview?: import("./api.js").FilePreview} | undefined} */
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
  const { id, preview } = selection;
  // The caption takes a cell of its own.
  const partCount = (preview.part_count + 1) * new Set([id, ...getCurrentDraft(id).also_to]).size;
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

async function loadPreview() {
  clearPreview();
  const [current, count] = [selection, previewCount];
  if (!current) return;
  setText("attachment-summary", "Preparing the file…");
  try {
    const { name, size } = current.file;
    if (size > MAX_PHOTO_BYTES) throw new Error("it exceeds 64 MiB; the limit is 512 KiB, except for a photo");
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

/** Returns whether the file was queued. */
async function sendSelection() {
  if (!selection?.preview || sendButton.disabled) return false;
  const [id, preview, draft] = [selection.id, selection.preview, getCurrentDraft(selection.id)];
  sendButton.disabled = true;
  try {
    await saveDrafts();
    // The file is sent exactly as it was shown.
    await consumeDraft(id, () =>
      queueFile(id, draft, { name: preview.name, content: preview.content, original: true }),
    );
    dialog.close();
    return true;
  } catch (error) {
    const connectionFailure = "The client did not answer. Check the conversation before you send this again.";
    setText("attachment-error", error instanceof ApiError ? `Not sent: ${error.message}.` : connectionFailure);
    sendButton.disabled = false;
    return false;
  }
}

/**
 * @param {number} id
 * @param {File} file
 */
async function showAttachment(id, file) {
  if (dialog.open) return;
  const draft = getCurrentDraft(id);
  [selection, originalBox.checked, getCaptionEditor().value] = [{ id, file }, false, draft.text];
  getElement("attachment-options").hidden = true;
  setText("attachment-recipients", describeFurtherRecipients(draft.also_to));
  loadPreview();
  await showDialog("attachment");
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
  const attachFile = (/** @type {File | undefined} */ file) => {
    const id = findRecipientId();
    if (file && id !== undefined) showAttachment(id, file).then(() => onClose(false));
  };
  getElement("attach").addEventListener("click", () => picker.click());
  picker.addEventListener("change", () => {
    attachFile(picker.files?.[0]);
    picker.value = "";
  });
  getElement("composer").addEventListener("paste", (event) => {
    // A word processor offers its text as an image too.
    if (!event.clipboardData?.getData("text/plain")) attachFile(event.clipboardData?.files[0]);
  });
  for (const type of /** @type {const} */ (["dragover", "drop"])) {
    // The browser would otherwise open a dropped file in place of the page.
    window.addEventListener(type, (event) => {
      if (!event.dataTransfer?.types.includes("Files") || event.target instanceof HTMLInputElement) return;
      event.preventDefault();
      if (type === "drop" && !document.querySelector("dialog[open]")) attachFile(event.dataTransfer.files[0]);
    });
  }
  originalBox.addEventListener("change", loadPreview);
  dialog.addEventListener("input", ({ target }) => {
    if (selection && target === getCaptionEditor()) changeDraft(selection.id, { text: getCaptionEditor().value });
  });
  sendButton.addEventListener("click", async () => (await sendSelection()) && onClose(true));
}
