// Groups, announcements and forwarding, in a real browser and on real processes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { before, test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  DESKTOP,
  modifyResponses,
  network,
  openClientPage,
  PHONE,
  retryUntilSuccess,
  sendFromPage,
  waitForRefresh,
} from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const GROUP_NAME = "Foreign desk <b>north</b>";

/** @type {Page} */
let owner;
/** @type {Page} */
let member;
/** @type {import("node:child_process").ChildProcess | undefined} */
let memberDaemon;

/** @type {(page: Page, name: string | RegExp) => Promise<void>} */
const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();

/** @type {(page: Page, name: string) => Promise<void>} */
async function openConversation(page, name) {
  await page.locator("#app").waitFor();
  if (!(await page.getByRole("searchbox").first().isVisible())) await page.locator("#back").click();
  await page.locator("#entries button", { hasText: name }).first().click();
}

before(async () => {
  [, memberDaemon] = await network.startWithClients({ ana: "Ana", ben: "Ben" });
  for (const [directory, name] of Object.entries({ ana: "Ben", ben: "Ana", "net/clients/client0": "Ana" }))
    await retryUntilSuccess(() => network.runQpost(`contacts --dir ${directory} --accept ${name}`));
  [owner, member] = [await openClientPage("ana", PHONE), await openClientPage("ben", PHONE)];
});

test("an owner creates a group, and a member joins it and writes", async () => {
  await checkView(owner, "group-list");
  await clickButton(owner, "New group");
  for (const name of ["Ben", "client0"]) {
    await owner.getByLabel("Add a member by name").fill(name);
    await clickButton(owner, `Add ${name}`);
  }
  await clickButton(owner, "Read-only: client0");
  await clickButton(owner, "Create");
  await owner.locator("#members-error", { hasText: "name" }).waitFor();
  await owner.getByLabel("Group name").fill(GROUP_NAME);
  await checkView(owner, "group-creation");
  await clickButton(owner, "Create");
  await sendFromPage(owner, "Welcome to the desk");

  await openConversation(member, GROUP_NAME);
  await member.getByText("Ana invites you to this group").waitFor();
  await checkView(member, "group-invitation");
  await clickButton(member, "Join");
  await member.locator("#messages").getByText("Welcome to the desk").waitFor();
  await sendFromPage(member, "I am at the border");
  await owner.locator("#messages li", { hasText: /Ben.*I am at the border/ }).waitFor();
  await checkView(owner, "group-conversation");
});

test("an editor forwards a received message to the group, and Enter alone forwards nothing", async () => {
  await network.runQpost("send --dir net/clients/client0 Ana", "The bridge is closed");
  await openConversation(owner, "client0");
  await owner.locator("#messages").getByText("The bridge is closed").waitFor();
  await clickButton(owner, "Forward");
  const match = owner.locator("#forward-matches button", { hasText: GROUP_NAME });
  await match.waitFor();
  for (let count = 0; count < 4; count++) await owner.keyboard.press("Enter");
  await waitForRefresh(owner);
  assert.doesNotMatch(await network.runQpost("search --dir ana bridge"), /Forwarded/);
  await owner.getByRole("dialog").getByText("The bridge is closed").waitFor();
  await match.click();
  await checkView(owner, "forwarding");
  await clickButton(owner, `Forward to ${GROUP_NAME}`);
  await member.locator("#messages li", { hasText: /Forwarded from client0.*The bridge is closed/s }).waitFor();
});

test("the Block dialog states the effect on each shared group", async () => {
  for (const [page, name, expectedEffect] of /** @type {const} */ ([
    [owner, "Ben", /They are removed from your group, and they and the other members are told/],
    [owner, "client0", /They are removed from your group, and the other members are told/],
    [member, "Ana", /They own this group/],
    [member, "client0", /They still get what you write in this group. You do not see what they write/],
  ])) {
    await page.locator("#back").click();
    await page.getByRole("searchbox").fill(name);
    await page
      .locator("#entries .name", { hasText: new RegExp(`^${name}$`) })
      .first()
      .click();
    await clickButton(page, "Block contact");
    const text = await page.getByRole("dialog").innerText();
    assert.ok(text.includes(GROUP_NAME) && !/not told|nothing is sent/.test(text), text);
    assert.match(text, expectedEffect);
    await checkView(page, "blocking-shared-group");
    await clickButton(page, "Cancel");
  }
  for (const page of [owner, member]) {
    await page.locator("#back").click();
    await page.getByRole("searchbox").fill("");
    await openConversation(page, GROUP_NAME);
  }
});

test("a text whose writer has a changed key has a warning", async () => {
  /** @param {{author?: object}[]} messages */
  const changeKeys = (messages) =>
    messages.map((message) => ({ ...message, author: { ...message.author, is_key_changed: true } }));
  const restoreMessages = await modifyResponses(member, /messages\?/, changeKeys);
  await member.locator("#messages li", { hasText: /Welcome to the desk.*Key changed/ }).waitFor();
  restoreMessages();
});

test("a declined invitation leaves the list, and its repetition keeps the member read-only", async () => {
  const reader = await openClientPage("net/clients/client0", DESKTOP);
  await openConversation(reader, GROUP_NAME);
  await clickButton(reader, "Delete conversation");
  await clickButton(reader, "Delete");
  await reader.locator("#entries button", { hasText: GROUP_NAME }).waitFor({ state: "detached" });
  await clickButton(owner, "Members");
  await owner.getByLabel("Add a member by name").fill("Ana");
  await owner.getByText("No further contact has this name").waitFor();
  await owner.getByLabel("Add a member by name").fill("client0");
  await clickButton(owner, "Invite again: client0");
  await owner.getByText("read-only, will be invited again").waitFor();
  await clickButton(owner, "Apply");
  await reader.locator("#entries button", { hasText: "Invitation" }).waitFor();
  await reader.close();
});

test("a text that a departure holds stays held after a new invitation, until its writer sends it", async () => {
  await once(memberDaemon?.kill() ? memberDaemon : assert.fail("the daemon does not run"), "exit");
  await network.runQpost("send --dir ben --group", GROUP_NAME, "Farewell");
  await network.runQpost("group leave --dir ben", GROUP_NAME);
  network.startProcess("client run --dir ben");
  await member.getByText("1 message held until you send or delete it").waitFor();
  // The departure reaches the owner with a receipt, whose cycle has 40 rounds.
  await member.getByText("Held messages wait for your decision").waitFor({ timeout: 180_000 });
  assert.equal(await member.getByText(/revoked or blocked|Send now/).count(), 0);
  await network.runQpost("group add --dir ana", GROUP_NAME, "Ben");
  await clickButton(member, "Join");
  await sendFromPage(member, "I am back");
  await owner.locator("#messages").getByText("I am back").waitFor();
  assert.equal(await owner.getByText("Farewell").count(), 0);
  await checkView(member, "group-held");
  await clickButton(member, "Send now");
  await member.getByText("It goes to the present members").waitFor();
  await clickButton(member, "Send it");
  await owner.locator("#messages").getByText("Farewell").waitFor();
});

test("only the owner makes the group's messages disappear, and a member deletes one", async () => {
  await openConversation(owner, GROUP_NAME);
  await clickButton(owner, "Make texts and files disappear");
  await owner.getByLabel("Erase them after").selectOption("3600");
  await checkView(owner, "group-lifetime");
  await clickButton(owner, "Set and tell them");
  await member.getByText("The owner's change: messages now disappear after 1 hour").waitFor();
  assert.equal(await member.locator("#ask-lifetime").isVisible(), false);
  const message = member.locator("#messages li", { hasText: "Welcome to the desk" });
  await message.getByRole("button", { name: "Delete message" }).click();
  await member
    .getByRole("dialog")
    .getByRole("button", { name: /^Delete/ })
    .click();
  await message.waitFor({ state: "detached" });
  assert.ok(await owner.locator("#show-members").evaluate((button) => button.scrollWidth <= button.clientWidth));
  await checkView(member, "group-timers");
  await checkView(owner, "group-timers-owner");
});

test("a removed member is told, and cannot write", async () => {
  await openConversation(owner, GROUP_NAME);
  await clickButton(owner, "Members");
  await clickButton(owner, "Remove: Ben");
  await checkView(owner, "group-members");
  await clickButton(owner, "Apply");
  await member.getByText(/The owner has removed you.*may have read your held messages/).waitFor();
  assert.equal(await member.getByRole("textbox", { name: "Message" }).isVisible(), false);
  await checkView(member, "group-removed");
  await owner.setViewportSize(DESKTOP);
  await checkView(owner, "group-desktop");
});

test("an announcer is warned that it writes in public, and everybody else only reads", async () => {
  await network.runQpost("network set-announcers --dir net/organizer Ana --output order");
  await network.runQpost("network submit order");
  await openConversation(owner, "Announcements");
  await owner.getByText("An announcement is public").waitFor();
  await owner.getByRole("textbox", { name: "Message" }).fill("The office is closed on Monday");
  for (const key of ["Control+Enter", "Enter"]) await owner.keyboard.press(key);
  await waitForRefresh(owner);
  assert.equal(await network.runQpost("search --dir ana Monday --json"), "[]");
  await checkView(owner, "announcer");
  await clickButton(owner, "Publish");
  await checkView(owner, "publication");
  await clickButton(owner, "Publish to everybody");
  await openConversation(member, "Announcements");
  await member.locator("#messages li", { hasText: /Ana.*The office is closed on Monday/ }).waitFor();
  assert.equal(await member.getByRole("textbox", { name: "Message" }).isVisible(), false);
  await checkView(member, "announcements");
});

test("a search lists people before groups and the announcements, and ignores the diacritics of both", async () => {
  await network.runQpost("group create --dir ana", "Łódź and São Tomé", "client0");
  await owner.getByRole("searchbox").fill("an");
  await owner.getByText(/^3 contacts and/).waitFor();
  assert.equal(await owner.locator(".entry .name").first().textContent(), "Ana");
  await owner.getByRole("searchbox").fill("tome lodz");
  await owner.getByText("1 contact and 0 messages found").waitFor();
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
