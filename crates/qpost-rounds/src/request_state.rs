//! The durable state that shapes requests. None of it depends on mail.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::codec::{decode, encode};
use qpost_protocol::confirmation::{CONFIRMED_SUBMISSION_COUNT, Outcome};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::lineage::Ancestry;
use qpost_protocol::reply::MailboxFormat;
use qpost_protocol::row_writers::RowWriters;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use crate::prepared_rounds::PreparedRounds;
use crate::schedule::Schedule;
use crate::width::WidthSelector;

/// It is stored only once per submission and at shutdown. Storing it together with mail would let the requests after a
/// crash reveal whether the last round had any.
#[derive(Default, Serialize, Deserialize)]
pub struct RequestState {
    /// The offset at the latest submission, with which the next session starts.
    pub clock_offset_millis: i64,
    /// The state of each mailbox.
    pub mailboxes: BTreeMap<ClientId, MailboxState>,
    /// The writers of the rows that the schedules reflect.
    pub row_writers: RowWriters,
}

impl RequestState {
    pub(crate) fn copy_stored_fields(&self) -> Self {
        decode(&encode(self)).expect("an encoded state decodes")
    }

    /// Forgets the rows that the lineage of `epoch` has replaced. Returns false if the schedules reflect a higher lineage.
    pub fn follow_lineage(&mut self, epoch: &Epoch) -> bool {
        let Ancestry { lineage, row_writers, .. } = &epoch.ancestry;
        if *lineage > self.row_writers.get_lineage() {
            let row_count = self.row_writers.find_changes(row_writers).first_replaced_row;
            self.mailboxes.values_mut().for_each(|mailbox| mailbox.schedule.truncate_rows(row_count));
            self.row_writers = row_writers.clone();
        }
        *lineage == self.row_writers.get_lineage()
    }

    /// Returns the state of `mailbox`, which it creates if necessary.
    pub fn get_mailbox(&mut self, mailbox: ClientId) -> &mut MailboxState {
        self.mailboxes.entry(mailbox).or_default()
    }
}

/// The part of a [`RequestState`] for one mailbox.
#[derive(Default, Serialize, Deserialize)]
pub struct MailboxState {
    /// Whether a submission has ever been saved.
    pub is_admitted: bool,
    /// The rounds that must not be used again.
    pub prepared_rounds: PreparedRounds,
    /// The windows of its fetches.
    pub schedule: Schedule,
    pub(crate) width: WidthSelector,
    /// The submissions without an outcome, real or dummy.
    pub unresolved_rounds: BTreeSet<Round>,
    /// The latest submission that was saved and then lost.
    #[serde(skip)]
    lost_round: Option<Round>,
    /// The last round before the latest change of committee.
    #[serde(skip)]
    change_round: Option<Round>,
}

impl MailboxState {
    /// Records a submission in `round`, and returns whether it is the first.
    pub fn reserve_round(&mut self, round: Round) -> bool {
        let is_first = self.prepared_rounds.insert_round(round);
        if is_first {
            if self.unresolved_rounds.len() >= CONFIRMED_SUBMISSION_COUNT {
                self.unresolved_rounds.pop_first();
            }
            self.unresolved_rounds.insert(round);
        }
        is_first
    }

    /// Returns whether the client should move to its next committee after `round`, because this one has saved a
    /// submission, real or dummy, that was not delivered.
    pub fn take_committee_change(&mut self, round: Round) -> bool {
        let is_due = self.lost_round > self.change_round;
        if is_due {
            self.change_round = self.lost_round.max(Some(round));
        }
        is_due
    }

    /// Resolves submissions by the `format` of a verified mailbox reply.
    pub fn apply_confirmation(&mut self, format: MailboxFormat) {
        self.unresolved_rounds.retain(|&round| {
            let outcome = format.confirmation.get_outcome(format.commit_round, round);
            if outcome == Outcome::Lost {
                self.lost_round = self.lost_round.max(Some(round));
            }
            outcome == Outcome::Pending
        });
    }
}
