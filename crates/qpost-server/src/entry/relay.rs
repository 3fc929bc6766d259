//! A gateway computes the shares of its client's submission, and sends them to the entry committee.
//!
//! The client thus uploads its submission once, without the erasure code's redundancy. It sends each
//! member the digest of its share, so a gateway can withhold shares but cannot alter them. In an epoch with replicas,
//! the gateway relays the whole upload, and the digest is that of the upload.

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
use super::submit::{ReceivedShare, SubmissionHeader, check_header};
use crate::transport::Topic;

#[derive(Serialize, Deserialize)]
enum RelayContent {
    Share(EntryShare),
    Replica(Arc<SubmissionUpload>),
}

/// A member's share and the replica from which it follows, each with its digest.
struct RelayedShare {
    digest: ShareDigest,
    share: EntryShare,
    replica: Option<(ShareDigest, Arc<SubmissionUpload>)>,
}

impl RelayedShare {
    fn find_replica(&self, digest: ShareDigest) -> Option<Arc<SubmissionUpload>> {
        self.replica.as_ref().filter(|replica| replica.0 == digest).map(|replica| replica.1.clone())
    }
}

/// The uploads and relayed shares of the three rounds that a server accepts. Nothing here is durable.
#[derive(Default)]
pub struct RelayStore {
    /// The number of each upload's epoch, and the upload.
    uploads: Mutex<BTreeMap<SubmissionId, (u64, Arc<SubmissionUpload>)>>,
    /// The shares that wait for their client's digest, by sender, so that no member displaces the gateway's.
    shares: Mutex<BTreeMap<(SubmissionId, ServerId), RelayedShare>>,
    share_added: Notify,
}

impl RelayStore {
    /// Returns the upload of `id` in `epoch`, if this server is its gateway.
    pub fn find_upload(&self, epoch: u64, id: SubmissionId) -> Option<Arc<SubmissionUpload>> {
        self.uploads.lock().get(&id).filter(|(number, _)| *number == epoch).map(|(_, upload)| upload.clone())
    }

    /// Waits until a member has relayed the share or the replica of `id` that has `digest`.
    pub async fn wait_for_share(&self, id: SubmissionId, digest: ShareDigest) -> ReceivedShare {
        loop {
            let share_added = self.share_added.notified();
            let keys = (id, ServerId(0))..=(id, ServerId(u16::MAX));
            let has_digest =
                |_: &_, relayed: &mut RelayedShare| relayed.digest == digest || relayed.find_replica(digest).is_some();
            if let Some((_, relayed)) = self.shares.lock().extract_if(keys, has_digest).next() {
                let replica = relayed.find_replica(digest);
                return ReceivedShare { share: relayed.share, replica };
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

/// Keeps a client's `upload` for forwarding, and sends each member of its committee a share or a replica.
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
    let encode_messages = move || {
        let contents = match epoch.has_replicas() {
            true => Vec::from_iter(committee.iter().map(|_| RelayContent::Replica(upload.clone()))),
            false => upload.encode_shares(&epoch, header.id, &committee).into_iter().map(RelayContent::Share).collect(),
        };
        Vec::from_iter(
            committee.into_iter().zip(contents).map(|(member, content)| (member, encode(&(header, content)))),
        )
    };
    for (member, message) in entry.context.environment.run_blocking(encode_messages).await {
        entry.context.send_payload(member, Topic::Relay, "relay", message);
    }
    Ok(())
}

/// Keeps a share or a replica that another member of the same committee has relayed.
pub fn deliver_relayed_share(entry: &Entry, from: ServerId, message: &[u8]) {
    let Ok((header, content)) = decode::<(SubmissionHeader, RelayContent)>(message) else { return };
    let Some((epoch, _)) = check_header(entry, header).ok().filter(|(_, committee)| committee.contains(&from)) else {
        return;
    };
    let (share, replica) = match content {
        RelayContent::Share(share) if share.has_valid_length(&epoch, header.id) => (share, None),
        RelayContent::Replica(upload) if epoch.has_replicas() && upload.has_valid_length(&epoch, header.id) => {
            let share = upload.encode_shares(&epoch, header.id, &[entry.context.id]).remove(0);
            (share, Some((upload.compute_digest(header.epoch, header.id), upload)))
        }
        _ => return,
    };
    let relayed = RelayedShare { digest: share.compute_digest(header.epoch, header.id), share, replica };
    entry.relay.remove_rounds_before(entry.context.get_round().saturating_sub(1));
    entry.relay.shares.lock().insert((header.id, from), relayed);
    entry.relay.share_added.notify_waiters();
}
