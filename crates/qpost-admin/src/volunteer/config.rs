//! A server's configuration file.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::Path;

use qpost_protocol::admission::Endpoint;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

use super::TrafficLimit;
use crate::error::AdminError;
use crate::files::read_optional_file;
use crate::token::decode_token;

/// The name of the configuration file in a server's directory.
pub const CONFIG_FILE: &str = "server.toml";
pub(super) const CONFIG_TEMPLATE: &str = include_str!("server.toml");

/// The format of log lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// A message followed by `key=value` fields.
    #[default]
    Text,
    /// One JSON object per line.
    Json,
}

/// The settings of [`CONFIG_FILE`].
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServerConfig {
    /// The address to listen on, instead of every interface and the admitted port.
    pub listen_address: Option<String>,
    /// The speed of the uplink.
    pub upload_mbit_per_second: Option<NonZeroU32>,
    /// The speed of the downlink, if it differs.
    pub download_mbit_per_second: Option<NonZeroU32>,
    /// The most gigabytes that the server sends and receives in a month.
    #[serde(deserialize_with = "deserialize_traffic_limit")]
    pub monthly_traffic_limit_gb: Option<f64>,
    /// The day on which that month begins, instead of the first.
    #[serde(deserialize_with = "deserialize_reset_day")]
    pub traffic_reset_day: Option<i8>,
    /// The address of the Prometheus endpoint, which is disabled by default.
    pub metrics_address: Option<SocketAddr>,
    /// The format of log lines.
    pub log_format: LogFormat,
    /// The endpoint tokens of further servers to catch up from.
    pub bootstrap: Vec<String>,
}

impl ServerConfig {
    /// Reads the configuration of the server in `directory`. A missing file gives the defaults.
    pub fn read_config(directory: &Path) -> Result<Self, AdminError> {
        let path = directory.join(CONFIG_FILE);
        parse_config(&read_optional_file(&path)?.unwrap_or_default())
            .map_err(|cause| AdminError::InvalidInput(format!("{}: {cause}", path.display())))
    }

    pub(super) fn get_traffic_limit(&self) -> Option<TrafficLimit> {
        let limit_bytes = (self.monthly_traffic_limit_gb? * 1e9).round() as u64;
        Some(TrafficLimit { limit_bytes, reset_day: self.traffic_reset_day.unwrap_or(1) })
    }

    pub(super) fn parse_bootstrap(&self) -> Result<Vec<Endpoint>, AdminError> {
        let endpoints = self.bootstrap.iter().map(|token| decode_token(token)).collect::<Result<_, _>>();
        endpoints.map_err(|cause| AdminError::InvalidInput(format!("{CONFIG_FILE}: bootstrap: {cause}")))
    }
}

fn deserialize_traffic_limit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<f64>, D::Error> {
    let gigabytes = f64::deserialize(deserializer).ok().filter(|gigabytes| (0.001..=1e9).contains(gigabytes));
    let message = "monthly_traffic_limit_gb must be a number of gigabytes from 0.001 to 1e9, such as 2000";
    gigabytes.map(Some).ok_or_else(|| D::Error::custom(message))
}

fn deserialize_reset_day<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<i8>, D::Error> {
    let day = i8::deserialize(deserializer).ok().filter(|day| (1..=31).contains(day));
    day.map(Some).ok_or_else(|| D::Error::custom("traffic_reset_day must be an integer from 1 to 31"))
}

fn parse_config(text: &str) -> Result<ServerConfig, String> {
    toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        format!("line {line}: {}", error.message())
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::test_support::create_proptest_config;

    #[test]
    fn template_gives_the_defaults_and_its_examples_parse() {
        assert_eq!(parse_config(CONFIG_TEMPLATE).unwrap(), ServerConfig::default());
        let lines = CONFIG_TEMPLATE.lines().filter(|line| !line.starts_with("# "));
        let examples: Vec<&str> = lines.map(|line| line.trim_start_matches('#')).collect();
        let config = parse_config(&examples.join("\r\n")).unwrap();
        assert!(config.listen_address.is_some() && config.metrics_address.is_some());
        assert_eq!(config.log_format, LogFormat::Json);
    }

    #[test]
    fn traffic_limit_is_a_positive_number_of_gigabytes() {
        for (text, limit_bytes, reset_day) in
            [("2_000", 2_000_000_000_000, 1), ("0.5\ntraffic_reset_day = 31", 500_000_000, 31)]
        {
            let config = parse_config(&format!("monthly_traffic_limit_gb = {text}")).unwrap();
            assert_eq!(config.get_traffic_limit(), Some(TrafficLimit { limit_bytes, reset_day }));
        }
        for name in ["monthly_traffic_limit_gb", "traffic_reset_day"] {
            for value in ["0", "-1", "nan", "inf", "4000000000", "\"2 TB\""] {
                let error = parse_config(&format!("\n{name} = {value}")).unwrap_err();
                assert!(error.starts_with(&format!("line 2: {name} must be")), "{error}");
            }
        }
    }

    #[test]
    fn unknown_key_is_named_with_its_line() {
        assert!(parse_config("\nlisten = 1\n").unwrap_err().starts_with("line 2: unknown field `listen`"));
    }

    #[test]
    fn fuzz_configuration_causes_no_panic() {
        let seed = "listen_address = \"[::]:1\"\nupload_mbit_per_second = 5\nlog_format = \"json\"\nbootstrap = []\n";
        let limit_seed = "monthly_traffic_limit_gb = 1.5\ntraffic_reset_day = 9\n";
        qpost_simulation::fuzz_parser(&[seed, limit_seed], 1000, |bytes| {
            parse_config(&String::from_utf8_lossy(bytes)).is_ok()
        });
    }

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn every_error_names_a_line(text in "(log_format|bootstrap|[=\"\\[\\]\n a\u{e9}]){0,20}") {
            prop_assert!(parse_config(&text).err().is_none_or(|error| error.starts_with("line ")));
        }
    }
}
