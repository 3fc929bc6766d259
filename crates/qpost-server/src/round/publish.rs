//! An attempt at steps 7 and 8: publish the sealed cells and deliver their positions, up to the commit.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_mpc::{PublishInput, publish_cells};
use qpost_protocol::index::encode_stamp;
use qpost_protocol::parameters::{get_dealer_quorum, get_publish_lanes};
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::Rounds;
use super::results::PublishedShares;
use crate::Phase;
use crate::attempt::{Attempt, AttemptError, Manifest};
use crate::ledger::{Action, ActionKind, Commit, LedgerState, Seal, SealedRound};

#[derive(Serialize, Deserialize)]
struct Report {
    has_shuffled_shares: bool,
    has_mailbox_shares: bool,
}

#[derive(Serialize, Deserialize)]
struct Holders {
    shuffled: ServerSet,
    mailboxes: ServerSet,
}

fn build_manifest(reports: &BTreeMap<ServerId, Report>) -> Manifest<Holders> {
    let find_servers = |has_shares: fn(&Report) -> bool| {
        reports.iter().filter(|(_, report)| has_shares(report)).map(|(&id, _)| id).collect()
    };
    Manifest {
        participants: find_servers(|_| true),
        inputs: Holders {
            shuffled: find_servers(|report| report.has_shuffled_shares),
            mailboxes: find_servers(|report| report.has_mailbox_shares),
        },
    }
}

fn check_holders(
    state: &LedgerState,
    shares: &'static str,
    holders: &ServerSet,
    degree: usize,
) -> Result<(), AttemptError> {
    let (holder_count, quorum) = (holders.len(), get_dealer_quorum(state.threshold, degree));
    if holder_count < quorum { Err(AttemptError::TooFewHolders { shares, holder_count, quorum }) } else { Ok(()) }
}

/// Returns the stamp of the rounds in which the cells of `seal` were submitted.
fn compute_stamp(seal: &Seal) -> Fp {
    let rounds = seal.accepted.iter_rounds().map(|(round, _)| round);
    let (first, last) =
        rounds.fold((seal.round, seal.round), |(first, last), round| (first.min(round), last.max(round)));
    encode_stamp(first..=last)
}

/// Runs the attempt, and returns its action once this server's rows and mailboxes are fsynced.
pub async fn run_publish(
    rounds: &Rounds,
    attempt: &Attempt<'_>,
    sealed: &SealedRound,
    leader: ServerId,
) -> Result<Action, AttemptError> {
    let (state, seal) = (attempt.state, &sealed.seal);
    let shuffled = rounds.results.load_shuffled_shares(state).await;
    let mailboxes = rounds.results.load_published_shares(state).await.map(|published| published.mailboxes);
    let report = Report { has_shuffled_shares: shuffled.is_some(), has_mailbox_shares: mailboxes.is_some() };
    let manifest = attempt.agree_on_manifest(leader, &report, |reports| Ok(build_manifest(reports))).await?;
    let shuffled_holders = manifest.inputs.shuffled.intersection(&manifest.participants);
    let mailbox_holders = manifest.inputs.mailboxes.intersection(&manifest.participants);
    let mailbox_layout = state.committed.as_ref().map(|committed| committed.mailbox_layout);
    check_holders(state, "sealed shares", &shuffled_holders, seal.layout.get_degree())?;
    mailbox_layout.iter().try_for_each(|layout| check_holders(state, "mailboxes", &mailbox_holders, layout.degree))?;

    rounds.context.report_phase(seal.round, Phase::Publish);
    let first_row = state.rows.end;
    let input = PublishInput {
        shuffled: shuffled.filter(|_| shuffled_holders.contains(rounds.context.id)),
        shuffled_layout: seal.layout,
        shuffled_holders,
        mailboxes: mailboxes.filter(|_| mailbox_holders.contains(rounds.context.id)),
        mailbox_layout,
        mailbox_holders,
        coin: seal.coin,
        first_row,
        code_lanes: state.codes.list_maintained_lanes(),
        stamp: compute_stamp(seal),
    };
    let participant_count = manifest.participants.len();
    let lanes = get_publish_lanes(participant_count, state.threshold, seal.layout.get_lanes());
    let lanes = lanes.min(attempt.get_lanes(participant_count));
    let mut session = attempt.start_session(leader, &manifest, sealed.digest);
    let published = publish_cells(&mut session, state.get_parameters(), lanes, input).await?;

    rounds.context.report_phase(seal.round, Phase::Commit);
    let mailbox_layout = published.mailboxes.get_layout();
    let lanes = mailbox_layout.lanes;
    let commit = Commit { added_row_count: published.rows.values().next().map_or(0, Vec::len) as u64, mailbox_layout };
    let action = attempt.build_action(manifest.participants, lanes, published.transcript, ActionKind::Commit(commit));
    let rows =
        published.rows.into_iter().map(|(lanes, rows)| (lanes, rows.into_iter().map(Into::into).collect())).collect();
    rounds.results.save_shares(&action, PublishedShares { first_row, rows, mailboxes: published.mailboxes }).await?;
    Ok(action)
}
