//! What the users have done and seen, and what the network has carried. It outlasts every restore.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_field::Fp;
use qpost_messaging::messages::{MessageId, SealedMessage};
use qpost_protocol::{ClientId, Round, SubmissionId};

use crate::keys::{GroupKey, KeyId};
use crate::tests::{CLIENT_COUNT, derive_pair_key};
use crate::{Group, Role};

/// A promise that a run has broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Only a client that was added before the queueing of a text can decrypt it, and none finds a cell from before its addition.
    Audience,
    /// A writer that knows of a removal uses no key that the removed client has got as a member.
    KnownRemoval,
    /// Once `group remove --wait` has returned, the removed client finds no later text of a listed member.
    CompletedRemoval,
    /// A member shows each delivered text and file, unless a notice names it, or its writer has marked it.
    Delivery,
    /// A member shows each writer's texts once and in order, and reports no gap that has no text.
    Order,
    /// A client shows and sends nothing for a membership that its user has not accepted.
    Acceptance,
    /// No member accepts a cell of a client that may not write.
    WriteAccess,
    /// Nobody writes after a completed closing, or while an administrator is revoked.
    Stop,
    /// A successor group omits everybody whom a seized administrator has added, and has everybody else.
    Succession,
    /// A command has its effect, unless its user is told or another command overrides it.
    Command,
    /// The members agree, and every text leaves or is held.
    Progress,
    /// No notice of loss and no request to confirm appears without a cause.
    NoFalseAlarm,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sighting {
    Text,
    File,
    /// The reader is told that the text has no slot for it.
    Omission,
}

/// A request or an event that changes the role of `target`.
pub struct Command {
    pub round: Round,
    /// The administrator, or `target` itself if that has left or is revoked.
    pub issuer: ClientId,
    pub target: ClientId,
    pub role: Role,
    /// Whether its user still waits for it with the copy that has accepted it.
    pub is_awaited: bool,
    pub is_overridden: bool,
    /// The round in which `--wait` has returned, and the clients that the issuer listed then.
    pub completion: Option<(Round, BTreeSet<ClientId>)>,
    /// The first round in which an administrator has continued without being able to know of it.
    pub forgotten_round: Option<Round>,
}

pub struct Text {
    pub writer: ClientId,
    pub id: MessageId,
    pub run_tag: u32,
    pub queue_round: Round,
    pub has_file: bool,
    /// The clients that its writer listed at the queueing, each with the removal stamp of its membership.
    pub listed_stamps: BTreeMap<ClientId, u64>,
    /// The same at its latest sealing.
    pub sealing_stamps: BTreeMap<ClientId, u64>,
    /// The clients whose pair key opens a slot.
    pub slot_ids: BTreeSet<ClientId>,
    /// Those of its saved cells.
    pub submissions: Vec<SubmissionId>,
    pub is_delivered: bool,
    pub is_file_delivered: bool,
    pub is_deleted: bool,
    pub is_held: bool,
    pub is_unconfirmed: bool,
}

impl Text {
    pub fn new(
        (writer, run_tag): (ClientId, u32),
        id: MessageId,
        queue_round: Round,
        has_file: bool,
        listed_stamps: BTreeMap<ClientId, u64>,
    ) -> Self {
        let (sealing_stamps, slot_ids, submissions) = Default::default();
        let [is_delivered, is_file_delivered, is_deleted, is_held, is_unconfirmed] = [false; 5];
        Self {
            writer,
            id,
            run_tag,
            queue_round,
            has_file,
            listed_stamps,
            sealing_stamps,
            slot_ids,
            submissions,
            is_delivered,
            is_file_delivered,
            is_deleted,
            is_held,
            is_unconfirmed,
        }
    }
}

/// A saved cell of an honest writer.
pub struct GroupCell {
    pub id: SubmissionId,
    pub tag: Fp,
    pub text_indices: Vec<usize>,
    /// The clients whose removal its writer knew, each with the stamp of that.
    pub removal_stamps: BTreeMap<ClientId, u64>,
}

#[derive(Default)]
pub struct Record {
    pub round: Round,
    pub log: Vec<String>,
    pub violations: BTreeMap<Promise, String>,
    pub texts: Vec<Text>,
    pub cells: Vec<GroupCell>,
    pub commands: Vec<Command>,
    /// By client.
    pub backup_generations: [usize; CLIENT_COUNT as usize],
    /// By client: each key that any cell has addressed to it, read or not. They are sorted by identifier, by first round, and by the removal
    /// stamp that the cell states for that client.
    pub addressed_keys: [BTreeMap<(KeyId, Round, u64), GroupKey>; CLIENT_COUNT as usize],
    /// By reader and index of the text.
    pub sightings: BTreeSet<(ClientId, usize, Sighting)>,
    pub opened_cells: BTreeSet<(ClientId, SubmissionId)>,
    /// The cells whose line or row has expired while their reader's scan had it as unread.
    pub expired_cells: BTreeSet<(ClientId, SubmissionId)>,
    /// The cells that a reader has accepted although it did not list their writer as one.
    pub late_cells: Vec<(ClientId, SubmissionId)>,
    /// The submission rounds that each notice of loss names.
    pub losses: Vec<(ClientId, Range<Round>)>,
}

/// Returns the clients that `group` lists, each with the removal stamp of its membership. That only tells memberships apart.
pub fn list_stamps(group: &Group) -> BTreeMap<ClientId, u64> {
    let table = group.get_intended_table();
    let get_stamp = |id| if group.get_charter().is_administrator(id) { 0 } else { table.get_entry(id).removal_stamp };
    group.list_members().into_iter().map(|member| (member.id, get_stamp(member.id))).collect()
}

impl Record {
    pub fn log_event(&mut self, event: String) {
        self.log.push(format!("{}: {event}", self.round));
    }

    pub fn check_promise(&mut self, promise: Promise, is_kept: bool, describe: impl FnOnce() -> String) {
        if !is_kept {
            self.violations.entry(promise).or_insert_with(describe);
        }
    }

    pub fn record_loss(&mut self, reader: ClientId, rounds: Range<Round>) {
        self.log_event(format!("{reader} gets a notice of loss for {rounds:?}"));
        self.losses.push((reader, rounds));
    }

    fn find_text_index(&self, writer: ClientId, id: MessageId) -> Option<usize> {
        self.texts.iter().rposition(|text| (text.writer, text.id) == (writer, id))
    }

    pub fn mark_text(&mut self, writer: ClientId, id: MessageId) {
        let index = self.find_text_index(writer, id).unwrap();
        self.texts[index].is_unconfirmed = true;
    }

    pub fn record_override(&mut self, issuer: ClientId, target: ClientId) {
        self.log_event(format!("{issuer} is told that its change of {target} is overridden"));
        let commands = self.commands.iter_mut().filter(|command| (command.issuer, command.target) == (issuer, target));
        commands.filter(|command| command.completion.is_none()).for_each(|command| command.is_overridden = true);
    }

    /// Lets every client try its pair key on the `sealed` text with `index`.
    pub fn record_sealing(&mut self, index: usize, group: &Group, sealed: &SealedMessage) {
        let (text, bytes) = (&mut self.texts[index], sealed.to_bytes());
        let has_slot =
            |&id: &ClientId| group.open_text(text.writer, &derive_pair_key(text.writer, id), text.id, &bytes).is_some();
        let slot_ids = Vec::from_iter((0..CLIENT_COUNT).map(ClientId).filter(has_slot));
        text.slot_ids.extend(slot_ids);
        text.sealing_stamps = list_stamps(group);
    }

    pub fn record_opened_cell(&mut self, reader: ClientId, group: &Group, id: SubmissionId) {
        self.opened_cells.insert((reader, id));
        if !group.list_members().iter().any(|member| member.id == id.client && member.role == Role::Writer) {
            self.late_cells.push((reader, id));
        }
    }

    pub fn record_sighting(&mut self, reader: ClientId, (writer, id): (ClientId, MessageId), sighting: Sighting) {
        self.sightings.extend(self.find_text_index(writer, id).map(|index| (reader, index, sighting)));
    }

    pub fn record_shown_text(&mut self, reader: ClientId, accepted_stamps: &BTreeSet<u64>, index: usize) {
        self.log_event(format!("{reader} shows text {index}"));
        self.sightings.insert((reader, index, Sighting::Text));
        let stamp = self.texts[index].sealing_stamps.get(&reader);
        let is_accepted = stamp.is_none_or(|stamp| accepted_stamps.range(stamp..).next().is_some());
        self.check_promise(Promise::Acceptance, is_accepted, || format!("{reader} shows text {index}"));
    }
}
