//! Groups and announcements on real servers and clients.

use std::ops::Range;

use qpost_admin::restart::{RestartOptions, survey_network};
use qpost_admin::{ParameterChanges, format_client_name};
use qpost_client::{
    ANNOUNCEMENTS_ID, Client, ClientError, GroupCard, GroupError, MemberChanges, Membership, MessageState, Obstacle,
    Passphrase, restore_backup,
};
use qpost_protocol::ClientId;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::restart::sign_restart;

const GROUP_NAME: &str = "desk";
const OWNER: usize = 0;

fn format_names(clients: impl IntoIterator<Item = usize>) -> Vec<String> {
    clients.into_iter().map(format_client_name).collect()
}

fn start_cluster(seed: u64, client_count: usize, changes: ParameterChanges) -> Cluster {
    Cluster::start_with_options(seed, 10, changes, ClusterOptions { client_count, has_jitter: true, row_count: 0 })
}

/// Returns a network in which clients 1 to `member_count - 1` have joined the group of client 0.
fn start_group(seed: u64, client_count: usize, member_count: usize, changes: ParameterChanges) -> Cluster {
    let mut cluster = start_cluster(seed, client_count, changes);
    let changes = MemberChanges { add: format_names(1..member_count), ..Default::default() };
    cluster.call_client(OWNER, |client| async move { client.create_group(GROUP_NAME, changes).await }).unwrap();
    (1..member_count).for_each(|member| cluster.accept_invitation(member));
    cluster
}

impl Cluster {
    fn call_client<F>(&mut self, index: usize, function: impl FnOnce(Client) -> F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (host, client) = (self.clients[index].0, self.clients[index].1.lock().handle.clone().unwrap());
        self.simulation.run_task(host, ROUND, |_| function(client)).unwrap()
    }

    #[track_caller]
    fn wait_until(&mut self, round_count: u32, description: &str, predicate: impl Fn(&mut Self) -> bool) {
        for _ in 0..round_count {
            if predicate(self) {
                return;
            }
            self.run_rounds(1);
        }
        assert!(predicate(self), "{description} took more than {round_count} rounds");
    }

    fn find_group(&mut self, index: usize) -> Option<GroupCard> {
        self.call_client(index, |client| async move {
            client.resolve_group(GROUP_NAME, qpost_client::GroupPurpose::Accept).await.ok()
        })
    }

    #[track_caller]
    fn wait_for_group(&mut self, index: usize, round_count: u32, predicate: impl Fn(&GroupCard) -> bool) {
        self.wait_until(round_count, "the group's state", |cluster| {
            cluster.find_group(index).is_some_and(|card| predicate(&card))
        });
    }

    #[track_caller]
    fn accept_invitation(&mut self, index: usize) {
        self.wait_for_group(index, 25, |card| card.summary.membership == Membership::Invited);
        let id = self.find_group(index).unwrap().summary.id;
        self.call_client(index, |client| async move { client.accept_group(id).await }).unwrap();
    }

    fn change_members(&mut self, index: usize, add: Range<usize>, remove: Range<usize>) {
        let changes = MemberChanges { add: format_names(add), remove: format_names(remove), ..Default::default() };
        let id = self.find_group(index).unwrap().summary.id;
        self.call_client(index, |client| async move { client.change_members(id, changes).await }).unwrap();
    }

    fn queue_group_text(&mut self, index: usize, id: ClientId, text: &str) -> Result<Vec<u64>, ClientError> {
        let text = text.to_owned();
        self.call_client(index, |client| async move { client.queue_messages_by_id(vec![id], &text).await })
    }

    #[track_caller]
    fn write_text(&mut self, index: usize, text: &str) {
        let id = self.find_group(index).unwrap().summary.id;
        self.queue_group_text(index, id, text).unwrap();
    }

    /// Returns the texts of groups in the inbox, in order of their writers and then of the inbox. A `!` marks a reported gap.
    fn list_group_texts(&mut self, index: usize) -> Vec<String> {
        let mut inbox = self.call_client(index, |client| async move { client.list_inbox(0).await }).unwrap();
        inbox.retain(|message| message.group.is_some());
        inbox.sort_by_key(|message| message.from_id);
        inbox.iter().map(|message| format!("{}{}", "!".repeat(message.missing_count as usize), message.text)).collect()
    }

    #[track_caller]
    fn assert_texts(&mut self, index: usize, round_count: u32, expected: &[&str]) {
        for _ in 0..round_count {
            if self.list_group_texts(index).len() >= expected.len() {
                break;
            }
            self.run_rounds(1);
        }
        assert_eq!(self.list_group_texts(index), expected, "client {index}");
    }

    #[track_caller]
    fn wait_until_delivered(&mut self, index: usize) {
        self.wait_until(25, "the delivery", |cluster| {
            let outbox = cluster.call_client(index, |client| async move { client.list_outbox().await }).unwrap();
            outbox.iter().all(|message| message.state == MessageState::Delivered)
        });
    }

    fn set_announcers(&mut self, clients: Range<usize>) {
        let order = self.network.organizer.set_announcers(&format_names(clients)).unwrap();
        self.submit_order(order).unwrap();
    }

    #[track_caller]
    fn announce_text(&mut self, index: usize, text: &str) {
        self.wait_until(10, "the announcer's term", |cluster| {
            cluster.queue_group_text(index, ANNOUNCEMENTS_ID, text).is_ok()
        });
    }

    /// Replaces the device of client `index` with a new one that has `backup`, and returns the index of that.
    fn restore_client(&mut self, index: usize, backup: &[u8]) -> usize {
        self.stop_client(index);
        let host = self.simulation.add_host(&format!("restored{index}"));
        restore_backup(&self.simulation.get_environment(host), backup, Passphrase::refuse_request).unwrap();
        self.install_client(host);
        self.run_rounds(1);
        self.clients.len() - 1
    }

    fn create_backup(&mut self, index: usize) -> Vec<u8> {
        self.call_client(index, |client| async move { client.create_backup().await }).unwrap()
    }
}

#[test]
fn members_read_in_order_and_neither_a_removed_nor_a_new_one_reads_more() {
    let mut cluster = start_group(1, 5, 4, Default::default());
    let long_text = "x".repeat(3000);
    ["0a", &long_text, "0b"].into_iter().for_each(|text| cluster.write_text(OWNER, text));
    cluster.write_text(1, "1a");
    cluster.assert_texts(3, 25, &["0a", &long_text, "0b", "1a"]);

    cluster.change_members(OWNER, 4..5, 3..4);
    cluster.write_text(OWNER, "0c");
    cluster.wait_for_group(OWNER, 15, |card| !card.summary.is_removal_pending);
    cluster.write_text(1, "1b");
    cluster.accept_invitation(4);
    cluster.assert_texts(4, 20, &["0c", "1b"]);
    cluster.assert_texts(2, 10, &["0a", &long_text, "0b", "0c", "1a", "1b"]);
    cluster.wait_for_group(3, 10, |card| card.summary.membership == Membership::Removed);
    cluster.assert_texts(3, 0, &["0a", &long_text, "0b", "1a"]);
    let id = cluster.find_group(3).unwrap().summary.id;
    let error = cluster.queue_group_text(3, id, "3a").unwrap_err();
    assert!(matches!(error, ClientError::Group(GroupError::CannotWrite { obstacle: Obstacle::NotMember, .. })));

    let id = cluster.find_group(2).unwrap().summary.id;
    cluster.call_client(2, |client| async move { client.leave_group(id).await }).unwrap();
    cluster.wait_for_group(1, 25, |card| card.members.len() == 3);
    assert!(cluster.clients.iter().all(|(_, log)| log.lock().read_texts.is_empty()), "a notice was shown as a text");
}

#[test]
fn writer_that_was_absent_during_a_removal_sends_its_queued_text_under_the_new_key() {
    let mut cluster = start_group(2, 4, 4, Default::default());
    cluster.crash_servers(0..10);
    cluster.write_text(1, "1a");
    cluster.stop_client(1);
    (0..10).for_each(|server| cluster.restart_server(server));
    cluster.change_members(OWNER, 0..0, 3..4);
    cluster.write_text(OWNER, "0a");
    cluster.assert_texts(2, 25, &["0a"]);
    cluster.stop_client(OWNER);
    cluster.stop_client(2);
    cluster.run_rounds(60);
    cluster.start_client(1);
    cluster.wait_until_delivered(1);
    cluster.start_client(2);
    cluster.assert_texts(2, 30, &["0a", "1a"]);
    cluster.assert_texts(1, 10, &["0a"]);
    cluster.assert_texts(3, 0, &[]);
}

#[test]
fn editor_forwards_a_private_message_to_the_group() {
    let mut cluster = start_group(3, 3, 2, Default::default());
    cluster.queue_text(2, OWNER, "tip".into());
    cluster.assert_all_read(15);
    let id = cluster.find_group(OWNER).unwrap().summary.id;
    for is_anonymous in [true, false] {
        cluster
            .call_client(OWNER, |client| async move { client.forward_message(0, id, is_anonymous, false).await })
            .unwrap();
    }
    cluster.wait_until(20, "the forwarding", |cluster| cluster.list_group_texts(1).len() == 2);
    let texts = cluster.list_group_texts(1);
    assert_eq!(texts[0], "tip");
    assert!(
        texts[1].starts_with("Forwarded from client2, written ") && texts[1].ends_with(" UTC:\n\ntip"),
        "{texts:?}"
    );
}

#[test]
fn announcements_reach_online_and_absent_clients_only_from_the_current_announcers() {
    let mut cluster = start_cluster(4, 4, Default::default());
    let is_refused = |cluster: &mut Cluster, index| {
        let result = cluster.queue_group_text(index, ANNOUNCEMENTS_ID, "refused");
        matches!(result, Err(ClientError::Group(GroupError::NotAnnouncer)))
    };
    assert!(is_refused(&mut cluster, 0));
    cluster.stop_client(3);
    cluster.set_announcers(0..1);
    cluster.announce_text(0, "0a");
    cluster.assert_texts(2, 8, &["0a"]);
    assert!(is_refused(&mut cluster, 1));

    cluster.set_announcers(1..2);
    cluster.announce_text(1, "1a");
    cluster.assert_texts(2, 8, &["0a", "1a"]);
    assert!(is_refused(&mut cluster, 0));
    cluster.run_rounds(100);
    cluster.start_client(3);
    cluster.assert_texts(3, 40, &["0a", "1a"]);
}

/// An announcement in the last lines of a page is sent again.
#[test]
fn saved_announcement_keeps_its_state_without_a_fault() {
    let mut cluster = start_cluster(4, 2, Default::default());
    cluster.set_announcers(0..1);
    for index in 0..150 {
        cluster.announce_text(0, &index.to_string());
        cluster.run_rounds(1);
        assert_eq!(cluster.clients[0].1.lock().resend_count, 0, "W507: a saved announcement is resending");
    }
}

/// The notice of the lifetime waits for the announcement, so the writer does not know it.
#[test]
fn text_that_an_announcer_reads_during_its_announcement_gets_its_new_lifetime() {
    let mut cluster = start_cluster(4, 2, Default::default());
    cluster.set_announcers(0..1);
    cluster.announce_text(0, &qpost_fixtures::create_random_text(0, 60_000));
    cluster.call_client(0, |client| async move { client.set_lifetime_seconds(ClientId(1), Some(3600)).await }).unwrap();
    cluster.run_rounds(3);
    cluster.send_text(1, 0);
    cluster.wait_until(8, "the text", |cluster| !cluster.clients[0].1.lock().read_texts.is_empty());
    let messages = cluster.call_client(0, |client| async move { client.list_messages(ClientId(1), u64::MAX, 1).await });
    assert_eq!(messages.unwrap()[0].timer.and_then(|timer| timer.lifetime_seconds), Some(3600), "S733");
}

#[test]
fn revocation_removes_a_member_and_holds_texts_until_the_owner_has_changed_the_key() {
    let mut cluster = start_group(5, 4, 4, Default::default());
    cluster.stop_client(OWNER);
    let order = cluster.network.organizer.revoke_client(ClientId(3)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_for_group(1, 10, |card| card.summary.obstacle == Some(Obstacle::RevokedMember));
    cluster.write_text(1, "1a");
    cluster.run_rounds(10);
    cluster.assert_texts(2, 0, &[]);
    cluster.start_client(OWNER);
    cluster.assert_texts(2, 25, &["1a"]);
    assert_eq!(cluster.find_group(2).unwrap().members.len(), 3);

    let order = cluster.network.organizer.revoke_client(ClientId(0)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_for_group(1, 10, |card| card.summary.obstacle == Some(Obstacle::OwnerUnreachable));
}

#[test]
fn texts_and_announcements_continue_after_a_restart_with_half_of_the_servers() {
    let mut cluster = start_group(6, 3, 3, Default::default());
    cluster.set_announcers(0..1);
    cluster.stop_client(2);
    cluster.announce_text(OWNER, "0a");
    cluster.write_text(1, "1a");
    cluster.wait_until_delivered(1);
    cluster.write_text(1, "1b");
    cluster.run_rounds(1);
    cluster.crash_servers(0..5);
    cluster.write_text(1, "1c");
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.start_client(2);
    cluster.announce_text(OWNER, "0b");
    cluster.assert_texts(2, 40, &["0a", "0b", "1a", "1b", "1c"]);
}

#[test]
fn texts_and_a_removal_in_rows_that_a_restart_has_lost_are_sent_again() {
    let mut cluster = start_group(7, 4, 4, Default::default());
    cluster.write_text(1, "1a");
    cluster.assert_texts(3, 15, &["1a"]);
    cluster.stop_client(2);
    let first_lost_row = cluster.get_status(9).retained_row_count;
    cluster.change_members(OWNER, 0..0, 3..4);
    cluster.wait_for_group(OWNER, 20, |card| card.summary.pending_client_count == 0);
    cluster.write_text(1, "1b");
    cluster.wait_until_delivered(1);
    let lost_rows = first_lost_row..cluster.get_status(9).retained_row_count;
    cluster.run_rounds(3);
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let mut survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    survey.holdings.values_mut().for_each(|holdings| holdings.missing_rows.insert(0, lost_rows.clone()));
    let options = RestartOptions { min_threshold: Some(1), ..Default::default() };
    let (order, _) = cluster.network.organizer.restart_network(&survey, &options).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.start_client(2);
    cluster.write_text(1, "1c");
    cluster.assert_texts(2, 60, &["1a", "1b", "1c"]);
    cluster.assert_texts(OWNER, 10, &["1a", "1b", "1c"]);
    cluster.assert_texts(3, 0, &["1a"]);
    assert!(cluster.find_group(2).unwrap().summary.loss_unix_millis.is_some());
}

#[test]
fn restored_member_learns_of_a_later_removal_before_it_writes() {
    let mut cluster = start_group(8, 4, 4, Default::default());
    let backup = cluster.create_backup(1);
    cluster.write_text(1, "1a");
    cluster.assert_texts(3, 15, &["1a"]);
    cluster.change_members(OWNER, 0..0, 3..4);
    cluster.write_text(OWNER, "0a");
    cluster.assert_texts(1, 20, &["0a"]);
    let restored = cluster.restore_client(1, &backup);
    cluster.write_text(restored, "1b");
    cluster.assert_texts(2, 50, &["0a", "1a", "1b"]);
    cluster.wait_until(20, "the catch-up", |cluster| cluster.list_group_texts(restored).contains(&"0a".into()));
    cluster.assert_texts(3, 0, &["1a"]);
}

#[test]
fn restored_owner_does_not_undo_a_later_removal() {
    let mut cluster = start_group(9, 4, 4, Default::default());
    let backup = cluster.create_backup(OWNER);
    cluster.change_members(OWNER, 0..0, 3..4);
    cluster.write_text(OWNER, "0a");
    cluster.assert_texts(1, 20, &["0a"]);
    cluster.wait_for_group(OWNER, 20, |card| card.summary.pending_client_count == 0);
    let restored = cluster.restore_client(OWNER, &backup);
    cluster.write_text(restored, "0b");
    cluster.assert_texts(1, 50, &["0a", "0b"]);
    assert_eq!(cluster.find_group(restored).unwrap().members.len(), 3);
    cluster.assert_texts(3, 0, &[]);
}

#[test]
fn keys_are_renewed_and_a_member_that_was_absent_for_the_retention_is_told_of_its_loss() {
    let changes = ParameterChanges { retention_rounds: Some(40), ..Default::default() };
    let mut cluster = start_group(10, 3, 3, changes);
    cluster.write_text(1, "1a");
    cluster.assert_texts(2, 15, &["1a"]);
    cluster.stop_client(2);
    cluster.write_text(1, "1b");
    cluster.assert_texts(OWNER, 15, &["1a", "1b"]);
    cluster.run_rounds(100);
    cluster.start_client(2);
    cluster.write_text(1, "1c");
    cluster.assert_texts(2, 50, &["1a", "!1c"]);
    assert!(cluster.find_group(2).unwrap().summary.loss_unix_millis.is_some());
    cluster.assert_texts(OWNER, 0, &["1a", "1b", "1c"]);
    assert_eq!(cluster.find_group(OWNER).unwrap().summary.loss_unix_millis, None);
}

#[test]
fn client_that_has_declined_joins_after_its_removal_and_a_new_invitation() {
    let mut cluster = start_group(11, 2, 1, Default::default());
    cluster.change_members(OWNER, 1..2, 0..0);
    cluster.wait_for_group(1, 15, |card| card.summary.membership == Membership::Invited);
    let id = cluster.find_group(1).unwrap().summary.id;
    cluster.call_client(1, |client| async move { client.leave_group(id).await }).unwrap();
    cluster.change_members(OWNER, 0..0, 1..2);
    cluster.change_members(OWNER, 1..2, 0..0);
    cluster.accept_invitation(1);
}

#[test]
#[ignore = "it simulates 100 rounds"]
fn client_reads_an_announcement_from_long_before_its_first_reply() {
    let mut cluster = start_cluster(12, 2, ParameterChanges { client_capacity: Some(3), ..Default::default() });
    cluster.set_announcers(0..1);
    cluster.announce_text(0, "0a");
    cluster.run_rounds(85);
    let host = cluster.simulation.add_host("client2");
    cluster.network.add_client(&cluster.simulation.get_environment(host)).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(1);
    cluster.assert_texts(2, 30, &["0a"]);
}

/// All three texts are in one page of the sender table, which a member reads as a whole.
#[test]
fn texts_beside_lost_lines_are_read_and_one_in_them_after_its_holders_return() {
    let mut cluster = start_group(1, 5, 5, Default::default());
    cluster.stop_client(4);
    let [_, lost_rows, _] = [1, 2, 3].map(|writer| {
        let first_row = cluster.get_status(0).retained_row_count;
        cluster.write_text(writer, &format!("{writer}a"));
        cluster.run_rounds(4);
        first_row..cluster.get_status(0).retained_row_count
    });
    cluster.assert_texts(OWNER, 10, &["1a", "2a", "3a"]);
    crate::row_availability::destroy_rows(&mut cluster, 0..7, &Vec::from_iter(lost_rows));
    cluster.start_client(4);
    cluster.run_rounds(30);
    cluster.assert_texts(4, 0, &["1a", "3a"]);
    (7..10).for_each(|server| cluster.restart_server(server));
    cluster.assert_texts(4, 30, &["1a", "2a", "3a"]);
}
