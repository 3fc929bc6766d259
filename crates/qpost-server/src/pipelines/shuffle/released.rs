//! An attempt to complete a round that version 0.1.0 sealed before the upgrade.

use std::collections::BTreeMap;

use qpost_mpc::complete_sealed_round;
use qpost_protocol::legacy::encode_stamp;
use qpost_protocol::{ServerId, ServerSet, SubmissionSet};

use super::Rounds;
use super::destination::{AttemptResult, build_destination, build_result, check_holders};
use crate::Phase;
use crate::attempt::{Attempt, AttemptError};
use crate::ledger::V1SealedRound;
use crate::pipelines::lanes::start_session;

/// Lists the holders of the sealed shares and those of the mailboxes.
fn list_holders(reports: &BTreeMap<ServerId, [bool; 2]>) -> Result<[ServerSet; 2], AttemptError> {
    let find_holders = |index: usize| reports.iter().filter(|(_, held)| held[index]).map(|(&id, _)| id).collect();
    Ok([0, 1].map(find_holders))
}

pub async fn run_completion(
    rounds: &Rounds,
    attempt: &Attempt<'_>,
    seal: &V1SealedRound,
) -> Result<AttemptResult, AttemptError> {
    let state = attempt.state;
    let (shares, mailboxes) =
        (rounds.results.load_shuffled_shares(state).await, rounds.results.load_mailboxes(state).await);
    let manifest = attempt.agree_on_manifest(&[shares.is_some(), mailboxes.is_some()], |_| true, list_holders).await?;
    let [holders, mailbox_holders] =
        manifest.inputs.each_ref().map(|holders| holders.intersection(&manifest.participants));
    check_holders(state, "sealed shares", &holders, seal.layout.get_degree())?;
    let destination = build_destination(attempt, mailbox_holders, mailboxes)?;
    let stamp =
        encode_stamp(seal.accepted.iter_rounds().map(|(round, _)| round).fold(seal.round, u64::min)..=seal.round);

    rounds.context.report_phase(seal.round, Phase::Shuffle);
    let (mut session, lanes) = start_session(attempt, &manifest, false);
    let output = complete_sealed_round(&mut session, lanes, (seal.layout, holders, shares), stamp, destination).await?;
    build_result(
        attempt,
        &manifest,
        (seal.round, seal.accepted.clone(), SubmissionSet::default()),
        Vec::new(),
        0,
        (output, false),
    )
}
