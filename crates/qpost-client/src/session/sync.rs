//! Downloads of the epoch and the directory, whenever the public status shows that they have changed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qpost_protocol::ClientSet;
use qpost_protocol::admission::{ClientAdmission, Endpoint};
use qpost_protocol::chain::{ChainVerifier, EpochProof, EpochStatement};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::wire::{PublicStatus, Request, Response};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use super::acknowledgements::{find_clock_error, find_majority_offset};
use super::connection::Backoff;
use super::query::{MAX_CANDIDATES, ServerQuery};
use super::revocations::download_revocations;
use super::view::{View, verify_proof};
use super::{ProblemSource, Session};
use crate::client::Context;
use crate::directory::Directory;
use crate::error::Result;
use crate::identity::{BOOTSTRAP_FILE, EPOCH_FILE, read_record_file, write_record_file};

/// The longest delay between requests for the first epoch, while servers refuse them.
const MAX_REFUSED_DELAY: Duration = Duration::from_secs(1);
/// The same while no server answers.
const MAX_UNREACHABLE_DELAY: Duration = Duration::from_secs(15);
/// The longest delay between attempts to read a file.
const MAX_STORAGE_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A download of the directory is stored after this many admissions (1.1 MB), so that short sessions complete it.
const MAX_UNSTORED_ADMISSIONS: usize = 4096;

/// The content of [`EPOCH_FILE`].
#[derive(Serialize, Deserialize)]
struct EpochRecord {
    /// It is ahead of `epoch` during a download of several pages.
    verifier: ChainVerifier,
    epoch: Option<(Epoch, EpochStatement)>,
}

struct Synchronizer<'a> {
    session: &'a Session,
    verifier: ChainVerifier,
    views: watch::Sender<Option<Arc<View>>>,
    /// The admissions and the revocations in the directory file when it was last read. Its index has an entry per client.
    directory_counts: (usize, usize),
}

/// Runs [`follow_statuses`], and starts it again after an I/O error.
pub async fn run_sync(
    session: &Session,
    views: watch::Sender<Option<Arc<View>>>,
    mut statuses: watch::Receiver<Option<PublicStatus>>,
) -> Result<()> {
    let mut backoff = Backoff::new(session);
    while let Err(error) = follow_statuses(session, views.clone(), &mut statuses).await {
        session.report_storage_error(ProblemSource::PublicFiles, error)?;
        backoff.sleep(MAX_STORAGE_RETRY_DELAY).await;
    }
    Ok(())
}

/// Publishes each accepted epoch in `views`. `statuses` carries the entry committee's status after
/// each submission, or `None` if its members agreed on none.
async fn follow_statuses(
    session: &Session,
    views: watch::Sender<Option<Arc<View>>>,
    statuses: &mut watch::Receiver<Option<PublicStatus>>,
) -> Result<()> {
    let read_epoch = |context: &Context| -> Result<_> {
        let (environment, identity) = (&context.get_download_environment(), &context.identity);
        let record = read_record_file(environment, EPOCH_FILE)?;
        let EpochRecord { verifier, epoch } =
            record.unwrap_or_else(|| EpochRecord { verifier: ChainVerifier::new(identity.checkpoint), epoch: None });
        Ok((verifier, epoch.map(|(epoch, statement)| View::new(identity, epoch, statement, None))))
    };
    let (verifier, view) = session.context.run_blocking(read_epoch).await?;
    let mut synchronizer = Synchronizer { session, verifier, views, directory_counts: (0, 0) };
    if let Some(view) = view {
        synchronizer.publish_view(view);
    }
    let mut agreed_status: Option<PublicStatus> = None;
    let (mut statement, mut adoption_time) = (None, Instant::now());
    loop {
        let (epoch_number, current_statement) =
            synchronizer.get_view().map(|view| (view.epoch.number, view.statement)).unzip();
        if std::mem::replace(&mut statement, current_statement) != current_statement {
            adoption_time = Instant::now();
        }
        let mut status = agreed_status;
        if agreed_status.is_none_or(|status| Some(status.epoch) > epoch_number)
            || synchronizer.is_epoch_overdue(adoption_time)
        {
            status = synchronizer.refresh_epoch(agreed_status.map_or(0, |status| status.epoch)).await?.or(status);
        }
        if let Some((status, view)) = agreed_status.or(status).zip(synchronizer.get_view()) {
            let has_all_revocations = synchronizer.refresh_directory(&view, status).await?;
            let checked_count = (synchronizer.directory_counts.1 as u32).max(if has_all_revocations {
                status.revoked_count
            } else {
                0
            });
            session.shared.checked_revoked_count.store(checked_count, Ordering::Relaxed);
        }
        match session.context.run_blocking(|context| context.download_disk.flush_files()).await {
            Ok(()) => session.report_problem(ProblemSource::PublicFiles, None),
            Err(error) => session.report_storage_error(ProblemSource::PublicFiles, error.into())?,
        }
        if statuses.changed().await.is_err() {
            return Ok(());
        }
        agreed_status = *statuses.borrow_and_update();
    }
}

impl Synchronizer<'_> {
    fn get_view(&self) -> Option<Arc<View>> {
        self.views.borrow().clone()
    }

    /// Returns whether the statement is older than `epoch_rounds`, which an entry committee could conceal.
    /// The committee also sets the network clock, so the monotonic time since `adoption_time` counts as well.
    fn is_epoch_overdue(&self, adoption_time: Instant) -> bool {
        self.get_view().is_some_and(|view| {
            let round = view.get_parameters().get_round_at(self.session.get_network_clock().get_unix_millis());
            let elapsed_rounds = adoption_time.elapsed().as_millis() as u64 / view.get_parameters().round_millis;
            round.saturating_sub(view.statement.round).max(elapsed_rounds)
                > view.get_parameters().epoch_rounds.saturating_add(2)
        })
    }

    fn publish_view(&self, view: View) {
        let (number, threshold) = (view.epoch.number, view.epoch.threshold);
        tracing::info!(number, threshold, server_count = view.epoch.holders.len(), "using epoch");
        self.session
            .context
            .update_status(|status| (status.epoch, status.privacy_threshold) = (Some(number), Some(threshold)));
        self.views.send_replace(Some(Arc::new(view)));
    }

    fn is_view_expired(&self) -> bool {
        let unix_millis = self.session.get_network_clock().get_unix_millis();
        self.get_view().is_none_or(|view| view.is_expired(view.get_parameters().get_round_at(unix_millis)))
    }

    /// Requests the current epoch until a server has an unexpired one with `min_number` or later, and returns
    /// that server's status. It gives up after a query without a new chain element, unless the client has no epoch at all.
    async fn refresh_epoch(&mut self, min_number: u64) -> Result<Option<PublicStatus>> {
        let (mut backoff, mut page_source) = (Backoff::new(self.session), None);
        'pages: loop {
            let bootstrap = self.session.context.run_blocking(read_bootstrap).await?;
            let next_position = self.verifier.get_next_position();
            let request = Request::GetEpoch { next_position };
            let mut query = ServerQuery::new(self.session, self.get_view().as_deref(), &bootstrap, &request);
            drop(bootstrap);
            page_source.take().into_iter().for_each(|endpoint| query.prefer_server(endpoint));
            let mut rejection = None;
            while let Some(exchange) = query.receive_response().await {
                let offset = exchange.estimate_offset(self.session.get_clock_offset());
                let (Response::Epoch { proof, status }, Some(offset)) = (exchange.response, offset) else { continue };
                let number = proof.epoch.as_ref().map(|epoch| epoch.number);
                if let Err(error) = self.accept_proof(proof).await? {
                    rejection = Some(format!("a server sent an unacceptable epoch: {error}"));
                } else if number >= Some(min_number) {
                    self.correct_clock(offset).await;
                    let clock_problem = find_clock_error(status.unix_millis, self.session.get_local_time())
                        .map(crate::advice::describe_clock_error);
                    if !self.is_view_expired() {
                        // A clock from before the network's start reaches no round in which to report it.
                        if clock_problem.is_some() {
                            self.session.set_problem(clock_problem);
                        }
                        return Ok(Some(status));
                    }
                    rejection = clock_problem.or(Some("the servers' latest epoch has expired".to_owned()));
                }
                if self.verifier.get_next_position() != next_position {
                    page_source = Some(exchange.endpoint);
                    continue 'pages;
                }
            }
            let cause = query.refusals.last().copied().map(crate::advice::describe_refusal).or(rejection);
            let mut cause = cause.unwrap_or_else(|| query.describe_failure());
            if query.refusals.is_empty() && self.is_view_expired() {
                cause += "; if all known servers have left, add a current one with `qpost client add-server`";
            }
            self.session.set_problem(Some(format!("cannot download the current epoch: {cause}")));
            if self.get_view().is_some() {
                return Ok(None);
            }
            backoff.sleep(if query.refusals.is_empty() { MAX_UNREACHABLE_DELAY } else { MAX_REFUSED_DELAY }).await;
        }
    }

    /// Stores what is new in `proof`, and publishes its epoch. The inner error is the server's fault.
    async fn accept_proof(&mut self, proof: Box<EpochProof>) -> Result<Result<(), String>> {
        let (current, known_verifier) = (self.get_view(), self.verifier.clone());
        let store_proof = move |context: &Context| -> Result<_> {
            let (environment, identity) = (&context.get_download_environment(), &context.identity);
            let verifier =
                match verify_proof(identity, &known_verifier, current.as_ref().map(|view| &view.epoch), &proof) {
                    Ok(verifier) => verifier,
                    Err(error) => return Ok(Err(error.to_string())),
                };
            let view = (proof.epoch.zip(verifier.get_statement().copied()))
                .filter(|(_, statement)| current.as_ref().is_none_or(|view| view.statement != *statement))
                .map(|(epoch, statement)| View::new(identity, epoch, statement, current.as_deref()));
            let epoch = view.as_ref().or(current.as_deref()).map(|view| (view.epoch.clone(), view.statement));
            let record = EpochRecord { verifier, epoch };
            if view.is_some() || record.verifier != known_verifier {
                write_record_file(environment, EPOCH_FILE, &record)?;
            }
            Ok(Ok((record.verifier, view)))
        };
        Ok(self.session.context.run_blocking(store_proof).await?.map(|(verifier, view)| {
            self.verifier = verifier;
            view.into_iter().for_each(|view| self.publish_view(view));
        }))
    }

    /// Adopts the time of a majority of a query's servers, if one server's `suggested_offset` is far from the
    /// current one. Acknowledgements do this too, but a slow clock may not reach its first round for minutes.
    async fn correct_clock(&self, suggested_offset: i64) {
        let Some(view) = self.get_view() else { return };
        let (current_offset, tolerance) = (self.session.get_clock_offset(), view.get_parameters().round_millis / 10);
        if suggested_offset.abs_diff(current_offset) < tolerance {
            return;
        }
        let server_count = view.epoch.holders.len().min(MAX_CANDIDATES);
        let has_agreement = |sorted: &[i64]| {
            sorted
                .windows(server_count / 2 + 1)
                .any(|majority| majority[0].abs_diff(majority[server_count / 2]) < tolerance)
        };
        let request = Request::GetEpoch { next_position: self.verifier.get_next_position() };
        let (mut query, mut offsets) = (ServerQuery::new(self.session, Some(&view), &[], &request), Vec::new());
        while !has_agreement(&offsets)
            && let Some(exchange) = query.receive_response().await
        {
            offsets.extend(exchange.estimate_offset(current_offset));
            offsets.sort_unstable();
        }
        if let Some(offset) = find_majority_offset(current_offset, offsets, server_count) {
            self.session.set_clock_offset(offset);
            // Wakes the round loop, which sleeps by the old offset.
            self.views.send_modify(|_| {});
        }
    }

    /// Downloads the admissions and revocations that `status` counts and the directory lacks. Returns whether no
    /// server has a further revocation.
    async fn refresh_directory(&mut self, view: &View, status: PublicStatus) -> Result<bool> {
        let context = &self.session.context;
        let target_length = (status.directory_length as usize).min(view.get_parameters().client_capacity);
        let target_revoked_count = (status.revoked_count as usize).min(view.get_parameters().client_capacity);
        let is_complete =
            |(length, revoked_count): (usize, usize)| length >= target_length && revoked_count >= target_revoked_count;
        if is_complete(self.directory_counts) {
            return Ok(true);
        }
        let directory = context.run_blocking(Context::open_directory).await?;
        let (old_length, mut revoked) = (directory.get_length(), directory.get_revoked().clone());
        let old_revoked_count = revoked.len();
        self.directory_counts = (old_length, old_revoked_count);
        if is_complete(self.directory_counts) {
            return Ok(true);
        }
        let mut known_ids = directory.list_ids();
        // If a server once sent admissions out of order, the missing ones precede `old_length`.
        if self.download_admissions(view, &mut known_ids, old_length, target_length).await? {
            self.download_admissions(view, &mut known_ids, 0, target_length).await?;
        }
        if old_revoked_count >= target_revoked_count {
            return Ok(true);
        }
        let admissions = context.run_blocking(|context| context.open_directory()?.read_admissions()).await?;
        let has_all_revocations =
            download_revocations(self.session, view, &admissions, &mut revoked, target_revoked_count).await;
        if revoked.len() != old_revoked_count {
            context
                .run_blocking(move |context| {
                    Directory::replace(&context.get_download_environment(), &admissions, revoked)
                })
                .await?;
        }
        Ok(has_all_revocations)
    }

    /// Stores the unknown admissions from `start_index` on. Returns whether the servers' list ended
    /// while `known_ids` is still shorter than `target_length`.
    async fn download_admissions(
        &self,
        view: &View,
        known_ids: &mut ClientSet,
        mut start_index: usize,
        target_length: usize,
    ) -> Result<bool> {
        let mut admissions = Vec::new();
        while start_index < target_length && known_ids.len() < target_length {
            let Some(page) = self.download_page(view, start_index).await else { break };
            start_index += page.len();
            admissions.extend(page.into_iter().filter(|admission| known_ids.insert(admission.get_id())));
            if admissions.len() >= MAX_UNSTORED_ADMISSIONS {
                self.store_admissions(std::mem::take(&mut admissions)).await?;
            }
        }
        if !admissions.is_empty() {
            self.store_admissions(admissions).await?;
        }
        Ok(start_index >= target_length && known_ids.len() < target_length)
    }

    async fn store_admissions(&self, admissions: Vec<ClientAdmission>) -> Result<()> {
        let append_admissions = |context: &Context| {
            context.open_directory()?.append_admissions(&context.get_download_environment(), admissions)
        };
        self.session.context.run_blocking(append_admissions).await
    }

    /// Returns a non-empty page of authentic admissions. They are verified now as well as at first
    /// use, because downloading a replacement at first use would reveal a recipient.
    async fn download_page(&self, view: &View, start_index: usize) -> Option<Vec<ClientAdmission>> {
        let request = Request::GetDirectory { start_index: start_index as u32 };
        let mut query = ServerQuery::new(self.session, Some(view), &[], &request);
        loop {
            let Response::Directory { admissions, .. } = query.receive_response().await?.response else { continue };
            let capacity = view.get_parameters().client_capacity;
            let verify_page = move |context: &Context| {
                let is_valid = |admission: &ClientAdmission| {
                    (admission.get_id().0 as usize) < capacity && admission.is_authentic(context.identity.network)
                };
                (!admissions.is_empty() && admissions.iter().all(is_valid)).then_some(admissions)
            };
            if let Some(page) = self.session.context.run_blocking(verify_page).await {
                return Some(page);
            }
        }
    }
}

fn read_bootstrap(context: &Context) -> Result<Vec<Endpoint>> {
    let mut endpoints: Vec<Endpoint> = read_record_file(&context.environment, BOOTSTRAP_FILE)?.unwrap_or_default();
    endpoints.extend_from_slice(&context.identity.bootstrap);
    Ok(endpoints)
}
