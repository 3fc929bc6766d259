//! The stored elements of the chain of the ledger's lineage, from its root on.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use qpost_protocol::Digest;
use qpost_protocol::chain::{
    ChainElement, ChainError, ChainPosition, ChainVerifier, Checkpoint, EpochCertificate, EpochProof, EpochStatement,
};
use qpost_protocol::codec::{DecodeError, encode, hash_value};
use qpost_protocol::keys::NetworkId;
use qpost_protocol::lineage::Lineage;
use qpost_runtime::{Disk, MemoryDisk};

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

    /// Returns whether `element` follows the last element, or is the root of a higher lineage.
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
    /// Whether a snapshot or the ledger has named a chain element whose predecessors are not stored.
    is_download_needed: AtomicBool,
    /// The lineage of the ledger, once that is loaded. The store then imports no other.
    lineage: OnceLock<Lineage>,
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
        let (is_download_needed, lineage) = Default::default();
        Ok(Self { disk, network, checkpoint, index: Mutex::new(index), is_download_needed, lineage })
    }

    /// Returns an empty store, for the chain of any lineage.
    pub fn create_in_memory(network: NetworkId) -> Self {
        Self::open(Arc::new(MemoryDisk::new()), network, None).expect("an empty memory disk cannot fail")
    }

    /// Restricts the store to `lineage`, and removes the elements of any other.
    pub fn set_lineage(&self, lineage: Lineage) -> Result<(), ServerError> {
        let mut index = self.index.lock();
        match *self.lineage.get_or_init(|| lineage) == index.get_next_position().generation {
            true => Ok(()),
            false => self.remove_elements(&mut index),
        }
    }

    /// Returns the first stored element.
    pub fn read_root(&self) -> Option<ChainElement> {
        self.read_element(ChainPosition { index: 0, ..self.get_next_position() })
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

    /// Returns whether a stored element, or the checkpoint of this server's invitation, follows `element`.
    pub fn knows_successor_of(&self, element: &ChainElement) -> bool {
        let position = element.get_signers().position;
        self.get_next_position() > position.get_successor()
            || self.checkpoint.is_some_and(|checkpoint| checkpoint.position > position)
    }

    /// Returns whether elements were found missing since the last call.
    pub fn take_download_request(&self) -> bool {
        self.is_download_needed.swap(false, Ordering::Relaxed)
    }

    fn remove_elements(&self, index: &mut Index) -> Result<(), ServerError> {
        *index = Index::new(self.checkpoint);
        Ok(self.disk.list_files(ELEMENT_DIRECTORY)?.iter().rev().try_for_each(|name| self.disk.remove_file(name))?)
    }

    fn append_element(&self, index: &mut Index, element: &ChainElement) -> Result<(), ServerError> {
        if element.is_root() {
            self.remove_elements(index)?;
        }
        self.write_element(element)?;
        index.push_element(element);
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
        let mut lineages = proof.elements.iter().map(|element| element.get_signers().position.generation);
        if self.lineage.get().is_some_and(|&own_lineage| lineages.any(|lineage| lineage != own_lineage)) {
            return Ok(Err(ChainError::MissingElement(index.get_next_position())));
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
