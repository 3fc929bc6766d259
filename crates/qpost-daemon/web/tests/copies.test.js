// Texts to several people, and texts that a block holds. The servers are stopped, so each stays queued or resending.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  DESKTOP,
  network,
  openClientPage,
  PHONE,
  retryUntilSuccess,
} from "./browser.js";

/** @type {import("playwright-core").Page} */
let page;

const clickButton = (/** @type {string | RegExp} */ name) => page.getByRole("button", { name, exact: true }).click();
const getMessage = (/** @type {string} */ text) => page.locator(".sent", { hasText: text });
const runCommand = (/** @type {string} */ command) => network.runQpost(`${command} --dir kiona`);

async function listUnsentNames() {
  /** @type {{to: string, state: string}[]} */
  const messages = JSON.parse(await runCommand("outbox --json"));
  return messages.filter(({ state }) => state === "queued" || state === "resending").map(({ to }) => to);
}

/** @param {string} name */
async function selectContact(name) {
  await clickButton(new RegExp(`^${name}`));
  await page.locator("#thread:not([inert])").getByRole("heading", { name }).waitFor();
}

before(async () => {
  const [daemon] = await network.startWithClients({ kiona: "Kiona", ana: "Ana", ben: "Ben" });
  for (const name of ["Ana", "Ben"]) await retryUntilSuccess(() => runCommand(`contacts --accept ${name}`));
  await new Promise((resolve) => daemon?.once("exit", resolve).kill());
  await runCommand("send Ana --also Ben Partly");
  await runCommand("contacts --block Ben");
  network.startProcess("client run --dir kiona");
  await retryUntilSuccess(async () => assert.match(await runCommand("outbox"), /delivered +6 +Ana/));
  await network.runQpost("localnet down --dir net");
  await runCommand("contacts --unblock Ben");
  page = await openClientPage("kiona", DESKTOP);
});

test("a text names its recipients, and can be cancelled until its last copy is saved", async () => {
  await selectContact("Ana");
  assert.match(await getMessage("Partly").locator(".state").innerText(), /^(Queued|Resending)$/);
  assert.match((await page.locator(".copies").allTextContents()).join(), /^(Queued|Resending): Ben,Delivered: Ana$/);
  await checkView(page, "copies");
  await clickButton("Cancel sending");
  await page.getByText("too late to cancel it for Ana.").waitFor();
  await checkView(page, "late-cancellation");
  await clickButton("Cancel and delete");
  await getMessage("Partly").locator(".state", { hasText: "Delivered" }).waitFor();
  assert.deepEqual(await listUnsentNames(), []);
});

test("a deletion cancels the queued copies for the other recipients", async () => {
  await runCommand("send Ben Kept");
  await runCommand("send Ana --also Ben --also client0 Regretted");
  await page.getByRole("button", { name: /^Ana Regretted/ }).waitFor();
  await clickButton("Delete conversation");
  const description = await page.locator("dialog[open]").innerText();
  await checkView(page, "deletion-copies");
  await clickButton("Delete");
  await page.locator("#no-conversation").waitFor();
  assert.deepEqual(await listUnsentNames(), ["Ben"]);
  assert.match(description, /copies for Ben, client0 are cancelled/);
});

test("a text that a block holds is shown, and can be cancelled for that contact alone", async () => {
  await runCommand("send Ana --also Ben Shared");
  await runCommand("contacts --block Ben");
  await selectContact("Ben");
  assert.deepEqual(await page.locator(".text").allTextContents(), ["Kept", "Shared"]);
  await page.setViewportSize(PHONE);
  await checkView(page, "phone-blocked-held");
  await getMessage("Shared").getByText("Cancel sending").click();
  await page.locator("dialog[open]").waitFor();
  await checkView(page, "phone-cancel-one");
  await page.setViewportSize(DESKTOP);
  await clickButton("Only for Ben");
  await getMessage("Shared").waitFor({ state: "detached" });
  assert.deepEqual(await listUnsentNames(), ["Ben", "Ana"]);
});

test("Unblock sends a held text only if the user chooses that", async () => {
  for (const [decision, expectedNames] of /** @type {const} */ ([
    ["Keep blocked", ["Ben", "Ana"]],
    ["Unblock and send", ["Ben", "Ana"]],
    ["Delete and unblock", ["Ana"]],
  ])) {
    await runCommand("contacts --block Ben");
    await clickButton("Unblock");
    await page.getByText("The block holds 1 unsent message to Ben").waitFor();
    await checkView(page, "unblocking");
    await clickButton(decision);
    if (decision === "Keep blocked") assert.match(await runCommand("outbox"), /HELD/);
    else await page.getByRole("button", { name: "Block contact" }).waitFor();
    assert.deepEqual(await listUnsentNames(), expectedNames);
  }
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
