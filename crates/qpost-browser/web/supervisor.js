// The worker that starts all others, and holds the WebSocket. It does no work that depends on mail, and never blocks.

import { Inbox } from "./inbox.js";
import { startWorker } from "./workers.js";

/** The variants of `Channel` in host.rs. */
const BRIDGE_CHANNEL = 0;
/** The kinds of messages in link.rs. */
const [OPEN, DATA, CLOSE] = [0, 1, 2];
/** The directories of the volumes, in the order of startup.rs. */
const VOLUME_NAMES = ["rounds", "mail"];
/** In pages of 64 KiB. `build` passes the same sizes to the linker. */
const MEMORY_PAGES = { initial: 512, maximum: 8192 };

const memory = new WebAssembly.Memory({ ...MEMORY_PAGES, shared: true });
const inbox = new Inbox();
/** @type {Map<number, WebSocket>} */
const socketsByLinkNumber = new Map();
/** The index of the bridge of the next link. Only the end of a link changes it. */
let bridgeIndex = 0;

/** @param {unknown} cause */
const reportFailure = (cause) => postMessage({ type: "failure", cause: String(cause) });

const volumes = VOLUME_NAMES.map(() => startWorker("volume", reportFailure));

/** @param {string} path */
async function fetchFile(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(`${path} has the status ${response.status}`);
  return response;
}

/**
 * @param {string[]} bridgeUrls
 * @param {import("./inbox.js").Message} message
 */
function handleLinkMessage(bridgeUrls, { id, bytes }) {
  if (bytes[0] === DATA) return socketsByLinkNumber.get(id)?.send(bytes.subarray(1));
  if (bytes[0] === CLOSE) {
    bridgeIndex++;
    socketsByLinkNumber.get(id)?.close();
    return socketsByLinkNumber.delete(id);
  }
  const url = bridgeUrls[bridgeIndex % bridgeUrls.length] ?? "";
  const socket = new WebSocket(url, new TextDecoder().decode(bytes.subarray(1)));
  const addMessage = (/** @type {number} */ kind, data = new ArrayBuffer(0)) => {
    const message = new Uint8Array(1 + data.byteLength).fill(kind, 0, 1);
    message.set(new Uint8Array(data), 1);
    inbox.addMessage({ id, bytes: message });
  };
  socket.binaryType = "arraybuffer";
  socket.onopen = () => addMessage(OPEN);
  socket.onmessage = ({ data }) => (data instanceof ArrayBuffer ? addMessage(DATA, data) : addMessage(CLOSE));
  socket.onclose = () => addMessage(CLOSE);
  socketsByLinkNumber.set(id, socket);
}

/**
 * @param {WebAssembly.Module} module
 * @param {string[]} bridgeUrls
 * @param {import("./rust-thread.js").Entry} [entry] The main thread has none.
 */
function startThread(module, bridgeUrls, entry) {
  const ports = volumes.map((volume, index) => {
    const { port1, port2 } = new MessageChannel();
    volume.postMessage({ memory, name: VOLUME_NAMES[index], port: port1 }, [port1]);
    return port2;
  });
  const worker = startWorker("rust-thread", reportFailure);
  worker.postMessage({ module, memory, entry, volumePorts: ports }, ports);
  worker.addEventListener("message", ({ data }) => {
    if (data.type === "start") startThread(module, bridgeUrls, data);
    else if (data.channel !== BRIDGE_CHANNEL) postMessage(data, { transfer: data.bytes ? [data.bytes.buffer] : [] });
    else if (data.type === "send") handleLinkMessage(bridgeUrls, data);
    else inbox.handleCall(data);
  });
}

async function startClient() {
  const bridgeUrls = await (await fetchFile("/bridges.json")).json();
  if (!Array.isArray(bridgeUrls) || bridgeUrls.length === 0) throw new Error("/bridges.json lists no bridge");
  startThread(await WebAssembly.compileStreaming(fetchFile("/qpost.wasm")), bridgeUrls);
}

startClient().catch(reportFailure);
