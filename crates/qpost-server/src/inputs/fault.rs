//! The reasons for which a server refuses a leader's manifest.

use std::ops::Range;

use qpost_protocol::{Round, ServerId, SubmissionId};

/// A fault of a manifest. It names only public values.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ManifestFault {
    #[error("its {byte_count} bytes are malformed")]
    Malformed { byte_count: usize },
    #[error("it names {member_count} members, and needs {quorum} including its leader")]
    TooFewMembers { member_count: usize, quorum: usize },
    #[error("it names ledger height {height}, whose state this server at height {own_height} does not have")]
    UnknownHeight { height: u64, own_height: u64 },
    #[error("it names ledger height {height}, which has another threshold or stage than height {own_height}")]
    IncompatibleHeight { height: u64, own_height: u64 },
    #[error("it names server {0}, which is outside the membership")]
    NotMember(ServerId),
    #[error("it names epoch {0}, which is not open")]
    ClosedEpoch(u64),
    #[error("it has no selection for group {0}")]
    MissingGroup(u64),
    #[error("it names dealer {dealer}, which is not a participating key holder of epoch {epoch}")]
    InvalidDealer { dealer: ServerId, epoch: u64 },
    #[error("it names {dealer_count} dealers for epoch {epoch}, and {quorum} are needed")]
    TooFewDealers { epoch: u64, dealer_count: usize, quorum: usize },
    #[error("it names a submission that is not pending: client {}, round {}", .0.client, .0.round)]
    NotPending(SubmissionId),
    #[error("it names round {round} of epoch {epoch}, which is outside the attempt's window")]
    OutsideWindow { epoch: u64, round: Round },
    #[error("it names this server as holder of submissions of epoch {0} that were not forwarded to it")]
    NotForwarded(u64),
    #[error("it names this server among {dealer_count} dealers of sharings with other nonces")]
    WrongNonces { dealer_count: usize },
    #[error("it names this server among {dealer_count} dealers of fetches with other headers")]
    WrongHeaders { dealer_count: usize },
    #[error("it leaves out more than 10% of the inputs: {omitted_count} of {expected_count}")]
    OmittedInputs { omitted_count: usize, expected_count: usize },
    #[error("it leaves out {0} submissions that an earlier commit has passed over")]
    OmittedOverdueInputs(usize),
    #[error("{invented_count} of its inputs have too few holders, and {tolerated_count} are tolerated")]
    InventedInputs { invented_count: usize, tolerated_count: usize },
    #[error("its last round {0} is committed, in the future, or earlier than one of its submissions")]
    InvalidLastRound(Round),
    #[error("it names {lanes} product lanes, which may not replace the usual {usual_lanes}")]
    InvalidLanes { lanes: usize, usual_lanes: usize },
    #[error("it names {count} preparations, and a server keeps {max_count}")]
    TooManyPreparations { count: usize, max_count: usize },
    #[error("its rows {rows:?} leave out some of the stored rows {stored_rows:?}")]
    OmittedRows { rows: Range<u64>, stored_rows: Range<u64> },
    #[error("it names the rows {0:?} as lost, and enough servers have announced one of them")]
    HiddenRows(Range<u64>),
    #[error("its budget is {budget:?}, and the announced capacities allow {:?} to {:?}", limits[0], limits[1])]
    WrongBudget { budget: qpost_mpc::poll::Work, limits: [qpost_mpc::poll::Work; 2] },
    #[error("it names a dropbox code with {0} lanes, which is not stored")]
    UnknownCode(usize),
    #[error("it names a fetch of another round or of no client: client {}, round {}", .0.client, .0.round)]
    InvalidFetch(SubmissionId),
    #[error("it names no source of headers, and this server lacks the fetch of client {}", .0.client)]
    MissingHeaderSource(SubmissionId),
}
