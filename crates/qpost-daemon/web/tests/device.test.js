// The lock, the erasure of messages, the wipe and the phone layout, in a real browser and on real processes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { fileURLToPath } from "node:url";
import {
  checkErrorsAndRequests,
  checkView,
  listTimerStates,
  network,
  openClientPage,
  openTab,
  PHONE,
  retryUntilSuccess,
  sendFromPage,
  simulatePresence,
  waitForRefresh,
} from "./browser.js";

/** @type {import("playwright-core").Page} */
let page;
/** @type {import("node:child_process").ChildProcess | undefined} */
let daemon;

const sendToAna = (/** @type {string} */ text) => network.runQpost("send --dir net/clients/client0 Ana", text);
const getFocusedId = () => page.evaluate(() => document.activeElement?.id);

const openSecondTab = async () => openTab(page.context(), await network.runQpost("web --dir ana"));

const fetchPolicy = async () =>
  (await fetch(page.url())).headers.get("Content-Security-Policy") ?? assert.fail("the page has no policy");

/**
 * An exiting client serves the reloaded page for only 1.5 s, which a busy machine can miss.
 * @param {string} policy The client's Content-Security-Policy.
 */
function serveAssetsFromDisk(policy) {
  return page.context().route(
    (url) => !url.pathname.startsWith("/v1/"),
    (route) => {
      const name = new URL(route.request().url()).pathname.slice(1) || "index.html";
      return route.fulfill({
        headers: { "Content-Security-Policy": policy },
        path: fileURLToPath(new URL(`../assets/${name}`, import.meta.url)),
      });
    },
  );
}

async function openConversation() {
  await page.getByRole("button", { name: /^client0/ }).click();
  await page.locator("#thread:not([inert])").waitFor();
}

async function unlockPage() {
  await page.getByRole("heading", { name: "qpost is locked" }).waitFor();
  assert.doesNotMatch(await page.content(), /client0|Ana\b|first secret|secret draft/);
  assert.equal(await page.title(), "qpost");
  await page.getByLabel("Passphrase", { exact: true }).fill("the passphrase of each invited client");
  await page.keyboard.press("Enter");
}

before(async () => {
  [daemon] = await network.startWithClients({ ana: "Ana", ben: "Ben" });
  await retryUntilSuccess(() => sendToAna("first secret"));
  page = await openClientPage("ana", PHONE);
  await openConversation();
});

test("Accept keeps the focus, Back closes the conversation, and small screens keep the messages and Send", async () => {
  await page.getByRole("button", { name: "Accept", exact: true }).click();
  await retryUntilSuccess(async () => assert.equal(await getFocusedId(), "text"));
  await page.getByRole("textbox", { name: "Message" }).fill("line\n".repeat(40));
  for (const [width, height, minHeight] of /** @type {const} */ ([
    [375, 667, 300],
    [320, 480, 150],
  ])) {
    await page.setViewportSize({ width, height });
    const [history, send, status] = await Promise.all(
      ["#history", "#send", "#status"].map((id) => page.locator(id).boundingBox()),
    );
    assert.ok(history && send && status && history.height >= minHeight && send.y + send.height <= status.y);
  }
  await checkView(page, "small");
  await page.setViewportSize(PHONE);
  await page.getByRole("button", { name: "Delete conversation" }).click();
  await page.getByRole("dialog").waitFor();
  await page.goBack();
  await page.getByRole("dialog").waitFor({ state: "hidden" });
  await page.setViewportSize({ width: 320, height: 568 });
  await page.getByRole("button", { name: "Protect this device" }).click();
  assert.equal(await page.getByRole("dialog").evaluate((dialog) => dialog.scrollTop), 0);
  await page.keyboard.press("Escape");
  await page.setViewportSize(PHONE);
  await openConversation();
});

test("a huge paste and half an emoji show no parser's error", async () => {
  const editor = page.getByRole("textbox", { name: "Message" });
  await editor.fill("x".repeat(650_000));
  await page.getByText("The draft is not saved: it is too long; shorten it.").waitFor();
  await editor.evaluate((/** @type {HTMLTextAreaElement} */ element) => {
    element.value = "half \ud83d";
    element.dispatchEvent(new Event("input", { bubbles: true }));
  });
  await page.getByRole("button", { name: "Send", exact: true }).click();
  await page.locator(".sent .text", { hasText: "half \ufffd" }).waitFor();
});

test("a lock empties the page, keeps the draft, and mail arrives meanwhile", async () => {
  await page.getByRole("textbox", { name: "Message" }).fill("secret draft");
  await page.getByRole("button", { name: "Lock now" }).click();
  await page.getByLabel("Passphrase", { exact: true }).fill("other");
  await page.keyboard.press("Enter");
  await page.getByText("Failed: wrong passphrase.").waitFor();
  await checkView(page, "locked");
  await network.runQpost("send --dir net/clients/client0 Ana second --wait read --timeout 90");
  await unlockPage();
  await page.locator("#app :focus").waitFor();
  await openConversation();
  await page.locator(".received .text", { hasText: "second" }).waitFor();
  assert.equal(await page.getByRole("textbox", { name: "Message" }).inputValue(), "secret draft");
});

test("a lock hides every tab before a suspended client answers, and reports an unsaved text", async () => {
  const tab = await openSecondTab();
  await tab.getByRole("button", { name: /^client0/ }).waitFor();
  // The save must not win its race with the lock.
  await page.route(/draft$/, (route) => route.request().method() === "PUT" || route.fallback());
  daemon?.kill("SIGSTOP");
  try {
    await page.getByRole("textbox", { name: "Message" }).fill("secret draft, continued");
    await page.getByRole("button", { name: "Lock now" }).click();
    await tab.locator("#app").waitFor({ state: "hidden" });
  } finally {
    daemon?.kill("SIGCONT");
  }
  await tab.getByRole("heading", { name: "qpost is locked" }).waitFor();
  await tab.close();
  await unlockPage();
  await page.getByText("before it had saved what you typed last").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await checkView(page, "draft-loss");
  await openConversation();
});

test("a stopping client is not shown as one that still sends", async () => {
  let hasShownLockScreen = false;
  await serveAssetsFromDisk(await fetchPolicy());
  await page.goBack();
  await page.context().exposeFunction("reportLockScreen", () => {
    hasShownLockScreen = true;
  });
  await page.addInitScript(
    "setInterval(() => document.querySelector('#locked:not([hidden])') && reportLockScreen(), 20)",
  );
  const exit = once(daemon ?? assert.fail("no daemon started"), "exit");
  await page.getByRole("button", { name: "Protect this device" }).click();
  await page.getByRole("dialog").getByRole("button", { name: "Stop the client" }).click();
  await exit;
  await page.getByText("this page reconnects").waitFor();
  assert.equal(hasShownLockScreen, false);
  assert.match(await page.locator("#run-help").innerText(), /qpost open.*qpost client run --dir/s);
  await page.context().unrouteAll({ behavior: "wait" });
  daemon = network.startProcess("client run --dir ana");
  await page.getByRole("button", { name: /^client0/ }).waitFor();
  // The later tests must use the client's own page.
  await page.reload();
  await openConversation();
});

test("one message is deleted, and later ones disappear at both ends", async () => {
  await page.locator(".message", { hasText: "first secret" }).getByRole("button", { name: "Delete message" }).click();
  await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
  await page.getByText("first secret").waitFor({ state: "detached" });
  await page.getByRole("button", { name: "Make texts and files disappear" }).click();
  await page.getByLabel("Erase them after").selectOption("1 day");
  await checkView(page, "disappearing");
  await page.getByRole("button", { name: "Set and tell them" }).click();
  await retryUntilSuccess(async () =>
    assert.match(await network.runQpost("disappear --dir net/clients/client0 Ana"), /1 day/),
  );
  await network.runQpost("disappear --dir net/clients/client0 Ana 10s");
  await page.getByText("This contact's change: messages now disappear after 10 seconds").waitFor();
  await sendFromPage(page, "short secret");
  await checkView(page, "timers");
  await retryUntilSuccess(async () =>
    assert.match(await network.runQpost("inbox --dir net/clients/client0"), /short secret/),
  );
  await page.locator("#messages").getByText("short secret").waitFor({ state: "detached" });
  await retryUntilSuccess(async () =>
    assert.equal(await network.runQpost("search --dir net/clients/client0 secret short --json"), "[]"),
  );
});

test("only a message that was wholly on the screen starts its timer, also after a skipped one", async () => {
  await page.goBack();
  await network.runQpost("disappear --dir net/clients/client0 Ana 1h");
  for (const label of ["first", "skipped", "last"]) await sendToAna(`${"line\n".repeat(80)}${label}`);
  const listStates = () => listTimerStates("ana", "line");
  await retryUntilSuccess(async () => assert.deepEqual(await listStates(), [false, false, false]));
  await page.getByRole("button", { name: /^client0 4 unread/ }).click();
  await page.locator(".received .text", { hasText: "last" }).waitFor();
  const presenceTimer = setInterval(() => simulatePresence(page), 300).unref();
  await page.locator("#history").evaluate(async (history) => {
    // The timers run in order, so the view moves between any two samples, also on a busy machine.
    for (let top = history.scrollTop; top < history.scrollHeight - history.clientHeight + 5; top += 5) {
      history.scrollTo(0, top);
      await new Promise((resolve) => setTimeout(resolve, 20));
    }
  });
  for (let count = 0; count < 2; count++) await waitForRefresh(page);
  clearInterval(presenceTimer);
  assert.deepEqual(await listStates(), [false, false, false], "a passed or partly shown message started its timer");
  await retryUntilSuccess(async () => {
    // Each step keeps a part of the last message on the screen for a whole refresh.
    await page.locator("#history").evaluate((history) => {
      const message = [...history.querySelectorAll(".received")].at(-1);
      const offset = (message?.getBoundingClientRect().top ?? 0) - history.getBoundingClientRect().top;
      history.scrollBy(0, offset > -1 ? history.scrollHeight : Math.max(offset, 20 - history.clientHeight));
    });
    await waitForRefresh(page);
    await simulatePresence(page);
    assert.ok((await listStates())[2]);
  });
  assert.deepEqual(await listStates(), [false, false, true]);

  // Scrolling has marked the earlier ones as read.
  await page.goBack();
  for (const label of ["unread", "unseen"]) await sendToAna(`${"line\n".repeat(80)}${label}`);
  await retryUntilSuccess(async () => assert.equal((await listStates()).length, 5));
  await page.getByRole("button", { name: /^client0 [2-9] unread/ }).click();
  await page.locator(".received .text", { hasText: "unseen" }).waitFor();
  await page.locator("#mark-read").click();
  await page.locator("#unread").waitFor({ state: "hidden" });
  await waitForRefresh(page);
  assert.deepEqual(await listStates(), [false, false, true, false, false]);
});

test("a message starts its timer neither in a window without the focus, nor before the user's next input", async () => {
  const hasTimerStarted = async () => {
    for (let count = 0; count < 2; count++) await waitForRefresh(page);
    return (await listTimerStates("ana", "unattended"))[0];
  };
  await page.locator("#history").evaluate((history) => history.scrollTo(0, history.scrollHeight));
  for (let count = 0; count < 2; count++) await waitForRefresh(page);
  await sendToAna("unattended");
  await page.locator(".received .text", { hasText: "unattended" }).scrollIntoViewIfNeeded();
  assert.equal(await hasTimerStarted(), false, "the timer started without a user");
  // A headless browser gives every page the focus.
  await page.evaluate(() => Object.defineProperty(document, "hasFocus", { value: () => false, configurable: true }));
  await sendToAna("covered");
  await page.locator(".received .text", { hasText: "covered" }).scrollIntoViewIfNeeded();
  await page.mouse.move(100, 100, { steps: 5 });
  assert.equal(await hasTimerStarted(), false, "the timer started in a covered window");
  assert.equal(await page.locator("#unread-text").textContent(), "1 unread message");
  await page.evaluate(() => Reflect.deleteProperty(document, "hasFocus"));
  await retryUntilSuccess(async () => {
    await simulatePresence(page);
    assert.deepEqual(await listTimerStates("ana", "unattended"), [true]);
  });
});

test("a lifetime is set although the contact has changed it while the dialog showed the same one", async () => {
  const getLifetime = () => network.runQpost("disappear --dir ana client0");
  await page.getByRole("button", { name: "Make texts and files disappear" }).click();
  await page.getByLabel("Erase them after").selectOption("1 hour");
  await network.runQpost("disappear --dir net/clients/client0 Ana 1d");
  await retryUntilSuccess(async () => assert.match(await getLifetime(), /1 day/));
  await page.getByRole("button", { name: "Set and tell them" }).click();
  await retryUntilSuccess(async () => assert.match(await getLifetime(), /1 hour/, "S644"));
  const ownChange = page.locator(".sent .gap", { hasText: "1 hour" });
  assert.equal(await ownChange.textContent(), "Messages now disappear after 1 hour", "W646");
});

test("a tab hides the mail while a suspended client cannot report a lock in another browser", async () => {
  daemon?.kill("SIGSTOP");
  try {
    // The command that wipes a suspended client ends after 10 s, and the page removes the mail after 30 s.
    await page.locator("#app[data-is-concealed]").waitFor({ timeout: 9000 });
    for (const selector of ["nav", "#conversation"])
      assert.equal(await page.locator(selector).evaluate((element) => getComputedStyle(element).opacity), "0");
    await page.locator("#signed-out", { hasText: "The client does not answer" }).waitFor();
    assert.doesNotMatch(await page.content(), /client0|Ana\b|unseen/);
  } finally {
    daemon?.kill("SIGCONT");
  }
  await page.locator("#app:not([data-is-concealed]) .received .text", { hasText: "unseen" }).waitFor();
});

test("a tab that gets no notice of the client's stop keeps no name or draft in its DOM", async () => {
  await page.getByRole("textbox", { name: "Message" }).fill("hidden draft");
  await page.locator("#entries", { hasText: "hidden draft" }).waitFor({ state: "attached" });
  await page.locator("#show-fingerprints").dispatchEvent("click");
  await page.getByRole("dialog").waitFor();
  await page.context().setOffline(true);
  await page.getByText("this page reconnects").waitFor();
  const values = await page
    .locator("input, textarea")
    .evaluateAll((/** @type {HTMLInputElement[]} */ fields) => fields.map((field) => field.value));
  assert.doesNotMatch(`${await page.content()} ${values}`, /client0|Ana\b|hidden draft/);
  await page.context().setOffline(false);
  await page.locator("#contact-name", { hasText: "client0" }).waitFor();
  assert.equal(await page.getByRole("textbox", { name: "Message" }).inputValue(), "hidden draft");
});

test("input delays the idle lock, and polling and arriving mail do not", async () => {
  await page.goBack();
  await page.getByRole("button", { name: "Protect this device" }).click();
  await page.getByLabel("Lock when unused for").selectOption("5 minutes");
  await checkView(page, "device");
  await page.keyboard.press("Escape");
  assert.match(await network.runQpost("client status --dir ana"), /locks after 5 minutes/);
  await network.runQpost("client lock --dir ana --after-idle 8s");
  await openConversation();
  for (let index = 0; index < 10; index++) await page.keyboard.press("Shift", { delay: 1000 });
  assert.ok(await page.locator("#messages").isVisible());
  const timer = setInterval(() => sendToAna("secret news"), 2000);
  await page
    .getByRole("heading", { name: "qpost is locked" })
    .waitFor()
    .finally(() => clearInterval(timer));
});

test("a wipe removes the mail from every tab before the client answers", async () => {
  await retryUntilSuccess(() => network.runQpost("send --dir net/clients/client0 Ben", "secret of Ben"));
  const firstTab = await openClientPage("ben", PHONE);
  const tabs = [firstTab, await openTab(firstTab.context(), await network.runQpost("web --dir ben"))];
  for (const tab of tabs) await tab.getByText("secret of Ben").waitFor();
  // The client still answers every other request.
  await firstTab.route(/wipe$/, () => {});
  await firstTab.getByRole("button", { name: "Protect this device" }).click();
  await firstTab.getByRole("button", { name: "Wipe", exact: true }).click();
  await firstTab.getByRole("button", { name: "Erase everything" }).click();
  for (const tab of tabs) {
    await waitForRefresh(tab);
    assert.ok(await tab.getByText("The client has not confirmed the wipe yet.").isVisible());
    assert.ok(await tab.locator("#app").isHidden());
  }
  await firstTab.context().close();
});

test("a locked client is wiped without its passphrase, and each tab says so once", async () => {
  const [tab, policy] = [await openSecondTab(), await fetchPolicy()];
  await tab.getByRole("heading", { name: "qpost is locked" }).waitFor();
  const exit = once(/** @type {import("node:child_process").ChildProcess} */ (daemon), "exit");
  await page.getByRole("button", { name: "Wipe", exact: true }).click();
  await page.getByRole("button", { name: "Erase everything" }).click();
  assert.deepEqual(await exit, [0, null]);
  for (const view of [page, tab]) await view.getByText("This client is wiped").waitFor();
  assert.equal(await page.locator("#link-help").isVisible(), false, "the page advises a new link");
  // No client is left to serve the page.
  await serveAssetsFromDisk(policy);
  await page.reload();
  await page.getByText("This page needs a link").waitFor();
  assert.ok(!existsSync(join(network.directory, "ana")));
  checkErrorsAndRequests();
});
