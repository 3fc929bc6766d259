//! Public coins that are unpredictable to dealers until the verifying server holds its dealings.
//!
//! Each server sends the leader a fresh nonce. The coin is the root of a Merkle tree of the nonces,
//! and a server accepts it only with the path from its own nonce. The leader can try several trees,
//! so every check uses [`CHALLENGE_COUNT`] independent challenges.

use std::collections::BTreeMap;

use bytes::Bytes;
use qpost_field::{Matrix, Prf};
use qpost_protocol::Digest;
use rand::RngExt;

use crate::inbox::Kind;
use crate::quorum::Quorum;
use crate::session::Collection;
use crate::{Channel, MpcError, Session, Step};

/// The independent challenges of each check. Each detects an error with probability about 1 - 2^-29.
pub(crate) const CHALLENGE_COUNT: usize = 4;

/// A node needs second-preimage resistance only.
const NODE_BYTES: usize = 16;
type Node = [u8; NODE_BYTES];

/// A public random value.
#[derive(Clone, Copy)]
pub(crate) struct Coin(pub Digest);

impl Coin {
    /// Returns the stream of challenges for one `purpose`.
    pub fn create_stream(&self, purpose: &str) -> Prf {
        Prf::new(&self.0, purpose.as_bytes())
    }

    /// Permutes `items` pseudorandomly. Unlike a library's shuffle, the order is the same in every release.
    pub fn shuffle_items<T>(&self, purpose: &str, items: &mut [T]) {
        let mut stream = self.create_stream(purpose);
        for index in 1..items.len() {
            items.swap(index, stream.next_element().value() as usize % (index + 1));
        }
    }
}

/// Returns [`CHALLENGE_COUNT`] rows of `length` challenges.
pub(crate) fn draw_challenges(stream: &mut Prf, length: usize) -> Matrix {
    Matrix::from_vec(CHALLENGE_COUNT, length, stream.take_elements(CHALLENGE_COUNT * length))
}

/// Hashes two siblings in sorted order, so that a path needs no directions.
fn hash_siblings(left: Node, right: Node) -> Node {
    let hash = blake3::hash([left.min(right), left.max(right)].as_flattened());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// Returns the path of each leaf. Every path has at least one node.
fn compute_paths(leaves: &[Node]) -> Vec<Vec<Node>> {
    let mut paths = vec![Vec::new(); leaves.len()];
    let mut level = leaves.to_vec();
    level.resize(leaves.len().next_power_of_two().max(2), Node::default());
    for depth in 0..level.len().ilog2() {
        for (index, path) in paths.iter_mut().enumerate() {
            path.push(level[(index >> depth) ^ 1]);
        }
        level = level.chunks_exact(2).map(|pair| hash_siblings(pair[0], pair[1])).collect();
    }
    paths
}

/// Draws a coin among servers that meet `quorum`.
pub(crate) async fn draw_coin<C: Channel>(session: &mut Session<C>, quorum: &Quorum) -> Result<Coin, MpcError> {
    let leader = session.config.leader;
    let nonce: Node = session.rng.random();
    session.send_message(leader, Step::Nonce, Kind::Report, &nonce);
    if session.is_leader() {
        send_paths(session, quorum).await?;
    }
    let path = session.receive_decision(Step::Coin).await?;
    let root = match path.as_chunks::<NODE_BYTES>() {
        ([], []) => return Err(MpcError::NonceExcluded(leader)),
        (siblings, []) => siblings.iter().copied().fold(nonce, hash_siblings),
        _ => return Err(MpcError::LeaderMisbehaved(leader)),
    };
    session.finish_exchange(&root);
    Ok(Coin(session.get_transcript()))
}

async fn send_paths<C: Channel>(session: &mut Session<C>, quorum: &Quorum) -> Result<(), MpcError> {
    let mut nonces = BTreeMap::new();
    let accept = |sender, body: Bytes| Node::try_from(&body[..]).map(|nonce| nonces.insert(sender, nonce)).is_ok();
    let awaited = session.expected.clone();
    session.collect_messages(&mut Collection::new(Step::Nonce, Kind::Report), quorum, &awaited, accept).await?;
    let leaves: Vec<Node> = nonces.values().copied().collect();
    let mut paths: BTreeMap<_, _> = nonces.into_keys().zip(compute_paths(&leaves)).collect();
    for receiver in session.config.participants.clone().iter() {
        let path = paths.remove(&receiver).unwrap_or_default();
        session.send_message(receiver, Step::Coin, Kind::Decision, path.as_flattened());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_path_leads_to_one_root_that_depends_on_each_leaf() {
        let compute_roots = |leaves: &[Node]| -> Vec<Node> {
            leaves
                .iter()
                .zip(compute_paths(leaves))
                .map(|(&leaf, path)| path.into_iter().fold(leaf, hash_siblings))
                .collect()
        };
        for leaf_count in 1..=17u8 {
            let leaves: Vec<Node> = (1..=leaf_count).map(|byte| [byte; NODE_BYTES]).collect();
            let roots = compute_roots(&leaves);
            assert!(roots.iter().all(|root| *root == roots[0]));
            for index in 0..leaves.len() {
                let mut changed_leaves = leaves.clone();
                changed_leaves[index][0] ^= 0x80;
                assert_ne!(compute_roots(&changed_leaves)[0], roots[0]);
            }
        }
    }
}
