//! The directory of a network that has been restarted.
//!
//! A restart can discard joins, after which an identifier can join with other keys or another name. The directory therefore
//! starts with the *confirmed* admissions, which are the ledger's first ones according to a sample of key holders. The
//! discarded ones follow, because their clients may join again. No request depends on which keys the store has pinned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use qpost_protocol::admission::{ClientAdmission, Grant};
use qpost_protocol::codec::hash_value;
use qpost_protocol::contact::compute_name_key;
use qpost_protocol::revocation::Target;
use qpost_protocol::wire::{PublicStatus, Request, Response, compute_directory_digest};
use qpost_protocol::{ClientId, ClientSet, Digest};
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::error::Result;
use crate::public_files::{PublicFiles, write_record_file};
use crate::query::ServerQuery;
use crate::revocations::{
    Revocations, count_confirming_senders, download_revocations, get_sample_size, start_sample_requests,
};
use crate::session::Session;
use crate::sync::{read_replaceable_record, receive_page};
use crate::view::View;
use qpost_protocol::ownership::find_claimed_owner;

/// Holds a [`DirectoryProgress`].
const RESTART_FILE: &str = "restart.bin";

/// What has been downloaded in one generation. Each count holds only while the directory matches its digest.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct DirectoryProgress {
    generation: u64,
    confirmed_count: usize,
    /// The digest of the confirmed admissions.
    pub confirmed_digest: Digest,
    /// The ledger's orders that the revoked identifiers reflect.
    order_count: u32,
    revoked_digest: Digest,
}

impl DirectoryProgress {
    /// Returns `None` unless the network has been restarted.
    pub fn read_file(files: &PublicFiles) -> Result<Option<Self>> {
        read_replaceable_record(&files.environment, RESTART_FILE)
    }

    /// Returns the confirmed part of `admissions`, which is empty if the directory has been lost or replaced.
    pub fn select_confirmed<'a>(&self, admissions: &'a [ClientAdmission]) -> &'a [ClientAdmission] {
        let confirmed = admissions.get(..self.confirmed_count).unwrap_or_default();
        if compute_directory_digest(confirmed) == self.confirmed_digest { confirmed } else { &[] }
    }
}

/// Returns how many of the ledger's admissions `directory` has. After a restart, its length includes discarded ones.
pub fn count_ledger_admissions(files: &PublicFiles, directory: &Directory) -> Result<usize> {
    let confirmed_count = DirectoryProgress::read_file(files)?.map_or(usize::MAX, |progress| progress.confirmed_count);
    Ok(directory.get_length().min(confirmed_count))
}

/// Returns whether the ledger of `lineage` is known to have `mailbox`, which the directory lists. The owner of a discarded
/// further mailbox may never have learned of it, and then reads nothing that is addressed to it.
pub fn is_mailbox_confirmed(files: &PublicFiles, lineage: u64, mailbox: ClientId) -> Result<bool> {
    if lineage == 0 {
        return Ok(true);
    }
    // The directory is stored before its progress, so it is read after it.
    let progress = DirectoryProgress::read_file(files)?.filter(|progress| progress.generation == lineage);
    let index = files.open_directory()?.find_index(mailbox);
    Ok(progress.zip(index).is_some_and(|(progress, index)| index < progress.confirmed_count))
}

fn compute_revoked_digest(revoked: &ClientSet) -> Digest {
    hash_value("revoked clients", &Vec::from_iter(revoked.iter()))
}

/// The content of the directory during a download.
struct Entries {
    admissions: Vec<ClientAdmission>,
    revoked: ClientSet,
    /// The revoked identifiers that were downloaded without an earlier admission, which would show whom they revoke.
    unattributed_ids: Vec<ClientId>,
    progress: DirectoryProgress,
}

impl Entries {
    fn load_files(files: &PublicFiles, generation: u64) -> Result<Self> {
        let directory = files.open_directory_for_rounds()?;
        let (admissions, revoked) = (directory.read_admissions()?, directory.get_revoked().clone());
        let stored =
            DirectoryProgress::read_file(files)?.filter(|stored| stored.generation == generation).unwrap_or_default();
        let confirmed_count = stored.select_confirmed(&admissions).len();
        let order_count =
            if stored.revoked_digest == compute_revoked_digest(&revoked) { stored.order_count } else { 0 };
        let progress = DirectoryProgress { generation, confirmed_count, order_count, ..stored };
        let entries = Self { admissions, revoked, unattributed_ids: Vec::new(), progress };
        // The worker must learn that the directory is incomplete.
        if progress == stored { Ok(entries) } else { entries.store_progress(files) }
    }

    fn get_confirmed(&self) -> &[ClientAdmission] {
        &self.admissions[..self.progress.confirmed_count]
    }

    fn replace_directory(&self, files: &PublicFiles) -> Result<()> {
        Directory::replace(&files.environment, &self.admissions, self.revoked.clone())
    }

    fn store_progress(mut self, files: &PublicFiles) -> Result<Self> {
        self.progress.confirmed_digest = compute_directory_digest(self.get_confirmed());
        self.progress.revoked_digest = compute_revoked_digest(&self.revoked);
        write_record_file(&files.environment, RESTART_FILE, &self.progress).map(|()| self)
    }

    /// Stores the confirmed `page` after the earlier ones, in place of any discarded admissions with its identifiers or names.
    fn store_page(mut self, files: &PublicFiles, page: Vec<ClientAdmission>) -> Result<Self> {
        let grants = BTreeMap::from_iter(page.iter().map(|new| (new.get_id(), &new.grant.value)));
        // An order revokes an identifier only together with a name, so the orders are applied again.
        if grants.keys().any(|&id| self.revoked.contains(id)) {
            self.progress.order_count = 0;
        }
        let unconfirmed = self.admissions.split_off(self.progress.confirmed_count);
        let known_ids = ClientSet::from_iter(unconfirmed.iter().map(ClientAdmission::get_id));
        self.unattributed_ids.extend(grants.keys().filter(|&&id| self.revoked.contains(id) && !known_ids.contains(id)));
        self.admissions.extend_from_slice(&page);
        self.progress.confirmed_count = self.admissions.len();
        // The highest identifier has a name, but an old copy of the organizer's directory can invite it under a lower one.
        let identify_grant = |grant: &Grant<ClientId>| (Target::from(grant), grant.invitation_key);
        let known_grants = BTreeSet::from_iter(unconfirmed.iter().map(|old| identify_grant(&old.grant.value)));
        let new_grants = page.iter().filter(|new| find_claimed_owner(new).is_none()).map(|new| &new.grant.value);
        let new_grants = new_grants.filter(|&grant| !known_grants.contains(&identify_grant(grant)));
        let new_grants = BTreeMap::from_iter(new_grants.map(|grant| (compute_name_key(&grant.name), grant)));
        for old in &unconfirmed {
            let (id, grant) = (old.get_id(), &old.grant.value);
            let is_superseded = |new: &&Grant<_>| new.id < id;
            match grants.get(&id) {
                // Only a new invitation ends a revocation that the restart has discarded.
                Some(new) if (&new.name, new.invitation_key) == (&grant.name, grant.invitation_key) => {}
                None if !new_grants.get(&compute_name_key(&grant.name)).is_some_and(is_superseded) => {
                    self.admissions.push(old.clone())
                }
                _ if self.revoked.contains(id) => {
                    self.revoked.remove(id);
                    self.progress.order_count = 0;
                }
                _ => {}
            }
        }
        if unconfirmed.is_empty() {
            files.open_directory_for_rounds()?.append_admissions(&files.environment, page)?;
        } else if !unconfirmed.starts_with(&page) {
            self.replace_directory(files)?;
        }
        self.store_progress(files)
    }

    /// Stores `revocations`, which were downloaded for a list of `order_count` orders. `capacity` bounds the identifiers.
    fn store_revocations(
        mut self,
        files: &PublicFiles,
        revocations: Revocations,
        order_count: u32,
        capacity: usize,
    ) -> Result<Self> {
        let admissions = self.admissions.iter().chain(files.identity.iter_admissions());
        let names = BTreeMap::from_iter(admissions.map(|admission| (admission.get_id(), &admission.grant.value.name)));
        let confirmed_ids = ClientSet::from_iter(self.get_confirmed().iter().map(ClientAdmission::get_id));
        let (mut ids, mut revoked) = (revocations.ids.clone(), self.revoked.clone());
        self.progress.order_count = order_count.min(revocations.count_orders() as u32);
        for target in revocations.listed_targets.union(&revocations.signed_targets) {
            // The store can have a contact that a lost directory has had.
            if (target.id.0 as usize) < capacity && names.get(&target.id).is_none_or(|&name| *name == target.name) {
                ids.insert(target.id);
            } else if confirmed_ids.contains(target.id) && self.progress.order_count == order_count {
                // The identifier has passed to another person, who stays revoked only by an order in `ids`.
                revoked.remove(target.id);
            }
        }
        if self.progress.order_count == order_count {
            self.unattributed_ids.iter().for_each(|&id| revoked.remove(id));
        }
        for target in &revocations.reinstated_targets {
            if names.get(&target.id).is_none_or(|&name| *name == target.name) {
                revoked.remove(target.id);
            }
        }
        let revoked = revoked.union(&ids);
        if revoked != self.revoked {
            self.revoked = revoked;
            self.replace_directory(files)?;
        }
        self.store_progress(files)
    }
}

/// The state of the directory after its latest refresh.
#[derive(Default)]
pub struct RestartedDirectory {
    progress: DirectoryProgress,
    length: usize,
    revoked: ClientSet,
}

impl RestartedDirectory {
    /// Returns the number of admissions, and that of the revoked identifiers.
    pub fn get_counts(&self) -> (usize, usize) {
        (self.length, self.revoked.len())
    }

    /// Downloads the admissions and orders that `status` counts, and returns the count up to which no order is missing.
    pub async fn refresh_entries(
        &mut self,
        session: &Session,
        view: &View,
        generation: u64,
        status: PublicStatus,
    ) -> Result<u32> {
        let (files, capacity) = (&session.files, view.get_parameters().client_capacity);
        let target_length = (status.directory_length as usize).min(capacity);
        if self.progress.generation != generation {
            // The count is of another list of orders.
            session.shared.checked_revoked_count.store(0, Ordering::Relaxed);
        }
        let directory = files.run_blocking(PublicFiles::open_directory_for_rounds).await?;
        if (self.progress.generation, self.length, &self.revoked)
            == (generation, directory.get_length(), directory.get_revoked())
            && self.progress.confirmed_count >= target_length
            && self.progress.order_count >= status.revoked_count
        {
            return Ok(self.progress.order_count);
        }
        let mut entries = files.run_blocking(move |files| Entries::load_files(files, generation)).await?;
        while entries.progress.confirmed_count < target_length
            && let Some(page) = download_confirmed_page(session, view, generation, entries.get_confirmed().len()).await
        {
            entries = files.run_blocking(move |files| entries.store_page(files, page)).await?;
        }
        let mut has_all_revocations = false;
        if entries.progress.order_count < status.revoked_count || !entries.unattributed_ids.is_empty() {
            let (mut revocations, order_count) =
                (Revocations { is_restarted: true, ..Revocations::default() }, status.revoked_count);
            has_all_revocations =
                download_revocations(session, view, entries.get_confirmed(), &mut revocations, order_count as usize)
                    .await;
            let store_revocations =
                move |files: &PublicFiles| entries.store_revocations(files, revocations, order_count, capacity);
            entries = files.run_blocking(store_revocations).await?;
        }
        *self = Self { progress: entries.progress, length: entries.admissions.len(), revoked: entries.revoked };
        Ok(if has_all_revocations { status.revoked_count } else { self.progress.order_count })
    }
}

/// Returns the ledger's admissions from `start_index` on. Whoever has a used invitation can sign other keys, and a discarded
/// admission stays authentic, so one server's page proves nothing.
async fn download_confirmed_page(
    session: &Session,
    view: &View,
    generation: u64,
    start_index: usize,
) -> Option<Vec<ClientAdmission>> {
    let (start_index, mut unconfirmed_digests) = (start_index as u32, BTreeSet::new());
    let mut page_query = ServerQuery::new(session, Some(view), &[], &Request::GetDirectory { start_index });
    loop {
        let page = receive_page(session, view, &mut page_query).await?;
        let digest = compute_directory_digest(&page);
        if unconfirmed_digests.insert(digest) {
            let request = Request::GetDirectoryDigest { generation, start_index, length: page.len() as u32 };
            if confirm_digest(session, view, &request, digest).await {
                return Some(page);
            }
        }
    }
}

/// Returns whether enough key holders to include an honest one answer `request` with `digest`.
async fn confirm_digest(session: &Session, view: &View, request: &Request, digest: Digest) -> bool {
    let mut query = ServerQuery::with_sample_size(session, view, get_sample_size(view), request);
    let (min_sender_count, mut sender_count, mut other_count) = (count_confirming_senders(view), 0, 0);
    start_sample_requests(&mut query, min_sender_count - 1);
    while sender_count.max(other_count) < min_sender_count
        && let Some(exchange) = query.receive_response().await
    {
        match exchange.response {
            Response::DirectoryDigest(answer) if answer == digest => sender_count += 1,
            _ => other_count += 1,
        }
    }
    sender_count >= min_sender_count
}
