// The messages for one `Channel` of host.rs, whose thread first waits for a length, and then takes the bytes.

import { setResult, viewMemory } from "./memory.js";

/**
 * @typedef {{id: number, bytes: Uint8Array<ArrayBuffer>}} Message
 * @typedef {{type: "wait"} | {type: "take", memory: WebAssembly.Memory, address: number}} Call
 */

export class Inbox {
  /** @type {Message[]} */
  #messages = [];
  /** @type {SharedArrayBuffer | undefined} */
  #waitingSlot;

  /** @param {Message} message */
  addMessage(message) {
    this.#messages.push(message);
    this.#wakeThread();
  }

  /** @param {Call & {slot: SharedArrayBuffer}} call */
  handleCall(call) {
    if (call.type === "wait") {
      this.#waitingSlot = call.slot;
      return this.#wakeThread();
    }
    const { id, bytes } = /** @type {Message} */ (this.#messages.shift());
    viewMemory(call.memory, call.address, bytes.length).set(bytes);
    // It can hold a passphrase.
    bytes.fill(0);
    setResult(call.slot, id);
  }

  #wakeThread() {
    const [slot, message] = [this.#waitingSlot, this.#messages[0]];
    if (!slot || !message) return;
    this.#waitingSlot = undefined;
    setResult(slot, message.bytes.length);
  }
}
