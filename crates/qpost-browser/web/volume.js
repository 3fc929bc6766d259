// One directory of the origin private file system, whose files have numbers. It implements `OpfsVolume` of host.rs.

import { setResult, viewMemory } from "./memory.js";

/**
 * @typedef {object} Handle A `FileSystemSyncAccessHandle`, which only TypeScript's library for workers has.
 * @property {(bytes: Uint8Array, options: {at: number}) => number} read
 * @property {(bytes: Uint8Array, options: {at: number}) => number} write
 * @property {() => number} getSize
 * @property {(length: number) => void} truncate
 * @property {() => void} flush
 * @property {() => void} close
 *
 * @typedef {{number: number, offset: number, bytes: Uint8Array, directory: FileSystemDirectoryHandle}} Call
 */

/** The results of failures. */
const [QUOTA_RESULT, ERROR_RESULT] = [-1, -2];
/** The workers of the previous document can keep their handles for a moment after its lock has ended. */
const OPEN_ATTEMPTS = 100;
const OPEN_RETRY_MILLIS = 100;

/** @type {Map<number, Handle>} */
const handles = new Map();
/** @type {Promise<FileSystemDirectoryHandle> | undefined} */
let directoryOpening;

const getHandle = (/** @type {number} */ number) => /** @type {Handle} */ (handles.get(number));

/** @param {Call} call */
async function listNumbers({ directory, bytes }) {
  const output = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  let count = 0;
  for await (const name of /** @type {any} */ (directory).keys()) output.setUint32(4 * count++, Number(name), true);
  return count;
}

/** @param {Call} call */
async function openFile({ directory, number }) {
  const file = /** @type {any} */ (await directory.getFileHandle(String(number), { create: true }));
  for (let attempt = 1; !handles.has(number); attempt++) {
    try {
      handles.set(number, await file.createSyncAccessHandle());
    } catch (error) {
      if (attempt === OPEN_ATTEMPTS || /** @type {Error} */ (error).name !== "NoModificationAllowedError") throw error;
      await new Promise((resolve) => setTimeout(resolve, OPEN_RETRY_MILLIS));
    }
  }
}

/** @param {Call} call */
function removeFile({ directory, number }) {
  getHandle(number).close();
  handles.delete(number);
  return directory.removeEntry(String(number));
}

/**
 * In the order of `Operation`.
 * @type {((call: Call) => unknown)[]}
 */
const OPERATIONS = [
  listNumbers,
  openFile,
  removeFile,
  ({ number, bytes, offset }) => getHandle(number).read(bytes, { at: offset }),
  // A browser can report a full disk by a partial write.
  ({ number, bytes, offset }) => (getHandle(number).write(bytes, { at: offset }) === bytes.length ? 0 : QUOTA_RESULT),
  ({ number }) => getHandle(number).getSize(),
  ({ number, offset }) => getHandle(number).truncate(offset),
  ({ number }) => getHandle(number).flush(),
];

/** @param {MessageEvent<{memory: WebAssembly.Memory, name: string, port: MessagePort}>} event The port of a new thread. */
self.onmessage = ({ data: { memory, name, port } }) => {
  port.onmessage = async ({ data: { operation, address, length, slot, ...call } }) => {
    try {
      directoryOpening ??= navigator.storage
        .getDirectory()
        .then((root) => root.getDirectoryHandle(name, { create: true }));
      const [directory, bytes] = [await directoryOpening, viewMemory(memory, address, length)];
      setResult(slot, Number((await OPERATIONS[operation]?.({ ...call, directory, bytes })) ?? 0));
    } catch (error) {
      setResult(slot, /** @type {Error} */ (error).name === "QuotaExceededError" ? QUOTA_RESULT : ERROR_RESULT);
    }
  };
};
