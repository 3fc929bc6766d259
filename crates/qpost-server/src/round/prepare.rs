//! An attempt before the deadline, which computes the randomness of the next shuffle while the links are idle.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;

use qpost_mpc::{Preparation, prepare_shuffle};
use qpost_protocol::{Digest, Round, ServerId};

use super::Rounds;
use super::get_first_attempt;
use super::manifest::{Inputs, Report, build_manifest};
use crate::ServerError;
use crate::attempt::{Attempt, AttemptError, AttemptId, Holdings, HoldingsReport, Manifest, wait_for_due_attempt};
use crate::ledger::LedgerState;

/// The fraction of a round at which its shuffle is prepared. Its many small exchanges overlap with the polls.
const START_FRACTION: f64 = 0.5;
/// The fraction at which it is prepared if the previous round has not committed. See journal/round-latency.md.
const LATEST_START_FRACTION: f64 = 0.65;
/// A server that starts or catches up later skips the preparation, which would mostly follow the deadline.
const LATEST_ENTRY_FRACTION: f64 = 0.85;
/// A preparation is used only if at most one in this many servers lacks it. Those skip the shuffle.
const SERVERS_PER_UNPREPARED_SERVER: usize = 50;

/// A server's report for a shuffle, and the digest of its preparation.
pub type PreparedReport = (Report, Option<Digest>);

impl HoldingsReport for PreparedReport {
    fn find_holdings(&self, epoch: u64) -> Option<&Holdings> {
        self.0.find_holdings(epoch)
    }
}

/// Returns the likely numbers of submissions of the next shuffle: up to an eighth more than the last one had, and at
/// most one per client. Room for as many as there are fillers costs little, and keeps a few clients that come and go
/// from making the preparation unusable.
fn predict_submission_counts(state: &LedgerState) -> RangeInclusive<usize> {
    let client_count = state.directory.get_admissions().len();
    let last_count = state.committed.as_ref().map_or(client_count, |committed| {
        committed.delivered.len() + state.rejected.iter().filter(|id| id.round == committed.round).count()
    });
    let last_count = last_count.max(state.get_parameters().column_count);
    last_count.min(client_count)..=(last_count + last_count.div_ceil(8)).min(client_count)
}

async fn compute_preparation(attempt: &Attempt<'_>, leader: ServerId) -> Result<Preparation, AttemptError> {
    let list_participants =
        |reports: &BTreeMap<ServerId, ()>| Ok(Manifest { participants: reports.keys().copied().collect(), inputs: () });
    let manifest = attempt.agree_on_manifest(leader, &(), list_participants).await?;
    let (state, lanes) = (attempt.state, attempt.get_lanes(manifest.participants.len()));
    let mut session = attempt.start_session(leader, &manifest, Digest::default());
    Ok(prepare_shuffle(&mut session, state.get_parameters(), lanes, predict_submission_counts(state)).await?)
}

/// Waits until the preparation of `round` is due. It follows the previous round's commit unless that is late, since an
/// unprepared shuffle would make the next commit late as well.
async fn wait_for_preparation_start(rounds: &Rounds, round: Round) {
    rounds.context.sleep_until_round_time(round, START_FRACTION).await;
    let is_idle = |state: &LedgerState| state.sealed.is_none() && get_first_attempt(state).round >= round;
    tokio::select! {
        biased;
        _ = rounds.context.ledger.wait_for_state(is_idle) => {}
        () = rounds.context.sleep_until_round_time(round, LATEST_START_FRACTION) => {}
    }
}

/// Prepares the shuffle of `id.round`, in one attempt. After a failure, that shuffle computes its own randomness.
async fn run_preparation(rounds: &Rounds, id: AttemptId) -> Option<Preparation> {
    let (view, round) = (rounds.context.get_view(), id.round);
    if view.state.exclusions.get_excluded().contains(rounds.context.id) {
        return None;
    }
    let attempt = Attempt::new(&rounds.preparation_driver, &view.state, id, view.state.get_round_quorum());
    let result = tokio::select! {
        biased;
        () = rounds.preparation.wait_for_shuffle(round) => Err(AttemptError::Superseded),
        result = attempt.run_work(|leader| compute_preparation(&attempt, leader)) => result,
        () = rounds.context.sleep_until_round_time(round + 1, START_FRACTION) => Err(AttemptError::Timeout("the preparation")),
    };
    let preparation = result.inspect_err(|error| tracing::warn!(round, %error, "preparation aborted")).ok()?;
    tracing::debug!(round, millis_after_deadline = rounds.context.get_millis_after_deadline(round), "shuffle prepared");
    Some(preparation)
}

/// Prepares each round's shuffle, whatever the ledger's stage is.
pub async fn run_preparations(rounds: &Rounds) -> Result<Infallible, ServerError> {
    let mut earliest_round = 0;
    loop {
        rounds.context.wait_for_membership().await;
        let earliest = AttemptId::from_round(0, rounds.context.get_round().max(earliest_round));
        let start = wait_for_preparation_start(rounds, earliest.round);
        let round = wait_for_due_attempt(&rounds.preparation_driver, earliest, start).await.round;
        earliest_round = round + 1;
        let latest_entry = rounds.context.parameters.get_round_time(round, LATEST_ENTRY_FRACTION);
        if rounds.context.environment.clock.get_unix_millis() <= latest_entry {
            rounds.preparation.set_running(round);
            rounds.preparation.store_result(run_preparation(rounds, AttemptId::from_round(0, round)).await);
        }
    }
}

fn count_submissions(manifest: &Manifest<Inputs>) -> usize {
    manifest.inputs.values().map(|selection| selection.inputs.len()).sum()
}

fn is_usable(attempt: &Attempt<'_>, manifest: &Manifest<Inputs>, preparation: &Preparation) -> bool {
    let (state, lanes) = (attempt.state, attempt.get_lanes(manifest.participants.len()));
    preparation.is_usable(state.get_parameters(), state.threshold, lanes, count_submissions(manifest))
}

/// Returns a manifest of the holders of this leader's `preparation`, with its digest, if that loses few servers and no
/// submission. Otherwise it returns a manifest of all servers.
pub fn build_prepared_manifest(
    attempt: &Attempt<'_>,
    reports: &BTreeMap<ServerId, PreparedReport>,
    preparation: Option<&Preparation>,
) -> Manifest<(Inputs, Option<Digest>)> {
    let build_for_digest = |digest: Option<Digest>| {
        let holders = reports.iter().filter(|(_, (_, held))| digest.is_none() || *held == digest);
        build_manifest(attempt.state, &holders.map(|(&id, (report, _))| (id, report)).collect())
    };
    let complete = build_for_digest(None);
    let min_count = reports.len() - reports.len() / SERVERS_PER_UNPREPARED_SERVER;
    let prepared = preparation.and_then(|preparation| {
        let digest = Some(preparation.get_digest());
        let manifest = build_for_digest(digest);
        let is_sufficient = manifest.participants.len() >= min_count.max(attempt.state.get_round_quorum())
            && count_submissions(&manifest) >= count_submissions(&complete);
        (is_sufficient && is_usable(attempt, &manifest, preparation)).then_some((manifest, digest))
    });
    let (Manifest { participants, inputs }, digest) = prepared.unwrap_or((complete, None));
    Manifest { participants, inputs: (inputs, digest) }
}

/// Returns this server's `preparation` if the leader has named it by `digest`, and discards it otherwise.
pub fn check_preparation(
    attempt: &Attempt<'_>,
    manifest: &Manifest<Inputs>,
    digest: Option<Digest>,
    preparation: Option<Preparation>,
) -> Result<Option<Preparation>, &'static str> {
    let Some(digest) = digest else { return Ok(None) };
    let preparation = preparation.filter(|own| own.get_digest() == digest && is_usable(attempt, manifest, own));
    preparation.map(Some).ok_or("it names a preparation that this server cannot use")
}
