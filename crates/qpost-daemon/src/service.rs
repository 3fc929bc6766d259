//! What a running client does besides its rounds, in a daemon and in a browser.

use std::sync::Arc;
use std::time::Duration;

use qpost_client::{Client, ClientError, Identity, enable_mirrors, enable_reserve, remove_empty_mirrors};
use qpost_runtime::Environment;

use crate::error::Result;
use crate::lock::DeviceLock;

const DEADLINE_INTERVAL: Duration = Duration::from_secs(1);

/// Opens the client with a mirror of its store, and with space reserved for a full disk. Blocks.
pub fn open_client(environment: Environment, identity: Arc<Identity>) -> Result<Client, ClientError> {
    let disk = environment.disk.clone();
    let result = enable_mirrors(&*disk).and_then(|()| enable_reserve(&*disk)).map_err(ClientError::from);
    result
        .and_then(|()| Client::open_unlocked(environment, identity, Arc::new(())))
        .inspect_err(|_| _ = remove_empty_mirrors(&*disk))
}

/// Locks the client after its idle time, and erases the messages whose timer has ended. It never returns.
pub async fn apply_deadlines(client: &Client, lock: &Arc<DeviceLock>) -> Result<()> {
    let mut has_failed = false;
    loop {
        // A lock writes to the disk, which must not delay the rounds.
        let lock = lock.clone();
        client.get_environment().run_blocking(move || lock.get_status()).await;
        let result = client.erase_expired_messages().await;
        if let (Err(error), false) = (&result, has_failed) {
            tracing::warn!("cannot erase the messages that have expired yet: {error}");
        }
        has_failed = result.is_err();
        tokio::time::sleep(DEADLINE_INTERVAL).await;
    }
}
