//! The organizer's choices for the signed parameters.

use std::time::Duration;

use qpost_protocol::parameters::{MIN_SERVERS, Parameters};

use crate::error::AdminError;

const ROUND_DURATIONS: std::ops::RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(3600);
const MAX_SERVERS: usize = 1 << 16;
const MAX_CLIENT_CAPACITY: usize = 1 << 24;
const MIN_EPOCH_ROUNDS: u64 = 3;

/// Returns the default number of mailboxes for `client_count` clients: a quarter more, and at least
/// 16 more. The capacity is fixed at founding, and a revoked client's mailbox is never reused.
pub fn compute_default_capacity(client_count: usize) -> usize {
    client_count.saturating_add((client_count / 4).max(16))
}

/// Returns the default parameters after checking that each argument is in range.
pub(crate) fn derive_parameters(
    server_count: usize,
    client_capacity: usize,
    round_duration: Duration,
    start_unix_millis: u64,
) -> Result<Parameters, AdminError> {
    let message = if !(MIN_SERVERS..=MAX_SERVERS).contains(&server_count) {
        format!("a network needs {MIN_SERVERS} to {MAX_SERVERS} servers, but got {server_count}")
    } else if !(1..=MAX_CLIENT_CAPACITY).contains(&client_capacity) {
        format!("the client capacity must be 1 to {MAX_CLIENT_CAPACITY}, but is {client_capacity}")
    } else if !ROUND_DURATIONS.contains(&round_duration) {
        format!("the round length must be in {ROUND_DURATIONS:?}, but is {round_duration:?}")
    } else {
        return Ok(Parameters::derive_defaults(server_count, client_capacity, round_duration, start_unix_millis));
    };
    Err(AdminError::InvalidInput(message))
}

/// New values for the parameters that may change in a running network. `None` keeps a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ParameterChanges {
    /// The lower bound of the privacy threshold.
    pub min_threshold: Option<usize>,
    /// The longest lifetime of an epoch.
    pub epoch_rounds: Option<u64>,
    /// The number of rounds for which the dropbox keeps a row.
    pub retention_rounds: Option<u64>,
    /// The dropbox size per server at which the network refuses submissions.
    pub storage_budget_bytes: Option<u64>,
}

impl ParameterChanges {
    /// Applies the changes, and refuses values with which `server_count` servers cannot run a round.
    pub(super) fn apply_changes(&self, parameters: &mut Parameters, server_count: usize) -> Result<(), AdminError> {
        parameters.min_threshold = self.min_threshold.unwrap_or(parameters.min_threshold);
        parameters.threshold_serial = self.min_threshold.map_or(parameters.threshold_serial, |_| parameters.serial);
        parameters.epoch_rounds = self.epoch_rounds.unwrap_or(parameters.epoch_rounds);
        parameters.retention_rounds = self.retention_rounds.unwrap_or(parameters.retention_rounds);
        parameters.storage_budget_bytes = self.storage_budget_bytes.unwrap_or(parameters.storage_budget_bytes);

        // A checked product needs 3t + 1 servers.
        let max_threshold = server_count.saturating_sub(1) / 3;
        let message = if let Some(value) = self.min_threshold.filter(|value| !(1..=max_threshold).contains(value)) {
            format!("min_threshold must be 1 to {max_threshold} for {server_count} confirmed servers, but is {value}")
        } else if parameters.epoch_rounds < MIN_EPOCH_ROUNDS {
            format!("epoch_rounds must be at least {MIN_EPOCH_ROUNDS}, but is {}", parameters.epoch_rounds)
        } else if parameters.retention_rounds == 0 || parameters.storage_budget_bytes == 0 {
            "retention_rounds and storage_budget_bytes must be positive".to_owned()
        } else {
            return Ok(());
        };
        Err(AdminError::InvalidInput(message))
    }
}

/// The organizer's choices at founding.
#[derive(Clone, Debug)]
pub struct FoundingOptions {
    /// The length of a round.
    pub round_duration: Duration,
    /// The Unix time at which round 0 starts.
    pub start_unix_millis: u64,
    /// The number of mailboxes.
    pub client_capacity: usize,
    /// The dropbox rows that the founding servers already store.
    pub row_count: u64,
    /// Overrides of the default parameters.
    pub changes: ParameterChanges,
}
