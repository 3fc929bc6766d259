// The outer page. It owns the workers, so that the client keeps running while a lock reloads the frame with the mail.

import { createElement, getElement, getTypedElement, setText } from "./dom.js";
import { Inbox } from "./inbox.js";
import { endSession, logIn } from "./session.js";
import { fetchFromClient } from "./transport.js";
import { startWorker } from "./workers.js";

/** `EXIT_ID` in page.rs. */
const EXIT_ID = 0;
const NEWLINE = 10;
const NO_CONTENT_STATUS = 204;

const form = getTypedElement("setup-form", HTMLFormElement);
const invitation = getTypedElement("invitation", HTMLTextAreaElement);
const passphrase = getTypedElement("passphrase", HTMLInputElement);
const repetition = getTypedElement("repetition", HTMLInputElement);

const inbox = new Inbox();
/**
 * Where the response to each unanswered request goes.
 * @type {Map<number, MessagePort>}
 */
const portsByRequestId = new Map();
let nextRequestId = EXIT_ID + 1;
/** @type {Worker | undefined} */
let supervisor;

/**
 * Ends every worker, which frees the keys and the files. A failed thread can hold a lock that the others wait for.
 * @param {string} notice
 * @param {boolean} isError
 */
function endClient(notice, isError) {
  supervisor?.terminate();
  endSession();
  document.querySelector("iframe")?.remove();
  form.reset();
  [getElement("setup").hidden, form.hidden] = [false, true];
  setText("title", "qpost");
  setText("setup-notice", isError ? "" : notice);
  setText("setup-error", isError ? notice : "");
}

/** @param {string} cause */
const reportFailure = (cause) => endClient(`The client has stopped: ${cause}. Reload this page to start it.`, true);

/** @param {import("./inbox.js").Message} message */
function handleResponse({ id, bytes }) {
  const headLength = bytes.indexOf(NEWLINE);
  const head = JSON.parse(new TextDecoder().decode(bytes.subarray(0, headLength)));
  const body = bytes.subarray(headLength + 1);
  if (id !== EXIT_ID) {
    portsByRequestId.get(id)?.postMessage({ ...head, body: head.status === NO_CONTENT_STATUS ? null : body });
    portsByRequestId.delete(id);
    return;
  }
  const { error, is_wiped: isWiped } = JSON.parse(new TextDecoder().decode(body));
  if (error) reportFailure(error);
  else if (isWiped) endClient("This client is wiped: its keys and messages are erased.", false);
  else endClient("The client has stopped. Reload this page to start it.", false);
}

/** @param {MessageEvent} event A request of this page or of its frame, from transport.js. */
function forwardRequest({ origin, data: { body = "", ...head }, ports: [port] }) {
  if (origin !== location.origin || !port) return;
  portsByRequestId.set(nextRequestId, port);
  inbox.addMessage({ id: nextRequestId++, bytes: new TextEncoder().encode(`${JSON.stringify(head)}\n${body}`) });
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
async function fetchJson(method, path, body) {
  const response = await fetchFromClient(path, { method, headers: {}, body: JSON.stringify(body) });
  const value = await response.json();
  if (!response.ok) throw new Error(value.error);
  return value;
}

async function renderForm() {
  const { has_identity: hasIdentity } = await fetchJson("GET", "/setup");
  setText("title", hasIdentity ? "Start qpost" : "Join qpost");
  for (const id of ["invitation-label", "repetition-label", "passphrase-advice"]) getElement(id).hidden = hasIdentity;
  [invitation.disabled, repetition.disabled, form.hidden] = [hasIdentity, hasIdentity, false];
  setText("setup-notice", "");
  (hasIdentity ? passphrase : invitation).focus();
}

async function openClient() {
  if (!repetition.disabled && repetition.value !== passphrase.value) throw new Error("the two passphrases differ");
  await fetchJson("POST", "/setup", { invitation: invitation.value, passphrase: passphrase.value });
  form.reset();
  // The frame shares this tab's session storage, so the code enters no URL.
  await logIn(new URL((await fetchJson("POST", "/v1/page-links")).url).hash.slice(1));
  getElement("setup").hidden = true;
  const frame = createElement("iframe", { src: "/mail.html", title: "Mail" });
  document.body.append(frame);
  frame.focus();
}

function startSupervisor() {
  supervisor = startWorker("supervisor", reportFailure);
  supervisor.addEventListener("message", ({ data }) => {
    if (data.type === "failure") reportFailure(data.cause);
    else if (data.type === "send") handleResponse(data);
    else inbox.handleCall(data);
  });
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  form.inert = true;
  setText("setup-error", "");
  try {
    await openClient();
  } catch (error) {
    setText("setup-error", `Not started: ${error instanceof Error ? error.message : error}.`);
    form.inert = false;
    // The client can have been created before the failure.
    await renderForm();
  }
});
window.addEventListener("message", forwardRequest);
endSession();

if (!crossOriginIsolated) {
  endClient("qpost cannot start, because this site lacks HTTPS or the headers that isolate it from other sites.", true);
} else {
  navigator.locks.request("client", { ifAvailable: true }, (lock) => {
    if (!lock) return endClient("qpost is open in another tab or window. Close that, and reload this page.", true);
    startSupervisor();
    renderForm();
    // The lock ends with this document.
    return new Promise(() => {});
  });
}
