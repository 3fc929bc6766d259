//! The rounds of receipts and session requests are independent of the mail of other contacts.

use super::*;

/// Returns the rounds of the cells from client 0 to client 1, which writes every 10 rounds, and is restored once. The second
/// value counts the cells that needed a session request.
fn list_answer_rounds(queue_other_mail: impl Fn(&Network)) -> (Vec<Round>, u64) {
    let mut network = Network::new(4);
    network.accept_contact(0, 1);
    let (host, mut copy) = (network.clients[1].host, None);
    for step in 0..7 {
        queue_other_mail(&network);
        // Cells that share a column delay each other's reading, and thereby the receipt.
        network.run_rounds(3.0);
        network.queue_message(1, 0, "text");
        network.run_rounds(7.0);
        match step {
            2 => copy = Some(network.simulation.get_disk(host).copy_contents()),
            3 => {
                // The deletion erases the key that the copy repeats.
                network.call_client(0, async |client| client.delete_conversation(ClientId(1), 0).await).unwrap();
                network.simulation.restart_host_with_disk(host, copy.take().unwrap());
            }
            _ => {}
        }
    }
    (network.servers.lock().list_cell_rounds(0, 1), network.get_status(0).undecryptable_cell_count)
}

#[test]
fn rounds_of_answers_depend_neither_on_messages_nor_on_receipts_to_other_contacts() {
    let idle_rounds = list_answer_rounds(|_| {});
    assert!(idle_rounds.0.len() >= 4 && idle_rounds.1 > 0, "idle_rounds is {idle_rounds:?}");
    assert_eq!(
        idle_rounds,
        list_answer_rounds(|network| network.queue_message(
            0,
            2,
            &qpost_fixtures::create_random_text("x", MAX_TEXT_BYTES)
        ))
    );
    let receive_other_mail = |network: &Network| {
        for index in [2, 3] {
            network.accept_contact(0, index as u32);
            network.queue_message(index, 0, "text");
        }
    };
    assert_eq!(idle_rounds, list_answer_rounds(receive_other_mail));
}

#[test]
fn cell_of_a_blocked_contact_does_not_keep_the_backup_secret_after_a_deletion() {
    let mut network = Network::new(2);
    network.run_rounds(3.0);
    network.call_client(0, async |client| client.set_blocked(ClientId(1), true).await).unwrap();
    network.queue_message(1, 0, "unfetched");
    network.run_rounds(5.0);
    let delete_after_restore = async |client: &Client| {
        let (secret, _) =
            qpost_messaging::conversation::BackupSecret::generate(&mut client.environment.entropy.create_rng());
        client.store.update(|records| records.store_backup_secret(&secret))?;
        client.delete_conversation(ClientId(1), u64::MAX).await
    };
    assert!(network.call_client(0, delete_after_restore).unwrap().keeps_backup_secret);
    network.run_rounds(3.0);
    assert!(!network.get_status(0).backups.has_restored_secret, "S517");
}
