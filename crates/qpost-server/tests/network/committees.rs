//! Byzantine servers hold most of the entry committee of a sender that has left.

use qpost_admin::ParameterChanges;
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Disk;
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND};
use crate::publication::{save_message_and_leave, withhold_steps};

/// Alters the last part or piece of each batch, differently at each server.
struct PieceCorrupter(u8);

impl Observer for PieceCorrupter {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        // A batch without elements ends with two lengths of 0.
        if step == "forward" && !payload.ends_with(&[0, 0]) {
            *payload.iter_mut().nth_back(2).unwrap() ^= self.0;
        }
    }
}

/// Has client 0 save a message while client 1 is stopped. Returns the members of its committee, the gateway first.
pub fn save_single_submission(cluster: &mut Cluster) -> Vec<usize> {
    cluster.stop_client(1);
    save_message_and_leave(cluster);
    let get_log = |server: usize| cluster.servers[server].log.lock();
    let mut members =
        Vec::from_iter((0..cluster.servers.len()).filter(|&server| get_log(server).submitters.contains(ClientId(0))));
    let find_relay_round = |index: &usize| get_log(members[*index]).relayed.iter().filter(|id| id.client.0 == 0).last();
    let gateway_index = (0..members.len()).max_by_key(find_relay_round).unwrap();
    members[..=gateway_index].rotate_right(1);
    assert_eq!(members.len(), 15);
    members
}

/// Restarts `server` without its shares.
pub fn restart_without_submissions(cluster: &mut Cluster, server: usize) {
    cluster.crash_servers(server..server + 1);
    cluster.simulation.get_disk(cluster.servers[server].host).remove_file("submissions.redb").unwrap();
    cluster.restart_server(server);
}

#[test]
fn saved_cell_survives_eight_members_that_alter_their_pieces() {
    let mut cluster = Cluster::start_network(1, 40, ParameterChanges::default());
    for (&server, mask) in save_single_submission(&mut cluster)[..8].iter().zip(1..) {
        *cluster.servers[server].interceptor.lock() = Some(Box::new(PieceCorrupter(mask)));
    }
    cluster.run_rounds(2);
    let delivered = cluster.servers[0].log.lock().delivered.clone();
    assert!(
        cluster.servers.iter().all(|server| server
            .log
            .lock()
            .relayed
            .iter()
            .all(|id| id.round < 3 || delivered.contains(id)))
    );
    cluster.start_client(1);
    cluster.assert_all_read(5);
}

#[test]
fn forwarded_cell_survives_nine_members_that_then_withhold_it_and_a_tenth_that_departs() {
    let mut cluster = Cluster::start_network(2, 45, ParameterChanges::default());
    let members = save_single_submission(&mut cluster);
    // The round of the submission does not commit.
    withhold_steps(&cluster, 0..45, &["manifest"]);
    cluster.run_rounds(1);
    members[..9].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["manifest", "forward"]));
    members[11..].iter().for_each(|&server| cluster.crash_servers(server..server + 1));
    cluster.run_rounds(2);
    withhold_steps(&cluster, 0..45, &[]);
    members[..9].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["forward"]));
    cluster.start_client(1);
    cluster.assert_all_read(7);
}

#[test]
fn sender_whose_committee_drops_its_cell_gets_no_confirmation_and_resends_on_its_return() {
    let mut cluster = Cluster::start_network(3, 30, ParameterChanges::default());
    let members = save_single_submission(&mut cluster);
    members[..11].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["forward"]));
    cluster.run_rounds(10);
    cluster.start_client(0);
    cluster.run_rounds(2);
    let log = cluster.clients[0].1.clone();
    assert_eq!(log.lock().delivered_count, 0);
    assert_eq!(log.lock().resend_count, 1);
    cluster.start_client(1);
    cluster.assert_all_read(5);
}

#[test]
fn saved_cell_arrives_although_its_sender_is_revoked_before_it_is_forwarded() {
    let mut cluster = Cluster::start_network(4, 10, ParameterChanges::default());
    save_message_and_leave(&mut cluster);
    withhold_steps(&cluster, 0..10, &["forward"]);
    let order = cluster.network.organizer.revoke_client(ClientId(0)).unwrap();
    cluster.submit_order(order).unwrap();
    withhold_steps(&cluster, 0..10, &[]);
    cluster.assert_all_read(7);
}

/// Nine of 45 servers are a fifth.
#[test]
fn saved_cell_survives_nine_byzantine_members_that_drop_it() {
    let mut cluster = Cluster::start_network(2, 45, ParameterChanges::default());
    let members = save_single_submission(&mut cluster);
    members[..9].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["forward"]));
    cluster.start_client(1);
    cluster.run_rounds(6);
    assert!(!cluster.clients[1].1.lock().read_texts.is_empty(), "the saved message was not read");
}

/// The batches of the 30 others are fewer than a round quorum.
#[test]
fn saved_cell_survives_nine_byzantine_members_that_send_no_batch_while_six_other_servers_are_down() {
    let mut cluster = Cluster::start_network(2, 45, ParameterChanges::default());
    let members = save_single_submission(&mut cluster);
    members[..9].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["forward"]));
    let others = (0..45).filter(|server| !members.contains(server));
    others.take(6).for_each(|server| cluster.crash_servers(server..server + 1));
    cluster.start_client(1);
    cluster.assert_all_read(8);
}

/// The five are a fifth and include the gateway. They drop the submission, the last four members lack it, and the six that
/// have it restart before they forward it.
#[test]
fn saved_cell_survives_five_byzantine_members_with_the_gateway_and_a_stall_that_outlasts_its_epoch() {
    let mut cluster = Cluster::start_network(5, 25, ParameterChanges::default());
    let members = save_single_submission(&mut cluster);
    withhold_steps(&cluster, 0..25, &["manifest", "forward"]);
    for &server in &members[5..11] {
        cluster.crash_servers(server..server + 1);
        cluster.restart_server(server);
    }
    members[..5].iter().chain(&members[11..]).for_each(|&server| restart_without_submissions(&mut cluster, server));
    cluster.run_rounds(1);
    withhold_steps(&cluster, 0..25, &["manifest"]);
    members[..5].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["manifest", "forward"]));
    let changes = ParameterChanges { epoch_rounds: Some(50), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(14);
    withhold_steps(&cluster, 0..25, &[]);
    members[..5].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["forward"]));
    cluster.start_client(1);
    cluster.assert_all_read(9);
}

#[test]
fn submission_with_a_replica_is_saved_in_its_round_although_its_gateway_relays_nothing() {
    let mut cluster = Cluster::start_network(6, 25, ParameterChanges::default());
    let members =
        Vec::from_iter((0..25).filter(|&server| cluster.servers[server].log.lock().submitters.contains(ClientId(0))));
    members[..2].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["relay"]));
    cluster.simulation.run_for(17 * ROUND).unwrap();
    let delivered = cluster.servers[members[2]].log.lock().delivered.clone();
    let is_missing = |&round: &u64| !delivered.contains(qpost_protocol::SubmissionId { round, client: ClientId(0) });
    assert_eq!(Vec::from_iter((3..18).filter(is_missing)), [0; 0]);
    assert!(
        members[..2].iter().all(|&server| cluster.servers[server].log.lock().relayed.iter().any(|id| id.round >= 3))
    );
}

/// No key holder can tell this from a submission that the seven members accept after the revocation.
#[test]
fn cell_of_a_revoked_client_that_seven_members_bring_in_is_marked_for_its_recipient() {
    let mut cluster = Cluster::start_network(7, 35, ParameterChanges::default());
    let members = save_single_submission(&mut cluster);
    members.iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["forward"]));
    members[7..].iter().for_each(|&server| restart_without_submissions(&mut cluster, server));
    let order = cluster.network.organizer.revoke_client(ClientId(0)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(3);
    let count_delivered = |cluster: &Cluster| cluster.servers[members[0]].log.lock().delivered.len();
    let delivered_count = count_delivered(&cluster);
    withhold_steps(&cluster, 0..35, &[]);
    cluster.run_rounds(3);
    assert_eq!(count_delivered(&cluster), delivered_count + 1);
    cluster.start_client(1);
    cluster.assert_all_read(5);
    let (host, client) = (cluster.clients[1].0, cluster.clients[1].1.lock().handle.clone().unwrap());
    let inbox = cluster.simulation.run_task(host, ROUND, |_| async move { client.list_inbox(0).await });
    assert!(inbox.unwrap().unwrap()[0].is_sender_revoked);
}

#[test]
fn cell_that_a_committee_saves_in_a_minority_partition_is_read_after_its_members_return() {
    let mut cluster = Cluster::start_network(8, 40, ParameterChanges::default());
    let is_member = |server: &usize| cluster.servers[*server].log.lock().submitters.contains(ClientId(0));
    let members = Vec::from_iter((0..40).filter(is_member).take(11));
    let (minority, majority): (Vec<_>, Vec<_>) = (0..40).partition(|server| members.contains(server));
    let list_hosts = |servers: &[usize], client: usize| {
        Vec::from_iter(servers.iter().map(|&server| cluster.servers[server].host).chain([cluster.clients[client].0]))
    };
    let hosts = [list_hosts(&minority, 0), list_hosts(&majority, 1)];
    cluster.simulation.partition_hosts(&hosts[0], &hosts[1]);
    save_message_and_leave(&mut cluster);
    cluster.run_rounds(20);
    assert!(cluster.get_status(majority[0]).epoch > 0 && cluster.clients[1].1.lock().read_texts.is_empty());
    cluster.simulation.heal_partitions();
    cluster.assert_all_read(20);
}

/// Eleven of 55 servers are a fifth. Only the sender's return repairs the loss.
#[test]
fn saved_cell_that_only_eleven_byzantine_members_have_stays_undelivered_until_its_sender_resends_it() {
    let mut cluster = Cluster::start_network(9, 55, ParameterChanges::default());
    let members = save_single_submission(&mut cluster);
    members[..11].iter().for_each(|&server| withhold_steps(&cluster, server..server + 1, &["forward"]));
    members[11..].iter().for_each(|&server| restart_without_submissions(&mut cluster, server));
    cluster.start_client(1);
    cluster.run_rounds(6);
    assert_eq!(cluster.clients[1].1.lock().read_texts, [""; 0]);
    cluster.start_client(0);
    let (host, client) = (cluster.clients[0].0, cluster.clients[0].1.lock().handle.clone().unwrap());
    let status = cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await });
    assert_eq!(status.unwrap().unwrap().undelivered_message_count, 1);
    cluster.assert_all_read(12);
    assert_eq!(cluster.clients[0].1.lock().resend_count, 1);
}
