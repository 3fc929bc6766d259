//! The write-ahead log, the decided blocks and the snapshot on disk.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_protocol::Digest;
use qpost_protocol::codec::{DecodeError, encode_record};
use qpost_protocol::incarnation::Incarnation;
use qpost_runtime::{Disk, Environment};

use crate::chunks::ChunkedSnapshot;
use crate::log::{Extent, FORMAT_VERSION, Log, decode_intact, parse_records};
use crate::voter::Batch;
use crate::wal::{INCARNATION_NAME, Recovery, WAL_LENGTH_NAME, WAL_NAME, WriteAheadLog};
use crate::wire::{Content, Decision};
use crate::{Application, Error};

const SNAPSHOT_NAME: &str = "consensus/snapshot";
const SEGMENT_PREFIX: &str = "consensus/blocks-";

/// The segments that are kept: the one since the snapshot, and the one before it.
const SEGMENT_COUNT: usize = 2;

/// A reply ends with the decision that reaches this length.
const REPLY_BYTES: usize = 512 << 10;

/// A reply has the index of a longer snapshot.
const MAX_WHOLE_SNAPSHOT_BYTES: usize = 128 << 10;

/// A file of consecutive decisions. A new one starts at each snapshot.
struct Segment {
    name: String,
    log: Log,
    extents: BTreeMap<u64, Extent>,
}

impl Segment {
    fn open_segment(disk: &dyn Disk, name: String, extents: BTreeMap<u64, Extent>) -> io::Result<Self> {
        Ok(Self { log: Log::open_log(disk, &name, extents.values().next_back().copied())?, name, extents })
    }
}

struct Files {
    disk: Arc<dyn Disk>,
    wal: WriteAheadLog,
    /// Oldest first.
    segments: VecDeque<Segment>,
    /// The stored snapshot, once a peer has needed it.
    offered_snapshot: Option<ChunkedSnapshot>,
}

impl Files {
    fn start_segment(&mut self, first_height: u64) -> io::Result<()> {
        let name = format!("{SEGMENT_PREFIX}{first_height:020}");
        self.segments.retain(|segment| segment.name != name);
        self.segments.push_back(Segment::open_segment(&*self.disk, name, BTreeMap::new())?);
        let pruned_count = self.segments.len().saturating_sub(SEGMENT_COUNT);
        self.segments.drain(..pruned_count).try_for_each(|segment| self.disk.remove_file(&segment.name))
    }

    fn append_decision(&mut self, decision: &Decision) -> io::Result<()> {
        let height = decision.certificate.height;
        if self.segments.is_empty() {
            self.start_segment(height)?;
        }
        let segment = self.segments.back_mut().expect("start_segment adds a segment");
        segment.extents.insert(height, segment.log.append_record(decision)?);
        Ok(())
    }

    fn load_snapshot(&mut self) -> io::Result<Option<&ChunkedSnapshot>> {
        if self.offered_snapshot.is_none() {
            let record = self.disk.read_file(SNAPSHOT_NAME)?.unwrap_or_default();
            let snapshot = decode_intact::<(u64, Bytes)>(&record).ok().flatten();
            self.offered_snapshot = snapshot.map(|(height, content)| ChunkedSnapshot::new(height, content));
        }
        Ok(self.offered_snapshot.as_ref())
    }

    fn read_successors(&mut self, known_height: u64) -> io::Result<Content> {
        let (mut decisions, mut byte_count) = (Vec::new(), 0);
        for height in known_height.saturating_add(1)..u64::MAX {
            let found = self.segments.iter().find_map(|segment| Some((&segment.log, *segment.extents.get(&height)?)));
            let Some((log, extent)) = found.filter(|_| byte_count < REPLY_BYTES) else { break };
            let Some(decision) = log.read_record(extent)? else { break };
            decisions.push(decision);
            byte_count += extent.length;
        }
        if !decisions.is_empty() {
            return Ok(Content::Decisions(decisions));
        }
        Ok(match self.load_snapshot()?.filter(|snapshot| snapshot.height > known_height) {
            Some(snapshot) if snapshot.content.len() > MAX_WHOLE_SNAPSHOT_BYTES => {
                Content::Index(snapshot.index.clone())
            }
            Some(snapshot) => Content::Snapshot(snapshot.content.clone()),
            None => Content::Empty,
        })
    }
}

/// The engine's files, under `consensus/` in the data directory.
pub struct Store {
    environment: Environment,
    files: Arc<Mutex<Files>>,
    incarnation: Incarnation,
    /// The incarnation that the disk had at the start.
    stored_incarnation: Option<Incarnation>,
    /// The content of the write-ahead log at the start, until the engine replays it.
    pub(crate) logged_batches: Vec<Batch>,
}

async fn run_operation<T: Send + 'static>(
    environment: &Environment,
    operation: &'static str,
    function: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let disk = environment.disk.clone();
    environment.run_blocking(move || function(&*disk)).await.map_err(|source| Error::Disk { operation, source })
}

/// Reads the file `name`, which is empty if absent, and applies `decode`.
async fn read_decoded<T>(
    environment: &Environment,
    name: &str,
    decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
) -> Result<T, Error> {
    let owned_name = name.to_owned();
    let content = run_operation(environment, "read the ledger", move |disk| disk.read_file(&owned_name)).await?;
    decode(&content.unwrap_or_default()).map_err(|source| Error::IncompatibleFile { name: name.to_owned(), source })
}

/// Installs the stored snapshot in `application`, which is at genesis, and replays the later blocks.
///
/// Damaged records, and the blocks after them, are discarded. The engine fetches them from peers. A write-ahead
/// log that may have lost votes is replaced by that of a new incarnation.
///
/// # Errors
///
/// Fails if the disk fails, a file has another format version, or `application` refuses the snapshot.
pub async fn restore_application(
    environment: &Environment,
    application: &mut impl Application,
) -> Result<Store, Error> {
    let snapshot = read_decoded(environment, SNAPSHOT_NAME, decode_intact::<(u64, Bytes)>).await?;
    if let Some((_, snapshot)) = snapshot.filter(|(height, _)| *height > application.get_height()) {
        application.install_snapshot(&snapshot).map_err(Error::RefusedSnapshot)?;
    }
    let mut segments = VecDeque::new();
    for name in run_operation(environment, "list the blocks", |disk| disk.list_files(SEGMENT_PREFIX)).await? {
        let mut extents = BTreeMap::new();
        for (extent, Decision { certificate, block }) in read_decoded(environment, &name, parse_records).await? {
            let next_height = application.get_height() + 1;
            if certificate.height > next_height {
                tracing::warn!(file = name, next_height, "discarding the blocks after a damaged one");
                break;
            } else if certificate.height == next_height {
                application.apply_block(&block, &certificate);
            }
            extents.insert(certificate.height, extent);
        }
        // An empty segment is kept only if the next decision belongs in it.
        let is_kept = !extents.is_empty() || name[SEGMENT_PREFIX.len()..].parse() == Ok(application.get_height() + 1);
        let open = move |disk: &dyn Disk| match is_kept {
            true => Segment::open_segment(disk, name, extents).map(Some),
            false => disk.remove_file(&name).map(|()| None),
        };
        segments.extend(run_operation(environment, "open the blocks", open).await?);
    }
    let next_height = application.get_height() + 1;
    let recovery = read_decoded(environment, WAL_NAME, |content| Recovery::parse_log(content, next_height)).await?;
    let recovery =
        read_decoded(environment, WAL_LENGTH_NAME, |record| recovery.check_length(record, next_height)).await?;
    let stored_incarnation =
        read_decoded(environment, INCARNATION_NAME, |record| recovery.find_incarnation(record)).await?;
    let incarnation = stored_incarnation.unwrap_or_else(|| generate_incarnation(environment, "is missing or damaged"));
    let open = move |disk: &dyn Disk| match stored_incarnation {
        Some(_) => Ok((WriteAheadLog::open_log(disk, &recovery, incarnation)?, recovery.batches)),
        None => Ok((WriteAheadLog::create_log(disk, incarnation)?, Vec::new())),
    };
    let (wal, logged_batches) = run_operation(environment, "open the write-ahead log", open).await?;
    let files = Arc::new(Mutex::new(Files { disk: environment.disk.clone(), wal, segments, offered_snapshot: None }));
    Ok(Store { environment: environment.clone(), files, incarnation, stored_incarnation, logged_batches })
}

fn generate_incarnation(environment: &Environment, log_defect: &str) -> Incarnation {
    tracing::warn!(
        "the write-ahead log {log_defect}; votes are provisional until the ledger records a new incarnation"
    );
    Incarnation::generate(&mut environment.entropy.create_rng())
}

impl Store {
    /// Returns the incarnation of the write-ahead log.
    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Returns whether the write-ahead log was created before this start.
    pub(crate) fn may_be_old_copy(&self) -> bool {
        self.stored_incarnation == Some(self.incarnation)
    }

    /// Replaces the write-ahead log, which has `log_defect`, with the empty one of a new incarnation.
    pub(crate) async fn replace_log(&mut self, log_defect: &str) -> Result<(), Error> {
        let incarnation = generate_incarnation(&self.environment, log_defect);
        self.access_files("replace the write-ahead log", move |files| {
            WriteAheadLog::create_log(&*files.disk, incarnation).map(|wal| files.wal = wal)
        })
        .await?;
        self.incarnation = incarnation;
        Ok(())
    }

    async fn access_files<T: Send + 'static>(
        &self,
        operation: &'static str,
        function: impl FnOnce(&mut Files) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let files = self.files.clone();
        run_operation(&self.environment, operation, move |_| function(&mut files.lock())).await
    }

    /// Makes `batch` durable. The first batch of a height replaces those of earlier heights.
    pub(crate) async fn append_batch(&self, batch: Batch) -> Result<(), Error> {
        self.access_files("append to the write-ahead log", move |files| files.wal.append_batch(&batch)).await
    }

    /// Makes `decision` durable.
    pub(crate) async fn append_decision(&self, decision: Decision) -> Result<(), Error> {
        self.access_files("append a decided block", move |files| files.append_decision(&decision)).await
    }

    /// Makes `snapshot` durable, and prunes the blocks before the previous snapshot.
    pub(crate) async fn write_snapshot(&self, height: u64, snapshot: Bytes) -> Result<(), Error> {
        self.access_files("write the snapshot", move |files| {
            files.offered_snapshot = None;
            files.disk.replace_file(SNAPSHOT_NAME, &encode_record(FORMAT_VERSION, &(height, snapshot)))?;
            files.start_segment(height + 1)
        })
        .await
    }

    /// Reads the decisions after `known_height`, or the snapshot if they are pruned.
    pub(crate) async fn read_successors(&self, known_height: u64) -> Result<Content, Error> {
        self.access_files("read blocks for a peer", move |files| files.read_successors(known_height)).await
    }

    /// Applies [`ChunkedSnapshot::find_chunks`] to the stored snapshot.
    pub(crate) async fn read_chunks(&self, digests: Vec<Digest>) -> Result<Option<Vec<Bytes>>, Error> {
        self.access_files("read the snapshot for a peer", move |files| {
            Ok(files.load_snapshot()?.and_then(|snapshot| snapshot.find_chunks(&digests)))
        })
        .await
    }
}
