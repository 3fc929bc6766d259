// The keys of backups and the recovery of mail, in a real browser and on real processes.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { checkErrorsAndRequests, checkView, network, openClientPage, PHONE, retryUntilSuccess } from "./browser.js";

test("the current backup recovers the mail that a superseded one cannot read, and is then forgotten", async () => {
  const [original] = await network.startWithClients({ ana: "Ana" });
  await retryUntilSuccess(() => network.runQpost("contacts --dir ana --accept client0"));
  for (const name of ["superseded", "second", "current"]) await network.runQpost(`client backup --dir ana ${name}.bin`);
  await network.runQpost("send --dir ana client0 question");
  await network.runQpost("inbox --dir net/clients/client0 --wait-count 1 --timeout 90");
  original?.kill("SIGKILL");
  await network.runQpost("send --dir net/clients/client0 Ana report --wait delivered --timeout 90");
  await network.runQpost("localnet stop --dir net --client client0");
  await network.runQpost("client restore --dir restored superseded.bin");
  network.startProcess("client run --dir restored --no-proxy");

  const page = await openClientPage("restored", PHONE);
  await page.getByRole("button", { name: /client0.*Some mail could not be read/ }).click();
  await page.getByText(/of mail could not be read, the latest on/).waitFor();
  await checkView(page, "undecryptable");
  await page.getByRole("button", { name: "Recover", exact: true }).click();
  assert.match(await page.locator("#backup-keys").innerText(), /^Backup of \d+ \w+ \d{4}[^\n]*$/);
  await page.getByLabel("Backup file").setInputFiles(join(network.directory, "current.bin"));
  await page.getByLabel("Its passphrase").fill("other");
  await page.keyboard.press("Enter");
  await page.getByText("Failed: wrong passphrase.").waitFor();
  await checkView(page, "backups");
  await page.getByLabel("Its passphrase").fill("the passphrase of each invited client");
  // A receipt can be the first undecryptable cell.
  await retryUntilSuccess(async () => {
    await page.getByRole("button", { name: "Recover mail" }).click();
    await page.locator("#messages .text", { hasText: "report" }).waitFor({ timeout: 5000 });
  });
  await page.locator("#undecryptable").waitFor({ state: "hidden" });
  await page.getByRole("button", { name: "Forget all backups" }).click();
  await page.getByText("No backup reads new mail.").waitFor();
  await page.getByText("qpost client backup --dir DIRECTORY FILE").waitFor();
  checkErrorsAndRequests();
});
