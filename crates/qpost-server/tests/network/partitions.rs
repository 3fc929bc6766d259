//! Mailboxes of several partitions, which only networks too large for a test have by themselves.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::codec::decode;
use qpost_protocol::mailbox::SumSet;
use qpost_protocol::wire::Response;
use qpost_server::Observer;

use crate::cluster::Cluster;

/// Sets the number of partitions, and records the sets of the mailbox replies.
struct PartitionObserver {
    partition_count: u8,
    sum_sets: Arc<Mutex<BTreeSet<SumSet>>>,
}

impl Observer for PartitionObserver {
    fn intercept_partition_count(&self, partition_count: &mut u8) {
        *partition_count = self.partition_count;
    }

    fn intercept_response(&self, _: &str, payload: &mut Vec<u8>) {
        if let Ok(Response::Mailbox { reply, .. }) = decode(payload) {
            self.sum_sets.lock().insert(reply.format.sum_set);
        }
    }
}

#[test]
fn mail_is_read_once_across_the_start_and_the_end_of_partitions_and_a_crash_of_all_servers() {
    let changes = ParameterChanges { client_capacity: Some(4), ..Default::default() };
    let (mut cluster, sum_sets) = (Cluster::start_network(1, 10, changes), Arc::<Mutex<BTreeSet<_>>>::default());
    for partition_count in [1, 3, 3, 1] {
        cluster.stop_client(1);
        cluster.send_text(0, 1);
        cluster.run_rounds(3);
        cluster.crash_servers(0..10);
        for server in 0..10 {
            let observer = PartitionObserver { partition_count, sum_sets: sum_sets.clone() };
            *cluster.servers[server].interceptor.lock() = Some(Box::new(observer));
            cluster.restart_server(server);
        }
        cluster.send_text(0, 1);
        cluster.run_rounds(4);
        cluster.start_client(1);
        cluster.assert_all_read(12);
    }
    let expected = (0..3).map(SumSet::AllAndPartition).chain([SumSet::Short, SumSet::All]);
    assert_eq!(*sum_sets.lock(), expected.collect());
}
