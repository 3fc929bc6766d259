//! The exchange that fixes the one transcript under which a set of pads is used, and shows which servers will reply.

use std::collections::BTreeMap;

use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::selectors::{SelectorShares, UnendorsedSelectors};
use crate::inbox::Kind;
use crate::wait::{Wait, Wakeup};
use crate::{Channel, MpcError, Session, Step};

/// What an endorser states about its own replies, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Readiness {
    /// It could answer its fetches under another leader's decisions.
    Obstructed,
    /// It has no fetches, or lacks rows of their windows, whoever leads.
    LacksData,
    /// It answers its fetches.
    Ready,
}

/// The endorsements that one server has received. A malformed one, or another transcript's, is `None`.
#[derive(Default)]
pub struct Endorsements(pub BTreeMap<ServerId, Option<Readiness>>);

impl Endorsements {
    /// Returns the endorsers of this server's transcript that have stated at least `min_readiness`.
    pub fn list_endorsers(&self, min_readiness: Readiness) -> ServerSet {
        self.0.iter().filter(|&(_, &readiness)| readiness >= Some(min_readiness)).map(|(&id, _)| id).collect()
    }

    /// Returns the number of endorsers of this server's transcript.
    pub fn count_endorsers(&self) -> usize {
        self.0.values().flatten().count()
    }

    fn list_senders(&self) -> ServerSet {
        self.0.keys().copied().collect()
    }

    /// Returns the participants whose endorsement may still arrive.
    fn list_outstanding<C: Channel>(&self, session: &Session<C>) -> ServerSet {
        session.config.participants.difference(&self.list_senders()).difference(session.inbox.get_departed())
    }

    /// Receives endorsements until `is_finished` holds, given `wait` and the number of outstanding ones, or `wait` times out.
    async fn receive_until<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        wait: &mut Wait,
        is_finished: impl Fn(&Self, &Wait, usize) -> bool,
    ) {
        let mut wakeup = Wakeup::Event;
        loop {
            while let Some((sender, body)) = session.take_message(Kind::Shares) {
                self.0.insert(sender, body.and_then(|body| decode(&body).ok()));
                wait.record_progress();
            }
            if wakeup == Wakeup::Timeout || is_finished(self, wait, self.list_outstanding(session).len()) {
                return;
            }
            if wakeup == Wakeup::Tick {
                session.pull_late_messages(wait, &session.config.participants.clone(), &self.list_senders());
            }
            wakeup = session.wait_for_wakeup(wait).await;
        }
    }

    /// Receives the endorsements beyond the quorum until `are_sufficient` holds or the others are overdue, and returns
    /// whether it holds. No reply needs to wait for this.
    pub async fn wait_until_sufficient<C: Channel>(
        mut self,
        session: &mut Session<C>,
        are_sufficient: impl Fn(&Self) -> bool,
    ) -> bool {
        let (mut wait, timeout) = (session.start_wait(Step::PollEndorsement, 0), session.config.timeouts.overdue);
        let is_finished = |endorsements: &Self, wait: &Wait, outstanding_count| {
            outstanding_count == 0 || are_sufficient(endorsements) || wait.get_stalled_time() >= timeout
        };
        self.receive_until(session, &mut wait, is_finished).await;
        are_sufficient(&self)
    }
}

/// Endorses the session's transcript, and waits until so many members have done so that no other transcript can follow.
///
/// The transcript must name a set of pads, and a server must call this at most once for each round and set, also across
/// restarts. Replies under two transcripts with the same pads would show the difference of two sharings.
pub async fn endorse_selectors<C: Channel>(
    session: &mut Session<C>,
    selectors: UnendorsedSelectors,
    readiness: Readiness,
) -> Result<(SelectorShares, Endorsements), MpcError> {
    let (step, required) = (Step::PollEndorsement, session.config.get_transcript_quorum());
    session.require_running()?;
    session.broadcast_message(step, Kind::Shares, &encode(&readiness));
    let (mut endorsements, mut wait) = (Endorsements::default(), session.start_wait(step, 0));
    let is_decided = |endorsements: &Endorsements, _: &Wait, outstanding_count| {
        !(1..=outstanding_count).contains(&required.saturating_sub(endorsements.count_endorsers()))
    };
    endorsements.receive_until(session, &mut wait, is_decided).await;
    let (count, outstanding) = (endorsements.count_endorsers(), endorsements.list_outstanding(session));
    if count >= required {
        session.finish_wait(wait, ServerSet::default());
        return Ok((selectors.shares, endorsements));
    }
    let error = match count + outstanding.len() {
        available if available < required => MpcError::QuorumLost { step, required, available },
        _ => MpcError::Timeout { step, required, available: count },
    };
    session.finish_wait(wait, outstanding);
    session.abort_on_error(Err(error))
}
