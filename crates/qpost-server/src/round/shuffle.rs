//! An attempt at steps 3 to 6: validate, pad and shuffle the forwarded cells, up to the seal.

use qpost_mpc::{Preparation, shuffle_cells};
use qpost_protocol::{Digest, ServerId};

use super::Rounds;
use super::losses::{check_losses, get_max_ambiguous_count};
use super::manifest::{build_input_groups, build_report, check_manifest, classify_submissions, compare_submissions};
use super::prepare::{PreparedReport, build_prepared_manifest, check_preparation};
use crate::Phase;
use crate::attempt::{Attempt, AttemptError, Manifest};
use crate::entry::join_forwarded_pieces;
use crate::ledger::{Action, ActionKind, LedgerView, Seal};

/// Runs the attempt, and returns its action once this server's shuffled shares are fsynced.
pub async fn run_shuffle(
    rounds: &Rounds,
    attempt: &Attempt<'_>,
    view: &LedgerView,
    leader: ServerId,
    preparation: Option<Preparation>,
) -> Result<Action, AttemptError> {
    let (state, round) = (attempt.state, attempt.id.round);
    let mut joined = join_forwarded_pieces(&rounds.entry, view, round).await;
    joined
        .held
        .values()
        .flatten()
        .for_each(|(&id, share)| rounds.context.observer.observe_cell_share(id, &share.elements));
    joined
        .held
        .values_mut()
        .flatten()
        .for_each(|(_, share)| rounds.context.observer.intercept_input_share(&mut share.elements));
    let report = build_report(attempt, &rounds.entry, &joined);
    let prepared_report = (report, preparation.as_ref().map(Preparation::get_digest));
    let build_manifest = |reports: &_| Ok(build_prepared_manifest(attempt, reports, preparation.as_ref()));
    let Manifest { participants, inputs: (inputs, preparation_digest) } =
        attempt.agree_on_manifest(leader, &prepared_report, build_manifest).await?;
    let (manifest, (report, _)) = (Manifest { participants, inputs }, prepared_report);
    let refuse = |reason| AttemptError::ManifestRefused { leader, reason };
    check_manifest(attempt, &manifest, &report).map_err(refuse)?;
    let preparation = check_preparation(attempt, &manifest, preparation_digest, preparation).map_err(refuse)?;
    let groups = build_input_groups(attempt, &manifest.inputs, &report, joined.held);
    let limit = get_max_ambiguous_count(&manifest.inputs, attempt.id.index);

    tracing::debug!(round, is_prepared = preparation.is_some(), "manifest accepted");
    rounds.context.report_phase(round, Phase::Shuffle);
    let lanes = attempt.get_lanes(manifest.participants.len());
    let mut session = attempt.start_session(leader, &manifest, Digest::default());
    let shuffle =
        async { Ok(shuffle_cells(&mut session, state.get_parameters(), lanes, groups, limit, preparation).await?) };
    let comparisons = compare_submissions(attempt, &manifest, &report);
    let current = comparisons.iter().flat_map(|comparison| comparison.current.iter()).collect();
    let (shuffled, omitted_count) =
        attempt.run_with_comparison::<PreparedReport, _>(leader, comparisons, shuffle).await?;
    check_losses(&current, omitted_count, &manifest.inputs, &shuffled.ambiguous)?;

    rounds.context.report_phase(round, Phase::Seal);
    let (accepted, rejected) = classify_submissions(&manifest.inputs, &shuffled.rejected, &shuffled.unproven);
    let seal = Seal { round, accepted, rejected, coin: shuffled.coin, layout: shuffled.shares.get_layout() };
    let action =
        attempt.build_action(manifest.participants, shuffled.lanes, shuffled.transcript, ActionKind::Seal(seal));
    rounds.results.save_shares(&action, shuffled.shares).await?;
    Ok(action)
}
