// What the page says about a contact's key, and the fingerprint dialog.

import { approveKey, getContact, listBlockEffects, setBlocked } from "./api.js";
import { createElement, getElement, setText, showDialog } from "./dom.js";
import { describeGroup, findGroupNotice } from "./groups.js";

/** @typedef {import("./api.js").Contact} Contact */
/** @typedef {{title: string, text: string, action?: string, isNormal?: boolean}} Notice A normal one is no warning. */

/**
 * Returns the reason that nothing can be sent to `contact`, if there is one.
 * @param {Contact} contact
 * @returns {Notice | undefined}
 */
export function findNotice(contact) {
  if (contact.group) return findGroupNotice(contact.group);
  if (contact.is_blocked) {
    const text =
      "This contact's messages are hidden, new ones are not fetched, and no direct message is sent to it. It still gets what you write in a group that you share.";
    return { title: "Blocked", text, action: "Unblock" };
  }
  if (contact.replacement_id !== null) {
    const text = "The organizer has given this name to a new device. Someone else may have the earlier one.";
    return { title: "Earlier key", text, action: "Go to the new key" };
  }
  if (contact.is_revoked) {
    const text =
      "The organizer has revoked this contact. Someone else may have the device, so distrust its last messages. Your waiting messages are not sent.";
    return { title: "Revoked", text };
  }
  if (contact.trust === "changed") {
    const text =
      "This name now belongs to a new device, which may be another person's. Compare fingerprints before you write.";
    return { title: "Key changed", text, action: "Compare fingerprints" };
  }
  return undefined;
}

/** @param {Contact} contact */
export function describeTrust(contact) {
  if (contact.group) return describeGroup(contact.group);
  return findNotice(contact)?.title ?? (contact.trust === "verified" ? "✓ Verified" : "Not verified");
}

/** @param {Contact} contact */
function formatFingerprint({ fingerprint }) {
  const groups = fingerprint.split(" ");
  return `${groups.slice(0, groups.length / 2).join(" ")}\n${groups.slice(groups.length / 2).join(" ")}`;
}

/**
 * Shows the user's fingerprint and that of `peer`, and records the user's decision.
 * @param {number} ownId
 * @param {Contact} [peer]
 */
export async function compareFingerprints(ownId, peer) {
  setText("own-fingerprint", formatFingerprint(await getContact(ownId)));
  setText("peer-fingerprint-name", peer?.name ?? "");
  setText("peer-fingerprint", peer ? formatFingerprint(peer) : "");
  getElement("peer-fingerprint-row").hidden = !peer;
  getElement("verify-key").hidden = !peer || peer.trust === "verified";
  getElement("accept-key").hidden = peer?.trust !== "changed";
  const decision = await showDialog("fingerprints");
  if (peer && decision) await approveKey(peer, decision === "verified");
}

/**
 * States the effects of a block, and blocks the contact if the user confirms.
 * @param {number} id
 */
export async function confirmBlock(id) {
  const effects = await listBlockEffects(id);
  getElement("blocking-unnoticed").hidden = effects.length > 0;
  getElement("blocking-group-names").replaceChildren(
    ...effects.map(({ group, description }) =>
      createElement("li", {}, createElement("strong", {}, createElement("bdi", {}, group), ":"), ` ${description}`),
    ),
  );
  if (await showDialog("blocking")) await setBlocked(id, true);
}
