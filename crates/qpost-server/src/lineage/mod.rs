//! This server's part in restarts: its fence, its duties as a founder, and its passage to a higher lineage.
//!
//! One run of the server's tasks has one lineage, and its mesh connects only servers of that lineage. So no task, message or
//! cache outlives a change of the lineage.

mod fence;
mod founder;
mod keys;
mod pause;
mod rows;
mod served_round;

use std::convert::Infallible;

pub use self::fence::Fence;
pub use self::founder::{Founder, run_installation};
pub use self::keys::{ensure_founder_key, erase_founder_keys, find_founder_seed};
pub use self::pause::{Pause, run_pausable_engine};
pub use self::rows::remove_replaced_rows;
pub use self::served_round::{read_served_round, run_served_round_recorder};
use crate::ServerError;
use crate::context::Context;
use crate::ledger::LedgerView;
use crate::membership::BASE_SNAPSHOT_FILE;

/// Stores the verified `view` of a higher lineage, and ends this run of the tasks. Its height must exceed that of the ledger,
/// whose stored blocks and votes the next run then ignores.
pub async fn install_lineage(context: &Context, view: LedgerView) -> Result<Infallible, ServerError> {
    let (disk, lineage) = (context.environment.disk.clone(), view.state.get_lineage());
    context.environment.run_blocking(move || disk.replace_file(BASE_SNAPSHOT_FILE, &view.encode_snapshot())).await?;
    Err(ServerError::LineageChanged(lineage))
}
