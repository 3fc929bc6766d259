//! The rows that enough live servers hold to answer a fetch.
//!
//! A server replies only if it holds every row of a window. Servers that return from an absence lack its rows for a long time,
//! so gateways report which windows and batches have a reply quorum. That follows from the servers' announcements, and from no mail.

use serde::{Deserialize, Serialize};

use crate::parameters::get_replier_count;
use crate::poll::{FetchScheme, FetchWidth};
use crate::table::LineIndex;

/// A gateway's report on the limits within which the next fetch is answered. The default has none. Its encoding has a fixed width.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowAvailability {
    /// The oldest row that a window may have, or 0 if it may have any.
    #[serde(with = "postcard::fixint::le")]
    pub first_row: u64,
    /// The oldest line of the sender table that has no row before `first_row`.
    #[serde(with = "postcard::fixint::le")]
    pub first_line: u64,
    /// Whether the holders of those rows answer only [`FetchWidth::Outage`].
    pub needs_outage_batches: bool,
}

impl RowAvailability {
    /// Returns the report for fetches of `scheme`. `first_rows` has, for each live key holder, the row from which it holds all
    /// later ones, or 0 if it lacks none.
    pub fn from_first_rows(scheme: &FetchScheme, lines: &LineIndex, mut first_rows: Vec<u64>) -> Self {
        first_rows.sort_unstable();
        let find_limits = |width| {
            let quorum = scheme.get_reply_quorum(width);
            let first_row = match *first_rows.get(quorum - 1)? {
                0 => 0,
                // A window that has to omit rows also leaves spares for late servers.
                _ => first_rows[get_replier_count(first_rows.len(), scheme.threshold, quorum) - 1],
            };
            Some((first_row, width == FetchWidth::Outage))
        };
        let (first_row, needs_outage_batches) =
            [FetchWidth::Half, FetchWidth::Outage].into_iter().filter_map(find_limits).min().unwrap_or_default();
        Self { first_row, first_line: lines.find_next_line(first_row), needs_outage_batches }
    }

    /// Returns the widest batches that the holders answer.
    pub fn get_max_width(&self) -> FetchWidth {
        if self.needs_outage_batches { FetchWidth::Outage } else { FetchWidth::Whole }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::code::Code;
    use crate::parameters::{MIN_SERVERS, Parameters, get_crash_tolerance, get_max_reply_quorum, get_threshold};

    const RETURN_ROW: u64 = 100_000;

    /// Iterates over each size up to 1,000 with each code that it keeps. Growth and shrinkage reach only those.
    fn iter_networks() -> impl Iterator<Item = (usize, Code, impl Fn(usize) -> FetchScheme)> {
        (MIN_SERVERS..=1000).flat_map(|server_count| {
            let threshold = get_threshold(server_count);
            let codes = Code::iter_codes().take_while(move |code| code.is_tolerable(server_count, threshold));
            codes.map(move |code| {
                let parameters = Parameters::derive_defaults(server_count, 100, Duration::from_secs(60), 0);
                (server_count, code, move |holder_count| FetchScheme::new(&parameters, threshold, code, holder_count))
            })
        })
    }

    /// Returns the report on `complete_count` servers with all rows and `returned_count` with those from [`RETURN_ROW`] on.
    /// Panics unless a reply quorum holds the rows that it allows.
    fn report_availability(scheme: &FetchScheme, complete_count: usize, returned_count: usize) -> RowAvailability {
        let first_rows = [vec![RETURN_ROW; returned_count], vec![0; complete_count]].concat();
        let availability = RowAvailability::from_first_rows(scheme, &LineIndex::default(), first_rows.clone());
        let holder_count = first_rows.iter().filter(|&&row| row <= availability.first_row).count();
        let quorum = scheme.get_reply_quorum(availability.get_max_width().min(FetchWidth::Half));
        assert!(holder_count >= quorum, "holder_count is {holder_count}, quorum is {quorum}, and scheme is {scheme:?}");
        availability
    }

    #[test]
    fn return_of_30_percent_leaves_all_rows_available_in_the_batches_of_their_absence() {
        for (server_count, code, create_scheme) in iter_networks() {
            let absent_count = get_crash_tolerance(server_count);
            let (scheme, outage_scheme) = (create_scheme(server_count), create_scheme(server_count - absent_count));
            // Newcomers lack the old rows too, as far as the outage allowed for them.
            let complete_count = outage_scheme.get_reply_quorum(FetchWidth::Half);
            assert!(complete_count <= server_count - absent_count, "server_count is {server_count}, code is {code:?}");
            let availability = report_availability(&scheme, complete_count, server_count - complete_count);
            assert_eq!(availability.first_row, 0, "server_count is {server_count}, code is {code:?}");
            assert_eq!(
                scheme.get_batch_count(FetchWidth::Outage),
                outage_scheme.get_batch_count(FetchWidth::Half),
                "server_count is {server_count}, code is {code:?}, max_quorum is {}",
                get_max_reply_quorum(server_count - absent_count, scheme.threshold)
            );
        }
    }

    #[test]
    fn change_of_turn_leaves_the_new_rows_available_before_and_after_the_next_epoch() {
        for (server_count, _, create_scheme) in iter_networks() {
            let group_size = get_crash_tolerance(server_count);
            for holder_count in [server_count, server_count - group_size] {
                report_availability(&create_scheme(holder_count), server_count - 2 * group_size, group_size);
            }
        }
    }

    #[test]
    fn fifth_of_the_servers_cannot_restrict_the_fetches_of_a_healthy_network() {
        for (server_count, _, create_scheme) in iter_networks() {
            let scheme = create_scheme(server_count);
            let availability = report_availability(&scheme, server_count - scheme.threshold, scheme.threshold);
            assert_eq!(availability, RowAvailability::default(), "scheme is {scheme:?}");
        }
    }
}
