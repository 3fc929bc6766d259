// An editor's daily work, in a real browser on a real network. The tests run in order, and share their state.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { text as readText } from "node:stream/consumers";
import { before, test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  createRandomText,
  DESKTOP,
  network,
  openClientPage,
  PHONE,
  retryUntilSuccess,
  sendFromPage,
} from "./browser.js";

const STORY = `The ferry left at dawn. ${createRandomText(64_776)}`;

/** @type {import("playwright-core").Page} */
let page;
/** @type {import("node:child_process").ChildProcess} */
let daemon;

const getEditor = () => page.getByRole("textbox", { name: "Message" });
const clickButton = (/** @type {string | RegExp} */ name) => page.getByRole("button", { name, exact: true }).click();
const waitForTitle = (/** @type {RegExp} */ title) =>
  retryUntilSuccess(async () => assert.match(await page.title(), title));
const sendFromAna = (/** @type {string} */ text) => network.runQpost("send --dir ana Kiona", text);

before(async () => {
  const [firstDaemon] = await network.startWithClients({ kiona: "Kiona", ana: "Ana", lukasz: "Łukasz" });
  daemon = firstDaemon ?? assert.fail("no daemon started");
  for (const command of ["ana --accept Kiona", "kiona --accept Łukasz", "kiona --unblock Ana"]) {
    await retryUntilSuccess(() => network.runQpost(`contacts --dir ${command}`));
  }
  page = await openClientPage("kiona", DESKTOP);
});

test("a conversation opens at its first unread message, and only messages on the screen count as read", async () => {
  for (let index = 0; index < 70; index++) await sendFromAna(`Note ${index}`);
  await waitForTitle(/^\(70\) qpost$/);
  await clickButton(/Ana 70 unread/);
  await waitForTitle(/^\(6\d\) qpost$/);
  assert.ok(((await page.getByText("New messages", { exact: true }).boundingBox())?.y ?? 0) > 0);
  await checkView(page, "unread");
  await clickButton("Show later messages");
  await page.locator(".text", { hasText: "Note 69" }).scrollIntoViewIfNeeded();
  await sendFromAna("Note 70");
  await page.locator(".text", { hasText: "Note 70" }).waitFor();
  assert.match(await page.title(), /^\([67]\d\)/);
  await clickButton("Mark all as read");
  await waitForTitle(/^qpost$/);

  await page.reload();
  await clickButton(/Ana/);
  await page.getByRole("button", { name: "Show earlier messages" }).waitFor();
  assert.equal(await page.locator(".message").count(), 50);
  await clickButton("Show earlier messages");
  await page.getByText("Note 0", { exact: true }).waitFor();
});

test("a new contact gets receipts only after it is accepted", async () => {
  const sender = await openClientPage("ana", PHONE);
  await sender.getByRole("button", { name: /Kiona/ }).click();
  await sender.getByText("only after they accept you").waitFor();
  assert.doesNotMatch(await network.runQpost("outbox --dir ana"), /read/);
  await checkView(sender, "phone-unanswered");
  await clickButton("Accept");
  await sender.locator(".sent:last-child .state", { hasText: "On their device" }).waitFor();
  await sender.getByText(/[1-9]\d*(\.\d)? MB used in the last 24 hours/).waitFor();
  await sender.close();
});

test("a search opens the conversation at the matching message", async () => {
  await page.getByRole("searchbox").fill("NOTE 12");
  await page.getByText("0 contacts and 1 message found").waitFor();
  await checkView(page, "search");
  await clickButton(/From Ana/);
  await page.locator(".message", { hasText: "Search result" }).getByText("Note 12").waitFor();
});

test("a draft survives a reload, and one text goes to several recipients", async () => {
  const saved = page.waitForResponse((response) => response.request().method() === "PUT");
  await getEditor().fill("Meet at noon.");
  await saved;
  await page.reload();
  await clickButton(/Draft: Meet at noon/);
  await clickButton("Add a recipient");
  await page.getByRole("searchbox", { name: "Name" }).fill("lukasz");
  await page.getByRole("button", { name: "Łukasz" }).waitFor();
  await checkView(page, "add-recipient");
  await clickButton("Łukasz");
  await page.getByText("2 parts. After sending, stay online for about 8 seconds.").waitFor();
  await checkView(page, "two-recipients");
  await clickButton("Send");
  for (const directory of ["ana", "lukasz"]) {
    assert.match(await network.runQpost(`inbox --dir ${directory} --wait-count 1 --timeout 90`), /Meet at noon/);
  }
  await page.reload();
  await clickButton(/^Ana Meet at noon/);
  await page.locator("#text:focus").waitFor();
  assert.equal(await getEditor().inputValue(), "");
});

test("a suspended client is not shown as safe", async () => {
  await page.getByText("Safe to go offline").waitFor();
  daemon.kill("SIGSTOP");
  await page.getByText("Status unknown").waitFor();
  daemon.kill("SIGCONT");
  await page.getByText("Safe to go offline").waitFor();
});

test("the page reconnects to its restarted client, and gives nothing to another program on the port", async () => {
  const secrets = await page.evaluate(() => [sessionStorage.token, String(JSON.parse(sessionStorage.session).key)]);
  daemon.kill("SIGSTOP");
  await getEditor().fill("Unsaved draft");
  daemon.kill("SIGKILL");
  await page.getByText("this page reconnects").waitFor();
  assert.equal(await page.locator(".message").count(), 0);
  assert.equal(await page.getByLabel("has not stored yet").inputValue(), "Unsaved draft");
  await checkView(page, "stopped");

  /** @type {string[]} */
  const requests = [];
  const mockServer = createServer(async (request, response) => {
    requests.push(`${request.url} ${request.rawHeaders} ${await readText(request)}`);
    response.end(JSON.stringify({ nonce: Array(16).fill(0), ciphertext: Array(96).fill(0) }));
  }).listen(Number(new URL(page.url()).port), "127.0.0.1");
  await retryUntilSuccess(async () => assert.ok(requests.length >= 3));
  const closed = once(mockServer.close(), "close");
  mockServer.closeAllConnections();
  await closed;
  for (const request of requests) {
    assert.ok(request.startsWith("/v1/resume ") && secrets.every((secret) => !request.includes(secret)), request);
  }

  daemon = network.startProcess("client run --dir kiona");
  await page.getByRole("button", { name: /Draft: Unsaved draft/ }).waitFor();
  await page.locator(".text", { hasText: "Meet at noon." }).waitFor();
  assert.equal(await getEditor().inputValue(), "Unsaved draft");
});

test("a long text shows its progress, lets another recipient pass, and can be cancelled", async () => {
  await getEditor().fill(STORY);
  await page.getByText(/16 parts. After sending, stay online for about 3\d seconds/).waitFor();
  await clickButton("Send");
  await page.getByText(/[1-9] of 1\d parts saved/).waitFor();
  await page.getByText(/Stay online for about \d+ seconds: 1 message not delivered yet/).waitFor();
  await network.runQpost("send --dir kiona Łukasz Urgent --wait saved --timeout 90");
  await checkView(page, "progress");
  await clickButton("Cancel sending");
  await clickButton("Cancel and delete");
  await page.getByText("Safe to go offline").waitFor();
  await sendFromPage(page, "Shorter.");
  const inbox = await network.runQpost("inbox --dir ana --wait-count 2 --timeout 90");
  assert.ok(inbox.includes("Shorter.") && !/ferry|unavailable/.test(inbox));
});

test("a deletion keeps mail that arrives while its dialog is open", async () => {
  await clickButton("Delete conversation");
  await page.getByText(/deletes 73 messages .* saved still reach Ana/).waitFor();
  await checkView(page, "deletion");
  await sendFromAna("Arrived late");
  await waitForTitle(/^\(1\)/);
  await clickButton("Delete");
  await page.getByText("No conversation is open").waitFor();
  await clickButton(/Ana 1 unread/);
  await waitForTitle(/^qpost$/);
  assert.deepEqual(await page.locator(".text").allTextContents(), ["Arrived late"]);
});

test("a blocked contact's mail is hidden until it is unblocked", async () => {
  await clickButton("Block contact");
  await clickButton("Block");
  await page.getByRole("button", { name: /Ana Blocked/ }).waitFor();
  await network.runQpost("send --dir ana Kiona --wait delivered", "While blocked");
  const readStatus = () => network.runQpost("client status --dir kiona");
  const readRound = async () => Number((await readStatus()).match(/last saved round (\d+)/)?.[1]);
  const deliveryRound = await readRound();
  await retryUntilSuccess(async () => assert.ok((await readRound()) > deliveryRound + 5));
  assert.match(await readStatus(), /inbox +1 messages/, "a blocked sender's cell was polled");
  await page.reload();
  await clickButton(/Ana Blocked/);
  await page.getByRole("button", { name: "Unblock" }).waitFor();
  assert.deepEqual([await page.title(), await page.getByText("While blocked").count()], ["qpost", 0]);
  await clickButton("Unblock");
  await page.locator(".text", { hasText: "While blocked" }).waitFor();
});

test("mail to a revoked contact is held, and the revoked user is told what to do", async () => {
  await getEditor().fill(STORY);
  await clickButton("Send");
  await network.runQpost("send --dir ana Kiona", STORY);
  await network.runQpost("network revoke --dir net/organizer --output order.txt --client Ana");
  await network.runQpost("network submit order.txt");
  await page.getByText("Held, not sent").waitFor();
  await page.getByText("1 message held").waitFor();
  await page.getByText("Nothing more can be sent").waitFor();
  await checkView(page, "held");
  const revoked = await openClientPage("ana", PHONE);
  await revoked.getByText("Ask the organizer for a new invitation").waitFor();
  assert.doesNotMatch(await revoked.locator("#status").innerText(), /Stay online/);
  await checkView(revoked, "phone-revoked");
});

test("an expired session does not reconnect", async () => {
  await page.evaluate(() => {
    const session = JSON.parse(sessionStorage.session);
    sessionStorage.session = JSON.stringify({ ...session, id: { ...session.id, expiry_unix_millis: 1 } });
    sessionStorage.removeItem("token");
  });
  await page.getByText("This tab's session has ended").waitFor();
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
