//! The dropbox codes that are in use, and the rule by which k follows the membership.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::parameters::{get_code_lanes, get_reply_degree, get_round_quorum};

/// The lanes of the dropbox codes in use. All are equal unless the dropbox is being re-encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropboxCodes {
    /// k, the code on which polls are answered.
    pub polled_lanes: usize,
    /// The code that suits the membership.
    pub target_lanes: usize,
    /// The codes that servers keep: the two above, and earlier ones as sources for re-encoding.
    pub stored_lanes: BTreeSet<usize>,
    /// The rows from this one on were published in the target code. Earlier ones are re-encoded.
    pub first_target_row: u64,
}

impl DropboxCodes {
    /// Returns the codes of a dropbox that is stored with `lanes` only.
    pub fn from_lanes(lanes: usize) -> Self {
        Self { polled_lanes: lanes, target_lanes: lanes, stored_lanes: [lanes].into(), first_target_row: 0 }
    }

    /// Returns whether servers keep more than one code.
    pub fn is_reencoding(&self) -> bool {
        self.stored_lanes.len() > 1
    }

    /// Returns the codes in which new rows are published and missing rows repaired, the polled one first.
    pub fn list_maintained_lanes(&self) -> Vec<usize> {
        let mut lanes = vec![self.polled_lanes, self.target_lanes];
        lanes.dedup();
        lanes
    }

    /// Returns the lanes on which the round quorum depends.
    pub fn get_max_published_lanes(&self) -> usize {
        self.polled_lanes.max(self.target_lanes)
    }
}

/// Returns whether rounds with `code_lanes` survive the loss of 20% of `server_count`, or as many as with one lane.
fn has_round_margin(server_count: usize, threshold: usize, code_lanes: usize) -> bool {
    let max_quorum = (server_count - server_count / 5).max(get_round_quorum(server_count, threshold, 1));
    get_round_quorum(server_count, threshold, code_lanes) <= max_quorum
}

/// Returns the k to which a network of `server_count` servers changes: at most `column_count`, and small enough that
/// 60% of the servers answer a poll.
pub fn select_code_lanes(server_count: usize, threshold: usize, column_count: usize) -> usize {
    let mut lanes = get_code_lanes(server_count, threshold).min(column_count);
    while lanes > 1 && !has_round_margin(server_count, threshold, lanes) {
        lanes /= 2;
    }
    lanes
}

/// Returns whether a network of `server_count` servers keeps `code_lanes`, which it does while two thirds of them
/// answer a poll. The difference from the 60% of [`select_code_lanes`] is the hysteresis.
pub fn is_code_tolerable(server_count: usize, threshold: usize, code_lanes: usize) -> bool {
    let has_poll_margin = 3 * (get_reply_degree(threshold, code_lanes) + 1) <= 2 * server_count;
    code_lanes == 1 || (has_poll_margin && has_round_margin(server_count, threshold, code_lanes))
}

/// Returns whether all of `server_count` servers together can publish rows and answer polls with `code_lanes`.
pub fn is_code_usable(server_count: usize, threshold: usize, code_lanes: usize) -> bool {
    get_round_quorum(server_count, threshold, code_lanes) <= server_count
        && get_reply_degree(threshold, code_lanes) < server_count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parameters::{MIN_SERVERS, get_threshold};

    #[test]
    fn selected_lanes_are_those_of_a_new_network_and_survive_small_changes() {
        for server_count in MIN_SERVERS..2000 {
            let threshold = get_threshold(server_count);
            let lanes = select_code_lanes(server_count, threshold, 1024);
            assert_eq!(lanes, get_code_lanes(server_count, threshold), "{server_count} servers");
            for other_count in server_count - server_count / 15..2 * server_count {
                let is_tolerable = is_code_tolerable(other_count, threshold.max(get_threshold(other_count)), lanes);
                assert!(is_tolerable, "{server_count} servers, then {other_count}");
            }
        }
    }

    #[test]
    fn lanes_fall_below_the_margin_and_never_exceed_the_columns() {
        assert_eq!([441, 440].map(|server_count| is_code_tolerable(server_count, 100, 32)), [true, false]);
        assert_eq!(select_code_lanes(440, 100, 256), 16);
        assert_eq!(select_code_lanes(500, 100, 16), 16);
    }
}
