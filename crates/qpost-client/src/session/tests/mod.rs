//! Whole clients on virtual time, against mock servers.

mod clocks;
mod fetches;
mod groups;
mod isolation;
mod local_faults;
mod mailboxes;
mod malformed;
mod memory;
mod partial_directory;
mod public_files;
mod read_errors;
mod reading;
mod receipts;
mod restarts;
mod revocations;
mod servers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_keystore::Identity;
use qpost_protocol::chain::{ChainError, ChainVerifier};
use qpost_protocol::confirmation::Outcome;
use qpost_protocol::parameters::{MAX_TEXT_BYTES, Parameters};
use qpost_protocol::wire::{PublicStatus, Refusal};
use qpost_protocol::{ClientId, Round};
use qpost_rounds::{EpochError, verify_proof};
use qpost_runtime::Environment;
use qpost_simulation::{HostId, Options, Simulation};
use servers::{Fault, Servers, create_epoch, get_endpoint, prove_epoch, run_servers};

use super::*;
use crate::testing::{create_client, create_clients, create_parameters};
use crate::{
    Client, ClientError, ClientStatus, DIRECTORY_FILE, Event, MessageState, add_bootstrap_server, encode_directory,
};

struct ClientHost {
    host: HostId,
    client: Arc<Mutex<Option<Client>>>,
    events: Arc<Mutex<Vec<Event>>>,
}

struct Network {
    simulation: Simulation,
    servers: Arc<Mutex<Servers>>,
    server_host: HostId,
    clients: Vec<ClientHost>,
}

impl Network {
    /// Starts `client_count` clients whose directories are preloaded.
    fn new(client_count: usize) -> Self {
        Self::with_parameters(client_count, create_parameters())
    }

    fn with_parameters(client_count: usize, parameters: Parameters) -> Self {
        let latency = Duration::from_millis(20);
        let mut simulation =
            Simulation::with_options(1, Options { min_latency: latency, max_latency: latency, ..Options::default() });
        let parameters = Parameters { start_unix_millis: simulation.get_unix_millis(), ..parameters };
        let servers = Arc::new(Mutex::new(Servers::new(parameters, Vec::new())));
        let (server_host, shared_servers) = (simulation.add_host("servers"), servers.clone());
        simulation.start_program(server_host, move |environment| run_servers(environment, shared_servers.clone()));
        let mut network = Self { simulation, servers, server_host, clients: Vec::new() };
        let admissions: Vec<_> = (0..client_count).map(|_| network.add_client()).collect();
        for ClientHost { host, .. } in &network.clients {
            network
                .simulation
                .get_environment(*host)
                .disk
                .replace_file(DIRECTORY_FILE, &encode_directory(&admissions))
                .unwrap();
        }
        network.servers.lock().directory = admissions;
        network.run_rounds(0.1);
        network
    }

    fn add_client(&mut self) -> qpost_protocol::admission::ClientAdmission {
        let index = self.clients.len();
        self.start_client(|environment| create_client(environment, index))
    }

    /// Starts the client that `create_files` leaves on a new host.
    fn start_client<T>(&mut self, create_files: impl FnOnce(&Environment) -> T) -> T {
        self.start_wrapped_client(create_files, |environment| environment)
    }

    /// The same, in the environment that `wrap_environment` returns at each start.
    fn start_wrapped_client<T>(
        &mut self,
        create_files: impl FnOnce(&Environment) -> T,
        wrap_environment: impl Fn(Environment) -> Environment + Send + Sync + 'static,
    ) -> T {
        let host = self.simulation.add_host(&format!("client{}", self.clients.len()));
        let output = create_files(&self.simulation.get_environment(host));
        add_bootstrap_server(&self.simulation.get_environment(host), &get_endpoint(0)).unwrap();
        let client_host = ClientHost { host, client: Arc::default(), events: Arc::default() };
        let (slot, events) = (client_host.client.clone(), client_host.events.clone());
        self.simulation.start_program(host, move |environment| {
            let (slot, events, environment) = (slot.clone(), events.clone(), wrap_environment(environment));
            async move {
                let client = Client::open(environment, Arc::new(move |event| events.lock().push(event)))?;
                *slot.lock() = Some(client.clone());
                client.run(std::future::pending()).await
            }
        });
        self.clients.push(client_host);
        output
    }

    fn run_rounds(&mut self, round_count: f64) {
        self.simulation.run_for(create_parameters().get_round_duration().mul_f64(round_count)).unwrap();
    }

    /// Calls the client without advancing time, which is possible because its blocking work runs inline.
    fn call_client<T>(&self, index: usize, function: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        let client = self.clients[index].client.lock().clone().unwrap();
        futures::executor::block_on(function(&client))
    }

    fn queue_message(&self, from: usize, to: usize, text: &str) {
        self.call_client(from, async |client| client.queue_message(&format!("client{to}"), text).await).unwrap();
    }

    fn accept_contact(&self, index: usize, id: u32) {
        let accept_contact = async |client: &Client| {
            let fingerprint = client.get_contact(ClientId(id)).await?.fingerprint;
            client.approve_key(ClientId(id), crate::KeyApproval { fingerprint, is_verified: false }).await
        };
        self.call_client(index, accept_contact).unwrap();
    }

    /// Returns the inbox's texts, after checking that it has no gap.
    fn list_texts(&self, index: usize) -> Vec<String> {
        let inbox = self.call_client(index, async |client| client.list_inbox(0).await).unwrap();
        assert!(inbox.iter().all(|message| message.missing_count == 0));
        inbox.into_iter().map(|message| message.text).collect()
    }

    fn list_states(&self, index: usize) -> Vec<MessageState> {
        self.call_client(index, Client::list_outbox).unwrap().iter().map(|message| message.state).collect()
    }

    fn get_status(&self, index: usize) -> ClientStatus {
        self.call_client(index, Client::get_status).unwrap()
    }

    fn count_events(&self, index: usize, is_counted: impl Fn(&Event) -> bool) -> usize {
        self.clients[index].events.lock().iter().filter(|event| is_counted(event)).count()
    }

    fn add_faults(&self, faults: &[(Round, Fault)]) {
        self.servers.lock().faults.extend(faults.iter().copied());
    }

    /// Makes every status claim that `round` has just begun.
    fn forge_server_time(&self, round: Round) {
        let mut servers = self.servers.lock();
        servers.forged_status = Some(PublicStatus {
            unix_millis: servers.get_parameters().get_round_time(round, 0.1),
            epoch: 0,
            first_row: 0,
            row_count: 0,
            retention_rounds: 0,
            directory_length: 1,
            revoked_count: 0,
        });
    }

    fn start_epoch(&self) {
        self.servers.lock().start_epoch();
    }
}

#[test]
fn delivers_long_texts_in_order_with_receipts_across_epochs() {
    let mut network = Network::new(2);
    network.accept_contact(1, 0);
    let texts = ["first".to_owned(), qpost_fixtures::create_random_text("x", MAX_TEXT_BYTES), "last".to_owned()];
    texts.iter().for_each(|text| network.queue_message(0, 1, text));
    network.queue_message(1, 1, "to myself");
    network.run_rounds(1.0);
    assert_eq!(network.list_states(0), [MessageState::Saved, MessageState::Queued, MessageState::Queued]);
    network.run_rounds(1.0);
    assert_eq!(network.list_states(0)[0], MessageState::Delivered);
    for _ in 0..4 {
        network.start_epoch();
        network.run_rounds(8.0);
    }
    assert_eq!(network.list_texts(1).into_iter().filter(|text| text != "to myself").collect::<Vec<_>>(), texts);
    assert_eq!(
        (network.list_states(0), network.list_states(1)),
        (vec![MessageState::Read; 3], vec![MessageState::Read])
    );
    assert_eq!(network.get_status(0).network.unwrap().epoch, Some(4));
    assert_eq!(
        network.count_events(0, |event| matches!(event, Event::Traffic { cells_sent: 1, polls_sent: 6, .. })),
        34
    );
    assert_eq!(network.count_events(0, |event| matches!(event, Event::Resend { .. })), 0);
    assert_eq!(network.servers.lock().list_cell_rounds(0, 1).len(), 17);
}

#[test]
fn refused_cell_is_resent_in_the_next_round_before_newer_mail_to_others() {
    let mut network = Network::new(4);
    network.add_faults(&[(0, Fault::Refuse(Refusal::Backlog))]);
    (1..4).for_each(|to| network.queue_message(0, to, "text"));
    network.run_rounds(2.0);
    assert_eq!(network.list_states(0), [MessageState::Saved, MessageState::Queued, MessageState::Queued]);
}

#[test]
fn resends_with_new_ciphertexts_after_refusals_and_losses() {
    let mut network = Network::new(2);
    network.add_faults(&[
        (0, Fault::Refuse(Refusal::Backlog)),
        (1, Fault::LoseSubmissions),
        (4, Fault::Refuse(Refusal::Unavailable)),
    ]);
    network.add_faults(&[(5, Fault::DropPollReplies), (6, Fault::CorruptReplies), (7, Fault::DropPollReplies)]);
    // Each text takes a cell of its own.
    let texts = ["a", "b", "c", "d"].map(|letter| qpost_fixtures::create_random_text(letter, 3000));
    texts.iter().for_each(|text| network.queue_message(0, 1, text));
    network.run_rounds(1.0);
    assert_eq!(network.list_states(0)[0], MessageState::Resending);
    assert!(network.get_status(0).network.unwrap().problem.unwrap().contains("not completing rounds"));
    network.run_rounds(15.0);
    assert_eq!(network.list_texts(1), texts);
    assert_eq!(network.count_events(0, |event| matches!(event, Event::Resend { .. })), 3);
    let servers = network.servers.lock();
    assert_eq!(servers.list_cell_rounds(0, 1).len(), 4);
    let was_sent =
        |prefix| servers.observations[&ClientId(0)].iter().any(|request| request.description.starts_with(prefix));
    let has_changed_twice = ["submit 0 2 0", "submit 0 3 1", "submit 0 4 1", "submit 0 5 2"].into_iter().all(was_sent);
    assert!(has_changed_twice, "only the loss and the second refusal change the committee");
}

#[test]
fn sends_the_shares_itself_only_in_the_round_in_which_the_gateway_drops_the_upload() {
    let mut network = Network::new(2);
    network.add_faults(&[(0, Fault::DropUploads)]);
    network.queue_message(0, 1, "text");
    network.run_rounds(1.0);
    assert_eq!(network.list_states(0), [MessageState::Saved]);
    network.run_rounds(4.0);
    assert_eq!(network.list_texts(1), ["text"]);
    let observations = &network.servers.lock().observations[&ClientId(0)];
    let count_requests = |prefix| observations.iter().filter(|request| request.description.starts_with(prefix)).count();
    assert_eq!(["submit 0 0 ", "submit 0 1 ", "relay 0 1 "].map(count_requests), [20, 10, 1]);
}

#[test]
fn message_is_saved_only_once_the_members_that_the_gateway_skipped_have_their_shares() {
    let mut network = Network::new(1);
    network.add_faults(&[(0, Fault::SkipMembers)]);
    network.queue_message(0, 0, "text");
    let events = network.clients[0].events.clone();
    let is_saved = || events.lock().iter().any(|event| matches!(event, Event::Saved { .. }));
    network.simulation.run_until(create_parameters().get_round_duration(), is_saved).unwrap();
    assert_eq!(Vec::from_iter(network.servers.lock().submissions.values().map(|(_, shares)| shares.len())), [10]);
}

#[test]
fn resends_after_retention_and_the_recipient_shows_it_once() {
    let mut network = Network::with_parameters(2, Parameters { retention_rounds: 8, ..create_parameters() });
    network.accept_contact(1, 0);
    network.simulation.crash_host(network.clients[1].host);
    network.queue_message(0, 1, "text");
    network.run_rounds(10.0);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(14.0);
    assert_eq!((network.list_texts(1), network.list_states(0)), (vec!["text".to_owned()], vec![MessageState::Read]));
    let servers = network.servers.lock();
    assert!(servers.list_cell_rounds(0, 1).len() >= 2);
    let prefixes: BTreeSet<_> = servers.rows.iter().flatten().map(|body| (body[0], body[1])).collect();
    assert_eq!(prefixes.len(), servers.rows.iter().flatten().count());
}

#[test]
fn crashes_at_any_time_lose_and_repeat_nothing() {
    let mut network = Network::new(2);
    network.accept_contact(1, 0);
    let texts: Vec<String> =
        (0..12).map(|index| qpost_fixtures::create_random_text(index, 1 + index % 3 * 2000)).collect();
    texts.iter().for_each(|text| network.queue_message(0, 1, text));
    for step in 0..50 {
        network.run_rounds(0.61);
        network.simulation.restart_host(network.clients[step % 3 % 2].host);
    }
    network.run_rounds(30.0);
    assert_eq!(network.list_texts(1), texts);
    assert_eq!(network.count_events(1, |event| matches!(event, Event::Read { .. })), texts.len());
    assert_eq!(network.list_states(0), [MessageState::Read; 12]);
}

#[test]
fn clients_converse_after_both_are_restored_from_old_copies() {
    let mut network = Network::new(2);
    network.queue_message(0, 1, "first");
    let hosts = [network.clients[0].host, network.clients[1].host];
    let copies = hosts.map(|host| network.simulation.get_disk(host).copy_contents());
    network.queue_message(0, 1, "second");
    network.run_rounds(12.0);
    for (host, copy) in hosts.into_iter().zip(copies) {
        network.simulation.restart_host_with_disk(host, copy);
        network.run_rounds(1.0);
    }
    network.queue_message(0, 1, "third");
    network.queue_message(1, 0, "reply");
    network.run_rounds(14.0);
    assert_eq!(network.list_texts(1), ["first", "second", "third"]);
    assert_eq!(network.list_texts(0), ["reply"]);
}

#[test]
fn corrects_a_skew_of_minutes_in_both_directions() {
    let mut network = Network::new(2);
    for (index, offset_millis) in [(0, 300_000), (1, -300_000)] {
        network.simulation.set_clock_offset(network.clients[index].host, offset_millis);
        network.simulation.restart_host(network.clients[index].host);
    }
    network.run_rounds(0.1);
    network.queue_message(0, 1, "ahead");
    network.queue_message(1, 0, "behind");
    network.run_rounds(6.0);
    assert_eq!((network.list_texts(1), network.list_texts(0)), (vec!["ahead".to_owned()], vec!["behind".to_owned()]));
    assert!(network.get_status(1).network.unwrap().clock_offset_millis.abs_diff(300_000) < 100);
}

#[test]
fn entry_committee_that_moves_the_clock_back_gets_no_second_sharing_of_a_round() {
    let mut network = Network::new(1);
    network.run_rounds(5.0);
    network.forge_server_time(1);
    network.run_rounds(8.0);
    let observations = &network.servers.lock().observations[&ClientId(0)];
    let descriptions = observations.iter().map(|request| &request.description);
    let relays: Vec<_> = descriptions.filter_map(|text| text.strip_prefix("relay 0 ")?.split(' ').next()).collect();
    assert!(relays.len() >= 6 && BTreeSet::from_iter(&relays).len() == relays.len(), "relays is {relays:?}");
}

#[test]
fn entry_committee_that_stops_the_clock_cannot_conceal_the_next_epoch() {
    let mut network = Network::with_parameters(1, Parameters { epoch_rounds: 8, ..create_parameters() });
    network.start_epoch();
    for step in 0..32 {
        // The client submits once per round number, so the forged clock alternates between two rounds.
        network.forge_server_time(step / 3 % 2 * 2);
        network.run_rounds(1.0);
    }
    assert_eq!(network.get_status(0).network.unwrap().epoch, Some(1));
}

#[test]
fn a_joining_client_downloads_the_directory_and_is_revoked() {
    let mut network = Network::new(3);
    network.run_rounds(2.0);
    network.add_client();
    network.run_rounds(0.4);
    network.queue_message(3, 2, "hello");
    network.run_rounds(4.0);
    assert_eq!(network.list_texts(2), ["hello"]);
    network.servers.lock().revoked.insert(ClientId(3));
    network.run_rounds(2.0);
    let result = network.call_client(2, async |client| client.queue_message("client3", "reply").await);
    assert!(matches!(result, Err(ClientError::RevokedRecipient(_))));
}

#[test]
fn servers_cannot_forge_a_revocation_or_hide_later_ones() {
    let mut network = Network::new(4);
    network.servers.lock().forged_revoked = Some([1, 2].map(ClientId).into_iter().collect());
    network.run_rounds(4.0);
    network.servers.lock().forged_revoked = None;
    network.servers.lock().revoked.insert(ClientId(3));
    network.run_rounds(2.0);
    assert!(network.call_client(0, async |client| client.queue_message("client1", "text").await).is_ok());
    let result = network.call_client(0, async |client| client.queue_message("client3", "text").await);
    assert!(matches!(result, Err(ClientError::RevokedRecipient(_))));
}

#[test]
fn resumes_after_the_servers_lose_power() {
    let mut network = Network::new(2);
    network.run_rounds(2.0);
    network.simulation.power_off_host(network.server_host);
    network.queue_message(0, 1, "text");
    network.run_rounds(8.0);
    assert_eq!(network.list_states(0), [MessageState::Resending]);
    network.simulation.restart_host(network.server_host);
    network.run_rounds(12.0);
    assert_eq!(network.list_texts(1), ["text"]);
    assert!(network.servers.lock().outcomes.values().all(|&outcome| outcome != Outcome::Lost));
}

#[test]
fn refuses_older_uncertified_and_weaker_epochs() {
    let mut identity = Identity::unlock(&create_clients(1).0[0], crate::Passphrase::refuse_request).unwrap();
    let ([old, new], verifier) =
        ([1, 2].map(|number| create_epoch(number, create_parameters())), ChainVerifier::default());
    assert!(verify_proof(&identity, &verifier, Some(&old), &prove_epoch(&new, 0, 7)).is_ok());
    assert!(matches!(
        verify_proof(&identity, &verifier, Some(&new), &prove_epoch(&old, 0, 7)),
        Err(EpochError::Outdated)
    ));
    // Honest servers sign only decided epochs, so an undecided one has t signatures, and more only from captured disks.
    let result = verify_proof(&identity, &verifier, Some(&old), &prove_epoch(&new, 0, 6));
    assert!(matches!(result, Err(EpochError::Chain(ChainError::TooFewSignatures { .. }))));
    identity.min_threshold = 3;
    let result = verify_proof(&identity, &verifier, None, &prove_epoch(&new, 0, 10));
    assert!(matches!(result, Err(EpochError::Chain(ChainError::ThresholdTooLow { .. }))));
}

/// The invitation's `min_threshold` bounds only the first epoch.
#[test]
fn only_a_connected_client_follows_an_order_below_the_threshold_bound_of_its_invitation() {
    let identity = Identity::unlock(&create_clients(1).0[0], crate::Passphrase::refuse_request).unwrap();
    let serial = create_parameters().serial + 1;
    let parameters = Parameters { serial, threshold_serial: serial, min_threshold: 1, ..create_parameters() };
    let mut lowered = create_epoch(2, parameters);
    (lowered.threshold, lowered.input_lanes) = (1, 1);
    lowered.holders.truncate(9);
    let verify_epoch =
        |current| verify_proof(&identity, &ChainVerifier::default(), current, &prove_epoch(&lowered, 0, 10));
    assert!(matches!(verify_epoch(None), Err(EpochError::Chain(ChainError::ThresholdTooLow { .. }))));
    let accepted = create_epoch(1, create_parameters());
    assert!(verify_epoch(Some(&accepted)).is_ok());
}

#[test]
fn sends_nothing_while_the_certificate_is_expired() {
    let mut network = Network::with_parameters(1, Parameters { epoch_rounds: 4, ..create_parameters() });
    network.servers.lock().statement_round = Some(0);
    let count_requests = |network: &Network| network.servers.lock().observations[&ClientId(0)].len();
    network.run_rounds(16.0);
    let request_count = count_requests(&network);
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(5.0);
    assert_eq!(count_requests(&network), request_count);
    assert!(network.get_status(0).network.unwrap().problem.unwrap().contains("expired"));
    network.servers.lock().statement_round = None;
    network.run_rounds(2.0);
    assert!(count_requests(&network) > request_count);
}

#[test]
fn cell_that_is_taken_but_not_built_stays_on_the_device_after_a_block_deletion_or_cancellation() {
    for action in ["none", "block", "delete", "cancel"] {
        let mut network = Network::new(2);
        network.queue_message(0, 1, "text");
        while network.get_status(0).queued_cell_count > 0 {
            network.run_rounds(0.01);
        }
        let run_action = async |client: &Client| match action {
            "block" => client.set_blocked(ClientId(1), true).await.map(drop),
            "delete" => client.delete_conversation(ClientId(1), u64::MAX).await.map(drop),
            "cancel" => client.cancel_message(0).await.map(drop),
            _ => Ok(()),
        };
        network.call_client(0, run_action).unwrap();
        network.run_rounds(4.0);
        assert_eq!(network.servers.lock().list_cell_rounds(0, 1).is_empty(), action != "none", "action is {action}");
    }
}

#[test]
fn message_is_resent_after_the_commit_of_a_copy_that_no_gateway_reports() {
    let mut network = Network::new(2);
    network.add_faults(&[(0, Fault::UnreportedCopy)]);
    network.queue_message(0, 1, "text");
    network.run_rounds(15.0);
    assert_eq!(network.list_texts(1), ["text"], "the other copy's cell was taken for the message");
}
