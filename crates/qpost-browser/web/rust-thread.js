// One Rust thread, and the functions that its module imports. It blocks, so other workers do its input and output.

import { createResultSlot, viewMemory, waitForResult } from "./memory.js";

/**
 * @typedef {{functionIndex: number, argument: number, stackEnd: number}} Entry
 * @typedef {{module: WebAssembly.Module, memory: WebAssembly.Memory, entry?: Entry, volumePorts: MessagePort[]}} Start
 * @typedef {(...values: number[]) => unknown} Import
 */

/** The most bytes of one call of `getRandomValues`. */
const MAX_RANDOM_BYTES = 65_536;
/** It covers the alignment of every thread-local variable, and that of the stack. */
const ALIGNMENT = 256;

const slot = createResultSlot();
/** What the standard library has written, which is the message of a panic. */
let logText = "";

/**
 * @param {{postMessage: (message: object) => void} | undefined} target
 * @param {object} call
 */
function callWorker(target, call) {
  target?.postMessage({ ...call, slot });
  return waitForResult(slot);
}

/** @param {Start} start */
function createImports({ memory, volumePorts }) {
  /** @type {Record<string, Import>} */
  const host = {
    send_message(channel, id, address, length) {
      const bytes = viewMemory(memory, address, length).slice();
      postMessage({ type: "send", channel, id, bytes }, { transfer: [bytes.buffer] });
    },
    wait_for_message: (channel) => callWorker(self, { type: "wait", channel }),
    take_message: (channel, address) => callWorker(self, { type: "take", channel, memory, address }),
    call_volume: (index, operation, number, offset, address, length) =>
      callWorker(volumePorts[index], { operation, number, offset, address, length }),
    start_thread: (functionIndex, argument, stackEnd) =>
      postMessage({ type: "start", functionIndex, argument, stackEnd }),
    // `performance.now` has another origin in each worker.
    get_clock_millis: (isMonotonic) => (isMonotonic ? performance.timeOrigin + performance.now() : Date.now()),
    write_log(address, length) {
      logText += new TextDecoder().decode(viewMemory(memory, address, length).slice());
    },
  };
  /** @type {Import} */
  const fillRandomBytes = (address, length) => {
    for (let offset = 0; offset < length; offset += MAX_RANDOM_BYTES) {
      const bytes = crypto.getRandomValues(new Uint8Array(Math.min(length - offset, MAX_RANDOM_BYTES)));
      viewMemory(memory, address + offset, bytes.length).set(bytes);
      bytes.fill(0);
    }
    return 0;
  };
  return { env: { memory }, host, wasi_snapshot_preview1: { random_get: fillRandomBytes } };
}

/** @param {Start} start */
async function runThread(start) {
  const exports = /** @type {any} */ ((await WebAssembly.instantiate(start.module, createImports(start))).exports);
  if (!start.entry) return exports.run_main();
  const { functionIndex, argument, stackEnd } = start.entry;
  const localStorageStart = (stackEnd - exports.__tls_size.value) & -ALIGNMENT;
  exports.__stack_pointer.value = localStorageStart;
  exports.__wasm_init_tls(localStorageStart);
  exports.run_thread(functionIndex, argument);
}

self.onmessage = ({ data }) =>
  runThread(data).catch((error) => postMessage({ type: "failure", cause: logText.trim() || String(error) }));
