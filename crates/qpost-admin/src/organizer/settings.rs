//! The organizer's choices for the signed parameters.

use std::time::Duration;

use qpost_protocol::code::select_code_lanes;
use qpost_protocol::parameters::{MAX_CLIENT_CAPACITY, MIN_SERVERS, Parameters, get_threshold};

use crate::error::AdminError;

const ROUND_DURATIONS: std::ops::RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(3600);
const MAX_SERVERS: usize = 1 << 16;
const MAX_COLUMN_COUNT: usize = 1 << 16;
const MIN_EPOCH_ROUNDS: u64 = 3;

/// Returns the default number of mailboxes for `client_count` clients: a quarter more, and at least
/// 16 more. A revoked client's mailbox is never reused.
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

/// Raises Z to at least `min_column_count`.
pub(super) fn widen_dropbox(parameters: &mut Parameters, min_column_count: usize) -> Result<(), AdminError> {
    if !min_column_count.is_power_of_two() || min_column_count > MAX_COLUMN_COUNT {
        let message =
            format!("min_column_count must be a power of two up to {MAX_COLUMN_COUNT}, but is {min_column_count}");
        return Err(AdminError::InvalidInput(message));
    }
    parameters.column_count = parameters.column_count.max(min_column_count);
    Ok(())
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
    /// The number of mailboxes, which can only rise.
    pub client_capacity: Option<usize>,
}

impl ParameterChanges {
    /// Applies the changes, and refuses values with which `server_count` servers cannot run a round.
    pub(super) fn apply_changes(&self, parameters: &mut Parameters, server_count: usize) -> Result<(), AdminError> {
        parameters.min_threshold = self.min_threshold.unwrap_or(parameters.min_threshold);
        parameters.threshold_serial = self.min_threshold.map_or(parameters.threshold_serial, |_| parameters.serial);
        parameters.epoch_rounds = self.epoch_rounds.unwrap_or(parameters.epoch_rounds);
        parameters.retention_rounds = self.retention_rounds.unwrap_or(parameters.retention_rounds);
        parameters.storage_budget_bytes = self.storage_budget_bytes.unwrap_or(parameters.storage_budget_bytes);
        let capacities = parameters.client_capacity..=MAX_CLIENT_CAPACITY;
        parameters.client_capacity = self.client_capacity.unwrap_or(parameters.client_capacity);

        let code_lanes = select_code_lanes(server_count, get_threshold(server_count), parameters.column_count.max(1));
        let row_bytes = parameters.with_code_lanes(code_lanes).get_row_bytes();
        let min_budget_bytes = row_bytes.saturating_mul(parameters.retention_rounds);
        let is_storage_changed = self.retention_rounds.or(self.storage_budget_bytes).is_some();
        // A checked product needs 3t + 1 servers.
        let max_threshold = server_count.saturating_sub(1) / 3;
        let message = if let Some(value) = self.min_threshold.filter(|value| !(1..=max_threshold).contains(value)) {
            format!("min_threshold must be 1 to {max_threshold} for {server_count} confirmed servers, but is {value}")
        } else if parameters.epoch_rounds < MIN_EPOCH_ROUNDS {
            format!("epoch_rounds must be at least {MIN_EPOCH_ROUNDS}, but is {}", parameters.epoch_rounds)
        } else if parameters.retention_rounds == 0 || parameters.storage_budget_bytes == 0 {
            "retention_rounds and storage_budget_bytes must be positive".to_owned()
        } else if is_storage_changed && parameters.storage_budget_bytes < min_budget_bytes {
            format!(
                "every round adds a dropbox row of {row_bytes} bytes, so retention_rounds {} needs \
                 storage_budget_bytes of at least {min_budget_bytes}, but it is {}",
                parameters.retention_rounds, parameters.storage_budget_bytes
            )
        } else if !capacities.contains(&parameters.client_capacity) {
            format!(
                "client_capacity can only rise: it must be in {capacities:?}, but is {}",
                parameters.client_capacity
            )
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
    /// The lower bound of Z, a power of two. It leaves room for more clients, and for a higher k.
    pub min_column_count: usize,
    /// The dropbox rows that the founding servers already store.
    pub row_count: u64,
    /// Overrides of the default parameters.
    pub changes: ParameterChanges,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply_to_defaults(changes: ParameterChanges) -> Result<Parameters, String> {
        let mut parameters = derive_parameters(10, 30, Duration::from_secs(60), 0).unwrap();
        changes.apply_changes(&mut parameters, 10).map(|()| parameters).map_err(|error| error.to_string())
    }

    #[test]
    fn storage_budget_must_hold_one_row_per_retained_round() {
        let create_changes = |budget| ParameterChanges { storage_budget_bytes: Some(budget), ..Default::default() };
        assert!(apply_to_defaults(create_changes(43_200 * 71_936)).is_ok());
        assert!(apply_to_defaults(create_changes(43_200 * 71_936 - 1)).unwrap_err().contains("at least 3107635200"));
        assert!(
            apply_to_defaults(ParameterChanges { retention_rounds: Some(u64::MAX), ..Default::default() }).is_err()
        );
    }

    #[test]
    fn client_capacity_only_rises() {
        let create_changes = |capacity| ParameterChanges { client_capacity: Some(capacity), ..Default::default() };
        assert_eq!(apply_to_defaults(create_changes(500)).unwrap().client_capacity, 500);
        for capacity in [29, MAX_CLIENT_CAPACITY + 1] {
            assert!(apply_to_defaults(create_changes(capacity)).unwrap_err().contains("can only rise"));
        }
    }

    #[test]
    fn column_count_is_the_larger_of_the_default_and_a_valid_minimum() {
        let mut parameters = derive_parameters(10, 30, Duration::from_secs(60), 0).unwrap();
        for (min_column_count, expected) in [(1, Some(16)), (48, None), (1 << 17, None), (64, Some(64))] {
            assert_eq!(
                widen_dropbox(&mut parameters, min_column_count).ok().map(|()| parameters.column_count),
                expected
            );
        }
    }
}
