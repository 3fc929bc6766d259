// Messages that depend on an earlier one: their cancellation, and their wait at the recipient.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { afterEach, before, test } from "node:test";
import { checkErrorsAndRequests, checkView, DESKTOP, network, openClientPage, retryUntilSuccess } from "./browser.js";

/** @type {import("node:child_process").ChildProcess[]} */
let daemons;

/**
 * @param {string} command
 * @returns {Promise<{id: number, state: string, text: string}[]>}
 */
const listMessages = async (command) => JSON.parse(await network.runQpost(`${command} --json`));

/** @param {number} index */
const readServerPid = async (index) =>
  Number(await readFile(join(network.directory, `net/servers/${index}/pid`), "utf8"));

/** @param {number} index */
async function stopDaemon(index) {
  const daemon = daemons[index] ?? assert.fail("no daemon started");
  daemon.kill();
  await once(daemon, "exit");
}

before(async () => {
  daemons = await network.startWithClients({ ana: "Ana", ben: "Ben" });
  await retryUntilSuccess(() => network.runQpost("contacts --dir ben --accept Ana"));
  await retryUntilSuccess(() => network.runQpost("contacts --dir ana --accept Ben"));
});
afterEach(checkErrorsAndRequests);

test("a message whose successors have left is cancelled only together with them", async () => {
  const [page, servers] = [await openClientPage("ben", DESKTOP), [0, 1, 2, 3]];
  for (const server of servers) process.kill(await readServerPid(server), "SIGSTOP");
  try {
    for (const text of ["One", "Two", "Three", "Four"]) await network.runQpost("send --dir ben Ana", text);
    await retryUntilSuccess(async () => assert.equal((await listMessages("outbox --dir ben"))[3]?.state, "resending"));
    await assert.rejects(network.runQpost("cancel --dir ben 2"), /--with-successors 2/);
    assert.match(await network.runQpost("cancel --dir ben --with-successors 2"), /message 2\..*\n.*message 3\./);
    await page.getByRole("button", { name: /^Ana/ }).click();
    await page.locator(".sent", { hasText: "One" }).getByText("Cancel sending").click();
    await page.getByText("Your later messages that have begun to leave").waitFor();
    await checkView(page, "cancel-successors");
    await page.getByRole("button", { name: "Cancel and delete" }).click();
    await retryUntilSuccess(async () => assert.deepEqual(await listMessages("outbox --dir ben"), []));
  } finally {
    for (const server of servers) process.kill(await readServerPid(server), "SIGCONT");
  }
  await page.close();
});

test("mail that waits for an earlier message is announced, and can be shown at once", async () => {
  await network.runQpost("send --dir ben Ana Greeting");
  await retryUntilSuccess(async () => assert.equal((await listMessages("inbox --dir ana")).at(-1)?.text, "Greeting"));
  // Without his store, Ben cannot decrypt Ana's session. Her restore starts one that he can decrypt.
  await stopDaemon(1);
  for (const name of ["messages.redb", "conversations.key"]) await rm(join(network.directory, "ben", name));
  await network.runQpost("send --dir ana Ben Earlier --wait delivered --timeout 90");
  await stopDaemon(0);
  await network.runQpost("client backup --dir ana backup.bin");
  await network.runQpost("client restore --dir restored backup.bin");
  await network.runQpost("send --dir restored Ben Later");
  for (const directory of ["restored", "ben"]) network.startProcess(`client run --no-proxy --dir ${directory}`);

  const page = await openClientPage("ben", DESKTOP);
  await page.getByRole("button", { name: /^Ana/ }).click();
  await page.getByText("because an earlier message has not arrived").waitFor();
  await checkView(page, "withheld");
  await page.getByRole("button", { name: "Show now" }).click();
  await page.getByText("1 earlier message unavailable").waitFor();
  await page.locator(".received .text", { hasText: "Later" }).waitFor();
  const [contact] = JSON.parse(await network.runQpost("contacts --dir ben Ana --reveal --json"));
  assert.equal(contact.withheld_message_count, 0);
  await network.runQpost("contacts --dir ben --accept Ana");
  await page.locator(".received .text", { hasText: "Earlier" }).waitFor();
});
