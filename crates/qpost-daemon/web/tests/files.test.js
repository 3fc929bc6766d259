// Photos and files, in a real browser and on real processes.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { before, test } from "node:test";
import {
  checkErrorsAndRequests,
  checkView,
  listTimerStates,
  modifyResponses,
  network,
  openClientPage,
  PHONE,
  retryUntilSuccess,
  simulatePresence,
  waitForRefresh,
} from "./browser.js";

const LOCATION = "50.4501N 30.5234E";

/** @type {import("playwright-core").Page} */
let sender;
/** @type {import("playwright-core").Page} */
let recipient;

before(async () => {
  await network.startWithClients({ ana: "Ana" });
  await retryUntilSuccess(() => network.runQpost("contacts --dir ana --accept client0"));
  sender = await openClientPage("ana", PHONE);
  await sender.getByRole("searchbox").fill("client0");
  await sender.getByRole("button", { name: /^client0/ }).click();
  recipient = await openClientPage("net/clients/client0", PHONE);
});

/** Returns a JPEG of 1,600 by 1,200 pixels, which a viewer rotates, and which has a location. */
async function createPhoto() {
  const base64 = await sender.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 1600, height: 1200 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    for (let index = 0; index < 8; index++) {
      context.fillStyle = `hsl(${200 - 20 * index} 50% 60%)`;
      context.fillRect(200 * index, 0, 200, 1200);
    }
    return canvas.toDataURL("image/jpeg", 1).split(",")[1] ?? "";
  });
  const exif = `Exif\0\0II*\0\x08\0\0\0\x01\0\x12\x01\x03\0\x01\0\0\0\x06\0\0\0\0\0\0\0${LOCATION}`;
  const segment = Buffer.from(`\xff\xd8\xff\xe1\0${String.fromCharCode(exif.length + 2)}${exif}`, "latin1");
  return Buffer.concat([segment, Buffer.from(base64, "base64").subarray(2), Buffer.alloc(600_000)]);
}

/**
 * @param {string} name
 * @param {Buffer} buffer
 */
async function chooseFile(name, buffer) {
  const chooser = sender.waitForEvent("filechooser");
  await sender.getByRole("button", { name: "Send a photo or file" }).click();
  await (await chooser).setFiles({ name, mimeType: "application/octet-stream", buffer });
}

/** @param {import("playwright-core").Locator} file */
async function saveFile(file) {
  const download = recipient.waitForEvent("download");
  await file.getByRole("button", { name: "Save" }).click();
  return { name: (await download).suggestedFilename(), bytes: await readFile(await (await download).path()) };
}

test("a photo is previewed, and arrives upright, with its caption and without its location", async () => {
  await sender.getByRole("textbox", { name: "Message" }).fill("The bridge");
  // A client learns the length of a round only at its first submission.
  const restoreStatus = await modifyResponses(sender, /status$/, (status) => ({ ...status, round_millis: null }));
  await waitForRefresh(sender);
  await chooseFile("IMG_1.JPG", await createPhoto());
  await sender.getByText(/Reduced from \d+ kB to \d+ kB/).waitFor();
  restoreStatus();
  await sender.getByText(/parts\. After sending, stay online for about \d+ seconds/).waitFor();
  await checkView(sender, "attachment");
  await sender.getByLabel("Send the original").check();
  await sender.getByText(/cannot be sent: the file has \d+ bytes, and the limit is 524288/).waitFor();
  await sender.getByLabel("Send the original").uncheck();
  await sender.getByLabel("Caption").fill("The bridge at noon");
  await sender.getByRole("button", { name: "Send file" }).click();
  await sender.locator(".sent .text", { hasText: /IMG_1.JPG.*The bridge at noon/ }).waitFor();
  assert.equal(await sender.getByRole("textbox", { name: "Message" }).inputValue(), "");

  await recipient.getByRole("button", { name: /Ana.*IMG_1.JPG The bridge at noon/ }).click();
  await recipient.getByRole("button", { name: "Show photo" }).click();
  const getSize = async (/** @type {HTMLImageElement} */ image) =>
    image.decode().then(() => [image.naturalWidth, image.naturalHeight]);
  assert.deepEqual(await recipient.getByRole("img", { name: "IMG_1.JPG" }).evaluate(getSize), [1200, 1600]);
  await checkView(recipient, "photo");
  const { name, bytes } = await saveFile(recipient.locator(".file"));
  assert.deepEqual([name, bytes.includes(LOCATION), bytes.includes("Exif")], ["IMG_1.JPG", false, false]);
});

test("an unsupported photo is explained, and a cancelled file shows its progress and its end", async () => {
  await chooseFile("IMG_2.HEIC", Buffer.from("\0\0\0\x18ftypheic\0\0\0\0mif1heic"));
  await sender.getByText(/HEIC image cannot be reduced .* export it as JPEG/).waitFor();
  await sender.getByLabel("Send the original").waitFor();
  await sender.keyboard.press("Escape");
  await chooseFile("report.pdf", randomBytes(400_000));
  await sender.getByText(/sent as it is, with any metadata/).waitFor();
  await sender.getByRole("button", { name: "Send file" }).click();
  await recipient.getByText(/[1-9]\d* of 112 parts received\. About \d minutes more/).waitFor();
  await sender.getByText(/Stay online for about \d minutes: 1 message/).waitFor();
  await checkView(sender, "file-sending");
  await checkView(recipient, "file-receiving");
  await sender.locator(".state", { hasText: "Partly sent" }).waitFor();
  await sender.getByRole("button", { name: "Cancel sending" }).click();
  await sender.getByText("Only the file stops").waitFor();
  await sender.getByRole("button", { name: "Cancel and delete" }).click();
  await sender.getByText("The file has stopped, but its name and caption reach client0").waitFor();
  await recipient.getByText("This file is no longer being sent.").waitFor();
});

test("neither the name nor the content of a file runs in the page", async () => {
  const [name, content] = [
    "<img src=absent>.png",
    '<svg xmlns="http://www.w3.org/2000/svg" onload="fetch(`/absent`)"/>',
  ];
  await writeFile(join(network.directory, name), content);
  await network.runQpost("send --dir ana client0 --file", name);
  const file = recipient.locator(".file", { hasText: "_img src=absent_.png" });
  await file.getByRole("button", { name: "Show photo" }).click();
  await recipient.getByText("despite its name, this file is not a photo").waitFor();
  assert.equal((await saveFile(file)).bytes.toString(), content);
  assert.equal(await recipient.locator(".message", { has: file }).getByText("Forward").count(), 0);
});

test("a search result shows the name of a file without a caption", async () => {
  await recipient.goBack();
  await recipient.getByRole("searchbox").fill("absent");
  await recipient.locator(".result", { hasText: "absent_.png" }).click();
});

test("a file without a caption offers no forward, which would send only a note", async () => {
  const getForwardButton = (/** @type {string} */ text) =>
    recipient.locator(".message", { hasText: text }).getByRole("button", { name: "Forward" });
  await recipient.locator(".message", { hasText: "absent_.png" }).waitFor();
  await getForwardButton("The bridge").waitFor();
  assert.equal(await getForwardButton("absent_.png").count(), 0);
});

test("several dropped files are refused, also on the search field, and so is a large one without its upload", async () => {
  const wasPrevented = await sender.locator("#search").evaluate((search) => {
    const dataTransfer = new DataTransfer();
    for (const name of ["a", "b", "c"]) dataTransfer.items.add(new File([name], name));
    return !search.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
  });
  assert.ok(wasPrevented);
  await sender.getByText("None of the 3 files was attached").waitFor();
  let uploadedBytes = 0;
  sender.on("request", (request) => {
    uploadedBytes += request.postDataBuffer()?.length ?? 0;
  });
  await chooseFile("large.pdf", Buffer.alloc(2_000_000));
  await sender.getByText("the file has 2000000 bytes, and the limit is 524288").waitFor();
  assert.ok(uploadedBytes < 200_000);
  await sender.context().setOffline(true);
  await sender.getByText("this page reconnects").waitFor();
  await sender.context().setOffline(false);
  await sender.getByText("which closed the file").waitFor();
});

test("a file that its recipient has deleted is not called expired, and has no advice to resend it", async () => {
  // The real refusal would wait for a receipt, whose cycle has 40 rounds.
  const expireMessages = (/** @type {object[]} */ messages) =>
    messages.map((message) => ({ ...message, state: "expired" }));
  const restoreMessages = await modifyResponses(sender, /messages\?/, expireMessages);
  const state = sender.locator(".message", { hasText: "IMG_1.JPG" }).locator(".state");
  await state.filter({ hasText: /Expired|Deleted/ }).waitFor();
  assert.equal(await state.textContent(), "Deleted or lost by the recipient");
  assert.doesNotMatch(String(await state.getAttribute("title")), /send it (anew|again)/i);
  restoreMessages();
});

test("the timer of a photo or a file starts only once it is shown, or its saving is confirmed", async () => {
  await network.runQpost("disappear --dir ana client0 1h");
  const base64 = await sender.evaluate(() => document.createElement("canvas").toDataURL().split(",")[1] ?? "");
  const contents = { "shown.png": Buffer.from(base64, "base64"), "saved.txt": "text", "false.png": "no photo" };
  for (const [name, content] of Object.entries(contents)) {
    await writeFile(join(network.directory, name), content);
    await network.runQpost(`send --dir ana client0 --file ${name}`, "Timed");
  }
  const getFile = (/** @type {string} */ name) => recipient.locator(".file", { hasText: name });
  const listStates = async () => (await listTimerStates("net/clients/client0", "Timed")).join();
  for (const name of Object.keys(contents)) await getFile(name).getByText("Save", { exact: true }).waitFor();
  // With the captions shown, only the files' own rules keep the timers from starting.
  for (const name of Object.keys(contents)) {
    for (let count = 0; count < 4; count++) {
      const message = recipient.locator(".message", { hasText: name });
      await message.evaluate((element) => element.scrollIntoView({ block: "center" }));
      await simulatePresence(recipient);
      await recipient.waitForTimeout(500);
    }
  }
  await getFile("false.png").getByRole("button", { name: "Show photo" }).click();
  for (let count = 0; count < 2; count++) await waitForRefresh(recipient);
  assert.equal(await listStates(), "false,false,false");
  await getFile("shown.png").getByRole("button", { name: "Show photo" }).click();
  await retryUntilSuccess(async () => {
    await recipient.getByRole("img", { name: "shown.png" }).scrollIntoViewIfNeeded();
    await simulatePresence(recipient);
    assert.equal(await listStates(), "true,false,false");
  });
  const download = recipient.waitForEvent("download");
  await getFile("saved.txt").getByRole("button", { name: "Save" }).click();
  await (await download).cancel();
  for (let count = 0; count < 2; count++) await waitForRefresh(recipient);
  assert.equal(await listStates(), "true,false,false", "a cancelled download started the timer");
  await checkView(recipient, "file-saved");
  await recipient.getByRole("dialog").getByRole("button", { name: "Cancel" }).click();
  await waitForRefresh(recipient);
  assert.equal(await listStates(), "true,false,false");
  await saveFile(getFile("saved.txt"));
  await recipient.getByRole("button", { name: "Saved, start the timer" }).click();
  await retryUntilSuccess(async () => assert.equal(await listStates(), "true,true,false"));
});

test("the timer of a photo waits until its whole caption was shown", async () => {
  const caption = `Captioned${"\nline".repeat(60)}`;
  await network.runQpost("send --dir ana client0 --file shown.png", caption);
  const message = recipient.locator(".message", { hasText: "Captioned" });
  const listStates = async () => (await listTimerStates("net/clients/client0", caption)).join();
  await message.getByRole("button", { name: "Show photo" }).waitFor();
  await message.getByRole("button", { name: "Show photo" }).click();
  await message.getByRole("img").waitFor();
  await message.evaluate((element) => element.scrollIntoView({ block: "start" }));
  for (let count = 0; count < 3; count++) {
    await simulatePresence(recipient);
    await waitForRefresh(recipient);
  }
  assert.equal(await listStates(), "false");
  await retryUntilSuccess(async () => {
    await recipient.locator("#history").evaluate((element) => element.scrollBy(0, element.clientHeight / 2));
    for (let count = 0; count < 2; count++) {
      await recipient.waitForTimeout(500);
      await simulatePresence(recipient);
    }
    assert.equal(await listStates(), "true");
  });
});

test("the pages raised no error, and loaded nothing from outside", checkErrorsAndRequests);
