//! The choice of each submission's content among pairwise mail, the notices of groups, and texts to groups.

use std::collections::BTreeMap;

use qpost_keystore::Identity;
use qpost_messaging::SubmittedPayload;
use qpost_messaging::conversation::Frame;
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::groups::{WritePermit, seal_cell};
use qpost_protocol::contact::{Contact, get_ledger_id};
use qpost_protocol::{ClientId, SubmissionId};
use qpost_rounds::{Cell, Directory, PublicFiles, View, is_mailbox_confirmed, read_reinstatement_time};
use qpost_runtime::Entropy;

use super::cell_requests::Mail;
use super::reader::Reader;
use crate::error::Result;
use crate::groups::ANNOUNCEMENTS_ID;
use crate::store::Transaction;

/// What the choice for the submission `id` needs besides the store.
pub struct MailChoice<'a> {
    pub identity: &'a Identity,
    pub secret: &'a MessageSecret,
    pub entropy: &'a Entropy,
    pub reader: &'a Reader,
    pub view: &'a View,
    pub files: &'a PublicFiles,
    pub directory: &'a Directory,
    pub id: SubmissionId,
}

impl MailChoice<'_> {
    /// Returns the real cell of the submission, if there is one.
    ///
    /// An announcement is public, so it precedes everything: its round must not depend on other mail. The slot's owner is
    /// next, and then the snapshots of a removal. Other snapshots get every second round, and those without other mail.
    pub fn take_mail(
        &self,
        records: &mut Transaction,
        slot_owner: Option<ClientId>,
    ) -> Result<Option<(Mail, SubmittedPayload)>> {
        let &Self { secret, directory, id, .. } = self;
        let mut permits = self.poll_permits(records)?;
        if let Some(permit) = permits.remove(&ANNOUNCEMENTS_ID) {
            return self.take_group_text(records, ANNOUNCEMENTS_ID, &permit);
        }
        let mut frame = slot_owner.map_or(Ok(None), |owner| records.take_group_reply(secret, directory, id, owner))?;
        if frame.is_none() {
            frame = records.take_slot_frame(secret, directory, id, slot_owner)?;
        }
        if frame.is_none() {
            frame = records.take_group_snapshot(secret, directory, id, id.round.is_multiple_of(2))?;
        }
        if frame.is_none() {
            if let Some(group) =
                records.select_next_group(directory, id.round, &Vec::from_iter(permits.keys().copied()))?
            {
                return self.take_group_text(records, group, &permits[&group]);
            }
            frame = records.take_frame(secret, directory, id, None)?;
        }
        if frame.is_none() {
            frame = records.take_group_snapshot(secret, directory, id, false)?;
        }
        frame.map(|(recipient, frame, payload)| Ok((self.seal_frame(&recipient, &frame)?, payload))).transpose()
    }

    /// Returns a cell of a queued message to a contact, for a control of the view test.
    #[cfg(feature = "lab")]
    pub fn take_pairwise_mail(&self, records: &mut Transaction) -> Result<Option<(Mail, SubmittedPayload)>> {
        let frame = records.take_frame(self.secret, self.directory, self.id, None)?;
        frame.map(|(recipient, frame, payload)| Ok((self.seal_frame(&recipient, &frame)?, payload))).transpose()
    }

    /// Returns the groups whose queued texts may leave. Members read the table's entries of the first mailbox only. After
    /// a restart, a writer must first learn which cells are lost.
    fn poll_permits(&self, records: &mut Transaction) -> Result<BTreeMap<ClientId, WritePermit>> {
        records.apply_reinstatement(read_reinstatement_time(self.files, self.secret.get_id())?)?;
        let mut permits = BTreeMap::new();
        let may_write = self.id.client == self.secret.get_id() && self.reader.has_lineage_of(self.view);
        for group in records.list_sending_groups()?.into_iter().filter(|_| may_write) {
            let permit = records.poll_group_permit(group, self.directory, self.id.round, |records, group| {
                self.reader.find_owner_cells(records, group)
            });
            permits.extend(permit?.map(|permit| (group, permit)));
        }
        Ok(permits)
    }

    fn seal_frame(&self, recipient: &Contact, frame: &Frame) -> Result<Mail> {
        let mut rng = self.entropy.create_rng();
        let (first_mailbox, mut mailbox) =
            (get_ledger_id(recipient.id), self.directory.choose_mailbox(recipient.id, &mut rng)?);
        if mailbox != first_mailbox && !is_mailbox_confirmed(self.files, self.view.epoch.ancestry.lineage, mailbox)? {
            mailbox = first_mailbox;
        }
        let body = self.secret.seal_body(recipient, mailbox, self.id, frame, &mut rng);
        Ok(Mail { recipient: recipient.id, cell: Cell { body, mailbox: Some(mailbox) } })
    }

    /// The cell has the address of a dummy.
    fn take_group_text(
        &self,
        records: &mut Transaction,
        group: ClientId,
        permit: &WritePermit,
    ) -> Result<Option<(Mail, SubmittedPayload)>> {
        Ok(records.take_group_content(group, permit, self.id)?.map(|(content, payload)| {
            let link_secret = self.identity.seed.get_link_secret();
            let body = seal_cell(&permit.key, &link_secret, self.id, &content, &mut self.entropy.create_rng());
            (Mail { recipient: group, cell: Cell { body, mailbox: None } }, payload)
        }))
    }
}
