//! The commands that write and read messages.

mod erasure;
mod file;
mod group;
mod inbox;
mod outbox;
mod send;
#[cfg_attr(windows, path = "windows/terminal_input.rs")]
mod terminal_input;
#[cfg_attr(windows, path = "windows/unused_input.rs")]
mod unused_input;

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use qpost_client::escape_line;
use qpost_daemon::LocalClient;

pub use erasure::{DeleteArgs, DisappearArgs, run_delete, run_disappear};
pub use file::{FileCommand, run_file};
pub use group::{GroupCommand, run_group};
pub use inbox::{InboxArgs, SearchArgs, format_time, run_inbox, run_search};
pub use outbox::{
    CancelArgs, OutboxArgs, ReleaseArgs, describe_cancellation, describe_queue, run_cancel, run_outbox, run_release,
};
pub use send::{AnnounceArgs, ForwardArgs, SendArgs, run_announce, run_forward, run_send};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `describe_pending` until it returns `None`. Otherwise it describes what is still awaited.
fn wait_until(
    client: &LocalClient,
    timeout: Option<Duration>,
    mut describe_pending: impl FnMut() -> Result<Option<String>>,
) -> Result<()> {
    let start = Instant::now();
    while let Some(description) = describe_pending()? {
        if let Some(timeout) = timeout.filter(|&timeout| start.elapsed() >= timeout) {
            let problem = client
                .get_status()?
                .network
                .map_or(Some("the daemon is not running".to_owned()), |network| network.problem);
            let cause = problem.map(|problem| format!(" ({})", escape_line(&problem))).unwrap_or_default();
            bail!("timeout after {timeout:?}: {description}{cause}");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
