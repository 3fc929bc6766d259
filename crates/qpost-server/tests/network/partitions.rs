//! Mailboxes with partitions, which only networks too large for a test have by themselves.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::ServerId;
use qpost_protocol::codec::decode;
use qpost_protocol::mailbox::{PARTITION_COUNT, PartitionId};
use qpost_protocol::wire::Response;
use qpost_runtime::Disk;
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND};

const DIRECTORY: &str = "partitions/";
/// Each partition has a turn in this many rounds.
const CYCLE_ROUNDS: u32 = PARTITION_COUNT as u32;

#[derive(Default)]
struct Traffic {
    /// The partitions that gateways have sent.
    partitions: BTreeSet<PartitionId>,
    /// The replies that had a wrong share.
    remainder_count: usize,
    /// The longest message in a layer of the results.
    max_result_bytes: usize,
}

struct PartitionObserver {
    has_partitions: bool,
    traffic: Arc<Mutex<Traffic>>,
}

impl Observer for PartitionObserver {
    fn intercept_partition_use(&self, has_partitions: &mut bool) {
        *has_partitions = self.has_partitions;
    }

    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        let max_bytes = &mut self.traffic.lock().max_result_bytes;
        *max_bytes = (*max_bytes).max(if step == "results" { payload.len() } else { 0 });
    }

    fn intercept_response(&self, _: &str, payload: &mut Vec<u8>) {
        match decode(payload) {
            Ok(Response::Mailbox { reply, .. }) => {
                self.traffic.lock().partitions.extend(reply.format.sum_set.find_partition())
            }
            Ok(Response::MailboxRemainder { .. }) => self.traffic.lock().remainder_count += 1,
            _ => {}
        }
    }
}

/// Sets whether the following attempts have partitions, and returns the traffic from now on.
fn set_partitions(cluster: &Cluster, has_partitions: bool) -> Arc<Mutex<Traffic>> {
    let traffic = Arc::<Mutex<Traffic>>::default();
    for server in &cluster.servers {
        *server.interceptor.lock() = Some(Box::new(PartitionObserver { has_partitions, traffic: traffic.clone() }));
    }
    traffic
}

/// Returns a network in the middle of a round, whose servers hold all partitions. Also returns the longest message of the results
/// in an earlier round without partitions.
fn start_partitioned_network() -> (Cluster, usize) {
    let mut cluster =
        Cluster::start_network(1, 10, ParameterChanges { client_capacity: Some(4), ..Default::default() });
    cluster.simulation.run_for(ROUND / 2).unwrap();
    let traffic = set_partitions(&cluster, false);
    cluster.run_rounds(1);
    let total_bytes = traffic.lock().max_result_bytes;
    set_partitions(&cluster, true);
    cluster.run_rounds(CYCLE_ROUNDS);
    assert_eq!(count_partition_files(&cluster), [usize::from(PARTITION_COUNT); 10]);
    (cluster, total_bytes)
}

fn count_partition_files(cluster: &Cluster) -> [usize; 10] {
    std::array::from_fn(|server| cluster.list_files(server, DIRECTORY).len())
}

#[test]
fn mail_is_read_once_across_the_start_and_the_end_of_partitions_and_a_crash_of_all_servers() {
    let changes = ParameterChanges { client_capacity: Some(4), ..Default::default() };
    let mut cluster = Cluster::start_network(1, 10, changes);
    for has_partitions in [false, true, true, false] {
        cluster.stop_client(1);
        cluster.send_text(0, 1);
        cluster.run_rounds(3);
        cluster.crash_servers(0..10);
        let traffic = set_partitions(&cluster, has_partitions);
        (0..10).for_each(|server| cluster.restart_server(server));
        cluster.send_text(0, 1);
        cluster.run_rounds(4);
        cluster.start_client(1);
        cluster.assert_all_read(12);
        assert_eq!(count_partition_files(&cluster).map(|count| count > 0), [has_partitions; 10]);
        assert_eq!(traffic.lock().remainder_count, 0);
    }
}

#[test]
fn returning_servers_send_no_stale_share_and_get_one_partition_per_commit() {
    let (mut cluster, total_bytes) = start_partitioned_network();
    let traffic = set_partitions(&cluster, true);
    cluster.crash_servers(0..2);
    cluster.run_rounds(4);
    (0..2).for_each(|server| cluster.restart_server(server));
    cluster.send_text(0, 1);
    cluster.run_rounds(1);
    assert!(count_partition_files(&cluster)[0] <= 3, "the stale partitions are stored");
    cluster.run_rounds(4 * CYCLE_ROUNDS);
    cluster.assert_all_read(0);
    assert_eq!(count_partition_files(&cluster), [usize::from(PARTITION_COUNT); 10]);
    let Traffic { partitions, remainder_count, max_result_bytes } = &*traffic.lock();
    assert_eq!((partitions.len(), *remainder_count), (usize::from(PARTITION_COUNT), 0), "{partitions:?}");
    assert!((total_bytes + 1..2 * total_bytes).contains(max_result_bytes), "{max_result_bytes} after {total_bytes}");
}

#[test]
fn loss_of_all_partitions_fails_no_attempt_and_they_restart_from_zero() {
    let (mut cluster, _) = start_partitioned_network();
    for server in 0..10 {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        cluster.list_files(server, DIRECTORY).iter().for_each(|name| disk.remove_file(name).unwrap());
    }
    let traffic = set_partitions(&cluster, true);
    cluster.send_text(0, 1);
    cluster.assert_all_read(4);
    cluster.run_rounds(14 * CYCLE_ROUNDS);
    assert_eq!(count_partition_files(&cluster), [usize::from(PARTITION_COUNT); 10]);
    assert!(cluster.servers[0].log.lock().commits.iter().all(|&(_, attempt_count)| attempt_count == 1));
    let Traffic { partitions, remainder_count, .. } = &*traffic.lock();
    assert!(!partitions.is_empty() && partitions.iter().all(|id| id.first_stage > 12 * u64::from(CYCLE_ROUNDS)));
    assert_eq!(*remainder_count, 0);
}
