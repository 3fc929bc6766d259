//! A gateway computes the shares of its client's submission, and sends them to the entry committee.
//!
//! The client thus uploads its submission once, without the erasure code's redundancy. It sends each
//! member the digest of its share, so a gateway can withhold shares but cannot alter them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::submission::{EntryShare, ShareDigest, SubmissionUpload};
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerId, SubmissionId};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::Entry;
use super::submit::{SubmissionHeader, check_header};
use crate::transport::Topic;

#[derive(Serialize, Deserialize)]
struct RelayedShare {
    header: SubmissionHeader,
    share: EntryShare,
}

/// The uploads and relayed shares of the three rounds that a server accepts. Nothing here is durable.
#[derive(Default)]
pub struct RelayStore {
    /// The number of each upload's epoch, and the upload.
    uploads: Mutex<BTreeMap<SubmissionId, (u64, Arc<SubmissionUpload>)>>,
    /// The shares that wait for their client's digest, by sender, so that no member displaces the gateway's.
    shares: Mutex<BTreeMap<(SubmissionId, ServerId), (ShareDigest, EntryShare)>>,
    share_added: Notify,
}

impl RelayStore {
    /// Returns the upload of `id` in `epoch`, if this server is its gateway.
    pub fn find_upload(&self, epoch: u64, id: SubmissionId) -> Option<Arc<SubmissionUpload>> {
        self.uploads.lock().get(&id).filter(|(number, _)| *number == epoch).map(|(_, upload)| upload.clone())
    }

    /// Waits until a member has relayed the share of `id` that has `digest`.
    pub async fn wait_for_share(&self, id: SubmissionId, digest: ShareDigest) -> EntryShare {
        loop {
            let share_added = self.share_added.notified();
            let keys = (id, ServerId(0))..=(id, ServerId(u16::MAX));
            if let Some((_, (_, share))) = self.shares.lock().extract_if(keys, |_, share| share.0 == digest).next() {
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

/// Keeps a client's `upload` for forwarding, and sends each member of its committee a share.
pub async fn relay_upload(entry: &Entry, header: SubmissionHeader, upload: SubmissionUpload) -> Result<(), Refusal> {
    let (epoch, committee) = check_header(entry, header)?;
    if !upload.has_valid_length(&epoch, header.id) {
        return Err(Refusal::Malformed);
    }
    entry.relay.remove_rounds_before(entry.context.get_round().saturating_sub(1));
    let upload = Arc::new(upload);
    if !Arc::ptr_eq(&entry.relay.uploads.lock().entry(header.id).or_insert((epoch.number, upload.clone())).1, &upload) {
        return Err(Refusal::OverQuota);
    }
    let encode_shares =
        move || Vec::from_iter(committee.iter().copied().zip(upload.encode_shares(&epoch, header.id, &committee)));
    for (member, share) in entry.context.environment.run_blocking(encode_shares).await {
        entry.context.send_payload(member, Topic::Relay, "relay", encode(&RelayedShare { header, share }));
    }
    Ok(())
}

/// Keeps a share that another member of the same committee has relayed.
pub fn deliver_relayed_share(entry: &Entry, from: ServerId, message: &[u8]) {
    let Ok(RelayedShare { header, share }) = decode(message) else { return };
    let Ok((epoch, committee)) = check_header(entry, header) else { return };
    if committee.contains(&from) && share.has_valid_length(&epoch, header.id) {
        entry.relay.remove_rounds_before(entry.context.get_round().saturating_sub(1));
        entry.relay.shares.lock().insert((header.id, from), (share.compute_digest(header.epoch, header.id), share));
        entry.relay.share_added.notify_waiters();
    }
}
