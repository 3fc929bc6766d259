//! The slots into which the worker writes cells, and the withdrawal of a cell before its deadline.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use qpost_protocol::ClientId;
use qpost_rounds::{Cell, Private, SlotWriter};

/// A real cell.
pub struct Mail {
    pub recipient: ClientId,
    pub cell: Cell,
}

/// The request for the cell of one submission.
pub struct CellRequest {
    slot: SlotWriter,
    /// It is locked during each write to `slot`, and so describes the cell that the slot has.
    state: Mutex<CellState>,
}

#[derive(Default)]
struct CellState {
    is_answered: bool,
    /// `None` while the slot has a dummy.
    recipient: Option<ClientId>,
    /// The peers that the user has blocked since the request, or whose messages the user has erased.
    withdrawn_peers: BTreeSet<ClientId>,
}

impl CellRequest {
    pub fn is_closed(&self) -> bool {
        self.slot.is_closed()
    }

    /// Answers the request. The slot keeps its dummy if it is closed, or `mail` is absent or withdrawn.
    pub fn write_mail(&self, mail: Option<Mail>) {
        let mut state = self.state.lock();
        let mail = mail.filter(|mail| !state.withdrawn_peers.contains(&mail.recipient));
        let (recipient, cell) = mail.map(|mail| (mail.recipient, mail.cell)).unzip();
        if self.slot.write_cell(Private::new(cell)) {
            (state.is_answered, state.recipient) = (true, recipient);
        }
    }

    /// Returns whether the worker has answered before the deadline.
    pub fn is_answered(&self) -> bool {
        self.state.lock().is_answered
    }

    /// Returns whether the slot has the mail, or had it when it was closed.
    pub fn has_mail(&self) -> bool {
        self.state.lock().recipient.is_some()
    }

    fn withdraw_cell(&self, peer: ClientId) {
        let mut state = self.state.lock();
        state.withdrawn_peers.insert(peer);
        if state.recipient == Some(peer) && self.slot.write_cell(Private::new(None)) {
            state.recipient = None;
        }
    }
}

/// The requests in progress.
#[derive(Default)]
pub struct CellRequests(Mutex<Vec<Weak<CellRequest>>>);

impl CellRequests {
    pub fn create_request(&self, slot: SlotWriter) -> Arc<CellRequest> {
        let (request, mut requests) = (Arc::new(CellRequest { slot, state: Mutex::default() }), self.0.lock());
        requests.retain(|request| request.strong_count() > 0);
        requests.push(Arc::downgrade(&request));
        request
    }

    /// Replaces each cell to `peer` that is requested and not yet shared with a dummy.
    pub fn withdraw_cells(&self, peer: ClientId) {
        self.0.lock().iter().filter_map(Weak::upgrade).for_each(|request| request.withdraw_cell(peer));
    }
}
