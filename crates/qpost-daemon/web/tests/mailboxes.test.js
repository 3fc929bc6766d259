// More mailboxes for a running client, in a real browser and on real processes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkErrorsAndRequests, checkView, network, openClientPage, PHONE, retryUntilSuccess } from "./browser.js";

test("the page's request gives a running client more mailboxes, and an earlier backup reads their mail", async () => {
  const [original] = await network.startWithClients({ ana: "Ana" });
  await retryUntilSuccess(() => network.runQpost("contacts --dir net/clients/client0 --accept Ana"));
  await network.runQpost("client backup --dir ana backup.bin");
  const page = await openClientPage("ana", PHONE);
  await page.getByRole("button", { name: "Mailboxes: 1" }).click();
  const request = await page.getByLabel("send this request").inputValue();
  await checkView(page, "mailboxes");
  await page.getByRole("button", { name: "Close" }).click();
  assert.equal((await network.runQpost("client request-mailboxes --dir ana")).trim(), request);
  await network.runQpost("network add-mailboxes --dir net/organizer --mailboxes 4 --output order", request);
  await network.runQpost("network submit order");
  await page.getByRole("button", { name: "Mailboxes: 4" }).waitFor();
  checkErrorsAndRequests();
  await page.close();

  original?.kill("SIGKILL");
  const texts = Array.from({ length: 8 }, (_, index) => `report ${index}`);
  for (const text of texts) await network.runQpost("send --dir net/clients/client0 --wait saved Ana", text);
  await network.runQpost("client restore --dir restored backup.bin");
  network.startProcess("client run --dir restored --no-proxy");
  /** @type {{text: string}[]} */
  const inbox = JSON.parse(await network.runQpost("inbox --dir restored --json --wait-count 8 --timeout 90"));
  assert.deepEqual(
    inbox.map(({ text }) => text),
    texts,
  );
});
