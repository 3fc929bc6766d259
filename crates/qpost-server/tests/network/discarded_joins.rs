//! Clients whose joins a restart has discarded.

use qpost_admin::ParameterChanges;
use qpost_client::{ClientError, DIRECTORY_FILE};
use qpost_protocol::ClientId;
use qpost_runtime::Disk;

use crate::cluster::{Cluster, ROUND};
use crate::restart::sign_restart;

/// Client 2 joins and writes to clients 0 and 1, and stops. The network then restarts from five servers that lack its join.
fn discard_third_client() -> Cluster {
    let changes = ParameterChanges { client_capacity: Some(4), ..Default::default() };
    let mut cluster = Cluster::start_network(31, 16, changes);
    cluster.crash_servers(0..5);
    cluster.remove_absent_members(15, 11);
    let invitation = cluster.network.organizer.invite_clients(&["client2".into()], 1000 * ROUND).unwrap().remove(0);
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(4);
    (0..2).for_each(|recipient| cluster.send_text(2, recipient));
    cluster.assert_all_read(12);
    cluster.stop_client(2);
    cluster.crash_servers(5..16);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(8);
    cluster
}

fn queue_for_third_client(cluster: &mut Cluster, sender: usize) -> Result<Vec<u64>, ClientError> {
    let (host, client) = (cluster.clients[sender].0, cluster.clients[sender].1.lock().handle.clone().unwrap());
    let queue_text = |_| async move { client.queue_messages_by_id(vec![ClientId(2)], "text").await };
    cluster.simulation.run_task(host, ROUND, queue_text).unwrap()
}

#[test]
fn contacts_learn_the_revocation_of_a_client_whose_join_a_restart_has_discarded() {
    let mut cluster = discard_third_client();
    cluster.stop_client(1);
    cluster.simulation.get_disk(cluster.clients[1].0).remove_file(DIRECTORY_FILE).unwrap();
    cluster.start_client(1);
    let order = cluster.network.organizer.revoke_client(ClientId(2)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    for sender in 0..2 {
        let result = queue_for_third_client(&mut cluster, sender);
        assert!(
            matches!(result, Err(ClientError::RevokedRecipient(_))),
            "client {sender} writes to the revoked device"
        );
    }
    cluster.send_text(0, 1);
    cluster.send_text(1, 0);
    cluster.assert_all_read(12);
}

#[test]
fn client_whose_join_a_restart_has_discarded_reads_the_mail_of_its_absence() {
    let mut cluster = discard_third_client();
    cluster.send_text(0, 2);
    cluster.run_rounds(4);
    cluster.start_client(2);
    cluster.assert_all_read(20);
}
