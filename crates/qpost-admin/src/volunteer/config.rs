//! A server's configuration file.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::Path;

use qpost_protocol::admission::Endpoint;
use serde::Deserialize;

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
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServerConfig {
    /// The address to listen on, instead of every interface and the admitted port.
    pub listen_address: Option<String>,
    /// The speed of the uplink.
    pub upload_mbit_per_second: Option<NonZeroU32>,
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

    pub(super) fn parse_bootstrap(&self) -> Result<Vec<Endpoint>, AdminError> {
        let endpoints = self.bootstrap.iter().map(|token| decode_token(token)).collect::<Result<_, _>>();
        endpoints.map_err(|cause| AdminError::InvalidInput(format!("{CONFIG_FILE}: bootstrap: {cause}")))
    }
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
    fn unknown_key_is_named_with_its_line() {
        assert!(parse_config("\nlisten = 1\n").unwrap_err().starts_with("line 2: unknown field `listen`"));
    }

    #[test]
    fn fuzz_configuration_causes_no_panic() {
        let seed = "listen_address = \"[::]:1\"\nupload_mbit_per_second = 5\nlog_format = \"json\"\nbootstrap = []\n";
        qpost_simulation::fuzz_parser(&[seed], 1000, |bytes| parse_config(&String::from_utf8_lossy(bytes)).is_ok());
    }

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn every_error_names_a_line(text in "(log_format|bootstrap|[=\"\\[\\]\n a\u{e9}]){0,20}") {
            prop_assert!(parse_config(&text).err().is_none_or(|error| error.starts_with("line ")));
        }
    }
}
