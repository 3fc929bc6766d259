//! The collection of one vector of field elements from each of some servers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use qpost_field::{Fp, Matrix, decode_elements};
use qpost_protocol::{ServerId, ServerSet};

use super::dealing::ELEMENT_BYTES;
use crate::inbox::Kind;
use crate::wait::{Wait, Wakeup};
use crate::{Channel, Session, Step};

/// The messages of one kind that have arrived in the current exchange.
pub(super) struct Collection {
    kind: Kind,
    element_count: usize,
    elements: BTreeMap<ServerId, Vec<Fp>>,
    /// The servers whose message is accepted.
    pub holders: ServerSet,
    /// The holders whose message is valid.
    pub senders: ServerSet,
    /// The servers that abstained, or sent a malformed message or another transcript's.
    pub refused: ServerSet,
}

impl Collection {
    pub fn new(kind: Kind, holders: &ServerSet, element_count: usize) -> Self {
        let (senders, refused) = Default::default();
        Self { kind, element_count, elements: BTreeMap::new(), holders: holders.clone(), senders, refused }
    }

    pub fn start_wait<C: Channel>(&self, session: &mut Session<C>, step: Step) -> Wait {
        session.start_wait(step, self.element_count * ELEMENT_BYTES * session.config.participants.len())
    }

    /// Reads the new messages.
    pub fn accept_messages<C: Channel>(&mut self, session: &mut Session<C>, wait: &mut Wait) {
        while let Some((sender, body)) = session.take_message(self.kind) {
            let elements = body.and_then(|body| decode_elements(&body).ok());
            match elements.filter(|elements| elements.len() == self.element_count && self.holders.contains(sender)) {
                Some(elements) => {
                    self.elements.insert(sender, elements);
                    self.senders.insert(sender);
                    wait.record_progress();
                }
                None => _ = self.refused.insert(sender),
            }
        }
    }

    /// Returns the servers from which no valid message has arrived or will arrive.
    pub fn get_unavailable<C: Channel>(&self, session: &Session<C>) -> ServerSet {
        session.inbox.get_departed().difference(&self.senders).union(&self.refused)
    }

    /// Returns the holders whose message may still arrive.
    pub fn get_outstanding<C: Channel>(&self, session: &Session<C>) -> ServerSet {
        self.holders.difference(&self.senders).difference(&self.get_unavailable(session))
    }

    /// Waits for all holders, or until no message has arrived for `timeout`.
    pub async fn wait_for_all<C: Channel>(&mut self, session: &mut Session<C>, step: Step, timeout: Duration) {
        let mut wait = self.start_wait(session, step);
        loop {
            self.accept_messages(session, &mut wait);
            let is_finished = self.get_outstanding(session).is_empty() || wait.get_idle_time() >= timeout;
            if is_finished || session.wait_for_wakeup(&mut wait).await == Wakeup::Timeout {
                return session.finish_wait(wait, self.get_outstanding(session));
            }
        }
    }

    /// Returns the elements in `range`, with one row for each of `senders`.
    pub fn get_shares(&self, senders: &ServerSet, range: Range<usize>) -> Matrix {
        let rows = Vec::from_iter(senders.iter().map(|sender| &self.elements[&sender][range.clone()]));
        Matrix::from_vec(rows.len(), range.len(), rows.concat())
    }
}
