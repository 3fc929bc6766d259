//! Downloads of the epoch and the directory, whenever the public status shows that they have changed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qpost_net::discover_endpoint;
use qpost_protocol::ClientSet;
use qpost_protocol::admission::{ClientAdmission, Endpoint};
use qpost_protocol::chain::{ChainVerifier, EpochProof, EpochStatement};
use qpost_protocol::epoch::{Epoch, ThresholdBound};
use qpost_protocol::wire::{DIRECTORY_PAGE_ENTRIES, PublicStatus, Refusal, Request, Response};
use qpost_runtime::Environment;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::acknowledgements::{find_clock_error, find_majority_offset, get_clock_quorum};
use crate::bootstrap::{read_bootstrap, store_rendezvous_names};
use crate::connection::Backoff;
use crate::directory::Directory;
use crate::error::{Result, RoundsError};
use crate::fence::{offer_fence, store_fence};
use crate::partial_directory::PartialDirectory;
use crate::public_files::{EPOCH_FILE, PublicFiles, read_record_file, write_record_file};
use crate::query::{MAX_CANDIDATES, ServerQuery};
use crate::reinstatements::{read_void_order_count, write_void_order_count};
use crate::restarted_directory::RestartedDirectory;
use crate::revocations::{
    RENEWED_CHECK_ROUNDS, Revocations, download_revocations, has_recent_check, query_revoked_count,
};
use crate::session::Session;
use crate::status::{Problem, ProblemSource};
use crate::stored_orders::{are_orders_missing, download_missing_orders};
use crate::view::{View, verify_proof};

/// The longest delay between requests for the first epoch, while servers refuse them.
const MAX_REFUSED_DELAY: Duration = Duration::from_secs(1);
/// The same while no server answers.
const MAX_UNREACHABLE_DELAY: Duration = Duration::from_secs(15);
/// The longest delay between attempts to read a file.
const MAX_STORAGE_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A download of the directory is stored after this many admissions (1.1 MB), so that short sessions complete it.
const MAX_UNSTORED_ADMISSIONS: usize = 4096;
/// The fraction of a round after which a download of several pages is interrupted, so that epochs and checks do not wait for it.
const MAX_DOWNLOAD_DURATION: f64 = 0.25;
/// The fraction of a round from which a starting client checks the revocations before it has its committee's status.
const LATE_START_TIME: f64 = 0.4;

/// An accepted epoch, without its key holders, once the threshold has fallen below the bound of the invitation. It
/// replaces that bound if [`EPOCH_FILE`] is lost.
const THRESHOLD_FILE: &str = "threshold.bin";

/// The content of [`EPOCH_FILE`].
#[derive(Serialize, Deserialize)]
struct EpochRecord {
    /// It is ahead of `epoch` during a download of several pages.
    verifier: ChainVerifier,
    epoch: Option<(Epoch, EpochStatement)>,
    /// Only 0.3.0 has set it.
    #[serde(deserialize_with = "qpost_protocol::codec::deserialize_appended_field")]
    unused_generation: Option<u64>,
}

struct Synchronizer<'a> {
    session: &'a Session,
    verifier: ChainVerifier,
    /// The progress of a discovery that has not found a server yet.
    discovery_verifier: ChainVerifier,
    views: watch::Sender<Option<Arc<View>>>,
    /// The admissions and the revocations in the directory after its latest refresh.
    directory_counts: (usize, usize),
    /// The [`Revocations::void_order_count`] of that directory.
    void_order_count: usize,
    restarted_directory: RestartedDirectory,
    is_download_interrupted: bool,
    /// Whether the next query follows an absence, in which the known servers may have left.
    is_first_query: bool,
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

/// Stores the downloads, so that no request waits for the disk. After an error, it tries again at the next status.
pub async fn run_download_writer(session: &Session, mut statuses: watch::Receiver<Option<PublicStatus>>) -> Result<()> {
    loop {
        let result = session.files.run_blocking(|files| files.flush_files()).await;
        let is_failed = result.is_err();
        match result {
            Ok(()) => session.rounds.status.report_problem(ProblemSource::Downloads, None),
            Err(error) => session.report_storage_error(ProblemSource::Downloads, error.into())?,
        }
        tokio::select! {
            biased;
            () = session.files.wait_for_replacement() => {}
            Ok(()) = statuses.changed(), if is_failed => {}
        }
    }
}

/// Publishes each accepted epoch in `views`. `statuses` carries the entry committee's status after
/// each submission, or `None` if its members agreed on none.
async fn follow_statuses(
    session: &Session,
    views: watch::Sender<Option<Arc<View>>>,
    statuses: &mut watch::Receiver<Option<PublicStatus>>,
) -> Result<()> {
    let read_epoch = |files: &PublicFiles| -> Result<_> {
        files.prepare_files()?;
        let (environment, identity) = (&files.environment, &files.identity);
        let record: Option<EpochRecord> = read_record_file(environment, EPOCH_FILE)?;
        let (verifier, epoch) = record
            .map_or_else(|| (ChainVerifier::new(identity.checkpoint), None), |record| (record.verifier, record.epoch));
        Ok((verifier, epoch.map(|(epoch, statement)| View::new(identity, epoch, statement, None))))
    };
    let (verifier, view) = session.files.run_blocking(read_epoch).await?;
    let mut synchronizer = Synchronizer {
        session,
        verifier,
        discovery_verifier: ChainVerifier::default(),
        views,
        directory_counts: (0, 0),
        void_order_count: 0,
        restarted_directory: RestartedDirectory::default(),
        is_download_interrupted: false,
        is_first_query: true,
    };
    if let Some(view) = view {
        synchronizer.publish_view(view);
    }
    let mut has_missing_orders = session.files.run_blocking(are_orders_missing).await?;
    let mut agreed_status: Option<PublicStatus> = None;
    let mut listed_counts = None;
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
            let checked_count = synchronizer.check_directory(&view, status).await?;
            if listed_counts.replace(synchronizer.directory_counts) != Some(synchronizer.directory_counts) {
                synchronizer.adopt_added_mailboxes(view.clone()).await?;
            }
            // The check is as late as possible: after the committee's status, unless that leaves too little time.
            let (parameters, unix_millis) = (view.get_parameters(), session.get_network_clock().get_unix_millis());
            let is_late =
                unix_millis >= parameters.get_round_time(parameters.get_round_at(unix_millis), LATE_START_TIME);
            if (agreed_status.is_some() || is_late)
                && checked_count >= status.revoked_count
                && !has_recent_check(session, &view, RENEWED_CHECK_ROUNDS)
            {
                synchronizer.check_revocations(&view, status, checked_count).await?;
            }
            if has_missing_orders && !synchronizer.is_download_interrupted {
                let is_restarted = synchronizer.verifier.get_next_position().generation > 0;
                has_missing_orders = !download_missing_orders(session, &view, is_restarted, checked_count).await?;
            }
        }
        session.rounds.status.report_problem(ProblemSource::PublicFiles, None);
        if std::mem::take(&mut synchronizer.is_download_interrupted) && !statuses.has_changed().unwrap_or(true) {
            continue;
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

    fn publish_view(&self, mut view: View) {
        view.is_fenced = view.epoch.ancestry.lineage < self.verifier.get_lineage();
        let (number, threshold) = (view.epoch.number, view.epoch.threshold);
        tracing::info!(number, threshold, server_count = view.epoch.holders.len(), "using epoch");
        self.session.rounds.status.update_status(|status| {
            (status.epoch, status.privacy_threshold) = (Some(number), Some(threshold));
            status.round_millis = Some(view.get_parameters().round_millis);
        });
        self.session.files.reserve.set_client_capacity(view.get_parameters().client_capacity);
        self.views.send_replace(Some(Arc::new(view)));
    }

    /// Publishes `view` with the keys of the mailboxes that the directory newly lists for this client, if there are any.
    async fn adopt_added_mailboxes(&self, view: Arc<View>) -> Result<()> {
        let extend_view = move |files: &PublicFiles| -> Result<_> {
            let identity = &files.identity;
            identity.add_mailboxes(files.open_directory()?.list_extra_mailboxes(identity.get_id())?);
            let has_new_mailbox = identity.iter_admissions().count() > view.keys.len();
            Ok(has_new_mailbox.then(|| View::new(identity, view.epoch.clone(), view.statement, Some(&view))))
        };
        self.session.files.run_blocking(extend_view).await?.into_iter().for_each(|view| self.publish_view(view));
        Ok(())
    }

    fn is_view_expired(&self) -> bool {
        let unix_millis = self.session.get_network_clock().get_unix_millis();
        self.get_view().is_none_or(|view| view.is_expired(view.get_parameters().get_round_at(unix_millis)))
    }

    /// Returns the request for a later epoch, and the number of the epoch that [`Response::EpochUnchanged`] would confirm.
    fn build_epoch_request(&self) -> (Request, Option<u64>) {
        let view =
            self.get_view().filter(|view| !view.is_fenced && self.verifier.get_statement() == Some(&view.statement));
        let (known_statement, number) = view.map(|view| (view.statement.compute_digest(), view.epoch.number)).unzip();
        (Request::GetEpoch { next_position: self.verifier.get_next_position(), known_statement }, number)
    }

    /// Requests the current epoch until a server has an unexpired one with `min_number` or later, and returns
    /// that server's status. It gives up after a query without a new chain element, unless the client has no epoch at all.
    async fn refresh_epoch(&mut self, min_number: u64) -> Result<Option<PublicStatus>> {
        let (mut backoff, mut page_source) = (Backoff::new(self.session), None);
        let mut tried_addresses = BTreeSet::new();
        'pages: loop {
            let bootstrap = read_bootstrap(self.session, self.get_view().as_deref()).await?;
            let next_position = self.verifier.get_next_position();
            let (request, known_number) = self.build_epoch_request();
            let mut query = ServerQuery::new(self.session, self.get_view().as_deref(), &bootstrap, &request);
            // Former members answer so, and the known epoch may consist of them.
            query.uncounted_refusal = Some(Refusal::Unavailable);
            query.has_exponential_hedging = std::mem::take(&mut self.is_first_query) || self.is_view_expired();
            // The others may have the epoch by the next round, and a slow server must not delay that query.
            query.straggler_timeout = self.get_view().map(|view| view.get_parameters().get_round_duration() / 2);
            drop(bootstrap);
            page_source.take().into_iter().for_each(|endpoint| query.prefer_server(endpoint));
            let mut rejection = None;
            while let Some(exchange) = query.receive_response().await {
                let offset = exchange.estimate_offset(self.session.get_clock_offset());
                let (number, proof, status, offset) = match (exchange.response, offset) {
                    (Response::Epoch { proof, status }, Some(offset)) => {
                        (proof.epoch.as_ref().map(|epoch| epoch.number), proof, status, offset)
                    }
                    (Response::EpochUnchanged(status), Some(offset)) => (known_number, Box::default(), status, offset),
                    _ => continue,
                };
                if status.epoch < next_position.generation {
                    offer_fence(self.session, &exchange.endpoint, status.epoch).await?;
                }
                let elements = Vec::from_iter(proof.elements.first().filter(|element| element.is_root()).cloned());
                if let Err(error) = self.accept_proof(proof).await? {
                    // A start certificate fences the current epoch even if the new one is unacceptable.
                    _ = self.accept_proof(Box::new(EpochProof { elements, ..EpochProof::default() })).await?;
                    rejection = Some(format!("a server sent an unacceptable epoch: {error}"));
                } else if number >= Some(min_number) {
                    self.correct_clock(offset).await;
                    let clock_problem = find_clock_error(status.unix_millis, self.session.get_local_time())
                        .map(crate::advice::describe_clock_error);
                    if !self.is_view_expired() {
                        // A clock from before the network's start reaches no round in which to report it.
                        if clock_problem.is_some() {
                            self.session.set_problem(clock_problem.map(Problem::from));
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
            if query.refusals.is_empty() && !query.has_response() {
                // A restart may have discarded the block that admitted this client.
                self.session.is_admitted.store(false, Ordering::Relaxed);
            }
            while (!query.has_response() || self.is_view_expired())
                && let Some(address) = query.undiscovered_addresses.pop_first()
            {
                if tried_addresses.insert(address.clone())
                    && let Some(endpoint) = self.discover_server(address).await
                {
                    page_source = Some(endpoint);
                    continue 'pages;
                }
            }
            let refusal = query.refusals.last().copied();
            let cause = refusal.map(crate::advice::describe_refusal).or(rejection);
            let is_fenced =
                refusal.is_none() && self.get_view().is_some_and(|view| view.is_fenced && !view.epoch.is_v3);
            let cause = cause
                .or(is_fenced.then(|| "the network was restarted, and no server of the restart answers".to_owned()));
            let mut cause = cause.unwrap_or_else(|| query.describe_failure());
            if query.refusals.is_empty() && self.is_view_expired() {
                cause += "; if all known servers have left, add a current one with `qpost client add-server`";
            }
            self.session.set_problem(Some(Problem {
                refusal,
                description: format!("cannot download the current epoch: {cause}"),
            }));
            if self.get_view().is_some() {
                return Ok(None);
            }
            tried_addresses.clear();
            backoff.sleep(if query.refusals.is_empty() { MAX_UNREACHABLE_DELAY } else { MAX_REFUSED_DELAY }).await;
        }
    }

    /// Returns the current server at `address`, to which the client stays anonymous. A proxy resolves the address.
    async fn discover_server(&mut self, address: String) -> Option<Endpoint> {
        let Session { environment, credentials, traffic, .. } = self.session;
        if self.discovery_verifier.get_next_position() <= self.verifier.get_next_position() {
            self.discovery_verifier = self.verifier.clone();
        }
        discover_endpoint(environment, credentials.network, address, &mut self.discovery_verifier, traffic).await
    }

    /// Stores what is new in `proof`, and publishes its epoch. The inner error is the server's fault.
    async fn accept_proof(&mut self, proof: Box<EpochProof>) -> Result<Result<(), String>> {
        let (current, known_verifier) = (self.get_view(), self.verifier.clone());
        let store_proof = move |files: &PublicFiles| -> Result<_> {
            let (environment, identity) = (&files.environment, &files.identity);
            let bound_epoch: Option<Epoch> = read_replaceable_record(environment, THRESHOLD_FILE)?;
            let known_epoch = current.as_ref().map(|view| &view.epoch).or(bound_epoch.as_ref());
            let verifier = match verify_proof(identity, &known_verifier, known_epoch, &proof) {
                Ok(verifier) => verifier,
                Err(error) => return Ok(Err(error.to_string())),
            };
            let is_lineage_new =
                verifier.get_lineage() > known_verifier.get_head().map_or(0, |head| head.position.generation);
            if is_lineage_new {
                store_fence(files, &proof, verifier.get_lineage())?;
            }
            let fenced_epoch =
                current.as_ref().filter(|_| is_lineage_new).map(|view| (view.epoch.clone(), view.statement));
            let view = (proof.epoch.zip(verifier.get_statement().copied()))
                .filter(|(_, statement)| current.as_ref().is_none_or(|view| view.statement != *statement))
                .or(fenced_epoch)
                .map(|(epoch, statement)| View::new(identity, epoch, statement, current.as_deref()));
            let epoch = view.as_ref().or(current.as_deref()).map(|view| (view.epoch.clone(), view.statement));
            if let Some((epoch, _)) = &epoch
                && bound_epoch.map_or(epoch.threshold < identity.min_threshold, |old| {
                    ThresholdBound::from_epoch(&old) != ThresholdBound::from_epoch(epoch)
                })
            {
                write_record_file(environment, THRESHOLD_FILE, &Epoch { holders: Vec::new(), ..epoch.clone() })?;
            }
            view.iter().try_for_each(|view| store_rendezvous_names(files, &view.epoch))?;
            let record = EpochRecord { verifier, epoch, unused_generation: None };
            if view.is_some() || record.verifier != known_verifier {
                write_record_file(environment, EPOCH_FILE, &record)?;
            }
            Ok(Ok((record.verifier, view)))
        };
        Ok(self.session.files.run_blocking(store_proof).await?.map(|(verifier, view)| {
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
        let quorum = get_clock_quorum(suggested_offset - current_offset, server_count);
        let has_agreement = |sorted: &[i64]| {
            sorted.windows(quorum).any(|agreeing| agreeing[0].abs_diff(agreeing[quorum - 1]) < tolerance)
        };
        let (request, _) = self.build_epoch_request();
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

    /// Refreshes the directory by `status`, and publishes and returns the count up to which it lacks no revocation.
    async fn check_directory(&mut self, view: &View, status: PublicStatus) -> Result<u32> {
        let (generation, shared) = (self.verifier.get_next_position().generation, &self.session.shared);
        let checked_count = if generation == 0 {
            let has_all_revocations = self.refresh_directory(view, status).await?;
            let order_count = (self.directory_counts.1 + self.void_order_count) as u32;
            order_count.max(if has_all_revocations { status.revoked_count } else { 0 })
        } else {
            let checked_count =
                self.restarted_directory.refresh_entries(self.session, view, generation, status).await?;
            self.directory_counts = self.restarted_directory.get_counts();
            *self.session.files.partial_directory.lock() = None;
            checked_count
        };
        let ((length, revoked_count), mut counts) = (self.directory_counts, shared.directory_counts.lock());
        // The ledger's counts fall only at a restart or a reinstatement. After one, an order need not add a revoked identifier.
        let is_monotonic = generation == 0 && self.void_order_count == 0;
        let min_revoked_count = if is_monotonic { counts.1.min(status.revoked_count as usize) } else { 0 };
        *counts = (counts.0.min(status.directory_length as usize).max(length), min_revoked_count.max(revoked_count));
        shared.checked_revoked_count.store(checked_count, Ordering::Relaxed);
        Ok(checked_count)
    }

    /// Downloads the revocations beyond `checked_count` that a sample of key holders has, and then records the check.
    async fn check_revocations(&mut self, view: &View, status: PublicStatus, checked_count: u32) -> Result<()> {
        let check_millis = self.session.get_local_time();
        let Some(revoked_count) = query_revoked_count(self.session, view, checked_count).await else { return Ok(()) };
        if revoked_count == checked_count
            || self.check_directory(view, PublicStatus { revoked_count, ..status }).await? >= revoked_count
        {
            *self.session.shared.revocation_check_millis.lock() = Some(check_millis);
        }
        Ok(())
    }

    /// Downloads the admissions and revocations that `status` counts and the directory lacks. Returns whether no
    /// server has a further revocation, other than of the clients that a partial directory withholds.
    async fn refresh_directory(&mut self, view: &View, status: PublicStatus) -> Result<bool> {
        let files = &self.session.files;
        let target_length = (status.directory_length as usize).min(view.get_parameters().client_capacity);
        let target_revoked_count = status.revoked_count as usize;
        let directory = files.run_blocking(PublicFiles::open_directory_for_rounds).await?;
        let (old_length, revoked) = (directory.get_length(), directory.get_revoked().clone());
        let ids = revoked.clone();
        self.void_order_count = files.run_blocking(move |files| read_void_order_count(files, &ids)).await?;
        let old_revoked_count = revoked.len().saturating_add(self.void_order_count);
        self.directory_counts = (old_length, revoked.len());
        if old_length < target_length {
            let max_duration = view.get_parameters().get_round_duration().mul_f64(MAX_DOWNLOAD_DURATION);
            let (mut known_ids, deadline) = (directory.list_ids(), Instant::now() + max_duration);
            // If a server once sent admissions out of order, the missing ones precede `old_length`.
            if self.download_admissions(view, &mut known_ids, old_length..target_length, Some(deadline)).await? {
                self.download_admissions(view, &mut known_ids, 0..target_length, None).await?;
            }
            self.directory_counts.0 = known_ids.len();
        }
        let partial = files.partial_directory.lock().clone();
        if let Some(mut partial) = partial.filter(|_| self.directory_counts.0 < target_length) {
            if !partial.covers_status(status) {
                partial = PartialDirectory::query_sample(self.session, view, status).await;
                *files.partial_directory.lock() = Some(partial.clone());
            }
            if partial.covers_status(status) {
                return Ok(true);
            }
        }
        if self.is_download_interrupted {
            return Ok(old_revoked_count >= target_revoked_count);
        }
        let has_all_revocations = old_revoked_count >= target_revoked_count
            || self.store_revocations(view, revoked, target_revoked_count).await?;
        if has_all_revocations {
            *files.partial_directory.lock() = None;
        }
        Ok(has_all_revocations)
    }

    /// Downloads revocations until `revoked` has `target_count`, and adds them to the directory. Returns whether no server
    /// has a further one.
    async fn store_revocations(&mut self, view: &View, ids: ClientSet, target_count: usize) -> Result<bool> {
        let files = &self.session.files;
        let admissions = files.run_blocking(|files| files.open_directory_for_rounds()?.read_admissions()).await?;
        let mut revocations = Revocations { ids, ..Revocations::default() };
        let has_all_revocations =
            download_revocations(self.session, view, &admissions, &mut revocations, target_count).await;
        let old_revoked = files.run_blocking(PublicFiles::open_directory_for_rounds).await?.get_revoked().clone();
        let grants = admissions.iter().map(|admission| &admission.grant.value);
        let reinstated = grants.filter(|&grant| revocations.reinstated_targets.contains(&grant.into()));
        let revoked = revocations.ids.union(&old_revoked.difference(&reinstated.map(|grant| grant.id).collect()));
        (self.directory_counts.1, self.void_order_count) = (revoked.len(), revocations.void_order_count);
        if let (ids, count @ 1..) = (revoked.clone(), self.void_order_count) {
            files.run_blocking(move |files| write_void_order_count(files, &ids, count)).await?;
        }
        if revoked != old_revoked {
            files.run_blocking(move |files| Directory::replace(&files.environment, &admissions, revoked)).await?;
        }
        Ok(has_all_revocations)
    }

    /// Stores the unknown admissions from `start_index` on, and stops at the first page after `deadline` that has one. Returns
    /// whether the servers' list ended while `known_ids` is still shorter than `target_length`.
    async fn download_admissions(
        &mut self,
        view: &View,
        known_ids: &mut ClientSet,
        Range { start: mut start_index, end: target_length }: Range<usize>,
        deadline: Option<Instant>,
    ) -> Result<bool> {
        let (mut admissions, old_length) = (Vec::new(), known_ids.len());
        while start_index < target_length && known_ids.len() < target_length {
            let is_overdue = known_ids.len() > old_length && deadline.is_some_and(|time| Instant::now() >= time);
            if is_overdue || admissions.len() >= MAX_UNSTORED_ADMISSIONS {
                // A status alone makes no directory partial, because an entry committee can forge it.
                if target_length - known_ids.len() > DIRECTORY_PAGE_ENTRIES {
                    self.session.files.partial_directory.lock().get_or_insert_default();
                }
                self.store_admissions(std::mem::take(&mut admissions)).await?;
                if is_overdue {
                    self.is_download_interrupted = true;
                    return Ok(false);
                }
            }
            let request = Request::GetDirectory { start_index: start_index as u32 };
            let mut query = ServerQuery::new(self.session, Some(view), &[], &request);
            let Some(page) = receive_page(self.session, view, &mut query).await else { break };
            start_index += page.len();
            admissions.extend(page.into_iter().filter(|admission| known_ids.insert(admission.get_id())));
        }
        if !admissions.is_empty() {
            self.store_admissions(admissions).await?;
        }
        Ok(start_index >= target_length && known_ids.len() < target_length)
    }

    async fn store_admissions(&self, admissions: Vec<ClientAdmission>) -> Result<()> {
        let append_admissions =
            |files: &PublicFiles| files.open_directory_for_rounds()?.append_admissions(&files.environment, admissions);
        self.session.files.run_blocking(append_admissions).await
    }
}

/// Returns the next non-empty page of authentic admissions that `query` receives. They are verified now as well as at first
/// use, because downloading a replacement at first use would reveal a recipient.
pub async fn receive_page(session: &Session, view: &View, query: &mut ServerQuery<'_>) -> Option<Vec<ClientAdmission>> {
    loop {
        let Response::Directory { admissions, .. } = query.receive_response().await?.response else { continue };
        let capacity = view.get_parameters().client_capacity;
        let verify_page = move |files: &PublicFiles| {
            let is_valid = |admission: &ClientAdmission| {
                (admission.get_id().0 as usize) < capacity && admission.is_authentic(files.identity.network)
            };
            (!admissions.is_empty() && admissions.iter().all(is_valid)).then_some(admissions)
        };
        if let Some(page) = session.files.run_blocking(verify_page).await {
            return Some(page);
        }
    }
}

/// Reads a file whose absence is safe: it makes the client stricter, or repeats a download.
pub fn read_replaceable_record<T: DeserializeOwned>(
    environment: &Environment,
    name: &'static str,
) -> Result<Option<T>> {
    match read_record_file(environment, name) {
        Err(RoundsError::Damaged { .. }) => Ok(None),
        result => result,
    }
}
