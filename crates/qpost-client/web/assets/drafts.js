// Drafts, which the daemon keeps in its encrypted store. They never reach the browser's storage.

import { getDraft, storeDraft } from "./api.js";

const SAVE_DELAY_MILLIS = 300;

/**
 * The texts that the daemon has not stored yet, by contact.
 * @type {Map<number, string>}
 */
const unsavedDrafts = new Map();
let lastSave = Promise.resolve();
let isSaveScheduled = false;

/** @param {number} id */
export async function loadDraft(id) {
  return unsavedDrafts.get(id) ?? (await getDraft(id)).text;
}

/**
 * @param {number} id
 * @param {string} text
 */
export function changeDraft(id, text) {
  unsavedDrafts.set(id, text);
  if (isSaveScheduled) return;
  isSaveScheduled = true;
  setTimeout(() => {
    isSaveScheduled = false;
    // The refresh loop repeats a failed save, and reports its error.
    saveDrafts().catch(() => {});
  }, SAVE_DELAY_MILLIS);
}

/** Stores every unsaved draft after all earlier saves, so that an old text never replaces a newer one. */
export function saveDrafts() {
  const saveAll = async () => {
    for (const [id, text] of [...unsavedDrafts]) {
      await storeDraft(id, text);
      if (unsavedDrafts.get(id) === text) unsavedDrafts.delete(id);
    }
  };
  lastSave = lastSave.then(saveAll, saveAll);
  return lastSave;
}

export function listUnsavedDrafts() {
  return [...unsavedDrafts.values()].filter((text) => text.trim());
}

window.addEventListener("beforeunload", (event) => {
  if (listUnsavedDrafts().length > 0) event.preventDefault();
  saveDrafts().catch(() => {});
});
