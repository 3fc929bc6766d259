//! The latest notice on its way to each recipient.

use std::collections::BTreeMap;

use qpost_messaging::CellOutcome;
use qpost_messaging::messages::Transmission;
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};

/// Which cells a notice may take.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Priority {
    /// Only its recipient's receipt slot, so that no request delays other mail or measures that. Nobody waits for it.
    Answer,
    /// The same slot, but the user should stay online for it.
    Departure,
    /// Any cell.
    Change,
    /// Any cell, and before other mail. Its recipient can write under a key that a removed client has.
    Removal,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub transmission: Transmission,
    pub priority: Priority,
    /// The round since which it has been queued. It waits until the administrators' earlier cells are read.
    pub round: Round,
}

impl Delivery {
    pub fn is_delivered(&self) -> bool {
        self.transmission.find_row_count().is_some()
    }

    pub fn is_pending(&self) -> bool {
        self.priority > Priority::Answer && !self.is_delivered()
    }
}

/// By the ledger identifier of the recipient.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Deliveries(pub BTreeMap<ClientId, Delivery>);

impl Deliveries {
    /// Queues a notice to `id` from `round` on. It inherits the priority and the turn of an undelivered one.
    pub fn queue_notice(&mut self, id: ClientId, priority: Priority, round: Round) {
        let old = self.0.get(&id).filter(|old| !old.is_delivered());
        let round = old.filter(|old| old.transmission == Transmission::Queued).map_or(round, |old| old.round);
        let priority = old.map_or(priority, |old| old.priority.max(priority));
        self.0.insert(id, Delivery { transmission: Transmission::Queued, priority, round });
    }

    /// Queues each notice again, with at least `priority`.
    pub fn repeat_notices(&mut self, priority: Priority, round: Round) {
        Vec::from_iter(self.0.keys().copied()).into_iter().for_each(|id| self.queue_notice(id, priority, round));
    }

    pub fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) {
        for Delivery { transmission, .. } in self.0.values_mut() {
            *transmission = transmission.apply_outcome(submission, outcome);
        }
    }
}
