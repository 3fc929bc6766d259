//! Location of the dealers that made a check fail. None of it runs while all checks pass.
//!
//! Every accusation is sound: if at most `threshold` servers cheat, an honest server never accuses an
//! honest one, whatever the leader and the network do.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use qpost_field::{
    Fp, Matrix, Prf, compute_parity_matrix, decode_elements, dot_product, encode_elements, locate_errors_from_syndromes,
};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{ServerId, ServerSet};

use crate::agreement::agree_on_dealers;
use crate::coin::Coin;
use crate::inbox::Kind;
use crate::open::open_all;
use crate::quorum::Quorum;
use crate::reshare::{Checks, Dealings};
pub(crate) use crate::session::select_servers;
use crate::session::{Collection, get_server_points};
use crate::{Channel, Layout, MpcError, Session, Step, Tensor};

/// What one server has learned about the others in one session.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// The servers that certainly cheated.
    pub accused: ServerSet,
    /// The servers that left before a wrong value could be located. They may be honest.
    pub suspected: ServerSet,
}

/// This server's shares of the random sharing that each dealer of one exchange has dealt. Only digests use it.
pub(crate) struct DigestMask {
    /// At least the degree of every dealing of the exchange.
    pub degree: usize,
    pub dealers: ServerSet,
    pub shares: Vec<Fp>,
    pub coin: Coin,
}

/// Iterates over the mask and the dealings of each exchange of `unverified`.
fn iter_exchanges(unverified: &[Arc<Dealings>]) -> impl Iterator<Item = (&DigestMask, &[Arc<Dealings>])> {
    let get_address = |dealings: &Dealings| dealings.mask.as_ref().map(Arc::as_ptr);
    let exchanges = unverified.chunk_by(move |left, right| get_address(left) == get_address(right));
    exchanges.filter_map(|dealings| Some((dealings[0].mask.as_deref()?, dealings)))
}

fn get_digest_degree(unverified: &[Arc<Dealings>]) -> usize {
    iter_exchanges(unverified).map(|(mask, _)| mask.degree).max().unwrap_or(0)
}

/// Returns one digest for each participant: this server's share of a masked random combination of the
/// participant's unverified dealings. The digests of an honest dealer lie on one polynomial.
fn compute_digests<C: Channel>(session: &Session<C>) -> Vec<Fp> {
    let (degree, point) = (get_digest_degree(&session.unverified), session.get_own_point());
    // The shifted term tests a polynomial of a lower degree against its own degree.
    let draw_factor =
        |stream: &mut Prf, shift: usize| stream.next_element() + stream.next_element() * point.pow(shift as u64);
    let mut digests: BTreeMap<ServerId, Fp> = session.config.participants.iter().map(|id| (id, Fp::ZERO)).collect();
    let mut add_term = |dealer, term: Fp| _ = digests.entry(dealer).and_modify(|digest| *digest += term);
    for (mask, all_dealings) in iter_exchanges(&session.unverified) {
        // This factor multiplies the mask plus a combination of at most the mask's degree, which is a random polynomial.
        let exchange_factor = draw_factor(&mut mask.coin.create_stream("digests"), degree - mask.degree);
        mask.dealers.iter().zip(&mask.shares).for_each(|(dealer, &share)| add_term(dealer, exchange_factor * share));
        for dealings in all_dealings {
            let mut stream = dealings.coin.create_stream("digests");
            let weights = stream.take_elements(dealings.shares.column_count());
            let factor = exchange_factor * draw_factor(&mut stream, mask.degree - dealings.layout.degree);
            for (dealer, shares) in dealings.dealers.iter().zip(dealings.iter_shares()) {
                add_term(dealer, factor * dot_product(&weights, shares));
            }
        }
    }
    digests.into_values().collect()
}

/// Sends this server's digests to `receivers`, whose shares of the current opening are or may be wrong.
///
/// A mask hides one combination only. So the `senders` of the opening, which share this server's
/// transcript and hence its coins, must be so many that no other transcript has as many.
pub(crate) fn send_digests<C: Channel>(session: &mut Session<C>, senders: &ServerSet, receivers: &ServerSet) {
    if receivers.is_empty() || 2 * senders.len() <= session.config.participants.len() + session.config.threshold {
        return;
    }
    let mut body = Vec::new();
    encode_elements(&compute_digests(session), &mut body);
    receivers.iter().for_each(|receiver| session.send_message(receiver, Step::Digests, Kind::Digests, &body));
}

/// Decodes the digests of the other `senders` of the current opening, and accuses each dealer whose
/// dealings lie on no polynomial, or that gave this server a share off its polynomial.
pub(crate) async fn accuse_inconsistent_dealers<C: Channel>(session: &mut Session<C>, senders: &ServerSet) {
    let (own_id, threshold) = (session.config.own_id, session.config.threshold);
    let dealer_count = session.config.participants.len();
    let degree = get_digest_degree(&session.unverified);
    let quorum_size = get_dealer_quorum(threshold, degree);
    let mut received = BTreeMap::new();
    let accept = |sender, body: Bytes| {
        let digests = decode_elements(&body).ok().filter(|digests| digests.len() == dealer_count);
        digests.map(|digests| received.insert(sender, digests)).is_some()
    };
    let mut collection = Collection::new(Step::Digests, Kind::Digests);
    if session
        .collect_messages(&mut collection, &Quorum::from_count(senders, quorum_size), senders, accept)
        .await
        .is_err()
    {
        return;
    }
    received.insert(own_id, compute_digests(session));
    let (holders, holder_count) = (received.keys().copied().collect(), received.len());
    let points = get_server_points(&holders);
    let digests = Matrix::from_vec(holder_count, dealer_count, received.into_values().flatten().collect());
    let syndromes = compute_parity_matrix(&points, degree).multiply(&digests).transpose();
    for (dealer, syndromes) in session.config.participants.iter().zip(syndromes.iter_rows()) {
        // The digests of an honest dealer have at most `threshold` errors, and this server's is not one.
        let errors = locate_errors_from_syndromes(&points, syndromes)
            .filter(|errors| errors.len() <= threshold && holder_count - errors.len() >= quorum_size);
        let has_cheated = match errors {
            Some(errors) => select_servers(&holders, &errors).contains(own_id),
            None => holder_count >= quorum_size + threshold,
        };
        if has_cheated {
            session.evidence.accused.insert(dealer);
        }
    }
}

/// The syndromes of one request's dealings, among some of its dealers.
pub(crate) struct Syndromes {
    dealers: ServerSet,
    /// `[1, syndrome; lane]`.
    tensor: Tensor,
}

impl Syndromes {
    /// Computes the syndromes of a random combination of the values that the dealers in `candidates` dealt.
    ///
    /// They depend only on the differences between those values and the source's polynomials.
    pub fn compute(dealings: &Dealings, candidates: &ServerSet) -> Option<Self> {
        let dealers = dealings.dealers.intersection(candidates);
        let source_degree = dealings.get_source_layout()?.degree;
        if dealers.len() <= source_degree + 1 {
            return None;
        }
        let weights = dealings.coin.create_stream("syndromes").take_elements(dealings.shares.column_count());
        let rows = dealings.dealers.iter().zip(dealings.iter_shares()).filter(|(dealer, _)| dealers.contains(*dealer));
        let digests: Vec<Fp> = rows.map(|(_, shares)| dot_product(&weights, shares)).collect();
        let shares = compute_parity_matrix(&get_server_points(&dealers), source_degree).multiply_vector(&digests);
        let column_count = dealings.layout.lanes;
        let layout = Layout { plane_count: 1, row_count: shares.len(), column_count, ..dealings.layout };
        Some(Self { dealers, tensor: Tensor::from_shares(layout, shares)? })
    }

    /// Returns `[1, 1; lane]`, a random combination of the syndromes of `dealings` among all its dealers.
    pub fn compute_combination(dealings: &Dealings) -> Option<Tensor> {
        let Self { tensor, .. } = Self::compute(dealings, &dealings.dealers)?;
        let weights = dealings.coin.create_stream("syndrome rows").take_elements(tensor.get_shares().len());
        let share = dot_product(&weights, tensor.get_shares());
        Tensor::from_shares(Layout { row_count: 1, ..tensor.get_layout() }, vec![share])
    }
}

/// The dealers whose values differ from the nearest polynomial in one lane.
pub(crate) struct ErrorSet {
    pub dealers: ServerSet,
    /// Whether `threshold` other dealers could not have produced the same syndromes.
    pub is_certain: bool,
}

/// Opens the syndromes of each of `dealings` among `candidates`. Returns, for each, the nonempty error sets
/// of the lanes that decode.
pub(crate) async fn locate_wrong_values<C: Channel>(
    session: &mut Session<C>,
    dealings: &[Arc<Dealings>],
    candidates: &ServerSet,
) -> Result<Vec<Vec<ErrorSet>>, MpcError> {
    let all_syndromes: Vec<_> = dealings.iter().map(|dealings| Syndromes::compute(dealings, candidates)).collect();
    let tensors: Vec<&Tensor> = all_syndromes.iter().flatten().map(|syndromes| &syndromes.tensor).collect();
    let mut opened = open_all(session, Step::DealerSyndromes, &tensors, Quorum::default()).await?.into_iter();
    let decode_lanes = |syndromes: Option<Syndromes>| {
        let (Syndromes { dealers, tensor }, opened) = (syndromes?, opened.next()?);
        let (Layout { row_count, lanes, .. }, points) = (tensor.get_layout(), get_server_points(&dealers));
        let decode_lane = |lane| {
            let values: Vec<Fp> = (0..row_count).map(|row| opened.get_value(0, row, lane)).collect();
            let errors = locate_errors_from_syndromes(&points, &values).filter(|errors| !errors.is_empty())?;
            let is_certain = errors.len() + session.config.threshold <= row_count;
            Some(ErrorSet { dealers: select_servers(&dealers, &errors), is_certain })
        };
        Some((0..lanes).filter_map(decode_lane).collect())
    };
    Ok(all_syndromes.into_iter().map(decode_lanes).map(Option::unwrap_or_default).collect())
}

/// Accuses the dealers of each certain error set. The honest dealers must hold correct shares of the source.
pub(crate) fn accuse_dealers<C: Channel>(session: &mut Session<C>, error_sets: &[Vec<ErrorSet>]) {
    for errors in error_sets.iter().flatten().filter(|errors| errors.is_certain) {
        session.evidence.accused = session.evidence.accused.union(&errors.dealers);
    }
}

/// Removes `error_sets` from `dealers`, smallest first, as long as `min_dealer_count` dealers remain.
pub(crate) fn remove_dealers<'a>(
    dealers: &ServerSet,
    error_sets: impl Iterator<Item = &'a ServerSet>,
    min_dealer_count: usize,
) -> ServerSet {
    let mut error_sets: Vec<_> = error_sets.collect();
    error_sets.sort_by_key(|errors| errors.len());
    error_sets.into_iter().fold(dealers.clone(), |dealers, errors| {
        Some(dealers.difference(errors)).filter(|remaining| remaining.len() >= min_dealer_count).unwrap_or(dealers)
    })
}

impl Dealings {
    /// Returns the dealers outside `error_sets`, or as few others as still determine the source.
    pub fn select_correct_dealers(&self, error_sets: &[ErrorSet]) -> ServerSet {
        let min_dealer_count = self.get_source_layout().map_or(self.dealers.len(), |source| source.degree + 1);
        remove_dealers(&self.dealers, error_sets.iter().map(|errors| &errors.dealers), min_dealer_count)
    }
}

/// Accuses the dealers that reshared wrong values, after `dealings` passed the degree check and failed the
/// syndrome check.
///
/// An honest server that was dealt a wrong share also reshares wrong values, and its syndromes would reveal
/// its other shares. So only the dealers that every server has seen pass the degree check are decoded.
pub(crate) async fn accuse_wrong_dealers<C: Channel>(
    session: &mut Session<C>,
    mut dealings: Vec<Arc<Dealings>>,
) -> Result<(), MpcError> {
    dealings.retain(|dealings| dealings.checks == Checks::DegreeAndSyndromes);
    session.broadcast_message(Step::DealerSyndromes, Kind::Shares, &[]);
    let candidates = agree_on_dealers(session, Step::DealerSyndromes, &Quorum::default(), |_, _| true).await?;
    let error_sets = locate_wrong_values(session, &dealings, &candidates).await?;
    accuse_dealers(session, &error_sets);
    if error_sets.iter().all(Vec::is_empty) {
        let dealers = dealings.iter().fold(ServerSet::default(), |all, dealings| all.union(&dealings.dealers));
        session.evidence.suspected = dealers.difference(&candidates);
    }
    Ok(())
}
