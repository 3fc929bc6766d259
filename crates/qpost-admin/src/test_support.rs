//! Fixtures of the unit tests.

use std::sync::Arc;

use proptest::test_runner::{Config, RngSeed};
use qpost_protocol::ServerId;
use qpost_runtime::{Environment, MemoryDisk};
use qpost_server::{ByteCounts, ContactSummary, ServerStatus};

#[global_allocator]
static ALLOCATOR: qpost_simulation::TrackingAllocator = qpost_simulation::TrackingAllocator;

pub fn create_proptest_config() -> Config {
    Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

pub fn create_memory_environment() -> Environment {
    qpost_runtime::create_system_environment(Arc::new(MemoryDisk::new()))
}

pub fn create_healthy_status() -> ServerStatus {
    ServerStatus {
        id: ServerId(3),
        unix_millis: 630_000,
        round: 10,
        round_millis: 60_000,
        last_committed_round: Some(9),
        rounds_served: 9,
        ledger_height: 20,
        is_caught_up: true,
        is_member: true,
        epoch: 0,
        is_key_holder: true,
        is_signer_key_needed: false,
        member_count: 10,
        connected_count: 10,
        quorum: 7,
        threshold: 2,
        retained_row_count: 9,
        missing_row_count: 0,
        lost_row_count: 0,
        code_lanes: 1,
        reencoding: None,
        waiting_reason: None,
        disk_failure: None,
        contacts: ContactSummary { dialed_count: 9, answered_count: 9, ..Default::default() },
        socket_bytes: ByteCounts { sent: 1000, received: 900 },
        attempts: Vec::new(),
        sent_bytes_by_step: [("shuffle".to_owned(), 600)].into(),
        received_repair_bytes: 0,
        idle_poll_round_count: 1,
    }
}
