// The session, the refresh loop and the user's actions.

import * as api from "./api.js";
import { deleteDraft, listDrafts, listenToComposer, showDraft } from "./composer.js";
import { compareFingerprints } from "./contact.js";
import { formatCount, getElement, getTypedElement, setText, showDialog } from "./dom.js";
import { focusEntry, listenToList, renderList } from "./list.js";
import { renderFailure, renderStatus } from "./status.js";
import { isAtEnd, scrollToEnd, Thread } from "./thread.js";

const REFRESH_MILLIS = 1000;
/** The failed connections after which the session ends, because another program could take the port. */
const MAX_FAILURE_COUNT = 3;

const app = getElement("app");

let ownId = 0;
/** @type {api.Conversation[]} */
let conversations = [];
/** Summarizes the status for which `conversations` was loaded. It is "" if they are outdated. */
let listVersion = "";
/** @type {Thread | undefined} */
let thread;
let failureCount = 0;
let lastTask = Promise.resolve();

/**
 * Runs `task` after all earlier ones, so that an old response never replaces a newer one.
 * @param {() => Promise<void> | void} task
 */
function queueTask(task) {
  lastTask = lastTask.then(() => (api.hasToken() ? task() : undefined)).catch(reportError);
  return lastTask;
}

/**
 * Queues `action`, and then a reload of everything that it may have changed.
 * @param {() => Promise<void> | void} action
 */
function queueAction(action) {
  return queueTask(async () => {
    await action();
    listVersion = "";
    await refreshPage();
  });
}

/** @param {unknown} error */
function reportError(error) {
  if (error instanceof api.ApiError && error.status !== 401) renderFailure(error.message);
  else if (error instanceof api.ApiError || ++failureCount >= MAX_FAILURE_COUNT) {
    endSession("The client has stopped. Queued messages are sent when it runs again.");
  } else renderFailure("The client does not answer.");
}

/** @param {string} reason */
function endSession(reason) {
  api.removeToken();
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  for (const id of ["entries", "messages"]) getElement(id).replaceChildren();
  app.hidden = true;
  getElement("signed-out").hidden = false;
  setText("signed-out-reason", reason);
  getElement("unsent-drafts").hidden = listDrafts().length === 0;
  getTypedElement("unsent-text", HTMLTextAreaElement).value = listDrafts().join("\n\n");
}

async function refreshPage() {
  const status = await api.getStatus();
  failureCount = 0;
  ownId = status.id;
  app.hidden = false;
  getElement("signed-out").hidden = true;
  setText("own-contact", status.name);
  renderStatus(status);

  // The list can be long, so it is loaded only after a change and once in each round.
  const version = [
    status.inbox_count,
    status.outbox_count,
    status.directory_length,
    status.network?.next_send_unix_millis,
  ].join();
  const isOutdated = version !== listVersion;
  if (isOutdated) {
    conversations = await api.listConversations();
    listVersion = version;
  }
  const wasMarked = thread !== undefined && (await refreshThread(thread));
  if (isOutdated || wasMarked) await refreshList();
}

/**
 * Returns whether it marked messages as read.
 * @param {Thread} openThread
 */
async function refreshThread(openThread) {
  const { id } = openThread.contact;
  [openThread.contact] = await Promise.all([api.getContact(id), openThread.loadMessages()]);
  openThread.renderView();
  const conversation = conversations.find(({ contact }) => contact.id === id);
  if (!conversation?.unread_count || document.hidden || !isAtEnd()) return false;
  await api.markRead(id, openThread.getEndPosition());
  conversation.unread_count = 0;
  return true;
}

async function refreshList() {
  const unreadCount = conversations.reduce((sum, conversation) => sum + conversation.unread_count, 0);
  setText("announcement", unreadCount > 0 ? formatCount(unreadCount, "unread message") : "");
  await renderList(conversations, thread?.contact.id);
}

/** @param {Thread | undefined} nextThread */
function showThread(nextThread) {
  thread = nextThread;
  app.dataset.view = thread ? "thread" : "list";
  getElement("thread").hidden = !thread;
  getElement("no-conversation").hidden = Boolean(thread);
  getElement("messages").replaceChildren();
  setText("action-error", "");
  thread?.renderView();
}

/** @param {number} id */
async function openThread(id) {
  const nextThread = new Thread(await api.getContact(id));
  await nextThread.loadMessages();
  showThread(nextThread);
  showDraft(id);
  scrollToEnd();
  // On a touch screen, the keyboard would cover the messages.
  const canType = !getElement("composer").hidden && matchMedia("(pointer: fine)").matches;
  getElement(canType ? "text" : "contact-name").focus();
}

/** @param {api.Contact} contact */
async function closeThread({ id }) {
  await queueAction(() => showThread(undefined));
  focusEntry(id);
}

/** @param {api.Contact} [peer] */
async function showFingerprints(peer) {
  await compareFingerprints(ownId, peer);
  await queueAction(() => {});
}

/** @param {api.Contact} contact */
async function deleteThread(contact) {
  setText("deletion-name", contact.name);
  if (!(await showDialog("deletion"))) return;
  await api.deleteConversation(contact.id);
  deleteDraft(contact.id);
  await closeThread(contact);
}

/**
 * @param {string} id A button of the open conversation.
 * @param {(contact: api.Contact) => Promise<void>} action
 */
function listenToButton(id, action) {
  getElement(id).addEventListener("click", async () => {
    setText("action-error", "");
    try {
      if (thread) await action(thread.contact);
    } catch (error) {
      setText(
        "action-error",
        `Failed: ${error instanceof api.ApiError ? error.message : "the client did not answer"}.`,
      );
    }
  });
}

/** Exchanges the code in the URL for the token. */
async function startSession() {
  const code = location.hash.slice(1);
  history.replaceState(null, "", "/");
  let reason = "This page needs a link from the client on this device.";
  if (code) {
    await api.logIn(code).catch(() => {
      reason = "This link has been used or has expired. A link works once, within five minutes.";
    });
  }
  if (api.hasToken()) await queueAction(() => {});
  else endSession(reason);
}

async function runRefreshLoop() {
  await queueTask(refreshPage);
  setTimeout(runRefreshLoop, REFRESH_MILLIS);
}

listenToList(
  () => queueTask(refreshList),
  (id) => queueAction(() => openThread(id)),
);
listenToComposer(() => queueAction(scrollToEnd));
listenToButton("back", closeThread);
listenToButton("show-fingerprints", showFingerprints);
listenToButton("ask-delete", deleteThread);
listenToButton("load-earlier", () => queueAction(() => thread?.addPage()));
listenToButton("notice-action", (contact) => {
  const id = contact.replacement_id;
  return id === null ? showFingerprints(contact) : queueAction(() => openThread(id));
});
getElement("own-contact").addEventListener("click", () => showFingerprints().catch(reportError));
window.addEventListener("hashchange", startSession);

await startSession();
await runRefreshLoop();
