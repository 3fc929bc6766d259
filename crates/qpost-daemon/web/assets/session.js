// The tab's credentials, and the requests that use them. Session storage belongs to one tab and one port.

import { fetchFromClient } from "./transport.js";

/** The token is valid until the daemon stops. */
const TOKEN_KEY = "token";
/** The session gives the token of a restarted daemon. Its key is never sent. */
const SESSION_KEY = "session";
/** Each key encrypts one token. */
const CIPHER = { name: "AES-GCM", length: 256, iv: new Uint8Array(12) };
/** The bytes that precede an X25519 private key in PKCS #8. */
const PKCS8_PREFIX = [0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x6e, 0x04, 0x22, 0x04, 0x20];
/** The daemon's HTTP library refuses a URL of 64 KiB without a JSON body. Only a search text can approach that. */
const MAX_ROUTE_LENGTH = 60_000;

const LOCKED_STATUS = 423;

/** Whether the user has acted since the latest request. Only that restarts the idle time of the lock. */
let hasActivity = false;

export function recordActivity() {
  hasActivity = true;
}

/** @param {unknown} error */
export const isLockedError = (error) => error instanceof ApiError && error.status === LOCKED_STATUS;

/**
 * JSON cannot hold half of a surrogate pair, which a paste can leave.
 * @type {(key: string, value: unknown) => unknown}
 */
const repairText = (_, value) => (typeof value === "string" ? value.toWellFormed() : value);

/** An error response. */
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

/** The daemon is not listening, or the tab has no valid token. */
export class ConnectionError extends Error {}

/** The program on the port lacks the session's key: it is not the daemon, or the daemon no longer has the session. */
export class ProofError extends Error {}

/**
 * @param {string} method
 * @param {string} route
 * @param {object | undefined} body
 * @param {Record<string, string>} [headers]
 */
async function fetchJson(method, route, body, headers = {}) {
  const options = {
    method,
    headers: { ...headers, "Content-Type": "application/json" },
    body: JSON.stringify(body, repairText),
  };
  try {
    const response = await fetchFromClient(`/v1/${route}`, options);
    if (response.ok && response.headers.get("Content-Type") === "application/octet-stream") {
      return new Uint8Array(await response.arrayBuffer());
    }
    const value = response.status === 204 ? undefined : await response.json();
    if (!response.ok) throw new ApiError(response.status, value.error);
    return value;
  } catch (error) {
    throw error instanceof ApiError ? error : new ConnectionError("the client did not answer");
  }
}

/**
 * @template T
 * @param {"GET" | "POST" | "PUT" | "DELETE"} method
 * @param {string} route
 * @param {object} [body]
 * @returns {Promise<T>}
 */
export async function sendRequest(method, route, body) {
  if (route.length > MAX_ROUTE_LENGTH) throw new ApiError(414, "The search text is too long.");
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) throw new ConnectionError("the client has stopped");
  const headers = { Authorization: `Bearer ${token}`, ...(hasActivity && { "Qpost-Activity": "1" }) };
  hasActivity = false;
  try {
    return await fetchJson(method, route, body, headers);
  } catch (error) {
    if (error instanceof ApiError && error.status !== 401) throw error;
    // Another program can take the port, so no text is sent until the daemon has proved its identity.
    sessionStorage.removeItem(TOKEN_KEY);
    throw new ConnectionError("the client did not answer");
  }
}

/** @type {(route: string) => Promise<Uint8Array<ArrayBuffer>>} */
export const fetchBytes = (route) => sendRequest("GET", route);

/** @param {string} code The one-time code of a page link. */
export async function logIn(code) {
  const { token, session } = await fetchJson("POST", "login", { code });
  sessionStorage.setItem(TOKEN_KEY, token);
  sessionStorage.setItem(SESSION_KEY, JSON.stringify(session));
}

export const endSession = () => sessionStorage.clear();

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

export const hasSession = () => sessionStorage.getItem(SESSION_KEY) !== null;

/**
 * Returns the X25519 secret of both keys.
 * @param {number[]} privateKey
 * @param {number[]} publicKey
 */
async function deriveSharedSecret(privateKey, publicKey) {
  try {
    const encodedKey = new Uint8Array([...PKCS8_PREFIX, ...privateKey]);
    const ownKey = await crypto.subtle.importKey("pkcs8", encodedKey, "X25519", false, ["deriveBits"]);
    const peerKey = await crypto.subtle.importKey("raw", new Uint8Array(publicKey), "X25519", true, []);
    return new Uint8Array(await crypto.subtle.deriveBits({ name: "X25519", public: peerKey }, ownKey, 256));
  } catch {
    throw new ProofError("privateKey or publicKey is invalid, or the browser lacks X25519");
  }
}

/** Obtains the token from a daemon that proves that it knows the session's key, and listens on this port. */
export async function resumeSession() {
  const { id, key, private_key: privateKey } = JSON.parse(sessionStorage.getItem(SESSION_KEY) ?? "{}");
  const nonce = [...crypto.getRandomValues(new Uint8Array(16))];
  /** @type {{nonce: number[], ciphertext: number[], public_key?: number[]}} */
  const response = await fetchJson("POST", "resume", { id, nonce });
  const sharedSecret = response.public_key ? await deriveSharedSecret(privateKey, response.public_key) : [];
  const keyMaterial = new Uint8Array([...key, ...sharedSecret]);
  const secret = await crypto.subtle.importKey("raw", keyMaterial, "HKDF", false, ["deriveKey"]);
  const [salt, info] = [new Uint8Array([...nonce, ...response.nonce]), new TextEncoder().encode(location.port || "80")];
  const algorithm = { name: "HKDF", hash: "SHA-256", salt, info };
  const cipherKey = await crypto.subtle.deriveKey(algorithm, secret, CIPHER, false, ["decrypt"]);
  const token = await crypto.subtle.decrypt(CIPHER, cipherKey, new Uint8Array(response.ciphertext)).catch(() => {
    throw new ProofError("the program on the client's port does not know the session's key");
  });
  sessionStorage.setItem(TOKEN_KEY, new TextDecoder().decode(token));
}
