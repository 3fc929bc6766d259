//! Stores the record as it grows, and starts a machine's nodes at any time of a distributed run.

use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::{Cluster, Driver, Step};
use crate::json_lines::read_file;
use crate::record::{Hosts, Record, RecordWriter};
use crate::workload::Action;

/// The record file of a run on processes.
pub(crate) struct RecordStorage {
    pub path: PathBuf,
    /// Empty for a run on one machine.
    pub hosts: Hosts,
}

impl RecordStorage {
    pub fn is_distributed(&self) -> bool {
        !self.hosts.servers.is_empty()
    }
}

impl<F: Cluster> Driver<'_, F> {
    /// Creates the record file. In a distributed run, it continues the file of an earlier process.
    pub(super) fn open_record(&mut self) -> Result<()> {
        let Some(storage @ RecordStorage { path, hosts }) = &self.options.storage else { return Ok(()) };
        let record = &mut self.record;
        if storage.is_distributed() {
            record.hosts = hosts.clone();
            // Only the server can report when a kill at a phase took effect.
            let is_planned = |action: &Action| {
                action.get_server().is_some() && !matches!(action, Action::ServerKill { phase: Some(_), .. })
            };
            record
                .planned_events
                .extend(self.workload.events.iter().filter(|event| is_planned(&event.action)).cloned());
            if path.exists() {
                let earlier = read_file(path, Record::parse_bytes)?;
                ensure!(
                    (&earlier.header, earlier.timeline, earlier.shard)
                        == (&record.header, record.timeline, record.shard),
                    "{} is the record of another run or host",
                    path.display()
                );
                record.observations.splice(..0, earlier.observations);
            }
        }
        self.writer = Some((RecordWriter::create_file(path, record)?, record.observations.len()));
        Ok(())
    }

    pub(super) fn flush_record(&mut self) -> Result<()> {
        let Some((writer, written_count)) = &mut self.writer else { return Ok(()) };
        writer.append_observations(&self.record.observations[*written_count..])?;
        *written_count = self.record.observations.len();
        Ok(())
    }

    /// Removes the past steps from `steps`, brings the clients to the state that they describe, and
    /// starts the servers that should run now. Past pauses and disk faults are not applied.
    pub(super) fn resume_run(&mut self, steps: &mut Vec<(f64, Step)>) -> Result<()> {
        let time = self.record.timeline.to_workload_time(self.cluster.get_unix_millis());
        let mut first_index = 0;
        for (_, step) in steps.drain(..steps.partition_point(|(step_time, _)| *step_time < time)) {
            let Step::Apply(index) = step else { continue };
            let action = &self.workload.events[index].action;
            first_index = index + 1;
            action.update_running_servers(&mut self.running_servers);
            match *action {
                Action::ServerJoin { server } => self.admit_server(server)?,
                _ if action.get_server().is_none() => self.apply_event(index, &self.workload.events[index])?,
                _ => {}
            }
        }
        // The earlier process has recorded these events.
        self.record.observations.clear();
        self.running_servers.retain(|&server| self.options.shard.servers.contains_node(server));
        self.running_servers.clone().into_iter().try_for_each(|server| self.start_server(server, first_index))
    }
}
