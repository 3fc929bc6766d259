// The file of a message. Its content is untrusted: the browser saves it as bytes, and shows it only as a raster image.

import { loadFileContent } from "./api.js";
import { confirmAction, createElement, findButton, formatCount, formatSize, getElement } from "./dom.js";
import { describeReceiveDuration } from "./status.js";
import { createTimerAttribute, hasUnstartedTimer, recordSavedFile } from "./timers.js";

/** The formats that can run no script, each with the offset and the bytes of its signature. */
const IMAGE_SIGNATURES = /** @type {const} */ ([
  ["image/jpeg", 0, "\xff\xd8\xff"],
  ["image/png", 0, "\x89PNG\r\n"],
  ["image/gif", 0, "GIF8"],
  ["image/webp", 8, "WEBP"],
]);
const IMAGE_NAME = /\.(jpe?g|png|gif|webp)$/i;
/** The time for which the browser may read a file that it saves. */
const DOWNLOAD_MILLIS = 10_000;

/**
 * The object URLs of the shown photos, by the `id` of their file's element.
 * @type {Map<string, string>}
 */
const photoUrls = new Map();

/**
 * Returns an object URL of `bytes` if their signature is that of a raster image. No name decides its type.
 * @param {Uint8Array<ArrayBuffer>} bytes
 */
export function createPhotoUrl(bytes) {
  const start = String.fromCharCode(...bytes.subarray(0, 12));
  const type = IMAGE_SIGNATURES.find(([, offset, signature]) => start.startsWith(signature, offset))?.[0];
  return type && URL.createObjectURL(new Blob([bytes], { type }));
}

/**
 * @param {import("./api.js").FileStatus} file
 * @param {boolean} canArrive
 */
function createIncompleteState({ part_count: count, stored_part_count: storedCount, ...file }, canArrive) {
  if (file.is_damaged) return [createElement("span", { class: "error" }, "It arrived damaged. Ask for it again.")];
  if (file.is_cancelled) return [createElement("span", { class: "error" }, "This file is no longer being sent.")];
  const forecast = file.is_stalled ? "It has stalled. Ask its sender." : describeReceiveDuration(count - storedCount);
  const advice = canArrive ? forecast : "The sender is revoked.";
  return [
    createElement("progress", { max: String(count), value: String(storedCount), "aria-label": "Received parts" }),
    createElement("span", { class: "details" }, `${storedCount} of ${formatCount(count, "part")} received. ${advice}`),
  ];
}

/**
 * @param {import("./api.js").Message} message
 * @param {boolean} isPeerRevoked
 * @returns {HTMLElement[]}
 */
export function createFile(message, isPeerRevoked) {
  const { file } = message;
  if (!file) return [];
  const route = `${message.direction === "outgoing" ? "outbox" : "inbox"}/${file.id}`;
  const id = `file-${route.replace("/", "-")}`;
  const element = createElement("span", { id, class: "file", "data-route": route, "data-name": file.name });
  if (hasUnstartedTimer(message)) element.dataset.unstartedIndex = String(file.id);
  const url = photoUrls.get(id);
  if (url)
    element.append(createElement("img", { src: url, alt: file.name, ...createTimerAttribute(message, "photo") }));
  element.append(
    createElement("span", {}, createElement("bdi", { class: "file-name" }, file.name), ` · ${formatSize(file.bytes)}`),
  );
  if (!file.is_complete) {
    element.append(...createIncompleteState(file, !isPeerRevoked));
    return [element];
  }
  if (message.direction === "outgoing" && message.saved_part_count < message.part_count) {
    const attributes = { max: String(message.part_count), value: String(message.saved_part_count) };
    element.append(createElement("progress", { ...attributes, "aria-label": "Saved parts" }));
  }
  const createButton = (/** @type {string} */ action, /** @type {string} */ label) =>
    createElement("button", { id: `${action}-${id}`, type: "button", "data-file-action": action }, label);
  const photoButtons = IMAGE_NAME.test(file.name) ? [createButton("toggle", url ? "Hide photo" : "Show photo")] : [];
  element.append(createElement("span", { class: "file-actions" }, ...photoButtons, createButton("save", "Save")));
  return [element];
}

/** @param {string} id */
function hidePhoto(id) {
  URL.revokeObjectURL(photoUrls.get(id) ?? "");
  return photoUrls.delete(id);
}

/** @param {HTMLElement} element */
async function togglePhoto({ id, dataset }) {
  if (hidePhoto(id)) return;
  const url = createPhotoUrl(await loadFileContent(dataset.route ?? ""));
  if (!url) throw new Error("despite its name, this file is not a photo");
  photoUrls.set(id, url);
  if (!document.getElementById(id)) hidePhoto(id);
}

/** @param {HTMLElement} element */
async function saveFile({ dataset }) {
  const bytes = await loadFileContent(dataset.route ?? "");
  const url = URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" }));
  createElement("a", { href: url, download: dataset.name ?? "" }).click();
  setTimeout(() => URL.revokeObjectURL(url), DOWNLOAD_MILLIS);
  if (!dataset.unstartedIndex) return;
  // A page cannot learn whether a download has finished, failed or been cancelled.
  const text =
    "This file disappears once its timer has ended. Check that the browser has saved it. If you cancel, it stays here. The timer also waits until you have seen the caption.";
  if (await confirmAction("Has the file been saved?", text, "Saved, start the timer")) {
    await recordSavedFile(Number(dataset.unstartedIndex));
  }
}

/** @param {(action: () => unknown) => unknown} runAction */
export function listenToFiles(runAction) {
  const messages = getElement("messages");
  messages.addEventListener("click", ({ target }) => {
    const button = findButton(target);
    const element = button?.closest(".file");
    if (!(element instanceof HTMLElement)) return;
    runAction(() => (button?.dataset.fileAction === "save" ? saveFile(element) : togglePhoto(element)));
  });
  // A photo leaves the browser's memory together with its message.
  new MutationObserver(() => {
    for (const id of photoUrls.keys()) if (!document.getElementById(id)) hidePhoto(id);
  }).observe(messages, { childList: true });
}
