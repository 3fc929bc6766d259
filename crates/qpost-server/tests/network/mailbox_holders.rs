//! The holders of the mailboxes that a leader counts.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::parameters::MAILBOX_RESHARE_ROUNDS;
use qpost_protocol::{Round, ServerId};
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND};

/// Records the longest message of the layer of the addresses in each round. It has the mailboxes if they are reshared.
struct AddressRecorder(Arc<Mutex<BTreeMap<Round, usize>>>);

impl Observer for AddressRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if let ("addresses", Ok(((_, round), _))) = (step, postcard::take_from_bytes::<(u64, Round)>(payload)) {
            let mut sizes = self.0.lock();
            let byte_count = sizes.entry(round).or_default();
            *byte_count = payload.len().max(*byte_count);
        }
    }
}

/// Makes the leader miss every report of this server.
struct ReportEraser;

impl Observer for ReportEraser {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "manifest" {
            payload.clear();
        }
    }
}

#[test]
fn mailboxes_are_kept_although_the_reports_of_a_slow_tenth_miss_the_manifest() {
    let (mut cluster, sizes) = (Cluster::start_network(1, 55, ParameterChanges::default()), Arc::default());
    cluster.simulation.run_for(ROUND / 2).unwrap();
    cluster.crash_servers(50..55);
    for server in 50..55 {
        cluster.servers[server].log.lock().upload_mbit_per_second = 5.try_into().ok();
        *cluster.servers[server].interceptor.lock() = Some(Box::new(ReportEraser));
        cluster.restart_server(server);
    }
    for server in &cluster.servers[..50] {
        *server.interceptor.lock() = Some(Box::new(AddressRecorder(Arc::clone(&sizes))));
    }
    cluster.send_text(0, 1);
    cluster.run_rounds(9);
    cluster.assert_all_read(1);
    let sizes = sizes.lock();
    let is_kept = |round: &Round| 2 * sizes[round] < sizes[&MAILBOX_RESHARE_ROUNDS];
    assert!((MAILBOX_RESHARE_ROUNDS + 1..=MAILBOX_RESHARE_ROUNDS + 3).all(|round| is_kept(&round)), "{sizes:?}");
}
