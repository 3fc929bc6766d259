//! The choice of the holders that deal.
//!
//! The holders take turns. Those that a quorum needs, and some spare ones, deal at once. The others are
//! reserves, and deal when a holder before them is unavailable or the exchange stalls. Only traffic depends on the
//! choice, so servers need not agree on it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use qpost_protocol::{ServerId, ServerSet};

use crate::quorum::Quorum;
use crate::{Channel, Session};

const SPARE_DEALER_PERCENT: usize = 4;
const MIN_SPARE_DEALERS: usize = 2;

/// Returns the usual number of dealers beyond a quorum.
pub fn get_spare_count(participant_count: usize) -> usize {
    (participant_count * SPARE_DEALER_PERCENT / 100).max(MIN_SPARE_DEALERS)
}

/// Moves each server of `order` by its [delay](crate::SessionConfig::dealer_delays).
fn apply_delays(order: &mut Vec<ServerId>, delays: &BTreeMap<ServerId, i8>) {
    let get_shift = |id| delays.get(&id).map_or(0, |&delay| i64::from(delay) * order.len() as i64);
    let mut ranked =
        Vec::from_iter((0..).zip(&*order).map(|(index, &id)| (index * i64::from(i8::MAX) + get_shift(id), id)));
    ranked.sort_unstable();
    *order = ranked.into_iter().map(|(_, id)| id).collect();
}

/// The groups of holders, in the order in which they deal.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum DealerClass {
    Timely,
    /// Not light, but lagging or late in the last layer.
    Late,
    /// Light only because it is lagging.
    Lagging,
    /// Light, or with a slow uplink.
    Light,
    LateLight,
    /// Late in the last layer, together with more servers than the spare dealers can replace.
    Silent,
}

/// The holders of one exchange, in the order in which they deal.
pub(super) struct Ranking {
    order: Vec<ServerId>,
    quorum: Quorum,
    light_servers: ServerSet,
    /// The dealers beyond the quorum.
    spare_count: usize,
    /// Those of them for which a light server steps in.
    light_spare_count: usize,
    /// The result of the last call of [`Self::select_dealers`], and its argument.
    selection: Option<(ServerSet, ServerSet)>,
}

impl Ranking {
    /// Ranks the holders by [`DealerClass`]. If `needs_surplus`, all but the
    /// light holders deal, and at least `threshold` beyond the quorum.
    pub fn new<C: Channel>(session: &Session<C>, quorum: &Quorum, needs_surplus: bool) -> Self {
        let (config, mut order) = (&session.config, Vec::from_iter(session.config.participants.iter()));
        // Multiples of the golden ratio cover the ring more evenly than random offsets do.
        let turn_count = config.dealer_rotation.wrapping_add(session.inbox.get_sequence().into());
        let offset = ((u64::from(turn_count.wrapping_mul(0x9E37_79B9)) * order.len() as u64) >> u32::BITS) as usize;
        order.rotate_left(offset);
        apply_delays(&mut order, &config.dealer_delays);
        let is_mass_failure = config.participants.len() - session.latest_receivers.len()
            > 2 * config.spare_dealer_count
            && !needs_surplus;
        order.sort_by_key(|&id| {
            let (is_late, is_lagging) = (!session.latest_receivers.contains(id), config.lagging_servers.contains(id));
            let slow_rate = config.slow_upload_rates.get(&id).copied();
            let class = match config.light_servers.contains(id) || slow_rate.is_some() {
                _ if is_late && is_mass_failure => DealerClass::Silent,
                false if is_late || is_lagging => DealerClass::Late,
                false => DealerClass::Timely,
                true if is_lagging && slow_rate.is_none() => DealerClass::Lagging,
                true if is_late || is_lagging => DealerClass::LateLight,
                true => DealerClass::Light,
            };
            (class, Reverse(slow_rate.unwrap_or(u64::MAX)))
        });
        let (spare_count, light_spare_count) = if needs_surplus {
            (order.len(), config.threshold)
        } else {
            (config.spare_dealer_count, config.spare_dealer_count / 4)
        };
        Self {
            order,
            quorum: quorum.clone(),
            light_servers: config.light_servers.clone(),
            spare_count,
            light_spare_count,
            selection: None,
        }
    }

    /// Selects all holders from now on, and the light ones if `includes_light`.
    pub fn add_reserves(&mut self, includes_light: bool) {
        (self.spare_count, self.selection) = (self.order.len(), None);
        if includes_light {
            self.light_spare_count = self.order.len();
        }
    }

    /// Returns the slowest uplink of the dealers without which there is no quorum, or `u64::MAX` if none of them is slow.
    pub fn find_required_rate<C: Channel>(&self, session: &Session<C>) -> u64 {
        let unavailable = session.inbox.get_departed().union(&session.unresponsive_servers);
        let find_rate = |(holders, required): &(ServerSet, usize)| {
            let get_rate = |id| session.config.slow_upload_rates.get(&id).copied().unwrap_or(u64::MAX);
            let mut rates = Vec::from_iter(holders.difference(&unavailable).iter().map(get_rate));
            rates.sort_unstable_by_key(|&rate| Reverse(rate));
            rates.into_iter().take(*required).next_back()
        };
        self.quorum.iter_requirements().filter_map(find_rate).min().unwrap_or(u64::MAX)
    }

    /// Returns the holders that have to deal if `unavailable` do not.
    pub fn select_dealers(&mut self, unavailable: ServerSet) -> &ServerSet {
        self.selection.take_if(|(_, previous)| *previous != unavailable);
        let select_holders = |(holders, required): &(ServerSet, usize)| {
            let get_spare_count =
                |id| if self.light_servers.contains(id) { self.light_spare_count } else { self.spare_count };
            let available = self.order.iter().copied().filter(|&id| holders.contains(id) && !unavailable.contains(id));
            Vec::from_iter(
                available.zip(0..).take_while(|&(id, rank)| rank < required + get_spare_count(id)).map(|(id, _)| id),
            )
        };
        let select_all = || (self.quorum.iter_requirements().flat_map(select_holders).collect(), unavailable.clone());
        &self.selection.get_or_insert_with(select_all).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_moves_a_server_by_its_fraction_of_the_order() {
        let mut order = [5, 6, 7, 0, 1, 2, 3, 4].map(ServerId).to_vec();
        apply_delays(
            &mut order,
            &[(5, i8::MAX), (6, 40), (4, i8::MIN), (9, 1)].map(|(id, delay)| (ServerId(id), delay)).into(),
        );
        assert_eq!(order, [4, 7, 0, 6, 1, 2, 3, 5].map(ServerId));
    }
}
