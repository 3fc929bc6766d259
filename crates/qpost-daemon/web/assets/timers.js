// Starts the timer of a disappearing message once its content has really been on the screen, in front of the user.

import { recordShownFile, recordShownMessages } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { isConversationVisible, listenToInput } from "./presence.js";

/** @typedef {[start: number, end: number]} Interval A vertical part of an element, in fractions of its height. */

/** A part of an element counts as shown if two consecutive samples find it visible at one position, so scrolling past it does not. */
const SAMPLE_MILLIS = 400;
/** The time after an input in which the user counts as present. What appears later waits for the next input. */
const PRESENCE_MILLIS = 2000;
/** The pixels of a text that need not be shown at each gap. They are fewer than its padding. */
const GAP_TOLERANCE = 8;

/**
 * The parts that the previous sample found visible, and the `top` of their elements.
 * @type {Map<Element, [...Interval, top: number]>}
 */
let visibleIntervals = new Map();
/**
 * The parts that the latest two samples found at one position.
 * @type {[Element, Interval][]}
 */
let restingIntervals = [];
let inputMillis = Number.NEGATIVE_INFINITY;
/** @type {WeakMap<Element, Interval[]>} */
const shownIntervals = new WeakMap();
/**
 * The inbox indices of the texts that were shown, and of the files that were shown or saved, whose timers have not started.
 * @type {Record<"text" | "file", Set<number>>}
 */
const shownIndices = { text: new Set(), file: new Set() };
/**
 * Whether each caption was shown, by its inbox index. It disappears with its file, so that timer waits for both.
 * @type {Map<number, boolean>}
 */
const captionStates = new Map();

/** @param {import("./api.js").Message} message */
export const hasUnstartedTimer = ({ direction, timer }) =>
  direction === "incoming" && Boolean(timer?.lifetime_seconds) && !timer?.expiry_unix_millis;

/** @param {import("./api.js").Message} message */
const hasUsableFile = ({ file }) =>
  file && !(file.is_cancelled || file.is_damaged || (file.is_stalled && !file.is_complete));

/**
 * Returns the attribute that marks the element of `content`, if showing that starts the timer of `message`.
 * @param {import("./api.js").Message} message
 * @param {"text" | "photo"} content
 * @returns {Record<string, string>}
 */
export function createTimerAttribute(message, content) {
  if (message.direction !== "incoming" || !hasUnstartedTimer(message)) return {};
  return content === "text" && hasUsableFile(message) ? {} : { "data-timer-index": String(message.index) };
}

/**
 * Returns the `nodes` of the text of `message`, in a marked element if they are a caption for which the timer of its file waits.
 * @param {import("./api.js").Message} message
 * @param {(string | Node)[]} nodes
 */
export function wrapTimedCaption(message, nodes) {
  if (message.direction !== "incoming" || !hasUnstartedTimer(message)) return nodes;
  if (!hasUsableFile(message) || message.text.trim() === "") return nodes;
  if (!captionStates.has(message.index)) captionStates.set(message.index, false);
  return [createElement("span", { "data-timer-index": String(message.index), "data-caption": "" }, ...nodes)];
}

/**
 * Starts the timer of the file at the inbox `index`, which the user has saved, as soon as its caption was shown.
 * @param {number} index
 */
export async function recordSavedFile(index) {
  shownIndices.file.add(index);
  await startTimers();
}

/** Starts the timers of the messages that have been on the screen, also if their conversation has been closed since. */
export async function startTimers() {
  const indices = [...shownIndices.text];
  if (indices.length > 0) await recordShownMessages(indices);
  for (const index of indices) shownIndices.text.delete(index);
  for (const index of [...shownIndices.file].filter((index) => captionStates.get(index) !== false))
    await recordShownFile(index).then(() => shownIndices.file.delete(index));
}

/**
 * Adds `interval` to the shown parts of `element`, and returns whether they now cover it.
 * @param {Element} element
 * @param {Interval} interval
 */
function addShownInterval(element, interval) {
  const tolerance = GAP_TOLERANCE / element.getBoundingClientRect().height;
  /** @type {Interval[]} */
  const merged = [];
  for (const [start, end] of [...(shownIntervals.get(element) ?? []), interval].sort(
    ([left], [right]) => left - right,
  )) {
    const last = merged.at(-1);
    if (last && start <= last[1] + tolerance) last[1] = Math.max(last[1], end);
    else merged.push([start, end]);
  }
  shownIntervals.set(element, merged);
  return merged.some(([start, end]) => start <= tolerance && end >= 1 - tolerance);
}

function recordRestingContent() {
  for (const [element, interval] of restingIntervals.splice(0).filter(([element]) => element.isConnected)) {
    const index = Number(element.getAttribute("data-timer-index"));
    if (element instanceof HTMLImageElement) {
      // The user has asked for the photo, so any part of it counts, unless the browser cannot decode it.
      if (element.naturalWidth > 0) shownIndices.file.add(index);
    } else if (addShownInterval(element, interval)) {
      if (element.hasAttribute("data-caption")) captionStates.set(index, true);
      else shownIndices.text.add(index);
    }
  }
}

function sampleVisibleContent() {
  setTimeout(sampleVisibleContent, SAMPLE_MILLIS);
  const previousIntervals = visibleIntervals;
  [visibleIntervals, restingIntervals] = [new Map(), []];
  if (!isConversationVisible()) return;
  const view = getElement("history").getBoundingClientRect();
  for (const element of document.querySelectorAll("[data-timer-index]")) {
    const { top, bottom, height } = element.getBoundingClientRect();
    const [viewTop, viewBottom] = [Math.max(top, view.top), Math.min(bottom, view.bottom)];
    if (viewTop >= viewBottom) continue;
    const [start, end] = [(viewTop - top) / height, (viewBottom - top) / height];
    visibleIntervals.set(element, [start, end, top]);
    const [previousStart, previousEnd, previousTop] = previousIntervals.get(element) ?? [0, 0, top];
    if (top !== previousTop) continue;
    /** @type {Interval} */
    const interval = [Math.max(start, previousStart), Math.min(end, previousEnd)];
    if (interval[0] < interval[1]) restingIntervals.push([element, interval]);
  }
  if (performance.now() - inputMillis < PRESENCE_MILLIS) recordRestingContent();
}

export function observeShownContent() {
  listenToInput(() => {
    inputMillis = performance.now();
    if (isConversationVisible()) recordRestingContent();
  });
  sampleVisibleContent();
}
