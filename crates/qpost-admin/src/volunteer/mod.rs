//! A volunteer's server directory: initialization, running the server, and its status.

mod config;
mod diagnosis;
mod findings;
mod metrics;
mod status_file;
mod supervisor;
mod traffic_limit;
mod traffic_log;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use qpost_protocol::ServerId;
use qpost_protocol::admission::{Genesis, Invitation, MAX_NAME_BYTES, ServerAdmission};
use qpost_protocol::delegation::SlotInvitation;
use qpost_protocol::keys::Signed;
use qpost_runtime::Environment;
use qpost_server::{IDENTITY_FILE, Observer, ServerError, ServerOptions, ServerStatus};
use tokio::net::TcpListener;
use tokio::sync::watch;

pub use self::config::{CONFIG_FILE, LogFormat, ServerConfig};
pub use self::diagnosis::{ServerDiagnosis, diagnose_server};
pub use self::findings::Finding;
pub(crate) use self::findings::get_clock_tolerance_millis;
pub(crate) use self::status_file::StatusFile;
pub use self::supervisor::run_metered_server;
pub use self::traffic_limit::{TrafficBudget, TrafficLimit, TrafficMode};
use crate::OperatorGrant;
use crate::error::{AdminError, IoContext};
use crate::files::{lock_directory, open_environment};
use crate::token::{check_invitation_expiry, encode_token};

/// The file in a server's directory that holds the admission token for the organizer.
pub const ADMISSION_FILE: &str = "admission.txt";

/// Generates a server's keys in `directory`, and writes [`CONFIG_FILE`] and [`ADMISSION_FILE`].
/// `address` is the `host:port` at which others reach the server.
pub fn init_server_directory(
    directory: &Path,
    invitation: &Invitation<ServerId>,
    address: &str,
) -> Result<ServerAdmission, AdminError> {
    check_invitation_expiry(invitation)?;
    write_admission(directory, address, |environment| qpost_server::init_server(environment, invitation, address))
}

/// Does the same as [`init_server_directory`] for an operator's slot.
pub fn init_slot_directory(
    directory: &Path,
    slot: &SlotInvitation,
    address: &str,
) -> Result<ServerAdmission, AdminError> {
    write_admission(directory, address, |environment| qpost_server::init_slot_server(environment, slot, address))
}

/// Gives the stopped server in `directory`, which has a slot of `grant`, a new address.
pub fn change_server_address(
    directory: &Path,
    grant: &OperatorGrant,
    address: &str,
) -> Result<ServerAdmission, AdminError> {
    let id = qpost_server::read_admission(&open_server_directory(directory)?)?.get_id();
    let slot = grant.select_slot(Some(id))?;
    write_admission(directory, address, |environment| qpost_server::change_address(environment, &slot, address))
}

fn write_admission(
    directory: &Path,
    address: &str,
    admit_server: impl FnOnce(&Environment) -> Result<ServerAdmission, ServerError>,
) -> Result<ServerAdmission, AdminError> {
    check_address(address)?;
    let environment = open_environment(directory)?;
    let _lock = lock_directory(directory)?;
    let admission = admit_server(&environment)?;
    let write_text = |name: &str, text: &str| {
        environment.disk.replace_file(name, text.as_bytes()).with_path("write", &directory.join(name))
    };
    write_text(ADMISSION_FILE, &format!("{}\n", encode_token(&admission)))?;
    if !directory.join(CONFIG_FILE).exists() {
        write_text(CONFIG_FILE, config::CONFIG_TEMPLATE)?;
    }
    Ok(admission)
}

/// Installs the genesis in the directory of a founding server.
pub fn install_server_genesis(directory: &Path, genesis: &Signed<Genesis>) -> Result<(), AdminError> {
    let environment = open_server_directory(directory)?;
    let _lock = lock_directory(directory)?;
    Ok(qpost_server::install_genesis(&environment, genesis)?)
}

/// Runs the server in `directory` until `shutdown` completes. It locks the directory, keeps the
/// status file current, and serves metrics if `config` has an address for them.
pub async fn run_server_directory(
    directory: &Path,
    config: ServerConfig,
    shutdown: impl Future<Output = ()> + Send,
) -> Result<(), AdminError> {
    let environment = open_server_directory(directory)?;
    let _lock = lock_directory(directory)?;
    let (bootstrap, traffic_limit) = (config.parse_bootstrap()?, config.get_traffic_limit());

    let (sender, receiver) = watch::channel(None);
    if let Some(address) = config.metrics_address {
        let listener =
            TcpListener::bind(address).await.with_operation(format!("listen on metrics_address {address}"))?;
        tokio::spawn(metrics::serve_metrics(listener, receiver.clone()));
    }
    StatusFile::reset_files(directory, traffic_limit)?;
    tokio::spawn(status_file::write_updates(directory.to_owned(), environment.clock.clone(), receiver.clone()));

    let observer = Arc::new(StatusObserver(sender));
    let options = ServerOptions {
        listen_address: config.listen_address,
        upload_mbit_per_second: config.upload_mbit_per_second,
        download_mbit_per_second: config.download_mbit_per_second,
        bootstrap,
        observer,
        ..Default::default()
    };
    let get_round_duration = || receiver.borrow().as_ref().map(|status| Duration::from_millis(status.round_millis));
    Ok(run_metered_server(environment, options, traffic_limit, get_round_duration, shutdown).await?)
}

/// Passes the latest status to the tasks that publish it, so that the server never waits for them.
struct StatusObserver(watch::Sender<Option<ServerStatus>>);

impl Observer for StatusObserver {
    fn observe_status(&self, status: &ServerStatus) {
        self.0.send_replace(Some(status.clone()));
    }
}

fn open_server_directory(directory: &Path) -> Result<Environment, AdminError> {
    let path = directory.join(IDENTITY_FILE);
    if !path.try_exists().with_path("read", &path)? {
        let path = path.display();
        return Err(AdminError::InvalidState(format!(
            "{path} does not exist: check --dir, restore that file, or run `qpost server init` in a new directory"
        )));
    }
    open_environment(directory)
}

/// The address is signed into the admission, and only an operator grant can correct it later.
fn check_address(address: &str) -> Result<(), AdminError> {
    let is_host_name = |host: &str| {
        !host.is_empty() && host.chars().all(|character| character.is_ascii_alphanumeric() || "-._".contains(character))
    };
    let is_valid = match address.parse::<std::net::SocketAddr>() {
        Ok(socket_address) => !socket_address.ip().is_unspecified() && socket_address.port() != 0,
        Err(_) => address
            .split_once(':')
            .is_some_and(|(host, port)| is_host_name(host) && port.parse::<std::num::NonZeroU16>().is_ok()),
    };
    if is_valid && address.len() <= MAX_NAME_BYTES {
        return Ok(());
    }
    Err(AdminError::InvalidInput(format!("address {address:?} is not a HOST:PORT that other servers can connect to")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_must_name_a_host_and_a_port() {
        for address in ["example.org:7400", "127.0.0.1:1", "[::1]:7400"] {
            assert!(check_address(address).is_ok(), "{address}");
        }
        for address in ["example.org", ":7400", "0.0.0.0:7400", "host:0", "host:65536", "http://host:80", "::1:7400"] {
            assert!(check_address(address).is_err(), "{address}");
        }
    }
}
