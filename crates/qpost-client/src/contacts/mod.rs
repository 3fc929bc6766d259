//! Contacts: the directory, combined with the keys that this client has used or approved.

mod card;
mod folding;
mod local_id;
mod search;
mod senders;
#[cfg(test)]
pub(crate) mod tests;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use card::compute_fingerprint;
pub use card::{ContactCard, KeyApproval, Trust};
pub(crate) use local_id::{IdHolder, LOCAL_ID_LIMIT, list_id_holders, resolve_local_id};
use qpost_protocol::ClientId;
use qpost_protocol::contact::{Contact, compute_name_key, get_ledger_id};
use qpost_rounds::Directory;
pub use search::SearchQuery;
pub(crate) use senders::{BlockedMailboxes, find_owner, name_senders};

use crate::ConversationId;
use crate::error::{ClientError, ErrorKind, Result};
use crate::groups::create_group_contact;
use crate::store::Transaction;
use crate::{Client, Recipients};

/// The number of similar names that an error lists.
const MAX_SUGGESTIONS: usize = 5;

/// The contacts according to one version of the directory.
pub(crate) struct Contacts<'a> {
    client: &'a Client,
    directory: Directory,
    /// The identifiers of the stored contacts by name key.
    stored_ids: OnceCell<BTreeMap<String, Vec<ClientId>>>,
}

impl<'a> Contacts<'a> {
    pub fn open(client: &'a Client) -> Result<Self> {
        Ok(Self { client, directory: client.open_directory()?, stored_ids: OnceCell::new() })
    }

    /// Returns the identifier of the latest client named `name`. A partial match is an error, never a guess.
    pub fn resolve_name(&self, name: &str) -> Result<ClientId> {
        let is_certain = |contact: &Contact| contact.name == name || !self.directory.is_partial();
        if let Some(contact) = self.directory.find_by_name(name)?.filter(is_certain) {
            return self.resolve_local_id(&contact);
        }
        if self.directory.is_partial() {
            return Err(ClientError::PartialDirectory(name.to_owned()));
        }
        if self.directory.get_length() == 0 {
            return Err(ClientError::EmptyDirectory);
        }
        let suggestions: Vec<_> = self.search_cards(name, MAX_SUGGESTIONS)?.into_iter().map(|card| card.name).collect();
        Err(match suggestions.is_empty() {
            true => ClientError::UnknownRecipient(name.to_owned()),
            false => ClientError::InexactRecipient { name: name.to_owned(), suggestions },
        })
    }

    /// Returns the distinct contacts of `recipients`, in order, if there is one and messages may be sent to all. Otherwise the
    /// error names each that is refused.
    pub fn list_recipients(&self, recipients: Recipients) -> Result<Vec<Contact>> {
        if self.client.is_revoked(&self.directory) {
            return Err(ClientError::RevokedDevice);
        }
        let ids = match recipients {
            Recipients::Names(names) => Vec::from_iter(names.iter().map(|name| self.resolve_name(name))),
            Recipients::Ids(ids) => Vec::from_iter(ids.into_iter().map(Ok)),
        };
        let (mut seen_ids, mut contacts, mut errors) = (BTreeSet::new(), Vec::new(), Vec::new());
        for id in ids.into_iter().filter(|id| id.as_ref().map_or(true, |&id| seen_ids.insert(id))) {
            match id.and_then(|id| self.get_recipient(id)) {
                Ok(contact) => contacts.push(contact),
                Err(error) => match error.get_kind() {
                    ErrorKind::NotFound | ErrorKind::InvalidInput | ErrorKind::Conflict => errors.push(error),
                    _ => return Err(error),
                },
            }
        }
        match errors.len() {
            0 if contacts.is_empty() => Err(ClientError::NoRecipient),
            0 => Ok(contacts),
            1 => Err(errors.remove(0)),
            _ => Err(ClientError::InvalidRecipients(errors)),
        }
    }

    fn get_recipient(&self, id: ClientId) -> Result<Contact> {
        if !ConversationId::from_number(id).is_contact() {
            return self.client.check_group_writer(&self.directory, id).and_then(|()| self.get_contact(id));
        }
        let contact = self.get_contact(id)?;
        match self.create_card(&contact)? {
            card if card.is_revoked || card.replacement_id.is_some() => Err(ClientError::RevokedRecipient(card.name)),
            card if card.is_blocked => Err(ClientError::BlockedRecipient(card.name)),
            card if card.trust == Trust::Changed => Err(ClientError::KeyChanged(card.name)),
            _ => Ok(contact),
        }
    }

    /// Returns contact `id` with the key that is in use, which a later directory cannot replace.
    pub fn get_contact(&self, id: ClientId) -> Result<Contact> {
        if id == self.client.identity.get_id() {
            return Ok(self.client.identity.admission.clone().into());
        }
        if let Some(contact) = self.client.store.read(|records| records.find_contact(id))? {
            return Ok(contact);
        }
        if !ConversationId::from_number(id).is_contact() {
            let group =
                self.client.store.read(|records| records.find_group(id))?.ok_or(ClientError::UnknownContact(id))?;
            return Ok(create_group_contact(id, &group, self.client.identity.network));
        }
        let holders = list_id_holders(&self.directory, id, |id| self.find_id_holder(id))?;
        holders.into_iter().find(|holder| holder.id == id).ok_or(ClientError::UnknownContact(id))
    }

    /// Like [`Self::get_contact`], but refuses a group.
    fn get_person(&self, id: ClientId) -> Result<Contact> {
        if !ConversationId::from_number(id).is_contact() {
            Err(ClientError::UnknownContact(id))
        } else {
            self.get_contact(id)
        }
    }

    fn find_id_holder(&self, id: ClientId) -> Result<Option<IdHolder>> {
        self.client.store.read(|records| records.find_id_holder(id))
    }

    fn resolve_local_id(&self, listed: &Contact) -> Result<ClientId> {
        resolve_local_id(listed, |id| self.find_id_holder(id))
    }

    fn get_card(&self, id: ClientId) -> Result<ContactCard> {
        self.create_card(&self.get_contact(id)?)
    }

    /// Returns the other clients that have had the name of `contact`. Only the store has those that a restart has discarded,
    /// or that a new download of the directory has not reached.
    fn list_namesake_ids(&self, contact: &Contact) -> Result<BTreeSet<ClientId>> {
        let namesakes = self.directory.list_namesakes(contact)?;
        let mut ids = namesakes.iter().map(|other| self.resolve_local_id(other)).collect::<Result<BTreeSet<_>>>()?;
        let stored_ids = self.load_stored_ids()?.get(&compute_name_key(&contact.name));
        ids.extend(stored_ids.into_iter().flatten().filter(|&&id| id != contact.id));
        Ok(ids)
    }

    /// Returns the one of `namesake_ids` that now has the name of `contact`, if any.
    fn find_replacement_id(&self, contact: &Contact, namesake_ids: &BTreeSet<ClientId>) -> Result<Option<ClientId>> {
        if let Some(replacement) = self.directory.find_replacement(contact)? {
            return self.resolve_local_id(&replacement).map(Some);
        }
        let latest_id = namesake_ids.iter().copied().max_by_key(|&id| get_ledger_id(id));
        let later_id = latest_id.filter(|&id| get_ledger_id(id) > get_ledger_id(contact.id));
        Ok(if later_id.is_some() && self.directory.contains_contact(contact)? { None } else { later_id })
    }

    /// Returns the clients that had the name of `contact` before it.
    pub fn list_earlier_ids(&self, contact: &Contact) -> Result<BTreeSet<ClientId>> {
        if !ConversationId::from_number(contact.id).is_contact() {
            return Ok(BTreeSet::new());
        }
        let mut ids = self.list_namesake_ids(contact)?;
        if let Some(replacement_id) = self.find_replacement_id(contact, &ids)? {
            ids.retain(|&other| other != replacement_id && get_ledger_id(other) < get_ledger_id(contact.id));
        }
        Ok(ids)
    }

    fn load_stored_ids(&self) -> Result<&BTreeMap<String, Vec<ClientId>>> {
        if let Some(stored_ids) = self.stored_ids.get() {
            return Ok(stored_ids);
        }
        let mut stored_ids = BTreeMap::<_, Vec<_>>::new();
        for id in self.client.store.read(|records| records.list_known_contacts())? {
            stored_ids.entry(compute_name_key(&self.get_contact(id)?.name)).or_default().push(id);
        }
        Ok(self.stored_ids.get_or_init(|| stored_ids))
    }

    fn create_card(&self, contact: &Contact) -> Result<ContactCard> {
        if !ConversationId::from_number(contact.id).is_contact() {
            return self.client.load_group_summary(&self.directory, contact.id).map(ContactCard::from_group);
        }
        let (id, store) = (contact.id, &self.client.store);
        let fingerprint = compute_fingerprint(self.client.identity.network, contact);
        let other_ids = self.list_namesake_ids(contact)?;
        let mut has_known_namesake = false;
        for &other_id in &other_ids {
            has_known_namesake |= store.read(|records| records.find_contact(other_id))?.is_some();
        }
        let replacement_id = self.find_replacement_id(contact, &other_ids)?;
        let trust = match store.read(|records| records.find_approval(id))? {
            Some(approval) if approval.is_verified => Trust::Verified,
            Some(_) => Trust::Accepted,
            None if has_known_namesake && replacement_id.is_none() => Trust::Changed,
            None if store.read(|records| records.has_changed_key(id))? => Trust::Changed,
            None => Trust::Unverified,
        };
        let is_revoked = self.directory.is_revoked(contact)?;
        let flags = store.read(|records| records.get_peer_flags(id))?;
        Ok(ContactCard {
            id,
            name: contact.name.clone(),
            fingerprint,
            trust,
            is_revoked,
            replacement_id,
            is_accepted: flags.is_accepted,
            is_blocked: flags.is_blocked,
            has_answered: flags.has_answered,
            has_unreadable_mail: flags.has_unreadable_mail,
            undecryptable_mail: flags.undecryptable_mail,
            withheld_message_count: flags.withheld_message_count,
            group: None,
        })
    }

    fn search_cards(&self, query: &str, limit: usize) -> Result<Vec<ContactCard>> {
        let (query, admissions) = (SearchQuery::new(query), self.directory.read_admissions()?);
        let mut matches: Vec<_> = admissions
            .iter()
            .filter_map(|admission| Some((query.compute_rank(&admission.grant.value.name)?, admission.get_id())))
            .collect();
        matches.sort();
        let find_card = |id| -> Result<_> {
            // The directory returns no admission that is not authentic.
            let Some(listed) = self.directory.find_by_id(id)? else { return Ok(None) };
            let card = self.get_card(self.resolve_local_id(&listed)?)?;
            Ok(card.replacement_id.is_none().then_some(card))
        };
        let cards = matches.into_iter().filter_map(|(_, id)| find_card(id).transpose());
        cards.take(limit).collect()
    }

    fn list_notices(&self) -> Result<Vec<ContactCard>> {
        let mut cards = Vec::new();
        for id in self.client.store.read(|records| records.list_known_contacts())? {
            let card = self.get_card(id)?;
            cards.extend((card.withheld_message_count > 0 || card.undecryptable_mail.is_some()).then(|| card.clone()));
            cards.push(card.replacement_id.map_or(Ok(card), |id| self.get_card(id))?);
        }
        cards.retain(|card| {
            card.is_revoked
                || card.trust == Trust::Changed
                || card.has_unreadable_mail
                || card.undecryptable_mail.is_some()
                || card.withheld_message_count > 0
        });
        cards.sort_by_key(|card| card.id);
        cards.dedup_by_key(|card| card.id);
        Ok(cards)
    }

    fn approve_key(&self, id: ClientId, approval: &KeyApproval) -> Result<ContactCard> {
        let contact = self.get_person(id)?;
        let card = self.create_card(&contact)?;
        if !approval.matches_fingerprint(&card.fingerprint) {
            return Err(ClientError::FingerprintMismatch(contact.name));
        }
        self.client.store.update(|records| {
            records.record_approval(&contact, approval)?;
            update_card(records, card)
        })
    }
}

/// Returns `card` with the approval and the flags of `records`. A read after the commit could fail although the change is stored.
fn update_card(records: &Transaction, card: ContactCard) -> Result<ContactCard> {
    let trust = match records.find_approval(card.id)? {
        Some(approval) if approval.is_verified => Trust::Verified,
        Some(_) => Trust::Accepted,
        None => card.trust,
    };
    let flags = records.get_peer_flags(card.id)?;
    Ok(ContactCard {
        trust,
        is_accepted: flags.is_accepted,
        is_blocked: flags.is_blocked,
        has_unreadable_mail: flags.has_unreadable_mail,
        undecryptable_mail: flags.undecryptable_mail,
        withheld_message_count: flags.withheld_message_count,
        ..card
    })
}

impl Client {
    /// Returns the first `limit` contacts whose names contain each word of `query`, ignoring case and
    /// diacritics. Of several clients with one name, it returns the latest.
    pub async fn search_contacts(&self, query: &str, limit: usize) -> Result<Vec<ContactCard>> {
        let query = query.to_owned();
        self.use_contacts(move |contacts| contacts.search_cards(&query, limit)).await
    }

    /// Returns the contact with identifier `id`, which may be this client's own.
    pub async fn get_contact(&self, id: ClientId) -> Result<ContactCard> {
        self.use_contacts(move |contacts| contacts.get_card(id)).await
    }

    /// Returns the contacts with the identifiers `ids`, in the same order.
    pub async fn list_contacts(&self, ids: Vec<ClientId>) -> Result<Vec<ContactCard>> {
        self.use_contacts(|contacts| ids.into_iter().map(|id| contacts.get_card(id)).collect()).await
    }

    /// Returns the contact to which [`Client::queue_message`] resolves `name`.
    pub async fn resolve_contact(&self, name: &str) -> Result<ContactCard> {
        let name = name.to_owned();
        self.use_contacts(move |contacts| contacts.get_card(contacts.resolve_name(&name)?)).await
    }

    /// Returns the latest client of each name that this client has used or approved, if it is revoked,
    /// its key has changed, or it has unreadable, undecryptable or withheld mail.
    pub async fn list_notices(&self) -> Result<Vec<ContactCard>> {
        self.use_contacts(|contacts| contacts.list_notices()).await
    }

    /// Records `approval` for contact `id` if its fingerprint matches, and returns the updated contact.
    pub async fn approve_key(&self, id: ClientId, approval: KeyApproval) -> Result<ContactCard> {
        self.use_contacts(move |contacts| contacts.approve_key(id, &approval)).await
    }

    /// Blocks or unblocks contact `id` and the earlier clients of its name, and returns the updated contact.
    pub async fn set_blocked(&self, id: ClientId, is_blocked: bool) -> Result<ContactCard> {
        self.use_contacts(move |contacts| {
            let contact = contacts.get_person(id)?;
            let namesake_ids = contacts.list_earlier_ids(&contact)?;
            let card = contacts.create_card(&contact)?;
            let update_contacts = |records: &mut Transaction| {
                for &earlier_id in &namesake_ids {
                    records.set_blocked_by_id(earlier_id, &contact.name, is_blocked)?;
                }
                records.set_blocked(&contact, is_blocked)?;
                update_card(records, card)
            };
            match is_blocked {
                // The contact can have the key of a group's cell.
                true => contacts.client.update_with_withdrawals(|records, peers| {
                    let owned_groups = records.list_groups()?.into_iter().filter(|(_, group)| group.is_owned());
                    peers.extend(owned_groups.map(|(id, _)| id).chain([id]));
                    update_contacts(records)
                }),
                false => contacts.client.store.update(update_contacts),
            }
        })
        .await
    }

    async fn use_contacts<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Contacts) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_blocking(|client| function(&Contacts::open(client)?)).await
    }
}
