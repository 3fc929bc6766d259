//! Applies each commit of the ledger to this server's stores.

use std::convert::Infallible;
use std::sync::Arc;

use qpost_dropbox::RepairView;
use qpost_mpc::MailboxShares;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::mailbox::PartitionId;
use qpost_protocol::table::TableExtent;
use qpost_protocol::{Digest, Round};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Publisher;
use super::reencoding::settle_codes;
use super::rows::wait_for_rows;
use crate::entry::release_epochs;
use crate::ledger::{Confirmations, LedgerState, Partitions};
use crate::pipelines::ResultStore;
use crate::transport::TrafficSample;
use crate::{ServerError, ServerEvent};

/// The most step timeouts for which repair waits for the rows of a commit.
const MAX_EXCHANGE_TIMEOUTS: usize = 4;
/// The part of its rate above which a link may have those rows in its queue.
const BUSY_UTILIZATION: f64 = 0.5;

/// This server's shares of all mailboxes after a commit.
pub struct CommittedMailboxes {
    pub round: Round,
    /// The dropbox's row count, which identifies the commit.
    pub version: u64,
    /// The first row whose cells the mailboxes hold.
    pub first_row: u64,
    pub first_retained_row: u64,
    pub confirmations: Confirmations,
    pub directory_length: u32,
    pub revoked_count: u32,
    pub lineage: Lineage,
    pub table: TableExtent,
    /// The total.
    pub shares: MailboxShares,
    partitions: Partitions,
    results: Arc<ResultStore>,
}

impl CommittedMailboxes {
    /// Reads this server's shares of the partition with `index`, unless it is zero or a later commit has changed it.
    pub async fn load_partition(&self, index: u8) -> Option<(PartitionId, MailboxShares)> {
        let partition = self.partitions.get(usize::from(index))?.as_ref()?;
        Some((partition.id, self.results.load_partition(partition).await?))
    }
}

fn report_commit(publisher: &Publisher, state: &LedgerState) {
    let Some(committed) = &state.committed else { return };
    let (round, attempt_count, live_count) = (committed.round, committed.attempt_count, committed.participants.len());
    let (row_count, millis_after_deadline) = (state.rows.end, publisher.context.get_millis_after_deadline(round));
    tracing::info!(round, attempt_count, live_count, row_count, millis_after_deadline, "round committed");
    publisher.context.observer.observe_event(&ServerEvent::RoundCommitted {
        round,
        unix_millis: publisher.context.environment.clock.get_unix_millis(),
        attempt_count,
        live_count,
        threshold: state.threshold,
        delivered: committed.delivered.clone(),
    });
    // A commit does not end the wait of a server whose join is delayed.
    if state.members.contains_key(&publisher.context.id) {
        publisher.context.progress.lock().waiting_reason = None;
    } else if let Some(refusal) = state.find_join_delay(&publisher.context.identity.admission) {
        let reason = format!("cannot join yet: {refusal}");
        publisher.context.progress.lock().waiting_reason.get_or_insert(reason);
    }
}

/// Removes the expired rows, and returns the latest commit's mailboxes if this server holds them.
async fn store_commit(publisher: &Publisher, state: &LedgerState) -> Result<Option<CommittedMailboxes>, ServerError> {
    let (dropbox, first_retained_row) = (publisher.dropbox.clone(), state.rows.start);
    publisher.context.environment.run_blocking(move || dropbox.remove_rows_before(first_retained_row)).await?;
    publisher.results.migrate_partitions(state).await?;
    let (Some(committed), Some(shares)) = (&state.committed, publisher.results.load_mailboxes(state).await) else {
        return Ok(None);
    };
    Ok(Some(CommittedMailboxes {
        round: committed.round,
        version: state.rows.end,
        first_row: state.restarts.mailbox_first_row,
        first_retained_row: state.commits.first_retained_row,
        confirmations: Confirmations::from_state(state),
        directory_length: state.commits.directory_length,
        revoked_count: state.commits.revoked_count,
        lineage: state.get_lineage(),
        table: state.lines.get_extent(state.commits.first_retained_row, state.restarts.mailbox_first_row),
        shares,
        partitions: state.list_partitions(),
        results: publisher.results.clone(),
    }))
}

/// Leaves the rows of the latest commit to their exchange for one step timeout, or for up to a round while the link is busy.
/// Their shares are then queued, and repair would send them a second time.
async fn wait_for_row_exchange(publisher: &Publisher, state: &LedgerState) {
    let (context, mut sample) = (&publisher.context, TrafficSample::new(&publisher.context));
    for _ in 0..MAX_EXCHANGE_TIMEOUTS {
        let has_rows = timeout(context.timeouts.step, wait_for_rows(publisher, state)).await.is_ok();
        if has_rows
            || !sample.has_exceeded_rate(&context.traffic, BUSY_UTILIZATION * context.link_bytes_per_second as f64)
        {
            return;
        }
    }
}

/// Tells repair of each new state.
pub async fn run_repair_updates(
    publisher: &Publisher,
    repair_view: watch::Sender<RepairView>,
    report_status: impl Fn(),
) -> Result<Infallible, ServerError> {
    loop {
        let view = publisher.context.get_view();
        wait_for_row_exchange(publisher, &view.state).await;
        if repair_view
            .send_if_modified(|current| std::mem::replace(current, view.state.build_repair_view()) != *current)
        {
            // The status at the commit counted the new rows as missing.
            report_status();
        }
        publisher.context.ledger.wait_for_block(view.state.height).await;
    }
}

/// Follows the ledger, and publishes the mailboxes for reading.
pub async fn run_settlement(
    publisher: &Publisher,
    mailboxes: watch::Sender<Option<Arc<CommittedMailboxes>>>,
    report_status: impl Fn(),
) -> Result<Infallible, ServerError> {
    let get_commit_digest = |state: &LedgerState| state.committed.as_ref().map(|committed| committed.digest);
    // A commit from before this process started was reported by an earlier one.
    let initial_digest = get_commit_digest(&publisher.context.get_view().state);
    let (mut reported_digest, mut stored_digest): (Option<Digest>, Option<Digest>) = (initial_digest, None);
    let mut row_count = publisher.received_row_count.subscribe();
    loop {
        let view = publisher.context.get_view();
        let (state, digest) = (&view.state, get_commit_digest(&view.state));
        if digest != reported_digest {
            reported_digest = digest;
            report_commit(publisher, state);
        }
        if digest != stored_digest {
            // A mailbox reply confirms deliveries, and a restart can void a commit until its rows exist.
            let committed = store_commit(publisher, state).await?.filter(|_| publisher.has_rows(state));
            if committed.is_some() {
                stored_digest = digest;
                publisher.context.progress.lock().rounds_served += u64::from(digest != initial_digest);
            }
            mailboxes.send_replace(committed.map(Arc::new));
            report_status();
        }
        publisher.entry.store.settle_submissions(state);
        release_epochs(&publisher.entry, state);
        settle_codes(publisher).await?;
        publisher.results.erase_obsolete_shares(state).await?;
        tokio::select! {
            biased;
            _ = publisher.context.ledger.wait_for_block(state.height) => {}
            _ = row_count.changed() => {}
            () = publisher.results.result_saved.notified() => {}
        }
    }
}
