//! The choice of the holders that deal.
//!
//! The transcript ranks the holders. Those that a quorum needs, and some spare ones, deal at once. The others are
//! reserves, and deal when a holder before them is unavailable or the exchange stalls. Only traffic depends on the
//! choice, so servers need not agree on it.

use qpost_protocol::{ServerId, ServerSet};

use crate::quorum::Quorum;
use crate::{Channel, Session};

const SPARE_DEALER_PERCENT: usize = 7;
const MIN_SPARE_DEALERS: usize = 2;

/// Returns the usual number of dealers beyond a quorum.
pub fn get_spare_count(participant_count: usize) -> usize {
    (participant_count * SPARE_DEALER_PERCENT / 100).max(MIN_SPARE_DEALERS)
}

/// The holders of one exchange, in the order in which they deal.
pub(super) struct Ranking {
    order: Vec<ServerId>,
    quorum: Quorum,
    spare_count: usize,
    /// The result of the last call of [`Self::select_dealers`], and its argument.
    selection: Option<(ServerSet, ServerSet)>,
}

impl Ranking {
    /// Ranks servers that were late in the last layer last, and light servers before them.
    pub fn new<C: Channel>(session: &Session<C>, quorum: &Quorum) -> Self {
        let mut order = Vec::from_iter(session.config.participants.iter());
        let [low, high, ..] = session.get_transcript();
        let offset = usize::from(u16::from_le_bytes([low, high])) % order.len();
        order.rotate_left(offset);
        order.sort_by_key(|&id| (!session.latest_receivers.contains(id), session.config.light_servers.contains(id)));
        let spare_count = if session.config.is_robust { order.len() } else { session.config.spare_dealer_count };
        Self { order, quorum: quorum.clone(), spare_count, selection: None }
    }

    /// Selects all holders from now on.
    pub fn add_reserves(&mut self) {
        (self.spare_count, self.selection) = (self.order.len(), None);
    }

    /// Returns the holders that have to deal if `unavailable` do not.
    pub fn select_dealers(&mut self, unavailable: ServerSet) -> &ServerSet {
        self.selection.take_if(|(_, previous)| *previous != unavailable);
        let select_holders = |(holders, required): &(ServerSet, usize)| {
            let available = holders.difference(&unavailable);
            self.order.iter().copied().filter(move |&id| available.contains(id)).take(required + self.spare_count)
        };
        let select_all = || (self.quorum.iter_requirements().flat_map(select_holders).collect(), unavailable.clone());
        &self.selection.get_or_insert_with(select_all).0
    }
}
