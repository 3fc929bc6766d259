//! Groups of whole clients. Client 0 is the owner, unless a test names another.

use qpost_protocol::announcers::{AnnouncerTerm, Announcers};
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::revocation::Target;
use qpost_protocol::table::Entry;

use super::mailboxes::{add_mailboxes_with_ids, create_mailboxes};
use super::restarts::restart_network;
use super::servers::{sign_online_revocation, sign_reinstatement};
use super::*;
use crate::testing::{get_network, get_organizer_key};
use crate::{GroupSummary, MemberChanges, Membership, Passphrase, ReadingProgress, restore_backup};

fn format_names(ids: &[usize]) -> Vec<String> {
    ids.iter().map(|id| format!("client{id}")).collect()
}

/// Returns `client_count` clients, of which `members` have joined the group of client 0.
fn start_group(client_count: usize, members: &[usize]) -> Network {
    let mut network = Network::new(client_count);
    network.create_group(0, members);
    network
}

impl Network {
    fn create_group(&mut self, owner: usize, members: &[usize]) {
        let changes = MemberChanges { add: format_names(members), ..Default::default() };
        self.call_client(owner, async |client| client.create_group("desk", changes).await).unwrap();
        self.run_rounds(10.0);
        members.iter().for_each(|&index| self.accept_group(index));
        self.run_rounds(2.0);
    }

    fn get_group(&self, index: usize) -> GroupSummary {
        self.call_client(index, Client::list_groups).unwrap().pop().unwrap()
    }

    fn accept_group(&self, index: usize) {
        let id = self.get_group(index).id;
        self.call_client(index, async |client| client.accept_group(id).await).unwrap();
    }

    fn leave_group(&self, index: usize) {
        let id = self.get_group(index).id;
        self.call_client(index, async |client| client.leave_group(id).await).unwrap();
    }

    fn change_members(&self, owner: usize, add: &[usize], remove: &[usize]) {
        let changes = MemberChanges { add: format_names(add), remove: format_names(remove), ..Default::default() };
        let id = self.get_group(owner).id;
        self.call_client(owner, async |client| client.change_members(id, changes).await).unwrap();
    }

    fn queue_group_text(&self, index: usize, text: &str) -> u64 {
        let id = self.get_group(index).id;
        self.call_client(index, async |client| client.queue_messages_by_id(vec![id], text).await).unwrap()[0]
    }

    fn list_held_flags(&self, index: usize) -> Vec<bool> {
        self.call_client(index, Client::list_outbox).unwrap().iter().map(|message| message.delivery.is_held).collect()
    }

    fn has_loss_notice(&self, index: usize) -> bool {
        self.get_group(index).loss_unix_millis.is_some()
    }
}

#[test]
fn block_removes_a_member_at_once_and_its_rejected_text_is_held() {
    let mut network = start_group(3, &[1, 2]);
    network.call_client(0, async |client| client.set_blocked(ClientId(1), true).await).unwrap();
    assert!(network.get_group(0).is_removal_pending && network.get_status(0).undelivered_message_count > 0, "S400");
    network.queue_group_text(0, "after the block");
    network.run_rounds(1.0);
    network.queue_group_text(1, "rejected");
    network.run_rounds(16.0);
    assert_eq!([1, 2].map(|index| network.list_texts(index)), [vec![], vec!["after the block"]]);
    assert_eq!((network.get_group(1).membership, network.list_held_flags(1)), (Membership::Removed, vec![true]));
}

#[test]
fn text_from_before_a_departure_leaves_only_at_its_release_and_blocks_no_later_one() {
    let mut network = start_group(3, &[1]);
    let id = network.queue_group_text(1, "old");
    network.leave_group(1);
    assert!(network.get_status(1).undelivered_message_count > 0, "W417: the owner is not told yet");
    network.change_members(0, &[1, 2], &[]);
    network.run_rounds(20.0);
    [1, 2].into_iter().for_each(|index| network.accept_group(index));
    network.run_rounds(20.0);
    network.queue_group_text(1, "new");
    network.run_rounds(12.0);
    assert_eq!([0, 2].map(|index| network.list_texts(index)), [["new"]; 2], "S401");
    assert_eq!(network.list_held_flags(1), [true, false]);
    network.call_client(1, async |client| client.release_message(id).await).unwrap();
    network.run_rounds(12.0);
    assert_eq!([0, 2].map(|index| network.list_texts(index)), [["new", "old"]; 2]);
}

#[test]
fn new_member_reads_no_queued_text_and_is_told_only_of_one_that_follows_its_addition() {
    for is_text_later in [false, true] {
        let mut network = start_group(3, &[1]);
        [0, 1].into_iter().for_each(|index| _ = network.queue_group_text(index, "earlier"));
        network.run_rounds(0.01);
        network.change_members(0, &[2], &[]);
        network.run_rounds(0.01);
        if is_text_later {
            network.queue_group_text(1, "later");
        }
        network.run_rounds(12.0);
        network.accept_group(2);
        network.queue_group_text(1, "last");
        network.run_rounds(14.0);
        assert_eq!([network.list_texts(1), network.list_texts(2)], [["earlier"], ["last"]], "S402");
        assert_eq!(network.has_loss_notice(2), is_text_later, "W305");
    }
}

#[test]
fn closing_follows_the_queued_texts_of_the_owner() {
    let mut network = start_group(2, &[1]);
    network.queue_group_text(0, "farewell");
    network.leave_group(0);
    network.run_rounds(16.0);
    assert_eq!(network.list_texts(1), ["farewell"], "W417");
    assert_eq!((network.list_states(0), network.list_held_flags(0)), (vec![MessageState::Delivered], vec![false]));
    assert_eq!(
        (network.get_group(1).membership, network.get_status(0).undelivered_message_count),
        (Membership::Removed, 0)
    );
}

/// Returns a group whose stopped owner has not seen three delivered texts of member 1, and a backup of that owner from before them.
fn deliver_texts_to_stopped_owner() -> (Network, Vec<u8>) {
    let mut network = start_group(3, &[1, 2]);
    let backup = network.call_client(0, Client::create_backup).unwrap();
    network.simulation.crash_host(network.clients[0].host);
    for text in ["first", "second", "third"] {
        network.queue_group_text(1, text);
        network.run_rounds(4.0);
    }
    assert_eq!(network.list_states(1), [MessageState::Delivered; 3]);
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(0.01);
    (network, backup.to_vec())
}

#[test]
fn reading_is_complete_only_after_the_group_texts_from_before_a_return_or_an_acceptance() {
    for event in ["return", "return after a new key", "acceptance"] {
        let mut network = Network::new(3);
        let changes = MemberChanges { add: format_names(&[1]), ..Default::default() };
        network.call_client(0, async |client| client.create_group("desk", changes).await).unwrap();
        network.run_rounds(10.0);
        if event != "acceptance" {
            network.accept_group(1);
            network.run_rounds(6.0);
            network.simulation.crash_host(network.clients[1].host);
        }
        if event == "return after a new key" {
            network.change_members(0, &[2], &[]);
        }
        network.queue_group_text(0, "waiting text");
        network.run_rounds(8.0);
        assert_eq!(network.list_states(0), [MessageState::Delivered], "event is {event}");
        match event {
            "acceptance" => network.accept_group(1),
            _ => network.simulation.restart_host(network.clients[1].host),
        }
        let is_complete = (0..200).any(|_| {
            network.run_rounds(0.1);
            network.get_status(1).reading == ReadingProgress::Complete
        });
        assert_eq!((is_complete, network.list_texts(1)), (true, vec!["waiting text".into()]), "event is {event}");
    }
}

#[test]
fn owner_reads_the_delivered_texts_after_its_closing_and_then_erases_the_keys() {
    for is_member_removed_first in [false, true] {
        let (mut network, _) = deliver_texts_to_stopped_owner();
        if is_member_removed_first {
            network.change_members(0, &[], &[1, 2]);
            network.run_rounds(2.0);
        }
        network.leave_group(0);
        assert!(network.get_group(0).is_catching_up);
        network.run_rounds(40.0);
        assert_eq!(network.list_texts(0), ["first", "second", "third"]);
        let GroupSummary { id, membership, is_catching_up, loss_unix_millis, .. } = network.get_group(0);
        assert_eq!((membership, is_catching_up, loss_unix_millis), (Membership::Left, false, None));
        let list_key_numbers =
            async |client: &Client| client.store.read(|records| Ok(records.get_group(id)?.list_key_numbers()));
        assert_eq!(network.call_client(0, list_key_numbers).unwrap(), [0; 0]);
    }
}

#[test]
fn unread_texts_of_a_blocked_writer_do_not_delay_the_end_of_a_closing() {
    let (mut network, _) = deliver_texts_to_stopped_owner();
    let id = network.get_group(0).id;
    network.call_client(0, async |client| client.set_blocked(ClientId(1), true).await).unwrap();
    network.leave_group(0);
    network.run_rounds(40.0);
    let list_key_numbers =
        async |client: &Client| client.store.read(|records| Ok(records.get_group(id)?.list_key_numbers()));
    assert_eq!(network.call_client(0, list_key_numbers).unwrap(), [0; 0]);
    assert_eq!(network.get_status(0).reading, ReadingProgress::Complete);
}

#[test]
#[should_panic(expected = "W1030")]
fn member_is_told_if_the_text_of_a_blocked_writer_has_expired() {
    let mut network = Network::with_parameters(3, Parameters { retention_rounds: 40, ..create_parameters() });
    network.create_group(0, &[1, 2]);
    network.call_client(2, async |client| client.set_blocked(ClientId(1), true).await).unwrap();
    network.queue_group_text(1, "unread");
    network.run_rounds(20.0);
    assert_eq!(network.list_texts(0), ["unread"]);
    let row_count = network.servers.lock().rows.len() as u64;
    network.run_rounds(40.0);
    network.servers.lock().first_retained_row = row_count;
    network.run_rounds(4.0);
    network.call_client(2, async |client| client.set_blocked(ClientId(1), false).await).unwrap();
    network.run_rounds(16.0);
    assert!(network.list_texts(2) == ["unread"] || network.has_loss_notice(2), "W1030");
}

#[test]
fn restored_owner_reads_the_delivered_texts_of_a_group_that_its_original_has_closed() {
    let (mut network, backup) = deliver_texts_to_stopped_owner();
    network.leave_group(0);
    network.run_rounds(16.0);
    assert_eq!(network.get_group(1).membership, Membership::Removed);
    network.simulation.crash_host(network.clients[0].host);
    network.start_client(|environment| restore_backup(environment, &backup, Passphrase::refuse_request).unwrap());
    network.run_rounds(40.0);
    assert_eq!(network.list_texts(3), ["first", "second", "third"]);
    assert_eq!((network.get_group(3).membership, network.has_loss_notice(3)), (Membership::Left, false));
}

#[test]
fn owner_is_told_if_a_text_expires_unread_after_its_closing() {
    let mut network = Network::with_parameters(2, Parameters { retention_rounds: 40, ..create_parameters() });
    network.create_group(0, &[1]);
    network.simulation.crash_host(network.clients[0].host);
    network.queue_group_text(1, "unread");
    network.run_rounds(4.0);
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(0.01);
    network.leave_group(0);
    network.simulation.crash_host(network.clients[0].host);
    network.run_rounds(60.0);
    let row_count = network.servers.lock().rows.len() as u64;
    network.servers.lock().first_retained_row = row_count;
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(16.0);
    assert!(network.list_texts(0).is_empty() && network.has_loss_notice(0));
}

#[test]
fn member_reads_the_delivered_texts_after_its_removal_or_the_closing() {
    for is_closed in [false, true] {
        let mut network = start_group(3, &[1, 2]);
        network.simulation.crash_host(network.clients[2].host);
        network.queue_group_text(1, "text");
        network.run_rounds(6.0);
        if is_closed {
            network.leave_group(0)
        } else {
            network.change_members(0, &[], &[2])
        }
        network.run_rounds(12.0);
        network.simulation.restart_host(network.clients[2].host);
        network.run_rounds(30.0);
        assert_eq!(
            (network.get_group(2).membership, network.list_texts(2)),
            (Membership::Removed, vec!["text".into()])
        );
    }
}

#[test]
fn restored_owner_with_two_mailboxes_applies_a_removal_and_reports_it_as_pending() {
    let mut network = Network::new(1);
    network.start_client(|environment| create_mailboxes(environment, 2));
    network.run_rounds(4.0);
    network.create_group(1, &[0]);
    let backup = network.call_client(1, Client::create_backup).unwrap();
    network.simulation.crash_host(network.clients[1].host);
    network.start_client(|environment| restore_backup(environment, &backup, Passphrase::refuse_request).unwrap());
    network.run_rounds(0.1);
    network.change_members(2, &[], &[0]);
    assert!(network.get_status(2).undelivered_message_count > 0, "S403: the removal is not counted");
    network.run_rounds(20.0);
    assert_eq!(network.get_group(0).membership, Membership::Removed, "S403");
}

#[test]
fn restart_gives_the_notice_of_loss() {
    let mut network = start_group(2, &[1]);
    assert!(!network.has_loss_notice(1));
    restart_network(&mut network.servers.lock());
    network.run_rounds(6.0);
    assert!(network.has_loss_notice(1), "L408");
}

#[test]
fn partial_directory_removes_no_member() {
    let mut network = super::partial_directory::start_download();
    network.run_rounds(3.0);
    let changes = MemberChanges { add: format_names(&[0, 3]), ..Default::default() };
    network.call_client(4, async |client| client.create_group("desk", changes).await).unwrap();
    // Servers can call a client retired until the directory is complete.
    network.servers.lock().revoked.insert(ClientId(3));
    network.run_rounds(6.0);
    assert!(network.get_status(4).directory_length < 1500);
    assert_eq!(network.get_group(4).member_count, 3, "W422");
    network.servers.lock().revoked = [ClientId(1)].into_iter().collect();
    network.run_rounds(22.0);
    assert_eq!([0, 3].map(|index| network.get_group(index).member_count), [3; 2]);
}

#[test]
fn replacement_of_a_writer_at_the_limit_applies_both_roles() {
    let round_duration = create_parameters().get_round_duration();
    let mut network = Network::with_parameters(1, Parameters::derive_defaults(10, 100, round_duration, 0));
    network.servers.lock().directory.extend_from_slice(&create_clients(52).1[1..]);
    network.run_rounds(4.0);
    let changes = MemberChanges { add: format_names(&Vec::from_iter(1..=50)), ..Default::default() };
    let id = network.call_client(0, async |client| client.create_group("desk", changes).await).unwrap().summary.id;
    let changes = MemberChanges { add: format_names(&[51]), add_read_only: format_names(&[1]), remove: Vec::new() };
    let card = network.call_client(0, async |client| client.change_members(id, changes).await).unwrap();
    let readers = card.members.into_iter().filter(|member| !member.is_writer);
    assert_eq!(Vec::from_iter(readers.map(|member| member.name)), ["client1"], "W518");
}

#[test]
fn newcomer_is_told_of_the_text_of_an_absent_writer_that_leaves_after_its_delivery() {
    let mut network = start_group(3, &[1]);
    network.simulation.crash_host(network.clients[1].host);
    network.change_members(0, &[2], &[]);
    network.run_rounds(10.0);
    network.accept_group(2);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(0.01);
    network.queue_group_text(1, "last report");
    for _ in 0..20 {
        if network.list_states(1) != [MessageState::Delivered] {
            network.run_rounds(1.0);
        }
    }
    assert_eq!(network.list_states(1), [MessageState::Delivered]);
    network.leave_group(1);
    network.run_rounds(12.0);
    assert!(network.list_texts(0) == ["last report"] && network.has_loss_notice(2), "W305");
}

#[test]
fn writer_that_was_absent_from_its_revocation_to_its_reinstatement_uses_no_key_of_a_removed_member() {
    let mut network = start_group(3, &[1, 2]);
    network.simulation.crash_host(network.clients[1].host);
    network.servers.lock().client_orders.push(sign_online_revocation(ClientId(1)));
    network.run_rounds(4.0);
    network.change_members(0, &[], &[2]);
    network.run_rounds(8.0);
    assert!(!network.get_group(0).is_removal_pending);
    network.simulation.crash_host(network.clients[0].host);
    network.servers.lock().client_orders.push(sign_reinstatement(ClientId(1)));
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(0.01);
    network.queue_group_text(1, "secret");
    network.run_rounds(12.0);
    assert_eq!(network.list_states(1), [MessageState::Queued], "S530: the removed member has the key of the text");
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(16.0);
    assert_eq!((network.get_group(1).membership, network.list_held_flags(1)), (Membership::Removed, vec![true]));
}

/// The own snapshot of the removal has expired at the restore.
#[test]
fn confirmation_of_a_restored_owner_lets_no_removed_member_read() {
    let parameters = Parameters { retention_rounds: 40, ..create_parameters() };
    let mut network = Network::with_parameters(3, parameters);
    network.create_group(0, &[1, 2]);
    let backup = network.call_client(0, Client::create_backup).unwrap();
    network.change_members(0, &[], &[2]);
    network.run_rounds(8.0);
    [0, 2].into_iter().for_each(|index| network.simulation.crash_host(network.clients[index].host));
    network.run_rounds(60.0);
    let row_count = network.servers.lock().rows.len() as u64;
    network.servers.lock().first_retained_row = row_count;
    network.start_client(|environment| restore_backup(environment, &backup, Passphrase::refuse_request).unwrap());
    network.run_rounds(8.0);
    let GroupSummary { id, obstacle, member_count, .. } = network.get_group(3);
    assert_eq!((obstacle, member_count), (Some(crate::Obstacle::UnconfirmedMembers), 3));
    network.call_client(3, async |client| client.confirm_members(id).await).unwrap();
    network.run_rounds(4.0);
    [3, 1].into_iter().for_each(|index| _ = network.queue_group_text(index, "secret"));
    network.run_rounds(24.0);
    network.simulation.restart_host(network.clients[2].host);
    network.run_rounds(12.0);
    assert_eq!([3, 1, 2].map(|index| network.list_texts(index).len()), [1, 1, 0], "L531");
    assert_eq!(network.get_group(3).member_count, 2);
}

/// Returns a group with a lifetime of 12 rounds, whose writer 1 has queued a text before it can know of its removal.
fn queue_rejected_text_with_lifetime() -> Network {
    let mut network = start_group(3, &[1, 2]);
    let (id, lifetime_seconds) =
        (network.get_group(0).id, 12 * create_parameters().get_round_duration().as_secs() as u32);
    network.call_client(0, async |client| client.set_lifetime_seconds(id, Some(lifetime_seconds)).await).unwrap();
    network.run_rounds(12.0);
    network.change_members(0, &[], &[1]);
    network.run_rounds(1.0);
    network.queue_group_text(1, "rejected");
    network
}

#[test]
fn timer_of_a_delivered_text_stops_once_that_is_held() {
    let mut network = queue_rejected_text_with_lifetime();
    let id = network.get_group(1).id;
    let mut states = Vec::from_iter((0..100).map(|_| {
        network.run_rounds(0.1);
        let messages = network.call_client(1, async |client| client.list_messages(id, u64::MAX, 1).await).unwrap();
        (network.list_held_flags(1), messages[0].timer.unwrap().expiry_unix_millis.is_some())
    }));
    states.dedup();
    assert_eq!(states, [(vec![false], false), (vec![false], true), (vec![true], false)], "L600");
}

#[test]
fn member_that_is_added_again_reports_no_text_of_the_interval_as_missing() {
    let mut network = start_group(2, &[1]);
    let steps: [(&[usize], &[usize], _); 3] = [(&[], &[], "before"), (&[], &[1], "interval"), (&[1], &[], "after")];
    for (add, remove, text) in steps {
        network.change_members(0, add, remove);
        network.queue_group_text(0, text);
        network.run_rounds(10.0);
    }
    let inbox = network.call_client(1, async |client| client.list_inbox(0).await).unwrap();
    let texts = Vec::from_iter(inbox.iter().map(|message| (message.text.as_str(), message.missing_count)));
    assert_eq!(texts, [("before", 0), ("after", 0)], "W602");
}

#[test]
fn text_that_was_committed_before_the_removal_of_its_absent_writer_stays_delivered() {
    let mut network = start_group(3, &[1, 2]);
    network.queue_group_text(1, "text");
    while network.list_states(1) == [MessageState::Queued] {
        network.run_rounds(0.01);
    }
    assert_eq!(network.list_states(1), [MessageState::Saved]);
    network.simulation.crash_host(network.clients[1].host);
    network.run_rounds(8.0);
    network.change_members(0, &[], &[1]);
    network.run_rounds(8.0);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(30.0);
    assert_eq!(
        ([0, 2].map(|index| network.list_texts(index).len()), network.get_group(1).membership),
        ([1; 2], Membership::Removed)
    );
    assert_eq!(
        (network.list_states(1), network.list_held_flags(1)),
        (vec![MessageState::Delivered], vec![false]),
        "W534"
    );
}

#[test]
fn newcomer_is_told_of_the_text_of_a_writer_that_never_learns_of_the_addition() {
    let mut network = start_group(3, &[1]);
    network.change_members(0, &[2], &[]);
    network.run_rounds(0.01);
    network.queue_group_text(1, "text");
    network.run_rounds(1.9);
    network.simulation.crash_host(network.clients[1].host);
    network.run_rounds(14.0);
    assert!(network.list_texts(0) == ["text"] && network.has_loss_notice(2), "L603");
}

#[test]
fn text_that_the_original_and_its_restored_client_release_is_shown_once() {
    let mut network = start_group(2, &[1]);
    let outbox_id = network.queue_group_text(1, "text");
    network.leave_group(1);
    network.change_members(0, &[1], &[]);
    network.run_rounds(20.0);
    network.accept_group(1);
    network.run_rounds(20.0);
    let backup = network.call_client(1, Client::create_backup).unwrap();
    network.call_client(1, async |client| client.release_message(outbox_id).await).unwrap();
    network.run_rounds(12.0);
    network.simulation.crash_host(network.clients[1].host);
    network.start_client(|environment| restore_backup(environment, &backup, Passphrase::refuse_request).unwrap());
    network.run_rounds(8.0);
    network.call_client(2, async |client| client.release_message(outbox_id).await).unwrap();
    network.run_rounds(20.0);
    assert_eq!(network.list_states(2), [MessageState::Delivered]);
    assert_eq!(network.list_texts(0), ["text"], "W604");
}

#[test]
fn reinstated_client_uses_no_key_of_an_invitation_from_before_its_revocation() {
    let mut network = Network::new(3);
    network.run_rounds(2.0);
    network.simulation.crash_host(network.clients[1].host);
    let changes = MemberChanges { add: format_names(&[1, 2]), ..Default::default() };
    network.call_client(0, async |client| client.create_group("desk", changes).await).unwrap();
    network.run_rounds(10.0);
    network.servers.lock().client_orders.push(sign_online_revocation(ClientId(1)));
    network.run_rounds(4.0);
    network.change_members(0, &[], &[2]);
    network.run_rounds(8.0);
    network.simulation.crash_host(network.clients[0].host);
    network.servers.lock().client_orders.push(sign_reinstatement(ClientId(1)));
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(10.0);
    network.accept_group(1);
    network.queue_group_text(1, "secret");
    network.run_rounds(12.0);
    assert_eq!(network.list_states(1), [MessageState::Queued], "S530: the removed member has the key of the text");
}

impl Network {
    /// Stops client 1 once its text is delivered, and starts it after the end of that text's lifetime.
    fn expire_delivered_text(&mut self, while_stopped: impl FnOnce(&mut Self)) {
        for _ in 0..100 {
            if self.list_states(1) != [MessageState::Delivered] {
                self.run_rounds(0.1);
            }
        }
        assert_eq!(self.list_states(1), [MessageState::Delivered]);
        self.simulation.crash_host(self.clients[1].host);
        while_stopped(self);
        self.run_rounds(14.0);
        self.simulation.restart_host(self.clients[1].host);
        self.run_rounds(0.01);
        self.call_client(1, Client::erase_expired_messages).unwrap();
        assert_eq!(self.list_states(1), []);
    }

    /// Returns the number of the sealed messages and of the groups' chunks that client `index` stores.
    fn count_copies(&self, index: usize) -> usize {
        const CIPHERTEXTS: crate::store::Table<([u8; 32], Vec<u8>)> = crate::store::Table::with_version(153, 1);
        let count_copies = async |client: &Client| {
            client.store.read(|records| {
                let sets = records.list_stream_chunk_sets((records.list_group_ids()?[0], ClientId(index as u32)))?;
                Ok(records.list_values(CIPHERTEXTS, crate::store::ALL_KEYS, 9)?.len() + sets.len())
            })
        };
        self.call_client(index, count_copies).unwrap()
    }
}

#[test]
fn rejected_text_is_held_although_its_lifetime_ends_before_its_writer_reads_its_removal() {
    let mut network = queue_rejected_text_with_lifetime();
    network.expire_delivered_text(|_| ());
    assert_eq!(network.count_copies(1), 0, "S830: the device keeps a text that has disappeared");
    network.run_rounds(12.0);
    assert_eq!(network.get_group(1).membership, Membership::Removed);
    assert_eq!(network.list_held_flags(1), [true], "L607: nobody has the text");
    assert!(network.count_copies(1) == 0 && !network.has_loss_notice(1));
    network.change_members(0, &[1], &[]);
    network.run_rounds(14.0);
    network.call_client(1, Client::erase_expired_messages).unwrap();
    network.call_client(1, async |client| client.release_message(0).await).unwrap();
    network.run_rounds(12.0);
    let inbox = network.call_client(2, async |client| client.list_inbox(0).await).unwrap();
    let message = inbox.last().unwrap();
    assert_eq!((message.text.as_str(), message.missing_count), ("rejected", 0));
    assert!(message.timer.unwrap().lifetime_seconds.is_some());
}

#[test]
fn rejected_text_that_has_disappeared_does_not_return_after_the_deletion_of_its_conversation() {
    let mut network = queue_rejected_text_with_lifetime();
    network.expire_delivered_text(|_| ());
    let id = network.get_group(1).id;
    network.call_client(1, async |client| client.delete_conversation(id, u64::MAX).await).unwrap();
    network.run_rounds(12.0);
    assert_eq!((network.get_group(1).membership, network.list_states(1)), (Membership::Removed, vec![]));
}

/// The second writer gets its confirmation only after its removal, so it has to search for its cell.
#[test]
fn accepted_text_that_has_disappeared_does_not_return_at_the_removal_of_its_writer() {
    for is_confirmed_late in [false, true] {
        let mut network = start_group(3, &[1, 2]);
        let id = network.get_group(0).id;
        network.call_client(0, async |client| client.set_lifetime_seconds(id, Some(10)).await).unwrap();
        network.run_rounds(12.0);
        network.queue_group_text(1, "accepted");
        let remove_writer = |network: &mut Network| {
            network.run_rounds(8.0);
            network.change_members(0, &[], &[1]);
        };
        if is_confirmed_late {
            while network.list_states(1) == [MessageState::Queued] {
                network.run_rounds(0.01);
            }
            network.simulation.crash_host(network.clients[1].host);
            remove_writer(&mut network);
            network.run_rounds(8.0);
            network.simulation.restart_host(network.clients[1].host);
            network.run_rounds(0.01);
            network.expire_delivered_text(|_| ());
        } else {
            network.expire_delivered_text(remove_writer);
        }
        network.run_rounds(30.0);
        assert_eq!(network.list_texts(2).last().unwrap(), "accepted");
        assert_eq!((network.get_group(1).membership, network.list_states(1)), (Membership::Removed, vec![]));
        assert!(network.count_copies(1) == 0 && !network.has_loss_notice(1));
    }
}

impl Network {
    /// Returns the number of the entries of `writer` in the sender table that the keys of client `index` open.
    fn count_entries(&self, index: usize, writer: usize) -> usize {
        let read_groups = async |client: &Client| client.store.read(|records| records.list_groups());
        let (group, servers) = (self.call_client(index, read_groups).unwrap().remove(0).1, self.servers.lock());
        let fields = servers.rows.iter().filter_map(|row| row[COLUMN_COUNT].as_chunks().0.get(writer));
        let entries = Vec::from_iter(fields.map(|&[tag, masked_position]| Entry { tag, masked_position }));
        group.open_entries(ClientId(writer as u32), &entries, 0..=1000).len()
    }

    /// Makes client `index` the only announcer.
    fn add_announcer_term(&mut self, index: usize) {
        let mut servers = self.servers.lock();
        let (mut terms, row_count) = (servers.epochs.last().unwrap().announcers.to_vec(), servers.rows.len() as u64);
        let clients = vec![Target { id: ClientId(index as u32), name: format!("client{index}") }];
        let announcers = Announcers { version: terms.len() as u64 + 1, clients };
        let announcers = get_organizer_key().sign_value(get_network(), announcers);
        terms.push(AnnouncerTerm { announcers, first_row: row_count, first_line: row_count });
        servers.start_epoch();
        servers.epochs.last_mut().unwrap().announcers = terms.into();
        drop(servers);
        self.run_rounds(6.0);
    }

    #[track_caller]
    fn wait_until(&mut self, max_round_count: u64, predicate: impl Fn(&Self) -> bool) {
        let is_met = (0..max_round_count).any(|_| {
            self.run_rounds(1.0);
            predicate(self)
        });
        assert!(is_met, "the predicate is false after {max_round_count} rounds");
    }

    /// Runs `round_count` rounds, in which the servers keep the newest `retained_row_count` rows.
    fn run_rounds_with_expiry(&mut self, round_count: u64, retained_row_count: u64) {
        for _ in 0..round_count {
            self.run_rounds(1.0);
            let mut servers = self.servers.lock();
            servers.first_retained_row = (servers.rows.len() as u64).saturating_sub(retained_row_count);
        }
    }

    /// Replaces the owner with one from `backup` after all rows have expired, and confirms the members. Returns its index and the group.
    fn confirm_expired_backup(&mut self, backup: &[u8]) -> (usize, ClientId) {
        self.simulation.crash_host(self.clients[0].host);
        self.run_rounds_with_expiry(60, 40);
        self.start_client(|environment| restore_backup(environment, backup, Passphrase::refuse_request).unwrap());
        let index = self.clients.len() - 1;
        self.wait_until(60, |network| network.get_group(index).obstacle == Some(crate::Obstacle::UnconfirmedMembers));
        let id = self.get_group(index).id;
        self.call_client(index, async |client| client.confirm_members(id).await).unwrap();
        (index, id)
    }
}

/// Member 1 is absent from before the last change until after the confirmation, and replies first. No member writes.
#[test]
fn restored_owner_recovers_the_lifetime_from_its_members() {
    for last_seconds in [Some(7200), None] {
        let mut network = Network::with_parameters(4, Parameters { retention_rounds: 40, ..create_parameters() });
        network.create_group(0, &[1, 2]);
        let (id, backup) = (network.get_group(0).id, network.call_client(0, Client::create_backup).unwrap());
        for (index, seconds) in [(1, Some(3600)), (2, last_seconds)] {
            network.call_client(0, async |client| client.set_lifetime_seconds(id, seconds).await).unwrap();
            network.run_rounds(10.0);
            network.simulation.crash_host(network.clients[index].host);
        }
        let (owner, id) = network.confirm_expired_backup(&backup);
        let get_lifetime = |network: &Network, index| {
            network.call_client(index, async |client| client.get_lifetime_seconds(id).await).unwrap()
        };
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(60.0);
        let causes = network.get_group(owner).confirmation_causes;
        assert!(causes.len() == 1 && causes[0].starts_with("No reply has come from \"client2\","), "L531: {causes:?}");
        assert_eq!(get_lifetime(&network, owner), None, "the owner has revived an earlier lifetime");
        network.simulation.restart_host(network.clients[2].host);
        network.wait_until(80, |network| network.get_group(owner).obstacle.is_none());
        network.change_members(owner, &[3], &[]);
        network.run_rounds(14.0);
        network.accept_group(3);
        assert_eq!([owner, 1, 2, 3].map(|index| get_lifetime(&network, index)), [last_seconds; 4], "S629");
    }
}

/// The announcer stops after the first of two cells, before or after its confirmation. Client 2 joins after that has expired.
#[test]
fn long_announcement_is_shown_although_its_announcer_was_absent_for_several_retention_periods() {
    for is_confirmed in [false, true] {
        let mut network = Network::with_parameters(2, Parameters { retention_rounds: 20, ..create_parameters() });
        network.add_announcer_term(0);
        let text = qpost_fixtures::create_random_text(0, 6000);
        network.queue_group_text(0, &text);
        let get_delivery = |network: &Network| network.call_client(0, Client::list_outbox).unwrap().remove(0).delivery;
        while get_delivery(&network).saved_part_count == 0 {
            network.run_rounds(0.01);
        }
        if is_confirmed {
            let round = network.servers.lock().rows.len() as u64;
            network
                .add_faults(&Vec::from_iter((round..round + 9).map(|round| (round, Fault::Refuse(Refusal::Backlog)))));
            network.run_rounds(4.0);
        }
        assert_eq!((get_delivery(&network).saved_part_count, get_delivery(&network).part_count), (1, 2));
        network.simulation.crash_host(network.clients[0].host);
        network.run_rounds_with_expiry(60, 20);
        network.add_client();
        network.run_rounds_with_expiry(8, 20);
        let row_count = network.servers.lock().rows.len() as u64;
        network.add_faults(&Vec::from_iter((row_count..row_count + 4).map(|round| (round, Fault::DropFetches))));
        network.simulation.restart_host(network.clients[0].host);
        network.run_rounds(24.0);
        assert_eq!(network.list_states(0), [MessageState::Delivered]);
        assert!(
            [1, 2].map(|index| network.list_texts(index) == [&text[..]]) == [true; 2],
            "is_confirmed is {is_confirmed}"
        );
    }
}

/// The writer learns of its further mailboxes only from the directory, which arrives after its first mailbox reply.
#[test]
fn returning_writer_reads_the_mailboxes_that_were_added_meanwhile_before_it_writes() {
    let mut added_count = 0;
    for step in 0..8 {
        let mut network = start_group(3, &[1, 2]);
        network.queue_group_text(1, "first");
        network.run_rounds(8.0 + f64::from(step));
        network.simulation.crash_host(network.clients[1].host);
        add_mailboxes_with_ids(&network, 3..=5);
        network.run_rounds(4.0);
        network.change_members(0, &[], &[2]);
        network.wait_until(12, |network| !network.get_group(0).is_removal_pending);
        added_count += (3..=5).map(|mailbox| network.servers.lock().list_cell_rounds(0, mailbox).len()).sum::<usize>();
        network.servers.lock().page_delay = create_parameters().get_round_duration().mul_f64(0.4 * f64::from(step));
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(0.01);
        network.queue_group_text(1, "secret");
        network.run_rounds(30.0);
        assert_eq!(network.list_texts(0), ["first", "secret"]);
        assert_eq!(network.count_entries(2, 1), 1, "S707: the removed member has the key, and step is {step}");
    }
    assert!(added_count > 0);
}

/// The owner's client is paused between a fetch and its reply.
#[test]
fn addition_after_a_late_reply_to_the_owner_is_not_in_the_audience_of_an_earlier_text() {
    for step in 0..12 {
        let mut network = start_group(3, &[1]);
        network.run_rounds(f64::from(step) / 12.0);
        network.simulation.pause_host(network.clients[0].host);
        network.run_rounds(1.9);
        network.queue_group_text(1, "earlier");
        network.simulation.crash_host(network.clients[1].host);
        network.change_members(0, &[2], &[]);
        network.simulation.resume_host(network.clients[0].host);
        network.run_rounds(12.0);
        network.accept_group(2);
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(16.0);
        assert_eq!([0, 2].map(|index| network.list_texts(index).len()), [1, 0], "S708: step is {step}");
    }
}

#[test]
fn member_that_accepts_after_the_expiry_of_earlier_texts_withholds_no_new_one() {
    let mut network = Network::with_parameters(2, Parameters { retention_rounds: 40, ..create_parameters() });
    network
        .call_client(0, async |client| {
            client.create_group("desk", MemberChanges { add: format_names(&[1]), ..Default::default() }).await
        })
        .unwrap();
    network.queue_group_text(0, "expired");
    network.run_rounds_with_expiry(50, 40);
    network.accept_group(1);
    ["first", "second"].into_iter().for_each(|text| _ = network.queue_group_text(0, text));
    network.run_rounds_with_expiry(20, 40);
    let inbox = network.call_client(1, async |client| client.list_inbox(0).await).unwrap();
    let texts = Vec::from_iter(inbox.iter().map(|message| (message.text.as_str(), message.missing_count)));
    assert_eq!(texts, [("first", 1), ("second", 0)]);
}

#[test]
fn members_whose_polls_fail_until_after_the_removal_of_a_writer_read_its_delivered_text() {
    let mut network = start_group(3, &[1, 2]);
    let round = network.servers.lock().rows.len() as u64;
    network.queue_group_text(1, "text");
    network.add_faults(&Vec::from_iter((round + 1..round + 30).map(|round| (round, Fault::DropPollReplies))));
    network.wait_until(8, |network| network.list_states(1) == [MessageState::Delivered]);
    network.change_members(0, &[], &[1]);
    network.run_rounds(16.0);
    assert!(network.list_texts(2).is_empty() && !network.get_group(0).is_removal_pending);
    network.run_rounds(30.0);
    assert_eq!([0, 2].map(|index| network.list_texts(index)), [["text"]; 2]);
}

#[test]
fn deletion_of_a_saved_group_text_does_not_promise_its_arrival() {
    let mut network = start_group(2, &[1]);
    let id = network.queue_group_text(1, "text");
    while network.list_states(1) == [MessageState::Queued] {
        network.run_rounds(0.01);
    }
    let delete_text = async |client: &Client| client.delete_message(crate::MessageReference::Outbox(id)).await;
    let message = network.call_client(1, delete_text).unwrap().messages.remove(0);
    assert_eq!((message.state, message.outcome), (MessageState::Saved, crate::DeletionOutcome::MayArrive), "W709");
}

/// The first confirmation after a start makes an announcer repeat its cell.
#[test]
fn announcement_that_was_published_before_the_dismissal_of_its_absent_announcer_is_delivered() {
    let mut network = Network::new(2);
    network.run_rounds(20.0);
    network.add_announcer_term(0);
    network.queue_group_text(0, "text");
    while network.list_states(0) == [MessageState::Queued] {
        network.run_rounds(0.01);
    }
    network.simulation.crash_host(network.clients[0].host);
    network.run_rounds(8.0);
    network.add_announcer_term(1);
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(30.0);
    assert_eq!(network.list_texts(1), ["text"]);
    assert_eq!(
        (network.list_states(0), network.list_held_flags(0)),
        (vec![MessageState::Delivered], vec![false]),
        "W705"
    );
}

/// The original's snapshot to itself can be in a mailbox that the backup lacks.
#[test]
fn restored_owner_reads_the_mailboxes_that_were_added_since_its_backup_before_it_writes() {
    let mut added_count = 0;
    for step in 0..4 {
        let mut network = Network::new(3);
        network.create_group(1, &[0, 2]);
        network.run_rounds(4.0 + f64::from(step));
        let backup = network.call_client(1, Client::create_backup).unwrap();
        add_mailboxes_with_ids(&network, 3..=5);
        network.run_rounds(4.0);
        network.change_members(1, &[], &[2]);
        network.wait_until(12, |network| !network.get_group(1).is_removal_pending);
        let count_cells = |sender| {
            (3..=5).map(|mailbox| network.servers.lock().list_cell_rounds(sender, mailbox).len()).sum::<usize>()
        };
        added_count += [1, 3, 4, 5].map(count_cells).iter().sum::<usize>();
        network.simulation.crash_host(network.clients[1].host);
        network.servers.lock().page_delay = create_parameters().get_round_duration().mul_f64(0.8 * f64::from(step));
        network.start_client(|environment| restore_backup(environment, &backup, Passphrase::refuse_request).unwrap());
        network.wait_until(40, |network| network.get_group(3).obstacle.is_none());
        assert_eq!(network.get_group(3).member_count, 2, "S707: step is {step}");
    }
    assert!(added_count > 0);
}

#[test]
fn neither_a_device_nor_its_backup_has_a_copy_of_a_group_text_that_has_disappeared() {
    let mut network = queue_rejected_text_with_lifetime();
    network.expire_delivered_text(|_| ());
    let backup = network.call_client(1, Client::create_backup).unwrap();
    network.start_client(|environment| restore_backup(environment, &backup, Passphrase::refuse_request).unwrap());
    network.run_rounds(0.001);
    assert_eq!([1, 3].map(|index| network.count_copies(index)), [0, 0], "S830");
}

/// Returns a group whose writer 1 is stopped. Its `texts` are rejected, and have disappeared.
fn expire_rejected_texts(texts: &[&str], while_stopped: impl FnOnce(&mut Network)) -> Network {
    let mut network = start_group(3, &[1, 2]);
    let id = network.get_group(0).id;
    network.call_client(0, async |client| client.set_lifetime_seconds(id, Some(10)).await).unwrap();
    network.run_rounds(12.0);
    network.change_members(0, &[], &[1]);
    // The owner stops before the writer's snapshot has left.
    network.wait_until(4, |network| {
        let read_groups = async |client: &Client| client.store.read(|records| records.list_groups());
        !network.call_client(0, read_groups).unwrap()[0].1.list_writers().contains(&ClientId(1))
    });
    network.simulation.crash_host(network.clients[0].host);
    network.run_rounds(2.0);
    for text in texts {
        network.queue_group_text(1, text);
        network.run_rounds(1.0);
    }
    network.wait_until(40, |network| {
        network.call_client(1, Client::erase_expired_messages).unwrap();
        network.list_states(1).is_empty()
    });
    network.simulation.crash_host(network.clients[1].host);
    while_stopped(&mut network);
    [0, 1].into_iter().for_each(|index| network.simulation.restart_host(network.clients[index].host));
    network
}

#[test]
fn rejected_text_of_several_cells_returns_whole_after_it_has_disappeared() {
    let text = qpost_fixtures::create_random_text(0, 12_000);
    let mut network = expire_rejected_texts(&[&text], |network| network.run_rounds(100.0));
    network.wait_until(60, |network| network.get_group(1).membership == Membership::Removed);
    network.run_rounds(20.0);
    assert_eq!(network.list_held_flags(1), [true], "L607");
    assert!(network.count_copies(1) == 0 && !network.has_loss_notice(1));
    network.change_members(0, &[1], &[]);
    network.run_rounds(14.0);
    network.call_client(1, async |client| client.release_message(0).await).unwrap();
    network.run_rounds(24.0);
    assert!(network.list_texts(2).last() == Some(&text));
}

#[test]
fn writer_is_told_of_a_rejected_text_that_has_disappeared_and_whose_cell_has_expired() {
    let mut network = expire_rejected_texts(&["rejected"], |network| network.run_rounds_with_expiry(30, 8));
    network.wait_until(40, |network| network.get_group(1).membership == Membership::Removed);
    let get_state = async |client: &Client| client.store.read(|records| records.get_message_state(0).map(drop));
    network.run_rounds(20.0);
    assert!(network.list_states(1).is_empty() && network.has_loss_notice(1));
    assert!(network.call_client(1, get_state).is_err(), "the text is still reported as delivered");
}

#[test]
fn restored_owner_repeats_a_removal_that_only_a_later_member_has_read() {
    let parameters = Parameters { retention_rounds: 40, ..create_parameters() };
    let mut network = Network::with_parameters(3, parameters);
    network.create_group(0, &[1]);
    let backup = network.call_client(0, Client::create_backup).unwrap();
    network.simulation.crash_host(network.clients[1].host);
    network.change_members(0, &[2], &[1]);
    network.run_rounds(10.0);
    network.accept_group(2);
    let (index, _) = network.confirm_expired_backup(&backup);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(30.0);
    network.queue_group_text(index, "secret");
    network.run_rounds(12.0);
    assert_eq!((network.list_texts(1), network.get_group(index).member_count), (vec![], 1), "L531");
}

#[test]
fn promotion_beyond_the_limit_of_writers_is_refused() {
    let mut network = Network::new(crate::MAX_GROUP_WRITERS + 2);
    let names = format_names(&Vec::from_iter(1..=crate::MAX_GROUP_WRITERS + 1));
    network.run_rounds(2.0);
    let changes = MemberChanges { add: names.clone(), ..Default::default() };
    let card = network.call_client(0, async |client| client.create_group("desk", changes).await).unwrap();
    assert!(!card.members.last().unwrap().is_writer);
    for (reader_count, is_applied) in [(0, false), (1, true)] {
        let (add, add_read_only) = (names[names.len() - 1..].to_vec(), names[..reader_count].to_vec());
        let (id, changes) = (card.summary.id, MemberChanges { add, add_read_only, ..Default::default() });
        let result = network.call_client(0, async |client| client.change_members(id, changes).await);
        assert_eq!(result.ok().map(|card| card.members.last().unwrap().is_writer), is_applied.then_some(true), "W838");
    }
}

#[test]
fn text_that_an_announcer_reads_during_its_announcement_gets_the_missed_lifetime() {
    let mut network = Network::new(2);
    network.add_announcer_term(0);
    network.queue_group_text(0, &qpost_fixtures::create_random_text(0, 60_000));
    network.run_rounds(1.0);
    network.call_client(0, async |client| client.set_lifetime_seconds(ClientId(1), Some(3600)).await).unwrap();
    network.run_rounds(3.0);
    network.queue_message(1, 0, "text");
    network.wait_until(8, |network| network.get_status(0).inbox_count == 1);
    assert!(network.list_states(0).iter().all(|state| state.is_unsent()));
    let message = network.call_client(0, async |client| client.list_inbox(0).await).unwrap().remove(0);
    assert_eq!(message.timer.and_then(|timer| timer.lifetime_seconds), Some(3600), "S733");
}

#[test]
fn several_rejected_texts_that_have_disappeared_cause_no_gap_after_their_release() {
    let texts = ["0", "1", "2", "3", "4", "5", "6", "7"];
    let mut network = expire_rejected_texts(&texts, |_| ());
    network.wait_until(90, |network| network.list_held_flags(1) == [true; 8]);
    network.change_members(0, &[1], &[]);
    network.wait_until(60, |network| network.get_group(1).membership == Membership::Joined);
    (0..8).for_each(|id| network.call_client(1, async |client| client.release_message(id).await).unwrap());
    network.wait_until(90, |network| network.list_texts(0).len() == texts.len());
    let inbox = network.call_client(0, async |client| client.list_inbox(0).await).unwrap();
    assert_eq!(network.list_texts(0), texts);
    assert!(inbox.iter().all(|message| message.missing_count == 0), "W841");
}
