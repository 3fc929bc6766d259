// A text goes only to the chosen people, and only when the user sends it. Each test opens its own pages.

import assert from "node:assert/strict";
import { afterEach, before, test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  createRandomText,
  DESKTOP,
  network,
  openClientPage,
  retryUntilSuccess,
  waitForRefresh,
} from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const NAMES = ["Ana", "Ben", "Cem", "Dee"];

/** @type {import("node:child_process").ChildProcess} */
let daemon;
/** @type {Page[]} */
const pages = [];

const getEditor = (/** @type {Page} */ page) => page.locator("#text");

/** @param {string} query Words that only one text has. */
async function listRecipients(query) {
  /** @type {{name: string}[]} */
  const results = JSON.parse(await network.runQpost("search --dir kiona --json", query));
  return results.map((result) => result.name).sort();
}

/** @type {(page: Page, name: string | RegExp) => import("playwright-core").Locator} */
const getButton = (page, name) => page.getByRole("button", { name, exact: true });

/** @type {(page: Page, method: string) => Promise<unknown>} */
const waitForDraftRequest = (page, method) =>
  page.waitForResponse((response) => response.request().method() === method && response.url().endsWith("/draft"));

/** @type {(page: Page, name: string) => Promise<void>} */
async function selectContact(page, name) {
  await getButton(page, new RegExp(`^${name}`)).click();
  await page.locator("#thread:not([inert])").getByRole("heading", { name }).waitFor();
}

/** @param {string} name */
async function openConversation(name) {
  const page = await openClientPage("kiona", DESKTOP);
  pages.push(page);
  await selectContact(page, name);
  return page;
}

/** @type {(page: Page, text: string) => Promise<unknown>} */
const writeDraft = (page, text) => Promise.all([waitForDraftRequest(page, "PUT"), getEditor(page).fill(text)]);

/**
 * Runs `action`, and returns its first request with `method` and `url`, which has not left the browser.
 * @type {(page: Page, method: string, url: RegExp, action: () => Promise<void>) => Promise<import("playwright-core").Route>}
 */
async function delayRequest(page, method, url, action) {
  /** @type {import("playwright-core").Route | undefined} */
  let delayedRoute;
  await page.route(url, async (route) => {
    if (route.request().method() === method && !delayedRoute) delayedRoute = route;
    else await route.continue();
  });
  await action();
  return retryUntilSuccess(async () => delayedRoute ?? assert.fail(`the page sent no ${method} to ${url}`));
}

/** @type {(page: Page, text: string) => Promise<import("playwright-core").Route>} */
const delayNextSave = (page, text) => delayRequest(page, "PUT", /draft$/, () => getEditor(page).fill(text));

/** @type {(page: Page, name: string) => Promise<void>} */
async function addRecipient(page, name) {
  await getButton(page, "Add a recipient").click();
  await page.getByRole("searchbox", { name: "Name" }).fill(name);
  await page.locator("#recipient-matches").getByText(name, { exact: true }).click();
}

/** @type {(page: Page, text: string) => Promise<void>} */
async function sendDraft(page, text) {
  await getButton(page, "Send").click();
  await page.locator(".sent .text", { hasText: text }).waitFor();
}

/**
 * Sends the second click of a double-click to `target`, as if the first had moved it under the pointer.
 * @type {(page: Page, target: import("playwright-core").Locator) => Promise<void>}
 */
async function completeDoubleClick(page, target) {
  await target.hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await waitForRefresh(page);
}

before(async () => {
  const clients = { kiona: "Kiona", ...Object.fromEntries(NAMES.map((name) => [name, name])) };
  daemon = (await network.startWithClients(clients))[0] ?? assert.fail("no daemon started");
  for (const name of NAMES) await retryUntilSuccess(() => network.runQpost(`send --dir kiona ${name} Hello`));
  await network.runQpost("send --dir kiona Dee Again --wait delivered --timeout 90");
  // A text whose first submission has failed can still be unsent, and a block would then hold it.
  await retryUntilSuccess(async () => {
    assert.equal(JSON.parse(await network.runQpost("client status --dir kiona --json")).undelivered_message_count, 0);
  });
});

afterEach(async () => {
  for (const page of pages.splice(0)) await page.close();
});

test("a double-click on a search result opens only that contact", async () => {
  const page = await openConversation("Ben");
  await page.getByRole("searchbox").fill("Cem");
  await page.getByText("1 contact and 0 messages found").waitFor();
  await selectContact(page, "Cem");
  await completeDoubleClick(page, getButton(page, /^Dee/));
  assert.equal(await page.locator("#contact-name").textContent(), "Cem");
});

test("Enter selects no entry of the previous query while a search is slow", async () => {
  const page = await openConversation("Ben");
  daemon.kill("SIGSTOP");
  try {
    await page.getByRole("searchbox").fill("Cem");
    for (let count = 0; count < 2; count++) await page.keyboard.press("Enter");
  } finally {
    daemon.kill("SIGCONT");
  }
  await waitForRefresh(page);
  assert.equal(await page.locator("#contact-name").textContent(), "Ben");
  await page.locator(".entry:focus", { hasText: "Cem" }).waitFor();
});

test("Enter adds no recipient of the previous query while a search is slow", async () => {
  const page = await openConversation("Cem");
  await getButton(page, "Add a recipient").click();
  await page.getByRole("searchbox", { name: "Name" }).fill("Ana");
  await page.locator("#recipient-matches").getByText("Ana", { exact: true }).waitFor();
  daemon.kill("SIGSTOP");
  try {
    await page.getByRole("searchbox", { name: "Name" }).fill("Ben");
    for (let count = 0; count < 2; count++) await page.keyboard.press("Enter");
  } finally {
    daemon.kill("SIGCONT");
  }
  assert.equal(await page.getByText("Also to").count(), 0);
  await page.locator("#recipient-matches :focus", { hasText: "Ben" }).waitFor();
});

test("a double-click on Unblock does not send the draft, which stays readable during the block", async () => {
  const page = await openConversation("Ana");
  await writeDraft(page, "Not ready");
  await network.runQpost("contacts --dir kiona --block Ana");
  await getButton(page, "Unblock").waitFor();
  const wasReadable = await getEditor(page).isVisible();
  await checkView(page, "blocked-draft");
  await getButton(page, "Unblock").click();
  await getButton(page, "Block contact").waitFor();
  await completeDoubleClick(page, getButton(page, "Send"));
  assert.deepEqual(await listRecipients("Not ready"), []);
  assert.ok(wasReadable);
});

test("a draft keeps its further recipients through another conversation and a reload", async () => {
  const page = await openConversation("Ana");
  await writeDraft(page, "For three");
  for (const name of ["Ben", "Cem"]) await addRecipient(page, name);
  await selectContact(page, "Dee");
  assert.equal(await page.getByText("Also to").count(), 0);
  await waitForRefresh(page);
  await page.reload();
  await selectContact(page, "Ana");
  await sendDraft(page, "For three");
  assert.deepEqual(await listRecipients("For three"), ["Ana", "Ben", "Cem"]);
});

test("a tab does not overwrite the draft of another tab", async () => {
  const first = await openConversation("Ben");
  await writeDraft(first, "Start");
  const second = await openConversation("Ben");
  const delayedSave = await delayNextSave(first, "Start!");
  await writeDraft(second, "Start and a long continuation");
  await second.close();
  await delayedSave.continue();
  await waitForRefresh(first);
  assert.equal(await getEditor(first).inputValue(), "Start and a long continuation\n\nStart!");
  await first.getByText("The editor has both versions").waitFor();
  await checkView(first, "draft-conflict");
});

test("a draft that one tab has sent leaves the other tab", async () => {
  const first = await openConversation("Ben");
  await writeDraft(first, "Only once");
  const second = await openConversation("Ben");
  assert.equal(await getEditor(second).inputValue(), "Only once");
  await sendDraft(first, "Only once");
  await waitForRefresh(second);
  assert.equal(await getEditor(second).inputValue(), "");
});

test("a cancellation stops the copies for all recipients", async () => {
  const [page, text] = [await openConversation("Ana"), `A long report. ${createRandomText(60_000)}`];
  await writeDraft(page, text);
  for (const name of ["Ben", "Cem"]) await addRecipient(page, name);
  await sendDraft(page, "A long report.");
  assert.equal((await listRecipients("long report")).length, 3);
  await page.locator(".sent", { hasText: "A long report." }).getByText("Cancel sending").click();
  await getButton(page, "Cancel and delete").click();
  await page.locator(".sent", { hasText: "A long report." }).waitFor({ state: "detached" });
  await retryUntilSuccess(async () => assert.deepEqual(await listRecipients("long report"), []));
});

test("a recipient that one tab removes does not return when another tab types", async () => {
  const first = await openConversation("Ana");
  await writeDraft(first, "Without one");
  for (const name of ["Ben", "Cem"]) await addRecipient(first, name);
  const second = await openConversation("Ana");
  await getButton(second, /Also to Cem/).waitFor();
  const delayedSave = await delayNextSave(first, "Without one person");
  await Promise.all([waitForDraftRequest(second, "PUT"), getButton(second, /Also to Ben/).click()]);
  await delayedSave.continue();
  await waitForRefresh(first);
  assert.equal(await getEditor(first).inputValue(), "Without one person");
  await sendDraft(first, "Without one person");
  assert.deepEqual(await listRecipients("Without one person"), ["Ana", "Cem"]);
});

test("a removal of a recipient survives a text that another tab has stored first", async () => {
  const first = await openConversation("Ana");
  await writeDraft(first, "Removed late");
  await addRecipient(first, "Ben");
  const second = await openConversation("Ana");
  await getButton(second, /Also to Ben/).waitFor();
  const delayedSave = await delayNextSave(second, "Removed late");
  await getButton(second, /Also to Ben/).click();
  await writeDraft(first, "Removed later");
  await delayedSave.continue();
  await getButton(first, /Also to Ben/).waitFor({ state: "detached" });
  assert.equal(await getEditor(first).inputValue(), "Removed later");
  await sendDraft(first, "Removed later");
  assert.deepEqual(await listRecipients("Removed later"), ["Ana"]);
});

test("a draft that two tabs send is queued once, and neither says that it was not sent", async () => {
  const first = await openConversation("Ana");
  await writeDraft(first, "From both tabs");
  const second = await openConversation("Ana");
  const route = await delayRequest(second, "POST", /messages$/, () => getButton(second, "Send").click());
  await sendDraft(first, "From both tabs");
  await route.continue();
  await waitForRefresh(second);
  assert.match(await second.locator("#composer").innerText(), /^Another tab has sent or deleted this draft/);
  assert.deepEqual([await getEditor(second).inputValue(), await listRecipients("From both tabs")], ["", ["Ana"]]);
});

test("repeated conflicts keep one version of a draft for each tab", async () => {
  const [first, second] = [await openConversation("Ana"), await openConversation("Ana")];
  const firstSave = await delayNextSave(first, "First");
  await writeDraft(second, "Second");
  const secondSave = await delayNextSave(second, "Second again");
  for (const [page, save] of /** @type {const} */ ([
    [first, firstSave],
    [second, secondSave],
  ])) {
    await save.continue();
    await waitForRefresh(page);
  }
  assert.equal(await getEditor(second).inputValue(), "Second again\n\nFirst");
  await sendDraft(second, "Second again");
});

test("an oversized draft does not block another conversation", async () => {
  const page = await openConversation("Cem");
  await writeDraft(page, "word ".repeat(120_000));
  await page.getByText("The draft is not saved").waitFor();
  await selectContact(page, "Dee");
  await getEditor(page).fill("Short");
  await sendDraft(page, "Short");
  await selectContact(page, "Cem");
  assert.equal((await getEditor(page).inputValue()).length, 600_000);
});

test("the previous conversation takes no text while a suspended client delays the next", async () => {
  const page = await openConversation("Dee");
  await writeDraft(page, "For Dee");
  daemon.kill("SIGSTOP");
  try {
    await getButton(page, /^Ana/).click();
    await getEditor(page).click({ force: true });
    await page.keyboard.type("For Ana");
    assert.equal(await getEditor(page).inputValue(), "For Dee");
  } finally {
    daemon.kill("SIGCONT");
  }
});

test("the warning about an unanswered send survives a reconnection", async () => {
  const page = await openConversation("Dee");
  const delayedSave = await delayNextSave(page, "Perhaps sent");
  await getButton(page, "Send").click();
  await page.getByText("Status unknown").waitFor();
  await delayedSave.abort();
  await getButton(page, /Draft: Perhaps sent/).waitFor();
  await waitForRefresh(page);
  assert.match(await page.locator("#composer").innerText(), /^The client did not answer. Check the conversation/);
  assert.equal(await page.getByText("The draft is not saved").count(), 0);
});

test("a conversation keeps its position through a reconnection", async () => {
  await network.runQpost("send --dir kiona Ben", "Line\n".repeat(100));
  const page = await openConversation("Ben");
  // A change of state can add or remove a line above the position.
  await page.getByText("Safe to go offline").waitFor();
  await page.locator("#history").evaluate((history) => history.scrollTo(0, 500));
  await waitForRefresh(page);
  await page.route(/status$/, (route) => route.abort());
  await page.getByText("this page reconnects").waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await waitForRefresh(page);
  assert.equal(await page.locator("#history").evaluate((history) => history.scrollTop), 500);
});

test("a search shows and marks a match that differs by an accent, also far into a message", async () => {
  await network.runQpost("send --dir kiona Cem", `${"😀 İ line\n".repeat(100)}We met in Sa\u0303o Tomé today.`);
  const page = await openConversation("Ben");
  await page.getByRole("searchbox").fill("sao tome");
  assert.match(await page.locator(".result .preview").innerText(), /^….*We met in Sa\u0303o Tomé today/s);
  await checkView(page, "search-excerpt");
  await page.locator(".result").click();
  await page.locator("#thread:not([inert]) mark").waitFor();
  const [mark, history] = await Promise.all(
    ["#messages mark", "#history"].map((selector) => page.locator(selector).boundingBox()),
  );
  assert.ok(mark && history && mark.y >= history.y && mark.y + mark.height <= history.y + history.height);
  assert.equal(await page.locator("#messages mark").textContent(), "Sa\u0303o Tomé");
  await checkView(page, "search-match");
});

test("the selection in a sent text stays while its state changes", async () => {
  const page = await openConversation("Ben");
  let state = "queued";
  await page.route(/messages\?/, async (route) => {
    /** @type {object[]} */
    const messages = await (await route.fetch()).json();
    await route.fulfill({ json: messages.map((message) => ({ ...message, state })) });
  });
  await writeDraft(page, "Selected");
  await getButton(page, "Send").click();
  const message = page.locator(".sent", { hasText: "Selected" });
  await message.locator(".text").selectText();
  state = "delivered";
  await network.runQpost("send --dir kiona Ben", "Causes a refresh");
  await message.getByText("Delivered").waitFor();
  assert.equal(await page.evaluate(() => getSelection()?.toString()), "Selected");
  await page.unrouteAll({ behavior: "wait" });
});

test("a deletion includes the text whose sending a suspended client has delayed", async () => {
  const page = await openConversation("Dee");
  await writeDraft(page, "Regretted");
  daemon.kill("SIGSTOP");
  try {
    await getButton(page, "Send").click();
    await getButton(page, "Delete conversation").click();
  } finally {
    daemon.kill("SIGCONT");
  }
  await page.locator(".sent .text", { hasText: "Regretted" }).waitFor();
  await getButton(page, "Delete").click();
  await page.locator("#no-conversation").waitFor();
  assert.deepEqual(await listRecipients("Regretted"), []);
});

test("a refusal stays visible although the user has selected another conversation meanwhile", async () => {
  const page = await openConversation("Ben");
  await writeDraft(page, "Refused");
  const route = await delayRequest(page, "POST", /messages$/, () => getButton(page, "Send").click());
  await getButton(page, /^Cem/).click();
  await route.fulfill({ status: 400, json: { error: "the contact is revoked" } });
  await waitForRefresh(page);
  await selectContact(page, "Ben");
  assert.equal(await page.locator("#send-error").textContent(), "Not sent: the contact is revoked.");
  assert.equal(await getEditor(page).inputValue(), "Refused");
  await selectContact(page, "Cem");
});

test("a draft with carriage returns keeps the editor's selection", async () => {
  const page = await openConversation("Ben");
  let draft = { text: "One\r\nTwo", also_to: [] };
  await page.route(/draft$/, (route) => {
    // A refresh after the save would otherwise bring the earlier text back.
    if (route.request().method() === "PUT") draft = { ...draft, text: route.request().postDataJSON().text };
    return route.fulfill({ json: draft });
  });
  await retryUntilSuccess(async () => assert.equal(await getEditor(page).inputValue(), "One\nTwo"));
  await getEditor(page).selectText();
  await waitForRefresh(page);
  await page.keyboard.type("X");
  await waitForRefresh(page);
  assert.equal(await getEditor(page).inputValue(), "X");
});

test("undo restores no text of another or a deleted conversation", async () => {
  const page = await openConversation("Ana");
  await getEditor(page).pressSequentially("Source");
  await page.keyboard.press("Control+a");
  await page.keyboard.press("Backspace");
  await getButton(page, "Delete conversation").click();
  await getButton(page, "Delete").click();
  await page.locator("#no-conversation").waitFor();
  await selectContact(page, "Cem");
  await getEditor(page).clear();
  await getEditor(page).pressSequentially("Hello");
  const texts = [];
  for (const key of [...Array(12).fill("Control+z"), ...Array(12).fill("Control+Shift+z")]) {
    await page.keyboard.press(key);
    texts.push(await getEditor(page).inputValue());
  }
  assert.ok(texts.includes("") && texts.at(-1) === "Hello", `undo and redo gave ${texts}`);
  assert.ok(!texts.some((text) => text.includes("S")), `undo restored another conversation's text: ${texts}`);
});

test("the list of conversations is current although marking messages as read fails", async () => {
  const page = await openConversation("Ben");
  await page.route(/read$/, (route) => route.fulfill({ status: 500, json: { error: "the disk is full" } }));
  await network.runQpost("send --dir kiona", "Kiona", "Unread note");
  await getButton(page, /^Kiona 1 unread/).click();
  await page.waitForResponse(/read$/);
  await network.runQpost("send --dir kiona", "Kiona", "Later note");
  await getButton(page, /^Kiona 2 unread.*Later note/).waitFor();
});

test("what is typed during a send becomes the next draft", async () => {
  const page = await openConversation("Cem");
  const delayedSave = await delayNextSave(page, "First text");
  await page.keyboard.press("Control+Enter");
  await page.keyboard.type("Next");
  await delayedSave.continue();
  await page.locator(".sent .text", { hasText: /^First text$/ }).waitFor();
  await waitForRefresh(page);
  assert.equal(await getEditor(page).inputValue(), "Next");
});

test("a merge repeats no paragraph that an insertion has moved, and its notice ends with the draft", async () => {
  const first = await openConversation("Cem");
  await writeDraft(first, "Body\n\nEnd");
  const second = await openConversation("Cem");
  const delayedSave = await delayNextSave(first, "Title\n\nLead\n\nBody\n\nEnd");
  await writeDraft(second, "Note\n\nBody\n\nEnd");
  await delayedSave.continue();
  await first.getByText("Another tab has changed this draft").waitFor();
  const paragraphs = (await getEditor(first).inputValue()).split("\n\n");
  assert.deepEqual(paragraphs.sort(), ["Body", "End", "Lead", "Note", "Title"]);
  await retryUntilSuccess(async () => assert.match(await getEditor(second).inputValue(), /Title/));
  await sendDraft(second, "Title");
  await first.getByText("Another tab has changed this draft").waitFor({ state: "hidden" });
});

test("a file goes to no recipient that its dialog does not show", async () => {
  const first = await openConversation("Cem");
  await writeDraft(first, "Caption");
  await first
    .locator("#attachment-picker")
    .setInputFiles({ name: "a.txt", mimeType: "text/plain", buffer: Buffer.from("a") });
  const second = await openConversation("Cem");
  await Promise.all([waitForDraftRequest(second, "PUT"), addRecipient(second, "Ben")]);
  await waitForRefresh(first);
  await getButton(first, "Send file").click();
  await waitForRefresh(first);
  assert.deepEqual(await listRecipients("Caption"), []);
  await first.locator("#attachment-recipients", { hasText: /Cem.*Ben/ }).waitFor();
  await getButton(first, "Send file").click();
  await first.locator(".sent .text", { hasText: "Caption" }).waitFor();
  assert.deepEqual(await listRecipients("Caption"), ["Ben", "Cem"]);
});

test("neither the user nor a present recipient is offered as a further one", async () => {
  const page = await openConversation("Cem");
  await getButton(page, "Add a recipient").click();
  for (const name of ["Kiona", "Cem"]) {
    await page.getByRole("searchbox", { name: "Name" }).fill(name);
    await page.locator("#recipient-matches:not([inert])").waitFor({ state: "attached" });
    assert.equal(await page.locator("#recipient-matches button").count(), 0);
  }
});

test("a draft without a text keeps its recipients through a reload", async () => {
  const page = await openConversation("Cem");
  await addRecipient(page, "Ben");
  await waitForRefresh(page);
  await page.reload();
  await selectContact(page, "Cem");
  assert.equal(await page.getByText("Also to").count(), 1, "W470");
  await getEditor(page).fill("Recipients first");
  await sendDraft(page, "Recipients first");
  await waitForRefresh(page);
  assert.deepEqual(await listRecipients("Recipients first"), ["Ben", "Cem"]);
  assert.equal(await page.getByText("Also to").count(), 0);
});

test("the longest draft that the client stores can be shortened and sent", async () => {
  const page = await openConversation("Cem");
  await writeDraft(page, "word ".repeat(100_000));
  await page.reload();
  await selectContact(page, "Cem");
  assert.equal((await getEditor(page).inputValue()).length, 500_000);
  const [response] = await Promise.all([
    page.waitForResponse((candidate) => candidate.request().method() === "PUT"),
    getEditor(page).fill(`Shortened ${"word ".repeat(12_000)}`),
  ]);
  assert.equal(response.status(), 204, "W645");
  await sendDraft(page, "Shortened");
});

test("a page reconnects after a passphrase change, whether or not its client was running", async () => {
  const page = await openConversation("Ben");
  for (const isRunning of [true, false]) {
    if (isRunning) await network.runQpost("client passphrase --dir kiona");
    daemon.kill("SIGKILL");
    await page.getByText("this page reconnects").waitFor();
    if (!isRunning) await network.runQpost("client passphrase --dir kiona");
    daemon = network.startProcess("client run --dir kiona");
    await page.getByRole("heading", { name: "Ben" }).waitFor();
  }
});

test("a page without its private key says that a passphrase change has ended its session", async () => {
  const page = await openConversation("Ben");
  await page.evaluate(() => {
    sessionStorage.session = JSON.stringify({ ...JSON.parse(sessionStorage.session), private_key: Array(32).fill(1) });
  });
  await network.runQpost("client passphrase --dir kiona --remove");
  daemon.kill("SIGKILL");
  await page.getByText("this page reconnects").waitFor();
  daemon = network.startProcess("client run --dir kiona");
  await page.getByText("This tab's session has ended").waitFor();
  assert.ok(await page.locator("#link-help").isVisible());
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
