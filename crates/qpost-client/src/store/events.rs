//! The one entry through which reading, the rounds and recovery change the messages.

use qpost_messaging::MessageEvent;
use qpost_messaging::envelope::MessageSecret;
use qpost_rounds::PublicFiles;

use super::Transaction;
use crate::error::Result;

impl Transaction<'_> {
    pub fn handle_event(&mut self, secret: &MessageSecret, files: &PublicFiles, event: MessageEvent) -> Result<()> {
        match event {
            MessageEvent::CellRead { sender, frame, arrival } => self.record_frame(secret, sender, frame, arrival),
            MessageEvent::CellResolved { submission, payload, outcome } => {
                self.record_outcome(submission, payload, outcome)
            }
            MessageEvent::Rollback { first_lost_row } => self.resend_lost_messages(files, first_lost_row),
        }
    }
}
