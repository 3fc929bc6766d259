//! The organizer's choices for the signed parameters.

use std::time::Duration;

use qpost_protocol::code::Code;
use qpost_protocol::parameters::{
    MAX_CLIENT_CAPACITY, MIN_SERVERS, Parameters, get_max_client_capacity, get_threshold,
};

use crate::error::AdminError;

const ROUND_DURATIONS: std::ops::RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(3600);
const MAX_SERVERS: usize = 1 << 16;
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

/// New values for the parameters that may change in a running network. `None` keeps a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ParameterChanges {
    /// The lower bound of the privacy threshold.
    pub min_threshold: Option<usize>,
    /// The longest lifetime of an epoch.
    pub epoch_rounds: Option<u64>,
    /// The number of rounds for which the dropbox keeps a row.
    pub retention_rounds: Option<u64>,
    /// The dropbox size per server at which retention is shortened, to 7 days at the least.
    pub storage_budget_bytes: Option<u64>,
    /// The number of mailboxes, which can only rise. Without `storage_budget_bytes`, the budget rises to its default.
    pub client_capacity: Option<usize>,
}

impl ParameterChanges {
    /// Applies the changes, and refuses values with which `server_count` servers cannot run a round. More of the
    /// `invited_count` servers may have joined since the latest import, so their default threshold is allowed too.
    pub(super) fn apply_changes(
        &self,
        parameters: &mut Parameters,
        server_count: usize,
        invited_count: usize,
    ) -> Result<(), AdminError> {
        parameters.min_threshold = self.min_threshold.unwrap_or(parameters.min_threshold);
        parameters.threshold_serial = self.min_threshold.map_or(parameters.threshold_serial, |_| parameters.serial);
        parameters.epoch_rounds = self.epoch_rounds.unwrap_or(parameters.epoch_rounds);
        parameters.retention_rounds = self.retention_rounds.unwrap_or(parameters.retention_rounds);
        parameters.storage_budget_bytes = self.storage_budget_bytes.unwrap_or(parameters.storage_budget_bytes);
        let capacities =
            parameters.client_capacity..=get_max_client_capacity(server_count).max(parameters.client_capacity);
        parameters.client_capacity = self.client_capacity.unwrap_or(parameters.client_capacity);

        let code = Code::from_membership(server_count, get_threshold(server_count));
        if self.storage_budget_bytes.is_none() && parameters.client_capacity > *capacities.start() {
            parameters.storage_budget_bytes =
                parameters.storage_budget_bytes.max(parameters.derive_storage_budget(code));
        }
        let row_bytes = code.get_row_bytes();
        let min_budget_bytes = row_bytes.saturating_mul(parameters.get_min_retention_rounds());
        let is_storage_changed = self.retention_rounds.or(self.storage_budget_bytes).is_some();
        // A checked product needs 3t + 1 servers.
        let max_threshold = (server_count.saturating_sub(1) / 3).max(get_threshold(invited_count));
        let message = if let Some(value) = self.min_threshold.filter(|value| !(1..=max_threshold).contains(value)) {
            format!(
                "min_threshold must be 1 to {max_threshold} for {server_count} confirmed servers, but is {value}; if \
                 more have joined, run `qpost network import-members` first"
            )
        } else if parameters.epoch_rounds < MIN_EPOCH_ROUNDS {
            format!("epoch_rounds must be at least {MIN_EPOCH_ROUNDS}, but is {}", parameters.epoch_rounds)
        } else if self.epoch_rounds > Some(u32::MAX.into()) {
            format!("epoch_rounds must be at most {}, but is {}", u32::MAX, parameters.epoch_rounds)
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
        changes.apply_changes(&mut parameters, 10, 10).map(|()| parameters).map_err(|error| error.to_string())
    }

    #[test]
    fn storage_budget_must_hold_one_row_per_round_of_the_minimum_retention() {
        let create_changes = |budget| ParameterChanges { storage_budget_bytes: Some(budget), ..Default::default() };
        assert!(apply_to_defaults(create_changes(10_080 * 53_856)).is_ok());
        assert!(apply_to_defaults(create_changes(10_080 * 53_856 - 1)).unwrap_err().contains("at least 542868480"));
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
    fn default_storage_budget_follows_the_client_capacity() {
        let changes = ParameterChanges { client_capacity: Some(120), ..Default::default() };
        assert!(apply_to_defaults(changes).unwrap().storage_budget_bytes > 10 * 10_080 * 53_856);
        let changes = ParameterChanges { storage_budget_bytes: Some(1 << 30), ..changes };
        assert_eq!(apply_to_defaults(changes).unwrap().storage_budget_bytes, 1 << 30);
    }
}
