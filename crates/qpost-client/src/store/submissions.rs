//! The stored submissions, and the sources of the round loop's first request state.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_keystore::Identity;
use qpost_messaging::SubmittedPayload;
use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::{Round, ServerId};
use qpost_rounds::{PreparedRounds, RequestFile, RequestState, V1RequestState};
use serde::{Deserialize, Serialize};

use super::{REQUEST_STATE_KEY, RESTORED_REQUEST_STATE, SINGLE_KEY, Store, Table};
use crate::error::Result;

/// The mailboxes that the organizer has added. Their order gives the indices of their [`PendingSubmissions`].
pub const ADDED_MAILBOXES: Table<Vec<ClientAdmission>> = Table::with_version(230, 1);

/// By round, the payload and the cell identifier of submissions that a later commit can still deliver.
pub type LostSubmissions = BTreeMap<Round, (SubmittedPayload, Fp)>;

/// By the index of the mailbox.
pub(super) const LOST_SUBMISSIONS: Table<LostSubmissions> = Table::with_version(240, 1);

/// By the index of the mailbox.
pub(super) const SUBMISSION_EPOCHS: Table<BTreeMap<Round, SubmissionEpoch>> = Table::with_version(241, 1);

/// The key holders that can process a submission.
#[derive(Serialize, Deserialize)]
pub struct SubmissionEpoch {
    lineage: Lineage,
    holder_ids: Vec<ServerId>,
    input_quorum: usize,
}

impl SubmissionEpoch {
    pub fn from_epoch(epoch: &Epoch) -> Self {
        let holder_ids = epoch.holders.iter().map(|holder| holder.id).collect();
        Self { lineage: epoch.ancestry.lineage, holder_ids, input_quorum: epoch.get_input_quorum() }
    }

    /// Returns whether a saved submission waits for key holders that the `current` epoch lacks. None waits across a restart.
    pub fn is_stranded_in(&self, current: &Epoch) -> bool {
        let remaining_count = self.holder_ids.iter().filter(|&&id| current.find_holder_index(id).is_some()).count();
        remaining_count < self.input_quorum && self.lineage == current.ancestry.lineage
    }
}

/// The stored submissions of one mailbox. Only release 0.1.0 has set the other fields, which initialize the request state.
#[derive(Default, Serialize, Deserialize)]
pub struct PendingSubmissions {
    pub is_admitted: bool,
    pub clock_offset_millis: i64,
    pub prepared_rounds: PreparedRounds,
    /// The submissions without an outcome. A dummy has no payload.
    pub unresolved: BTreeMap<Round, Option<SubmittedPayload>>,
    /// The cell identifier of each of those with a payload, unless a release up to 0.2.0 has made it. It has its own record.
    #[serde(skip)]
    pub cell_ids: BTreeMap<Round, Fp>,
    /// The epoch of each of those with a payload, unless a release up to 0.4.0 has made it. It has its own record.
    #[serde(skip)]
    pub epochs: BTreeMap<Round, SubmissionEpoch>,
    /// The latest submissions with parts that a confirmation has reported as lost. It has its own record.
    #[serde(skip)]
    pub lost: LostSubmissions,
}

impl Store {
    /// Returns the state of `request_file`, or else that of a restored backup.
    pub(super) fn load_request_state(&self, request_file: &RequestFile) -> Result<Option<RequestState>> {
        match request_file.read_state()? {
            None => self.read(|records| match records.get(RESTORED_REQUEST_STATE, REQUEST_STATE_KEY)? {
                None => {
                    Ok(records.get(Table::<V1RequestState>::new(RESTORED_REQUEST_STATE.0), SINGLE_KEY)?.map(Into::into))
                }
                state => Ok(state),
            }),
            state => Ok(state),
        }
    }

    /// Returns the stored state, or else the one that release 0.1.0 has left in the database.
    pub fn load_initial_request_state(&self, request_file: &RequestFile, identity: &Identity) -> Result<RequestState> {
        if let Some(state) = self.load_request_state(request_file)? {
            return Ok(state);
        }
        let mut state = RequestState::default();
        for (index, admission) in (0..).zip(identity.iter_admissions()) {
            let PendingSubmissions { is_admitted, clock_offset_millis, prepared_rounds, unresolved, .. } =
                self.read(|records| records.load_pending_submissions(index))?;
            if index == 0 {
                state.clock_offset_millis = clock_offset_millis;
            }
            let mailbox = state.get_mailbox(admission.get_id());
            (mailbox.is_admitted, mailbox.prepared_rounds) = (is_admitted, prepared_rounds);
            mailbox.unresolved_rounds = unresolved.into_keys().collect();
        }
        Ok(state)
    }
}
