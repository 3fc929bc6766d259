// The page that creates or unlocks the client. Its requests are encrypted under the key of its link.

import { getElement, getTypedElement, setText } from "./dom.js";

/**
 * @typedef {{has_identity: boolean, has_passphrase: boolean, has_run: boolean, error: ?string, url: ?string}} SetupStatus
 * @typedef {{invitation: string, passphrase: string, proxy: string | {socks5: string}}} StartRequest
 */

const NONCE_BYTES = 12;
const KEY_ITEM = "setup-key";

const form = getTypedElement("setup-form", HTMLFormElement);
const button = getTypedElement("start", HTMLButtonElement);
const invitation = getTypedElement("invitation", HTMLTextAreaElement);
const passphrase = getTypedElement("passphrase", HTMLInputElement);
const repetition = getTypedElement("repetition", HTMLInputElement);
const proxyAddress = getTypedElement("proxy-address", HTMLInputElement);
const unchangedProxy = getTypedElement("proxy-unchanged", HTMLInputElement);

/**
 * @param {StartRequest | null} request
 * @returns {Promise<SetupStatus>}
 */
async function sendRequest(request) {
  const keyBytes = Uint8Array.from(sessionStorage.getItem(KEY_ITEM)?.match(/../g) ?? [], (digits) =>
    Number(`0x${digits}`),
  );
  const key = await crypto.subtle.importKey("raw", keyBytes, "AES-GCM", false, ["encrypt", "decrypt"]);
  const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const plaintext = new TextEncoder().encode(JSON.stringify(request));
  const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv: nonce }, key, plaintext);
  const response = await fetch("/setup", { method: "POST", body: new Blob([nonce, ciphertext]) });
  if (response.status === 400 || response.status === 413) {
    throw new RangeError("The text is too long, or has an incomplete character.");
  }
  const body = await response.arrayBuffer();
  const algorithm = { name: "AES-GCM", iv: body.slice(0, NONCE_BYTES), additionalData: nonce };
  return JSON.parse(new TextDecoder().decode(await crypto.subtle.decrypt(algorithm, key, body.slice(NONCE_BYTES))));
}

/**
 * @param {HTMLInputElement | HTMLTextAreaElement} field
 * @param {boolean} isUsed
 */
function showField(field, isUsed) {
  field.disabled = !isUsed;
  field.closest("label")?.toggleAttribute("hidden", !isUsed);
}

const getProxyChoice = () => String(new FormData(form).get("proxy"));

/** @param {SetupStatus} status */
function renderStatus(status) {
  setText("title", status.has_identity ? "Start qpost" : "Join qpost");
  showField(invitation, !status.has_identity);
  showField(repetition, !status.has_identity);
  showField(passphrase, !status.has_identity || status.has_passphrase);
  showField(unchangedProxy, status.has_run);
  showField(proxyAddress, getProxyChoice() === "other");
  getElement("passphrase-advice").hidden = status.has_identity;
  setText("setup-error", status.error ? `Not started: ${status.error}.` : "");
  if (!form.hidden) return;
  [form.hidden, unchangedProxy.checked] = [false, status.has_run];
  (status.has_identity ? passphrase : invitation).focus();
}

/** @param {StartRequest | null} request */
async function runRequest(request) {
  button.disabled = true;
  try {
    const status = await sendRequest(request);
    if (!status.url) return renderStatus(status);
    sessionStorage.clear();
    location.replace(status.url);
  } catch (error) {
    // Another program may have the port. After a reload, its script could decrypt the request.
    if (!(error instanceof RangeError)) sessionStorage.clear();
    setText(
      "setup-error",
      error instanceof RangeError ? error.message : "This page has expired. Close it, and start qpost again.",
    );
  } finally {
    button.disabled = false;
  }
}

form.addEventListener("change", () => showField(proxyAddress, getProxyChoice() === "other"));
form.addEventListener("submit", (event) => {
  event.preventDefault();
  if (!repetition.disabled && repetition.value !== passphrase.value) {
    setText("setup-error", "The two passphrases differ.");
    return;
  }
  const choice = getProxyChoice();
  const socks5 = choice === "other" ? proxyAddress.value.trim() : choice;
  const proxy = ["unchanged", "direct"].includes(choice) ? choice : { socks5 };
  runRequest({ invitation: invitation.value, passphrase: passphrase.value, proxy });
});

if (location.hash) sessionStorage.setItem(KEY_ITEM, location.hash.slice(1));
history.replaceState(null, "", location.pathname);
runRequest(null);
