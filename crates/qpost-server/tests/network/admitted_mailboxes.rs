//! Only admitted clients have a mailbox.

use qpost_admin::{ParameterChanges, format_client_name};
use qpost_server::Observer;
use rand::seq::SliceRandom;

use crate::cluster::{Cluster, ROUND};

/// Starts a network with `capacity` invitations, of which the first two and `join_count` random ones are accepted.
fn start_with_invitations(capacity: usize, join_count: usize) -> Cluster {
    let mut cluster =
        Cluster::start_network(1, 10, ParameterChanges { client_capacity: Some(capacity), ..Default::default() });
    let names = Vec::from_iter((2..capacity).map(|index| format!("invitee{index}")));
    let mut invitations = cluster.network.organizer.invite_clients(&names, 1000 * ROUND).unwrap();
    invitations.shuffle(&mut cluster.simulation.create_rng());
    for (index, invitation) in (2..).zip(&invitations[..join_count]) {
        let host = cluster.simulation.add_host(&format_client_name(index));
        qpost_client::init_client(&cluster.simulation.get_environment(host), invitation).unwrap();
        cluster.install_client(host);
    }
    cluster.run_rounds(4);
    cluster
}

/// Returns the bytes that all servers send and receive in 8 rounds with 25 clients.
fn measure_traffic(capacity: usize) -> u64 {
    let mut cluster = start_with_invitations(capacity, 23);
    let count_bytes = |cluster: &Cluster| -> u64 {
        (0..10)
            .map(|server| cluster.get_status(server))
            .map(|status| status.socket_bytes.sent + status.socket_bytes.received)
            .sum()
    };
    let (start_bytes, start_count) = (count_bytes(&cluster), cluster.servers[0].log.lock().delivered.len());
    (2..25).for_each(|client| cluster.send_text(client, 1));
    cluster.run_rounds(8);
    let byte_count = count_bytes(&cluster) - start_bytes;
    assert_eq!(cluster.servers[0].log.lock().delivered.len() - start_count, 8 * 25);
    cluster.simulation.run_until(8 * ROUND, || cluster.clients[1].1.lock().read_texts.len() == 23).unwrap();
    byte_count
}

#[test]
fn random_25_of_5000_invitations_cost_at_most_half_more_than_a_capacity_of_25() {
    let [small_bytes, large_bytes] = [25, 5000].map(measure_traffic);
    assert!(2 * large_bytes <= 3 * small_bytes, "small_bytes is {small_bytes}, and large_bytes is {large_bytes}");
}

#[test]
fn stored_mail_of_a_high_identifier_survives_the_admission_of_lower_ones() {
    let mut cluster =
        Cluster::start_network(2, 10, ParameterChanges { client_capacity: Some(400), ..Default::default() });
    let names = Vec::from_iter((0..398).map(|index| match index {
        397 => format_client_name(2),
        200 => format_client_name(3),
        0 => format_client_name(4),
        _ => format!("invitee{index}"),
    }));
    let invitations = cluster.network.organizer.invite_clients(&names, 1000 * ROUND).unwrap();
    for (client, index) in [(2, 397), (3, 200), (4, 0)] {
        let host = cluster.simulation.add_host(&format_client_name(client));
        qpost_client::init_client(&cluster.simulation.get_environment(host), &invitations[index]).unwrap();
        cluster.install_client(host);
        cluster.run_rounds(3);
        cluster.stop_client(client);
        (2..=client).for_each(|recipient| cluster.send_text(0, recipient));
        cluster.run_rounds(4);
    }
    (2..5).for_each(|client| cluster.start_client(client));
    cluster.assert_all_read(5);
}

/// Leaves the latest admission out of each manifest of this server.
struct AdmissionEraser;

impl Observer for AdmissionEraser {
    fn intercept_directory_length(&self, directory_length: &mut u32) {
        *directory_length -= 1;
    }
}

#[test]
fn leaders_cannot_leave_an_admitted_client_without_a_mailbox() {
    let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
    for server in &cluster.servers[..5] {
        *server.interceptor.lock() = Some(Box::new(AdmissionEraser));
    }
    for _ in 0..8 {
        cluster.send_text(0, 1);
        cluster.run_rounds(1);
    }
    cluster.assert_all_read(12);
    let reasons = Vec::from_iter(cluster.servers.iter().flat_map(|server| server.log.lock().abort_reasons.clone()));
    assert!(reasons.iter().any(|reason| reason.contains("has mailboxes for 1 admissions")), "{reasons:?}");
}
