// Drafts, which the daemon keeps in its encrypted store. They never reach the browser's storage.

import { getDraft, queueMessage, storeDraft } from "./api.js";
import { ApiError } from "./session.js";

/** @typedef {import("./api.js").Draft} Draft */
/**
 * @typedef {object} DraftState
 * @property {Draft} current What this tab shows. It is the object `stored` unless it has unsaved changes.
 * @property {Draft} stored What the daemon had when this tab last heard from it.
 * @property {Draft[]} unanswered The later saves that got no response, and may be stored.
 * @property {string} conflict What another tab did to the draft while this one changed it, or "".
 * @property {number} conflictCount
 * @property {Error | undefined} error Why the latest save failed.
 */

const SAVE_DELAY_MILLIS = 300;
const CONFLICT_STATUS = 409;
const TOO_LARGE_STATUS = 413;
const MAX_SAVE_ATTEMPTS = 3;
const PARAGRAPH_SEPARATOR = "\n\n";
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
    unanswered: [],
    conflict: "",
    conflictCount: 0,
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
    if (isUnsaved(state) || (!stored.text && areDraftsEqual(stored, state.stored))) return;
    [state.current, state.stored] = [stored, stored];
    if (!stored.text) state.conflict = "";
    onReplacement();
  });
}

/**
 * @param {number} id
 * @param {Partial<Draft>} change
 */
export function changeDraft(id, change) {
  const state = getState(id);
  // A conflict concerns neither an emptied draft nor the next one.
  if (!state.current.text || change.text === "") state.conflict = "";
  state.current = { ...state.current, ...change };
  // Another tab could send to a removed recipient during the delay.
  if (change.also_to) saveDrafts();
  if (isSaveScheduled) return;
  isSaveScheduled = true;
  setTimeout(() => {
    isSaveScheduled = false;
    saveDrafts();
  }, SAVE_DELAY_MILLIS);
}

/** @type {(left: Draft, right: Draft) => boolean} */
const areDraftsEqual = (left, right) => left.text === right.text && left.also_to.join() === right.also_to.join();

/**
 * Applies the changes of two tabs to the text `base`. A paragraph that both have changed is kept in both versions.
 * @type {(base: string, own: string, other: string) => string}
 */
function mergeTexts(...texts) {
  const [base = [], own = [], other = []] = texts.map((text) => text.split(PARAGRAPH_SEPARATOR));
  const versions = Array.from({ length: Math.max(own.length, other.length) }, (_, index) => {
    const changed = [...new Set([other[index], own[index]])].filter((paragraph) => paragraph !== base[index]);
    return changed.length > 0 ? changed : [base[index]];
  });
  const merged = versions.flat().filter((paragraph) => paragraph !== undefined);
  /** @type {(paragraphs: string[], paragraph: string) => number} */
  const countCopies = (paragraphs, paragraph) => paragraphs.filter((candidate) => candidate === paragraph).length;
  // A paragraph that an insertion has moved has two indices.
  return merged
    .filter(
      (paragraph, index) =>
        countCopies(merged.slice(0, index), paragraph) <
        Math.max(countCopies(own, paragraph), countCopies(other, paragraph)),
    )
    .join(PARAGRAPH_SEPARATOR);
}

/**
 * Merges the draft of `state` with the one that another tab has stored. A recipient that either has removed stays removed.
 * @param {DraftState} state
 * @param {Draft} stored
 */
function mergeDraft(state, stored) {
  const [base, own, unanswered] = [state.stored, state.current, state.unanswered];
  state.stored = stored;
  if (unanswered.some((draft) => areDraftsEqual(draft, stored))) return;
  const baseIds = [base, ...unanswered].flatMap((draft) => draft.also_to);
  const isKept = (/** @type {number} */ id) =>
    !baseIds.includes(id) || (own.also_to.includes(id) && stored.also_to.includes(id));
  const ids = [...new Set([...stored.also_to, ...own.also_to])].filter(isKept);
  let text = own.text === base.text ? stored.text : own.text || stored.text;
  if (own.text && stored.text) text = mergeTexts(base.text, own.text, stored.text);
  state.current = { text, also_to: ids };
  state.conflictCount++;
  const versions = [own.text, stored.text].includes(text) ? "" : " The editor has both versions.";
  state.conflict =
    stored.text || !base.text
      ? `Another tab has changed this draft too.${versions} Check its text and recipients before you send it.`
      : "Another tab has sent or deleted this draft. Check the conversation before you send it again.";
}

/**
 * Merges the stored draft if its change by another tab has caused `error`. Otherwise throws `error`.
 * @param {number} id
 * @param {unknown} error
 */
async function resolveConflict(id, error) {
  if (!(error instanceof ApiError && error.status === CONFLICT_STATUS)) throw error;
  const [state, stored] = [getState(id), await getDraft(id)];
  if (areDraftsEqual(stored, state.stored)) throw error;
  mergeDraft(state, stored);
  onReplacement();
}

/** @param {number} id */
async function saveDraft(id) {
  const state = getState(id);
  for (let attempt = 0; attempt < MAX_SAVE_ATTEMPTS && isUnsaved(state); attempt++) {
    const draft = state.current;
    try {
      await storeDraft(id, draft, state.stored);
      [state.stored, state.unanswered, state.error] = [draft, [], undefined];
      return;
    } catch (error) {
      if (!(error instanceof ApiError)) state.unanswered = [...new Set([...state.unanswered, draft])];
      else if (error.status === TOO_LARGE_STATUS) throw new Error("it is too long; shorten it");
      await resolveConflict(id, error);
    }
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

/** @param {number} id */
function forgetDraft(id) {
  statesById.delete(id);
  onReplacement();
}

/**
 * Runs `request`, in which the daemon removes the draft for contact `id`, and then forgets that draft.
 * @template T
 * @param {number} id
 * @param {() => Promise<T>} request
 */
export function consumeDraft(id, request) {
  return queueOperation(async () => {
    const result = await request();
    forgetDraft(id);
    return result;
  });
}

/**
 * Queues the draft for contact `id` as this tab shows it now. Returns false if another tab has changed or sent it instead,
 * or `confirmDraft` gives no options.
 * @param {number} id
 * @param {(draft: Draft) => Promise<import("./api.js").SendOptions | undefined>} confirmDraft
 */
export async function queueDraft(id, confirmDraft) {
  const state = getState(id);
  const { current: draft, conflictCount } = state;
  const options = await confirmDraft(draft);
  if (!options) return false;
  return queueOperation(async () => {
    await saveDraft(id);
    if (state.conflictCount > conflictCount) return false;
    // A load that was in progress at the click may have replaced the draft that the user saw.
    [state.current, state.stored] = [draft, draft];
    try {
      // The daemon queues only the draft that it has stored, and removes it in the same transaction.
      await queueMessage(id, draft, options);
    } catch (error) {
      await resolveConflict(id, error);
      return false;
    }
    forgetDraft(id);
    return true;
  });
}

/** Forgets the unsaved changes, so that they do not keep the page from being replaced. */
export const discardDrafts = () => statesById.clear();

export function listUnsavedDrafts() {
  const texts = [...statesById.values()].filter(isUnsaved).map((state) => state.current.text);
  return texts.filter((text) => text.trim());
}

window.addEventListener("beforeunload", (event) => {
  if (listUnsavedDrafts().length > 0) event.preventDefault();
  saveDrafts();
});
