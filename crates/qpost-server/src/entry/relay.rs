//! A gateway computes the shares of its client's submission, and sends them to the entry committee.
//!
//! The client thus uploads its submission once, without the erasure code's redundancy. It sends each
//! member the digest of its share, so a gateway can withhold shares but cannot alter them. The client chooses the grade
//! of the shares, and has the gateway complete them if too few members acknowledge.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry as MapEntry;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::submission::{Grade, GradedShare, ShareDigest, SubmissionUpload};
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerId, SubmissionId};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::Entry;
use super::submit::{SubmissionHeader, check_capacity, check_header};
use crate::transport::Topic;

#[derive(Serialize, Deserialize)]
struct RelayMessage {
    header: SubmissionHeader,
    /// The grade that the sender has already relayed. `shares` follow those.
    previous_grade: Grade,
    shares: GradedShare,
}

/// A submission of which this server is the gateway.
struct RelayedUpload {
    header: SubmissionHeader,
    upload: Arc<SubmissionUpload>,
    relayed_grade: Grade,
}

/// What one gateway has relayed to this member, and the digest of each grade of it.
struct RelayedShare {
    share: GradedShare,
    digests: Vec<ShareDigest>,
}

/// The uploads and relayed shares of the three rounds that a server accepts. Nothing here is durable.
#[derive(Default)]
pub struct RelayStore {
    uploads: Mutex<BTreeMap<SubmissionId, RelayedUpload>>,
    /// By sender, so that no member displaces the gateway's.
    shares: Mutex<BTreeMap<(SubmissionId, ServerId), RelayedShare>>,
    share_added: Notify,
}

impl RelayStore {
    /// Returns the upload of `id` in `epoch`, if this server is its gateway.
    pub fn find_upload(&self, epoch: u64, id: SubmissionId) -> Option<Arc<SubmissionUpload>> {
        self.uploads.lock().get(&id).filter(|own| own.header.epoch == epoch).map(|own| own.upload.clone())
    }

    /// Waits until a member has relayed the share of `id` that has `digest`.
    pub async fn wait_for_share(&self, id: SubmissionId, digest: ShareDigest) -> GradedShare {
        let find_prefix = |(_, RelayedShare { share, digests }): (_, &RelayedShare)| {
            digests.iter().zip(1..).find(|&(&own, _)| own == digest).map(|(_, grade)| share.get_prefix(grade))
        };
        loop {
            let share_added = self.share_added.notified();
            let keys = (id, ServerId(0))..=(id, ServerId(u16::MAX));
            if let Some(share) = self.shares.lock().range(keys).map(|(&key, value)| (key, value)).find_map(find_prefix)
            {
                return share;
            }
            share_added.await;
        }
    }

    fn remove_rounds_before(&self, round: Round) {
        self.uploads.lock().retain(|id, _| id.round >= round);
        let mut shares = self.shares.lock();
        while shares.first_key_value().is_some_and(|((id, _), _)| id.round < round) {
            shares.pop_first();
        }
    }
}

/// Sends each member of `committee` its shares of `upload` that have `indices`.
async fn send_shares(
    entry: &Entry,
    (epoch, committee): (Arc<Epoch>, Vec<ServerId>),
    header: SubmissionHeader,
    upload: Arc<SubmissionUpload>,
    indices: Range<Grade>,
) {
    let encode_messages = move || {
        let encode_message = |shares| encode(&RelayMessage { header, previous_grade: indices.start, shares });
        let messages = upload.encode_graded_shares(&epoch, &committee, indices.clone()).into_iter().map(encode_message);
        Vec::from_iter(committee.into_iter().zip(messages))
    };
    for (member, message) in entry.context.environment.run_blocking(encode_messages).await {
        entry.context.send_payload(member, Topic::Relay, "relay", message);
    }
}

/// Keeps a client's `upload` for forwarding, and sends each member of its committee a share of `grade`.
pub async fn relay_upload(
    entry: &Entry,
    header: SubmissionHeader,
    grade: Grade,
    upload: SubmissionUpload,
) -> Result<(), Refusal> {
    let (epoch, committee) = check_header(entry, header)?;
    if !upload.has_valid_length(&epoch, header.id) || !(1..=epoch.get_save_rule().get_max_grade()).contains(&grade) {
        return Err(Refusal::Malformed);
    }
    check_capacity(entry, header.id)?;
    entry.relay.remove_rounds_before(entry.context.get_round().saturating_sub(1));
    let upload = Arc::new(upload);
    match entry.relay.uploads.lock().entry(header.id) {
        MapEntry::Vacant(vacant) => {
            vacant.insert(RelayedUpload { header, upload: upload.clone(), relayed_grade: grade })
        }
        MapEntry::Occupied(_) => return Err(Refusal::OverQuota),
    };
    send_shares(entry, (epoch, committee), header, upload, 0..grade).await;
    Ok(())
}

/// Raises the shares that this gateway has relayed of `id` to the highest grade.
pub async fn complete_relay(entry: &Entry, id: SubmissionId) -> Result<(), Refusal> {
    let (committee, header, upload, indices) = {
        let mut uploads = entry.relay.uploads.lock();
        let own = uploads.get_mut(&id).ok_or(Refusal::WrongRound)?;
        let committee = check_header(entry, own.header)?;
        let max_grade = committee.0.get_save_rule().get_max_grade();
        (committee, own.header, own.upload.clone(), std::mem::replace(&mut own.relayed_grade, max_grade)..max_grade)
    };
    if indices.is_empty() {
        return Err(Refusal::OverQuota);
    }
    send_shares(entry, committee, header, upload, indices).await;
    Ok(())
}

/// Keeps the shares that another member of the same committee has relayed.
pub fn deliver_relayed_share(entry: &Entry, from: ServerId, message: &[u8]) {
    let Ok(RelayMessage { header, previous_grade, shares }) = decode(message) else { return };
    let Some((epoch, _)) = check_header(entry, header).ok().filter(|(_, committee)| committee.contains(&from)) else {
        return;
    };
    let key = (header.id, from);
    let previous = entry.relay.shares.lock().get(&key).map(|relayed| relayed.share.get_prefix(previous_grade));
    let Some(mut share) = Some(previous.unwrap_or_default()).filter(|share| share.get_grade() == previous_grade) else {
        return;
    };
    share.append_shares(shares);
    if share.has_valid_length(&epoch, header.id) {
        let digests = share.compute_digests(header.epoch, header.id);
        entry.relay.remove_rounds_before(entry.context.get_round().saturating_sub(1));
        entry.relay.shares.lock().insert(key, RelayedShare { share, digests });
        entry.relay.share_added.notify_waiters();
    }
}
