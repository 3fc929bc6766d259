//! A bridge for browsers, and the membership from which its destinations follow.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use qpost_bridge::server::{BridgeOptions, PublicSockets, serve_clients};
use qpost_runtime::{Environment, Listener};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::error::{AdminError, IoContext};
use crate::monitor::{Monitor, MonitorCredential};

/// The time between two queries of the membership. A server becomes a member before it holds a key that clients need.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// The same until the first query has succeeded.
const STARTUP_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The time for which a former destination stays allowed, because clients can still have the previous epoch.
const GRACE_PERIOD: Duration = Duration::from_secs(3600);

/// The settings of `qpost bridge`.
pub struct BridgeSettings {
    /// The `host:port` on which it accepts WebSockets.
    pub listen_address: String,
    /// The file that keeps the membership between runs.
    pub members_path: Option<PathBuf>,
    /// Whether it may connect to loopback, private and other special addresses.
    pub allows_private_addresses: bool,
    /// See [`BridgeOptions::max_client_count`].
    pub max_client_count: usize,
    /// See [`BridgeOptions::max_source_client_count`].
    pub max_source_client_count: usize,
}

/// A bridge that listens, and serves no client yet.
pub struct Bridge {
    listener: Box<dyn Listener>,
    monitor: Monitor,
    options: BridgeOptions,
    destinations: watch::Sender<BTreeSet<String>>,
}

impl Bridge {
    /// Starts listening. Its queries of the membership obey the same rule for private addresses as its clients.
    pub async fn start_listening(
        mut environment: Environment,
        credential: MonitorCredential,
        settings: BridgeSettings,
    ) -> Result<Self, AdminError> {
        let listener = environment.sockets.listen(&settings.listen_address).await.with_operation("start the bridge")?;
        if !settings.allows_private_addresses {
            environment.sockets = Arc::new(PublicSockets(environment.sockets));
        }
        let (destinations, receiver) = watch::channel(BTreeSet::new());
        let options = BridgeOptions {
            sockets: environment.sockets.clone(),
            destinations: receiver,
            max_client_count: settings.max_client_count,
            max_source_client_count: settings.max_source_client_count,
        };
        Ok(Self {
            listener,
            monitor: Monitor::open(environment, credential, settings.members_path)?,
            options,
            destinations,
        })
    }

    /// Returns the `host:port` on which it listens.
    pub fn get_address(&self) -> Result<String, AdminError> {
        self.listener.get_address().with_operation("read the bridge's address")
    }

    /// Serves clients, and passes each change of its state to `report_state`. No report concerns a client.
    pub async fn serve_clients(self, mut report_state: impl FnMut(&str)) -> Infallible {
        let Self { listener, mut monitor, options, destinations } = self;
        let follow_membership = async {
            let (mut listing_times, mut latest_state) = (BTreeMap::new(), String::new());
            let mut delay = STARTUP_RETRY_DELAY;
            loop {
                let result = monitor.query_health().await;
                listing_times.extend(monitor.list_addresses().into_iter().map(|address| (address, Instant::now())));
                listing_times.retain(|_, time| time.elapsed() < GRACE_PERIOD);
                destinations.send_replace(listing_times.keys().cloned().collect());
                let state = match result {
                    Ok(health) if health.report_count > 0 => {
                        delay = REFRESH_INTERVAL;
                        format!("Relaying to {} addresses.", listing_times.len())
                    }
                    Ok(_) => {
                        "No server answers. Check the credential's expiry, and this machine's connection.".to_owned()
                    }
                    Err(error) => format!("The membership is not current: {error}"),
                };
                if state != latest_state {
                    report_state(&state);
                    latest_state = state;
                }
                tokio::time::sleep(delay).await;
            }
        };
        tokio::select! {
            biased;
            never = follow_membership => never,
            never = serve_clients(listener, options) => never,
        }
    }
}
