// The lock, the stop and the wipe of the client.

import * as api from "./api.js";
import { getElement, getTypedElement, selectSeconds, setText, showDialog } from "./dom.js";
import { discardDrafts, listUnsavedDrafts, saveDrafts } from "./drafts.js";
import { endSession, hasSession, recordActivity } from "./session.js";
import { startTimers } from "./timers.js";

/** The longest wait for the saving of drafts and timers before a lock. */
const SAVE_TIMEOUT_MILLIS = 500;
/** The longest wait for the state of the lock, which a running client answers without its disk. */
const PROBE_TIMEOUT_MILLIS = 1000;
/** The keys of the session storage, which outlasts the document. */
const EXIT_KEY = "exit";
const DRAFT_LOSS_KEY = "draft-loss";

/**
 * @typedef {object} Exit The progress of a stop or a wipe. The client answers like a locked one until it has exited.
 * @property {string} notice
 * @property {boolean} isWipe
 * @property {"requested" | "confirmed" | "failed"} state
 */

/** Reaches the other tabs of this client in this browser. */
const channel = new BroadcastChannel("device");

const passphraseInput = getTypedElement("unlock-passphrase", HTMLInputElement);
const idleSelect = getTypedElement("idle-time", HTMLSelectElement);

/** Whether this document has ever had a name or a text. */
let hasShownMail = false;
/** @type {(notice: string) => void} */
let showExitNotice = () => {};

/** Loads a new document. Nothing else removes every text, photo and undo history from the browser's reach. */
function replaceDocument() {
  document.body.hidden = true;
  document.title = "qpost";
  if (listUnsavedDrafts().length > 0) sessionStorage.setItem(DRAFT_LOSS_KEY, "true");
  discardDrafts();
  location.reload();
}

export function hideLockScreen() {
  hasShownMail = true;
  if (!getElement("locked").hidden) getElement("own-contact").focus();
  getElement("locked").hidden = true;
  if (!sessionStorage.getItem(DRAFT_LOSS_KEY)) return;
  sessionStorage.removeItem(DRAFT_LOSS_KEY);
  setText("report-text", "The client locked or stopped before it had saved what you typed last. Check your drafts.");
}

export function showLockScreen() {
  if (hasShownMail) return replaceDocument();
  if (!getElement("locked").hidden) return;
  [getElement("locked").hidden, getElement("signed-out").hidden] = [false, true];
  passphraseInput.focus();
}

/** Conceals the mail for as long as the client does not answer. Only it could report a lock or a wipe by a command. */
export async function concealIfUnresponsive() {
  const app = getElement("app");
  const timer = setTimeout(() => app.toggleAttribute("data-is-concealed", true), PROBE_TIMEOUT_MILLIS);
  // A refresh reports the failure.
  await api.getLockStatus().catch(() => {});
  clearTimeout(timer);
  app.removeAttribute("data-is-concealed");
}

/** @param {unknown} error */
const describeError = (error) => `Failed: ${error instanceof Error ? error.message : error}.`;

async function showDevice(errorText = "") {
  const { has_passphrase: hasPassphrase, idle_seconds: idleSeconds } = await api.getLockStatus();
  getElement("no-passphrase").hidden = hasPassphrase;
  idleSelect.disabled = !hasPassphrase;
  selectSeconds(idleSelect, idleSeconds);
  setText("device-error", errorText);
  await showDialog("device");
}

/** Every tab of this browser runs it, and so saves its own drafts. */
async function lockTab() {
  // The mail is hidden at once, also if the client is slow.
  document.body.hidden = true;
  try {
    const saves = Promise.allSettled([saveDrafts(), startTimers()]);
    await Promise.race([saves, new Promise((resolve) => setTimeout(resolve, SAVE_TIMEOUT_MILLIS))]);
    await api.lockClient();
    replaceDocument();
  } catch (error) {
    document.body.hidden = false;
    throw error;
  }
}

async function lockClient() {
  channel.postMessage("lock");
  await lockTab().catch((error) => showDevice(`Not locked: ${error.message}.`));
}

/** @type {() => Exit | null} */
const loadExit = () => JSON.parse(sessionStorage.getItem(EXIT_KEY) ?? "null");

export const isWipeRequested = () => loadExit()?.isWipe && loadExit()?.state === "requested";

/**
 * Returns what the page says in place of the lock screen during and after a stop or a wipe.
 * @param {boolean} isListening Whether the client still answers.
 */
export function findExitNotice(isListening) {
  const exit = loadExit();
  return exit && (exit.isWipe || isListening) ? exit.notice : undefined;
}

export const forgetExitNotice = () => sessionStorage.removeItem(EXIT_KEY);

/** @param {Exit} exit */
function applyExit(exit) {
  if (exit.isWipe && exit.state === "confirmed") endSession();
  sessionStorage.setItem(EXIT_KEY, JSON.stringify(exit));
  // The mail is removed at once, also if the client is slow.
  if (exit.state === "requested") return exit.isWipe ? showExitNotice(exit.notice) : undefined;
  if (hasShownMail) return replaceDocument();
  // The lock screen has nothing to remove, and the client may exit before a new document has loaded.
  passphraseInput.value = "";
  showExitNotice(exit.notice);
  if (!hasSession()) forgetExitNotice();
}

/** @param {Exit} exit */
function announceExit(exit) {
  channel.postMessage(exit);
  applyExit(exit);
}

async function stopClient() {
  const exit = { notice: "The client is stopping.", isWipe: false };
  await saveDrafts();
  announceExit({ ...exit, state: "requested" });
  await api.stopClient();
  announceExit({ ...exit, state: "confirmed" });
}

async function wipeClient() {
  if (!(await showDialog("wiping"))) return;
  announceExit({ notice: "The client has not confirmed the wipe yet.", isWipe: true, state: "requested" });
  try {
    await api.wipeClient();
    const notice = "This client is wiped: its keys are erased. Its terminal names any file that it cannot remove.";
    announceExit({ notice, isWipe: true, state: "confirmed" });
  } catch (error) {
    const cause = error instanceof Error ? error.message : error;
    const notice = `The wipe may be incomplete: ${cause}. Run qpost client wipe --dir DIRECTORY.`;
    announceExit({ notice, isWipe: true, state: "failed" });
  }
}

/**
 * @param {() => Promise<void>} refreshPage
 * @param {(notice: string) => void} showNotice Shows only the result of a stop or a wipe.
 */
export function listenToDevice(refreshPage, showNotice) {
  showExitNotice = showNotice;
  /** @type {(errorId: string, action: () => Promise<unknown>) => () => void} */
  const createListener = (errorId, action) => () => action().catch((error) => setText(errorId, describeError(error)));
  for (const type of ["keydown", "pointerdown", "wheel"]) {
    window.addEventListener(type, recordActivity, { capture: true, passive: true });
  }
  channel.addEventListener("message", ({ data }) => {
    // The tab that sent it reports a failure.
    if (data === "lock") lockTab().catch(() => {});
    else applyExit(data);
  });
  // A hidden tab refreshes rarely.
  document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
  getElement("lock").addEventListener("click", createListener("status-problem", lockClient));
  getElement("show-device").addEventListener(
    "click",
    createListener("status-problem", () => showDevice()),
  );
  for (const view of ["device", "locked"]) {
    getElement(`${view}-stop`).addEventListener("click", createListener(`${view}-error`, stopClient));
    getElement(`${view}-wipe`).addEventListener("click", createListener(`${view}-error`, wipeClient));
  }
  idleSelect.addEventListener(
    "change",
    createListener("device-error", () => api.setIdleSeconds(Number(idleSelect.value) || null)),
  );
  const unlockClient = createListener("locked-error", async () => {
    const passphrase = passphraseInput.value;
    passphraseInput.value = "";
    setText("locked-error", "");
    await api.unlockClient(passphrase);
    await refreshPage();
  });
  getElement("unlock-form").addEventListener("submit", (event) => {
    event.preventDefault();
    unlockClient();
  });
}
