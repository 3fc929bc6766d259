//! The size, ports and clock of a local network.

use std::path::Path;
use std::time::Duration;

use qpost_protocol::Round;
use qpost_protocol::parameters::MIN_SERVERS;
use qpost_runtime::Clock;
use serde::{Deserialize, Serialize};

use super::ports::{check_ports, find_free_ports};
use crate::error::AdminError;
use crate::files::{OutputFile, read_optional_file};
use crate::provision::{ProvisionOptions, StartTime, check_options};

const SETTINGS_FILE: &str = "localnet.json";
const FORMAT_VERSION: u8 = 1;
const DEFAULT_CLIENT_COUNT: usize = 2;
const DEFAULT_ROUND_DURATION: Duration = Duration::from_secs(5);
/// The time before round 0 that each process adds, for starting and connecting.
const START_DELAY_PER_PROCESS: Duration = Duration::from_millis(10);

/// What the user asks of a local network. `None` is the existing value, or else the default.
#[derive(Clone, Copy, Debug, Default)]
pub struct LocalnetOptions {
    /// The number of servers, by default 10.
    pub server_count: Option<usize>,
    /// The number of clients, by default 2.
    pub client_count: Option<usize>,
    /// The length of a round, by default 5 s.
    pub round_duration: Option<Duration>,
    /// The port of server 0, by default the start of a free range.
    pub base_port: Option<u16>,
}

/// The content of the settings file, which is written once provisioning has succeeded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Settings {
    version: u8,
    pub server_count: usize,
    pub client_count: usize,
    pub base_port: u16,
    round_millis: u64,
    pub start_unix_millis: u64,
}

impl Settings {
    /// Applies the defaults, and checks the sizes and the ports.
    pub fn from_options(options: &LocalnetOptions) -> Result<Self, AdminError> {
        let server_count = options.server_count.unwrap_or(MIN_SERVERS);
        let client_count = options.client_count.unwrap_or(DEFAULT_CLIENT_COUNT);
        let round_duration = options.round_duration.unwrap_or(DEFAULT_ROUND_DURATION);
        check_options(server_count, client_count, &ProvisionOptions::new(round_duration))?;
        let base_port = options.base_port.map_or_else(|| find_free_ports(server_count), Ok)?;
        check_ports(base_port, server_count)?;
        let round_millis = round_duration.as_millis() as u64;
        Ok(Self { version: FORMAT_VERSION, server_count, client_count, base_port, round_millis, start_unix_millis: 0 })
    }

    pub fn read_file(root: &Path) -> Result<Option<Self>, AdminError> {
        let path = root.join(SETTINGS_FILE);
        let settings = read_optional_file(&path)?.map(|text| parse_settings(&text)).transpose();
        settings.map_err(|cause| AdminError::InvalidState(format!("cannot read {}: {cause}", path.display())))
    }

    pub fn write_file(&self, root: &Path) -> Result<(), AdminError> {
        OutputFile::create(&root.join(SETTINGS_FILE))?.commit_content(&format!("{:#}\n", serde_json::json!(self)))
    }

    /// Returns an error if one of `options` differs from the existing network.
    pub fn check_options(&self, options: &LocalnetOptions) -> Result<(), AdminError> {
        let comparisons = [
            ("server count", options.server_count.map(|count| count as u128), self.server_count as u128),
            ("client count", options.client_count.map(|count| count as u128), self.client_count as u128),
            (
                "round length in ms",
                options.round_duration.map(|duration| duration.as_millis()),
                self.round_millis.into(),
            ),
            ("base port", options.base_port.map(u128::from), self.base_port.into()),
        ];
        for (name, requested, existing) in comparisons {
            if let Some(requested) = requested.filter(|&requested| requested != existing) {
                return Err(AdminError::InvalidInput(format!(
                    "the existing network's {name} is {existing}, not {requested}: omit the option, or use a new directory"
                )));
            }
        }
        Ok(())
    }

    pub fn get_provision_options(&self) -> ProvisionOptions {
        let delay = START_DELAY_PER_PROCESS * (self.server_count + self.client_count) as u32;
        ProvisionOptions { start: StartTime::After(delay), ..ProvisionOptions::new(self.get_round_duration()) }
    }

    pub fn format_address(&self, server_index: usize) -> String {
        format!("127.0.0.1:{}", usize::from(self.base_port) + server_index)
    }

    pub fn get_round_duration(&self) -> Duration {
        Duration::from_millis(self.round_millis)
    }

    pub fn get_current_round(&self) -> Round {
        Clock::from_system().get_unix_millis().saturating_sub(self.start_unix_millis) / self.round_millis
    }

    pub fn get_round_start(&self, round: Round) -> u64 {
        self.start_unix_millis.saturating_add(round.saturating_mul(self.round_millis))
    }
}

fn parse_settings(text: &str) -> Result<Settings, String> {
    let settings: Settings = serde_json::from_str(text).map_err(|error| error.to_string())?;
    if settings.version != FORMAT_VERSION {
        return Err(format!("format version is {}, but this release reads version {FORMAT_VERSION}", settings.version));
    }
    let options = ProvisionOptions::new(settings.get_round_duration());
    check_options(settings.server_count, settings.client_count, &options).map_err(|error| error.to_string())?;
    Ok(settings)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::test_support::create_proptest_config;

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn only_usable_settings_parse(version in 0..3u8, server_count in 0..20usize, round_millis in 0..200u64) {
            let settings = Settings { version, server_count, client_count: 1, base_port: 1, round_millis, start_unix_millis: 0 };
            let is_valid = version == FORMAT_VERSION && server_count >= MIN_SERVERS && round_millis >= 100;
            prop_assert_eq!(parse_settings(&serde_json::to_string(&settings).unwrap()).is_ok(), is_valid);
        }
    }
}
