// The organizer's status page in a real browser: on real servers that fail, and on 500 mock servers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { access, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { checkErrorsAndRequests, checkView, network, openPage, PHONE, retryUntilSuccess } from "./browser.js";
import { createFixture } from "./localnet.js";

const VIEWPORT = { width: 1200, height: 1000 };

/** @param {string} options */
async function startStatusPage(options) {
  const server = network.startProcess(`network status-page ${options}`);
  const [output] = await once(server.stdout, "data");
  return { server, url: String(output).trim().replace("Open ", "") };
}

/** @param {number} index */
async function killServer(index) {
  process.kill(
    Number.parseInt(await readFile(join(network.directory, `net/servers/${index}/pid`), "utf8"), 10),
    "SIGKILL",
  );
}

test("failed servers and an outage stay visible, also after a restart of the page's process", async () => {
  await network.runQpost("localnet up --dir net --servers 14 --clients 1 --round-seconds 1");
  await network.runQpost("network authorize-monitor --dir net/organizer --output monitor.txt");
  const { server, url } = await startStatusPage("monitor.txt --members members.txt");
  const page = await openPage(url, VIEWPORT);
  // A network without a rendezvous name is never healthy.
  const address = await page.locator("#server-0 td", { hasText: "127.0.0.1" }).innerText();
  await network.runQpost(
    "network set-rendezvous --dir net/organizer --output order.txt",
    address.replace("127.0.0.1", "localhost"),
  );
  await network.runQpost("network submit order.txt");
  await page.locator("#verdict.healthy").waitFor();

  await killServer(3);
  await page.locator("#server-3", { hasText: /operator3.*unreachable/ }).waitFor();
  assert.notEqual(await page.locator("#verdict").getAttribute("class"), "healthy");
  await network.runQpost("localnet restart --dir net --server 3");
  await network.runQpost("localnet stop --dir net --server 5");
  await page.getByText("13 of 13 members; 1 more stopped").waitFor();
  await page.locator("#server-5", { hasText: /operator5.*stopped.*ago/ }).waitFor();
  await page.getByText("has lost 1 server").waitFor();
  // The membership is at its minimum, so this server only leaves the epoch.
  await killServer(7);
  await page.locator("#server-7", { hasText: "not serving" }).waitFor();
  assert.equal(await page.locator("#server-7").getAttribute("class"), "failed");

  await network.runQpost("localnet down --dir net");
  await page.getByRole("heading", { name: "The state of the network is unknown" }).waitFor();
  server.kill("SIGKILL");
  await page.getByText("This page is out of date").waitFor();
  await network.runQpost("localnet up --dir net");
  assert.equal((await startStatusPage("monitor.txt --members members.txt")).url, url);
  await page.getByText("This page is out of date").waitFor({ state: "hidden" });
  await page.getByRole("heading", { name: "is delivering mail" }).waitFor();
  await page.getByText("latest outage").waitFor();
  for (const plot of await page.locator("svg").all()) assert.ok((await plot.locator("rect").count()) > 0);
  await checkView(page, "status-page");
  await page.close();
});

test("500 servers are listed with the failed ones first, and updates keep the reader's position", async () => {
  const path = join(network.directory, "large.txt");
  const mockServers = createFixture("serve_500_mock_servers", { CREDENTIAL_PATH: path });
  await retryUntilSuccess(() => access(path));
  const page = await openPage((await startStatusPage("large.txt")).url, VIEWPORT);
  await page.getByText("492 of 500 members; 12 more stopped").waitFor();
  await page.getByText("110 more; a round needs 382").waitFor();
  await page.getByText("158 more; the ledger needs 334").waitFor();
  assert.equal(await page.locator("tbody tr").count(), 512);
  assert.match(await page.locator("tbody tr").first().innerText(), /operator 492.*unreachable/s);
  await checkView(page, "status-page-500");

  const row = page.locator("#server-250");
  await row.scrollIntoViewIfNeeded();
  const expectedBox = await row.boundingBox();
  await rm(path);
  await mockServers;
  await page.locator("#verdict.critical").waitFor({ state: "attached" });
  assert.ok(Math.abs(((await row.boundingBox())?.y ?? 0) - (expectedBox?.y ?? 0)) < VIEWPORT.height / 2);
  await page.setViewportSize(PHONE);
  await page.evaluate(() => scrollTo(0, 0));
  await checkView(page, "status-page-phone");
  checkErrorsAndRequests();
});
