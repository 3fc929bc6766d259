//! The organizer's restart of a network that cannot continue by itself, and the survey that precedes it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

use crate::admission::{Endpoint, Order, ServerAdmission};
use crate::chain::{RootExpiry, SignerSet};
use crate::keys::{Signable, Signed, VerifyingKey};
use crate::parameters::Parameters;
use crate::{Digest, Round, ServerId, ServerSet};

/// The most ranges of missing rows in a [`ServerReport`].
pub const MAX_REPORTED_RANGES: usize = 1024;
/// The most endpoints in [`LedgerSummary::former_members`].
pub const MAX_FORMER_MEMBERS: usize = 1024;
/// The most ranges in [`RestartExtension::voided_rows`].
pub const MAX_VOIDED_RANGES: usize = 3;
/// The most records in a [`RestartLog`].
pub const MAX_RESTART_RECORDS: usize = 16;
/// A restart without a vote continues at the next multiple of this height. Its state thus supersedes
/// every block that the earlier membership may have decided, and no height gets two sets of votes.
pub const RESTART_HEIGHT_STRIDE: u64 = 1 << 32;

/// The organizer's permission to ask servers for their [`ServerReport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyPermit {
    /// The Unix time after which servers refuse it.
    pub expiry_unix_millis: u64,
}

impl Signable for SurveyPermit {
    const DOMAIN: &'static str = "survey permit";
}

/// Identifies one state of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateId {
    /// The height of the last block.
    pub height: u64,
    /// The hash of the state.
    pub digest: Digest,
}

/// The part of a ledger state from which a restart is planned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerSummary {
    /// The state.
    pub id: StateId,
    /// The number of the ledger's actions and restarts so far.
    pub stage: u64,
    /// The round of the last block.
    pub round: Round,
    /// The parameters that are in effect.
    pub parameters: Signed<Parameters>,
    /// t, the privacy threshold.
    pub threshold: usize,
    /// The most lanes of a stored dropbox code.
    pub code_lanes: usize,
    /// The lanes of each stored code during a re-encoding. It is empty at other times.
    pub reencoding_lanes: Vec<usize>,
    /// The membership.
    pub members: Vec<(ServerId, Endpoint)>,
    /// The latest [`MAX_FORMER_MEMBERS`] that have left and may return.
    pub former_members: Vec<Endpoint>,
    /// The dropbox rows within retention.
    pub rows: Range<u64>,
    /// The rows of the latest commit, which its holders can send again while they have their shares.
    pub latest_row_count: u64,
    /// The degree of the shares of a round that is sealed but not committed.
    pub sealed_degree: Option<usize>,
    /// The highest degree of the latest commit's shares of mailboxes and bodies.
    pub mailbox_degree: Option<usize>,
}

/// What one server holds of the data that its [`LedgerSummary`] names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Whether it holds its shares of the sealed round.
    pub has_sealed_shares: bool,
    /// Whether it holds its shares of the mailboxes.
    pub has_mailbox_shares: bool,
    /// The retained rows that it lacks in every code, in ascending order. The first range may cover held rows too.
    pub missing_rows: Vec<Range<u64>>,
    /// The same for each single code of [`LedgerSummary::reencoding_lanes`].
    pub missing_rows_by_code: Vec<Vec<Range<u64>>>,
    /// Its key for the signer set of a restart at this stage.
    pub chain_key: Option<VerifyingKey>,
}

/// A server's answer to a survey.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerReport {
    /// Its latest state of the ledger.
    pub ledger: LedgerSummary,
    /// Its data.
    pub holdings: Holdings,
    /// Its admission, if it is no member and may join again.
    pub returning_admission: Option<ServerAdmission>,
}

/// Reduces the membership to the surviving servers, and discards what they cannot reconstruct.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// The new parameters, with the restrictions of [`crate::admission::Order::SetParameters`].
    pub parameters: Signed<Parameters>,
    /// The stage at which the survey found the ledger. The order is void at any other.
    pub stage: u64,
    /// `None` if the survivors can decide a block, which then records the order. Otherwise the state
    /// to which each survivor applies the order without a vote.
    pub base: Option<StateId>,
    /// The members that stay. The others may join again.
    pub survivors: ServerSet,
    /// The root of the chain's next generation. With a [`RestartExtension::root_expiry`], the signature is a copy of that
    /// one's, since a signature of the set alone would never expire.
    pub signers: Box<Signed<SignerSet>>,
    /// The survivors whose keys `signers` lists.
    pub signer_ids: ServerSet,
    /// Whether the round whose rows are not stored yet is voided, so that its senders resend.
    pub is_sealed_round_voided: bool,
    /// Whether all mailboxes are reset to zero.
    pub are_mailboxes_reset: bool,
    /// The dropbox rows before this one leave retention.
    pub first_row: u64,
}

/// The part of a restart order that 0.2.0 lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartExtension {
    /// The organizer's revocations that the surveyed state lacks. A block that no survivor has may have recorded them.
    pub revocations: Vec<Signed<Order>>,
    /// The former members among the survivors, which become members again.
    pub returning_servers: Vec<ServerAdmission>,
    /// The rows from [`Restart::first_row`] on that too few survivors hold, in ascending order. They become zeros.
    pub voided_rows: Vec<Range<u64>>,
    /// Lets those join again whom a discarded block has admitted, although their invitations have expired since.
    pub invitation_extension: Option<InvitationExtension>,
    /// The signature of [`Restart::signers`], and the last round in which the order may be applied.
    pub root_expiry: Option<Signed<RootExpiry>>,
}

/// A range of expiries, as Unix times in milliseconds, and the numbers of assigned server and client identifiers. Each
/// invitation with such an identifier and expiry stays valid until the end of the range.
pub type InvitationExtension = (Range<u64>, u32, u32);

/// What a restart did to the dropbox. A restart that voided several ranges has one record for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestartRecord {
    /// The generation of the chain that the restart began, or 0 for rows that an order of 0.2.0 voided.
    pub generation: u64,
    /// The restart discarded the rows before this one. It is 0 only if the restart is known to have discarded none.
    pub first_kept_row: u64,
    /// The start of the rows that became zeros.
    pub first_voided_row: u64,
    /// The end of those rows. Both bounds are `row_count` if the restart voided none.
    pub end_voided_row: u64,
    /// The row count of the surveyed state. Later rows of earlier generations are lost, and their numbers are used again.
    pub row_count: u64,
}

impl RestartRecord {
    /// Returns the rows that became zeros.
    pub fn get_voided_rows(&self) -> Range<u64> {
        self.first_voided_row..self.end_voided_row
    }
}

/// The latest records, oldest first.
pub type RestartLog = ArrayVec<[RestartRecord; MAX_RESTART_RECORDS]>;

impl Order {
    /// Returns the restart that the order holds, if it is one.
    pub fn get_restart(&self) -> Option<&Restart> {
        match self {
            Self::Restart(restart) | Self::ExtendedRestart(restart, _) => Some(restart),
            _ => None,
        }
    }

    /// Returns whether the order is a restart that may not be applied in `round`, because verifiers could refuse its root.
    pub fn is_expired_restart(&self, round: Round) -> bool {
        let Self::ExtendedRestart(_, extension) = self else { return false };
        extension.root_expiry.as_ref().is_some_and(|expiry| expiry.value.round < round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::{ChainElement, ChainError, ChainPosition, ChainVerifier, EpochCertificate, EpochStatement};
    use crate::keys::{Secret, SigningKey};

    /// Follows a root with the height and the round of `expiry`, and its certificate for `height` and `round`.
    fn follow_root(
        verifier: &ChainVerifier,
        position: ChainPosition,
        (height, round): (u64, Round),
        expiry: (u64, Round),
    ) -> Result<ChainVerifier, ChainError> {
        let [organizer, server] = [1, 2].map(|byte| SigningKey::from_seed(&Secret::from_bytes([byte; 32])));
        let network = organizer.get_verifying_key();
        let signers = SignerSet { position, threshold: 0, keys: vec![server.get_verifying_key()] };
        let statement =
            EpochStatement { height, round, epoch_digest: [0; 32], state_digest: [0; 32], successor_digest: None };
        let signatures = vec![Some(server.sign_bytes(&signers.compute_message(network, &statement)))];
        let expiry = RootExpiry { signers_digest: signers.compute_digest(), height: expiry.0, round: expiry.1 };
        let root = ChainElement::ExpiringRoot(signers, organizer.sign_value(network, expiry));
        verifier.follow_elements(network, &[root], Some(&EpochCertificate { statement, signatures }))
    }

    fn create_verifier(height: u64, round: Round) -> ChainVerifier {
        follow_root(&ChainVerifier::default(), ChainPosition::default(), (height, round), (0, 0)).unwrap()
    }

    #[test]
    fn verifier_refuses_a_restart_order_that_the_network_has_outlived() {
        let (verifier, position) = (create_verifier(1_000_000, 500_000), ChainPosition::from_restart_stage(10));
        // The holders of the order's keys choose the round of their statement.
        for round in [500_001, 5] {
            let follow_restart = |expiry| follow_root(&verifier, position, (1 << 32, round), expiry);
            assert!(follow_restart((999_999, 499_999)).is_err(), "the verifier follows an unused restart order");
            for expiry in [(0, 500_000), (1_000_000, 0)] {
                assert_eq!(follow_restart(expiry).unwrap().get_next_position().generation, 11);
            }
        }
    }

    #[test]
    #[should_panic(expected = "follows an unused restart order")]
    fn verifier_that_was_offline_refuses_an_unused_restart_order() {
        let (verifier, position) = (create_verifier(20, 10), ChainPosition::from_restart_stage(10));
        let result = follow_root(&verifier, position, (1 << 32, 500_001), (10_100, 10_090));
        assert!(result.is_err(), "the verifier follows an unused restart order");
    }

    /// The root of an order of 0.2.0 has no expiry.
    #[test]
    #[should_panic(expected = "follows an unused restart order")]
    fn verifier_refuses_a_released_restart_order_that_the_network_has_outlived() {
        let [organizer, server] = [1, 2].map(|byte| SigningKey::from_seed(&Secret::from_bytes([byte; 32])));
        let network = organizer.get_verifying_key();
        let follow_root = |verifier: ChainVerifier, position, height, round| {
            let signers = SignerSet { position, threshold: 0, keys: vec![server.get_verifying_key()] };
            let statement =
                EpochStatement { height, round, epoch_digest: [0; 32], state_digest: [0; 32], successor_digest: None };
            let signatures = vec![Some(server.sign_bytes(&signers.compute_message(network, &statement)))];
            let root = ChainElement::Root(organizer.sign_value(network, signers));
            verifier.follow_elements(network, &[root], Some(&EpochCertificate { statement, signatures }))
        };
        let verifier = follow_root(ChainVerifier::default(), ChainPosition::default(), 1_000_000, 500_000).unwrap();
        let result = follow_root(verifier, ChainPosition::from_restart_stage(10), 1 << 32, 500_001);
        assert!(result.is_err(), "the verifier follows an unused restart order");
    }
}
