//! The consensus quorum between an upgrade and the activation of the current rules.
//!
//! An earlier release removes the servers that stop first to upgrade, so the late ones are a larger part of the members than of
//! the servers. The removed ones can return only if the upgraded members decide a block.

use qpost_protocol::Round;
use qpost_protocol::parameters::{get_ledger_quorum, get_transcript_quorum};

use super::state::{LedgerState, Rules};

impl LedgerState {
    /// Returns the members that decide a block if those are fewer than two thirds: all but just under a third of the servers,
    /// former members included. Any two such quorums, or one and a quorum of the earlier release, share more than t members.
    pub fn find_reduced_quorum(&self) -> Option<usize> {
        if self.rules >= Rules::V5 {
            return None;
        }
        let has_left_recently = |id| self.departures.retention_rounds.get(id) != Some(&Round::MAX);
        let departed = self.departures.servers.iter();
        let departed_count =
            departed.filter(|(id, server)| server.last_contact.is_some() && has_left_recently(id)).count();
        // t is a fifth of the largest membership, so further former members have been replaced.
        let member_count = self.members.len();
        let server_count = (member_count + departed_count).min(5 * self.threshold + 4).max(member_count);
        let late_count = server_count - get_ledger_quorum(server_count).min(server_count);
        let quorum = member_count.saturating_sub(late_count).max(get_transcript_quorum(member_count, self.threshold));
        (quorum < get_ledger_quorum(member_count)).then_some(quorum)
    }

    /// Returns the members that decide the next block.
    pub fn get_consensus_quorum(&self) -> usize {
        self.find_reduced_quorum().unwrap_or(get_ledger_quorum(self.members.len()))
    }
}
