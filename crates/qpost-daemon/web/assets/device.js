// The lock, the stop and the wipe of the client.

import * as api from "./api.js";
import { getElement, getTypedElement, selectSeconds, setText, showDialog } from "./dom.js";
import { discardDrafts, saveDrafts } from "./drafts.js";
import { endSession, recordActivity } from "./session.js";

/** The longest wait for the saving of drafts before a lock. */
const SAVE_TIMEOUT_MILLIS = 500;

const passphraseInput = getTypedElement("unlock-passphrase", HTMLInputElement);
const idleSelect = getTypedElement("idle-time", HTMLSelectElement);

/** Whether this document has ever had a name or a text. */
let hasShownMail = false;

/** Loads a new document. Nothing else removes every text, photo and undo history from the browser's reach. */
function replaceDocument() {
  document.body.hidden = true;
  document.title = "qpost";
  discardDrafts();
  location.reload();
}

export function hideLockScreen() {
  hasShownMail = true;
  getElement("locked").hidden = true;
}

export function showLockScreen() {
  if (hasShownMail) return replaceDocument();
  if (!getElement("locked").hidden) return;
  [getElement("locked").hidden, getElement("signed-out").hidden] = [false, true];
  passphraseInput.focus();
}

/** @param {unknown} error */
const describeError = (error) => `Failed: ${error instanceof Error ? error.message : error}.`;

async function showDevice() {
  const { has_passphrase: hasPassphrase, idle_seconds: idleSeconds } = await api.getLockStatus();
  getElement("no-passphrase").hidden = hasPassphrase;
  idleSelect.disabled = !hasPassphrase;
  selectSeconds(idleSelect, idleSeconds);
  setText("device-error", "");
  await showDialog("device");
}

async function lockClient() {
  // The mail is hidden at once, also if the client is slow.
  document.body.hidden = true;
  try {
    await Promise.race([saveDrafts(), new Promise((resolve) => setTimeout(resolve, SAVE_TIMEOUT_MILLIS))]);
    await api.lockClient();
    replaceDocument();
  } catch (error) {
    document.body.hidden = false;
    await showDevice();
    setText("device-error", `Not locked: ${error instanceof Error ? error.message : error}.`);
  }
}

async function stopClient() {
  await saveDrafts();
  await api.stopClient();
  replaceDocument();
}

async function wipeClient() {
  if (!(await showDialog("wiping"))) return;
  await api.wipeClient();
  endSession();
  replaceDocument();
}

/** @param {() => Promise<void>} refreshPage */
export function listenToDevice(refreshPage) {
  /** @type {(errorId: string, action: () => Promise<unknown>) => () => void} */
  const createListener = (errorId, action) => () => action().catch((error) => setText(errorId, describeError(error)));
  for (const type of ["keydown", "pointerdown", "wheel"]) {
    window.addEventListener(type, recordActivity, { capture: true, passive: true });
  }
  // A hidden tab refreshes rarely.
  document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
  getElement("lock").addEventListener("click", createListener("status-problem", lockClient));
  getElement("show-device").addEventListener("click", createListener("status-problem", showDevice));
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
