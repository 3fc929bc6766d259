// The browser and the network of a test file, and the steps that tests share.
// If SCREENSHOT_DIRECTORY is set, each view is saved there.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AxeBuilder } from "@axe-core/playwright";
import { Localnet, launchBrowser } from "./localnet.js";

/** @typedef {import("playwright-core").Page} Page */

const TIMEOUT_MILLIS = 90_000;
export const DESKTOP = { width: 1040, height: 620 };
export const PHONE = { width: 360, height: 720 };

export const network = await Localnet.create();
const browser = await launchBrowser();
after(async () => {
  await browser.close();
  await network.stopProcesses();
});

/** @type {string[]} */
const pageErrors = [];
/** @type {URL[]} */
const requestedUrls = [];

/**
 * @param {string} url
 * @param {{width: number, height: number}} viewport
 */
export async function openPage(url, viewport) {
  return openTab(await browser.newContext({ viewport, locale: "en-GB" }), url);
}

/**
 * @param {import("playwright-core").BrowserContext} context
 * @param {string} url
 */
export async function openTab(context, url) {
  const page = await context.newPage();
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("request", (request) => requestedUrls.push(new URL(request.url())));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && pageErrors.push(message.text()));
  await page.goto(url);
  return page;
}

/**
 * Opens the page of the client in `directory`, once that client runs.
 * @param {string} directory
 * @param {{width: number, height: number}} viewport
 */
export async function openClientPage(directory, viewport) {
  return openPage(await retryUntilSuccess(() => network.runQpost(`web --dir ${directory}`)), viewport);
}

/**
 * Returns the result of the first call of `action` that does not throw.
 * @template T
 * @param {() => Promise<T>} action
 */
export async function retryUntilSuccess(action) {
  for (const deadline = Date.now() + TIMEOUT_MILLIS; Date.now() < deadline; await sleep(200)) {
    try {
      return await action();
    } catch {}
  }
  return action();
}

/** @param {Page} page The page of which one whole refresh is awaited. */
export async function waitForRefresh(page) {
  for (let count = 0; count < 2; count++) await page.waitForResponse(/status$/);
}

/** @param {Page} page The page that gets an input without an effect, as from a user who reads it. */
export const simulatePresence = (page) => page.keyboard.press("Shift");

/**
 * Applies `modify` to the JSON body of each response to a GET of `url`. Returns the function that ends this.
 * @param {Page} page
 * @param {RegExp} url
 * @param {(body: any) => unknown} modify
 */
export async function modifyResponses(page, url, modify) {
  let isActive = true;
  await page.route(url, async (route) => {
    if (!isActive || route.request().method() !== "GET") return route.fallback();
    try {
      const response = await route.fetch();
      await route.fulfill(response.ok() ? { json: modify(await response.json()) } : { response });
    } catch {
      // The client has stopped, or the page was closed during the request.
      await route.abort().catch(() => {});
    }
  });
  return () => {
    isActive = false;
  };
}

/**
 * Returns whether the timer has started, for each inbox message of the client in `directory` that contains `text`.
 * @param {string} directory
 * @param {string} text
 */
export async function listTimerStates(directory, text) {
  const { address, token } = JSON.parse(await readFile(join(network.directory, directory, "api.json"), "utf8"));
  const response = await fetch(`http://${address}/v1/inbox?peek=true`, {
    headers: { Authorization: `Bearer ${token}` },
  });
  /** @type {{text: string, timer?: {expiry_unix_millis?: number}}[]} */
  const messages = await response.json();
  return messages
    .filter((message) => message.text.includes(text))
    .map(({ timer }) => Boolean(timer?.expiry_unix_millis));
}

/**
 * Asserts that `checkBehavior` still fails, on the assertion whose message has the `id` of an open bug.
 * @param {string} id
 * @param {() => Promise<unknown>} checkBehavior
 */
export const expectFailure = (id, checkBehavior) =>
  assert.rejects(checkBehavior, { name: "AssertionError", message: new RegExp(id) });

/**
 * @param {Page} page
 * @param {string} text
 */
export async function sendFromPage(page, text) {
  await page.getByRole("textbox", { name: "Message" }).fill(text);
  await page.getByRole("button", { name: "Send", exact: true }).click();
  await page.locator(".sent .text", { hasText: text }).waitFor();
}

/**
 * Asserts that the view fits its width, and breaks no accessibility rule in either color scheme.
 * @param {Page} page
 * @param {string} name
 */
export async function checkView(page, name) {
  for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
    await page.emulateMedia({ colorScheme });
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: join(directory, `${name}-${colorScheme}.png`) });
    const { violations } = await new AxeBuilder({ page }).withTags(["wcag2a", "wcag2aa", "wcag21aa"]).analyze();
    assert.deepEqual(
      violations.map(({ id, nodes }) => `${id}: ${nodes.map((node) => node.target)}`),
      [],
    );
  }
  const findOverflows = (/** @type {Element[]} */ elements) =>
    elements.filter((element) => element.scrollWidth > element.clientWidth).length;
  assert.equal(await page.locator("html, .scroller, dialog").evaluateAll(findOverflows), 0);
}

/** Asserts that the pages raised no error, and loaded nothing from outside. */
export function checkErrorsAndRequests() {
  assert.deepEqual(pageErrors, []);
  assert.deepEqual(
    requestedUrls.filter((url) => new URL(url.origin).hostname !== "127.0.0.1" || url.pathname === "/absent"),
    [],
  );
}

/**
 * Returns `length` characters that compress by only a quarter, so that they fill many cells.
 * @param {number} length
 */
export function createRandomText(length) {
  return createHash("shake256", { outputLength: length }).digest("base64").replaceAll("/", " ").slice(0, length);
}
