// The client as WebAssembly in Chromium, with its profile on a disk, a bridge and a native client.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  network,
  openTab,
  PHONE,
  retryUntilSuccess,
} from "../../qpost-daemon/web/tests/browser.js";
import { launchProfile, PAGE_DIRECTORY } from "../../qpost-daemon/web/tests/localnet.js";

const PASSPHRASE = "the passphrase in the browser";

const profileDirectory = await mkdtemp(join(tmpdir(), "qpost-profile-"));
const context = await launchProfile(profileDirectory, PHONE);
after(() => context.close().then(() => rm(profileDirectory, { recursive: true })));

let url = "";
/** @type {import("../../qpost-daemon/web/tests/browser.js").Page} */
let page;

const getMail = () => page.frameLocator("iframe");
const clickButton = (/** @type {string | RegExp} */ name) =>
  getMail().getByRole("button", { name, exact: true }).click();
const readNetworkFile = async (/** @type {string} */ name) => readFile(join(network.directory, "net", name), "utf8");
const sendToBrowser = (/** @type {string[]} */ ...values) =>
  network.runQpost("send --dir net/clients/client0 browser", ...values);

/** @param {number} count Returns the texts of the native client once it has this many. */
async function listNativeTexts(count) {
  const output = await network.runQpost(`inbox --dir net/clients/client0 --json --wait-count ${count} --timeout 90`);
  return JSON.parse(output).map((/** @type {{text: string}} */ message) => message.text);
}

/** @param {string} text */
async function sendFromBrowser(text) {
  await getMail().getByRole("textbox", { name: "Message" }).fill(text);
  await clickButton("Send");
  await getMail().locator(".sent .text", { hasText: text }).waitFor();
}

/** @param {string} passphrase */
async function enterPassphrase(passphrase) {
  await page.getByLabel(/^Passphrase/).fill(passphrase);
  await page.getByRole("button", { name: "Start" }).click();
}

before(async () => {
  await network.runQpost("localnet up --dir net --servers 10 --clients 1 --round-seconds 4 --page", PAGE_DIRECTORY);
  url = (await readNetworkFile("page-url.txt")).trim();
  page = await openTab(context, url);
});

test("a pasted invitation creates a client, and a damaged one is refused", async () => {
  const invitation = await readNetworkFile("page-invitation.txt");
  await page.getByLabel("Your invitation").fill(invitation.slice(0, -20));
  await page.getByLabel("Repeat it").fill(PASSPHRASE);
  await enterPassphrase(PASSPHRASE);
  await page.getByText(/Not started: .*client-invitation token/).waitFor();
  await checkView(page, "browser-join");
  await page.getByLabel("Your invitation").fill(`Welcome!\n${invitation}`);
  await enterPassphrase(PASSPHRASE);
  await getMail().locator("#own-contact", { hasText: "browser" }).waitFor();
});

test("it exchanges texts, a file and a photo with a native client, and mail causes no HTTP request", async () => {
  /** @type {string[]} */
  const urls = [];
  const recordUrl = (/** @type {{url: () => string}} */ request) => urls.push(request.url());
  context.on("request", recordUrl);
  const content = randomBytes(5000);
  await writeFile(join(network.directory, "notes.bin"), content);
  await retryUntilSuccess(() => sendToBrowser("first secret", "--file", "notes.bin"));
  await clickButton(/^client0/);
  await sendFromBrowser("From the browser");
  const download = page.waitForEvent("download");
  await clickButton("Save");
  assert.deepEqual(await readFile(await (await download).path()), content);
  const photo = await page.screenshot({ clip: { x: 0, y: 0, width: 64, height: 48 } });
  await getMail().locator("#attachment-picker").setInputFiles({ name: "a.png", mimeType: "image/png", buffer: photo });
  await getMail().getByLabel("Caption").fill("A photo");
  await getMail().getByRole("img", { name: "The photo as it is sent" }).waitFor();
  await clickButton("Send file");
  assert.deepEqual(await listNativeTexts(2), ["From the browser", "A photo"]);
  await network.runQpost("file save --dir net/clients/client0 1 photo.jpg --timeout 90");
  const photoSize = await page.evaluate(
    (bytes) => createImageBitmap(new Blob([new Uint8Array(bytes)])).then(({ width, height }) => [width, height]),
    [...(await readFile(join(network.directory, "photo.jpg")))],
  );
  assert.deepEqual(photoSize, [64, 48]);
  context.off("request", recordUrl);
  assert.deepEqual(
    urls.filter((requestedUrl) => !requestedUrl.startsWith("blob:")),
    [],
  );
  await checkView(page, "browser-conversation");
});

test("a second tab is refused", async () => {
  const tab = await openTab(context, url);
  await tab.getByText("qpost is open in another tab").waitFor();
  await tab.close();
});

test("a locked client keeps receiving", async () => {
  await clickButton("Lock now");
  await getMail().getByRole("heading", { name: "qpost is locked" }).waitFor();
  await sendToBrowser("while locked", "--wait", "delivered");
  await getMail().getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
  await clickButton("Unlock");
  await clickButton(/^client0.*while locked/);
});

test("neither a stopped bridge nor a crash loses or repeats a text", async () => {
  await network.runQpost("localnet stop --dir net --bridge");
  await sendFromBrowser("without a bridge");
  await getMail().locator("#status-problem", { hasText: "Problem" }).waitFor();
  await network.runQpost("localnet restart --dir net --bridge");
  await listNativeTexts(3);
  await sendFromBrowser("before a crash");
  const crash = page.waitForEvent("crash");
  (await context.newCDPSession(page)).send("Page.crash").catch(() => {});
  await crash;
  await page.close();
  await sendToBrowser("during the crash");
  page = await openTab(context, url);
  await page.getByRole("heading", { name: "Start qpost" }).waitFor();
  await enterPassphrase("another passphrase");
  await page.getByText("Not started: wrong passphrase.").waitFor();
  await enterPassphrase(PASSPHRASE);
  await clickButton(/^client0.*during the crash/);
  await getMail().locator(".received .text", { hasText: "first secret" }).waitFor();
  assert.equal(await getMail().locator(".received").count(), 3);
  assert.deepEqual((await listNativeTexts(4)).slice(2), ["without a bridge", "before a crash"]);
  assert.match(
    await readNetworkFile("bridge/log"),
    /^(Listening on [\d.:]+\.\n|Relaying to 10 addresses\.\n|The membership .*\n)+$/,
  );
});

test("the profile has no text, and a wipe leaves only empty tables", async () => {
  const storageDirectory = join(profileDirectory, "Default", "File System");
  const entries = (await readdir(storageDirectory, { recursive: true, withFileTypes: true })).filter((entry) =>
    entry.isFile(),
  );
  // The client replaces some files in each round.
  const contents = await Promise.all(
    entries.map((entry) => readFile(join(entry.parentPath, entry.name)).catch(() => Buffer.of())),
  );
  assert.ok(contents.some((content) => content.includes("messages.redb")));
  assert.ok(!contents.some((content) => content.includes("first secret") || content.includes(PASSPHRASE)));
  await clickButton("Back to conversations");
  await clickButton("Protect this device");
  await clickButton("Wipe");
  await clickButton("Erase everything");
  await page.locator("#setup-notice", { hasText: "This client is wiped" }).waitFor();
  const names = await page.evaluate(async () => {
    const names = [];
    for await (const directory of /** @type {any} */ (await navigator.storage.getDirectory()).values())
      for await (const name of directory.keys()) names.push(`${directory.name}/${name}`);
    return names.sort();
  });
  assert.deepEqual(names, ["mail/0", "mail/1", "rounds/0", "rounds/1"]);
  await page.reload();
  await page.getByRole("heading", { name: "Join qpost" }).waitFor();
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
