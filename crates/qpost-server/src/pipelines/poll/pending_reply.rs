//! A gateway's decisions on one reply: which withheld shares or checksums it requests, and when it sends the reply.
//!
//! A quorum of shares determines a reply, and t further ones only confirm it. For that their checksums suffice, which the
//! gateway requests once it has the shares that it will interpolate.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use qpost_field::{Elements, Fp};
use qpost_protocol::codec::hash_value;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::poll::{FetchScheme, FetchUpload, FetchWidth, PriorityLimit};
use qpost_protocol::reply::{
    ChecksumSeed, Checksums, DeferralTags, MailboxReply, MailboxReplyId, PaddedShares, PollFormat, PollOutcome,
    PollReply, RowAvailability,
};
use qpost_protocol::wire::Response;
use qpost_protocol::{ServerId, ServerSet, SubmissionId};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::confirmations::RecentConfirmations;
use super::replies::ReplyKind;

/// The straggler timeouts for which a reply waits for requested values, or while more than t key holders are missing.
const QUORUM_TIMEOUT_COUNT: f64 = 3.0;
/// Those for which it waits for unrequested shares that withheld ones can replace.
const REPLACEMENT_TIMEOUT_COUNT: f64 = 0.25;

/// Those from a quorum of half rows until the client is told that whole rows lack shares. Later ones still complete the reply.
const WHOLE_ROW_TIMEOUT_COUNT: f64 = 6.0;

/// A fetch that a client has given to this gateway.
pub struct RelayedFetch {
    pub id: SubmissionId,
    pub epoch: Arc<Epoch>,
    scheme: FetchScheme,
    pub upload: FetchUpload,
    /// `upload` with its deferred syndromes.
    completed_upload: OnceLock<FetchUpload>,
    has_requested_syndromes: AtomicBool,
    /// The connection on which the fetch arrived.
    pub responses: mpsc::Sender<Box<Response>>,
    pub plan: Mutex<PlanSummary>,
    sent_polls: Mutex<SentPolls>,
    /// The finished replies that lack their confirmation.
    unsent_mailboxes: Mutex<Vec<MailboxReply>>,
    /// The remainder of each sent mailbox reply.
    mailbox_remainders: Mutex<BTreeMap<MailboxReplyId, Elements>>,
    /// The second part of the reply until it is sent, and whether it is due.
    second_part: Mutex<(Option<Elements>, bool)>,
}

/// What this server's latest plan for the round of a fetch means for it.
#[derive(Clone, Copy, Default)]
pub struct PlanSummary {
    pub priority_limit: PriorityLimit,
    /// Whether the plan has the fetch, and this server is not late for it.
    pub is_planned: bool,
    pub availability: RowAvailability,
}

/// The best reply to its polls that a client has been sent, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SentPolls {
    Nothing,
    Failure,
    Cells,
}

impl RelayedFetch {
    pub fn new(
        id: SubmissionId,
        epoch: Arc<Epoch>,
        upload: FetchUpload,
        responses: mpsc::Sender<Box<Response>>,
    ) -> Self {
        Self {
            id,
            scheme: FetchScheme::from_epoch(&epoch),
            epoch,
            upload,
            completed_upload: OnceLock::new(),
            has_requested_syndromes: AtomicBool::new(false),
            responses,
            plan: Mutex::default(),
            second_part: Mutex::default(),
            unsent_mailboxes: Mutex::default(),
            mailbox_remainders: Mutex::default(),
            sent_polls: Mutex::new(SentPolls::Nothing),
        }
    }

    /// Returns whether a reply of `kind` is useless, because another attempt has answered the polls.
    pub fn is_answered(&self, kind: ReplyKind) -> bool {
        matches!(kind, ReplyKind::Polls(_)) && *self.sent_polls.lock() == SentPolls::Cells
    }

    fn get_fullest_upload(&self) -> &FetchUpload {
        self.completed_upload.get().unwrap_or(&self.upload)
    }

    /// Returns whether a reply of `kind` has to wait for the deferred syndromes.
    pub fn lacks_syndromes(&self, kind: ReplyKind) -> bool {
        let ReplyKind::Polls(format) = kind else { return false };
        self.get_fullest_upload().lacks_syndromes(&self.scheme, format)
    }

    /// Asks the client for the deferred syndromes, once, if a reply of `kind` needs them.
    pub fn request_syndromes(&self, kind: ReplyKind) {
        if self.lacks_syndromes(kind)
            && !self.is_answered(kind)
            && !self.has_requested_syndromes.load(Ordering::Relaxed)
        {
            let is_sent = self.responses.try_send(Response::SyndromeRequest { round: self.id.round }.into()).is_ok();
            self.has_requested_syndromes.store(is_sent, Ordering::Relaxed);
        }
    }

    /// Returns whether `syndromes` are the first that complete the upload.
    pub fn restore_syndromes(&self, syndromes: &[Fp]) -> bool {
        let upload = self.upload.restore_syndromes(&self.scheme, syndromes);
        upload.is_some_and(|upload| self.completed_upload.set(upload).is_ok())
    }

    /// Answers the first request for the remainder of the mailbox reply with `reply_id`.
    pub fn take_mailbox_remainder(&self, reply_id: MailboxReplyId) -> Option<Response> {
        let values = self.mailbox_remainders.lock().remove(&reply_id)?;
        Some(Response::MailboxRemainder { round: self.id.round, reply_id, values })
    }

    /// Sends `response`, unless it is a reply to the polls that is no better than an earlier one.
    fn send_response(&self, mut response: Response) {
        if let Response::Polls { reply, .. } = &mut response {
            let plan = *self.plan.lock();
            (reply.priority_limit, reply.availability) = (plan.priority_limit, plan.availability);
            let has_cells = matches!(reply.outcome, PollOutcome::Decoded { .. });
            let (mut best, sent) =
                (self.sent_polls.lock(), if has_cells { SentPolls::Cells } else { SentPolls::Failure });
            if sent <= *best {
                return;
            }
            *best = sent;
            self.second_part.lock().0 = reply.second_part.take();
        }
        // A client that has left, or does not read, covers the same rows in a later pass.
        _ = self.responses.try_send(response.into());
        self.send_second_part();
    }

    /// Sends the proof that the polls exceed the budget, unless they have had a reply.
    pub fn send_deferral(&self, tags: &DeferralTags) {
        self.send_response(Response::Polls {
            round: self.id.round,
            reply: PollReply::from_deferral_tags(&self.epoch, tags),
        });
    }

    /// Sends the finished mailbox replies whose commit is among `confirmations`.
    pub fn send_mailboxes(&self, confirmations: &RecentConfirmations) {
        let unsent = &mut *self.unsent_mailboxes.lock();
        for mut reply in std::mem::take(unsent) {
            match confirmations.find_confirmation(&reply.format, self.id.client) {
                Some(confirmation) => {
                    reply.format.confirmation = confirmation;
                    let remainder = reply.remainder.take().map(|values| (reply.format.get_reply_id(), values));
                    self.mailbox_remainders.lock().extend(remainder);
                    self.send_response(Response::Mailbox { round: self.id.round, reply });
                }
                None => unsent.push(reply),
            }
        }
    }

    /// Sends the second part of the reply, now or as soon as the first part has been sent.
    pub fn release_second_part(&self) {
        self.second_part.lock().1 = true;
        self.send_second_part();
    }

    fn send_second_part(&self) {
        let (part, is_due) = &mut *self.second_part.lock();
        if let Some(values) = part.take_if(|_| *is_due) {
            _ = self.responses.try_send(Response::SecondPart { round: self.id.round, values }.into());
        }
    }

    fn get_width(&self, format: PollFormat) -> (FetchScheme, FetchWidth) {
        (self.scheme, self.scheme.get_width(&self.upload.get_header(), format.is_whole))
    }

    /// Returns `None` if the fetch has no reply of `kind`.
    pub fn get_share_length(&self, kind: ReplyKind) -> Option<usize> {
        match kind {
            ReplyKind::Polls(_) if self.upload.get_header().is_mailbox_only => None,
            ReplyKind::Polls(format) => {
                let (scheme, width) = self.get_width(format);
                Some(scheme.get_reply_share_length(width))
            }
            ReplyKind::Mailbox(format) => format.get_share_length(),
        }
    }

    fn get_quorum(&self, kind: ReplyKind) -> usize {
        match kind {
            ReplyKind::Polls(format) => {
                let (scheme, width) = self.get_width(format);
                scheme.get_threshold_quorum(format.threshold.into(), width)
            }
            ReplyKind::Mailbox(format) => format.get_quorum(&self.epoch),
        }
    }
}

/// What a key holder has sent for one reply.
#[derive(Clone, Copy)]
pub enum Contribution<Share> {
    Unanswered,
    Withheld { is_light: bool },
    Share(Share),
    Checksum(Fp),
}

impl<Share> Contribution<Share> {
    pub fn map_share<'a, T>(&'a self, convert: impl FnOnce(&'a Share) -> T) -> Contribution<T> {
        match *self {
            Self::Unanswered => Contribution::Unanswered,
            Self::Withheld { is_light } => Contribution::Withheld { is_light },
            Self::Share(ref share) => Contribution::Share(convert(share)),
            Self::Checksum(checksum) => Contribution::Checksum(checksum),
        }
    }
}

/// What the gateway has requested last. A reply passes through some of these, in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Requested {
    Nothing,
    /// As many shares as it lacks for [`PendingReply::min_share_count`].
    MissingShares,
    Checksums,
    /// All withheld shares, because too few of the others were correct.
    AllShares,
}

/// The shares of one reply.
pub struct PendingReply {
    fetch: Arc<RelayedFetch>,
    kind: ReplyKind,
    quorum: usize,
    /// The shares that the gateway prefers to have before it requests checksums, so that a few may be wrong.
    min_share_count: usize,
    straggler_timeout: Duration,
    shares: PaddedShares,
    checksums: Checksums,
    /// The shares that arrived after the request for checksums. Their senders may know the seed, so they count as checksums.
    late_shares: PaddedShares,
    /// The key holders that have sent anything.
    senders: ServerSet,
    /// The key holders that were live at the first contribution.
    live_holders: ServerSet,
    /// Those that owe a first message or the answer to a request, and have not timed out.
    awaited: ServerSet,
    /// The senders whose withheld share has not been requested, and whether each is light.
    withholders: BTreeMap<ServerId, bool>,
    requested: Requested,
    /// The number of shares and checksums at which the reply may be complete.
    sufficient_count: usize,
    deadline: Option<Instant>,
    /// The time at which the client is told that whole rows lack shares, if that is due.
    notice_time: Option<Instant>,
    /// The requests that the gateway has yet to send: for a checksum if there is a seed, and otherwise for the share.
    pub requests: Vec<(ServerId, Option<ChecksumSeed>)>,
}

impl PendingReply {
    pub fn new(
        fetch: Arc<RelayedFetch>,
        kind: ReplyKind,
        live_servers: &ServerSet,
        straggler_timeout: Duration,
    ) -> Self {
        let (epoch, quorum) = (&fetch.epoch, fetch.get_quorum(kind));
        let live_holders =
            ServerSet::from_iter(epoch.holders.iter().map(|holder| holder.id)).intersection(live_servers);
        Self {
            kind,
            quorum,
            min_share_count: quorum + fetch.scheme.get_spare_share_count() / 3,
            straggler_timeout,
            shares: PaddedShares::new(),
            checksums: Checksums::new(),
            late_shares: PaddedShares::new(),
            senders: ServerSet::default(),
            awaited: live_holders.clone(),
            live_holders,
            withholders: BTreeMap::new(),
            requested: Requested::Nothing,
            sufficient_count: quorum + epoch.threshold,
            deadline: None,
            notice_time: None,
            requests: Vec::new(),
            fetch,
        }
    }

    /// Adds the `contribution` of the key holder `sender`. Returns whether the reply is finished.
    pub fn add_contribution(&mut self, sender: ServerId, contribution: Contribution<&[Fp]>) -> bool {
        let (is_new_sender, has_revealed_seed) = (self.senders.insert(sender), self.requested == Requested::Checksums);
        let get_seed = || self.fetch.upload.get_checksum_seed(self.kind.get_pad_set());
        match contribution {
            _ if self.shares.contains_key(&sender) || self.checksums.contains_key(&sender) => return false,
            Contribution::Share(share) if has_revealed_seed => {
                self.checksums.insert(sender, get_seed().compute_checksum(share));
                self.late_shares.insert(sender, share.to_vec());
                self.withholders.remove(&sender);
            }
            // A withheld share counts only after its request, since its announcement may have shortened the deadline.
            Contribution::Share(share)
                if self.requested == Requested::AllShares || !self.withholders.contains_key(&sender) =>
            {
                self.shares.insert(sender, share.to_vec());
            }
            Contribution::Checksum(checksum) if has_revealed_seed => _ = self.checksums.insert(sender, checksum),
            Contribution::Withheld { is_light } if is_new_sender => {
                self.withholders.insert(sender, is_light);
                if self.requested >= Requested::Checksums {
                    self.requests.push((sender, has_revealed_seed.then(get_seed)));
                    self.awaited.insert(sender);
                    return false;
                }
            }
            _ if is_new_sender => {}
            _ => return false,
        }
        self.awaited.remove(sender);
        if let ReplyKind::Polls(format @ PollFormat { is_whole: true, .. }) = self.kind
            && self.shares.len() == self.fetch.get_quorum(ReplyKind::Polls(PollFormat { is_whole: false, ..format }))
            && self.shares.len() < self.quorum
        {
            self.notice_time.get_or_insert(Instant::now() + self.straggler_timeout.mul_f64(WHOLE_ROW_TIMEOUT_COUNT));
        }
        // t servers alone must not finish a reply of a kind that they have invented.
        let has_deadline = self.senders.len() > self.fetch.epoch.threshold && self.update_deadline();
        // A further contribution could remove the reason for an immediate deadline, which would then count as a timeout.
        has_deadline && (self.try_reply(false) || self.handle_deadline())
    }

    /// Returns whether the reply has a deadline. Servers without the rows answer long before a scan ends, so only shares start it.
    fn update_deadline(&mut self) -> bool {
        let (epoch, available_count) = (&self.fetch.epoch, self.shares.len() + self.withholders.len());
        let is_unanswerable = available_count + self.awaited.len() < self.quorum;
        let can_request = self.requested < Requested::Checksums
            && !self.withholders.is_empty()
            && available_count >= self.sufficient_count;
        let can_get_missing_shares =
            (1..=self.awaited.len()).contains(&self.min_share_count.saturating_sub(self.shares.len()));
        if self.awaited.is_empty() || is_unanswerable {
            self.limit_deadline(0.0);
        } else if can_request {
            self.limit_deadline(if can_get_missing_shares { REPLACEMENT_TIMEOUT_COUNT } else { 0.0 });
        } else if available_count >= self.quorum && (self.requested == Requested::Nothing || self.deadline.is_none()) {
            let is_nearly_complete = self.senders.len() + epoch.threshold >= epoch.holders.len();
            self.limit_deadline(if is_nearly_complete { 1.0 } else { QUORUM_TIMEOUT_COUNT });
        }
        self.deadline.is_some()
    }

    fn limit_deadline(&mut self, timeout_count: f64) {
        let deadline = Instant::now() + self.straggler_timeout.mul_f64(timeout_count);
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Sends the reply if `is_final`, or if t servers cannot have altered it. Returns whether the reply is finished.
    fn try_reply(&mut self, is_final: bool) -> bool {
        let (RelayedFetch { id: SubmissionId { round, .. }, epoch, .. }, shares) = (&*self.fetch, &self.shares);
        let (upload, count) = (self.fetch.get_fullest_upload(), shares.len() + self.checksums.len());
        if !is_final && count < self.sufficient_count {
            return false;
        }
        let response = match self.kind {
            ReplyKind::Mailbox(_) if count < self.quorum => None,
            ReplyKind::Mailbox(format) => {
                self.fetch.unsent_mailboxes.lock().extend(MailboxReply::from_shares(epoch, upload, format, shares));
                None
            }
            ReplyKind::Polls(format) if count < self.quorum => {
                // On full links the missing shares are only queued. They still complete the reply.
                self.fetch.send_response(self.describe_missing_shares(format));
                self.deadline = None;
                return false;
            }
            ReplyKind::Polls(format) => {
                let reply = match self.requested {
                    Requested::Checksums => PollReply::from_checksums(epoch, upload, format, shares, &self.checksums),
                    _ => PollReply::from_shares(epoch, upload, format, shares),
                };
                // A codeword on which a quorum and t further servers agree is that of the honest servers.
                let min_wrong_count = match reply.outcome {
                    PollOutcome::Decoded { wrong_count, .. } => wrong_count,
                    _ if self.requested == Requested::Checksums => return self.request_all_shares(),
                    _ => (count - self.quorum) / 2 + 1,
                };
                self.sufficient_count = self.quorum + epoch.threshold + min_wrong_count;
                if !is_final && count < self.sufficient_count {
                    return false;
                }
                Some(Response::Polls { round: *round, reply })
            }
        };
        response.into_iter().for_each(|response| self.fetch.send_response(response));
        true
    }

    fn describe_missing_shares(&self, format: PollFormat) -> Response {
        // Only a planned fetch shows that too few servers answer whole rows.
        let format = PollFormat { is_whole: format.is_whole && self.fetch.plan.lock().is_planned, ..format };
        let reply = PollReply { format, ..PollReply::from_outcome(&self.fetch.epoch, PollOutcome::Deferred) };
        Response::Polls { round: self.fetch.id.round, reply }
    }

    /// Returns the next time at which [`Self::handle_deadline`] has work.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadline.into_iter().chain(self.notice_time).min()
    }

    /// Once the deadline has passed, makes the next requests, or else sends the reply. Returns whether the reply is finished.
    pub fn handle_deadline(&mut self) -> bool {
        if self.notice_time.take_if(|time| *time <= Instant::now()).is_some()
            && let (None, ReplyKind::Polls(format)) = (self.deadline, self.kind)
        {
            self.fetch.send_response(self.describe_missing_shares(format));
        }
        if self.deadline.is_none_or(|deadline| deadline > Instant::now()) {
            return false;
        }
        let available_count = self.shares.len() + self.withholders.len();
        if self.requested >= Requested::Checksums || self.withholders.is_empty() || available_count < self.quorum {
            return self.try_reply(true);
        }
        if available_count < self.sufficient_count {
            // The awaited servers have timed out.
            self.awaited = ServerSet::default();
        }
        if self.requested == Requested::Nothing && self.shares.len() < self.min_share_count {
            let missing_count = self.min_share_count - self.shares.len();
            let mut servers = Vec::from_iter(self.withholders.keys().copied());
            servers.sort_by_cached_key(|id| (self.withholders[id], hash_value("share request", &(self.fetch.id, id))));
            servers.truncate(missing_count + missing_count / 8 + 1);
            servers.iter().for_each(|server| _ = self.withholders.remove(server));
            self.request_values(Requested::MissingShares, servers);
        } else if self.shares.len() >= self.quorum {
            self.request_values(Requested::Checksums, self.withholders.keys().copied().collect());
        } else {
            return self.request_all_shares();
        }
        false
    }

    /// Returns whether the reply is finished.
    fn request_all_shares(&mut self) -> bool {
        self.shares.append(&mut self.late_shares);
        self.checksums.clear();
        self.sufficient_count = self.quorum + self.fetch.epoch.threshold;
        // The announcement of a silent server may have been lost.
        let silent_servers = self.live_holders.difference(&self.senders);
        let servers = std::mem::take(&mut self.withholders).into_keys().chain(silent_servers.iter()).collect();
        self.request_values(Requested::AllShares, servers);
        self.try_reply(self.awaited.is_empty())
    }

    fn request_values(&mut self, requested: Requested, servers: Vec<ServerId>) {
        let seed =
            (requested == Requested::Checksums).then(|| self.fetch.upload.get_checksum_seed(self.kind.get_pad_set()));
        self.requests.extend(servers.iter().map(|&server| (server, seed)));
        self.awaited = self.awaited.union(&servers.into_iter().collect());
        (self.requested, self.deadline) = (requested, None);
        self.limit_deadline(QUORUM_TIMEOUT_COUNT);
    }
}
