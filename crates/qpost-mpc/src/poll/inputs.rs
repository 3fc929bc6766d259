//! One server's shares of the clients' digits, before they are reshared.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::Fp;
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::poll::{DigitLayout, Nonce};

use super::plan::PollPlan;
use crate::correction::{ClientSharings, Decoding, correct_sharings};
use crate::error::require_argument;
use crate::{Channel, MpcError, Session};

/// The digits of a plan's fetches.
pub struct DigitInputs {
    /// The participants that deal first. One that lacks a fetch abstains. If there are none, the digits start with a
    /// correction, in which all participants deal. The caller must ensure that the honest ones have the same nonce
    /// for each fetch.
    pub dealers: ServerSet,
    /// This server's `FetchShare::digit_shares` of each fetch that it holds. With `None` it deals nothing, but
    /// receives as usual.
    pub shares: Option<Vec<Option<Vec<Fp>>>>,
    /// The nonce of each of `shares`, and any value for a missing one. It is unused if all participants are dealers.
    pub nonces: Vec<Nonce>,
}

/// The fetches of a plan, grouped by their layout.
pub(super) struct DigitSharings {
    groups: BTreeMap<DigitLayout, ClientSharings>,
    nonces: BTreeMap<DigitLayout, Vec<Nonce>>,
    /// The index of each fetch in its group.
    indices: Vec<usize>,
}

impl DigitSharings {
    pub fn new(plan: &PollPlan, inputs: DigitInputs) -> Result<Self, MpcError> {
        let has_valid_length = inputs.shares.as_ref().is_none_or(|shares| shares.len() == plan.layouts.len());
        require_argument(has_valid_length, "shares must have one entry for each fetch of the plan")?;
        let mut own_shares = inputs.shares.map(Vec::into_iter);
        let (mut groups, mut indices) = (BTreeMap::new(), Vec::new());
        for &layout in &plan.layouts {
            let group = groups.entry(layout).or_insert_with(|| ClientSharings {
                holders: inputs.dealers.clone(),
                degree: layout.degree,
                input_count: 0,
                row_count: FETCH_CELLS * layout.get_rows_per_poll(),
                shares: own_shares.is_some().then(Vec::new),
                refuted: BTreeSet::new(),
            });
            indices.push(group.input_count);
            group.input_count += 1;
            if let Some((shares, own)) = group.shares.as_mut().zip(own_shares.as_mut().and_then(Iterator::next)) {
                shares.push(own);
            }
        }
        groups.values().try_for_each(ClientSharings::check_lengths)?;
        let mut nonces: BTreeMap<_, Vec<_>> = BTreeMap::new();
        plan.layouts
            .iter()
            .zip(inputs.nonces)
            .for_each(|(&layout, nonce)| nonces.entry(layout).or_default().push(nonce));
        Ok(Self { groups, nonces, indices })
    }

    /// Returns whether the fetches can be dealt without a correction.
    pub fn has_dealers(&self) -> bool {
        self.groups.values().all(|group| !group.holders.is_empty())
    }

    /// Returns the dealers of the fetches with `layout`, which some fetch must have.
    pub fn get_dealers(&self, layout: DigitLayout) -> ServerSet {
        self.groups[&layout].holders.clone()
    }

    /// Returns a function from the index of a fetch with `layout` to this server's shares, if it deals.
    pub fn select_shares<'a>(&'a self, layout: DigitLayout) -> Option<impl Fn(usize) -> &'a [Fp]> {
        let shares = self.groups[&layout].get_complete_shares()?;
        Some(move |fetch: usize| shares[self.indices[fetch]])
    }

    /// Corrects the shares of all participants. A fetch that does not decode gets digits of zero.
    pub async fn correct_shares<C: Channel>(&mut self, session: &mut Session<C>, lanes: usize) -> Result<(), MpcError> {
        for (layout, group) in &mut self.groups {
            // Only the dealers are known to have equal nonces.
            let nonces =
                (group.holders != session.config.participants).then(|| self.nonces.remove(layout).unwrap_or_default());
            group.holders = session.config.participants.clone();
            correct_sharings(session, group, nonces.as_deref(), Decoding::Nearest, lanes).await?;
        }
        Ok(())
    }
}
