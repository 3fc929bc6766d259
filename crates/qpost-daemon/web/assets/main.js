// The session, the refresh loop and the user's actions.

import * as api from "./api.js";
import { renderAttachmentEstimate } from "./attachment.js";
import { listenToBackups, renderBackups } from "./backups.js";
import {
  cancelMessage,
  describeDeletion,
  releaseMessage,
  renderDeletedCopies,
  unblockContact,
} from "./cancellation.js";
import {
  canLeaveConversation,
  listenToComposer,
  refreshDraft,
  renderEstimate,
  showDraft,
  updateEditor,
  waitForSends,
} from "./composer.js";
import { compareFingerprints, confirmBlock } from "./contact.js";
import {
  concealIfUnresponsive,
  findExitNotice,
  forgetExitNotice,
  hideLockScreen,
  isWipeRequested,
  listenToDevice,
  showLockScreen,
} from "./device.js";
import {
  clearRenderedContent,
  closeDialogs,
  formatCount,
  getElement,
  getTypedElement,
  ignoreRepeatedClicks,
  setText,
  showDialog,
} from "./dom.js";
import { consumeDraft, listUnsavedDrafts, saveDrafts } from "./drafts.js";
import { chooseLifetime, listenToDeletions, renderLifetime } from "./erasure.js";
import { listenToFiles } from "./files.js";
import { listenToFlooders, renderFlooders } from "./floods.js";
import { closeStaleForwarding, forwardMessage } from "./forwarding.js";
import { applyGroupAction, editMembers, listenToMembers, listGroups } from "./groups.js";
import { focusEntry, listenToList, renderList } from "./list.js";
import { renderMailboxes } from "./mailboxes.js";
import * as session from "./session.js";
import { renderFailure, renderStatus } from "./status.js";
import { Thread } from "./thread.js";
import { observeShownContent, startTimers } from "./timers.js";

const REFRESH_MILLIS = 1000;
/** The duration of a task from which the page asks whether the client answers at all. */
const PROBE_DELAY_MILLIS = 1000;
/** The duration of a task from which the status counts as unknown, as when the daemon is suspended. */
const RESPONSE_TIMEOUT_MILLIS = 3000;
/** The duration from which the page removes the mail, which it has only concealed until then. */
const HIDING_TIMEOUT_MILLIS = 30_000;

const app = getElement("app");

let ownId = 0;
/** @type {api.Conversation[]} */
let conversations = [];
/** Summarizes the status for which `conversations` was loaded. It is "" if they are outdated. */
let listVersion = "";
/** @type {Thread | undefined} */
let thread;
/** @type {api.Contact[]} */
let unreadableSenders = [];
/** @type {api.Contact[]} */
let groups = [];
/** The conversations that had a message to release when the status counted `count` of those. */
let releasable = { count: 0, ids: new Set(/** @type {number[]} */ ([])) };
let isSearchQueued = false;
let pendingSelectionCount = 0;
let lastTask = Promise.resolve();
/**
 * The element that had the focus when the connection was lost.
 * @type {string | undefined}
 */
let focusedId;

/**
 * Runs `task` after all earlier ones, so that an old response never replaces a newer one.
 * @param {() => Promise<void> | void} task
 */
function queueTask(task) {
  const runTask = async () => {
    if (!session.hasSession()) return;
    const problem = "The client does not answer. If you suspended it with Ctrl+Z, type fg in its terminal.";
    const timers = [
      setTimeout(concealIfUnresponsive, PROBE_DELAY_MILLIS),
      setTimeout(() => renderFailure(problem), RESPONSE_TIMEOUT_MILLIS),
      setTimeout(() => app.hidden || showSignedOut(problem, ""), HIDING_TIMEOUT_MILLIS),
    ];
    try {
      if (!session.hasToken()) await session.resumeSession().then(forgetExitNotice);
      await task();
    } finally {
      timers.forEach(clearTimeout);
    }
  };
  lastTask = lastTask.then(runTask).catch(reportError);
  return lastTask;
}

/**
 * Queues `action`, and then a reload of everything that it may have changed.
 * @param {() => unknown} action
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
  // A request can outlast the confirmation of a wipe.
  if (!session.hasSession()) return;
  const exitNotice = findExitNotice(session.hasToken());
  if (exitNotice && (session.isLockedError(error) || !session.hasToken())) showSignedOut(exitNotice, "");
  else if (session.isLockedError(error)) showLockScreen();
  else if (session.hasToken()) renderFailure(error instanceof Error ? error.message : String(error));
  else if (error instanceof session.ApiError) showSignedOut("This tab's session has ended.");
  else if (error instanceof session.ProofError)
    showSignedOut(
      "This tab's session has ended if you changed the passphrase or restored a backup. Otherwise another program has the client's port.",
    );
  else
    showSignedOut(
      "The client has stopped or was wiped. If it runs again, it sends queued messages, and this page reconnects.",
      "run-help",
    );
}

/**
 * Removes every message, name and stored draft from the page, because a stopped client is locked.
 * @param {string} reason
 * @param {"link-help" | "run-help" | ""} helpId The advice that follows `reason`.
 */
function showSignedOut(reason, helpId = "link-help") {
  if (!app.hidden) focusedId = document.activeElement?.id;
  getElement("locked").hidden = true;
  for (const id of ["link-help", "run-help"]) getElement(id).hidden = id !== helpId;
  listVersion = "";
  document.title = "qpost";
  closeDialogs();
  // `send-error` warns of an unanswered send, which the user must see after the reconnection.
  clearRenderedContent(["send-error", "signed-out-reason", "unsent-text"]);
  renderFlooders([]);
  app.hidden = true;
  getElement("signed-out").hidden = false;
  setText("signed-out-reason", reason);
  getElement("unsent-drafts").hidden = listUnsavedDrafts().length === 0;
  getTypedElement("unsent-text", HTMLTextAreaElement).value = listUnsavedDrafts().join("\n\n");
}

async function refreshPage() {
  const status = await api.getStatus();
  // A request can outlast the start of a wipe.
  if (isWipeRequested()) return;
  ownId = status.id;
  app.hidden = false;
  // `showSignedOut` empties the editor, and input to an empty one would replace the draft.
  updateEditor();
  hideLockScreen();
  getElement("signed-out").hidden = true;
  setText("own-contact", status.name);
  renderStatus(
    status,
    groups.some(({ group }) => group?.pending_client_count),
  );
  renderBackups(status.backups);
  renderMailboxes(status);
  renderFlooders(status.flooders);
  renderEstimate();
  renderAttachmentEstimate();
  await saveDrafts();

  // The list can be long, so it is loaded only after a change and once in each round.
  const version = [
    status.inbox_count,
    status.outbox_count,
    status.withheld_message_count,
    status.held_message_count,
    status.directory_length,
    status.network?.next_send_unix_millis,
  ].join();
  const isOutdated = version !== listVersion;
  if (isOutdated) {
    conversations = await api.listConversations();
    unreadableSenders =
      status.undecryptable_cell_count + status.withheld_message_count > 0
        ? (await api.listNotices()).filter(
            (contact) => contact.has_unreadable_mail || contact.undecryptable_mail || contact.withheld_message_count,
          )
        : [];
    groups = await api.listContacts((await listGroups()).map(({ id }) => id));
    if (status.releasable_message_count !== releasable.count) {
      const messages = (await api.listOutboxMessages()).filter((message) => message.needs_release);
      releasable = { count: messages.length, ids: new Set(messages.map((message) => message.to_id)) };
    }
    listVersion = version;
  }
  let wasMarked = false;
  try {
    wasMarked = thread !== undefined && (await refreshThread(thread));
  } finally {
    // On a full disk, `markRead` fails in every refresh.
    if (isOutdated || wasMarked) await refreshList();
  }
  await startTimers();
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
  focusedId = undefined;
}

/**
 * Returns whether it marked messages as read.
 * @param {Thread} openThread
 */
async function refreshThread(openThread) {
  const { id } = openThread.contact;
  openThread.contact = await api.getContact(id);
  await Promise.all([openThread.loadMessages(), refreshDraft(id), api.getLifetime(id).then(renderLifetime)]);
  const conversation = findConversation(id);
  openThread.conversation = conversation;
  openThread.renderView();
  closeStaleForwarding((index) => openThread.findIncomingMessage(index));
  openThread.recordSeenMessages();
  const position = openThread.findFirstUnseenPosition();
  const isMarked = conversation !== undefined && position > conversation.first_unread_position;
  if (isMarked) {
    await api.markRead(id, position);
    conversations = await api.listConversations();
    openThread.conversation = findConversation(id);
  }
  openThread.renderUnreadCount();
  return isMarked;
}

/** @param {number} id */
function findConversation(id) {
  return conversations.find(({ contact }) => contact.id === id);
}

async function refreshList() {
  const unblocked = conversations.filter(({ contact }) => !contact.is_blocked);
  const unreadCount = unblocked.reduce((sum, conversation) => sum + conversation.unread_count, 0);
  setText("announcement", unreadCount > 0 ? formatCount(unreadCount, "unread message") : "");
  document.title = unreadCount > 0 ? `(${unreadCount}) qpost` : "qpost";
  await renderList(conversations, unreadableSenders, groups, releasable.ids, thread?.contact.id);
}

/** Queues at most one search, which uses the query of the time at which it runs. */
function queueSearch() {
  if (isSearchQueued) return;
  isSearchQueued = true;
  lastTask = lastTask.then(() => {
    isSearchQueued = false;
  });
  queueTask(refreshList);
}

/** @param {Thread | undefined} nextThread */
function showThread(nextThread) {
  thread = nextThread;
  // The browser's Back then closes the conversation. Its history learns no name.
  if (thread && !history.state) history.pushState(true, "");
  renderLifetime(null);
  app.dataset.view = thread ? "thread" : "list";
  getElement("thread").hidden = !thread;
  getElement("no-conversation").hidden = Boolean(thread);
  getElement("messages").replaceChildren();
  setText("action-error", "");
  thread?.renderUnreadCount();
}

/**
 * @param {number} id
 * @param {api.Match} [match]
 */
async function openThread(id, match) {
  const nextThread = new Thread(await api.getContact(id), findConversation(id), match);
  await nextThread.loadMessages();
  await refreshDraft(id);
  showThread(nextThread);
  // The editor takes its height before the messages are positioned.
  showDraft(id);
  nextThread.renderView();
  getElement("thread").inert = pendingSelectionCount > 1;
  focusThread();
}

function focusThread() {
  // On a touch screen, the keyboard would cover the messages.
  const canType = !getElement("composer").hidden && matchMedia("(pointer: fine)").matches;
  getElement(canType ? "text" : "contact-name").focus();
}

/**
 * Opens a conversation. Until the client has answered, the previous one accepts no input.
 * @param {number} id
 * @param {api.Match} [match]
 */
async function selectThread(id, match) {
  pendingSelectionCount++;
  getElement("thread").inert = true;
  const canLeave = canLeaveConversation();
  await queueAction(async () => (await canLeave) && openThread(id, match));
  getElement("thread").inert = --pendingSelectionCount > 0;
}

/** @param {api.Contact} contact */
async function closeThread({ id }) {
  if (!(await canLeaveConversation())) return;
  await queueAction(() => showThread(undefined));
  focusEntry(id);
}

/** @param {api.Contact} contact */
async function deleteThread(contact) {
  await waitForSends();
  // Mail that arrives while the dialog is open has a later position, and is kept.
  const {
    end_position: endPosition = 0,
    message_count: count = 0,
    unread_count: unreadCount = 0,
  } = findConversation(contact.id) ?? {};
  const unsentIds = await renderDeletedCopies(contact.id, endPosition);
  if (thread?.contact.id !== contact.id || document.querySelector("dialog[open]")) return;
  setText("deletion-name", contact.name);
  setText("deletion-count", formatCount(count, "message") + (unreadCount > 0 ? ` (${unreadCount} unread)` : ""));
  const isInvitation = contact.group?.membership === "invited";
  getElement("deletion-invitation").hidden = !isInvitation;
  getElement("deletion-devices").hidden = Boolean(contact.group);
  if (!(await showDialog("deletion"))) return;
  const deletion = await consumeDraft(contact.id, () => api.deleteConversation(contact.id, endPosition));
  // The dialog has said that the recipient keeps what was delivered before.
  const messages = deletion.messages.filter(
    ({ id, state, outcome }) => outcome !== "sent" || state === "saved" || unsentIds.includes(id),
  );
  setText("report-text", describeDeletion({ ...deletion, messages }));
  if (isInvitation) await applyGroupAction(contact.id, "leave");
  await closeThread(contact);
}

/** @param {(contact: api.Contact) => unknown} action An action on the open conversation. */
async function runThreadAction(action) {
  setText("action-error", "");
  try {
    if (thread) await action(thread.contact);
  } catch (error) {
    setText("action-error", `Failed: ${error instanceof Error ? error.message : error}.`);
  }
  await queueAction(() => {});
  // The action can have removed or hidden its button.
  if (thread && (document.activeElement === document.body || !document.activeElement?.checkVisibility())) focusThread();
}

/**
 * @param {string} id A button of the open conversation.
 * @param {(contact: api.Contact) => unknown} action
 */
function listenToButton(id, action) {
  getElement(id).addEventListener("click", () => runThreadAction(action));
}

/** Exchanges the code in the URL for the token. */
async function startSession() {
  const code = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
  const exitNotice = findExitNotice(false);
  let reason = exitNotice ?? "This page needs a link from the client on this device.";
  // A reload then leaves no sign of a wipe.
  if (!session.hasSession()) forgetExitNotice();
  if (code) {
    await session.logIn(code).then(forgetExitNotice, () => {
      reason = "This link has been used or has expired. A link works once, within five minutes.";
    });
  }
  if (session.hasSession()) await queueAction(() => {});
  else showSignedOut(reason, reason === exitNotice ? "" : "link-help");
}

async function runRefreshLoop() {
  await queueTask(refreshPage);
  setTimeout(runRefreshLoop, REFRESH_MILLIS);
}

ignoreRepeatedClicks();
observeShownContent();
listenToList(queueSearch, selectThread);
listenToComposer(() => queueAction(() => thread?.showLatestMessage()));
listenToBackups(() => queueAction(() => {}));
listenToButton("dismiss-undecryptable", (contact) => api.dismissUndecryptableMail(contact.id));
listenToButton("back", closeThread);
listenToButton("show-fingerprints", (contact) => compareFingerprints(ownId, contact));
listenToButton("ask-delete", deleteThread);
listenToButton("ask-block", ({ id }) => confirmBlock(id));
listenToFlooders(async (id) => {
  await confirmBlock(id).catch(reportError);
  await queueAction(() => {});
});
listenToButton("accept-contact", (contact) => api.approveKey(contact, false));
listenToButton("load-earlier", () => thread?.addEarlierPage());
listenToButton("load-later", () => thread?.addLaterPage());
listenToButton("mark-read", ({ id }) => api.markRead(id, findConversation(id)?.end_position ?? 0));
listenToMembers();
listenToButton("show-members", ({ id }) => editMembers(id));
listenToButton("dismiss-group-loss", ({ id }) => applyGroupAction(id, "dismiss"));
listenToButton("decline-group", (contact) => applyGroupAction(contact.id, "leave").then(() => closeThread(contact)));
getElement("new-group").addEventListener("click", async () => {
  const group = await editMembers().catch(reportError);
  if (group) await selectThread(group.id);
});
listenToButton("notice-action", (contact) => {
  if (contact.group?.membership === "invited") return applyGroupAction(contact.id, "accept");
  if (contact.group) return editMembers(contact.id);
  if (contact.is_blocked) return unblockContact(contact);
  const id = contact.replacement_id;
  return id === null ? compareFingerprints(ownId, contact) : selectThread(id);
});
listenToButton("reveal-messages", (contact) => api.revealMessages(contact.id));
getElement("messages").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement && target.id.startsWith("cancel-"))
    runThreadAction(() => cancelMessage(Number(target.value)));
  if (target instanceof HTMLButtonElement && target.id.startsWith("release-"))
    runThreadAction((contact) => releaseMessage(Number(target.value), contact));
  if (target instanceof HTMLButtonElement && target.id.startsWith("forward-"))
    runThreadAction(async () => {
      const message = thread?.findIncomingMessage(Number(target.value));
      const id = message && (await forwardMessage(message));
      if (id !== undefined) await selectThread(id);
    });
});
listenToFiles(runThreadAction);
listenToDeletions(runThreadAction);
listenToButton("ask-lifetime", chooseLifetime);
listenToDevice(
  () => queueAction(() => {}),
  (notice) => showSignedOut(notice, ""),
);
getElement("dismiss-report").addEventListener("click", () => {
  setText("report-text", "");
  getElement("search").focus();
});
window.addEventListener("popstate", () => {
  if (history.state || location.hash) return;
  closeDialogs();
  runThreadAction(closeThread);
});
getElement("history").addEventListener("scroll", () => thread?.recordSeenMessages());
getElement("own-contact").addEventListener("click", () => compareFingerprints(ownId).catch(reportError));
window.addEventListener("hashchange", startSession);

await startSession();
await runRefreshLoop();
