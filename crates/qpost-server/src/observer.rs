//! What a running server reports to the program that embeds it. Events and the status are public information.

use std::collections::BTreeMap;

use qpost_protocol::{Round, ServerId, SubmissionSet};
use serde::{Deserialize, Serialize};
#[cfg(feature = "lab")]
use {
    bytes::Bytes,
    qpost_field::Fp,
    qpost_protocol::{
        ClientId, SubmissionId,
        code::Code,
        epoch::Epoch,
        keys::LinkKey,
        poll::{FetchContext, FetchShare},
        reply::PollFormat,
        wire::{Request, Response},
    },
};

use crate::{AttemptTrace, ContactSummary};

/// A part of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The server saves the first submission of a round.
    Submit,
    /// Entry committees and gateways forward what they hold.
    Forward,
    /// The servers validate and shuffle the cells, and update the mailboxes.
    Shuffle,
    /// The servers fsync their shares of the result.
    Seal,
    /// After the commit, the servers send each other the new rows.
    Publish,
    /// The servers announce their fsynced shares, and the ledger commits the round.
    Commit,
    /// The servers send mailbox shares to the gateways.
    Mailbox,
    /// The servers answer polls.
    Poll,
}

/// A change in a server's state. `round` is the round whose deadline started the work, which runs
/// during the next round's period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ServerEvent {
    /// The server enters a phase.
    PhaseStarted {
        /// The round.
        round: Round,
        /// The phase.
        phase: Phase,
    },
    /// This server's part in an attempt ended without a result.
    AttemptAborted {
        /// The round.
        round: Round,
        /// The phase.
        phase: Phase,
        /// The cause.
        reason: String,
    },
    /// This server's part in an attempt ended, with or without a result.
    AttemptEnded(AttemptTrace),
    /// The ledger committed a round. A server that catches up may skip or repeat this event.
    RoundCommitted {
        /// The round.
        round: Round,
        /// This server's clock when it applied the commit.
        unix_millis: u64,
        /// The attempts that the round needed, at least 1.
        attempt_count: u32,
        /// The servers that took part.
        live_count: usize,
        /// The privacy threshold.
        threshold: usize,
        /// The valid submissions of the round, real or dummy.
        delivered: SubmissionSet,
    },
}

/// Byte counts since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteCounts {
    /// Bytes sent.
    pub sent: u64,
    /// Bytes received.
    pub received: u64,
}

/// The progress of a change of the dropbox code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReencodingStatus {
    /// The lanes of the new code.
    pub target_lanes: usize,
    /// The retained rows that this server lacks in it.
    pub missing_row_count: u64,
    /// The members that have reported that they hold it.
    pub complete_member_count: usize,
}

/// A summary of a server's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// This server.
    pub id: ServerId,
    /// This server's clock.
    pub unix_millis: u64,
    /// The current round by that clock.
    pub round: Round,
    /// The length of a round.
    pub round_millis: u64,
    /// The latest round that the ledger committed.
    pub last_committed_round: Option<Round>,
    /// The committed rounds that this process took part in.
    pub rounds_served: u64,
    /// The height of the ledger.
    pub ledger_height: u64,
    /// Whether the server has caught up with the ledger.
    pub is_caught_up: bool,
    /// Whether the server is in the membership.
    pub is_member: bool,
    /// The number of the current epoch.
    pub epoch: u64,
    /// Whether clients of the current epoch share their cells with this server.
    pub is_key_holder: bool,
    /// Whether the certificates of epochs have too few spare signers until this server is one.
    #[serde(default)]
    pub is_signer_key_needed: bool,
    /// The size of the membership.
    pub member_count: usize,
    /// The members that are connected, including this server.
    pub connected_count: usize,
    /// The fewest servers with which a round can commit.
    pub quorum: usize,
    /// The privacy threshold.
    pub threshold: usize,
    /// The dropbox rows within retention.
    pub retained_row_count: u64,
    /// The rows within retention that this server lacks.
    pub missing_row_count: u64,
    /// Those of them that too few live servers hold for a repair. Polls read them as empty.
    #[serde(default)]
    pub lost_row_count: u64,
    /// k, the lanes of the dropbox code on which polls are answered.
    pub code_lanes: usize,
    /// The change of k that is in progress.
    pub reencoding: Option<ReencodingStatus>,
    /// Why the latest attempt aborted, unless a round has committed since.
    pub waiting_reason: Option<String>,
    /// The error of the disk, while the server waits for it to accept writes again.
    pub disk_failure: Option<String>,
    /// What this server has learned by probing others, and by being probed.
    pub contacts: ContactSummary,
    /// All bytes at this server's sockets.
    pub socket_bytes: ByteCounts,
    /// Payload bytes sent, by protocol step.
    pub sent_bytes_by_step: BTreeMap<String, u64>,
    /// Payload bytes received for repair.
    #[serde(default)]
    pub received_repair_bytes: u64,
    /// The rounds since the latest one whose polls this server answered in time. A round without fetches counts as answered.
    #[serde(default)]
    pub idle_poll_round_count: u64,
    /// The attempts of the latest round of each pipeline.
    #[serde(default)]
    pub attempts: Vec<AttemptTrace>,
}

/// Receives a server's reports. Its methods run on the server's event loop, and must not block.
///
/// The hooks that see or alter shares and messages exist only in the lab's build of this crate, and in its tests.
pub trait Observer: Send + Sync {
    /// Receives each event.
    fn observe_event(&self, _event: &ServerEvent) {}

    /// Receives the status at start-up, after each commit, and at the middle of each round.
    fn observe_status(&self, _status: &ServerStatus) {}

    /// Sees the ledger's state and the stored rows, before each status.
    #[cfg(feature = "lab")]
    fn observe_ledger(&self, _ledger: &crate::lab::LedgerProbe) {}

    /// Sees each request of a client.
    #[cfg(feature = "lab")]
    fn observe_request(&self, _client: ClientId, _request: &Request) {}

    /// Sees each response to a client.
    #[cfg(feature = "lab")]
    fn observe_response(&self, _client: ClientId, _response: &Response) {}

    /// Sees this server's secret share of each cell before the shuffle, with the epoch that fixes its lanes.
    #[cfg(feature = "lab")]
    fn observe_cell_share(&self, _epoch: &Epoch, _id: SubmissionId, _share: &[Fp]) {}

    /// Sees this server's secret share of each fetch.
    #[cfg(feature = "lab")]
    fn observe_fetch_share(&self, _id: SubmissionId, _share: &FetchShare) {}

    /// Sees this server's secret share of each cell and fetch that it is about to deal. Fault injection overwrites it.
    #[cfg(feature = "lab")]
    fn intercept_input_share(&self, _share: &mut [Fp]) {}

    /// Sees whether the mailboxes of an attempt have partitions. A test overwrites it, since only large networks have any.
    #[cfg(feature = "lab")]
    fn intercept_partition_use(&self, _has_partitions: &mut bool) {}

    /// Sees this server's padded share of the polled cells of each fetch, with the arguments of its pad. Fault injection
    /// overwrites it.
    #[cfg(feature = "lab")]
    fn intercept_poll_share(&self, _key: &LinkKey, _context: &FetchContext, _format: PollFormat, _share: &mut [Fp]) {}

    /// Sees each payload for another server before it is sent, with the name of its protocol step.
    /// Fault injection overwrites it.
    #[cfg(feature = "lab")]
    fn intercept_payload(&self, _to: ServerId, _step: &str, _payload: &mut Vec<u8>) {}

    /// Like [`Self::intercept_payload`], for the steps `consensus` and `repair`, whose frames several receivers share.
    #[cfg(feature = "lab")]
    fn intercept_frame(&self, _to: ServerId, _step: &str, frame: Bytes) -> Bytes {
        frame
    }

    /// Like [`Self::intercept_payload`], for each encoded response to an initiator. `step` is one of [`INBOUND_STEPS`](crate::INBOUND_STEPS).
    #[cfg(feature = "lab")]
    fn intercept_response(&self, _step: &str, _payload: &mut Vec<u8>) {}

    /// Sees the submissions of a shuffle, in the order of their slots.
    #[cfg(feature = "lab")]
    fn observe_inputs(&self, _submissions: &[SubmissionId]) {}

    /// Sees this server's shares of the rows of a commit.
    #[cfg(feature = "lab")]
    fn observe_rows(&self, _code: Code, _first_row: u64, _lines: qpost_protocol::table::CommitLines, _shares: &[Fp]) {}

    /// Returns the time that fault injection adds to the scan of `tier`. Tier 0 has the short windows.
    #[cfg(feature = "lab")]
    fn get_scan_delay(&self, _tier: u32) -> Option<std::time::Duration> {
        None
    }

    /// Returns the time that fault injection adds to a scan for each of its fetches.
    #[cfg(feature = "lab")]
    fn get_fetch_scan_delay(&self) -> Option<std::time::Duration> {
        None
    }

    /// Returns the hooks of the joint computation.
    #[cfg(feature = "lab")]
    fn get_session_interceptor(&self) -> &dyn qpost_mpc::lab::Interceptor {
        &()
    }
}

/// Ignores all reports.
impl Observer for () {}
