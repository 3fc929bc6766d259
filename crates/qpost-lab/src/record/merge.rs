//! Combines the records of several machines.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};

use super::{ExternalFault, Record, Shard};

impl Record {
    /// Combines the records of one run, and adds the faults that were injected from outside. Every
    /// client host needs a record. Those of server hosts may be missing or partial, so the history
    /// ends with the shortest record of clients or the longest of servers, whichever is earlier.
    pub fn merge_parts(parts: Vec<Self>, faults: &[ExternalFault]) -> Result<Self> {
        let first = parts.first().context("no record was given")?;
        let mut merged = Self {
            hosts: first.hosts.clone(),
            planned_events: first.planned_events.clone(),
            ..Self::new(first.header.clone(), first.timeline, Shard::WHOLE)
        };
        let mut missing_client_hosts: BTreeSet<usize> = (0..merged.hosts.clients.len().max(1)).collect();
        let (mut client_round_count, mut server_round_count) = (u64::MAX, None);
        for (index, part) in parts.into_iter().enumerate() {
            ensure!(
                (&part.header, part.timeline, &part.hosts) == (&merged.header, merged.timeline, &merged.hosts),
                "records 0 and {index} differ in workload, start time, round length or hosts"
            );
            if let Some(host_index) = part.shard.clients.index {
                ensure!(missing_client_hosts.remove(&host_index), "record {index} repeats client host {host_index}");
                client_round_count = client_round_count.min(part.round_count);
            }
            if part.shard.servers.index.is_some() {
                server_round_count = server_round_count.max(Some(part.round_count));
            }
            merged.observations.extend(part.observations);
        }
        let missing_names = Vec::from_iter(missing_client_hosts.iter().map(|&index| merged.hosts.clients.get(index)));
        ensure!(
            missing_names.is_empty(),
            "the records of these client hosts are missing: {:?}",
            Vec::from_iter(missing_names.into_iter().flatten())
        );
        merged.round_count = server_round_count.context("no record is from a server host")?.min(client_round_count);
        merged.observations.sort_by_key(|&(unix_millis, _)| unix_millis);
        merged.add_external_faults(faults)?;
        Ok(merged)
    }
}
