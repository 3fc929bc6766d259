//! The secret content of a round's requests, which the round loop takes from the worker without waiting for it.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::SubmissionId;

use crate::events::{EventSender, RoundEvent};
use crate::private::{Cell, PollTargets, Private};

/// The default has only dummies.
#[derive(Default)]
pub(crate) struct Content {
    pub cell: Private<Option<Cell>>,
    pub polls: Private<PollTargets>,
    #[cfg(feature = "lab")]
    pub weakened_header: Option<qpost_protocol::poll::FetchHeader>,
}

/// The worker's end of a slot. The round loop does not learn of its writes.
#[derive(Clone)]
pub struct SlotWriter {
    /// `None` once the slot is closed.
    content: Arc<Mutex<Option<Content>>>,
}

impl SlotWriter {
    /// Returns whether the deadline has passed, or the round is skipped.
    pub fn is_closed(&self) -> bool {
        self.content.lock().is_none()
    }

    /// Overwrites the cell, with a dummy if it is `None`. Returns false, and changes nothing, if the slot is closed.
    pub fn write_cell(&self, cell: Private<Option<Cell>>) -> bool {
        self.content.lock().as_mut().map(|content| content.cell = cell).is_some()
    }

    /// The same for the polls.
    pub fn write_polls(&self, polls: Private<PollTargets>) -> bool {
        self.content.lock().as_mut().map(|content| content.polls = polls).is_some()
    }

    /// Replaces the public header of the fetch with one that may depend on mail.
    #[cfg(feature = "lab")]
    pub fn write_weakened_header(&self, header: qpost_protocol::poll::FetchHeader) {
        self.content.lock().iter_mut().for_each(|content| content.weakened_header = Some(header));
    }
}

/// The round loop's end of the slot of one submission and its fetch. Dropping it sends [`RoundEvent::SlotClosed`].
pub(crate) struct ContentSlot {
    pub id: SubmissionId,
    /// The client capacity at its creation.
    pub client_capacity: usize,
    /// Whether its cell, real or dummy, is in a request.
    pub is_cell_shared: bool,
    writer: SlotWriter,
    events: EventSender,
}

impl ContentSlot {
    /// Returns a slot of dummies.
    pub fn new(id: SubmissionId, client_capacity: usize, events: EventSender) -> Self {
        let writer = SlotWriter { content: Arc::new(Mutex::new(Some(Content::default()))) };
        Self { id, client_capacity, is_cell_shared: false, writer, events }
    }

    pub fn create_writer(&self) -> SlotWriter {
        self.writer.clone()
    }

    /// Closes the slot.
    pub fn take_content(&mut self) -> Content {
        self.writer.content.lock().take().unwrap_or_default()
    }
}

impl Drop for ContentSlot {
    fn drop(&mut self) {
        self.take_content();
        self.events.send_event(RoundEvent::SlotClosed { id: self.id, is_cell_shared: self.is_cell_shared });
    }
}
