//! Questions about a server's health, from other servers and from the organizer's monitor.
//!
//! The server answers the [`Query`] of a [`Hello`](crate::wire::Hello) with one frame. No answer depends on
//! a recipient, or on whether a cell is real.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::admission::{Endpoint, Grant};
use crate::chain::{ChainPosition, ChainVerifier, EpochProof};
use crate::codec::hash_value;
use crate::delegation::ServerCredential;
use crate::keys::{ExchangeKey, NetworkId, Signable, Signed};
use crate::parameters::Parameters;
use crate::revocation::{OnlineRevocation, RevokedTargets, Target};
use crate::wire::Refusal;
use crate::{ClientId, Digest, Round, ServerId};

/// The rounds that a [`HealthReport`] covers at most.
pub const HISTORY_ROUNDS: Round = 120;

/// The organizer's permission for one key to read health reports. A server that sees it cannot use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonitorPermit {
    /// The static key of the monitor's connections.
    pub transport_key: ExchangeKey,
    /// The Unix time after which servers disconnect the monitor.
    pub expiry_unix_millis: u64,
}

impl Signable for MonitorPermit {
    const DOMAIN: &'static str = "monitor permit";
}

/// The organizer's statement of when it signed a [`MonitorPermit`]. A permit of 0.2.0 has none, and counts as the oldest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonitorRegistration {
    /// The key in the permit.
    pub transport_key: ExchangeKey,
    /// The Unix time. A revocation of the online keys before a later time ends the permit.
    pub unix_millis: u64,
}

impl Signable for MonitorRegistration {
    const DOMAIN: &'static str = "monitor registration";
}

/// An initiator's only question.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// From a server, with its admission. The answer is a [`ProbeAnswer`].
    Probe(Box<ServerCredential>),
    /// From a monitor. The answer is a [`MonitorAnswer`].
    Monitor {
        /// The permit of the connection's static key.
        permit: Signed<MonitorPermit>,
        /// The registration of that key.
        registration: Option<Box<Signed<MonitorRegistration>>>,
        /// The first element that the monitor lacks.
        next_position: ChainPosition,
        /// The height of the statement whose epoch the monitor has.
        known_height: Option<u64>,
    },
    /// From a server, with its admission. The answer is a `bool`: whether a dial of the admitted address reached it.
    DialBack(Box<ServerCredential>),
    /// From a monitor, with its permit. The answer is an [`AdmissionList`].
    ListAdmissions(Signed<MonitorPermit>, Option<Box<Signed<MonitorRegistration>>>),
    /// From anyone, with any static key. The answer is a [`SignerProof`].
    ProveSigner {
        /// The first element that the initiator lacks.
        next_position: ChainPosition,
    },
    /// From anyone, with any static key. The server answers a [`GetFence`](crate::wire::Request::GetFence) and a
    /// [`RaiseFence`](crate::wire::Request::RaiseFence).
    ExchangeFences,
}

/// A server's transport key, which it signs with its key of the current signer set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignerTransportKey(pub ExchangeKey);

impl Signable for SignerTransportKey {
    const DOMAIN: &'static str = "signer's transport key";
}

/// One page of the proof that a transport key belongs to a current server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignerProof {
    /// The page of the chain, without an epoch.
    pub page: EpochProof,
    /// The parameters by which a statement expires.
    pub parameters: Signed<Parameters>,
    /// The transport key.
    pub transport_key: Signed<SignerTransportKey>,
}

impl SignerProof {
    /// Returns `verifier` after a valid page. If a key of an unexpired signer set has signed the transport key, it also
    /// returns that.
    pub fn verify_signer(
        &self,
        network: NetworkId,
        verifier: &ChainVerifier,
        unix_millis: u64,
    ) -> Option<(ChainVerifier, Option<ExchangeKey>)> {
        let verifier = verifier.follow_elements(network, &self.page.elements, self.page.certificate.as_ref()).ok()?;
        let parameters = self.parameters.is_signed_by(network, &network).then_some(&self.parameters.value)?;
        let is_current = verifier
            .get_statement()
            .is_some_and(|statement| !statement.is_expired(parameters, parameters.get_round_at(unix_millis)));
        let is_signer =
            is_current && verifier.iter_signer_keys().any(|key| self.transport_key.is_signed_by(network, key));
        Some((verifier, is_signer.then_some(self.transport_key.value.0)))
    }
}

/// The server's Unix time in milliseconds, or the reason that the initiator cannot be a member.
pub type ProbeAnswer = Result<u64, Refusal>;

/// The server's report, and the next page of its chain if it has a later statement than the monitor.
pub type MonitorAnswer = Result<(HealthReport, Option<EpochProof>), Refusal>;

/// A commit as one server observed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRecord {
    /// The round.
    pub round: Round,
    /// The time from the round's submission deadline to the commit.
    pub duration_millis: u64,
    /// The attempts that the round needed, at least 1.
    pub attempt_count: u32,
    /// The servers that took part.
    pub live_count: usize,
}

/// One server's claims about itself and the network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    /// The server's clock.
    pub unix_millis: u64,
    /// Whether the server has caught up with the ledger.
    pub is_caught_up: bool,
    /// The size of the membership.
    pub member_count: usize,
    /// The members that are connected to the server, including itself.
    pub connected_count: usize,
    /// The members that are neither connected nor key holders of the current epoch.
    pub absent_count: usize,
    /// The fewest servers with which a round can commit.
    pub quorum: usize,
    /// The latest round that the ledger committed.
    pub last_committed_round: Option<Round>,
    /// The size of one server's share of the rows within retention.
    pub dropbox_bytes: u64,
    /// The value of `dropbox_bytes` at which retention is shortened.
    pub storage_budget_bytes: u64,
    /// The rounds for which a new row is kept at the current rate.
    pub retention_rounds: u64,
    /// The percentage of the budget that the minimum retention needs. It is 100 while submissions are refused.
    pub required_budget_percent: u64,
    /// The rows within retention that the server lacks, except those of the latest commit.
    pub missing_row_count: u64,
    /// Whether it lacks one of the recent rows before the latest commit. The newest mail cannot be polled without them.
    pub lacks_recent_rows: bool,
    /// The fewest servers whose replies answer a poll.
    pub reply_quorum: usize,
    /// The rounds since the latest one whose polls the server answered in time.
    pub idle_poll_round_count: u64,
    /// Whether it refuses the latest certified epoch, because a later one lacks its certificate, or a restart has superseded it.
    pub is_certified_epoch_refused: bool,
    /// Whether the server has lost its consensus log, and the ledger has not recorded that yet.
    pub has_provisional_votes: bool,
    /// How many of the connected signers with their keys may fail before the others certify no statement.
    pub spare_signer_count: Option<usize>,
    /// The round from which `commits` is complete, or `None` if the server has not caught up yet.
    pub first_observed_round: Option<Round>,
    /// The commits of the last [`HISTORY_ROUNDS`] rounds, in ascending order.
    pub commits: Vec<CommitRecord>,
    /// The hash of the server's [`AdmissionList`].
    pub admissions_digest: Digest,
    /// Whether the server uses its monthly traffic limit too fast, and so asks for light work and may pause.
    pub is_traffic_limited: bool,
}

/// A server that is or was a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmittedServer {
    /// Its identifier and operator.
    pub grant: Signed<Grant<ServerId>>,
    /// Its endpoint, which the ledger forgets at a revocation, and one retention period after a departure.
    pub endpoint: Option<Endpoint>,
    /// Whether it is in the membership.
    pub is_member: bool,
    /// The round in which it left the membership, while the ledger has its endpoint.
    pub departure_round: Option<Round>,
}

/// Everyone whom the ledger has admitted or revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionList {
    /// In ascending order of identifier. It lacks the servers that left under release 0.1.0.
    pub servers: Vec<AdmittedServer>,
    /// In the order of joining.
    pub clients: Vec<Signed<Grant<ClientId>>>,
    /// The revocations and suspensions that are in effect.
    pub revoked: RevokedTargets,
    /// The clients that only online keys have revoked.
    pub online_revocations: BTreeMap<Target<ClientId>, OnlineRevocation>,
}

impl AdmissionList {
    /// Returns the hash that health reports contain.
    pub fn compute_digest(&self) -> Digest {
        hash_value("admission list", self)
    }
}
