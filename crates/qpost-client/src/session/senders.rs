//! The relation between contacts and the sending mailboxes that cells name.

use qpost_messaging::{UnreadCells, Watermark};
use qpost_protocol::{ClientId, ClientSet};
use qpost_rounds::PublicFiles;

use crate::contacts::BlockedMailboxes;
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
    /// The mailboxes that `backlog` does not poll.
    pub blocked_mailboxes: &'a BlockedMailboxes,
}

impl UnreadCells for SenderWatermarks<'_> {
    fn get_watermark(&self, sender: ClientId) -> Watermark {
        if self.backlog.is_empty() {
            return self.backlog.extend_watermark(self.common, |_| true);
        }
        // If the directory is unreadable, every cell counts.
        let other_mailboxes = list_other_mailboxes(self.files, sender).unwrap_or_default();
        self.backlog.extend_watermark(self.common, |mailbox| {
            !other_mailboxes.contains(mailbox) && self.blocked_mailboxes.can_await_mailbox(sender, mailbox)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::contacts::tests::Fixture;
    use crate::polling::tests::model::{Model, ROWS_PER_ROUND};

    #[tokio::test]
    async fn replacement_device_waits_for_no_cell_or_residual_of_a_blocked_namesake() {
        let (client, old_id, new_id) = (Fixture::new(&["ana", "ben", "ben"]).client, ClientId(1), ClientId(2));
        let files = &client.rounds.files;
        let directory = files.open_directory().unwrap();
        let common = Watermark { round: 0, retention_rounds: 1, lowest_pending_row: None, lowest_scheduled_row: None };
        for (cell_count, has_gaps) in [(1, false), (600, true)] {
            let (mut model, mut blocked_mailboxes) =
                (Model::start_online(1, ROWS_PER_ROUND, 1), BlockedMailboxes::default());
            model.backlog.set_blocked_senders([old_id].into_iter().collect());
            let first_round = model.inputs.round;
            (0..cell_count).for_each(|index| model.deliver_cells(first_round + index, &[old_id.0], false));
            model.publish_rounds(cell_count, 0, 0);
            model.run_rounds(5);
            assert_eq!(model.backlog.has_gaps(), has_gaps);
            for is_blocked in [true, false] {
                client.set_blocked(old_id, is_blocked).await.unwrap();
                let mailboxes = client.store.update(|records| blocked_mailboxes.load_mailboxes(records, &directory));
                model.backlog.set_blocked_senders(mailboxes.unwrap());
                let watermarks =
                    SenderWatermarks { common, backlog: &model.backlog, files, blocked_mailboxes: &blocked_mailboxes };
                assert!(watermarks.get_watermark(old_id).lowest_pending_row.is_some());
                let watermark = watermarks.get_watermark(new_id);
                assert_eq!(
                    (watermark.lowest_pending_row.is_some(), watermark.lowest_scheduled_row.is_some()),
                    (!is_blocked, !is_blocked && !has_gaps),
                    "cell_count is {cell_count}, is_blocked is {is_blocked}"
                );
            }
        }
    }
}
