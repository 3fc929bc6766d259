//! The reading of groups: their writers' pages, the cells that those name, and the passing of their epochs.

use qpost_field::Fp;
use qpost_messaging::groups::{
    DropboxSize, Group, MAX_MEMBERS, MAX_WRITERS, Membership, OpenedCell, OwnerCells, Reading,
};
use qpost_messaging::{Arrival, Watermark};
use qpost_protocol::contact::{Contact, get_ledger_id};
use qpost_protocol::keys::NetworkId;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::reply::MailboxFormat;
use qpost_protocol::row_writers::RowChanges;
use qpost_protocol::table::{PageGeometry, TableExtent};
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::schedule::ScanForecast;
use qpost_rounds::{Directory, Fetch, View, count_ledger_admissions};
use qpost_runtime::Entropy;

use super::{CellVerdict, Reader};
use crate::contacts::resolve_local_id;
use crate::error::Result;
use crate::groups::ANNOUNCEMENTS_ID;
use crate::polling::{CellKey, GroupPageChoice, GroupScan, Poll, REPLY_ROUNDS, locate_cell};
use crate::session::senders::list_other_mailboxes;
use crate::store::{ALL_KEYS, DEFERRED_CELLS, Transaction};

/// The lines before a client's first epoch with announcers that it reads. That epoch can arrive later than its first lines.
const EARLIER_ANNOUNCEMENT_LINES: u64 = 72;
/// The rounds in which an owner checks once whether each member is replaced or blocked.
const MEMBER_CHECK_ROUNDS: u64 = 16;

/// The latest verified mailbox reply of this process.
#[derive(Clone, Copy)]
pub struct LatestReading {
    round: Round,
    commit_round: Round,
    row_count: u64,
    /// That of the first reply of this process, or of the first one after a restart.
    first_row_count: u64,
    table: TableExtent,
    pub(super) directory_length: usize,
    /// A bound on the admissions to which a cell in its rows can be addressed. Steady joins do not keep the directory below it.
    addressable_count: usize,
}

/// Gives `group` the announcers of `view`, if it is the announcements. A partial `directory` has none of them.
fn update_announcers(
    group: &mut Group,
    scan: Option<&GroupScan>,
    (network, view): (NetworkId, &View),
    directory: &Directory,
    first_line: u64,
) {
    if group.owner.is_some() || directory.is_partial() {
        return;
    }
    let is_admitted = |id, name: &str| {
        directory.contains_contact(&Contact { id, name: name.to_owned(), message_key: [0; 32] }).unwrap_or(false)
    };
    let first_unread_line = scan.filter(|scan| !scan.has_backlog()).and_then(GroupScan::get_end_line);
    let first_unread_line = first_unread_line.map_or(first_line, |line| line.max(first_line));
    group.handle_announcers(
        (network, view.epoch.ancestry.lineage),
        &view.epoch.announcers,
        first_unread_line,
        is_admitted,
    );
}

impl Reader {
    /// See [`crate::polling::Backlog::find_line_count`].
    pub fn find_line_count(&self) -> Option<u64> {
        self.backlog.find_line_count()
    }

    /// Returns whether a mailbox reply of the lineage of `view` has been applied.
    pub fn has_lineage_of(&self, view: &View) -> bool {
        view.epoch.ancestry.row_writers == self.row_writers
    }

    /// Applies the verified reply to `fetch` to each group. It has caused `changes`, and follows one with `old_line_count`.
    pub fn update_groups(
        &mut self,
        records: &mut Transaction,
        Fetch { view, id, .. }: &Fetch,
        format: &MailboxFormat,
        (changes, old_line_count): (Option<RowChanges>, Option<u64>),
        entropy: &Entropy,
    ) -> Result<()> {
        let latest = LatestReading {
            round: id.round,
            commit_round: format.commit_round,
            row_count: format.version,
            first_row_count: self
                .latest_reading
                .filter(|_| changes.is_none())
                .map_or(format.version, |old| old.first_row_count),
            table: format.table,
            directory_length: format.directory_length as usize,
            addressable_count: self
                .latest_reading
                .filter(|old| changes.is_none() && old.commit_round + 1 >= format.commit_round)
                .map_or(format.directory_length as usize, |old| old.directory_length),
        };
        let is_repeated = |old: LatestReading| {
            latest.row_count < old.row_count || (latest.round, latest.row_count) == (old.round, old.row_count)
        };
        if changes.is_none() && self.latest_reading.is_some_and(is_repeated) {
            return Ok(());
        }
        let has_returned = self.latest_reading.is_none_or(|old| old.round + REPLY_ROUNDS < latest.round);
        self.latest_reading = Some(latest);
        records.bound_reinstatement_row(latest.row_count)?;
        let (own_id, TableExtent { first_line, line_count, .. }) = (self.secret.get_id(), latest.table);
        if !view.epoch.announcers.is_empty() && records.find_group(ANNOUNCEMENTS_ID)?.is_none() {
            records.insert_group(&Group::create_announcements(own_id))?;
            // A client can have joined long before its first reply. Older lines could expire before their first reading.
            let max_count = view.get_parameters().get_min_retention_rounds() / 2;
            let earlier_count = old_line_count.map_or(max_count, |_| EARLIER_ANNOUNCEMENT_LINES.min(max_count));
            let start_line = old_line_count.unwrap_or(line_count).min(line_count).saturating_sub(earlier_count);
            records.store_group_scan(ANNOUNCEMENTS_ID, Some(&GroupScan::for_announcements(start_line)))?;
        }
        if records.list_groups()?.is_empty() {
            return Ok(());
        }
        let directory = self.files.open_directory()?;
        let rows = self.backlog.get_first_row()..latest.row_count;
        let list_key = self.identity.seed.0.derive_secret("member list key", &self.identity.network);
        let present_round = view.get_parameters().get_round_at(records.get_unix_millis());
        let present_round = present_round.clamp(latest.round, latest.round + REPLY_ROUNDS + 1);
        let (mut expired_ids, rng) = (Vec::new(), &mut entropy.create_rng());
        records.update_groups(|records, id, group| {
            let scan = records.find_group_scan(id)?;
            let writers = match changes {
                // A restart lets the scan repeat earlier lines.
                Some(_) => group.list_all_writers(),
                // An announcer of an earlier term can have written since the previous reading.
                None => group.list_active_writers(scan.as_ref().and_then(GroupScan::get_end_line).unwrap_or(0)),
            };
            update_announcers(group, scan.as_ref(), (self.identity.network, view), &directory, first_line);
            let is_checked = |id: ClientId| (latest.round + u64::from(id.0)).is_multiple_of(MEMBER_CHECK_ROUNDS);
            records.update_group_contacts(&directory, group, is_checked)?;
            let reading = Reading {
                // The number of an epoch must exceed the audience of each earlier text, also if the reply is late.
                round: if group.is_owned() { present_round } else { latest.round },
                commit_round: latest.commit_round,
                size: DropboxSize { lineage: view.epoch.ancestry.lineage, row_count: latest.row_count, line_count },
                first_line,
                first_row: rows.start,
                row_writers: &self.row_writers,
                epoch_rounds: view.get_parameters().get_min_retention_rounds(),
                has_unread_owner_cell: match group.owner.filter(|_| group.awaits_snapshots()) {
                    Some(owner) => {
                        self.may_lack_mailbox(&latest)?
                            || self.has_unread_cell(records, owner, latest.first_row_count)?
                    }
                    None => false,
                },
                has_undelivered_text: records.has_undelivered_group_text(id)?,
                has_unread_own_line: scan
                    .as_ref()
                    .is_some_and(|scan| scan.find_lowest_pending_row(own_id, &self.backlog).is_some()),
                has_unread_text: !writers.is_empty()
                    || group.has_unpolled_key()
                    || scan.as_ref().is_some_and(|scan| scan.has_pending_text(&self.backlog))
                    || !records.list_values(DEFERRED_CELLS, ALL_KEYS, 1)?.is_empty(),
                list_key: &list_key,
            };
            let had_recent_removal = group.has_recent_removal();
            let excess_ids = group.list_excess_ids();
            group.handle_reading(&reading, rng);
            if !excess_ids.is_empty() && group.list_excess_ids().is_empty() {
                tracing::warn!(
                    "a group had more members than this client's backup, so {} addition(s) since the restore exceed the limit of \
                     {MAX_WRITERS} writers and are read-only, or that of {MAX_MEMBERS} members and are omitted; see `qpost group show`",
                    excess_ids.len()
                );
            }
            records.recover_group_setting(id, group)?;
            records.requeue_expired_group_parts(id, rows.start)?;
            records.restore_refetched_texts(id, group, self.identity.network)?;
            records.hold_group_texts(id, group, reading.round)?;
            if !group.is_reading() {
                if let Some(mut scan) = scan {
                    // The last key of a closed group can have expired together with an unread line.
                    if scan.record_extent((rows.clone(), first_line..line_count), &writers, &self.backlog) {
                        records.set_group_loss(id, true)?;
                    }
                    records.store_group_scan(id, None)?;
                }
                let is_expired = (group.membership == Membership::Invited && group.list_key_numbers().is_empty())
                    || (had_recent_removal && !group.has_recent_removal());
                expired_ids.extend(is_expired.then_some(id));
                return Ok(());
            }
            let is_new = scan.is_none();
            let mut scan = scan.unwrap_or_default();
            changes.inspect(|changes| scan.truncate_rows(changes.first_replaced_row));
            if has_returned || is_new {
                scan.return_line = line_count;
            }
            // The expiry of an own line loses nothing.
            scan.remove_lines(own_id, if group.is_searching_own_cells() { first_line } else { u64::MAX });
            let has_expiry = scan.record_extent((rows.clone(), first_line..line_count), &writers, &self.backlog);
            for (writer, lines) in group.poll_new_epochs(&reading) {
                if writer == own_id {
                    scan.forget_finished_cells(own_id);
                }
                scan.add_lines(writer, lines);
            }
            scan.awaited_writers = records.list_withheld_counts(id)?.into_iter().map(|(writer, _)| writer).collect();
            records.store_group_scan(id, Some(&scan))?;
            records.open_group_conversation(id, group, self.identity.network)?;
            if has_expiry {
                records.set_group_loss(id, true)?;
            }
            records.expire_group_texts(id, group.get_settled_row(rows.start))
        })?;
        expired_ids.into_iter().try_for_each(|id| records.remove_invitation(id))
    }

    /// Returns whether the rows of `latest` can have a cell to a mailbox that was added during this client's absence, or since its backup.
    fn may_lack_mailbox(&self, latest: &LatestReading) -> Result<bool> {
        let directory = self.files.open_directory()?;
        let mailboxes = directory.list_extra_mailboxes(self.secret.get_id())?;
        Ok(count_ledger_admissions(&self.files, &directory)? < latest.addressable_count
            || !mailboxes.iter().all(|admission| self.backlog.has_mailbox(admission.get_id())))
    }

    /// Returns whether a cell of `sender` is known to be unread, or may be in a row before `row_count`. Of several mailboxes, only
    /// the one of the latest reply has the newest rows, so those do not count.
    fn has_unread_cell(&self, records: &Transaction, sender: ClientId, row_count: u64) -> Result<bool> {
        let Some(row) = self.find_unread_row(records, sender, 0)? else { return Ok(false) };
        let is_sender = |mailbox| mailbox == get_ledger_id(sender);
        let known_row = self.backlog.extend_watermark(records.compute_watermark(0, 0)?, is_sender).lowest_scheduled_row;
        Ok(row < row_count || known_row.is_some() || self.identity.iter_admissions().nth(1).is_none())
    }

    /// Returns the lowest row from `min_row` on that may have an unread cell of `sender` to this client's mailboxes.
    fn find_unread_row(&self, records: &Transaction, sender: ClientId, min_row: u64) -> Result<Option<u64>> {
        let deferred = records.list_values(DEFERRED_CELLS, ALL_KEYS, 1)?.pop().map(|cell| cell.position.row);
        let (other_mailboxes, scans) = match self.backlog.is_empty() {
            true => Default::default(),
            false => (list_other_mailboxes(&self.files, sender)?, records.list_group_scans()?),
        };
        let is_mail = |key| scans.iter().all(|(_, scan)| scan.find_cell_round(key).is_none());
        let pending = self.backlog.find_pending_row(min_row, |mailbox| !other_mailboxes.contains(mailbox), is_mail);
        Ok([pending, deferred, records.find_waiting_row(sender)?].into_iter().flatten().min())
    }

    /// Returns what this client knows of the cells from the owner of `group`, unless it has had no mailbox reply, or has yet to
    /// poll one of its mailboxes.
    pub fn find_owner_cells(&self, records: &Transaction, group: &Group) -> Result<Option<OwnerCells>> {
        let Some((latest, owner)) = self.latest_reading.zip(group.owner) else { return Ok(None) };
        let start = group.get_newest_start();
        if self.may_lack_mailbox(&latest)? {
            return Ok(None);
        }
        let min_row = if start.lineage == self.row_writers.get_lineage() { start.row_count } else { 0 };
        Ok(Some(OwnerCells {
            reading_round: latest.round,
            commit_round: latest.commit_round,
            row_count: latest.row_count,
            lowest_unread_row: self.find_unread_row(records, owner, min_row)?,
        }))
    }

    /// Spends some of `polls` on the pages of the groups' writers.
    pub(super) fn add_group_polls(
        &self,
        records: &Transaction,
        scans: &ScanForecast,
        unanswered: &[&Poll],
        polls: &mut [Option<Poll>; COLUMN_COUNT],
    ) -> Result<()> {
        let mut choice = GroupPageChoice::new(scans, unanswered);
        records.list_group_scans()?.iter().for_each(|(_, scan)| choice.offer_pages(scan, polls));
        choice.fill_polls(&self.backlog, polls);
        Ok(())
    }

    /// Searches the `pages` that `fetch` has returned for the entries of each group.
    pub(super) fn search_group_pages(
        &mut self,
        records: &mut Transaction,
        fetch: &Fetch,
        pages: &[(Poll, Vec<Fp>)],
    ) -> Result<()> {
        let Some(LatestReading { row_count, table, .. }) = self.latest_reading else { return Ok(()) };
        let (window, code) = (fetch.secrets.get_context().header.window.pages, fetch.view.epoch.get_code());
        let rounds = table.first_round..=fetch.id.round + REPLY_ROUNDS;
        for (id, mut scan) in records.list_group_scans()? {
            let group = records.get_group(id)?;
            for (poll, cell) in pages {
                let &Poll::Page { column, page } = poll else { continue };
                let geometry = PageGeometry::new(page.shape, code);
                // Servers can cause a reply of zeros at will.
                let Some(lost_lines) = geometry.read_lost_lines(page.block, cell) else { continue };
                let read_entries = |writer, lines| geometry.read_entries(writer, page.block, cell, lines);
                let open_entries = |writer, entries: &[_]| {
                    let locate_entry = |(round, element)| Some((locate_cell(writer, element, &(0..row_count))?, round));
                    group.open_entries(writer, entries, rounds.clone()).into_iter().filter_map(locate_entry).collect()
                };
                scan.record_page(
                    (page, column),
                    (code, &window, &lost_lines),
                    &mut self.backlog,
                    read_entries,
                    open_entries,
                );
            }
            records.store_group_scan(id, Some(&scan))?;
        }
        Ok(())
    }

    /// Decrypts and authenticates `body` for the group whose entry has named `key`, and passes its parts to that group.
    pub(super) fn receive_group_cell(
        &self,
        records: &mut Transaction,
        arrival: Arrival,
        body: &[Fp],
        key: CellKey,
    ) -> Result<CellVerdict> {
        for (id, scan) in records.list_group_scans()? {
            let Some((round, client)) = scan.find_cell_round(key).zip(key.sender) else { continue };
            let Some(admission) = self.files.open_directory()?.find_admission(client)? else {
                return Ok(CellVerdict::UnknownMailbox);
            };
            let link_key = admission.keys.value.link_key;
            match records.get_group(id)?.open_cell(SubmissionId { round, client }, &link_key, arrival.row, body) {
                None => continue,
                Some(_) if client == self.secret.get_id() => {
                    records.record_own_group_row(id, SubmissionId { round, client }, arrival.row)?;
                    let group = records.get_group(id)?;
                    if let Some(payload) = group.open_own_payload(SubmissionId { round, client }, &link_key, body) {
                        records.record_refetched_payload(id, &payload)?;
                    }
                }
                Some(OpenedCell::Rejected { is_lost: true }) => records.set_group_loss(id, true)?,
                Some(OpenedCell::Rejected { .. }) => {}
                Some(OpenedCell::Accepted { payload, first_sequence, omissions, latest_text }) => {
                    let listed = Contact::from(admission);
                    let writer = Contact { id: resolve_local_id(&listed, |id| records.find_id_holder(id))?, ..listed };
                    records.record_group_payload((id, &writer), payload, first_sequence, arrival)?;
                    records.update_group(id, |_, group| {
                        group.handle_omissions(client, &omissions);
                        group.forward_omission(SubmissionId { round, client }, latest_text);
                        Ok(())
                    })?;
                }
            }
            return Ok(CellVerdict::Accepted);
        }
        Ok(CellVerdict::Invalid)
    }

    /// Shows the groups' messages that need not wait any longer. `common` has the round and the retention.
    pub(super) fn read_group_messages(&self, records: &mut Transaction, common: Watermark) -> Result<()> {
        for id in records.list_waiting_groups()? {
            let scan = records.find_group_scan(id)?.unwrap_or_default();
            let group = records.get_group(id)?;
            records.read_group_messages(id, (self.identity.network, &self.files.open_directory()?), |writer| {
                let scheduled = self.backlog.extend_watermark(common, |mailbox| mailbox == writer);
                let lowest_pending_row = scan.find_lowest_pending_row(writer, &self.backlog);
                Some(group.adjust_watermark(writer, Watermark { lowest_pending_row, ..scheduled }))
            })?;
        }
        Ok(())
    }
}
