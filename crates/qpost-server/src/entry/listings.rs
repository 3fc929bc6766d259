//! Reconstructs a submission's share within each of its client's committees, so that the Byzantine servers of all four do not add up.

use std::borrow::Borrow;
use std::cmp::Reverse;

use qpost_field::Fp;
use qpost_protocol::parameters::CommitteeSizes;
use qpost_protocol::submission::CellShare;
use qpost_protocol::{ServerId, ServerSet};

type Piece<'a> = (ServerId, &'a [Fp]);

/// The result of [`Listings::reconstruct_pieces`].
#[derive(PartialEq, Eq)]
pub(super) enum Outcome {
    Reconstructed(CellShare),
    /// The pieces would have yielded an honest client's share.
    Refuted,
    /// No further piece can help, but the client may be honest.
    Failed,
    /// Pieces are outstanding.
    Incomplete,
}

/// The members that list one submission as saved, for each committee that has `reconstruct_count` of them.
pub(super) struct Listings {
    committees: Vec<ServerSet>,
    save_count: usize,
    /// Whether `save_count` members of every committee have forwarded, so that enough honest ones could list it.
    has_enough_senders: bool,
}

impl Listings {
    /// Returns `None` if none of `committees` has enough `members`. `senders` have forwarded a batch.
    pub fn new(
        committees: &[impl Borrow<ServerSet>],
        members: &ServerSet,
        senders: &ServerSet,
        sizes: CommitteeSizes,
    ) -> Option<Self> {
        let save_count = sizes.save_count;
        let has_enough_senders =
            committees.iter().all(|committee| committee.borrow().count_common(senders) >= save_count);
        let listing = committees
            .iter()
            .map(Borrow::borrow)
            .filter(|committee| committee.count_common(members) >= sizes.reconstruct_count);
        let mut committees = Vec::from_iter(listing.map(|committee| committee.intersection(members)));
        committees.sort_unstable();
        committees.dedup();
        (!committees.is_empty()).then_some(Self { committees, save_count, has_enough_senders })
    }

    pub fn get_members(&self) -> ServerSet {
        self.committees.iter().fold(ServerSet::default(), |members, listed| members.union(listed))
    }

    /// Passes each committee's `pieces` to `reconstruct`, the most first. Its second argument tells whether it may search subsets.
    ///
    /// `allow_search` is asked at most once, and its answer holds for every committee. Unless `is_last`, it is asked only
    /// if each committee's pieces are complete: those of all listing members, or `save_count`.
    pub fn reconstruct_pieces(
        &self,
        pieces: &[Piece<'_>],
        is_last: bool,
        allow_search: impl FnOnce() -> bool,
        mut reconstruct: impl FnMut(&[Piece<'_>], &mut dyn FnMut() -> bool) -> Option<CellShare>,
    ) -> Outcome {
        let select_pieces = |listed: &ServerSet| {
            let own = Vec::from_iter(pieces.iter().copied().filter(|&(member, _)| listed.contains(member)));
            (own.len() >= listed.len().min(self.save_count), own)
        };
        let mut groups = Vec::from_iter(self.committees.iter().map(select_pieces));
        groups.sort_by_key(|(_, own)| Reverse(own.len()));
        let is_complete = groups.iter().all(|&(is_complete, _)| is_complete);
        let (mut allow_search, mut is_search_allowed) = (Some(allow_search).filter(|_| is_complete || is_last), None);
        for (_, own) in &groups {
            let mut request_search = || {
                is_search_allowed = is_search_allowed.or(allow_search.take().map(|allow_search| allow_search()));
                is_search_allowed == Some(true)
            };
            if let Some(share) = reconstruct(own, &mut request_search) {
                return Outcome::Reconstructed(share);
            }
        }
        if !is_complete {
            return Outcome::Incomplete;
        }
        let is_conclusive = self.has_enough_senders || groups.iter().all(|(_, own)| own.len() >= self.save_count);
        if is_conclusive && is_search_allowed != Some(false) { Outcome::Refuted } else { Outcome::Failed }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const SIZES: CommitteeSizes = CommitteeSizes { member_count: 15, save_count: 11, reconstruct_count: 7 };
    const SHARE: CellShare = CellShare { nonce: [Fp::ZERO; 2], elements: Vec::new() };

    fn create_servers(ids: impl IntoIterator<Item = u16>) -> ServerSet {
        ids.into_iter().map(ServerId).collect()
    }

    /// Reconstructs shares from the pieces of `answering` for a client of the committee 45..60, whose `listing` members have saved its
    /// submission. Three Byzantine servers of each other committee list it too. Only the pieces of `right` are right.
    fn reconstruct_from(
        listing: Range<u16>,
        answering: Range<u16>,
        right: Range<u16>,
        senders: Range<u16>,
        may_search: bool,
    ) -> Outcome {
        let committees = [0, 15, 30, 45].map(|first| create_servers(first..first + 15));
        let byzantine_servers = (0..45).filter(|id| id % 15 < 3);
        let members = create_servers(byzantine_servers.clone().chain(listing));
        let pieces = Vec::from_iter(byzantine_servers.chain(answering).map(|id| (ServerId(id), &[][..])));
        // The conditions under which `reconstruct_pieces` of the protocol succeeds.
        let reconstruct = |pieces: &[Piece<'_>], allow_search: &mut dyn FnMut() -> bool| {
            let count_right = |pieces: &[Piece<'_>]| pieces.iter().filter(|(id, _)| right.contains(&id.0)).count();
            let is_decodable = 2 * count_right(pieces) >= pieces.len() + 7;
            (is_decodable || (allow_search() && count_right(&pieces[..pieces.len().min(11)]) >= 7)).then_some(SHARE)
        };
        let listings = Listings::new(&committees, &members, &create_servers(senders), SIZES).unwrap();
        listings.reconstruct_pieces(&pieces, false, || may_search, reconstruct)
    }

    #[test]
    fn byzantine_servers_of_other_committees_cannot_prevent_the_reconstruct() {
        assert!(reconstruct_from(45..60, 45..60, 45..60, 0..60, false) == Outcome::Reconstructed(SHARE));
        assert!(reconstruct_from(45..56, 45..56, 49..56, 0..60, true) == Outcome::Reconstructed(SHARE));
    }

    #[test]
    fn submission_is_refuted_only_by_pieces_that_would_reconstruct_an_honest_share() {
        assert!(reconstruct_from(45..60, 45..56, 0..0, 45..60, true) == Outcome::Refuted);
        assert!(reconstruct_from(45..53, 45..53, 0..0, 0..60, true) == Outcome::Refuted);
        assert!(reconstruct_from(45..60, 45..55, 49..60, 0..60, true) == Outcome::Incomplete);
        assert!(reconstruct_from(45..53, 45..53, 47..53, 0..53, true) == Outcome::Failed);
        assert!(reconstruct_from(45..56, 45..56, 49..56, 0..60, false) == Outcome::Failed);
    }

    #[test]
    fn byzantine_committee_does_not_use_up_the_search() {
        let (committees, members) = ([0, 15].map(|first| create_servers(first..first + 15)), create_servers(0..26));
        let pieces = Vec::from_iter(members.iter().map(|id| (id, &[][..])));
        let reconstruct = |pieces: &[Piece<'_>], allow_search: &mut dyn FnMut() -> bool| {
            (allow_search() && pieces[0].0.0 == 15).then_some(SHARE)
        };
        let listings = Listings::new(&committees, &members, &members, SIZES).unwrap();
        assert!(listings.reconstruct_pieces(&pieces, false, || true, reconstruct) == Outcome::Reconstructed(SHARE));
    }

    #[test]
    fn members_of_different_committees_do_not_add_up_to_a_listing() {
        let committees = [0, 15].map(|first| create_servers(first..first + 15));
        assert!(Listings::new(&committees, &create_servers(9..21), &create_servers(0..30), SIZES).is_none());
    }
}
