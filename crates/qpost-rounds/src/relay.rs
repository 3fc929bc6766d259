//! The frames by which a submission reaches its entry committee, at first and if members do not acknowledge it.
//!
//! Every choice here depends on the client's link and on the members' answers, and none on the cell.

use qpost_protocol::codec::encode;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::submission::{Grade, ShareDigest, SubmissionUpload};
use qpost_protocol::wire::{Request, ShareSource};
use qpost_protocol::{ServerId, ServerSet, SubmissionId};

struct MemberRequests {
    member: ServerId,
    /// The digest of each grade.
    digests: Vec<ShareDigest>,
    attached_submit: Vec<u8>,
}

/// A submission, and what each member of its committee may be sent of it.
pub struct SubmissionFrames {
    epoch: u64,
    id: SubmissionId,
    committee_index: u8,
    upload: SubmissionUpload,
    members: Vec<MemberRequests>,
}

impl SubmissionFrames {
    pub fn new(
        epoch: &Epoch,
        id: SubmissionId,
        committee_index: u8,
        committee: &[ServerId],
        upload: SubmissionUpload,
    ) -> Self {
        let graded = upload.encode_graded_shares(epoch, committee, 0..epoch.get_save_rule().get_max_grade());
        let shares = upload.encode_shares(epoch, id, committee);
        let mut frames = Self { epoch: epoch.number, id, committee_index, upload, members: Vec::new() };
        for ((&member, graded), share) in committee.iter().zip(graded).zip(shares) {
            let (digests, attached_submit) =
                (graded.compute_digests(epoch.number, id), frames.encode_submit(ShareSource::Attached(share)));
            frames.members.push(MemberRequests { member, digests, attached_submit });
        }
        frames
    }

    fn encode_submit(&self, share: ShareSource) -> Vec<u8> {
        encode(&Request::Submit { epoch: self.epoch, round: self.id.round, choice: self.committee_index, share })
    }

    /// Returns the request that makes a gateway relay shares of `grade`.
    pub fn encode_relay(&self, grade: Grade) -> Vec<u8> {
        let (epoch, round, choice) = (self.epoch, self.id.round, self.committee_index);
        encode(&Request::Relay { epoch, round, choice, grade, upload: self.upload.clone() })
    }

    /// Returns the request that makes the gateway raise those shares to the highest grade.
    fn encode_completion(&self) -> Vec<u8> {
        encode(&Request::CompleteRelay { round: self.id.round })
    }

    /// Iterates over the members, and the `Submit` with the digest of each one's share of `grade`.
    pub fn iter_relayed_submits(&self, grade: Grade) -> impl Iterator<Item = (ServerId, Vec<u8>)> {
        self.members.iter().filter_map(move |requests| {
            let digest = *requests.digests.get(usize::from(grade) - 1)?;
            Some((requests.member, self.encode_submit(ShareSource::Relayed(digest))))
        })
    }

    /// Iterates over the members, and the `Submit` with each one's plain share.
    pub fn iter_attached_submits(&self) -> impl Iterator<Item = (ServerId, Vec<u8>)> {
        self.members.iter().map(|requests| (requests.member, requests.attached_submit.clone()))
    }
}

/// A submission whose shares depend on its gateway.
pub struct PendingRelay {
    pub frames: SubmissionFrames,
    /// Those that have been sent the upload.
    pub gateways: Vec<ServerId>,
    /// They get the upload if the submission is not saved in time. Only an epoch with graded shares has any.
    pub spare_gateways: Vec<ServerId>,
    /// The grade that the members expect.
    pub grade: Grade,
    pub max_grade: Grade,
}

impl PendingRelay {
    /// Returns the requests that raise the members' shares to the highest grade, unless they have it.
    pub fn complete_shares(&mut self) -> Vec<(ServerId, Vec<u8>)> {
        if std::mem::replace(&mut self.grade, self.max_grade) == self.max_grade {
            return Vec::new();
        }
        let completions = self.gateways.iter().map(|&gateway| (gateway, self.frames.encode_completion()));
        completions.chain(self.frames.iter_relayed_submits(self.max_grade)).collect()
    }

    /// Returns the requests that make the spare gateways relay the shares too, at the highest grade if `is_final`.
    pub fn add_spare_gateways(&mut self, is_final: bool) -> Vec<(ServerId, Vec<u8>)> {
        let mut frames = if is_final { self.complete_shares() } else { Vec::new() };
        frames.extend(self.spare_gateways.iter().map(|&gateway| (gateway, self.frames.encode_relay(self.grade))));
        self.gateways.append(&mut self.spare_gateways);
        frames
    }
}

/// Predicts which members acknowledge the next submission in time.
#[derive(Default)]
pub struct MemberForecast {
    /// The members that have not acknowledged the latest submission yet.
    outstanding: ServerSet,
    /// Those that did not acknowledge an earlier one in time.
    late: ServerSet,
}

impl MemberForecast {
    /// Returns how many of the `connected` members are expected to acknowledge.
    pub fn count_timely_members(&self, connected: &ServerSet) -> usize {
        connected.difference(&self.late).len()
    }

    pub fn record_submission(&mut self, connected: ServerSet) {
        self.outstanding = connected;
    }

    pub fn record_acknowledgement(&mut self, member: ServerId) {
        self.outstanding.remove(member);
    }

    /// Takes the outstanding members for late, unless they exceed `max_count`, which indicates a failed gateway.
    pub fn record_timeout(&mut self, max_count: usize) {
        if self.outstanding.len() <= max_count {
            self.late = self.outstanding.clone();
        }
    }
}
