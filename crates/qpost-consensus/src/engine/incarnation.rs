//! The replay of the write-ahead log, and the end of an incarnation whose log turns out to lack a vote.

use qpost_protocol::certificate::VoteStatus;

use super::abstention::Abstention;
use super::{Engine, Instance};
use crate::wire::Vote;
use crate::{Application, Error, MAX_HEIGHT_LEAD};

impl<A: Application> Engine<A> {
    pub(super) async fn replay_log(&mut self) -> Result<(), Error> {
        let next_height = self.get_height() + 1;
        for batch in std::mem::take(&mut self.store.logged_batches) {
            let (height, Instance { pool, voter, .. }) = (batch.height, &mut self.instance);
            if height > next_height {
                self.record_own_vote(height);
                return self.start_incarnation("follows blocks that are damaged").await;
            }
            if height == next_height && !voter.as_mut().is_some_and(|voter| voter.replay_batch(batch, pool)) {
                return self.start_incarnation("does not reproduce its votes").await;
            }
        }
        Ok(())
    }

    /// Returns whether `height`, at which this server has voted, is undecided here, and follows no snapshot that skips heights.
    fn record_own_vote(&mut self, height: u64) -> bool {
        let is_relevant = (1..=MAX_HEIGHT_LEAD).contains(&height.saturating_sub(self.get_height()));
        if is_relevant {
            self.gate.record_own_vote(height);
        }
        is_relevant
    }

    /// Returns whether the log lacks this server's `vote` with `status`, unless only a predecessor can have signed that.
    fn is_vote_lost(&self, vote: &Vote, status: VoteStatus) -> bool {
        let is_of_predecessor = (self.instance.status, status) == (VoteStatus::Provisional, VoteStatus::Recorded)
            && vote.height == self.get_height() + 1;
        !is_of_predecessor && !self.get_own_votes().contains(vote)
    }

    /// Ends the incarnation if a peer's report of `vote` proves that the log is an old copy.
    pub(super) async fn check_reported_vote(&mut self, vote: Vote) -> Result<(), Error> {
        // The signature keeps a peer from inventing a vote to demote this server.
        if vote.height > self.get_height()
            && let Some(status) =
                vote.verify_signature(self.config.network, &self.config.signing_key.get_verifying_key())
            && self.record_own_vote(vote.height)
            && self.store.may_be_old_copy()
            && self.is_vote_lost(&vote, status)
        {
            self.start_incarnation("lacks a vote that a peer has reported").await?;
        }
        Ok(())
    }

    /// Does the same for the votes of this server that the pool has fetched.
    pub(super) async fn check_fetched_votes(&mut self) -> Result<(), Error> {
        let (pool, own_id) = (&self.instance.pool, self.config.own_id);
        let is_lost = |vote| pool.find_status(own_id, vote).is_some_and(|status| self.is_vote_lost(vote, status));
        if self.store.may_be_old_copy() && pool.iter_votes_of(own_id).any(is_lost) {
            self.start_incarnation("lacks a vote that a peer has sent").await?;
        }
        Ok(())
    }

    async fn start_incarnation(&mut self, log_defect: &str) -> Result<(), Error> {
        self.store.replace_log(log_defect).await?;
        self.instance = Instance::new(&self.config, &self.application, &self.store)?;
        self.abstention = Some(Abstention::new(self.config.own_id, &self.config.timeouts));
        Ok(())
    }
}
