//! Graded shares in committees that tolerate ten Byzantine members.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use qpost_admin::ParameterChanges;
use qpost_protocol::{ClientId, ServerId, SubmissionId};
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND};
use crate::committees::{restart_without_submissions, save_single_submission};
use crate::publication::withhold_steps;

const SERVER_COUNT: usize = 50;

/// Discards what a gateway relays to the `skipped` members, and counts all its messages.
struct RelayFilter {
    skipped: Vec<usize>,
    message_count: Arc<AtomicUsize>,
}

impl Observer for RelayFilter {
    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "relay" {
            self.message_count.fetch_add(1, Ordering::Relaxed);
            payload.retain(|_| !self.skipped.contains(&to.0.into()));
        }
    }
}

/// Counts what a gateway relays, and discards it if `is_withheld`.
struct RelayMeter {
    is_withheld: bool,
    byte_count: Arc<AtomicUsize>,
}

impl Observer for RelayMeter {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "relay" {
            self.byte_count.fetch_add(payload.len(), Ordering::Relaxed);
            payload.retain(|_| !self.is_withheld);
        }
    }
}

/// Also discards the manifests, so that no round commits.
struct Stalled<Meter>(Meter);

impl<Meter: Observer> Observer for Stalled<Meter> {
    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        self.0.intercept_payload(to, step, payload);
        payload.retain(|_| step != "manifest");
    }
}

/// Records the length of the longest batch.
struct BatchMeter(Arc<AtomicUsize>);

impl Observer for BatchMeter {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "forward" {
            self.0.fetch_max(payload.len(), Ordering::Relaxed);
        }
    }
}

/// Alters every element in the last 24 bytes of each batch that has elements, and keeps it decodable.
struct TailCorrupter;

impl Observer for TailCorrupter {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "forward" && !payload.ends_with(&[0, 0]) {
            payload.iter_mut().rev().take(24).skip(1).for_each(|byte| *byte ^= 1);
        }
    }
}

/// Nine members send wrong pieces and two have lost theirs, so the other four have 8 of the 7 required symbols.
#[test]
fn saved_cell_is_reconstructed_from_four_members_with_shares_of_the_lowest_grade() {
    let mut cluster = Cluster::start_network(1, SERVER_COUNT, ParameterChanges::default());
    let members = save_single_submission(&mut cluster);
    [0, 14].into_iter().for_each(|index| restart_without_submissions(&mut cluster, members[index]));
    members[1..10]
        .iter()
        .for_each(|&server| *cluster.servers[server].interceptor.lock() = Some(Box::new(TailCorrupter)));
    cluster.start_client(1);
    cluster.run_rounds(2);
    assert_eq!(cluster.clients[1].1.lock().read_texts, [""; 0]);
    cluster.assert_all_read(5);
}

#[test]
fn omitted_submission_that_plain_pieces_open_enlarges_no_batch() {
    // Without the manifest the round does not commit, and without the batches its commit omits the submission.
    let [stalled_bytes, omitted_bytes] = [&["manifest"], &["forward"]].map(|withheld_steps| {
        let mut cluster = Cluster::start_network(4, 25, ParameterChanges::default());
        save_single_submission(&mut cluster);
        withhold_steps(&cluster, 0..25, withheld_steps);
        cluster.simulation.run_for(ROUND * 7 / 10).unwrap();
        let max_bytes = Arc::new(AtomicUsize::new(0));
        for server in &cluster.servers {
            *server.interceptor.lock() = Some(Box::new(Stalled(BatchMeter(max_bytes.clone()))));
        }
        cluster.run_rounds(2);
        let batch_bytes = max_bytes.load(Ordering::Relaxed);
        withhold_steps(&cluster, 0..25, &[]);
        cluster.start_client(1);
        cluster.assert_all_read(7);
        batch_bytes
    });
    assert!(omitted_bytes == stalled_bytes, "a batch of {stalled_bytes} bytes grows to {omitted_bytes}");
}

#[test]
fn submission_beyond_the_backlog_limit_is_not_relayed_and_gets_no_spare_gateway() {
    let mut cluster = Cluster::start_network(5, 25, ParameterChanges::default());
    cluster.stop_client(1);
    let is_member = |&server: &usize| cluster.servers[server].log.lock().submitters.contains(ClientId(0));
    let silent_member = (0..25).find(is_member).unwrap();
    cluster.simulation.pause_host(cluster.servers[silent_member].host);
    withhold_steps(&cluster, 0..25, &["manifest"]);
    cluster.run_rounds(5);
    let count_gateways =
        |cluster: &Cluster| -> usize { cluster.servers.iter().map(|server| server.log.lock().relayed.len()).sum() };
    let (previous_count, byte_count) = (count_gateways(&cluster), Arc::new(AtomicUsize::new(0)));
    for server in &cluster.servers {
        let meter = RelayMeter { is_withheld: false, byte_count: byte_count.clone() };
        *server.interceptor.lock() = Some(Box::new(Stalled(meter)));
    }
    cluster.run_rounds(2);
    assert_eq!((byte_count.load(Ordering::Relaxed), count_gateways(&cluster) - previous_count), (0, 2));
}

/// To the client, congestion looks like gateways that relay nothing.
#[test]
fn missing_acknowledgements_only_triple_the_relayed_bytes() {
    let mut cluster = Cluster::start_network(3, 25, ParameterChanges::default());
    let [healthy_bytes, late_bytes] = [false, true].map(|is_withheld| {
        let byte_count = Arc::new(AtomicUsize::new(0));
        for server in &cluster.servers {
            *server.interceptor.lock() = Some(Box::new(RelayMeter { is_withheld, byte_count: byte_count.clone() }));
        }
        cluster.simulation.run_for(ROUND).unwrap();
        byte_count.load(Ordering::Relaxed)
    });
    assert!(healthy_bytes > 0 && late_bytes == 3 * healthy_bytes, "{healthy_bytes} bytes grow to {late_bytes}");
}

/// The links carry 14 whole uploads in about 0.8 of the relay timeout.
#[test]
fn members_that_alternate_between_prompt_and_silent_cause_completions_but_no_spare_gateway() {
    // Members that stay silent raise the first grade, so they cause only one completion.
    assert_eq!(count_relayed_messages(1_800_000), [1, 2, 1, 2, 1, 2].map(|send_count| 14 * send_count));
}

/// The links need about 1.2 relay timeouts for 14 whole uploads, so late acknowledgements raise the next first grade too.
/// The last three rounds thus need one completion, and not two as on faster links. Shares of grade 3 take half of the timeout, which
/// is when the client counts the acknowledgements, so the packets' jitter decides which round needs it.
#[test]
fn completions_that_outlast_the_relay_timeout_save_in_their_round_without_a_spare_gateway() {
    let mut message_counts = count_relayed_messages(1_200_000);
    message_counts[3..].sort_unstable();
    assert_eq!(message_counts, [1, 2, 1, 1, 1, 2].map(|send_count| 14 * send_count));
}

/// Returns the relayed messages of rounds in which 0, 2, 0, 2, 2 and 4 members get none, and the members have links of
/// `bits_per_second`. Asserts that each submission is saved through one gateway.
fn count_relayed_messages(bits_per_second: u64) -> Vec<usize> {
    let mut cluster = Cluster::start_network(2, SERVER_COUNT, ParameterChanges::default());
    cluster.stop_client(1);
    let is_member = |&server: &usize| cluster.servers[server].log.lock().submitters.contains(ClientId(0));
    let mut members = Vec::from_iter((0..SERVER_COUNT).filter(is_member));
    let (host, client) = (cluster.clients[0].0, cluster.clients[0].1.lock().handle.clone().unwrap());
    let elapsed_millis = cluster.simulation.get_unix_millis() - cluster.start_unix_millis;
    let (round_millis, mut message_counts) = (ROUND.as_millis() as u64, Vec::new());
    let first_round = elapsed_millis / round_millis + 1;
    let delay_millis = first_round * round_millis + round_millis / 10 - elapsed_millis;
    cluster.simulation.run_for(std::time::Duration::from_millis(delay_millis)).unwrap();
    // A gateway cannot be skipped, so those of the past rounds are.
    members.sort_by_key(|&server| !cluster.servers[server].log.lock().relayed.iter().any(|id| id.client.0 == 0));
    for (round, skipped_count) in (first_round..).zip([0, 2, 0, 2, 2, 4]) {
        let message_count = Arc::new(AtomicUsize::new(0));
        for &server in &members {
            let filter =
                RelayFilter { skipped: members[..skipped_count].to_vec(), message_count: message_count.clone() };
            *cluster.servers[server].interceptor.lock() = Some(Box::new(filter));
        }
        // The limit applies only while the client submits, so that it slows no computation.
        for (tenths, bits_per_second) in [(6, 0), (3, bits_per_second), (1, 0)] {
            let hosts = members.iter().map(|&server| cluster.servers[server].host);
            hosts.for_each(|host| cluster.simulation.set_host_bandwidth(host, NonZeroU64::new(bits_per_second)));
            cluster.simulation.run_for(ROUND * tenths / 10).unwrap();
        }
        let client = client.clone();
        let status = cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await });
        assert_eq!(status.unwrap().unwrap().network.unwrap().last_saved_round, Some(round));
        let id = SubmissionId { round, client: ClientId(0) };
        assert_eq!(cluster.servers.iter().filter(|server| server.log.lock().relayed.contains(id)).count(), 1);
        message_counts.push(message_count.load(Ordering::Relaxed));
    }
    message_counts
}
