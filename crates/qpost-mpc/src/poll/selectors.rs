//! Resharing of the selectors from the clients' sharings to the lanes of the polled columns.

use std::collections::BTreeSet;

use qpost_field::Fp;
use qpost_protocol::ServerSet;
use qpost_protocol::poll::FetchShare;

use super::layers::reshare_selectors;
use super::plan::{PlannedFetch, PollPlan};
use super::spreads::{InputGroup, SelectorLayout};
use crate::correction::ClientSharings;
use crate::error::require_argument;
use crate::layer::ClientInputs;
use crate::{Channel, MpcError, Session};

/// One server's shares of the clients' sharings.
pub struct FetchInputs<'a> {
    /// The participants that deal in a correction.
    pub holders: ServerSet,
    /// The holders that deal first. If there are none, the selectors start with a correction. The caller must ensure
    /// that the honest ones have the same nonce for each fetch.
    pub dealers: ServerSet,
    /// If the attempt answers whole rows, the servers that have them. The others need no selectors.
    pub row_holders: Option<ServerSet>,
    /// This server's share of each fetch of the plan. One with another header than the plan's counts as missing.
    pub shares: Vec<Option<&'a FetchShare>>,
}

impl FetchInputs<'_> {
    /// Pads all sharings to the longest with rows of zeros, so that one correction covers them.
    fn collect_group(&self, plan: &PollPlan, group: &InputGroup) -> ClientInputs {
        let planned = group.fetches.iter().map(|&fetch| plan.fetches[fetch]);
        let row_count = planned.map(|fetch| fetch.scheme.get_input_rows(&fetch.header.window)).max().unwrap_or(0);
        let pad_share = |share: &FetchShare| {
            Vec::from_iter(share.shares.iter().copied().chain(std::iter::repeat(Fp::ZERO)).take(row_count))
        };
        let shares = group.fetches.iter().map(|&fetch| self.shares[fetch]);
        ClientInputs {
            sharings: ClientSharings {
                holders: self.holders.clone(),
                degree: group.layout.degree,
                input_count: group.fetches.len(),
                row_count,
                shares: Some(shares.clone().map(|share| share.map(pad_share)).collect()),
                refuted: BTreeSet::new(),
            },
            dealers: self.dealers.clone(),
            nonces: shares.map(|share| share.map(|share| share.context.nonce).unwrap_or_default()).collect(),
        }
    }
}

/// One server's verified shares of the selectors, under the only transcript that can be answered with its pads.
pub struct SelectorShares {
    /// For each fetch of the plan, the selector of each batch. It is empty if this server must not reply.
    pub(super) fetches: Vec<Vec<Vec<Fp>>>,
    /// The servers that hold the fetches, and have received the first layer. Most of them will reply.
    pub holders: ServerSet,
}

impl SelectorShares {
    /// Moves out the selectors of those fetches of `plan` for which `is_taken` holds. A scan of the result answers only those, and
    /// its end frees their memory.
    pub fn take_fetches(&mut self, plan: &PollPlan, is_taken: impl Fn(&PlannedFetch) -> bool) -> Self {
        let take_selectors = |(fetch, selectors)| if is_taken(fetch) { std::mem::take(selectors) } else { Vec::new() };
        Self {
            fetches: plan.fetches.iter().zip(&mut self.fetches).map(take_selectors).collect(),
            holders: self.holders.clone(),
        }
    }
}

/// Selector shares that must not be used before [`endorse_selectors`](super::endorse_selectors).
pub struct UnendorsedSelectors {
    pub(super) shares: SelectorShares,
    /// The indices in the plan of the fetches whose selectors this server has not received, or whose header it lacks. A fetch
    /// that only fails to decode is not among them, since that is its client's fault.
    pub unreceived_fetches: BTreeSet<usize>,
}

/// Reshares the selectors of `plan`, and checks their degree and their syndromes.
///
/// It takes two layers, and a third if a window is long. A fetch whose sharing does not decode gets no selectors.
pub async fn share_selectors<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    mut inputs: FetchInputs<'_>,
) -> Result<UnendorsedSelectors, MpcError> {
    let message = "inputs.shares must have one entry for each fetch of plan";
    session.abort_on_error(require_argument(inputs.shares.len() == plan.fetches.len(), message))?;
    session.extend_transcript(plan);
    for (fetch, share) in plan.fetches.iter().zip(&mut inputs.shares) {
        share.take_if(|share| PlannedFetch::from_context(&share.context) != *fetch);
    }
    let mut selectors =
        SelectorShares { fetches: vec![Vec::new(); plan.fetches.len()], holders: inputs.holders.clone() };
    if plan.fetches.is_empty() {
        return Ok(UnendorsedSelectors { shares: selectors, unreceived_fetches: BTreeSet::new() });
    }

    let layout = SelectorLayout::new(plan, &session.config, inputs.row_holders.take());
    let client_inputs = layout.groups.iter().map(|group| inputs.collect_group(plan, group)).collect();
    let (checked, corrections) =
        reshare_selectors(session, &layout, client_inputs, plan.code.get_fetch_lanes()).await?;
    selectors.holders = selectors.holders.intersection(checked.inputs[0].get_holders());
    layout.store_results(checked.inputs, checked.products, &mut selectors.fetches);

    let invalid = (layout.groups.iter().zip(&corrections))
        .flat_map(|(group, correction)| correction.invalid.iter().map(|&input| group.fetches[input]));
    let is_unreceived = |&fetch: &usize| inputs.shares[fetch].is_none() || selectors.fetches[fetch].is_empty();
    let unreceived_fetches = BTreeSet::from_iter((0..plan.fetches.len()).filter(is_unreceived));
    invalid.chain(unreceived_fetches.iter().copied()).for_each(|fetch| selectors.fetches[fetch].clear());
    Ok(UnendorsedSelectors { shares: selectors, unreceived_fetches })
}
