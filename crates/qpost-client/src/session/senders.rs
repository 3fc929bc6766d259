//! The relation between contacts and the sending mailboxes that cells name.

use qpost_messaging::{UnreadCells, Watermark};
use qpost_protocol::{ClientId, ClientSet};
use qpost_rounds::PublicFiles;

use crate::error::Result;
use crate::polling::Backlog;

/// Returns the mailboxes that are known not to be those of the contact `id`.
pub fn list_other_mailboxes(files: &PublicFiles, id: ClientId) -> Result<ClientSet> {
    let directory = files.open_directory()?;
    Ok(directory.list_ids().difference(&directory.list_namesake_ids(id)))
}

/// The watermark of each sender.
#[derive(Clone, Copy)]
pub struct SenderWatermarks<'a> {
    /// That of the cells which may be from any sender, and are not in `backlog`.
    pub common: Watermark,
    pub backlog: &'a Backlog,
    pub files: &'a PublicFiles,
}

impl UnreadCells for SenderWatermarks<'_> {
    fn get_watermark(&self, sender: ClientId) -> Watermark {
        if self.backlog.is_empty() {
            return self.backlog.extend_watermark(self.common, |_| true);
        }
        // If the directory is unreadable, every cell counts.
        let other_mailboxes = list_other_mailboxes(self.files, sender).unwrap_or_default();
        self.backlog.extend_watermark(self.common, |mailbox| !other_mailboxes.contains(mailbox))
    }
}
