//! The server's traffic per day, across restarts.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use qpost_server::{ByteCounts, ServerStatus};
use serde::{Deserialize, Serialize};

use super::status_file::replace_json_file;

pub(super) const TRAFFIC_FILE: &str = "traffic.json";
const FORMAT_VERSION: u8 = 1;
const DAY_MILLIS: u64 = 24 * 3600 * 1000;
const KEPT_DAYS: u64 = 30;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TrafficLog {
    version: u8,
    /// The key is the number of days since the Unix epoch.
    days: BTreeMap<u64, ByteCounts>,
    /// The part of this process's traffic that `days` includes.
    #[serde(skip)]
    recorded: ByteCounts,
}

fn add_counts(total: ByteCounts, addend: &ByteCounts) -> ByteCounts {
    ByteCounts {
        sent: total.sent.saturating_add(addend.sent),
        received: total.received.saturating_add(addend.received),
    }
}

fn get_first_day(unix_millis: u64) -> u64 {
    (unix_millis / DAY_MILLIS).saturating_sub(KEPT_DAYS - 1)
}

impl TrafficLog {
    /// Returns an empty log if the file is absent, damaged or of another version.
    pub fn read_file(directory: &Path) -> Self {
        let log = fs::read(directory.join(TRAFFIC_FILE)).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        log.filter(|log: &Self| log.version == FORMAT_VERSION)
            .unwrap_or(Self { version: FORMAT_VERSION, ..Self::default() })
    }

    pub fn write_file(&self, directory: &Path) -> io::Result<()> {
        replace_json_file(&directory.join(TRAFFIC_FILE), self)
    }

    /// Adds the traffic since the previous status of this process.
    pub fn record_status(&mut self, status: &ServerStatus) {
        let (current, previous) = (status.socket_bytes, std::mem::replace(&mut self.recorded, status.socket_bytes));
        let difference = ByteCounts {
            sent: current.sent.saturating_sub(previous.sent),
            received: current.received.saturating_sub(previous.received),
        };
        let total = self.days.entry(status.unix_millis / DAY_MILLIS).or_default();
        *total = add_counts(*total, &difference);
        self.days.retain(|&day, _| day >= get_first_day(status.unix_millis));
    }

    /// Returns the traffic of the last 30 days.
    pub fn sum_recent_bytes(&self, unix_millis: u64) -> ByteCounts {
        self.days.range(get_first_day(unix_millis)..).map(|(_, counts)| counts).fold(ByteCounts::default(), add_counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_healthy_status;

    #[test]
    fn traffic_accumulates_across_restarts_for_30_days() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(TRAFFIC_FILE), "{\"days\":").unwrap();
        for day in [0, 29] {
            let mut log = TrafficLog::read_file(directory.path());
            for sent in [400, 1000] {
                let socket_bytes = ByteCounts { sent, received: 1 };
                log.record_status(&ServerStatus {
                    unix_millis: day * DAY_MILLIS,
                    socket_bytes,
                    ..create_healthy_status()
                });
            }
            log.write_file(directory.path()).unwrap();
        }
        let log = TrafficLog::read_file(directory.path());
        assert_eq!(log.sum_recent_bytes(29 * DAY_MILLIS), ByteCounts { sent: 2000, received: 2 });
        assert_eq!(log.sum_recent_bytes(30 * DAY_MILLIS).sent, 1000);
    }
}
