//! The stored elements of the chain's latest generation, from its root on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use qpost_protocol::chain::{
    ChainElement, ChainError, ChainPosition, ChainVerifier, Checkpoint, EpochCertificate, EpochProof, EpochStatement,
};
use qpost_protocol::codec::{DecodeError, encode, hash_value};
use qpost_protocol::keys::NetworkId;
use qpost_protocol::{Digest, Round};
use qpost_runtime::Disk;

use super::LedgerState;
use crate::ServerError;
use crate::storage::{get_position_name, read_record, write_record};

const ELEMENT_VERSION: u8 = 2;
const ELEMENT_DIRECTORY: &str = "chain/";
/// A page ends with the element that reaches this length, unless that is a root.
const PAGE_BYTES: usize = 384 << 10;

fn hash_element(element: &ChainElement) -> Digest {
    hash_value("stored chain element", element)
}

struct Index {
    /// One per stored element.
    checkpoints: Vec<Checkpoint>,
    /// The hash of each stored element. Unlike a checkpoint, it covers the signatures.
    digests: Vec<Digest>,
    /// The latest stored element that was unreadable, until its file is rewritten.
    damaged_position: Option<ChainPosition>,
    /// At the last stored element.
    verifier: ChainVerifier,
}

impl Index {
    fn new(checkpoint: Option<Checkpoint>) -> Self {
        Self {
            checkpoints: Vec::new(),
            digests: Vec::new(),
            damaged_position: None,
            verifier: ChainVerifier::new(checkpoint),
        }
    }

    fn get_next_position(&self) -> ChainPosition {
        self.checkpoints.last().map(|last| last.position.get_successor()).unwrap_or_default()
    }

    fn find_checkpoint(&self, position: ChainPosition) -> Option<Checkpoint> {
        let checkpoint = self.checkpoints.get(usize::try_from(position.index).ok()?);
        checkpoint.copied().filter(|checkpoint| checkpoint.position == position)
    }

    /// Returns whether `element` follows the last element, or is the root of a later generation.
    fn is_next_element(&self, element: &ChainElement) -> bool {
        let (position, next_position) = (element.get_signers().position, self.get_next_position());
        position == next_position || (element.is_root() && position > next_position)
    }

    fn push_element(&mut self, element: &ChainElement) {
        if element.is_root() {
            self.checkpoints.clear();
            self.digests.clear();
        }
        self.digests.push(hash_element(element));
        self.checkpoints.push(element.compute_checkpoint());
        self.verifier.adopt_element(element);
    }
}

/// One file per element. Methods that take a chain element or a page may block.
pub struct ChainStore {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    /// The checkpoint of this server's invitation.
    checkpoint: Option<Checkpoint>,
    index: Mutex<Index>,
    /// The generation of `index`, whose lock is held during disk writes.
    stored_generation: AtomicU64,
    /// Whether a snapshot or the ledger has named a chain element whose predecessors are not stored.
    is_download_needed: AtomicBool,
    /// The generation, the round and the height of the ledger's state. The stored elements can be much older, or absent.
    ledger_position: Mutex<(u64, Round, u64)>,
}

impl ChainStore {
    /// Loads the stored elements up to the first damaged one.
    pub fn open(disk: Arc<dyn Disk>, network: NetworkId, checkpoint: Option<Checkpoint>) -> Result<Self, ServerError> {
        let mut index = Index::new(checkpoint);
        for name in disk.list_files(ELEMENT_DIRECTORY)? {
            match read_record(&*disk, &name, ELEMENT_VERSION) {
                Ok(Some(element)) if index.is_next_element(&element) => index.push_element(&element),
                Ok(_) | Err(ServerError::UnreadableFile { cause: DecodeError::ChecksumMismatch, .. }) => {
                    tracing::warn!(name, "removing a chain element that is damaged or lacks its predecessor");
                    disk.remove_file(&name)?;
                }
                Err(error) => return Err(error),
            }
        }
        let (is_download_needed, ledger_position) = Default::default();
        let (stored_generation, index) = (AtomicU64::new(index.get_next_position().generation), Mutex::new(index));
        Ok(Self { disk, network, checkpoint, index, stored_generation, is_download_needed, ledger_position })
    }

    /// Makes the store refuse each new root that `state` has outlived, as that state's clients do.
    pub fn record_state(&self, state: &LedgerState) {
        *self.ledger_position.lock() = (state.chain.get_position().generation, state.round, state.height);
    }

    /// Fails if one of `elements` is an expired root that would replace the ledger's generation.
    pub(super) fn check_expiries(&self, elements: &[ChainElement]) -> Result<(), ChainError> {
        let (generation, round, height) = *self.ledger_position.lock();
        let mut new_elements = elements.iter().filter(|element| element.get_signers().position.generation > generation);
        new_elements.try_for_each(|element| element.check_expiry(round, height))
    }

    /// Returns whether the stored elements belong to a restart that the ledger's state lacks. That is permanent if the
    /// restarted network refuses this server its snapshot.
    pub fn is_ledger_superseded(&self) -> bool {
        let generation = self.stored_generation.load(Ordering::Relaxed);
        generation > self.ledger_position.lock().0
    }

    pub fn get_network(&self) -> NetworkId {
        self.network
    }

    /// Returns the position of the first element that is not stored.
    pub fn get_next_position(&self) -> ChainPosition {
        self.index.lock().get_next_position()
    }

    /// Returns whether `element` and all its predecessors are stored.
    pub fn contains_element(&self, element: &ChainElement) -> bool {
        self.index.lock().find_checkpoint(element.get_signers().position) == Some(element.compute_checkpoint())
    }

    /// Returns whether elements were found missing since the last call.
    pub fn take_download_request(&self) -> bool {
        self.is_download_needed.swap(false, Ordering::Relaxed)
    }

    fn remove_elements(&self, index: &mut Index) -> Result<(), ServerError> {
        *index = Index::new(self.checkpoint);
        self.stored_generation.store(0, Ordering::Relaxed);
        Ok(self.disk.list_files(ELEMENT_DIRECTORY)?.iter().rev().try_for_each(|name| self.disk.remove_file(name))?)
    }

    fn append_element(&self, index: &mut Index, element: &ChainElement) -> Result<(), ServerError> {
        if element.is_root() {
            self.remove_elements(index)?;
        }
        self.write_element(element)?;
        index.push_element(element);
        self.stored_generation.store(element.get_signers().position.generation, Ordering::Relaxed);
        Ok(())
    }

    fn write_element(&self, element: &ChainElement) -> Result<(), ServerError> {
        let name = get_position_name(ELEMENT_DIRECTORY, element.get_signers().position);
        write_record(&*self.disk, &name, ELEMENT_VERSION, element)
    }

    /// Returns `None` if the element is unreadable, and marks it as damaged if it was stored.
    fn read_element(&self, position: ChainPosition) -> Option<ChainElement> {
        let name = get_position_name(ELEMENT_DIRECTORY, position);
        let element = read_record(&*self.disk, &name, ELEMENT_VERSION).ok().flatten();
        if element.is_none() {
            let mut index = self.index.lock();
            index.damaged_position = index.find_checkpoint(position).map(|_| position).or(index.damaged_position);
        }
        element
    }

    /// Returns the position of an element that needs [`Self::repair_elements`].
    pub fn get_damaged_position(&self) -> Option<ChainPosition> {
        self.index.lock().damaged_position
    }

    /// Rewrites each unreadable file whose element is among the unverified `elements`.
    pub fn repair_elements(&self, elements: &[ChainElement]) -> Result<(), ServerError> {
        for element in elements {
            let (position, digest) = (element.get_signers().position, hash_element(element));
            if self.get_damaged_position() != Some(position) && self.read_element(position).is_some() {
                continue;
            }
            let mut index = self.index.lock();
            if index.digests.contains(&digest) {
                tracing::warn!(?position, "rewriting a damaged chain element");
                self.write_element(element)?;
                index.damaged_position.take_if(|damaged_position| *damaged_position == position);
            }
        }
        Ok(())
    }

    /// Stores the current `element` of the ledger, or requests a download if its predecessor is not stored.
    pub fn store_decided_element(&self, element: &ChainElement) -> Result<(), ServerError> {
        let (mut index, position) = (self.index.lock(), element.get_signers().position);
        if index.is_next_element(element) {
            return self.append_element(&mut index, element);
        }
        self.is_download_needed.fetch_or(position > index.get_next_position(), Ordering::Relaxed);
        Ok(())
    }

    /// Verifies a downloaded page, and stores its new elements. The inner error is the sender's fault.
    pub fn import_page(&self, proof: &EpochProof) -> Result<Result<(), ChainError>, ServerError> {
        let mut index = self.index.lock();
        if let Err(error) = self.check_expiries(&proof.elements) {
            return Ok(Err(error));
        }
        let verifier = match index.verifier.follow_elements(self.network, &proof.elements, proof.certificate.as_ref()) {
            Ok(verifier) => verifier,
            // Only the checkpoint confirms the elements before it, so the stored ones may be the wrong ones.
            Err(error) if !index.verifier.has_reached_checkpoint() => {
                return self.remove_elements(&mut index).map(|()| Err(error));
            }
            Err(error) => return Ok(Err(error)),
        };
        let end_position = verifier.get_head().map(|head| head.position.get_successor()).unwrap_or_default();
        let new_positions = index.get_next_position()..end_position;
        for element in proof.elements.iter().skip_while(|element| element.get_signers().position < new_positions.start)
        {
            if !(new_positions.contains(&element.get_signers().position) && index.is_next_element(element)) {
                break;
            }
            self.append_element(&mut index, element)?;
        }
        Ok(Ok(()))
    }

    /// Returns the statement that a snapshot's `element` and `certificate` prove.
    pub fn verify_statement(
        &self,
        element: &ChainElement,
        certificate: Option<&EpochCertificate>,
    ) -> Result<EpochStatement, ChainError> {
        let mut verifier = self.index.lock().verifier.clone();
        if self.contains_element(element) {
            verifier.adopt_element(element);
        }
        let verifier = verifier.follow_elements(self.network, std::slice::from_ref(element), certificate).inspect_err(
            |error| {
                self.is_download_needed.fetch_or(matches!(error, ChainError::MissingElement(_)), Ordering::Relaxed);
            },
        )?;
        let statement = verifier.get_statement().filter(|_| verifier.get_head() == Some(element.compute_checkpoint()));
        statement.copied().ok_or(ChainError::DigestMismatch)
    }

    /// Returns the page from `next_position` toward the certified epoch of `state`, or `None` if a chain element is unreadable.
    pub fn read_page(&self, state: &LedgerState, next_position: ChainPosition) -> Option<EpochProof> {
        let (chain, last) = (&state.chain, state.chain.get_position());
        let first = next_position.max(ChainPosition { index: 0, ..last });
        let (mut elements, mut byte_count) = (Vec::new(), 0);
        for position in (first.index..=last.index).map(|index| ChainPosition { index, ..first }) {
            if position > last {
                break;
            } else if byte_count >= PAGE_BYTES && position.index > 1 {
                return Some(EpochProof { elements, certificate: None, epoch: None });
            }
            let element = match position == last {
                true => (*chain.element).clone(),
                false => self.read_element(position)?,
            };
            byte_count += encode(&element).len();
            elements.push(element);
        }
        let epoch = state.find_certified_epoch().map(|epoch| (**epoch).clone());
        Some(EpochProof { elements, certificate: chain.certificate.as_deref().cloned(), epoch })
    }
}
