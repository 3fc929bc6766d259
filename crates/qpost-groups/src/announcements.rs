//! The texts of the organizer's announcers to every client. Their key is public, so they have neither rosters nor slots.

use std::ops::RangeInclusive;

use qpost_field::Fp;
use qpost_messaging::Rng;
use qpost_messaging::messages::{Conversation, MessageId, Payload};
use qpost_protocol::announcers::AnnouncerTerm;
use qpost_protocol::codec::{DecodeError, hash_value};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, NetworkId, Secret};
use qpost_protocol::table::Entry;
use qpost_protocol::{ClientId, Round, SubmissionId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::cell::{CellSecret, derive_entry_key, open_body, seal_body};
use crate::group::{decode_versioned, encode_versioned};
use crate::texts::{TextLog, TextRecord};
use crate::{Effect, OpenedCell, Permit, Reading};

/// The name of the conversation, which no group may have.
pub const ANNOUNCEMENTS_NAME: &str = "Announcements";
const RECORD_VERSION: u8 = 1;

/// One list of announcers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Term {
    pub version: u64,
    /// The row count at its start.
    pub first_row: u64,
    pub announcer_ids: Vec<ClientId>,
}

/// One client's state of the announcements. Its methods correspond to those of a [`Group`](crate::Group).
#[derive(Clone, Serialize, Deserialize)]
pub struct Announcements {
    pub(crate) network: NetworkId,
    pub(crate) own_id: ClientId,
    /// Those whose lines the caller has been given, oldest first.
    pub(crate) terms: Vec<Term>,
    pub(crate) texts: TextLog,
}

impl Announcements {
    /// Returns the announcements of `network` without an announcer, for the client `own_id`.
    pub fn new(network: NetworkId, own_id: ClientId) -> Self {
        Self { network, own_id, terms: Vec::new(), texts: TextLog::default() }
    }

    /// Returns the record to store, which starts with its version.
    pub fn to_record(&self) -> Zeroizing<Vec<u8>> {
        encode_versioned(RECORD_VERSION, self)
    }

    /// Reverses [`Self::to_record`].
    pub fn from_record(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(RECORD_VERSION, bytes)
    }

    /// Returns the present announcers.
    pub fn list_announcer_ids(&self) -> &[ClientId] {
        self.terms.last().map_or(&[], |term| &term.announcer_ids)
    }

    /// Replaces the lists with the `terms` of the epoch of `reading`. `is_admitted` says whether an identifier belongs to a name. No line before
    /// `first_unread_line` has an unread text.
    pub fn handle_terms(
        &mut self,
        terms: &[AnnouncerTerm],
        (reading, first_unread_line): (&Reading, u64),
        is_admitted: impl Fn(ClientId, &str) -> bool,
    ) -> Vec<Effect> {
        let (old_terms, mut effects) = (std::mem::take(&mut self.terms), Vec::new());
        let is_skipped = |old: Option<&Term>| {
            old.zip(terms.first()).is_some_and(|(old, first)| old.version < first.announcers.value.version)
        };
        if is_skipped(old_terms.first()) && first_unread_line < terms[0].first_line {
            effects.push(Effect::Loss(0..reading.position.round));
        }
        // A term that the ledger no longer lists can have dismissed this announcer.
        let mut is_dismissed = is_skipped(old_terms.last());
        for AnnouncerTerm { announcers, first_row, first_line } in terms {
            let clients = announcers.value.clients.iter().filter(|client| is_admitted(client.id, &client.name));
            let term = Term {
                version: announcers.value.version,
                first_row: *first_row,
                announcer_ids: clients.map(|client| client.id).collect(),
            };
            if !old_terms.contains(&term) {
                let writers = term.announcer_ids.iter().filter(|&&id| id != self.own_id);
                effects.extend(
                    writers
                        .map(|&writer| Effect::ScanLines { writer, lines: *first_line..reading.position.line_count }),
                );
                is_dismissed |= old_terms.last().is_some_and(|old| old.version < term.version)
                    && !term.announcer_ids.contains(&self.own_id);
            }
            self.terms.push(term);
        }
        if is_dismissed && old_terms.last().is_some_and(|old| old.announcer_ids.contains(&self.own_id)) {
            self.texts.void_texts();
            let first_round = self.texts.find_last_round().unwrap_or(0).saturating_sub(reading.period_rounds);
            effects.push(Effect::TextsUnconfirmed(self.texts.list_submitted_ids(first_round)));
        }
        effects
    }

    fn derive_secret(&self, term: &Term) -> Secret {
        Secret::from_bytes(hash_value("announcement key", &(self.network, term.version)))
    }

    /// Records that the user queues or releases the text `id`.
    pub fn record_text(&mut self, id: MessageId) {
        self.texts.records.insert(id, TextRecord::default());
    }

    /// See [`Group::poll_held_texts`](crate::Group::poll_held_texts).
    pub fn poll_held_texts(&mut self, conversation: &mut Conversation, period_rounds: u64) -> Vec<MessageId> {
        let may_write = self.list_announcer_ids().contains(&self.own_id);
        if !may_write {
            conversation.abandon_deleted_messages();
        }
        self.texts.poll_held_texts(conversation, may_write, period_rounds)
    }

    /// Returns the permit for a cell of `conversation` in `round`. The caller seals each text to the public key of the conversation.
    pub fn poll_permit(&mut self, conversation: &Conversation, round: Round) -> Option<Permit> {
        let term = self.terms.last().filter(|term| term.announcer_ids.contains(&self.own_id))?;
        let secret = CellSecret::Static(self.derive_secret(term));
        self.texts.poll_permit(conversation, (secret, round), &[], |_| true)
    }

    /// See [`Group::seal_cell`](crate::Group::seal_cell).
    pub fn seal_cell(
        &mut self,
        permit: &Permit,
        submission: SubmissionId,
        payload: &Payload,
        link_secret: &ExchangeSecret,
        rng: &mut Rng,
    ) -> Vec<Fp> {
        self.texts.record_payload(payload, submission.round);
        seal_body(&permit.secret, submission, payload, link_secret, rng)
    }

    /// See [`Group::open_entries`](crate::Group::open_entries).
    pub fn open_entries(&self, writer: ClientId, entries: &[Entry], rounds: RangeInclusive<Round>) -> Vec<(Round, Fp)> {
        let terms = self.terms.iter().filter(|term| term.announcer_ids.contains(&writer));
        terms
            .flat_map(|term| derive_entry_key(&self.derive_secret(term), writer).open_entries(entries, rounds.clone()))
            .collect()
    }

    /// Decrypts and authenticates the `body` in `row`, unless a term had dismissed its writer by then.
    pub fn open_cell(
        &self,
        submission: SubmissionId,
        link_key: &ExchangeKey,
        row: u64,
        body: &[Fp],
    ) -> Option<OpenedCell> {
        let is_listed = |term: &&Term| term.announcer_ids.contains(&submission.client);
        let terms = self.terms.iter().rev().skip_while(|term| term.first_row > row).take_while(is_listed);
        let mut secrets = terms.map(|term| CellSecret::Static(self.derive_secret(term)));
        secrets.find_map(|secret| open_body(&secret, submission, link_key, body))
    }
}
