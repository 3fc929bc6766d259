// The local API. docs/local-api.md describes its routes and types.

import { fetchBytes, sendRequest } from "./session.js";

/**
 * @typedef {object} Contact
 * @property {number} id
 * @property {string} name
 * @property {string} fingerprint
 * @property {"unverified" | "changed" | "accepted" | "verified"} trust
 * @property {boolean} is_revoked
 * @property {number | null} replacement_id
 * @property {boolean} is_accepted
 * @property {boolean} is_blocked
 * @property {boolean} has_answered
 * @property {boolean} has_unreadable_mail
 * @property {{cell_count: number, last_unix_millis: number} | null} undecryptable_mail
 * @property {number} withheld_message_count
 * @property {import("./groups.js").Group} [group]
 *
 * @typedef {object} Conversation
 * @property {Contact} contact
 * @property {number} message_count
 * @property {number} end_position
 * @property {number} unread_count
 * @property {number} first_unread_position
 * @property {number} last_unix_millis
 * @property {boolean} has_draft
 * @property {string} preview
 *
 * @typedef {{text: string, also_to: number[]}} Draft
 *
 * @typedef {"queued" | "resending" | "saved" | "delivered" | "read" | "expired"} MessageState
 * @typedef {{direction: "incoming", index: number, author?: {name: string, is_key_changed: boolean}, missing_count: number, is_sender_revoked: boolean, sent_unix_millis: number}} Incoming
 * @typedef {{is_held: boolean, needs_release: boolean, is_caption_saved: boolean, is_receipt_overdue: boolean, resend_count: number, cancel_scope: string}} Delivery
 * @typedef {{id: number, to: string, state: MessageState} & Delivery} Copy
 * @typedef {{part_count: number, saved_part_count: number, is_awaiting_receipts: boolean, copies?: Copy[]} & Delivery} Progress
 * @typedef {{direction: "outgoing", id: number, state: MessageState} & Progress} Outgoing
 * @typedef {{position: number, unix_millis: number, text: string, file?: FileStatus, timer?: Timer} & (Incoming | Outgoing)} Message
 * @typedef {{allow_longer_lifetime?: boolean}} SendOptions
 * @typedef {{to: string, may_arrive: boolean, is_caption_saved?: boolean, error?: string}} Cancellation
 * @typedef {{id: number, to: string, state: MessageState, outcome: "cancelled" | "may_arrive" | "file_stopped" | "sent"}} DeletedMessage
 * @typedef {{keeps_backup_secret: boolean, messages: DeletedMessage[]}} Deletion
 * @typedef {{start: number, end: number}} Range
 * @typedef {{position: number, match_range: Range | null}} Match
 * @typedef {{peer_id: number, name: string} & Match & Message} SearchResult
 *
 * @typedef {object} FileStatus
 * @property {number} id
 * @property {string} name
 * @property {number} bytes
 * @property {boolean} is_complete
 * @property {number} part_count
 * @property {number} stored_part_count
 * @property {boolean} is_cancelled
 * @property {boolean} is_stalled
 * @property {boolean} is_damaged
 *
 * @typedef {{name: string, content: string, original: boolean}} FileUpload
 * @typedef {{name: string, content: string, bytes: number, part_count: number, is_reduced: boolean}} FilePreview
 *
 * @typedef {{lifetime_seconds: number | null, expiry_unix_millis: number | null, is_change: boolean}} Timer
 * @typedef {{is_locked: boolean, has_passphrase: boolean, idle_seconds: number | null}} LockStatus
 *
 * @typedef {object} BackupStatus
 * @property {{id: number, created_unix_millis: number, is_confirmed: boolean}[]} keys
 * @property {number} pending_withdrawal_count
 * @property {boolean} has_restored_secret
 * @property {boolean} has_partial_secret
 * @property {boolean} is_secret_erasure_due
 * @property {number | null} copy_unix_millis
 *
 * @typedef {{recovered_cell_count: number, remaining_cell_count: number, message_count: number}} Recovery
 *
 * @typedef {object} Status
 * @property {number} id
 * @property {string} name
 * @property {number} inbox_count
 * @property {number} outbox_count
 * @property {number} undelivered_message_count
 * @property {number} held_message_count
 * @property {number} releasable_message_count
 * @property {number} withheld_message_count
 * @property {number} queued_cell_count
 * @property {number} stalled_file_count
 * @property {number} cells_per_round
 * @property {string} mailbox_request
 * @property {number | null} round_millis
 * @property {boolean} is_revoked
 * @property {{last_day_bytes: number, total_bytes: number}} data_usage
 * @property {number} pending_poll_count
 * @property {"unchecked" | "fetching" | "complete"} reading
 * @property {{retention_seconds: number, expiry_unix_millis: number | null, old_cell_count: number, possibly_expired_cell_count: number} | null} forecast
 * @property {number} expired_cell_count
 * @property {SenderCells[]} expired_senders
 * @property {SenderCells[]} flooders
 * @property {number} undecryptable_cell_count
 * @property {BackupStatus} backups
 * @property {number} directory_length
 * @property {string} mailbox
 * @property {{next_send_unix_millis: number | null, problem: string | null} | null} network
 */

/** @typedef {{id: number, name: string, cell_count: number}} SenderCells */

/** @type {() => Promise<Status>} */
export const getStatus = () => sendRequest("GET", "status");

/** @type {() => Promise<Conversation[]>} */
export const listConversations = () => sendRequest("GET", "conversations");

/** @type {(id: number, endPosition: number, limit: number) => Promise<Message[]>} */
export const listMessages = (id, endPosition, limit) =>
  sendRequest("GET", `conversations/${id}/messages?end_position=${endPosition}&limit=${limit}`);

/** @type {(query: string, limit: number) => Promise<SearchResult[]>} */
export const searchMessages = (query, limit) =>
  sendRequest("GET", `messages?${new URLSearchParams({ query })}&limit=${limit}`);

/** @type {(id: number, draft: Draft, options: SendOptions) => Promise<unknown>} */
export const queueMessage = (id, draft, options) =>
  sendRequest("POST", `conversations/${id}/messages`, { ...draft, ...options, is_draft: true });

/** @type {(file: FileUpload) => Promise<FilePreview>} */
export const previewFile = (file) => sendRequest("POST", "files/preview", file);

/** @type {(id: number, draft: Draft, file: FileUpload, options: SendOptions) => Promise<unknown>} */
export const queueFile = (id, draft, file, options) =>
  sendRequest("POST", `conversations/${id}/files`, { ...draft, ...options, file, is_draft: true });

/** @param {string} messageRoute The message's timer does not start. */
export const loadFileContent = (messageRoute) => fetchBytes(`${messageRoute}/file/content?peek=true`);

/** @type {(id: number) => Promise<(Message & Outgoing)[]>} */
export const listUnsentMessages = (id) => sendRequest("GET", `conversations/${id}/unsent`);

/** @param {{state: MessageState}} copy */
export const isUnsent = ({ state }) => state === "queued" || state === "resending";

/** @param {number} id A blocked contact. */
export const listHeldMessages = async (id) => (await listUnsentMessages(id)).filter(isUnsent);

/** @type {() => Promise<(Copy & {to_id: number})[]>} */
export const listOutboxMessages = () => sendRequest("GET", "outbox");

/** @type {(messageId: number) => Promise<void>} */
export const releaseMessage = (messageId) => sendRequest("POST", `outbox/${messageId}/release`);

/** @type {(id: number) => Promise<Cancellation[]>} */
export const cancelUnsentMessages = (id) => sendRequest("POST", `conversations/${id}/cancel`);

/** @type {(messageId: number) => Promise<Copy & {copies: Copy[]}>} */
export const getOutboxMessage = (messageId) => sendRequest("GET", `outbox/${messageId}`);

/** @type {(messageId: number, withSuccessors: boolean) => Promise<Omit<Cancellation, "to">>} */
export const cancelMessage = (messageId, withSuccessors) =>
  sendRequest("POST", `outbox/${messageId}/cancel?with_successors=${withSuccessors}`);

/** @type {(messageId: number, withSuccessors: boolean) => Promise<Cancellation[]>} */
export const cancelCopies = (messageId, withSuccessors) =>
  sendRequest("POST", `outbox/${messageId}/cancel-copies?with_successors=${withSuccessors}`);

/** @type {(id: number) => Promise<void>} */
export const revealMessages = (id) => sendRequest("POST", `conversations/${id}/reveal`);

/** @type {(id: number) => Promise<Draft>} */
export const getDraft = (id) => sendRequest("GET", `conversations/${id}/draft`);

/** @type {(id: number, draft: Draft, expected: Draft) => Promise<void>} */
export const storeDraft = (id, draft, { text, also_to }) =>
  sendRequest("PUT", `conversations/${id}/draft`, { ...draft, expected_text: text, expected_also_to: also_to });

/** @type {(id: number, endPosition: number) => Promise<void>} */
export const markRead = (id, endPosition) =>
  sendRequest("POST", `conversations/${id}/read`, { end_position: endPosition });

/** @type {(indices: number[]) => Promise<unknown>} */
export const recordShownMessages = (indices) => sendRequest("POST", "inbox/shown", { indices });

/** @type {(index: number) => Promise<unknown>} */
export const recordShownFile = (index) => sendRequest("POST", "inbox/shown", { indices: [], file_indices: [index] });

/** @type {(id: number, endPosition: number) => Promise<Deletion>} */
export const deleteConversation = (id, endPosition) =>
  sendRequest("DELETE", `conversations/${id}?end_position=${endPosition}&report=true`);

/** @type {(messageRoute: string) => Promise<Deletion>} */
export const deleteMessage = (messageRoute) => sendRequest("DELETE", `${messageRoute}?report=true`);

/** @type {(id: number) => Promise<number | null>} */
export const getLifetime = async (id) => (await sendRequest("GET", `conversations/${id}/lifetime`)).lifetime_seconds;

/** @type {(id: number, seconds: number | null) => Promise<unknown>} */
export const setLifetime = (id, seconds) =>
  sendRequest("POST", `conversations/${id}/lifetime`, { lifetime_seconds: seconds });

/** @type {() => Promise<LockStatus>} */
export const getLockStatus = () => sendRequest("GET", "lock");

/** @type {() => Promise<LockStatus>} */
export const lockClient = () => sendRequest("POST", "lock");

/** @type {(passphrase: string) => Promise<LockStatus>} */
export const unlockClient = (passphrase) => sendRequest("POST", "unlock", { passphrase });

/** @type {(seconds: number | null) => Promise<void>} */
export const setIdleSeconds = (seconds) => sendRequest("POST", "lock/idle", { idle_seconds: seconds });

/** @type {() => Promise<void>} */
export const stopClient = () => sendRequest("POST", "stop");

/** @type {() => Promise<void>} */
export const wipeClient = () => sendRequest("POST", "wipe");

/** @type {() => Promise<Contact[]>} */
export const listNotices = () => sendRequest("GET", "notices");

/** @type {(id: number, isBlocked: boolean) => Promise<Contact>} */
export const setBlocked = (id, isBlocked) => sendRequest("POST", `contacts/${id}/block`, { is_blocked: isBlocked });

/** @type {(id: number) => Promise<{group: string, description: string}[]>} */
export const listBlockEffects = (id) => sendRequest("GET", `contacts/${id}/block-effects`);

/** @type {(query: string, limit: number) => Promise<Contact[]>} */
export const searchContacts = (query, limit) =>
  sendRequest("GET", `contacts?${new URLSearchParams({ query })}&limit=${limit}`);

/** @type {(id: number) => Promise<Contact>} */
export const getContact = (id) => sendRequest("GET", `contacts/${id}`);

/** @type {(ids: number[]) => Promise<Contact[]>} */
export const listContacts = async (ids) => (ids.length > 0 ? sendRequest("GET", `contacts/by-id?ids=${ids}`) : []);

/** @type {(contact: Contact, isVerified: boolean) => Promise<Contact>} */
export const approveKey = ({ id, fingerprint }, isVerified) =>
  sendRequest("POST", `contacts/${id}/approval`, { fingerprint, is_verified: isVerified });

/** @type {() => Promise<void>} */
export const forgetBackups = () => sendRequest("POST", "backups/forget");

/** @type {() => Promise<void>} */
export const eraseRestoredSecret = () => sendRequest("POST", "backups/erase-secret");

/** @type {(backup: string, passphrase: string | null) => Promise<Recovery>} */
export const recoverMail = (backup, passphrase) => sendRequest("POST", "recover", { backup, passphrase });

/** @type {(id: number) => Promise<void>} */
export const dismissUndecryptableMail = (id) => sendRequest("POST", `contacts/${id}/dismiss`);
