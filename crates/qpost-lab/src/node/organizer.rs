//! The organizer's online machine.

use std::convert::Infallible;
use std::time::Duration;

use qpost_admin::{OrderFile, submit_order};
use qpost_runtime::Environment;

const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A later order supersedes an unconfirmed one, which can then never be confirmed.
const MAX_ATTEMPTS: usize = 30;

/// Submits `order` until it is confirmed, since an injected fault may fail an attempt.
pub(crate) async fn submit_with_retries(environment: Environment, order: OrderFile) -> Result<(), Infallible> {
    for _ in 0..MAX_ATTEMPTS {
        let Err(error) = submit_order(&environment, &order).await else { break };
        tracing::warn!(%error, "the order is not confirmed");
        tokio::time::sleep(RETRY_DELAY).await;
    }
    Ok(())
}
