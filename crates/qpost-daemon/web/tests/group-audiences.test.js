// Who gets a group's text that is queued during a change of its members, and what the page says about that.

import assert from "node:assert/strict";
import { once } from "node:events";
import { before, test } from "node:test";
import {
  checkErrorsAndRequests,
  DESKTOP,
  network,
  openClientPage,
  retryUntilSuccess,
  sendFromPage,
} from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const NAMES = ["Ana", "Ben", "Cem"];
/** Nothing listens there, so a client with this proxy is offline. */
const OFFLINE_OPTION = "--socks5 127.0.0.1:1";

/** @type {Map<string, import("node:child_process").ChildProcess | undefined>} */
const daemonsByName = new Map();

/** @type {(page: Page, name: string) => Promise<void>} */
const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();

/** @type {(name: string, proxyOption: string) => Promise<void>} */
async function restartClient(name, proxyOption) {
  const daemon = daemonsByName.get(name);
  await once(daemon?.kill() ? daemon : assert.fail("the daemon does not run"), "exit");
  daemonsByName.set(name, network.startProcess(`client run --dir ${name} ${proxyOption}`));
}

/** @param {string} name The client that goes offline, and whose page then shows the group. */
async function openOfflineGroup(name) {
  await restartClient(name, OFFLINE_OPTION);
  const page = await openClientPage(name, DESKTOP);
  await page.locator("#entries button", { hasText: "desk" }).first().click();
  await page.locator("#thread:not([inert])").waitFor();
  return page;
}

/** @type {(name: string, text: string) => Promise<string>} */
const waitForText = (name, text) =>
  retryUntilSuccess(async () => {
    const inbox = await network.runQpost(`inbox --dir ${name}`);
    return inbox.includes(text) ? inbox : assert.fail(`${name} has not read "${text}"`);
  });

before(async () => {
  const daemons = await network.startWithClients(Object.fromEntries(NAMES.map((name) => [name, name])));
  for (const [index, name] of NAMES.entries()) daemonsByName.set(name, daemons[index]);
  for (const name of ["Ben", "Cem"]) {
    await retryUntilSuccess(() => network.runQpost(`contacts --dir Ana --accept ${name}`));
    await retryUntilSuccess(() => network.runQpost(`contacts --dir ${name} --accept Ana`));
  }
  await network.runQpost("group create --dir Ana desk Ben");
  await retryUntilSuccess(() => network.runQpost("group accept --dir Ben desk"));
});

test("a new member gets no text that was queued before its addition", async () => {
  const page = await openOfflineGroup("Ana");
  for (const text of ["Earlier one", "Earlier two"]) await sendFromPage(page, text);
  await clickButton(page, "Members");
  await page.getByLabel("Add a member by name").fill("Cem");
  await clickButton(page, "Add Cem");
  await clickButton(page, "Apply");
  await page.getByRole("dialog").waitFor({ state: "hidden" });
  await page.close();
  await restartClient("Ana", "--no-proxy");
  await retryUntilSuccess(() => network.runQpost("group accept --dir Cem desk"));
  await network.runQpost("send --dir Ana --group desk Later");
  assert.doesNotMatch(await waitForText("Cem", "Later"), /Earlier/, "S402");
  assert.match(await waitForText("Ben", "Later"), /Earlier one.*Earlier two/s);
});

test("a removed writer is told that members may have read its held text", async () => {
  await restartClient("Cem", OFFLINE_OPTION);
  await network.runQpost("group remove --dir Ana desk Cem --wait --timeout 90");
  const page = await openOfflineGroup("Cem");
  await sendFromPage(page, "Too late");
  await restartClient("Cem", "--no-proxy");
  await page.getByText("Some members may have read your held messages").waitFor();
  await page.getByText("1 message held until you send or delete it").waitFor();
  await page.close();
});

test("a member that leaves is told to stay online, and that its queued text is not sent", async () => {
  const page = await openOfflineGroup("Ben");
  await clickButton(page, "Members");
  await clickButton(page, "Leave group");
  await page.getByRole("dialog").getByText("are held instead of sent").waitFor();
  await page.getByRole("dialog").getByRole("button", { name: "Confirm" }).click();
  await page.getByText("You have left").first().waitFor();
  await page.locator("#offline-advice", { hasText: "Stay online" }).waitFor();
  await page.close();
});

test("the queued text of an owner that closes its group is sent first", async () => {
  await restartClient("Ben", "--no-proxy");
  await network.runQpost("group add --dir Ana desk Cem");
  await retryUntilSuccess(() => network.runQpost("group accept --dir Cem desk"));
  const page = await openOfflineGroup("Ana");
  await sendFromPage(page, "Farewell");
  await clickButton(page, "Members");
  await clickButton(page, "Close for everybody");
  await page.getByRole("dialog").getByText("Your queued texts are sent first").waitFor();
  await page.getByRole("dialog").getByRole("button", { name: "Confirm" }).click();
  await page.locator("#offline-advice", { hasText: "Stay online" }).waitFor();
  await restartClient("Ana", "--no-proxy");
  await waitForText("Cem", "Farewell");
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
