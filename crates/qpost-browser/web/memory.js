// The module's shared memory, and the calls in which a Rust thread waits for another worker.

/**
 * Returns a view of a part of `memory`, which another thread may have just added.
 * @param {WebAssembly.Memory} memory
 * @param {number} address
 * @param {number} length
 */
export function viewMemory(memory, address, length) {
  if (memory.buffer.byteLength < address + length) memory.grow(0);
  return new Uint8Array(memory.buffer, address, length);
}

/** The result of one thread's call. Its first word is 0 until that is set. */
export const createResultSlot = () => new SharedArrayBuffer(16);

/**
 * @param {SharedArrayBuffer} slot
 * @param {number} result
 */
export function setResult(slot, result) {
  new Float64Array(slot)[1] = result;
  const words = new Int32Array(slot);
  Atomics.store(words, 0, 1);
  Atomics.notify(words, 0);
}

/** @param {SharedArrayBuffer} slot */
export function waitForResult(slot) {
  const words = new Int32Array(slot);
  // The notification of the previous result can arrive after that was taken.
  while (Atomics.exchange(words, 0, 0) === 0) Atomics.wait(words, 0, 0);
  return new Float64Array(slot)[1] ?? Number.NaN;
}
