//! Two copies of a client share a cell and a fetch in the same round, and a member mixes them at the key holders.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Disk;
use qpost_server::Observer;

use crate::cluster::{Cluster, ClusterOptions};
use crate::crafted_client::{Malformation, run_crafted_client};

const SERVER_COUNT: u16 = 10;
const COPIED_CLIENT: ClientId = ClientId(2);

/// Makes the member that has the second sharings forward them to this many holders only, including itself.
struct MixingMember(u16);

impl Observer for MixingMember {
    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        match step {
            _ if to.0 > SERVER_COUNT - self.0 => {}
            "forward" => payload.clear(),
            // This batch ends with the MAC of the last client's part, and no other member has the honest fetches.
            "poll forward" => payload.iter_mut().nth_back(1).into_iter().for_each(|byte| *byte ^= 1),
            _ => {}
        }
    }
}

/// Records the layers that deal inputs, and the openings of their syndromes. Only some servers deal in each layer, so
/// all servers share one recorder, and a layer counts when server 1 sends server 2 its share of the check.
#[derive(Clone, Default)]
struct StepRecorder {
    is_server_1: bool,
    dealt_step: Arc<Mutex<Option<String>>>,
    steps: Arc<Mutex<Vec<String>>>,
}

impl Observer for StepRecorder {
    fn intercept_payload(&self, to: ServerId, step: &str, _: &mut Vec<u8>) {
        match step {
            "input_shares" | "input" | "poll_selectors" => *self.dealt_step.lock() = Some(step.to_owned()),
            _ if !self.is_server_1 || to.0 != 2 => {}
            "degree_check" => self.steps.lock().extend(self.dealt_step.lock().take()),
            "input_syndromes" => self.steps.lock().push(step.to_owned()),
            _ => {}
        }
    }
}

/// Runs rounds in which `mixed_count` holders get the second sharings, and an honest message is read in time. Returns
/// the recorded steps, and whether a submission of the copied client was delivered.
fn run_mixed_rounds(mixed_count: u16) -> (Vec<String>, bool) {
    let options = ClusterOptions { client_count: 3, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, SERVER_COUNT.into(), ParameterChanges::default(), options);
    let (host, malformation) = (cluster.remove_last_client(), Arc::new(Mutex::new(Malformation::Copied)));
    cluster.run_rounds(2);
    let recorder = StepRecorder::default();
    *cluster.servers[0].interceptor.lock() = Some(Box::new(MixingMember(mixed_count)));
    for (index, server) in cluster.servers.iter().enumerate().skip(1) {
        *server.interceptor.lock() = Some(Box::new(StepRecorder { is_server_1: index == 1, ..recorder.clone() }));
    }
    cluster.servers[0].log.lock().delivered = Default::default();
    let bootstrap = cluster.network.genesis.value.servers[0].keys.value.endpoint.clone();
    let run_client =
        move |environment| run_crafted_client(environment, COPIED_CLIENT, bootstrap.clone(), malformation.clone());
    cluster.simulation.start_program(host, run_client);
    cluster.send_text(0, 1);
    cluster.assert_all_read(4);
    cluster.run_rounds(1);
    assert!(cluster.servers.iter().all(|server| server.log.lock().abort_reasons.is_empty()));
    let is_delivered = cluster.servers[0].log.lock().delivered.iter().any(|id| id.client == COPIED_CLIENT);
    (recorder.steps.lock().clone(), is_delivered)
}

/// A correction that opens a nonzero syndrome of the shares opens more of them, and a first reshare that does is
/// repeated.
#[test]
fn member_that_mixes_two_sharings_gets_no_nonzero_syndrome() {
    // Five mixed holders leave no sharing with a majority, so the submission stays pending for the next round.
    for mixed_count in 1..=5 {
        let (steps, is_delivered) = run_mixed_rounds(mixed_count);
        let context = format!("mixed_count is {mixed_count}, and steps is {steps:?}");
        assert!(is_delivered, "{context}");
        // With this many mixed holders, the others suffice as dealers: 6 of the 9 for a cell, and 7 for a fetch.
        for (reshare_step, spare_count) in [("input", 3), ("poll_selectors", 2)] {
            let corrections = steps.split_inclusive(|step| step == "input" || step == "poll_selectors");
            let corrections = Vec::from_iter(corrections.filter(|steps| steps.ends_with(&[reshare_step.to_owned()])));
            let count_steps = |steps: &[String], name| steps.iter().filter(|step| *step == name).count();
            let has_conflict = corrections.iter().any(|steps| count_steps(steps, "input_shares") == 2);
            assert_eq!(has_conflict, mixed_count > spare_count, "{context}");
            let last_dealings =
                corrections.iter().filter_map(|steps| steps.rsplit(|step| step == "input_shares").next());
            assert!(last_dealings.map(|steps| count_steps(steps, "input_syndromes")).max() <= Some(1), "{context}");
        }
        let reshares = Vec::from_iter(steps.iter().filter(|step| !step.starts_with("input_")));
        assert!(reshares.windows(2).all(|pair| pair[0] != pair[1]), "{context}");
    }
}

#[test]
fn neither_copy_trusts_a_confirmation_until_the_other_stops() {
    let mut cluster = Cluster::start_network(1, SERVER_COUNT.into(), ParameterChanges::default());
    cluster.run_rounds(3);
    let host = cluster.simulation.add_host("copy");
    let [original, copy] = [cluster.clients[0].0, host].map(|host| cluster.simulation.get_disk(host));
    for name in original.list_files("").unwrap() {
        copy.replace_file(&name, &original.read_file(&name).unwrap().unwrap()).unwrap();
    }
    cluster.install_client(host);
    cluster.run_rounds(1);
    let copies = [0, cluster.clients.len() - 1];
    copies.into_iter().for_each(|client| cluster.send_text(client, 1));
    cluster.run_rounds(5);
    assert_eq!(copies.map(|client| cluster.clients[client].1.lock().delivered_count), [0, 0]);

    cluster.stop_client(copies[1]);
    cluster.run_rounds(14);
    assert_eq!(cluster.clients[1].1.lock().read_texts.iter().filter(|text| *text == "text 0").count(), 1);
    let delivered_count = cluster.clients[0].1.lock().delivered_count;
    assert_eq!(delivered_count, 1);
}
