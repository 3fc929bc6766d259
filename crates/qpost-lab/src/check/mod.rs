//! Checks a history against the network's promises.

mod bytes;
mod files;
mod groups;
mod health;
mod messages;
mod presence;
mod reading;
mod recovery;
mod resends;
mod restore;
mod resumption;
#[cfg(test)]
mod tests;
mod traffic;

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use self::groups::Groups;
pub use self::groups::LatencyHistogram;
use self::health::Health;
pub(crate) use self::messages::{Conversations, Message, match_messages};
pub(crate) use self::presence::Presence;
pub(crate) use self::resumption::list_resumptions;
use crate::history::{Entry, History};

/// The most rounds from `saved` to `delivered` in a healthy network.
pub const MAX_DELIVERY_ROUNDS: u64 = 5;
/// The most rounds from `delivered` to `read` in a healthy network, for an online recipient without a backlog.
pub const MAX_READ_ROUNDS: u64 = 4;
/// The most rounds from the queueing of a reduced photo to its completion, in a healthy network.
pub const MAX_PHOTO_ROUNDS: u64 = 40;
/// The most rounds from the queueing of an announcement to its read by an online client, in a healthy network.
pub const MAX_ANNOUNCEMENT_ROUNDS: u64 = 15;
/// The most rounds from the delivery of a text to a group to its read by an online member without a backlog, in a healthy network.
pub const MAX_GROUP_TEXT_ROUNDS: u64 = 60;
/// The most deadlines from a failure of up to 20% of the servers to a commit.
pub const MAX_RECOVERY_ROUNDS: u64 = 3;
/// The most rounds from a crash of up to 30% of the servers until every online client sends and reads new mail again.
pub const MAX_RESUMPTION_ROUNDS: u64 = 6;
const MAX_EXAMPLES_PER_PROMISE: usize = 10;

/// A property that a history must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// No node stops by itself, servers agree on commits, and each identifier names one message.
    Consistency,
    /// Every queued message is read, unless a permanent absence explains why not.
    NoLoss,
    /// No message is read twice, and no saved or delivered one is resent without cause.
    ExactlyOnce,
    /// The messages of a sender and recipient are read in send order.
    Order,
    /// Every read text was sent by its stated sender to its reader, and not cancelled before it left.
    Authenticity,
    /// A saved message is delivered within [`MAX_DELIVERY_ROUNDS`] healthy rounds.
    Latency,
    /// An online recipient reads a delivered message within [`MAX_READ_ROUNDS`] healthy rounds, and a backlog at the rate
    /// of one cell per column in two rounds.
    ReadLatency,
    /// A round commits within [`MAX_RECOVERY_ROUNDS`] of a failure of up to 20% of the servers.
    Recovery,
    /// Every client sends the same cells and polls in every round that it is online throughout, and its bytes do not depend on its mail.
    UniformTraffic,
    /// Sending and reading resume within [`MAX_RESUMPTION_ROUNDS`] of a crash of up to 30% of the servers.
    Resumption,
    /// Nobody reads a text to a group that was queued after its removal was delivered, or delivered before it was added.
    Membership,
}

/// The violations of one promise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Violations {
    /// Their number.
    pub count: usize,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

/// The result of [`check_history`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verdict {
    /// All messages.
    pub messages_queued: usize,
    /// The messages that their recipients read.
    pub messages_read: usize,
    /// Unread messages that their senders cancelled or deleted while they were not saved.
    pub messages_withdrawn: usize,
    /// Unread messages that are retrievable, and whose recipient never returned.
    pub messages_delivered_recipient_absent: usize,
    /// Messages that were never saved, and whose sender never returned.
    pub messages_unsaved_sender_absent: usize,
    /// Messages that were never saved, and that a restore removed from their sender's outbox.
    pub messages_unsaved_sender_restored: usize,
    /// Delivered messages that a restore removed from their sender's outbox, that expired during faults,
    /// and whose recipient reported a loss.
    pub messages_expired_sender_restored: usize,
    /// Messages that a restored recipient lacks and that nobody can resend. It had read them, or it reported a loss.
    pub messages_unrepeated_recipient_restored: usize,
    /// Unread messages that are retrievable, and follow such an unsaved message of the same pair.
    pub messages_delivered_after_gap: usize,
    /// All files. Their captions count as messages.
    pub files_queued: usize,
    /// The files that were complete at their recipients.
    pub files_read: usize,
    /// The texts to groups, and the announcements. They count as no messages.
    pub group_texts_queued: usize,
    /// Those that a removed writer could not queue.
    pub group_texts_refused: usize,
    /// Their reads, by all members.
    pub group_reads: usize,
    /// The latencies of the texts to groups.
    pub group_rounds: LatencyHistogram,
    /// Those of the announcements.
    pub announcement_rounds: LatencyHistogram,
    /// The pairs of client and round in which an injected outage kept the client from sending.
    pub client_rounds_unreachable: usize,
    /// The rounds in which injected faults suspend the latency promise.
    pub unhealthy_rounds: Vec<u64>,
    /// The broken promises.
    pub violations: BTreeMap<Promise, Violations>,
}

impl Verdict {
    fn add_violation(&mut self, promise: Promise, detail: String) {
        let violations = self.violations.entry(promise).or_default();
        violations.count += 1;
        if violations.examples.len() < MAX_EXAMPLES_PER_PROMISE {
            violations.examples.push(detail);
        }
    }

    /// Returns a one-line error with the first violation of each broken promise, if there is one.
    pub fn require_success(&self) -> anyhow::Result<()> {
        let summaries = self.violations.iter().map(|(promise, Violations { count, examples })| {
            format!("{promise:?} ({count}): {}", examples.first().map_or("", String::as_str))
        });
        anyhow::ensure!(self.violations.is_empty(), "broken promises: {}", Vec::from_iter(summaries).join("; "));
        Ok(())
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {} messages read", self.messages_read, self.messages_queued)?;
        if self.files_queued > 0 {
            write!(formatter, ", {} of {} files complete", self.files_read, self.files_queued)?;
        }
        if self.group_texts_queued > 0 {
            write!(formatter, ", {} reads of {} texts to groups", self.group_reads, self.group_texts_queued)?;
        }
        for (latencies, label) in [(&self.group_rounds, "groups"), (&self.announcement_rounds, "announcements")] {
            if !latencies.0.is_empty() {
                write!(formatter, " ({label}: {latencies})")?;
            }
        }
        for (count, label) in [
            (self.messages_withdrawn, "withdrawn before they were saved"),
            (self.messages_delivered_recipient_absent, "delivered to an absent recipient"),
            (self.messages_unsaved_sender_absent, "unsaved with an absent sender"),
            (self.messages_unsaved_sender_restored, "unsaved with a restored sender"),
            (self.messages_expired_sender_restored, "expired with a restored sender"),
            (self.messages_unrepeated_recipient_restored, "not repeated to a restored recipient"),
            (self.messages_delivered_after_gap, "delivered after an unsaved message"),
            (self.unhealthy_rounds.len(), "unhealthy rounds"),
        ] {
            if count > 0 {
                write!(formatter, ", {count} {label}")?;
            }
        }
        match self.violations.len() {
            0 => write!(formatter, "; every promise holds"),
            count => write!(formatter, "; broken promises: {count}"),
        }
    }
}

/// Returns whether `history` has `message_count` messages, and [`Promise::NoLoss`] holds. A run asks this in every round of
/// its drain, so it omits the deadlines, whose cost is quadratic in a recipient's backlog.
pub(crate) fn is_drained(history: &History, message_count: u64) -> bool {
    let (health, presence) = (Health::from_history(history), Presence::from_events(history.iter_events()));
    let mut verdict = Verdict::default();
    let conversations = match_messages(history, &mut verdict);
    messages::check_loss(history, &conversations, &health, &presence, &mut verdict);
    let files = files::match_files(history, &mut verdict);
    files::check_file_loss(history, &files, &conversations, &presence, &mut verdict);
    Groups::from_history(history, &mut verdict).check_loss(history, &health, &presence, &mut verdict);
    let queued_count = verdict.messages_queued + verdict.group_texts_queued + verdict.group_texts_refused;
    queued_count as u64 == message_count && !verdict.violations.contains_key(&Promise::NoLoss)
}

/// Checks every promise. It uses nothing but the history.
pub fn check_history(history: &History) -> Verdict {
    let health = Health::from_history(history);
    let presence = Presence::from_events(history.iter_events());
    let mut verdict = Verdict { unhealthy_rounds: health.list_unhealthy_rounds(), ..Verdict::default() };
    for entry in &history.entries {
        if let Entry::Failure { round, cause } = entry {
            verdict.add_violation(Promise::Consistency, format!("in round {round}, {cause}"));
        }
    }
    let conversations = match_messages(history, &mut verdict);
    messages::check_loss(history, &conversations, &health, &presence, &mut verdict);
    messages::check_latency(&conversations, &health, &mut verdict);
    let files = files::match_files(history, &mut verdict);
    files::check_file_loss(history, &files, &conversations, &presence, &mut verdict);
    files::check_photo_latency(&files, &conversations, &health, &presence, &mut verdict);
    let groups = Groups::from_history(history, &mut verdict);
    groups.check_loss(history, &health, &presence, &mut verdict);
    groups.check_deadlines(history, &conversations, &health, &presence, &mut verdict);
    groups.check_latency(&conversations, &health, &presence, &mut verdict);
    reading::check_read_latency(history, &conversations, (&files, &groups), &health, &presence, &mut verdict);
    resends::check_resends(history, &conversations, &mut verdict);
    resends::check_saved_resends(history, &health, &presence, &mut verdict);
    recovery::check_recovery(history, &health, &mut verdict);
    resumption::check_resumption(history, &conversations, &presence, &mut verdict);
    traffic::check_traffic(history, &presence, &health, &mut verdict);
    bytes::check_bytes(history, &presence, &mut verdict);
    verdict
}
