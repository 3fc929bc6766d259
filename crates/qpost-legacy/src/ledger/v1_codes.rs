//! How 0.1.0 selected the lanes of the dropbox code. Only the replay of its blocks uses these rules.

use crate::protocol::parameters::{get_computation_quorum, get_degree, get_product_quorum};

use super::reencoding::CodeRules;

pub(super) struct V1CodeRules {
    pub threshold: usize,
    pub column_count: usize,
}

impl V1CodeRules {
    fn get_round_quorum(&self, server_count: usize, lanes: usize) -> usize {
        get_computation_quorum(server_count, self.threshold).max(get_product_quorum(self.threshold, lanes))
    }

    fn has_round_margin(&self, server_count: usize, lanes: usize) -> bool {
        let max_quorum = (server_count - server_count / 5).max(self.get_round_quorum(server_count, 1));
        self.get_round_quorum(server_count, lanes) <= max_quorum
    }
}

impl CodeRules for V1CodeRules {
    fn select_lanes(&self, server_count: usize) -> usize {
        let limit = (6 * server_count / 10 + 2).saturating_sub(2 * self.threshold) / 3;
        let mut lanes = self.column_count.min(1 << limit.max(1).ilog2());
        while lanes > 1 && !self.has_round_margin(server_count, lanes) {
            lanes /= 2;
        }
        lanes
    }

    fn get_reply_quorum(&self, lanes: usize) -> usize {
        2 * get_degree(self.threshold, lanes) + lanes
    }

    fn is_tolerable(&self, server_count: usize, lanes: usize) -> bool {
        let has_poll_margin = 3 * self.get_reply_quorum(lanes) <= 2 * server_count;
        lanes == 1 || (has_poll_margin && self.has_round_margin(server_count, lanes))
    }

    fn is_usable(&self, server_count: usize, lanes: usize) -> bool {
        self.get_round_quorum(server_count, lanes).max(self.get_reply_quorum(lanes)) <= server_count
    }
}
