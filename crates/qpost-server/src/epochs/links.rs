//! The stored links of the chain's latest generation, from its root on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qpost_protocol::chain::{
    ChainError, ChainLink, ChainPosition, ChainVerifier, Checkpoint, EpochCertificate, EpochProof, EpochStatement,
};
use qpost_protocol::codec::{DecodeError, encode};
use qpost_protocol::keys::NetworkId;
use qpost_runtime::Disk;

use super::get_position_name;
use crate::ServerError;
use crate::ledger::LedgerState;
use crate::storage::{read_record, write_record};

const LINK_VERSION: u8 = 2;
const LINK_DIRECTORY: &str = "chain/";
/// A page ends with the link that reaches this length, unless that is a root.
const PAGE_BYTES: usize = 384 << 10;

struct Index {
    /// One per stored link.
    checkpoints: Vec<Checkpoint>,
    /// At the last stored link.
    verifier: ChainVerifier,
}

impl Index {
    fn new(checkpoint: Option<Checkpoint>) -> Self {
        Self { checkpoints: Vec::new(), verifier: ChainVerifier::new(checkpoint) }
    }

    fn get_next_position(&self) -> ChainPosition {
        self.checkpoints.last().map(|last| last.position.get_successor()).unwrap_or_default()
    }

    fn find_checkpoint(&self, position: ChainPosition) -> Option<Checkpoint> {
        let checkpoint = self.checkpoints.get(usize::try_from(position.index).ok()?);
        checkpoint.copied().filter(|checkpoint| checkpoint.position == position)
    }

    /// Returns whether `link` follows the last link, or is the root of a later generation.
    fn is_next_link(&self, link: &ChainLink) -> bool {
        match link {
            ChainLink::Root(root) => root.value.position >= self.get_next_position(),
            ChainLink::Handover(signers, _) => signers.position == self.get_next_position(),
        }
    }

    fn push_link(&mut self, link: &ChainLink) {
        if matches!(link, ChainLink::Root(_)) {
            self.checkpoints.clear();
        }
        self.checkpoints.push(link.compute_checkpoint());
        self.verifier.adopt_link(link);
    }
}

/// One file per link. Methods that take a link or a page may block.
pub struct LinkStore {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    /// The checkpoint of this server's invitation.
    checkpoint: Option<Checkpoint>,
    index: Mutex<Index>,
    /// Whether a snapshot or the ledger has named a link whose predecessors are not stored.
    is_download_needed: AtomicBool,
}

impl LinkStore {
    /// Loads the stored links up to the first damaged one.
    pub fn open(disk: Arc<dyn Disk>, network: NetworkId, checkpoint: Option<Checkpoint>) -> Result<Self, ServerError> {
        let mut index = Index::new(checkpoint);
        for name in disk.list_files(LINK_DIRECTORY)? {
            match read_record(&*disk, &name, LINK_VERSION) {
                Ok(Some(link)) if index.is_next_link(&link) => index.push_link(&link),
                Ok(_) | Err(ServerError::UnreadableFile { cause: DecodeError::ChecksumMismatch, .. }) => {
                    tracing::warn!(name, "removing a link that is damaged or lacks its predecessor");
                    disk.remove_file(&name)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Self { disk, network, checkpoint, index: Mutex::new(index), is_download_needed: false.into() })
    }

    pub fn get_network(&self) -> NetworkId {
        self.network
    }

    /// Returns the position of the first link that is not stored.
    pub fn get_next_position(&self) -> ChainPosition {
        self.index.lock().get_next_position()
    }

    /// Returns whether `link` and all its predecessors are stored.
    pub fn contains_link(&self, link: &ChainLink) -> bool {
        self.index.lock().find_checkpoint(link.get_signers().position) == Some(link.compute_checkpoint())
    }

    /// Returns whether links were found missing since the last call.
    pub fn take_download_request(&self) -> bool {
        self.is_download_needed.swap(false, Ordering::Relaxed)
    }

    fn remove_links(&self, index: &mut Index) -> Result<(), ServerError> {
        *index = Index::new(self.checkpoint);
        Ok(self.disk.list_files(LINK_DIRECTORY)?.iter().rev().try_for_each(|name| self.disk.remove_file(name))?)
    }

    fn append_link(&self, index: &mut Index, link: &ChainLink) -> Result<(), ServerError> {
        if matches!(link, ChainLink::Root(_)) {
            self.remove_links(index)?;
        }
        write_record(&*self.disk, &get_position_name(LINK_DIRECTORY, link.get_signers().position), LINK_VERSION, link)?;
        index.push_link(link);
        Ok(())
    }

    /// Stores the current `link` of the ledger, or requests a download if its predecessor is not stored.
    pub fn store_decided_link(&self, link: &ChainLink) -> Result<(), ServerError> {
        let (mut index, position) = (self.index.lock(), link.get_signers().position);
        if index.is_next_link(link) {
            return self.append_link(&mut index, link);
        }
        self.is_download_needed.fetch_or(position > index.get_next_position(), Ordering::Relaxed);
        Ok(())
    }

    /// Verifies a downloaded page, and stores its new links. The inner error is the sender's fault.
    pub fn import_page(&self, proof: &EpochProof) -> Result<Result<(), ChainError>, ServerError> {
        let mut index = self.index.lock();
        let verifier = match index.verifier.follow_links(self.network, &proof.links, proof.certificate.as_ref()) {
            Ok(verifier) => verifier,
            // Only the checkpoint confirms the links before it, so the stored ones may be the wrong ones.
            Err(error) if !index.verifier.has_reached_checkpoint() => {
                return self.remove_links(&mut index).map(|()| Err(error));
            }
            Err(error) => return Ok(Err(error)),
        };
        let end_position = verifier.get_head().map(|head| head.position.get_successor()).unwrap_or_default();
        let new_positions = index.get_next_position()..end_position;
        for link in proof.links.iter().skip_while(|link| link.get_signers().position < new_positions.start) {
            if !(new_positions.contains(&link.get_signers().position) && index.is_next_link(link)) {
                break;
            }
            self.append_link(&mut index, link)?;
        }
        Ok(Ok(()))
    }

    /// Returns the statement that a snapshot's `link` and `certificate` prove.
    pub fn verify_statement(
        &self,
        link: &ChainLink,
        certificate: Option<&EpochCertificate>,
    ) -> Result<EpochStatement, ChainError> {
        let mut verifier = self.index.lock().verifier.clone();
        if self.contains_link(link) {
            verifier.adopt_link(link);
        }
        let verifier =
            verifier.follow_links(self.network, std::slice::from_ref(link), certificate).inspect_err(|error| {
                self.is_download_needed.fetch_or(matches!(error, ChainError::MissingLink(_)), Ordering::Relaxed);
            })?;
        let statement = verifier.get_statement().filter(|_| verifier.get_head() == Some(link.compute_checkpoint()));
        statement.copied().ok_or(ChainError::DigestMismatch)
    }

    /// Returns the page from `next_position` toward the certified epoch of `state`, or `None` if a link is unreadable.
    pub fn read_page(&self, state: &LedgerState, next_position: ChainPosition) -> Option<EpochProof> {
        let (chain, last) = (&state.chain, state.chain.get_position());
        let first = next_position.max(ChainPosition { index: 0, ..last });
        let (mut links, mut byte_count) = (Vec::new(), 0);
        for position in (first.index..=last.index).map(|index| ChainPosition { index, ..first }) {
            if position > last {
                break;
            } else if byte_count >= PAGE_BYTES && position.index > 1 {
                return Some(EpochProof { links, certificate: None, epoch: None });
            }
            let link = match position == last {
                true => (*chain.link).clone(),
                false => {
                    read_record(&*self.disk, &get_position_name(LINK_DIRECTORY, position), LINK_VERSION).ok()??
                }
            };
            byte_count += encode(&link).len();
            links.push(link);
        }
        let epoch = state.find_certified_epoch().map(|epoch| (**epoch).clone());
        Some(EpochProof { links, certificate: chain.certificate.as_deref().cloned(), epoch })
    }
}
