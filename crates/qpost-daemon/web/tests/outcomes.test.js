// What the page says about a message that stays, leaves or is held against the user's expectation.

import assert from "node:assert/strict";
import { once } from "node:events";
import { before, test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  DESKTOP,
  network,
  openClientPage,
  retryUntilSuccess,
  waitForRefresh,
} from "./browser.js";

/** @type {import("playwright-core").Page} */
let page;
/** @type {import("node:child_process").ChildProcess} */
let daemon;

const clickButton = (/** @type {string | RegExp} */ name) => page.getByRole("button", { name, exact: true }).click();
const runCommand = (/** @type {string} */ command) => network.runQpost(`${command} --dir kiona`);
const countMessages = async (/** @type {string} */ word) =>
  JSON.parse(await runCommand(`search ${word} --json`)).length;

/** @param {string} name */
async function selectContact(name) {
  await clickButton(new RegExp(`^${name}`));
  await page.locator("#thread:not([inert])").getByRole("heading", { name }).waitFor();
}

/** @param {string} text */
const waitForMailToBen = (text) =>
  retryUntilSuccess(async () => assert.match(await network.runQpost("inbox --dir ben"), new RegExp(text)));

/** @param {() => Promise<void>} action */
async function runWhileSuspended(action) {
  daemon.kill("SIGSTOP");
  await action().finally(() => daemon.kill("SIGCONT"));
}

before(async () => {
  daemon =
    (await network.startWithClients({ kiona: "Kiona", ana: "Ana", ben: "Ben" }))[0] ?? assert.fail("no daemon started");
  for (const name of ["Ana", "Ben"]) await retryUntilSuccess(() => runCommand(`contacts --accept ${name}`));
  await retryUntilSuccess(() => network.runQpost("contacts --dir ana --accept Kiona"));
  daemon.kill();
  await once(daemon, "exit");
  // This text never leaves the original, so no receipt can end its hold after the restore.
  await runCommand("send Ben Withdrawn");
  await runCommand("client backup backup.bin");
  await runCommand("cancel 0");
  await runCommand("send Ana --also Ben Regretted");
  await runCommand("contacts --block Ben");
  daemon = network.startProcess("client run --dir kiona");
  page = await openClientPage("kiona", DESKTOP);
});

test("a deletion reports the copy that has left while its dialog was open", async () => {
  await selectContact("Ana");
  await clickButton("Delete conversation");
  await page.getByRole("dialog").waitFor();
  await runCommand("contacts --unblock Ben");
  await waitForMailToBen("Regretted");
  await clickButton("Delete");
  await page.locator("#report", { hasText: /Deleted.*Ben/ }).waitFor();
  await checkView(page, "deletion-report");
  await clickButton("Dismiss");
});

test("deleting a message that has just gone shows no error", async () => {
  await network.runQpost("send --dir ana Kiona Gone");
  await selectContact("Ana");
  await clickButton("Delete message");
  await network.runQpost("delete --dir kiona --conversation Ana");
  await clickButton("Delete");
  await waitForRefresh(page);
  assert.equal(await page.locator("#action-error").textContent(), "");
});

test("a further or a forwarded copy outlasts a disappearing text only with the user's consent", async () => {
  await network.runQpost("disappear --dir ana Kiona 1h");
  await network.runQpost("send --dir ana Kiona Source");
  await page.locator(".received", { hasText: "Source" }).waitFor();
  await page.getByRole("textbox", { name: "Message" }).fill("Shared");
  await clickButton("Add a recipient");
  await page.getByRole("searchbox", { name: "Name" }).fill("Ben");
  await page.locator("#recipient-matches").getByText("Ben").click();
  const warning = page.getByText(/disappears after 1 hour, but its copy for .Ben. stays longer/);
  await clickButton("Send");
  await warning.waitFor();
  await checkView(page, "longer-lifetime");
  await clickButton("Cancel");
  await waitForRefresh(page);
  assert.equal(await countMessages("Shared"), 0);
  await clickButton("Send");
  await clickButton("Send anyway");
  await waitForMailToBen("Shared");

  await page.locator(".received", { hasText: "Source" }).getByText("Forward").click();
  await page.getByLabel("Group or contact").fill("Ben");
  await page.locator("#forward-matches").getByText("Ben").click();
  await clickButton("Forward to Ben");
  await warning.waitFor();
  assert.equal(await countMessages("Source"), 1);
  await clickButton("Send anyway");
  await waitForMailToBen("Source");
});

test("a forwarding dialog sends only the text that it shows, and closes when that is gone", async () => {
  for (const text of ["Private", "Public"]) await network.runQpost(`send --dir ana Kiona ${text}`);
  await selectContact("Ana");
  const clickForward = (/** @type {string} */ text) =>
    page.locator(".received", { hasText: text }).getByText("Forward").click();
  await page.locator(".received", { hasText: "Public" }).waitFor();
  await runWhileSuspended(() => clickForward("Private").then(() => clickForward("Public")));
  await waitForRefresh(page);
  const shownText = await page.locator("#forward-excerpt").innerText();
  await page.getByLabel("Group or contact").fill("Ben");
  await page.locator("#forward-matches").getByText("Ben").click();
  await clickButton("Forward to Ben");
  await clickButton("Send anyway");
  await page.locator(".sent", { hasText: shownText }).waitFor();
  assert.equal(await countMessages(shownText === "Public" ? "Private" : "Public"), 1);
  await selectContact("Ana");
  await clickForward("Private");
  await page.getByRole("dialog").waitFor();
  await runCommand("delete --conversation Ana");
  await page.getByRole("dialog").waitFor({ state: "hidden" });
});

test("a file that is cancelled during its request is not sent without a word", async () => {
  await page
    .locator("#attachment-picker")
    .setInputFiles({ name: "late.txt", mimeType: "text/plain", buffer: Buffer.from("a") });
  await page.getByText("It is sent as it is").waitFor();
  /** @type {(route: import("playwright-core").Route) => Promise<void>} */
  const cancelDuringRequest = (route) => clickButton("Cancel").then(() => route.continue());
  await page.route(/\d\/files$/, cancelDuringRequest);
  await clickButton("Send file");
  await page.getByText("Cancel came too late").waitFor();
});

test("a deletion reports no message that was delivered before its dialog", async () => {
  await page.getByText("Safe to go offline").waitFor();
  await selectContact("Ben");
  await clickButton("Delete conversation");
  await clickButton("Delete");
  await page.locator("#no-conversation").waitFor();
  assert.equal(await page.locator("#report-text").textContent(), "");
});

test("a restored client shows where its held messages are, and sends one only after a confirmation", async () => {
  await page.close();
  daemon.kill();
  await once(daemon, "exit");
  await network.runQpost("client restore --dir restored backup.bin");
  network.startProcess("client run --dir restored --no-proxy");
  page = await openClientPage("restored", DESKTOP);
  await page.getByText("1 message held until you send or delete it").waitFor();
  await clickButton(/^Ben.*A held message waits for you/);
  await clickButton("Send now");
  await page.getByText("You may have sent or cancelled this message").waitFor();
  await checkView(page, "release");
  await clickButton("Send it");
  await page.locator(".sent", { hasText: "Withdrawn" }).getByText("Delivered").waitFor();
  await page.getByText("held until you send").waitFor({ state: "hidden" });
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
