//! A running client: the tasks of the round loop, a dispatcher of their events, and the worker.
//!
//! The worker does all work that depends on mail, and no other task ever waits for it.

mod cell_requests;
mod dispatcher;
mod entry_keys;
mod mail_choice;
mod mailbox_checks;
mod pin_check;
mod reader;
mod senders;
#[cfg(test)]
mod tests;
mod worker;

use std::sync::atomic::{AtomicUsize, Ordering};

pub use cell_requests::CellRequests;
use dispatcher::Dispatcher;
use futures::{FutureExt, TryFutureExt};
pub use mailbox_checks::MailboxChecks;
use qpost_rounds::{EventSender, ProblemSource, PublicFiles, RoundTasks};
use tokio::sync::mpsc;
use worker::Job;
pub use worker::Worker;

use crate::Client;
use crate::error::{ErrorKind, Result};
use crate::store::PROXY_ADDRESS;

/// The rounds without an error of the store after which its problem ends. A waiting cell is polled in every second round.
const RECOVERY_ROUNDS: usize = 3;

/// Takes part in rounds until `shutdown` completes, and then stores the results that have arrived.
pub async fn run_session(client: &Client, shutdown: impl Future<Output = ()>) -> Result<()> {
    let (_guard, files) = (client.rounds.status.mark_running()?, &client.rounds.files);
    let result = run_tasks(client, shutdown).await;
    // The next session downloads what this one could not store.
    let _ = files.run_blocking(PublicFiles::flush_files).await;
    result
}

async fn run_tasks(client: &Client, shutdown: impl Future<Output = ()>) -> Result<()> {
    let create_tasks = |Client { identity, store, rounds, .. }: &Client| {
        let proxy_address = store.read(|records| records.get_single(PROXY_ADDRESS))?;
        RoundTasks::new(rounds, proxy_address, || store.load_initial_request_state(&rounds.request_file, identity))
    };
    let round_tasks = client.run_blocking(create_tasks).await?;
    let (event_sender, events) = EventSender::create_channel();
    // Only the jobs with a reply are large, and `queued_reply_count` bounds them.
    let ((job_sender, jobs), queued_reply_count) = (mpsc::unbounded_channel(), &AtomicUsize::new(0));
    tokio::try_join!(
        biased;
        round_tasks.run_tasks(event_sender, shutdown).err_into(),
        Dispatcher::new(client, queued_reply_count).dispatch_events(events, job_sender).map(Ok),
        run_worker(client, jobs, queued_reply_count)
    )
    .map(drop)
}

async fn run_worker(
    client: &Client,
    mut jobs: mpsc::UnboundedReceiver<Job>,
    queued_reply_count: &AtomicUsize,
) -> Result<()> {
    let run_job = |job| {
        client.run_blocking(|client| {
            // After an error, the next job tries again.
            let _ = client.store_revocation();
            let mut slot = client.worker.lock();
            // After a failure, the next job reloads the stored state.
            let load_worker =
                || Worker::load(&client.identity, &client.rounds, &client.environment.entropy, &client.store);
            let mut worker = slot.take().map_or_else(load_worker, Ok)?;
            let checked_fetch = worker.find_checked_fetch(&job);
            client.store.update(|records| worker.apply_job(records, job)).inspect(|_| {
                checked_fetch.inspect(|fetch| client.mailbox_checks.record_check(fetch));
                *slot = Some(worker);
            })
        })
    };
    let (status, mailbox_count) = (&client.rounds.status, client.identity.iter_admissions().count());
    // The cells that were taken since the latest error.
    let mut cell_count = 0;
    while let Some(job) = jobs.recv().await {
        if job.has_reply() {
            queued_reply_count.fetch_sub(1, Ordering::Relaxed);
        }
        match run_job(job).await {
            Ok(Some((request, mail))) => {
                // After the deadline, the following `FinishCell` requeues the mail.
                request.write_mail(mail);
                cell_count += 1;
                if cell_count == RECOVERY_ROUNDS * mailbox_count {
                    status.report_problem(ProblemSource::Store, None);
                }
            }
            Ok(None) => {}
            Err(error) if matches!(error.get_kind(), ErrorKind::DiskFull | ErrorKind::TransientStorage) => {
                cell_count = 0;
                status.report_transient_error(ProblemSource::Store, &error);
            }
            Err(error) => return Err(error),
        }
    }
    run_job(Job::Flush).await.map(drop)
}
