// The page of a client with a directory of 5,000 names, and 5,000 messages from 500 senders.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { checkErrorsAndRequests, checkView, DESKTOP, network, openClientPage, sendFromPage } from "./browser.js";
import { createFixture } from "./localnet.js";

test("one name among 5,000 and one message among 5,000 are found", async () => {
  await createFixture("create_large_store", {
    STORE_DIRECTORY: join(network.directory, "client"),
    STORE_MESSAGE_COUNT: "5000",
  });
  network.startProcess("client run --dir client");
  const page = await openClientPage("client", DESKTOP);
  await page.getByRole("button", { name: /Łukasz 0500 10 unread/ }).waitFor();
  assert.equal(await page.title(), "(5000) qpost");
  // The fixture's messages state that they were written at time 0.
  assert.equal(await page.locator(".entry time").first().getAttribute("datetime"), new Date(0).toISOString());

  await page.getByRole("searchbox").pressSequentially("lukasz");
  await page.getByText("Type more to see other matches").waitFor();
  await checkView(page, "large-directory");
  await page.getByRole("searchbox").pressSequentially(" 4996");
  await page.getByText("1 contact and 0 messages found").waitFor();
  await page.getByRole("button", { name: /Łukasz 4996/ }).click();
  await sendFromPage(page, "Found you.");

  await page.getByRole("searchbox").fill("report 001234");
  await page.getByRole("button", { name: /From Nguyễn 0235/ }).click();
  await page.locator(".message", { hasText: "Search result" }).getByText("Report 001234").waitFor();
  checkErrorsAndRequests();
});
