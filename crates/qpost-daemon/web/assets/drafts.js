// Drafts, which the daemon keeps in its encrypted store. They never reach the browser's storage.

import { getDraft, storeDraft } from "./api.js";
import { ApiError } from "./session.js";

/** @typedef {import("./api.js").Draft} Draft */
/**
 * @typedef {object} DraftState
 * @property {Draft} current What this tab shows. It is the object `stored` unless it has unsaved changes.
 * @property {Draft} stored What the daemon had when this tab last heard from it.
 * @property {string[]} unansweredTexts The texts of later saves that got no response, and may be stored.
 * @property {string} conflict What another tab did to the draft while this one changed it, or "".
 * @property {Error | undefined} error Why the latest save failed.
 */

const SAVE_DELAY_MILLIS = 300;
const CONFLICT_STATUS = 409;
/** @type {Draft} */
const EMPTY_DRAFT = { text: "", also_to: [] };

/** @type {Map<number, DraftState>} */
const statesById = new Map();
/** @type {Promise<unknown>} */
let lastOperation = Promise.resolve();
let isSaveScheduled = false;
let onReplacement = () => {};

/** @param {() => void} listener Runs as soon as anything but `changeDraft` has replaced a draft. */
export function listenToDrafts(listener) {
  onReplacement = listener;
}

/** @param {number} id */
function getState(id) {
  const state = statesById.get(id) ?? {
    current: EMPTY_DRAFT,
    stored: EMPTY_DRAFT,
    unansweredTexts: [],
    conflict: "",
    error: undefined,
  };
  statesById.set(id, state);
  return state;
}

/** @param {DraftState} state */
const isUnsaved = (state) => state.current !== state.stored;

/**
 * Runs `operation` after all earlier ones, so that an old text never replaces a newer one.
 * @template T
 * @param {() => Promise<T>} operation
 */
function queueOperation(operation) {
  const result = lastOperation.then(operation, operation);
  lastOperation = result;
  return result;
}

/** @param {number} id */
export const getCurrentDraft = (id) => getState(id).current;

/** @param {number} id */
export function describeDraftProblem(id) {
  const { error, conflict } = getState(id);
  return error ? `The draft is not saved: ${error.message}.` : conflict;
}

/** @param {number} id The contact whose draft follows the daemon's, unless it has unsaved changes. */
export function loadDraft(id) {
  return queueOperation(async () => {
    const [state, stored] = [getState(id), await getDraft(id)];
    // The daemon stores no recipients without a text.
    if (isUnsaved(state) || (!stored.text && !state.stored.text)) return;
    [state.current, state.stored] = [stored, stored];
    onReplacement();
  });
}

/**
 * @param {number} id
 * @param {Partial<Draft>} change
 */
export function changeDraft(id, change) {
  const state = getState(id);
  state.current = { ...state.current, ...change };
  if (!state.current.text) state.conflict = "";
  if (isSaveScheduled) return;
  isSaveScheduled = true;
  setTimeout(() => {
    isSaveScheduled = false;
    saveDrafts();
  }, SAVE_DELAY_MILLIS);
}

/**
 * Keeps both the unsaved text of `state` and the text that another tab has stored.
 * @param {DraftState} state
 * @param {Draft} stored
 */
function mergeDraft(state, stored) {
  state.stored = stored;
  if (state.unansweredTexts.includes(stored.text)) return;
  state.conflict = stored.text
    ? "Another tab has changed this draft too. The editor has both versions."
    : "Another tab has sent or deleted this draft. Check the conversation before you send it.";
  const text = [stored.text, state.current.text].filter(Boolean).join("\n\n");
  state.current = { ...state.current, text };
}

/** @param {number} id */
async function saveDraft(id) {
  const state = getState(id);
  const draft = state.current;
  if (!isUnsaved(state)) return;
  try {
    await storeDraft(id, draft, state.stored.text);
    [state.stored, state.unansweredTexts, state.error] = [draft, [], undefined];
  } catch (error) {
    if (!(error instanceof ApiError)) state.unansweredTexts = [...new Set([...state.unansweredTexts, draft.text])];
    if (!(error instanceof ApiError && error.status === CONFLICT_STATUS)) throw error;
    const stored = await getDraft(id);
    if (stored.text === state.stored.text) throw error;
    mergeDraft(state, stored);
    onReplacement();
  }
}

/** Stores every unsaved draft. A failure concerns only its draft, and the refresh loop repeats that save. */
export function saveDrafts() {
  return queueOperation(async () => {
    for (const [id, state] of statesById) {
      await saveDraft(id).catch((error) => {
        state.error = error;
      });
    }
  });
}

/**
 * Runs `request`, in which the daemon removes the draft for contact `id`, and then forgets that draft.
 * @template T
 * @param {number} id
 * @param {(saveDraft: () => Promise<void>) => Promise<T>} request
 */
export function consumeDraft(id, request) {
  return queueOperation(async () => {
    const result = await request(() => saveDraft(id));
    statesById.delete(id);
    onReplacement();
    return result;
  });
}

export function listUnsavedDrafts() {
  const texts = [...statesById.values()].filter(isUnsaved).map((state) => state.current.text);
  return texts.filter((text) => text.trim());
}

window.addEventListener("beforeunload", (event) => {
  if (listUnsavedDrafts().length > 0) event.preventDefault();
  saveDrafts();
});
