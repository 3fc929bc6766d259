//! The record file: JSON Lines in one gzip stream that is flushed after each batch, so that every
//! prefix of the file is a valid record.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::bufread::GzDecoder;
use flate2::write::GzEncoder;

use super::{Commit, Observation, Record, TimedObservation};
use crate::json_lines::write_line;

const FORMAT_VERSION: u32 = 4;
/// The most machines that store the submissions of each commit. The others store only their hash.
const SUBMISSION_COPY_COUNT: usize = 32;

/// Appends observations to a record file.
pub(crate) struct RecordWriter {
    path: PathBuf,
    encoder: GzEncoder<File>,
    stores_submissions: bool,
    stored_digests: BTreeSet<u64>,
}

impl RecordWriter {
    /// Atomically and durably replaces the file at `path` with `record`.
    pub fn create_file(path: &Path, record: &Record) -> Result<Self> {
        let create = || -> io::Result<Self> {
            let temporary_path = path.with_added_extension("new");
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            let servers = record.shard.servers;
            let mut writer = Self {
                path: path.to_owned(),
                encoder: GzEncoder::new(File::create(&temporary_path)?, Compression::default()),
                stores_submissions: servers
                    .index
                    .unwrap_or(0)
                    .is_multiple_of(servers.count.div_ceil(SUBMISSION_COPY_COUNT)),
                stored_digests: BTreeSet::new(),
            };
            write_line(&mut writer.encoder, &(FORMAT_VERSION, record))?;
            writer.write_batch(&record.observations)?;
            writer.encoder.get_ref().sync_all()?;
            fs::rename(temporary_path, path)?;
            Ok(writer)
        };
        create().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Appends without fsync, which would also make the nodes' unsynced metadata durable.
    pub fn append_observations(&mut self, observations: &[TimedObservation]) -> Result<()> {
        if observations.is_empty() {
            return Ok(());
        }
        self.write_batch(observations).with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn write_batch(&mut self, observations: &[TimedObservation]) -> io::Result<()> {
        let mut lines = Vec::new();
        for (unix_millis, observation) in observations {
            match observation {
                Observation::Committed(commit)
                    if !(self.stores_submissions && self.stored_digests.insert(commit.digest)) =>
                {
                    let commit = Commit { delivered: Default::default(), ..*commit };
                    write_line(&mut lines, &(unix_millis, Observation::Committed(commit)))?;
                }
                _ => write_line(&mut lines, &(unix_millis, observation))?,
            }
        }
        self.encoder.write_all(&lines)?;
        self.encoder.flush()
    }
}

impl Record {
    /// Parses a record file up to its first incomplete or damaged observation.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self> {
        // The decoder discards the output of the input chunk in which it finds damage, so a chunk is one byte.
        let mut lines =
            BufReader::new(GzDecoder::new(BufReader::with_capacity(1, bytes))).lines().map_while(Result::ok);
        let first_line = lines.next().unwrap_or_default();
        let (version, value): (u32, serde_json::Value) =
            serde_json::from_str(&first_line).context("not a record of `qpost-lab run`")?;
        ensure!(version == FORMAT_VERSION, "format version is {version}, but this release reads {FORMAT_VERSION}");
        let mut record: Self = serde_json::from_value(value).context("the record's header is invalid")?;
        record.header.validate_sizes()?;
        let counts = [record.shard.servers.count, record.shard.clients.count];
        ensure!(!counts.contains(&0) && record.timeline.round_millis > 0, "a host count or the round length is 0");
        record.observations.extend(lines.map_while(|line| serde_json::from_str(&line).ok()));
        for (_, observation) in &record.observations {
            if let Observation::RoundCount(round_count) = *observation {
                record.round_count = round_count;
            }
        }
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Shard, Timeline};
    use crate::workload::Header;

    #[test]
    fn truncated_or_zero_padded_file_yields_the_flushed_observations() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("record");
        let timeline = Timeline { genesis_unix_millis: 0, round_millis: 1000, first_round: 2 };
        let record = Record::new(Header::from_sizes("", 10, 2, 30), timeline, Shard::WHOLE);
        let mut writer = RecordWriter::create_file(&path, &record).unwrap();
        let observations = Vec::from_iter((1..=20).map(|count| (count, Observation::RoundCount(count))));
        let mut lengths = vec![fs::metadata(&path).unwrap().len() as usize];
        for batch in observations.chunks(1) {
            writer.append_observations(batch).unwrap();
            lengths.push(fs::metadata(&path).unwrap().len() as usize);
        }
        let bytes = fs::read(&path).unwrap();
        assert!(Record::parse_bytes(&bytes[..lengths[0] / 2]).is_err());
        for length in lengths[0]..=bytes.len() {
            let flushed_count = lengths.iter().rposition(|&flushed_length| flushed_length <= length).unwrap();
            let parsed = Record::parse_bytes(&bytes[..length]).unwrap();
            assert!(observations.starts_with(&parsed.observations) && parsed.round_count >= flushed_count as u64);
        }
        let padded = [&bytes[..lengths[7]], &[0; 4096]].concat();
        assert_eq!(Record::parse_bytes(&padded).unwrap().observations, observations[..7]);
    }
}
