//! The layer: one reshare whose results each receiver has verified itself, and that waits only for quorums.
//!
//! A server uses shares only if it has verified them under a coin that includes its own nonce, drawn after they arrived.
//! A server that is late for that discards them, deals nothing that depends on them, and keeps following the attempt.

mod agreement;
mod broadcast;
mod check;
mod collection;
mod dealing;
mod decision;
mod digests;
mod inputs;
mod leader;
mod open;
mod opening;
mod ranking;
mod received;
mod relay;
mod request;
mod shared;
mod signatures;
mod slices;
mod syndromes;
#[cfg(test)]
mod tests;
mod zero_mask;

use qpost_field::Matrix;
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::get_dealer_quorum;
use rand_chacha::ChaCha20Rng;

use self::agreement::Agreement;
pub use self::broadcast::{broadcast_digits, distribute_digits};
pub(crate) use self::broadcast::{count_packed_elements, distribute_elements, pack_digits, unpack_digits};
use self::check::{check_dealings, describe_masks};
pub(crate) use self::dealing::ELEMENT_BYTES;
pub(crate) use self::digests::MAX_PROOFS_PER_VICTIM;
pub(crate) use self::inputs::{ClientInputs, run_input_layer};
use self::open::exchange_endorsements;
pub use self::open::open;
pub(crate) use self::open::{open_all, open_privately, open_sums};
pub use self::ranking::get_spare_count;
use self::received::ReceivedDealings;
pub(crate) use self::request::Dealings;
use self::request::Part;
pub use self::request::Request;
pub use self::shared::Shared;
pub use self::signatures::SessionKeys;
pub(crate) use self::signatures::{DealingId, Purpose};
pub(crate) use self::slices::SLICE_COUNT;
pub use self::slices::SliceWeights;
use self::slices::slice_part;
use self::syndromes::remove_wrong_dealers;
pub(crate) use self::zero_mask::{build_zero_mask, request_zero_mask};
use crate::coin::Coin;
use crate::quorum::Quorum;
use crate::{Channel, MpcError, Session, SessionConfig, Step};

/// The outcome of a layer.
pub(crate) struct Layer {
    /// The result of each request.
    pub results: Vec<Shared>,
    /// The dealers of each request. It is empty if the layer had slices.
    pub dealers: Vec<ServerSet>,
    /// The dealings of those dealers.
    pub dealings: Vec<Shared<Dealings>>,
    /// A coin that no dealer could predict. The leader can choose among several.
    pub coin: Coin,
}

/// Runs `requests` in one layer, and returns their results.
pub async fn run_layer<C: Channel, const N: usize>(
    session: &mut Session<C>,
    step: Step,
    requests: [Request; N],
) -> Result<[Shared; N], MpcError> {
    Ok(take_array(&mut run_requests(session, step, requests.into()).await?.results))
}

/// Runs any positive number of `requests` in one layer.
///
/// Dealers of wrong values are removed. If the dealers are too few for that, the layer is repeated with all holders.
pub(crate) async fn run_requests<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<Layer, MpcError> {
    run_requests_for(session, step, requests, None).await
}

/// Like [`run_requests`], but deals only to `receivers`, unless the session is robust or they cannot pass a check. The other
/// participants still deal.
pub(crate) async fn run_requests_for<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
    receivers: Option<&ServerSet>,
) -> Result<Layer, MpcError> {
    for is_exhaustive in [false, true] {
        let skip_others = |plan: &mut Plan, SessionConfig { participants, is_robust, .. }: &SessionConfig| {
            plan.skipped = receivers
                .filter(|receivers| !is_robust && receivers.intersection(participants).len() >= plan.min_receiver_count)
                .map_or_else(ServerSet::default, |receivers| participants.difference(receivers));
        };
        let (plan, checked) = deal_and_check(session, (step, &requests), is_exhaustive, skip_others).await?;
        if checked.has_zero_syndromes {
            return Ok(plan.combine_dealings(checked));
        }
        if plan.has_slices {
            // The syndromes of all slices could exceed the frame limit, so only layers without them locate the dealer.
            session.has_stalled_slices = true;
        } else if let Some(checked) = remove_wrong_dealers(session, &plan, checked).await? {
            return Ok(plan.combine_dealings(checked));
        }
    }
    session.abort_on_error(Err(MpcError::NonzeroSyndrome))
}

/// Like [`run_requests`], but returns `None` if a syndrome is nonzero.
pub(crate) async fn try_requests<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<Option<Layer>, MpcError> {
    let (plan, checked) = deal_and_check(session, (step, &requests), false, |_, _| {}).await?;
    Ok(checked.has_zero_syndromes.then(|| plan.combine_dealings(checked)))
}

/// Has all holders deal `requests`, and verifies only the degrees. Returns the dealers,
/// the dealings of each request, and the coin.
pub(crate) async fn collect_all_dealings<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<(ServerSet, Vec<Shared<Dealings>>, Coin), MpcError> {
    // Honest dealers may hold two sharings of one client, and a syndrome would reveal their difference.
    let omit_syndromes = |plan: &mut Plan, _: &_| plan.parts.iter_mut().for_each(|part| part.has_syndromes = false);
    let (_, checked) = deal_and_check(session, (step, &requests), true, omit_syndromes).await?;
    Ok((checked.dealers, checked.dealings.unzip_all().skip(1).collect(), checked.coin))
}

/// Deals and checks `requests`, after `adjust_plan` has changed their plan.
///
/// If the leader gives up a layer with slices, the session has no further ones. The layer is then dealt again, with fresh
/// sharings and masks. No server opens a check of the first dealings under this transcript.
async fn deal_and_check<'a, C: Channel>(
    session: &mut Session<C>,
    (step, requests): (Step, &'a [Request]),
    is_exhaustive: bool,
    adjust_plan: impl Fn(&mut Plan, &SessionConfig),
) -> Result<(Plan<'a>, Checked), MpcError> {
    loop {
        let mut plan = Plan::new(session, step, requests, is_exhaustive)?;
        adjust_plan(&mut plan, &session.config);
        let result = plan.run_exchanges(session).await;
        match session.abort_on_error(result)? {
            Some(checked) => return Ok((plan, checked)),
            None => session.has_stalled_slices = true,
        }
    }
}

/// Removes the last `N` of `results`, which has one entry per request.
pub(crate) fn take_array<T, const N: usize>(results: &mut Vec<T>) -> [T; N] {
    let mut tail = results.drain(results.len() - N..);
    std::array::from_fn(|_| tail.next().expect("the drained range has N entries"))
}

/// The description of one layer. All servers with the same transcript agree on everything but the requests' shares.
struct Plan<'a> {
    step: Step,
    requests: &'a [Request],
    /// The masks, and then one part for each request or each of its slices.
    parts: Vec<Part>,
    /// The request of each part but the masks.
    request_indices: Vec<usize>,
    /// Whether the weights of the session have selected the holders of the parts.
    has_slices: bool,
    /// The servers that may deal some part.
    holders: ServerSet,
    /// The participants that receive no shares.
    skipped: ServerSet,
    /// The dealers that the parts need.
    quorum: Quorum,
    /// The fewest receivers that can pass the check, or those that the session requires.
    min_receiver_count: usize,
    /// Whether all holders deal, and the leader prefers enough dealers to locate `threshold` wrong ones.
    is_exhaustive: bool,
}

/// Dealings of the right degree.
struct Checked {
    dealers: ServerSet,
    /// One entry for each part.
    dealings: Shared<Vec<Dealings>>,
    coin: Coin,
    has_zero_syndromes: bool,
}

impl<'a> Plan<'a> {
    fn new<C: Channel>(
        session: &Session<C>,
        step: Step,
        requests: &'a [Request],
        is_exhaustive: bool,
    ) -> Result<Self, MpcError> {
        session.require_running()?;
        let (config, threshold) = (&session.config, session.config.threshold);
        let candidates = config.participants.difference(&session.convicted);
        // The location of wrong dealers needs each one's dealing of a whole request.
        let is_divided =
            !(is_exhaustive || config.is_robust || session.has_stalled_slices || step == Step::ProductCheck);
        let weights = config.slice_weights.as_ref().filter(|_| is_divided);
        let describe_parts = |(index, request): (usize, &Request)| {
            let part = request.describe_part(&candidates, threshold);
            let parts = match weights {
                Some(weights) => slice_part(session, weights, part),
                None => vec![part],
            };
            parts.into_iter().map(move |part| (index, part))
        };
        let (request_indices, mut parts): (Vec<_>, Vec<_>) =
            requests.iter().enumerate().flat_map(describe_parts).unzip();
        parts
            .insert(0, describe_masks(&parts, config.participants.len(), threshold, 1 + usize::from(config.is_robust)));
        let mut quorum = Quorum::default();
        parts.iter().for_each(|part| quorum.require_count(&part.holders, part.min_dealer_count));
        let min_receiver_count = get_dealer_quorum(threshold, parts[0].layout.degree)
            .max(config.get_transcript_quorum())
            .max(session.min_receiver_count);
        let (holders, skipped) = (parts[0].holders.clone(), ServerSet::default());
        Ok(Self {
            step,
            requests,
            holders,
            skipped,
            parts,
            request_indices,
            has_slices: weights.is_some(),
            quorum,
            min_receiver_count,
            is_exhaustive,
        })
    }

    /// Returns the highest degree of any part.
    fn get_degree(&self) -> usize {
        self.parts[0].layout.degree
    }

    /// Returns the quorum that the leader tries to keep if `available` have dealt.
    fn get_preferred_quorum(&self, available: &ServerSet) -> Quorum {
        let mut quorum = self.quorum.clone();
        if self.is_exhaustive {
            quorum.require_count(available, available.len() - available.len() / 50);
        }
        quorum
    }

    fn create_secrets(&self, part_index: usize, rng: &mut ChaCha20Rng) -> Option<Matrix> {
        match part_index.checked_sub(1) {
            Some(index) => self.requests[self.request_indices[index]].create_secrets(&self.parts[part_index], rng),
            None => Some(self.parts[0].draw_secrets(rng)),
        }
    }

    /// Deals and checks. If that locates dealers of wrong shares, a robust session checks the other dealings again.
    /// Returns `None` if the leader gives up the slices.
    async fn run_exchanges<C: Channel>(&self, session: &mut Session<C>) -> Result<Option<Checked>, MpcError> {
        session.extend_transcript(&(&self.parts, &self.skipped));
        let mut received = ReceivedDealings::new(session, &self.parts, &self.skipped);
        let Some(agreed) = Agreement::new(session, self, &mut received).deal_and_agree(session).await? else {
            return Ok(None);
        };
        let dealers = agreed.0.clone();
        let mut result = check_dealings(session, self, Some(&received), agreed).await;
        if session.config.is_robust {
            let is_consistent = matches!(result, Ok((_, true)));
            if let Some(agreed) =
                Agreement::new(session, self, &mut received).agree_again(session, &dealers, is_consistent).await?
            {
                result = check_dealings(session, self, None, agreed).await;
            } else if result.is_ok() {
                // Otherwise the leader could give the other servers a second decision, and both transcripts would pass.
                exchange_endorsements(session, Step::Confirmation).await?;
            }
        }
        Ok(Some(result?.0))
    }

    fn combine_dealings(&self, Checked { dealers, dealings, coin, .. }: Checked) -> Layer {
        let mut layer = Layer { results: Vec::new(), dealers: Vec::new(), dealings: Vec::new(), coin };
        if self.has_slices {
            let mut first_part = 1;
            for slices in self.request_indices.chunk_by(PartialEq::eq) {
                let (part, range) = (&self.parts[first_part], first_part..first_part + slices.len());
                first_part = range.end;
                layer.results.push(dealings.as_ref().map(|dealings| match part.source {
                    Some(source) => part.combine_slices(source, &dealings[range]),
                    None => part.combine_dealings(&dealings[range.start]),
                }));
            }
            return layer;
        }
        for (part, dealings) in self.parts.iter().zip(dealings.unzip_all()).skip(1) {
            let dealers = dealers.intersection(&part.holders);
            layer.results.push(dealings.as_ref().map(|dealings| part.combine_dealings(dealings)));
            layer.dealers.push(dealers);
            layer.dealings.push(dealings);
        }
        layer
    }
}
