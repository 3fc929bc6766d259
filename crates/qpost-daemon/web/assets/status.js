// The connection: whether it is safe to go offline, the countdown, the catch-up progress and the data used.

import { formatCount, formatDuration, formatNames, getElement, getTypedElement, setText } from "./dom.js";

/** The cells that a client fetches in one round. */
const FETCH_CELLS = 6;
/** The rounds from a submission to the confirmation of its delivery. */
const DELIVERY_ROUNDS = 2;
/** The most senders of expired mail that the status names. */
const MAX_SENDER_NAMES = 5;

/** @type {Record<string, string>} */
const MAILBOX_PROBLEMS = {
  overflow: "Much mail has arrived, and finding all of it takes more rounds.",
  corrupt: "The last mailbox reply was damaged. The next round reads it again.",
};

/** The largest backlog since it was last empty. */
let peakPendingCount = 0;
/** @type {import("./api.js").Status | undefined} */
let latestStatus;

export const getOwnId = () => latestStatus?.id ?? 0;

/**
 * @param {import("./api.js").Status} status
 * @param {boolean} hasGroupChange Whether a change of a group is undelivered. `status` counts it as a message.
 */
export function renderStatus(status, hasGroupChange) {
  latestStatus = status;
  const { pending_poll_count: pendingCount, held_message_count: heldCount, mailbox, network } = status;
  peakPendingCount = pendingCount === 0 ? 0 : Math.max(peakPendingCount, pendingCount);
  const isAllDelivered = status.undelivered_message_count + heldCount === 0;
  getElement("status").dataset.isSafe = String(isAllDelivered && !status.is_revoked && status.reading === "complete");
  setText("offline-advice", describeQueue(status, hasGroupChange));
  setText("held-messages", describeHeldMessages(status));
  const seconds = status.forecast?.retention_seconds;
  setText("retention", seconds ? `Unread mail is kept for about ${formatDuration(1000 * seconds)}` : "");
  setText("data-usage", `${(status.data_usage.last_day_bytes / 1e6).toFixed(1)} MB used in the last 24 hours`);
  const mailProblem = `${MAILBOX_PROBLEMS[mailbox] ?? ""} ${describeMissedCells(status)}`.trim();
  const problem = network?.problem ? `Problem: ${network.problem}.` : mailProblem;
  const revocation = "It can no longer send or receive. Ask the organizer for a new invitation.";
  setText("status-problem", status.is_revoked ? revocation : problem);
  setText("countdown", status.is_revoked ? "" : describeCountdown(network?.next_send_unix_millis ?? null));

  const roundCapacity = FETCH_CELLS * status.cells_per_round;
  getElement("catch-up").hidden = !hasBacklog(status);
  setText("forecast", describeForecast(status));
  const duration = formatCount(Math.ceil(pendingCount / roundCapacity), "round");
  setText("catch-up-text", `Fetching mail: ${formatCount(pendingCount, "part")} left, at least ${duration}`);
  const progress = getTypedElement("catch-up-progress", HTMLProgressElement);
  progress.value = peakPendingCount === 0 ? 0 : 1 - pendingCount / peakPendingCount;
}

/**
 * What one round fetches needs no progress bar.
 * @param {import("./api.js").Status} status
 */
const hasBacklog = (status) => peakPendingCount > FETCH_CELLS * status.cells_per_round && !status.is_revoked;

/** @param {import("./api.js").Status} status */
function describeForecast(status) {
  const { forecast } = status;
  if (!forecast?.expiry_unix_millis || !(hasBacklog(status) || forecast.old_cell_count > 0)) return "";
  const millis = forecast.expiry_unix_millis - Date.now();
  const expiry = millis > 0 ? `expires in about ${formatDuration(millis)}` : "has probably expired";
  return `The oldest waiting part ${expiry}.`;
}

/** @param {import("./api.js").Status} status */
function describeHeldMessages({ held_message_count: heldCount, releasable_message_count: releasableCount }) {
  const otherCount = heldCount - releasableCount;
  const texts = [
    releasableCount > 0 &&
      `${formatCount(releasableCount, "message")} held until you send or delete ${releasableCount === 1 ? "it" : "them"}`,
    otherCount > 0 && `${formatCount(otherCount, "message")} held for a revoked or blocked contact`,
  ];
  return texts.filter(Boolean).join(". ");
}

/**
 * @param {import("./api.js").Status} status
 * @param {boolean} hasGroupChange
 */
function describeQueue(status, hasGroupChange) {
  const { is_revoked: isRevoked, undelivered_message_count: count, held_message_count: heldCount, network } = status;
  if (isRevoked) return "The organizer has revoked this device";
  if (count === 0 && status.reading === "fetching") return "Stay online to receive the waiting mail";
  if (count === 0 && status.reading === "unchecked") return "Stay online until the mailbox is checked";
  if (count === 0 && status.releasable_message_count > 0) return "Held messages wait for your decision";
  if (count === 0) return heldCount > 0 ? "Nothing more can be sent" : "Safe to go offline";
  const files = formatCount(status.stalled_file_count, "file");
  if (status.stalled_file_count > 0) return `Stay online: ${files} waiting until earlier ones are confirmed`;
  const subject = hasGroupChange ? `a change of a group${count > 1 ? " and more" : ""}` : formatCount(count, "message");
  return `Stay online${network?.problem ? "" : describeSendDuration(0)}: ${subject} not delivered yet`;
}

/**
 * Returns " for about" and the time until everything is saved, or "" before the first round.
 * @param {number} addedCellCount The cells of a text that is not queued yet.
 */
export function describeSendDuration(addedCellCount) {
  if (!latestStatus?.round_millis) return "";
  const roundCount = Math.ceil((latestStatus.queued_cell_count + addedCellCount) / latestStatus.cells_per_round);
  return ` for about ${formatDuration((roundCount + DELIVERY_ROUNDS) * latestStatus.round_millis)}`;
}

/** @param {number} partCount The missing parts of a file. */
export function describeReceiveDuration(partCount) {
  if (latestStatus?.is_revoked) return "This device is revoked.";
  if (!latestStatus?.round_millis) return "";
  return `About ${formatDuration(partCount * latestStatus.round_millis)} more if the sender stays online.`;
}

/** @param {string} problem Why the status is unknown. */
export function renderFailure(problem) {
  getElement("status").dataset.isSafe = "false";
  setText("offline-advice", "Status unknown");
  setText("status-problem", problem);
  setText("countdown", "");
}

/** @param {import("./api.js").Status} status */
function describeMissedCells({ expired_senders: senders, forecast, ...status }) {
  const count = status.expired_cell_count + status.undecryptable_cell_count;
  if (count === 0 && senders.length === 0 && !forecast?.possibly_expired_cell_count) return "";
  const summary =
    count > 0 ? `${formatCount(count, "part")} of mail expired or could not be read.` : "Mail may have expired.";
  const names = senders.slice(0, MAX_SENDER_NAMES).map(({ name }) => name);
  if (senders.length > names.length) names.push("others");
  const origin = names.length > 0 ? ` It includes mail from ${formatNames(names)}.` : "";
  return `${summary}${origin} Senders usually resend; ask them if you miss something.`;
}

/** @param {number | null} unixMillis The time of the next submission. */
function describeCountdown(unixMillis) {
  if (unixMillis === null) return "Connecting to the network…";
  const seconds = Math.ceil((unixMillis - Date.now()) / 1000);
  return seconds > 0 ? `Next round in ${seconds} s` : "Round in progress";
}
