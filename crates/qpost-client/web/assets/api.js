// The local API. docs/local-api.md describes its routes and types.

/**
 * @typedef {object} Contact
 * @property {number} id
 * @property {string} name
 * @property {string} fingerprint
 * @property {"unverified" | "changed" | "accepted" | "verified"} trust
 * @property {boolean} is_revoked
 * @property {number | null} replacement_id
 *
 * @typedef {{contact: Contact, unread_count: number, last_unix_millis: number, preview: string}} Conversation
 * @typedef {"queued" | "resending" | "saved" | "delivered" | "read" | "expired"} MessageState
 * @typedef {{direction: "incoming", missing_count: number, is_sender_revoked: boolean, sent_unix_millis: number}} Incoming
 * @typedef {{direction: "outgoing", state: MessageState}} Outgoing
 * @typedef {{position: number, unix_millis: number, text: string} & (Incoming | Outgoing)} Message
 *
 * @typedef {object} Status
 * @property {number} id
 * @property {string} name
 * @property {number} inbox_count
 * @property {number} outbox_count
 * @property {number} unsent_message_count
 * @property {number} pending_poll_count
 * @property {number} expired_cell_count
 * @property {number} undecryptable_cell_count
 * @property {number} directory_length
 * @property {string} mailbox
 * @property {{next_send_unix_millis: number | null, problem: string | null} | null} network
 */

/** Session storage belongs to one tab and one port. The token is valid until the daemon stops. */
const TOKEN_KEY = "token";

/** An error response. A connection failure is a `TypeError` instead. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @template T
 * @param {"GET" | "POST" | "DELETE"} method
 * @param {string} route
 * @param {object} [body]
 * @returns {Promise<T>}
 */
async function sendRequest(method, route, body) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`, "Content-Type": "application/json" };
  // Under the page's no-referrer policy, a browser may send `Origin: null`, which the daemon refuses.
  const options = { method, headers, body: JSON.stringify(body) };
  const response = await fetch(`/v1/${route}`, { ...options, referrerPolicy: "same-origin" });
  const value = response.status === 204 ? undefined : await response.json();
  if (!response.ok) throw new ApiError(response.status, value.error);
  return value;
}

/** @param {string} code The one-time code of a page link. */
export async function logIn(code) {
  /** @type {{token: string}} */
  const { token } = await sendRequest("POST", "login", { code });
  sessionStorage.setItem(TOKEN_KEY, token);
}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** @type {() => Promise<Status>} */
export const getStatus = () => sendRequest("GET", "status");

/** @type {() => Promise<Conversation[]>} */
export const listConversations = () => sendRequest("GET", "conversations");

/** @type {(id: number, limit: number) => Promise<Message[]>} */
export const listMessages = (id, limit) => sendRequest("GET", `conversations/${id}/messages?limit=${limit}`);

/** @type {(id: number, text: string) => Promise<unknown>} */
export const queueMessage = (id, text) => sendRequest("POST", `conversations/${id}/messages`, { text });

/** @type {(id: number, endPosition: number) => Promise<void>} */
export const markRead = (id, endPosition) =>
  sendRequest("POST", `conversations/${id}/read`, { end_position: endPosition });

/** @type {(id: number) => Promise<void>} */
export const deleteConversation = (id) => sendRequest("DELETE", `conversations/${id}`);

/** @type {(query: string, limit: number) => Promise<Contact[]>} */
export const searchContacts = (query, limit) =>
  sendRequest("GET", `contacts?${new URLSearchParams({ query })}&limit=${limit}`);

/** @type {(id: number) => Promise<Contact>} */
export const getContact = (id) => sendRequest("GET", `contacts/${id}`);

/** @type {(contact: Contact, isVerified: boolean) => Promise<Contact>} */
export const approveKey = ({ id, fingerprint }, isVerified) =>
  sendRequest("POST", `contacts/${id}/approval`, { fingerprint, is_verified: isVerified });
