//! Clients that join after a restart has reset the mailboxes.

use qpost_admin::ParameterChanges;
use qpost_client::MailboxHealth;

use crate::cluster::{Cluster, ROUND};
use crate::restart::sign_restart;

#[test]
fn client_that_joins_after_a_reset_of_the_mailboxes_searches_no_earlier_row() {
    let mut cluster =
        Cluster::start_network(3, 10, ParameterChanges { client_capacity: Some(4), ..Default::default() });
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(4);
    (0..6).for_each(|server| cluster.wipe_server(server));
    cluster
        .wait_for_status(9, 12, |status| status.waiting_reason.as_ref().is_some_and(|text| text.contains("hold the")));
    let (order, plan) = sign_restart(&mut cluster, None).unwrap();
    assert!(plan.are_mailboxes_reset, "{plan:?}");
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);

    let invitation = cluster.network.organizer.invite_clients(&["client2".into()], 100 * ROUND).unwrap().remove(0);
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    for _ in 0..6 {
        cluster.run_rounds(1);
        let client = cluster.clients[2].1.lock().handle.clone().unwrap();
        let status = cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await });
        assert_eq!(status.unwrap().unwrap().mailbox, MailboxHealth::Ok, "the new client searches");
    }
    // Client 1 was admitted before the reset, and has never had a reply.
    cluster.start_client(1);
    cluster.send_text(0, 2);
    cluster.assert_all_read(25);
}
