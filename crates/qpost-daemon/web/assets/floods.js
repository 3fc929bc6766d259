// The senders that flood this client, each with a button that blocks it.

import { createElement, findButton, formatCount, getElement } from "./dom.js";

/** @typedef {import("./api.js").SenderCells} SenderCells */

/** The most senders that are shown at once. A block makes room for the next. */
const MAX_SHOWN_SENDERS = 3;

/** The shown senders. The list is rebuilt only when they change, so that a button keeps the focus. */
let listVersion = "";

/** @param {SenderCells[]} flooders */
export function renderFlooders(flooders) {
  const shown = flooders.toSorted((left, right) => left.id - right.id).slice(0, MAX_SHOWN_SENDERS);
  const version = JSON.stringify([flooders.length, shown.map(({ id, name }) => [id, name])]);
  getElement("floods").hidden = flooders.length === 0;
  if (version === listVersion) return;
  listVersion = version;
  getElement("flood-text").textContent =
    `Possible flood: much mail is arriving from ${formatCount(flooders.length, "sender")}. Other mail is fetched first.`;
  getElement("flooders").replaceChildren(...shown.map(createEntry));
}

/** @param {SenderCells} sender */
function createEntry({ id, name }) {
  const attributes = { type: "button", class: "link", value: String(id), "aria-label": `Block ${name}` };
  return createElement("li", {}, createElement("bdi", {}, name), " ", createElement("button", attributes, "Block"));
}

/** @param {(id: number) => void} blockSender */
export function listenToFlooders(blockSender) {
  getElement("flooders").addEventListener("click", ({ target }) => {
    const button = findButton(target);
    if (button) blockSender(Number(button.value));
  });
}
