//! Reports and the leader's decision, whose Merkle root of the receivers' nonces makes the layer's coin.
//!
//! A server draws each nonce after the dealings that it reports. A path from its nonce to the root thus proves to it
//! that no dealer knew the coin when it dealt.

use qpost_protocol::codec::hash_value;
use qpost_protocol::{Digest, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

/// The dealings that a server holds.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Report {
    pub dealers: ServerSet,
    pub nonce: Digest,
}

/// The outcome of a layer's agreement, which enters the transcript.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Decision {
    pub dealers: ServerSet,
    /// The servers that have reported all of `dealers`.
    pub receivers: ServerSet,
    /// The root of the tree whose leaves are the nonces of `receivers`, in ascending order of identifier.
    pub root: Digest,
}

/// Returns the depth of every tree among `participant_count` servers.
pub(super) fn get_tree_depth(participant_count: usize) -> usize {
    participant_count.next_power_of_two().max(2).ilog2() as usize
}

fn hash_children(left: Digest, right: Digest) -> Digest {
    hash_value("coin node", &(left, right))
}

/// Returns the root of the tree of `depth` over `leaves`, and the path of each leaf.
pub(super) fn build_tree(leaves: &[Digest], depth: usize) -> (Digest, Vec<Vec<Digest>>) {
    let (mut level, mut paths) = (leaves.to_vec(), vec![Vec::new(); leaves.len()]);
    level.resize(1 << depth, Digest::default());
    for height in 0..depth {
        paths.iter_mut().enumerate().for_each(|(index, path)| path.push(level[(index >> height) ^ 1]));
        level = level.chunks_exact(2).map(|pair| hash_children(pair[0], pair[1])).collect();
    }
    (level[0], paths)
}

impl Decision {
    /// Returns whether `report` of `server` has all dealers, and `path` leads from its nonce to the root.
    pub fn covers_report(&self, server: ServerId, report: &Report, path: &[Digest], depth: usize) -> bool {
        let Some(index) = self.receivers.iter().position(|id| id == server) else { return false };
        let hash_parent = |node, (height, &sibling): (usize, &Digest)| match index >> height & 1 {
            0 => hash_children(node, sibling),
            _ => hash_children(sibling, node),
        };
        path.len() == depth
            && self.dealers.is_subset(&report.dealers)
            && path.iter().enumerate().fold(report.nonce, hash_parent) == self.root
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn collect_servers(count: u16) -> ServerSet {
        (0..count).map(ServerId).collect()
    }

    #[test]
    fn decision_covers_only_a_report_with_all_dealers_whose_nonce_is_a_leaf() {
        for receiver_count in 1..=17 {
            let (nonces, depth) = (Vec::from_iter((1..=receiver_count).map(|byte| [byte; 32])), get_tree_depth(17));
            let (root, paths) = build_tree(&nonces, depth);
            let decision =
                Decision { dealers: collect_servers(3), receivers: collect_servers(receiver_count.into()), root };
            for ((server, nonce), path) in decision.receivers.iter().zip(nonces).zip(paths) {
                let is_covered = |dealer_count, nonce, path: &[Digest]| {
                    decision.covers_report(
                        server,
                        &Report { dealers: collect_servers(dealer_count), nonce },
                        path,
                        depth,
                    )
                };
                assert!(is_covered(3, nonce, &path) && is_covered(4, nonce, &path));
                assert!(!is_covered(2, nonce, &path), "a dealing arrived after the nonce");
                assert!(!is_covered(3, [99; 32], &path), "the nonce is another report's");
                assert!(!is_covered(3, root, &[]), "the path is shorter than depth");
            }
        }
    }
}
