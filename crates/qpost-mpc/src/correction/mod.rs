//! Correction of the dealers' shares of clients' sharings, after a nonzero syndrome.
//!
//! A wrong share may be the fault of its dealer or of a client, so nobody is dropped or accused for it. Each
//! input is decoded on its own, and each dealer privately learns the errors of its shares. Afterwards the honest
//! dealers hold consistent shares of every input, so a further nonzero syndrome is a dealer's fault.
//!
//! Everything that is opened is a linear function of syndromes, which depend only on errors. That holds for any
//! coin, so it needs no mask.

mod decoder;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use qpost_field::Fp;
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{ServerId, ServerSet};

use self::decoder::{Assignment, Decoder};
use crate::coin::{CHALLENGE_COUNT, Coin};
use crate::error::require_argument;
use crate::open::{open, open_privately};
use crate::reshare::{Checks, deal_requests, take_array};
use crate::verify::{request_coin_mask, verify_dealing_degrees};
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor, balance_lanes};

/// The sharings of some clients, which have the same degree and number of rows.
pub(crate) struct ClientSharings {
    pub holders: ServerSet,
    pub degree: usize,
    pub input_count: usize,
    pub row_count: usize,
    /// This server's shares of each input, or `None` if it deals nothing.
    pub shares: Option<Vec<Vec<Fp>>>,
}

/// The condition under which an input is valid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Decoding {
    /// A dealer quorum is consistent, so cheaters cannot have altered the input.
    Verified,
    /// The errors are within half of the syndromes. The consumer must authenticate the input.
    Nearest,
}

/// The outcome of [`correct_sharings`].
pub(crate) struct Correction {
    /// The inputs that do not decode, in ascending order. Their shares are now zero.
    pub invalid: Vec<usize>,
    /// The number of invalid inputs that `threshold` cheating dealers could have caused.
    pub ambiguous_count: usize,
}

/// Replaces each missing share with `row_count` random elements.
///
/// The syndromes reveal the difference between a replacement and the true share. With a known replacement, whoever
/// withholds a share from an honest server would learn it.
pub(crate) fn fill_missing_shares<C: Channel>(
    session: &mut Session<C>,
    shares: Option<Vec<Fp>>,
    row_count: usize,
) -> Result<Vec<Fp>, MpcError> {
    let shares = shares.unwrap_or_else(|| (0..row_count).map(|_| Fp::random(&mut session.rng)).collect());
    require_argument(shares.len() == row_count, "the shares of an input must have one element per row")?;
    Ok(shares)
}

/// Corrects the shares of `sharings`, and reduces its holders to those that took part.
///
/// It needs `2 threshold + 2 lanes - 1` servers, and uses more than `min_lanes` lanes only if `threshold` further
/// servers are live.
pub(crate) async fn correct_sharings<C: Channel>(
    session: &mut Session<C>,
    sharings: &mut ClientSharings,
    decoding: Decoding,
    min_lanes: usize,
) -> Result<Correction, MpcError> {
    let threshold = session.config.threshold;
    // The bytes of decoding depend on the fullest lane, which the clients must not choose.
    let mut inputs = Vec::from_iter(0..sharings.input_count);
    Coin(session.get_transcript()).shuffle_items("correction order", &mut inputs);
    let decoder = deal_sharings(session, sharings, &inputs, decoding, min_lanes).await?;
    sharings.holders = decoder.get_dealers().clone();
    let quorum = get_dealer_quorum(threshold, sharings.degree);
    let min_dealer_count = if decoding == Decoding::Verified { quorum } else { sharings.degree + 1 };

    let all_columns = Assignment::from([(sharings.holders.clone(), Vec::from_iter(0..inputs.len()))]);
    let inconsistent = find_inconsistent_columns(session, &decoder, &all_columns).await?;
    let mut assignment = assign_dealers(session, &decoder, inconsistent.clone(), quorum).await?;
    assignment.retain(|dealers, _| dealers.len() >= min_dealer_count);
    // Errors are located in one combination of the rows, and confirmed in all.
    let unconfirmed = find_inconsistent_columns(session, &decoder, &assignment).await?;
    assignment.values_mut().for_each(|columns| columns.retain(|column| !unconfirmed.contains(column)));

    let errors = open_privately(session, Step::InputErrors, decoder.compute_errors(&assignment)).await?;
    let invalid_columns = &inconsistent - &assignment.into_values().flatten().collect();
    if let Some(shares) = &mut sharings.shares {
        for (column, &input) in inputs.iter().enumerate() {
            if invalid_columns.contains(&column) {
                shares[input].fill(Fp::ZERO);
            } else if let Some(errors) = &errors {
                shares[input].iter_mut().zip(0..).for_each(|(share, row)| *share -= errors.get_value(row, 0, column));
            }
        }
    }
    let mut invalid: Vec<usize> = invalid_columns.into_iter().map(|column| inputs[column]).collect();
    invalid.sort_unstable();
    let decodes_all_cheaters = sharings.holders.len() >= quorum + threshold;
    let ambiguous_count = if decodes_all_cheaters { unconfirmed.len() } else { invalid.len() };
    Ok(Correction { invalid, ambiguous_count })
}

/// Has every holder deal `[row, 1; column]`, where a column is an index into `inputs`, and verifies the degrees.
async fn deal_sharings<C: Channel>(
    session: &mut Session<C>,
    sharings: &ClientSharings,
    inputs: &[usize],
    decoding: Decoding,
    min_lanes: usize,
) -> Result<Decoder, MpcError> {
    let max_lanes = session.latest_dealers.len().saturating_sub(3 * session.config.threshold) / 2;
    let lanes = balance_lanes(inputs.len(), max_lanes.max(min_lanes));
    let layout = Layout::new([sharings.row_count, inputs.len(), 1], 1, sharings.degree);
    let arrange_shares = |shares: &Vec<Vec<Fp>>| Tensor::from_fn(layout, |_, row, column| shares[inputs[column]][row]);
    let source = sharings.shares.as_ref().map(arrange_shares);
    let checks = if decoding == Decoding::Verified { Checks::Degree } else { Checks::None };
    let requests = vec![
        Request::transpose_from(sharings.holders.clone(), layout, source, lanes).with_checks(checks),
        request_coin_mask(session.config.participants.len(), lanes),
        Request::randomize([1, CHALLENGE_COUNT, lanes], lanes).without_checks(),
    ];
    let [dealings, coin_mask, degree_mask] =
        take_array(&mut deal_requests(session, Step::InputShares, requests).await?);
    let checked = [dealings.clone(), coin_mask];
    let (coin, _) = verify_dealing_degrees(session, &checked, &[], &degree_mask.combine_all()).await?;
    Ok(Decoder::new(dealings, sharings.degree, session.get_own_point(), coin))
}

/// Returns the columns whose dealers in `assignment` dealt values that lie on no polynomial.
async fn find_inconsistent_columns<C: Channel>(
    session: &mut Session<C>,
    decoder: &Decoder,
    assignment: &Assignment,
) -> Result<BTreeSet<usize>, MpcError> {
    if assignment.is_empty() {
        return Ok(BTreeSet::new());
    }
    let [opened] = open(session, Step::InputSyndromes, [&decoder.combine_syndromes(assignment)]).await?;
    let is_nonzero = |&column: &usize| (0..CHALLENGE_COUNT).any(|row| opened.get_value(0, row, column) != Fp::ZERO);
    Ok(assignment.values().flatten().copied().filter(is_nonzero).collect())
}

/// Finds consistent dealers for each of `columns` that decodes.
///
/// A dealer can make every column inconsistent, and decoding all of them is expensive. So one column per lane is
/// decoded first, and the others are tested with the `quorum` dealers that were wrong least often.
async fn assign_dealers<C: Channel>(
    session: &mut Session<C>,
    decoder: &Decoder,
    mut columns: BTreeSet<usize>,
    quorum: usize,
) -> Result<Assignment, MpcError> {
    let sample: BTreeSet<usize> =
        decoder.group_by_lane(&columns).iter().filter_map(|lane| lane.first().copied()).collect();
    let mut assignment = Assignment::new();
    decode_columns(session, decoder, &sample, &mut assignment).await?;
    columns = &columns - &sample;
    let common = select_common_dealers(decoder.get_dealers(), &assignment, quorum);
    if !columns.is_empty() && common != *decoder.get_dealers() {
        let candidate = Assignment::from([(common.clone(), columns.iter().copied().collect())]);
        let inconsistent = find_inconsistent_columns(session, decoder, &candidate).await?;
        assignment.entry(common).or_default().extend(&columns - &inconsistent);
        columns = inconsistent;
    }
    decode_columns(session, decoder, &columns, &mut assignment).await?;
    Ok(assignment)
}

/// Opens all syndromes of `columns`, and adds the columns that decode to `assignment`.
async fn decode_columns<C: Channel>(
    session: &mut Session<C>,
    decoder: &Decoder,
    columns: &BTreeSet<usize>,
    assignment: &mut Assignment,
) -> Result<(), MpcError> {
    if columns.is_empty() {
        return Ok(());
    }
    let columns_by_lane = decoder.group_by_lane(columns);
    let [opened] = open(session, Step::InputSyndromes, [&decoder.pack_syndromes(&columns_by_lane)]).await?;
    for (lane, columns) in columns_by_lane.iter().enumerate() {
        for (index, &column) in columns.iter().enumerate() {
            if let Some(dealers) = decoder.find_correct_dealers(|syndrome| opened.get_value(index, syndrome, lane)) {
                assignment.entry(dealers).or_default().push(column);
            }
        }
    }
    Ok(())
}

/// Returns `dealers` without those that are wrong in the most columns of `assignment`, down to `quorum`.
fn select_common_dealers(dealers: &ServerSet, assignment: &Assignment, quorum: usize) -> ServerSet {
    let mut error_counts: BTreeMap<ServerId, usize> = BTreeMap::new();
    for (correct, columns) in assignment {
        dealers.difference(correct).iter().for_each(|id| *error_counts.entry(id).or_default() += columns.len());
    }
    let mut wrong = Vec::from_iter(error_counts);
    wrong.sort_by_key(|&(_, error_count)| Reverse(error_count));
    dealers.difference(&wrong.into_iter().map(|(id, _)| id).take(dealers.len().saturating_sub(quorum)).collect())
}
