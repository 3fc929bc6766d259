//! Draws joins that raise k, and departures that lower it again.

use qpost_protocol::code::Code;
use qpost_protocol::parameters::get_threshold;
use rand::{Rng, RngExt};

use crate::workload::{Action, Event, Header};

const JOIN_ROUNDS: f64 = 3.0;
const FIRST_DEPARTURE_ROUND: f64 = 20.0;
/// The ledger has removed one server before the next leaves, so departures use none of the tolerance for other faults.
const DEPARTURE_INTERVAL_ROUNDS: f64 = 7.0;

/// Returns an order for more mailboxes, and the fewest joins that raise k, if at most half as many as the founders do.
/// The joined servers leave again as far as the run lasts, unless they have raised the threshold.
pub(super) fn draw_resize(header: &Header, rng: &mut impl Rng) -> Vec<Event> {
    let (founder_count, end_time) = (header.servers, header.rounds as f64);
    let client_capacity = Some(header.count_mailboxes() * rng.random_range(2..20));
    let order = Action::NetworkOrder { min_threshold: None, client_capacity };
    let mut events = vec![Event::from_time(rng.random_range(0.0..end_time), order)];

    let get_lanes = |count| Code::from_membership(count, get_threshold(count));
    let server_count =
        (founder_count..=founder_count * 3 / 2).find(|&count| get_lanes(count) > get_lanes(founder_count));
    let joined_servers = founder_count..server_count.unwrap_or(founder_count);
    let mut times = Vec::from_iter(joined_servers.clone().map(|_| rng.random_range(0.0..JOIN_ROUNDS.min(end_time))));
    times.sort_by(f64::total_cmp);
    events.extend(
        joined_servers.clone().zip(times).map(|(server, time)| Event::from_time(time, Action::ServerJoin { server })),
    );

    if get_threshold(joined_servers.end) == get_threshold(founder_count) {
        let times = (0..).map(|index| FIRST_DEPARTURE_ROUND + DEPARTURE_INTERVAL_ROUNDS * f64::from(index));
        let departures = joined_servers.zip(times.take_while(|&time| time < end_time));
        events.extend(departures.map(|(server, time)| Event::from_time(time, Action::ServerStop { server })));
    }
    events
}
