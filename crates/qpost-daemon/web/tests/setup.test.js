// Joining and unlocking without a terminal, in a real browser and on real processes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  network,
  openPage,
  PHONE,
  retryUntilSuccess,
  sendFromPage,
} from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const PASSPHRASE = "the passphrase of each invited client";

/** @param {string} directory */
async function openSetupPage(directory) {
  const process = network.startProcess(`open --dir ${directory} --no-browser`);
  const url = String(await once(process.stdout, "data")).trim();
  return { process, url, page: await openPage(url, PHONE) };
}

/** @type {(page: Page, passphrase: string) => Promise<void>} */
async function submitPassphrase(page, passphrase) {
  await page.locator("#passphrase").fill(passphrase);
  await page.getByRole("button", { name: "Start" }).click();
}

/** @param {string} directory */
const readStatus = async (directory) => JSON.parse(await network.runQpost(`client status --dir ${directory} --json`));

test("a reporter joins through a proxy, changes the connection, and writes, all on the page", async () => {
  await network.startWithClients({});
  await network.runQpost("network invite-client --dir net/organizer --output ana.txt --name Ana");
  const invitation = await readFile(join(network.directory, "ana.txt"), "utf8");
  const proxy = createServer().on("connection", (socket) => socket.destroy());
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const proxyAddress = `127.0.0.1:${Object(proxy.address()).port}`;

  let { process, page } = await openSetupPage("ana");
  await page.getByLabel("Your invitation").fill(invitation.slice(0, 200));
  await page.getByLabel("another SOCKS5 proxy").check();
  await page.getByLabel("Its host and port").fill(proxyAddress);
  assert.ok(await page.getByLabel("As last time").isHidden());
  await submitPassphrase(page, PASSPHRASE);
  await page.getByLabel("Repeat it").fill("other");
  await submitPassphrase(page, PASSPHRASE);
  await page.getByText("The two passphrases differ.").waitFor();
  await page.getByLabel("Repeat it").fill(PASSPHRASE);
  await submitPassphrase(page, PASSPHRASE);
  await page.getByText(/Not started: cannot decode .*token/).waitFor();
  await checkView(page, "setup");
  await page.getByLabel("Your invitation").fill(`Dear Ana,\r\n> ${invitation}\r\nKiona`);
  await Promise.all([once(proxy, "connection"), submitPassphrase(page, PASSPHRASE)]);
  await page.getByRole("searchbox").waitFor();

  for (const [label, expectedAddress] of [
    ["As last time", proxyAddress],
    ["Directly", null],
  ]) {
    process.kill("SIGTERM");
    await Promise.all([once(process, "exit"), page.close()]);
    ({ process, page } = await openSetupPage("ana"));
    await page.reload();
    await page.getByLabel(String(label)).check();
    await submitPassphrase(page, "other");
    await page.getByText("Not started: wrong passphrase.").waitFor();
    await submitPassphrase(page, PASSPHRASE);
    await page.getByRole("searchbox").waitFor();
    assert.equal((await readStatus("ana")).proxy_address, expectedAddress);
  }
  proxy.close();

  // The client is running, so the command only opens its page.
  page = await openPage((await network.runQpost("open --dir ana --no-browser")).trim(), PHONE);
  await retryUntilSuccess(() => network.runQpost("contacts --dir ana --accept client0"));
  await page.getByRole("searchbox").fill("client0");
  await page.getByRole("button", { name: /^client0/ }).click();
  await sendFromPage(page, "I have joined.");
  assert.match(await network.runQpost("inbox --dir net/clients/client0 --wait-count 1 --timeout 90"), /I have joined/);
  checkErrorsAndRequests();
});

test("the setup page needs the key of its link, and tells no other program the passphrase", async () => {
  const { process, url, page } = await openSetupPage("ben");
  await page.getByLabel("Directly").check();
  const otherPage = await openPage(url.replace(/#.*/, `#${"0".repeat(64)}`), PHONE);
  await otherPage.getByText("This page has expired.").waitFor();
  process.kill("SIGKILL");
  await once(process, "exit");
  let body = "";
  const server = createServer(async (request, response) => {
    body = await text(request);
    response.end(JSON.stringify({ url: "/absent" }));
  });
  await once(server.listen(Number(new URL(url).port), "127.0.0.1"), "listening");
  for (const label of ["Your invitation", "Repeat it"]) await page.getByLabel(label).fill(PASSPHRASE);
  await submitPassphrase(page, PASSPHRASE);
  await page.getByText("This page has expired.").waitFor();
  server.close().closeAllConnections();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  assert.ok(body !== "" && !body.includes("passphrase"));
  checkErrorsAndRequests();
});
