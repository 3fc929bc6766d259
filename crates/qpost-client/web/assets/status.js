// The connection: whether it is safe to go offline, the countdown, and the catch-up progress.

import { formatCount, getElement, getTypedElement, setText } from "./dom.js";

/** The cells that a client fetches in one round. */
const FETCH_CELLS = 6;

/** @type {Record<string, string>} */
const MAILBOX_PROBLEMS = {
  overflow: "Much mail has arrived, and finding all of it takes more rounds.",
  corrupt: "The last mailbox reply was damaged. The next round reads it again.",
};

/** The largest backlog since it was last empty. */
let peakPendingCount = 0;

/** @param {import("./api.js").Status} status */
export function renderStatus({
  unsent_message_count: unsentCount,
  pending_poll_count: pendingCount,
  expired_cell_count: expiredCount,
  undecryptable_cell_count: undecryptableCount,
  mailbox,
  network,
}) {
  getElement("status").dataset.isSafe = String(unsentCount === 0);
  const advice = `Stay online: ${formatCount(unsentCount, "message")} not saved yet`;
  setText("offline-advice", unsentCount === 0 ? "Safe to go offline" : advice);
  const mailProblem = MAILBOX_PROBLEMS[mailbox] ?? describeMissedCells(expiredCount + undecryptableCount);
  setText("status-problem", network?.problem ? `Network problem: ${network.problem}` : mailProblem);
  setText("countdown", describeCountdown(network?.next_send_unix_millis ?? null));

  peakPendingCount = pendingCount === 0 ? 0 : Math.max(peakPendingCount, pendingCount);
  getElement("catch-up").hidden = pendingCount === 0;
  const duration = formatCount(Math.ceil(pendingCount / FETCH_CELLS), "round");
  setText("catch-up-text", `Fetching mail: ${formatCount(pendingCount, "part")} left, about ${duration}`);
  const progress = getTypedElement("catch-up-progress", HTMLProgressElement);
  progress.value = peakPendingCount === 0 ? 0 : 1 - pendingCount / peakPendingCount;
}

/** @param {string} problem Why the status is unknown. */
export function renderFailure(problem) {
  getElement("status").dataset.isSafe = "false";
  setText("offline-advice", "Status unknown");
  setText("status-problem", problem);
  setText("countdown", "");
}

/** @param {number} count The cells that expired or were undecryptable. */
function describeMissedCells(count) {
  if (count === 0) return "";
  return `${formatCount(count, "part")} of mail could not be read. Senders resend, unless they restored a backup.`;
}

/** @param {number | null} unixMillis The time of the next submission. */
function describeCountdown(unixMillis) {
  if (unixMillis === null) return "Connecting to the network…";
  const seconds = Math.ceil((unixMillis - Date.now()) / 1000);
  return seconds > 0 ? `Next round in ${seconds} s` : "Round in progress";
}
