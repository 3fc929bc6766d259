// Uses the page in a real browser on a real network. The tests run in order, and share their state.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  DESKTOP,
  modifyResponses,
  network,
  openClientPage,
  openPage,
  PHONE,
  retryUntilSuccess,
  sendFromPage,
} from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const MARKUP = '<script>document.title="injected"</script><img src="/absent" onerror="alert(1)"> <b>&amp;</b>';
const ARABIC = "وصلت إلى المدينة. الطريق الشمالي مفتوح!";

/** @type {Page} */
let editor;
/** @type {Page} */
let reporter;

/**
 * Queues a message once the sender has downloaded the recipient's admission.
 * @param {string} directory
 * @param {string} recipient
 * @param {string} text
 */
function sendFromTerminal(directory, recipient, text) {
  return retryUntilSuccess(() => network.runQpost(`send --dir ${directory}`, recipient, text));
}

before(async () => {
  await network.startWithClients({ kiona: "Kiona", jose: "José Silva", layla: "ليلى حداد" });
  await retryUntilSuccess(() => network.runQpost("contacts --dir kiona --accept", "José Silva"));
});

test("a link works once, and leaves no secret in the address bar", async () => {
  const url = await network.runQpost("web --dir kiona");
  editor = await openPage(url, DESKTOP);
  await editor.getByText("No conversations yet").waitFor();
  assert.equal(editor.url(), `${new URL(url).origin}/`);
  await editor.reload();
  await editor.getByText(/Next round in \d+ s/).waitFor();
  await checkView(editor, "empty");

  const visitor = await openPage(url, PHONE);
  await visitor.getByText("This link has been used").waitFor();
  await checkView(visitor, "signed-out");
  await visitor.close();
});

test("a message goes from page to page by keyboard alone", async () => {
  await editor.keyboard.press("Tab");
  await editor.keyboard.press("Tab");
  await editor.keyboard.type("jose");
  await editor.getByText("1 contact and 0 messages found").waitFor();
  await editor.keyboard.press("Enter");
  // The hint can be that of a prefix, and the focus then moves only once the last search has ended.
  await editor.locator("#entries button:focus").waitFor();
  await editor.keyboard.press("Enter");
  await editor.locator("#text:focus").waitFor();
  await editor.keyboard.type("Can you reach the north bridge today?");
  await editor.keyboard.press("Control+Enter");
  await editor
    .locator(".state")
    .filter({ hasText: /Delivered|On their device/ })
    .waitFor();
  await editor.getByText("Safe to go offline").waitFor();

  reporter = await openClientPage("jose", PHONE);
  await reporter.getByRole("button", { name: /Kiona 1 unread/ }).click();
  await reporter.locator(".received .text", { hasText: "Can you reach the north bridge today?" }).waitFor();
  await reporter.locator(".badge").waitFor({ state: "detached" });
  await sendFromPage(reporter, "It has been closed since dawn. I will take the ferry and file by six.");
  await editor.locator(".received .text", { hasText: "ferry" }).waitFor();
  await editor.locator(".state", { hasText: "On their device" }).waitFor();
});

test("right-to-left text has its own direction", async () => {
  await sendFromTerminal("layla", "kiona", ARABIC);
  await sendFromPage(editor, "Good. Keep the ferryman's name out of the draft.");
  await editor.getByRole("button", { name: /ليلى حداد 1 unread/ }).waitFor();
  await editor
    .locator(".sent:last-child .state")
    .filter({ hasText: /Delivered|On their device/ })
    .waitFor();
  await checkView(editor, "desktop");
  await editor.setViewportSize(PHONE);
  await editor.getByRole("button", { name: "Back to conversations" }).click();
  await editor.getByRole("searchbox").waitFor();
  await checkView(editor, "phone-list");
  await editor.getByRole("button", { name: /ليلى/ }).click();
  assert.equal(
    await editor
      .getByText(ARABIC)
      .and(editor.locator(".text"))
      .evaluate((text) => getComputedStyle(text).direction),
    "rtl",
  );
  await checkView(editor, "phone-rtl");
  await editor.setViewportSize(DESKTOP);
  await editor.getByRole("button", { name: /José/ }).click();
});

test("HTML and script are shown as text", async () => {
  await sendFromPage(reporter, MARKUP);
  for (const page of [reporter, editor]) {
    assert.equal(await page.locator(".text", { hasText: "<script>" }).textContent(), MARKUP);
    assert.equal(await page.locator(".text *, .preview *").count(), 0);
    assert.match(await page.title(), /^(\(\d\) )?qpost$/);
  }
  await assert.rejects(
    editor.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b></b>")),
    /TrustedHTML/,
  );
  await checkView(reporter, "phone-thread");
});

test("a text over the limit is refused and kept", async () => {
  const [textbox, text] = [reporter.getByRole("textbox", { name: "Message" }), "é".repeat(32769)];
  await textbox.fill(text);
  await reporter.getByRole("button", { name: "Send", exact: true }).click();
  await reporter.getByText(/Not sent: .*64 KiB/).waitFor();
  assert.equal(await textbox.inputValue(), text);
  await textbox.clear();
});

test("a search text over the limit is refused, and the page stays connected", async () => {
  const search = editor.getByLabel("Find a contact or message");
  await search.fill("я".repeat(12_000));
  await editor.getByText("The search text is too long").waitFor();
  await search.fill("");
  await editor.getByText("The search text is too long").waitFor({ state: "hidden" });
  assert.ok(await editor.locator("#entries button").first().isVisible());
});

test("both devices show the same fingerprints", async () => {
  const fingerprints = [];
  for (const page of [editor, reporter]) {
    await page.getByRole("button", { name: "Fingerprints" }).click();
    await page.getByRole("dialog").waitFor();
    fingerprints.push(await page.getByRole("definition").allTextContents());
  }
  assert.match(String(fingerprints[0]), /^(\d{5}[\s,]?){16}$/);
  assert.deepEqual(fingerprints[0], fingerprints[1]?.toReversed());
  await checkView(reporter, "phone-fingerprints");
  await editor.getByRole("button", { name: "They match" }).click();
  await editor.getByText("✓ Verified").waitFor();
  await reporter.close();
});

test("a revocation and a changed key block the editor", async () => {
  await network.runQpost("network revoke --dir net/organizer --output order.txt --client", "José Silva");
  await network.runQpost("network submit order.txt");
  await editor.getByText("The organizer has revoked this contact").waitFor();
  assert.ok(await editor.locator("#composer").isHidden());

  await network.addClient("replacement", "José Silva");
  await sendFromTerminal("replacement", "Kiona", "I have a new phone.");
  await editor.getByRole("button", { name: "Go to the new key" }).click();
  await editor.locator(".text", { hasText: "I have a new phone." }).waitFor();
  await editor.getByText("This name now belongs to a new device").waitFor();
  assert.ok(await editor.locator("#composer").isHidden());
  assert.match(await network.runQpost("inbox --dir kiona"), /From José Silva \(KEY CHANGED.*\n +I have a new phone/);
  await assert.rejects(network.runQpost("send --dir kiona", "José Silva", "text"), /has changed/);
  await checkView(editor, "key-changed");

  await editor.getByRole("button", { name: "Compare fingerprints" }).click();
  await editor.getByRole("button", { name: "Accept without comparing" }).click();
  await sendFromPage(editor, "Welcome back.");
  assert.match(await network.runQpost("inbox --dir replacement --wait-count 1 --timeout 90"), /Welcome back/);
});

test("a deleted conversation leaves the page and the inbox", async () => {
  await editor.getByRole("button", { name: /ليلى/ }).click();
  await editor.getByRole("heading", { name: /ليلى/ }).waitFor();
  await editor.getByRole("button", { name: "Delete conversation" }).click();
  await editor.getByRole("button", { name: "Delete", exact: true }).click();
  await editor.getByRole("button", { name: /ليلى/ }).waitFor({ state: "detached" });
  assert.ok(!(await network.runQpost("inbox --dir kiona")).includes(ARABIC));
});

test("going offline is safe only once the mailbox is checked and no part waits", async () => {
  for (const [reading, advice] of Object.entries({
    unchecked: "Stay online until the mailbox is checked",
    fetching: "Stay online to receive the waiting mail",
    complete: "Safe to go offline",
  })) {
    const counts = { undelivered_message_count: 0, held_message_count: 0, pending_poll_count: 0 };
    const modifyStatus = (/** @type {object} */ status) => ({ ...status, ...counts, reading, name: reading });
    const restoreStatus = await modifyResponses(editor, /status$/, modifyStatus);
    await editor.locator("#own-contact", { hasText: reading }).waitFor();
    assert.equal(await editor.locator("#offline-advice").textContent(), advice);
    assert.equal(await editor.locator("#status").getAttribute("data-is-safe"), String(reading === "complete"));
    restoreStatus();
  }
});

test("a backlog shows its progress", async () => {
  let pendingCount = 1;
  const forecast = { retention_seconds: 86400, expiry_unix_millis: Date.now() + 5 * 3600_000, old_cell_count: 0 };
  await editor.route("**/v1/status", async (route) => {
    const status = await (await route.fetch()).json();
    await route.fulfill({ json: { ...status, pending_poll_count: pendingCount, forecast, name: "Modified" } });
  });
  await editor.getByText("Modified").waitFor();
  assert.ok(await editor.getByText("Fetching mail").isHidden());
  pendingCount = 40;
  await editor.getByText("40 parts left, at least 7 rounds").waitFor();
  pendingCount = 10;
  await editor.getByText("10 parts left, at least 2 rounds").waitFor();
  assert.equal(await editor.getByRole("progressbar").getAttribute("value"), "0.75");
  await editor.getByText("expires in about 5 hours.").waitFor();
  await checkView(editor, "catch-up");
  await editor.unrouteAll({ behavior: "wait" });
});

test("the status names the senders of a flood and of expired mail, and blocks a flooder", async () => {
  const flooder = { id: 1, name: "<b>Flooder</b>", cell_count: 70 };
  let flooders = [flooder];
  await editor.route("**/v1/status", async (route) => {
    const status = await (await route.fetch()).json();
    const expiry = { expired_cell_count: 2, expired_senders: [{ id: 2, name: "Ana", cell_count: 2 }] };
    await route.fulfill({ json: { ...status, ...expiry, flooders } });
  });
  await editor.route("**/v1/contacts/1/block", async (route) => {
    if (route.request().postDataJSON().is_blocked) flooders = [];
    await route.fulfill({ json: {} });
  });
  await editor.getByText(/2 parts of mail expired.* from .Ana/).waitFor();
  const button = editor.getByRole("button", { name: `Block ${flooder.name}` });
  await button.waitFor();
  await checkView(editor, "flood");
  await button.click();
  await editor.getByRole("dialog").getByRole("button", { name: "Block" }).click();
  await editor.getByText("Possible flood").waitFor({ state: "hidden" });
  await editor.unrouteAll({ behavior: "wait" });
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
