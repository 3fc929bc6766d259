//! The shares that a key holder has verified. It keeps them in memory until their submissions are final, so that a
//! committee cannot withdraw what it has forwarded.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use qpost_protocol::confirmation::CONFIRMED_SUBMISSION_COUNT;
use qpost_protocol::submission::CellShare;
use qpost_protocol::{ClientId, Round, SubmissionId};

use super::backoff::select_due_submissions;
use crate::ledger::LedgerState;

/// By round and epoch.
type ClientShares = BTreeMap<(Round, u64), CellShare>;

/// The latest [`CONFIRMED_SUBMISSION_COUNT`] pending shares of each client. An honest client has resent any earlier cell.
#[derive(Default)]
pub(super) struct VerifiedShares(Mutex<BTreeMap<ClientId, ClientShares>>);

impl VerifiedShares {
    /// It replaces a share of another sharing, so that holders converge on the one that the committee has saved.
    pub fn insert_share(&self, epoch: u64, id: SubmissionId, share: CellShare) {
        let mut clients = self.0.lock();
        let shares = clients.entry(id.client).or_default();
        shares.insert((id.round, epoch), share);
        if shares.len() > CONFIRMED_SUBMISSION_COUNT {
            shares.pop_first();
        }
    }

    pub fn has_share(&self, epoch: u64, id: SubmissionId) -> bool {
        self.0.lock().get(&id.client).is_some_and(|shares| shares.contains_key(&(id.round, epoch)))
    }

    /// Returns the shares that members would forward in `round`, with their epochs.
    pub fn list_due_shares(&self, state: &LedgerState, round: Round) -> Vec<(SubmissionId, (u64, CellShare))> {
        self.remove_final_shares(state);
        let (clients, window) = (self.0.lock(), state.get_submission_window(round));
        let shares = clients.iter().flat_map(|(&client, shares)| {
            shares.iter().map(move |(&(round, epoch), share)| (SubmissionId { round, client }, (epoch, share.clone())))
        });
        select_due_submissions(
            shares.filter(|(id, (epoch, _))| window.contains_round(*epoch, id.round)).collect(),
            round,
        )
        .0
    }

    /// An attempt's `state` can precede the epoch of a share.
    pub fn remove_final_shares(&self, state: &LedgerState) {
        self.0.lock().retain(|&client, shares| {
            shares.retain(|&(round, epoch), _| {
                epoch > state.epoch.number || state.is_submission_pending(epoch, SubmissionId { round, client })
            });
            !shares.is_empty()
        });
    }

    /// Returns whether a share of `epoch` is of `first_round` or later.
    pub fn has_share_since(&self, epoch: u64, first_round: Round) -> bool {
        self.0.lock().values().flat_map(BTreeMap::keys).any(|&(round, number)| number == epoch && round >= first_round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::create_genesis_state;

    #[test]
    fn latest_shares_of_a_client_are_kept_until_they_are_final() {
        let (shares, mut state) = (VerifiedShares::default(), create_genesis_state(10));
        let create_id = |round| SubmissionId { round, client: ClientId(0) };
        for round in 0..40 {
            shares.insert_share(0, create_id(round), CellShare { nonce: Default::default(), elements: Vec::new() });
        }
        state.submissions.delivered.insert(create_id(39));
        state.submissions.rejected.insert(create_id(38));
        shares.remove_final_shares(&state);
        assert!((0..40).filter(|&round| shares.has_share(0, create_id(round))).eq(8..38));
        assert_eq!(
            [(0, 37), (0, 38), (1, 0)].map(|(epoch, round)| shares.has_share_since(epoch, round)),
            [true, false, false]
        );
    }
}
