// What a bridge sees must not depend on mail. A copy of the page records its WebSocket's messages, and can stall the mail's disk.

import assert from "node:assert/strict";
import { cp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { before, test } from "node:test";
import { createRandomText, network, openPage, PHONE, retryUntilSuccess } from "../../qpost-daemon/web/tests/browser.js";
import { PAGE_DIRECTORY } from "../../qpost-daemon/web/tests/localnet.js";

const ROUND_MILLIS = 3000;
/** Pings and window updates follow the bridge's timing, and add up to this to a round. */
const MAX_CONTROL_BYTES = 256;
const CELL_BYTES = 4096;

/** The code that precedes each worker's own. A stall lasts until the given time. */
const PROBES = {
  "supervisor.js": `{
    const channel = new BroadcastChannel("probe"), send = WebSocket.prototype.send;
    WebSocket.prototype.send = function (bytes) {
      channel.postMessage({ sent: [Date.now(), bytes.length] });
      send.call(this, bytes);
    };
    channel.onmessage = ({ data }) => data.stalls?.includes("supervisor") && stallUntil(data.endMillis);
  }`,
  "volume.js": `{
    const channel = new BroadcastChannel("probe");
    let volumeName;
    addEventListener("message", ({ data }) => (volumeName = data.name));
    channel.onmessage = ({ data }) => data.stalls?.includes(volumeName) && stallUntil(data.endMillis);
  }`,
};
const STALL_FUNCTION = `function stallUntil(millis) {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, millis - Date.now());
}`;

/** @type {import("../../qpost-daemon/web/tests/browser.js").Page} */
let page;

before(async () => {
  const directory = join(network.directory, "page");
  await cp(PAGE_DIRECTORY, directory, { recursive: true });
  for (const [name, probe] of Object.entries(PROBES)) {
    const path = join(directory, name);
    await writeFile(path, [STALL_FUNCTION, probe, await readFile(path, "utf8")].join("\n"));
  }
  await network.runQpost(`localnet up --dir net --clients 1 --round-seconds ${ROUND_MILLIS / 1000} --page page`);
  const readNetworkFile = (/** @type {string} */ name) => readFile(join(network.directory, "net", name), "utf8");
  page = await openPage(await readNetworkFile("page-url.txt"), PHONE);
  await page.getByLabel("Your invitation").fill(await readNetworkFile("page-invitation.txt"));
  for (const label of [/^Passphrase/, "Repeat it"]) await page.getByLabel(label).fill("the passphrase in the browser");
  await page.getByRole("button", { name: "Start" }).click();
  await retryUntilSuccess(() => network.runQpost("contacts --dir net/clients/client0 --accept browser"));
  await page.frameLocator("iframe").getByText("Safe to go offline").waitFor();
});

/**
 * Returns the bytes that the client sends in the next two rounds, while the named workers are stalled. The round with polls is last.
 * @param {string[]} stalls
 */
async function observeRounds(stalls) {
  const { start_unix_millis: origin } = JSON.parse(
    await readFile(join(network.directory, "net/localnet.json"), "utf8"),
  );
  const startMillis = origin + Math.ceil((Date.now() - origin) / ROUND_MILLIS) * ROUND_MILLIS;
  const endMillis = startMillis + 2 * ROUND_MILLIS;
  const messages = await page.evaluate(
    async (stall) => {
      /** @type {[number, number][]} */
      const messages = [];
      const channel = new BroadcastChannel("probe");
      channel.onmessage = ({ data }) => data.sent && messages.push(data.sent);
      channel.postMessage(stall);
      await new Promise((resolve) => setTimeout(resolve, stall.endMillis - Date.now()));
      channel.close();
      return messages;
    },
    { stalls, endMillis },
  );
  const countBytes = (/** @type {number} */ index) =>
    messages
      .filter(([millis]) => Math.floor((millis - startMillis) / ROUND_MILLIS) === index)
      .reduce((sum, [, length]) => sum + length, 0);
  return [countBytes(0), countBytes(1)].sort((left, right) => left - right);
}

test("mail and its stalled disk change no round's bytes, whereas a stall of the WebSocket's thread does", async () => {
  const idleBytes = await observeRounds([]);
  assert.ok(Math.min(...idleBytes) > CELL_BYTES, `idleBytes is ${idleBytes}`);
  const isLikeIdle = (/** @type {number[]} */ bytes) =>
    bytes.every((count, index) => Math.abs(count - (idleBytes[index] ?? 0)) <= MAX_CONTROL_BYTES);
  const [mail, text] = [page.frameLocator("iframe"), createRandomText(60_000)];
  await mail.getByRole("searchbox").fill("client0");
  await mail.getByRole("button", { name: /^client0/ }).click();
  await mail.getByRole("textbox", { name: "Message" }).fill(text);
  await mail.getByRole("button", { name: "Send", exact: true }).click();
  await network.runQpost("send --dir net/clients/client0 browser", text);
  await mail.getByText(/[1-9] of 1\d parts saved/).waitFor();
  for (const stalls of [[], ["mail"]]) {
    const bytes = await observeRounds(stalls);
    assert.ok(isLikeIdle(bytes), `with the stalls [${stalls}], bytes is ${bytes}, and idleBytes ${idleBytes}`);
  }
  // This is the control: a client in which one thread has the disk and the WebSocket.
  assert.equal(isLikeIdle(await observeRounds(["mail", "supervisor"])), false);
});
