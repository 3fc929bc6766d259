//! Correction of the dealers' shares of clients' sharings, after a nonzero syndrome.
//!
//! A wrong share may be the fault of its dealer or of a client, so nobody is dropped or accused for it. Each
//! input is decoded on its own, and each dealer privately learns the errors of its shares. Afterwards the honest
//! dealers hold consistent shares of every input, so a further nonzero syndrome is a dealer's fault.
//!
//! A dealer that lacks an input declares an erasure. It enters no syndrome of that input, and never counts toward its
//! dealer quorum. Everything that is opened is a linear function of errors under any coin, so it needs no mask.
//! `docs/protocol/correction.md` has the argument.

mod decoder;
mod erasures;
mod nonces;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use qpost_field::Fp;
use qpost_protocol::parameters::{get_dealer_quorum, get_degree};
use qpost_protocol::poll::Nonce;
use qpost_protocol::{ServerId, ServerSet};

use self::decoder::{Assignment, Decoder};
use self::erasures::{distribute_erasures, encode_flags, request_flags};
use self::nonces::{DealtNonces, compare_nonces, erase_conflicting_shares, share_nonces};
use crate::coin::{CHALLENGE_COUNT, Coin};
use crate::error::require_argument;
use crate::layer::{Request, Shared, collect_all_dealings, open, open_privately, take_array};
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor, balance_lanes};

/// The most sharings for which decoding every inconsistent input at once is preferred to the exchanges of a sample.
const MAX_UNSAMPLED_SHARINGS: usize = 256;

/// The sharings of some clients, which have the same degree and number of rows.
pub(crate) struct ClientSharings {
    pub holders: ServerSet,
    pub degree: usize,
    pub input_count: usize,
    pub row_count: usize,
    /// This server's shares of each input that it holds, or `None` if it deals nothing.
    pub shares: Option<Vec<Option<Vec<Fp>>>>,
    /// The inputs that this server lacks because their client has sent it no valid share.
    pub refuted: BTreeSet<usize>,
}

impl ClientSharings {
    /// Fails unless `shares` has `input_count` entries, and each share `row_count` elements.
    pub fn check_lengths(&self) -> Result<(), MpcError> {
        let Some(shares) = &self.shares else { return Ok(()) };
        require_argument(shares.len() == self.input_count, "shares must have one entry for each input")?;
        let has_all_rows = shares.iter().flatten().all(|share| share.len() == self.row_count);
        require_argument(has_all_rows, "the shares of an input must have one element per row")
    }

    /// Moves the shares of the ascending `inputs` into sharings of their own.
    pub fn take_inputs(&mut self, inputs: &[usize]) -> Self {
        let take_shares =
            |shares: &mut Vec<Option<_>>| inputs.iter().map(|&input| shares.get_mut(input)?.take()).collect();
        Self {
            holders: self.holders.clone(),
            input_count: inputs.len(),
            shares: self.shares.as_mut().map(take_shares),
            refuted: (0..inputs.len()).filter(|&index| self.refuted.contains(&inputs[index])).collect(),
            ..*self
        }
    }

    /// Inverts [`Self::take_inputs`] after a correction of `part`. A server that has no shares of it keeps none at all.
    pub fn restore_inputs(&mut self, inputs: &[usize], part: Self) {
        self.holders = part.holders;
        self.shares = self.shares.take().zip(part.shares).map(|(mut shares, corrected)| {
            inputs.iter().zip(corrected).for_each(|(&input, share)| shares[input] = share);
            shares
        });
    }

    /// Returns this server's shares, unless it lacks one. Outside a correction, such a server must deal nothing.
    pub fn get_complete_shares(&self) -> Option<Vec<&[Fp]>> {
        self.shares.as_ref()?.iter().map(Option::as_deref).collect()
    }
}

/// The outcome of [`correct_sharings`].
#[derive(Default)]
pub(crate) struct Correction {
    /// The inputs that do not decode, in ascending order. Their shares are now zero.
    pub invalid: Vec<usize>,
    /// The invalid inputs that `threshold` Byzantine dealers and delayed messages could have caused, in ascending order.
    pub ambiguous: Vec<usize>,
    /// The invalid inputs that could be valid with more present dealers, refuted or not, in ascending order.
    pub unproven: Vec<usize>,
    /// The nonce of the sharing that each input now has, if nonces were dealt and this server has corrected shares.
    pub nonces: Option<Vec<Nonce>>,
}

impl Correction {
    fn list_input_sets(&mut self) -> [&mut Vec<usize>; 3] {
        [&mut self.invalid, &mut self.ambiguous, &mut self.unproven]
    }

    /// Replaces each index by the result of `get_input`, which must preserve their order.
    pub fn map_inputs(mut self, get_input: impl Fn(usize) -> usize) -> Self {
        self.list_input_sets().into_iter().flatten().for_each(|index| *index = get_input(*index));
        self
    }

    /// Adds the correction of `other` inputs of the same sharings.
    pub fn merge(&mut self, mut other: Self) {
        for (inputs, other_inputs) in self.list_input_sets().into_iter().zip(other.list_input_sets()) {
            inputs.append(other_inputs);
            inputs.sort_unstable();
        }
    }
}

/// The verified dealings of some sharings.
struct Dealt {
    decoder: Decoder,
    /// What this server has dealt for each input.
    values: Option<Vec<Vec<Fp>>>,
}

/// Corrects the shares of `sharings`, and reduces its holders to those that took part, which then lack none.
///
/// `nonces` has the nonce of each share, and any value for a missing one. All servers may pass `None` instead only if
/// the honest holders are known to have equal nonces.
///
/// It needs `2 threshold + 2 lanes - 1` servers, and uses more than `min_lanes` lanes only if `threshold` further
/// servers are live.
pub(crate) async fn correct_sharings<C: Channel>(
    session: &mut Session<C>,
    sharings: &mut ClientSharings,
    nonces: Option<&[Nonce]>,
    min_lanes: usize,
) -> Result<Correction, MpcError> {
    // The bytes of decoding depend on the fullest lane, which the clients must not choose.
    let mut inputs = Vec::from_iter(0..sharings.input_count);
    Coin(session.get_transcript()).shuffle_items("correction order", &mut inputs);
    let nonces = nonces.map(|nonces| share_nonces(sharings, nonces)).transpose()?;
    let (mut dealt, dealt_nonces) = deal_sharings(session, sharings, nonces.as_ref(), &inputs, min_lanes).await?;
    let nonces = match nonces.zip(dealt_nonces) {
        Some((nonces, DealtNonces::Conflicting(dealt_nonces))) => {
            let nonces = erase_conflicting_shares(session, sharings, nonces, *dealt_nonces, &inputs).await?;
            (dealt, _) = deal_sharings(session, sharings, None, &inputs, min_lanes).await?;
            nonces
        }
        Some((_, DealtNonces::Equal(nonces))) => Some(nonces),
        None => None,
    };
    Ok(Correction { nonces, ..decode_sharings(session, sharings, dealt, &inputs).await? })
}

/// Decodes each column of the dealings, and replaces the shares of `sharings` by the corrected ones.
async fn decode_sharings<C: Channel>(
    session: &mut Session<C>,
    sharings: &mut ClientSharings,
    Dealt { decoder, values: mut dealt }: Dealt,
    inputs: &[usize],
) -> Result<Correction, MpcError> {
    let threshold = session.config.threshold;
    sharings.holders = decoder.get_dealers().clone();
    let quorum = get_dealer_quorum(threshold, sharings.degree);

    let all_columns = BTreeSet::from_iter(0..inputs.len());
    let mut present = decoder.assign_present_dealers(&all_columns, &sharings.holders, quorum);
    let inconsistent = remove_inconsistent_columns(session, &decoder, &mut present).await?;
    let mut assignment = assign_dealers(session, &decoder, inconsistent, quorum).await?;
    assignment.retain(|dealers, _| dealers.len() >= quorum);
    // Errors are located in one combination of the rows, and confirmed in all.
    let unconfirmed = remove_inconsistent_columns(session, &decoder, &mut assignment).await?;
    merge_assignments(&mut assignment, present);

    let errors = open_privately(session, Step::InputErrors, decoder.compute_errors(&assignment)).await?;
    let invalid_columns = &all_columns - &assignment.into_values().flatten().collect();
    for (column, &input) in inputs.iter().enumerate() {
        let Some(shares) = &mut dealt else { break };
        if invalid_columns.contains(&column) {
            shares[input].fill(Fp::ZERO);
        } else if let Some(errors) = &errors {
            shares[input].iter_mut().zip(0..).for_each(|(share, row)| *share -= errors.get_value(row, 0, column));
        }
    }
    let is_dealer = sharings.holders.contains(session.config.own_id);
    sharings.shares = dealt.filter(|_| is_dealer).map(|shares| shares.into_iter().map(Some).collect());
    // An honest client's input decodes if a quorum of honest dealers has received it, and none of them refutes it.
    let is_ambiguous = |&column: &usize| {
        let refuted_count = decoder.get_refuted_count(column);
        let informed_count = decoder.get_present_dealers(column).len() + refuted_count;
        refuted_count <= threshold && (informed_count < quorum + threshold || unconfirmed.contains(&column))
    };
    let list_inputs = |columns: BTreeSet<usize>| {
        Vec::from_iter(BTreeSet::from_iter(columns.into_iter().map(|column| inputs[column])))
    };
    let ambiguous = list_inputs(invalid_columns.iter().copied().filter(is_ambiguous).collect());
    let is_unproven = |&column: &usize| {
        decoder.get_present_dealers(column).len() < quorum + threshold || unconfirmed.contains(&column)
    };
    let unproven = list_inputs(invalid_columns.iter().copied().filter(is_unproven).collect());
    Ok(Correction { invalid: list_inputs(invalid_columns), ambiguous, unproven, nonces: None })
}

/// Has every holder deal `[row, 1; column]`, where a column is an index into `inputs`, and verifies the degrees.
/// The same messages carry `nonces`, which therefore have the same dealers and erasures. If those conflict, the
/// dealings of the shares must be discarded.
async fn deal_sharings<C: Channel>(
    session: &mut Session<C>,
    sharings: &ClientSharings,
    nonces: Option<&ClientSharings>,
    inputs: &[usize],
    min_lanes: usize,
) -> Result<(Dealt, Option<DealtNonces>), MpcError> {
    let config = &session.config;
    let mut max_lanes = session.latest_receivers.len().saturating_sub(3 * config.threshold) / 2;
    if config.is_robust {
        // With more lanes, this layer's check needs more honest receivers than any other.
        max_lanes =
            max_lanes.min(Lanes::choose(config.member_count, config.participants.len(), config.threshold).product);
    }
    let lanes = balance_lanes(inputs.len(), max_lanes.max(min_lanes));
    let mut request_shares = |sharings: &ClientSharings| {
        let layout = Layout::new([sharings.row_count, inputs.len(), 1], 1, sharings.degree);
        // An opened polynomial mixes the columns of a tile outside its lanes, so a known value would reveal the true share.
        let mut draw_elements = || (0..sharings.row_count).map(|_| Fp::random(&mut session.rng)).collect();
        let values: Option<Vec<Vec<Fp>>> = (sharings.shares.as_ref())
            .map(|shares| shares.iter().map(|share| share.clone().unwrap_or_else(&mut draw_elements)).collect());
        let arrange_shares =
            |shares: &Vec<Vec<Fp>>| Tensor::from_fn(layout, |_, row, column| shares[inputs[column]][row]);
        let source = values.as_ref().map(arrange_shares);
        (Request::transpose(Shared::new(layout, sharings.holders.clone(), source), lanes), values)
    };
    let (request, values) = request_shares(sharings);
    let (nonce_request, nonce_values) = nonces.map(request_shares).unzip();
    let flags = sharings.shares.as_ref().map(|shares| encode_flags(shares, &sharings.refuted, inputs));
    let requests = nonce_request.into_iter().chain([request, request_flags(&sharings.holders, inputs.len(), flags)]);
    let (dealers, mut all_dealings, coin) =
        collect_all_dealings(session, Step::InputShares, requests.collect()).await?;
    let [dealings, flags] = take_array(&mut all_dealings);
    let erasures = distribute_erasures(session, flags, inputs.len()).await?;
    let (degree, own_point) = (get_degree(session.config.threshold, lanes), session.get_own_point());
    let create_decoder = |dealings, sharings: &ClientSharings| {
        let layout = Layout::new([sharings.row_count, 1, inputs.len()], lanes, degree);
        Decoder::new(dealings, dealers.clone(), layout, erasures.clone(), sharings.degree, own_point, coin)
    };
    let dealt = Dealt { decoder: create_decoder(dealings, sharings), values };
    let Some((nonce_dealings, nonces)) = all_dealings.pop().zip(nonces) else { return Ok((dealt, None)) };
    let decoder = create_decoder(nonce_dealings, nonces);
    let nonces = compare_nonces(session, Dealt { decoder, values: nonce_values.flatten() }, inputs).await?;
    Ok((dealt, Some(nonces)))
}

fn merge_assignments(assignment: &mut Assignment, other: Assignment) {
    other.into_iter().for_each(|(dealers, columns)| assignment.entry(dealers).or_default().extend(columns));
}

/// Removes and returns the columns whose dealers in `assignment` dealt values that lie on no polynomial.
async fn remove_inconsistent_columns<C: Channel>(
    session: &mut Session<C>,
    decoder: &Decoder,
    assignment: &mut Assignment,
) -> Result<BTreeSet<usize>, MpcError> {
    if assignment.is_empty() {
        return Ok(BTreeSet::new());
    }
    let [opened] = open(session, Step::InputSyndromes, [&decoder.combine_syndromes(assignment)]).await?;
    let is_nonzero = |column: &mut usize| (0..CHALLENGE_COUNT).any(|row| opened.get_value(0, row, *column) != Fp::ZERO);
    let inconsistent = assignment.values_mut().flat_map(|columns| columns.extract_if(.., is_nonzero)).collect();
    assignment.retain(|_, columns| !columns.is_empty());
    Ok(inconsistent)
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
    let columns_by_lane = decoder.group_by_lane(&columns);
    let is_cheap = columns_by_lane.iter().all(|lane| lane.len() * decoder.count_syndromes() <= MAX_UNSAMPLED_SHARINGS);
    let depth = if is_cheap { columns.len() } else { 1 };
    let sample: BTreeSet<usize> = columns_by_lane.iter().flat_map(|lane| lane.iter().take(depth)).copied().collect();
    let mut assignment = Assignment::new();
    decode_columns(session, decoder, &sample, &mut assignment).await?;
    columns = &columns - &sample;
    let common = select_common_dealers(decoder.get_dealers(), &assignment, quorum);
    if !columns.is_empty() && common != *decoder.get_dealers() {
        let mut candidate = decoder.assign_present_dealers(&columns, &common, quorum);
        remove_inconsistent_columns(session, decoder, &mut candidate).await?;
        columns = &columns - &candidate.values().flatten().copied().collect();
        merge_assignments(&mut assignment, candidate);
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
            if let Some(dealers) =
                decoder.find_correct_dealers(column, |syndrome| opened.get_value(index, syndrome, lane))
            {
                let wrong_dealers = decoder.get_present_dealers(column).difference(&dealers);
                session.corrected_dealers = session.corrected_dealers.union(&wrong_dealers);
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
