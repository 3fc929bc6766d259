//! Version 1 of the request state, which releases 0.2.0 and 0.3.0 wrote to the request file and to backups.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::{ClientId, Round};
use serde::Deserialize;

use crate::prepared_rounds::PreparedRounds;
use crate::request_state::RequestState;
use crate::schedule::Schedule;

/// It converts into a [`RequestState`].
#[derive(Deserialize)]
pub struct V1RequestState {
    clock_offset_millis: i64,
    mailboxes: BTreeMap<ClientId, V1MailboxState>,
    #[serde(deserialize_with = "qpost_protocol::codec::deserialize_appended_field")]
    _generation: u64,
}

#[derive(Deserialize)]
struct V1MailboxState {
    is_admitted: bool,
    prepared_rounds: PreparedRounds,
    schedule: V1Schedule,
    unresolved_rounds: BTreeSet<Round>,
}

#[derive(Deserialize)]
struct V1Schedule {
    first_row: u64,
    version: u64,
    version_round: Round,
    _debts: Vec<[u64; 4]>,
    _narrow_vote_count: u8,
}

impl From<V1RequestState> for RequestState {
    /// Those releases left unread cells in rows of any age, so all retained rows count as unscanned.
    fn from(V1RequestState { clock_offset_millis, mailboxes, .. }: V1RequestState) -> Self {
        let mut state = Self { clock_offset_millis, ..Self::default() };
        for (id, V1MailboxState { is_admitted, prepared_rounds, schedule, unresolved_rounds }) in mailboxes {
            let mailbox = state.get_mailbox(id);
            (mailbox.is_admitted, mailbox.prepared_rounds) = (is_admitted, prepared_rounds);
            mailbox.unresolved_rounds = unresolved_rounds;
            mailbox.schedule =
                Schedule::from_unscanned_rows(schedule.first_row..schedule.version, schedule.version_round);
        }
        state
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qpost_protocol::codec::{decode, encode};
    use qpost_protocol::parameters::Parameters;
    use qpost_protocol::poll::FetchScheme;

    use super::*;
    use crate::schedule::PublicInputs;

    #[test]
    fn first_fetch_after_the_upgrade_covers_every_retained_row() {
        let (mailbox, mut prepared_rounds) = (ClientId(3), PreparedRounds::default());
        prepared_rounds.insert_round(20_000);
        let schedule = (1_000_000_u64, 5_000_000_u64, 20_000_u64, vec![(4_999_000_u64, [11_u64, 12], 8_u64)], 0_u8);
        let stored = (-5_i64, BTreeMap::from([(mailbox, (true, prepared_rounds, schedule, vec![20_000_u64]))]), 2_u64);
        let mut state = RequestState::from(decode::<V1RequestState>(&encode(&stored)).unwrap());
        assert_eq!(state.clock_offset_millis, -5);
        let state = state.get_mailbox(mailbox);
        assert!(state.is_admitted && state.unresolved_rounds.contains(&20_000) && !state.reserve_round(20_000));

        let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
        let scheme = FetchScheme::from_parameters(&parameters, 500);
        let inputs = PublicInputs::new(20_001, mailbox, scheme);
        let window = state.schedule.choose_header(&inputs).window;
        let mut rows = (1_000_000..5_000_000).step_by(997);
        assert!(rows.all(|row| window.find_row_entry(&scheme.levels, inputs.round, row).is_some()));
    }
}
