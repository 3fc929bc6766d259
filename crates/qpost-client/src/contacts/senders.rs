//! The contacts behind the sending mailboxes that a backlog names.

use qpost_protocol::contact::{Contact, get_ledger_id};
use qpost_protocol::{ClientId, ClientSet};
use qpost_rounds::Directory;
use qpost_store::Readable;

use super::resolve_local_id;
use crate::error::Result;
use crate::report::SenderCells;
use crate::store::Records;

/// The most senders in a list of the status.
const MAX_LISTED_SENDERS: usize = 100;

/// The mailboxes of the blocked contacts.
#[derive(Default)]
pub(crate) struct BlockedMailboxes {
    /// The blocked contacts in ascending order, and the length of the directory from which `mailboxes` follows.
    inputs: (Vec<ClientId>, usize),
    mailboxes: ClientSet,
}

/// Returns the client that has `mailbox`, with its local identifier.
pub(crate) fn find_owner<Raw: Readable>(
    records: &Records<Raw>,
    directory: &Directory,
    mailbox: ClientId,
) -> Result<Option<Contact>> {
    let Some(listed) = directory.find_mailbox_owner(mailbox)? else { return Ok(None) };
    Ok(Some(Contact { id: resolve_local_id(&listed, |id| records.find_id_holder(id))?, ..listed }))
}

impl BlockedMailboxes {
    /// Returns the current set. It verifies admissions only after a change.
    pub fn load_mailboxes<Raw: Readable>(
        &mut self,
        records: &Records<Raw>,
        directory: &Directory,
    ) -> Result<ClientSet> {
        let inputs = (records.list_blocked_ids()?, directory.get_length());
        if inputs != self.inputs {
            let mut mailboxes = ClientSet::default();
            for &id in &inputs.0 {
                // Another person can have the ledger identifier after a restart, and a replacement device has the name.
                for mailbox in directory.list_namesake_ids(get_ledger_id(id)).iter() {
                    if find_owner(records, directory, mailbox)?.is_some_and(|owner| owner.id == id) {
                        mailboxes.insert(mailbox);
                    }
                }
            }
            *self = Self { inputs, mailboxes };
        }
        Ok(self.mailboxes.clone())
    }

    /// Returns whether the conversation with `sender` may wait for the cells of `mailbox`, which get no poll if it is blocked.
    /// A blocked `sender` waits for them, so that its messages are decryptable and in order after an unblock.
    pub fn can_await_mailbox(&self, sender: ClientId, mailbox: ClientId) -> bool {
        !self.mailboxes.contains(mailbox) || self.inputs.0.binary_search(&sender).is_ok()
    }
}

/// Adds up the cells in `counts` by the owner of each mailbox, in their order. It omits mailboxes that `directory` lacks.
pub(crate) fn name_senders<Raw: Readable>(
    records: &Records<Raw>,
    directory: &Directory,
    counts: &[(ClientId, u64)],
) -> Result<Vec<SenderCells>> {
    let mut senders = Vec::<SenderCells>::new();
    for &(mailbox, cell_count) in counts {
        let Some(Contact { id, name, .. }) = find_owner(records, directory, mailbox)? else { continue };
        match senders.iter().position(|sender| sender.id == id) {
            Some(index) => senders[index].cell_count += cell_count,
            None if senders.len() == MAX_LISTED_SENDERS => break,
            None => senders.push(SenderCells { id, name, cell_count }),
        }
    }
    Ok(senders)
}
