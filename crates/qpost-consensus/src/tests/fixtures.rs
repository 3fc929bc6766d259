//! Keys, signed messages and an application for tests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proptest::test_runner::{Config as ProptestConfig, RngSeed};
use qpost_protocol::certificate::{Certificate, VoteKind, VoteStatus};
use qpost_protocol::codec::{decode, encode, hash_value};
use qpost_protocol::incarnation::Incarnation;
use qpost_protocol::keys::{IdentitySeed, NetworkId, Secret, VerifyingKey};
use qpost_protocol::{Digest, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use crate::validators::ValidatorSet;
use crate::wire::{Proposal, Vote};
use crate::{Application, Config, Handle, Timeouts, Validators, Verdict};

pub const NETWORK: NetworkId = VerifyingKey([9; 32]);

pub const TIMEOUTS: Timeouts = Timeouts {
    propose: Duration::from_millis(800),
    vote: Duration::from_millis(200),
    heartbeat: Duration::from_millis(1000),
};

pub fn create_proptest_config() -> ProptestConfig {
    ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

pub fn create_identity(id: u16) -> IdentitySeed {
    IdentitySeed(Secret::from_bytes(hash_value("test identity", &id)))
}

pub fn create_config(id: u16) -> Config {
    let signing_key = create_identity(id).get_signing_key();
    Config { network: NETWORK, own_id: ServerId(id), signing_key, topic: 0, timeouts: TIMEOUTS }
}

fn create_validators(ids: impl Iterator<Item = ServerId>) -> Validators {
    let members: Vec<_> = ids.map(|id| (id, create_identity(id.0).get_signing_key().get_verifying_key())).collect();
    Validators { proposers: members.iter().map(|&(id, _)| id).collect(), members }
}

pub fn create_validator_set(height: u64, count: u16) -> ValidatorSet {
    ValidatorSet::new(NETWORK, height, create_validators((0..count).map(ServerId))).unwrap()
}

impl Vote {
    /// Signs a recorded vote.
    pub fn sign_vote(config: &Config, height: u64, round: u32, kind: VoteKind, value_id: Option<Digest>) -> Self {
        Self::sign_with_status(config, VoteStatus::Recorded, (height, round, kind), value_id)
    }
}

/// Returns a provisional vote of height 1 and round 0.
pub fn create_provisional_vote(id: u16, kind: VoteKind, value_id: Option<Digest>) -> Vote {
    Vote::sign_with_status(&create_config(id), VoteStatus::Provisional, (1, 0, kind), value_id)
}

/// Returns a certificate of round 0.
pub fn create_certificate(kind: VoteKind, height: u64, value_id: Digest, signers: &[u16]) -> Certificate {
    let sign = |id| Vote::sign_vote(&create_config(id), height, 0, kind, Some(value_id)).signature;
    let signatures = signers.iter().map(|&id| (ServerId(id), sign(id))).collect();
    Certificate { height, consensus_round: 0, value_id, signatures }
}

/// Returns a fresh proposal at height 1 of a block that `nonce` distinguishes, and its value identifier.
pub fn create_proposal(validators: &ValidatorSet, round: u32, nonce: u64) -> (Proposal, Digest) {
    let block = encode(&Block { height: 1, nonce, ..Block::default() });
    let value_id = compute_value_id(&block);
    let config = create_config(validators.select_proposer(round).0);
    (Proposal::sign_proposal(&config, 1, round, None, block.into()), value_id)
}

pub fn compute_value_id(block: &[u8]) -> Digest {
    hash_value("test block", block)
}

#[derive(Default, Serialize, Deserialize)]
pub struct Block {
    pub height: u64,
    pub parent_id: Digest,
    pub nonce: u64,
    /// The validators from the next height on.
    pub members: Option<ServerSet>,
    pub incarnations: BTreeMap<ServerId, Incarnation>,
    pub padding: bytes::Bytes,
}

/// The inputs of all applications of one test, and the record of their outputs.
#[derive(Default)]
pub struct World {
    /// Servers have work while they are below this height.
    pub target_height: u64,
    /// The servers that have no work of their own.
    pub idle_servers: ServerSet,
    /// The servers of which the others know that.
    pub known_idle_servers: ServerSet,
    /// The servers that endorse only their own blocks.
    pub objecting_servers: ServerSet,
    pub next_members: Option<ServerSet>,
    /// The handle of each honest server's latest start.
    pub handles: BTreeMap<u16, Handle>,
    /// Whether blocks omit the new incarnations of `handles`.
    pub omits_incarnations: bool,
    pub padding_bytes: usize,
    pub snapshot_padding_bytes: usize,
    pub block_count: u64,
    /// The first certificate that any server applied at each height.
    pub certificates: BTreeMap<u64, Certificate>,
    pub installed_snapshot_count: usize,
}

#[derive(Clone, Serialize, Deserialize)]
struct State {
    height: u64,
    value_id: Digest,
    members: ServerSet,
    incarnations: BTreeMap<ServerId, Incarnation>,
}

/// A hash chain that asserts agreement with all other instances of its [`World`].
pub struct Chain {
    own_id: ServerId,
    world: Arc<Mutex<World>>,
    state: State,
    own_nonce: Option<u64>,
}

impl Chain {
    pub fn new(own_id: u16, member_count: u16, world: Arc<Mutex<World>>) -> Self {
        let state = State {
            height: 0,
            value_id: [0; 32],
            members: (0..member_count).map(ServerId).collect(),
            incarnations: BTreeMap::new(),
        };
        Self { own_id: ServerId(own_id), world, state, own_nonce: None }
    }
}

impl Application for Chain {
    fn get_height(&self) -> u64 {
        self.state.height
    }

    fn get_validators(&self) -> Validators {
        create_validators(self.state.members.iter())
    }

    fn get_recorded_incarnation(&self, validator: ServerId) -> Incarnation {
        self.state.incarnations.get(&validator).copied().unwrap_or(Incarnation::INITIAL)
    }

    fn has_work(&self) -> bool {
        let world = self.world.lock();
        self.state.height < world.target_height && !world.idle_servers.contains(self.own_id)
    }

    fn lacks_work(&self, proposer: ServerId) -> bool {
        self.world.lock().known_idle_servers.contains(proposer)
    }

    /// Never builds the same block twice, so that a forgotten proposal is an equivocation.
    fn build_block(&mut self) -> Vec<u8> {
        let mut world = self.world.lock();
        world.block_count += 1;
        self.own_nonce = Some(world.block_count);
        let incarnations = (world.handles.iter())
            .map(|(&id, handle)| (ServerId(id), handle.watch_status().borrow().incarnation))
            .filter(|&(id, incarnation)| {
                !world.omits_incarnations
                    && ![Incarnation::INITIAL, self.get_recorded_incarnation(id)].contains(&incarnation)
            });
        encode(&Block {
            incarnations: incarnations.collect(),
            height: self.state.height + 1,
            parent_id: self.state.value_id,
            nonce: world.block_count,
            members: world.next_members.clone(),
            padding: vec![0; world.padding_bytes].into(),
        })
    }

    fn evaluate_block(&mut self, bytes: &[u8]) -> Verdict {
        match decode::<Block>(bytes) {
            Ok(block) if block.height == self.state.height + 1 && block.parent_id == self.state.value_id => {
                let is_objecting = self.world.lock().objecting_servers.contains(self.own_id);
                let is_endorsed = !is_objecting || self.own_nonce == Some(block.nonce);
                Verdict::Valid { value_id: compute_value_id(bytes), is_endorsed }
            }
            _ => Verdict::Invalid,
        }
    }

    fn apply_block(&mut self, bytes: &[u8], certificate: &Certificate) {
        let (block, value_id) = (decode::<Block>(bytes).unwrap(), compute_value_id(bytes));
        assert_eq!((block.height, block.parent_id), (self.state.height + 1, self.state.value_id));
        assert_eq!((certificate.height, certificate.value_id), (block.height, value_id));
        let mut world = self.world.lock();
        let first = world.certificates.entry(block.height).or_insert_with(|| {
            let validators = ValidatorSet::new(NETWORK, block.height, self.get_validators()).unwrap();
            assert!(validators.verify_quorum(VoteKind::Precommit, certificate, |_, _| None).is_some());
            certificate.clone()
        });
        assert_eq!(first.value_id, value_id, "server {} disagrees at height {}", self.own_id, block.height);
        let members = block.members.unwrap_or_else(|| self.state.members.clone());
        let incarnations = self.state.incarnations.clone().into_iter().chain(block.incarnations).collect();
        self.state = State { height: block.height, value_id, members, incarnations };
    }

    fn export_snapshot(&self) -> Vec<u8> {
        // Equal chunks would be downloaded only once.
        let mut padding = vec![0; self.world.lock().snapshot_padding_bytes];
        blake3::Hasher::new().finalize_xof().fill(&mut padding);
        encode(&(&self.state, bytes::Bytes::from(padding)))
    }

    /// The world's record stands in for the signatures of a real snapshot.
    fn install_snapshot(&mut self, snapshot: &[u8]) -> Result<(), String> {
        let (state, _): (State, bytes::Bytes) = decode(snapshot).map_err(|error| error.to_string())?;
        let mut world = self.world.lock();
        let is_authentic = world.certificates.get(&state.height).is_some_and(|first| first.value_id == state.value_id);
        if !is_authentic || state.height <= self.state.height {
            return Err(format!("snapshot of height {} is outdated or not authentic", state.height));
        }
        world.installed_snapshot_count += 1;
        self.state = state;
        Ok(())
    }
}
