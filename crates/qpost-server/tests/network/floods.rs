//! Real clients under a flood: who is named, what a block saves, and what follows an expiry.

use qpost_admin::{ParameterChanges, format_client_name};
use qpost_client::{ClientStatus, SenderCells};
use qpost_fixtures::create_random_text;
use qpost_protocol::ClientId;

use crate::cluster::{Cluster, ClusterOptions, ROUND};

const RECIPIENT: usize = 1;

fn get_status(cluster: &mut Cluster) -> ClientStatus {
    let (host, client) = (cluster.clients[RECIPIENT].0, cluster.clients[RECIPIENT].1.lock().handle.clone().unwrap());
    cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await }).unwrap().unwrap()
}

fn set_blocked(cluster: &mut Cluster, sender: u32, is_blocked: bool) {
    let (host, client) = (cluster.clients[RECIPIENT].0, cluster.clients[RECIPIENT].1.lock().handle.clone().unwrap());
    let set_blocked = move |_| async move { client.set_blocked(ClientId(sender), is_blocked).await };
    cluster.simulation.run_task(host, ROUND, set_blocked).unwrap().unwrap();
}

/// Queues `cell_count` texts of client 0, no two of which fit one cell.
fn queue_cells(cluster: &mut Cluster, cell_count: u64) {
    for seed in 0..cell_count {
        cluster.queue_text(0, RECIPIENT, create_random_text(seed, 3600));
    }
}

fn list_names(senders: &[SenderCells]) -> Vec<String> {
    senders.iter().map(|sender| sender.name.clone()).collect()
}

#[test]
fn flooder_is_named_and_its_cells_are_polled_only_while_it_is_not_blocked() {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 10, ParameterChanges::default(), options);
    queue_cells(&mut cluster, 40);
    cluster.run_rounds(24);
    assert_eq!(list_names(&get_status(&mut cluster).flooders), [format_client_name(0)]);

    set_blocked(&mut cluster, 0, true);
    cluster.run_rounds(2);
    let read_count = cluster.clients[RECIPIENT].1.lock().read_texts.len();
    cluster.queue_text(2, RECIPIENT, "ordinary".to_owned());
    cluster.run_rounds(4);
    assert_eq!(cluster.clients[RECIPIENT].1.lock().read_texts[read_count..], ["ordinary"]);
    let status = get_status(&mut cluster);
    assert_eq!((status.flooders.len(), status.pending_poll_count), (0, 0));

    set_blocked(&mut cluster, 0, false);
    assert!(get_status(&mut cluster).pending_poll_count >= 5);
    let log = cluster.clients[RECIPIENT].1.clone();
    cluster.simulation.run_until(25 * ROUND, || log.lock().read_texts.len() == 41).unwrap();
}

#[test]
fn recipient_is_told_whose_cells_have_expired_and_the_returning_sender_resends_them() {
    let changes = ParameterChanges { retention_rounds: Some(10), ..ParameterChanges::default() };
    let mut cluster = Cluster::start_network(2, 10, changes);
    cluster.stop_client(RECIPIENT);
    queue_cells(&mut cluster, 3);
    cluster.run_rounds(6);
    cluster.stop_client(0);
    cluster.run_rounds(14);
    cluster.start_client(RECIPIENT);
    cluster.run_rounds(4);
    let status = get_status(&mut cluster);
    assert_eq!(list_names(&status.expired_senders), [format_client_name(0)]);
    assert_eq!((status.inbox_count, status.expired_cell_count, status.expired_senders[0].cell_count), (0, 3, 3));
    assert!(status.describe_missed_cells().unwrap().contains(&format_client_name(0)));

    cluster.start_client(0);
    cluster.assert_all_read(30);
}
