//! Runs one real client under the driver's commands.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::Either;
use qpost_admin::format_client_name;
use qpost_client::{Client, ClientError, ConversationId, Event, KeyApproval, MessageState, NewFile, Recipients};
use qpost_protocol::{ClientId, Round};
use qpost_runtime::Environment;
use qpost_server::ByteCounts;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::Sink;
use super::groups::{GroupNode, parse_group_index};
use super::instrumentation::Instrumentation;
use crate::history::GroupEvent;
use crate::record::Observation;
use crate::text::{generate_file, generate_text, hash_text};

const CAPTION_BYTES: usize = 40;

/// An instruction of the driver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ClientCommand {
    /// Queues the workload's message `id`.
    Send { id: u64, to: usize, bytes: usize },
    /// Queues a file of `bytes` bytes, whose caption is the workload's message `id`.
    SendFile { id: u64, to: usize, bytes: usize },
    /// Queues the workload's message `id` for `group`, or else as an announcement.
    SendGroup { id: u64, group: Option<usize>, bytes: usize },
    /// Sets the members of an own group, once the messages of the earlier commands are queued.
    SetMembers { group: usize, members: Vec<usize> },
    /// Says whether the client is to expect an invitation to `group`.
    SetMembership { group: usize, is_member: bool },
    /// Goes online.
    Start,
    /// Goes offline once the client has reported the traffic of `previous_round`, or after `timeout_millis`.
    Stop { previous_round: Round, timeout_millis: u64 },
    /// Erases messages, once those of the earlier commands are queued.
    Withdraw(Withdrawal),
}

/// A way to erase queued messages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Withdrawal {
    /// Cancels the latest message, unless it is saved or erased.
    Cancel,
    /// Deletes the conversation with `peer`.
    Delete { peer: usize },
}

/// A command that follows the messages of earlier ones.
#[derive(Clone)]
enum Operation {
    Withdraw(Withdrawal),
    SetMembers { group: usize, members: Vec<usize> },
}

#[derive(Clone, Copy, PartialEq)]
enum Recipient {
    Client(usize),
    Group(Option<usize>),
}

#[derive(Clone, Copy)]
struct Message {
    id: u64,
    to: Recipient,
    bytes: usize,
    file_bytes: Option<usize>,
}

#[derive(Default)]
struct State {
    messages: Vec<Message>,
    /// The client's own identifier of each queued one of `messages`. They increase, and jump at a restore.
    outbox_ids: Vec<u64>,
    /// The operations that have not started, each with the number of messages that precede it.
    operations: VecDeque<(usize, Operation)>,
    /// The fields of the `Stop` command that is in effect.
    stop: Option<(Round, u64)>,
    /// The latest round whose traffic each mailbox has reported.
    reported_rounds: BTreeMap<ClientId, Round>,
    /// The number of [`Event::CellsMissed`].
    missed_count: usize,
    /// Whether the directory has been replaced since the user last released its held messages.
    is_restored: bool,
}

/// Releases the messages that a restore holds, as a user would before writing more. A group's text would get another audience.
async fn release_held_messages(client: &Client) -> Result<()> {
    // The store's first update detects the copy.
    client.set_idle_seconds(None).await?;
    for message in client.list_outbox().await? {
        if message.delivery.needs_release && ConversationId::from_number(message.record.to_id).is_contact() {
            client.release_message(message.record.id).await?;
        }
    }
    Ok(())
}

/// The lab's state of one client. It outlives a simulated crash of the client.
pub(crate) struct ClientNode {
    index: usize,
    text_seed: u64,
    sink: Sink,
    instrumentation: Arc<Instrumentation>,
    state: watch::Sender<State>,
    groups: GroupNode,
}

impl ClientNode {
    pub fn new(index: usize, text_seed: u64, sink: Sink, instrumentation: Arc<Instrumentation>) -> Arc<Self> {
        let groups = GroupNode::new(index, sink.clone());
        Arc::new(Self { index, text_seed, sink, instrumentation, state: watch::Sender::default(), groups })
    }

    /// Records that the client's directory has been replaced by a copy.
    pub fn record_restore(&self) {
        self.state.send_modify(|state| state.is_restored = true);
    }

    pub fn apply_command(&self, command: ClientCommand) {
        self.state.send_modify(|state| match command {
            ClientCommand::Send { id, to, bytes } => {
                state.messages.push(Message { id, to: Recipient::Client(to), bytes, file_bytes: None })
            }
            ClientCommand::SendFile { id, to, bytes } => state.messages.push(Message {
                id,
                to: Recipient::Client(to),
                bytes: CAPTION_BYTES,
                file_bytes: Some(bytes),
            }),
            ClientCommand::SendGroup { id, group, bytes } => {
                state.messages.push(Message { id, to: Recipient::Group(group), bytes, file_bytes: None })
            }
            ClientCommand::SetMembers { group, members } => {
                state.operations.push_back((state.messages.len(), Operation::SetMembers { group, members }))
            }
            ClientCommand::SetMembership { group, is_member } => self.groups.set_membership(group, is_member),
            ClientCommand::Withdraw(withdrawal) => {
                state.operations.push_back((state.messages.len(), Operation::Withdraw(withdrawal)))
            }
            ClientCommand::Start => state.stop = None,
            ClientCommand::Stop { previous_round, timeout_millis } => {
                state.stop = Some((previous_round, timeout_millis))
            }
        });
    }

    /// Opens the client and executes commands. It returns only after it has reported a failure.
    pub async fn run_client(self: Arc<Self>, mut environment: Environment) {
        if self.instrumentation.has_coupled_entropy {
            environment.entropy = environment.entropy.split_by_caller();
        }
        let Err(error) = self.execute_commands(environment).await;
        (self.sink)(Observation::Failure { cause: format!("client {} failed: {error:#}", self.index) });
    }

    async fn execute_commands(self: &Arc<Self>, environment: Environment) -> Result<Infallible> {
        let (node, client_environment) = (self.clone(), environment.clone());
        let observer = Arc::new(move |event: Event| node.report_event(event));
        let client = environment.run_blocking(move || Client::open(client_environment, observer)).await?;
        client.set_interceptor(self.instrumentation.clone());
        // A resumed run repeats the commands of an earlier process, and a restored directory lacks later messages.
        let outbox_count = client.get_status().await?.outbox_count as usize;
        let outbox = if outbox_count > 0 { client.list_outbox().await? } else { Vec::new() };
        self.state.send_modify(|state| {
            if outbox_count < state.outbox_ids.len() {
                state.messages.drain(outbox_count..state.outbox_ids.len());
                state.outbox_ids.truncate(outbox_count);
            }
            let last_id = state.outbox_ids.last().copied();
            state.outbox_ids.extend(outbox.iter().map(|message| message.record.id).filter(|&id| Some(id) > last_id));
        });
        if self.state.borrow().is_restored {
            release_held_messages(&client).await?;
            self.state.send_modify(|state| state.is_restored = false);
        }
        tokio::select! {
            biased;
            result = self.queue_messages(&client) => result,
            result = self.accept_unreadable_senders(&client) => result,
            result = self.follow_presence(&client) => result,
            result = self.groups.follow_groups(&client) => result,
        }
    }

    /// Waits until `select` returns a value for the state.
    async fn wait_for_state<T>(&self, select: impl Fn(&State) -> Option<T>) -> T {
        let mut receiver = self.state.subscribe();
        loop {
            if let Some(value) = select(&receiver.borrow_and_update()) {
                return value;
            }
            receiver.changed().await.expect("`self` holds the sender");
        }
    }

    async fn queue_messages(&self, client: &Client) -> Result<Infallible> {
        let mut index = self.state.borrow().outbox_ids.len();
        loop {
            let select_command = |state: &State| match state.operations.front() {
                Some((message_count, operation)) if *message_count <= index => Some(Either::Right(operation.clone())),
                _ => state.messages.get(index).copied().map(Either::Left),
            };
            match self.wait_for_state(select_command).await {
                Either::Left(message) if self.queue_message(client, message).await? => index += 1,
                Either::Left(Message { id, to, .. }) => {
                    let group = if let Recipient::Group(group) = to { group } else { None };
                    self.groups.report_event(GroupEvent::Refused { id, from: self.index, group });
                    self.state.send_modify(|state| {
                        state.messages.remove(index);
                        state.operations.iter_mut().for_each(|(message_count, _)| *message_count -= 1);
                    });
                }
                Either::Right(Operation::SetMembers { group, members }) => {
                    self.groups.set_members(client, group, members).await?;
                    self.state.send_modify(|state| _ = state.operations.pop_front());
                }
                Either::Right(Operation::Withdraw(withdrawal)) => {
                    self.state.send_modify(|state| _ = state.operations.pop_front());
                    self.withdraw_messages(client, withdrawal, index).await?;
                }
            }
        }
    }

    /// Returns false if a group refuses the message. A file's name is the identifier of its caption.
    async fn queue_message(&self, client: &Client, Message { id, to, bytes, file_bytes }: Message) -> Result<bool> {
        let text = generate_text(self.text_seed, id, bytes);
        let result = match (to, file_bytes) {
            (Recipient::Client(to), None) => client.queue_message(&format_client_name(to), &text).await.map(drop),
            (Recipient::Client(to), Some(byte_count)) => {
                let file =
                    NewFile { name: id.to_string(), content: generate_file(self.text_seed, id, byte_count).into() };
                client.queue_file(Recipients::Names(vec![format_client_name(to)]), &text, file).await.map(drop)
            }
            (Recipient::Group(group), _) => {
                match self.groups.wait_until_writable(client, group, !self.instrumentation.refuses_early_texts).await? {
                    Some(group_id) => client.queue_messages_by_id(vec![group_id], &text).await.map(drop),
                    None => return Ok(false),
                }
            }
        };
        match result {
            Err(ClientError::Group(_)) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Applies `withdrawal` to the first `message_count` messages, and reports each that it erases.
    async fn withdraw_messages(&self, client: &Client, withdrawal: Withdrawal, message_count: usize) -> Result<()> {
        let messages = self.state.borrow().messages[..message_count].to_vec();
        match withdrawal {
            Withdrawal::Cancel => {
                let Some(Message { id, to: Recipient::Client(_), .. }) = messages.last().copied() else {
                    return Ok(());
                };
                let outbox_id = self.state.borrow().outbox_ids[message_count - 1];
                match client.cancel_message(outbox_id).await {
                    Ok(may_arrive) => (self.sink)(Observation::Withdrawn { id, may_arrive }),
                    Err(ClientError::UnknownMessage(_) | ClientError::NotCancellable { .. }) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            Withdrawal::Delete { peer } => {
                client.delete_conversation(ClientId(peer as u32), u64::MAX).await?;
                for Message { id, .. } in messages.into_iter().filter(|message| message.to == Recipient::Client(peer)) {
                    (self.sink)(Observation::Withdrawn { id, may_arrive: true });
                }
            }
        }
        Ok(())
    }

    /// Accepts a contact when the client says that its mail cannot be read otherwise, as a user would.
    async fn accept_unreadable_senders(&self, client: &Client) -> Result<Infallible> {
        let mut handled_count = 0;
        loop {
            handled_count =
                self.wait_for_state(|state| Some(state.missed_count).filter(|&count| count > handled_count)).await;
            for card in client.list_notices().await?.into_iter().filter(|card| card.has_unreadable_mail) {
                client.approve_key(card.id, KeyApproval { fingerprint: card.fingerprint, is_verified: false }).await?;
            }
        }
    }

    async fn follow_presence(&self, client: &Client) -> Result<Infallible> {
        loop {
            self.wait_for_state(|state| state.stop.is_none().then_some(())).await;
            let shutdown = async {
                let (round, timeout_millis) = self.wait_for_state(|state| state.stop).await;
                let report = self.wait_for_state(|state| {
                    (*state.reported_rounds.values().min().unwrap_or(&0) >= round).then_some(())
                });
                // The checker decides whether a missing report is a violation.
                _ = tokio::time::timeout(Duration::from_millis(timeout_millis), report).await;
            };
            client.run(shutdown).await?;
        }
    }

    fn report_event(&self, event: Event) {
        let find_message = |outbox_id: u64| {
            let state = self.state.borrow();
            state.outbox_ids.binary_search(&outbox_id).ok().and_then(|index| state.messages.get(index).copied())
        };
        let convert_message_event = |outbox_id: u64, convert: &dyn Fn(Message) -> Observation| {
            let cause = || format!("client {} reported its message {outbox_id}, which was never sent", self.index);
            find_message(outbox_id).map_or_else(|| Observation::Failure { cause: cause() }, convert)
        };
        let find_group_text_id = |outbox_id| {
            find_message(outbox_id)
                .filter(|message| matches!(message.to, Recipient::Group(_)))
                .map(|message| message.id)
        };
        (self.sink)(match event {
            Event::Delivered { id } if let Some(id) = find_group_text_id(id) => {
                Observation::Group(GroupEvent::Delivered { id })
            }
            Event::Resend { id } | Event::Receipted { id } | Event::Saved { id, .. }
                if find_group_text_id(id).is_some() =>
            {
                return;
            }
            Event::GroupTextHeld { id } if let Some(id) = find_group_text_id(id) => {
                Observation::Group(GroupEvent::Held { id })
            }
            Event::GroupRead { group, from, text, missing_count } => {
                let (from, group) = (from.0 as usize, parse_group_index(&group));
                if missing_count > 0 {
                    self.groups.report_event(GroupEvent::Gap { from, to: self.index, group });
                }
                Observation::Group(GroupEvent::Read { from, to: self.index, group, sha256: hash_text(&text) })
            }
            Event::GroupCellsMissed { group } => {
                Observation::Group(GroupEvent::Missed { group: parse_group_index(&group), client: self.index })
            }
            Event::Queued { id: outbox_id, .. } => {
                self.state.send_modify(|state| state.outbox_ids.push(outbox_id));
                convert_message_event(outbox_id, &|Message { id, to, bytes, file_bytes }| {
                    let sha256 = hash_text(generate_text(self.text_seed, id, bytes));
                    let to = match to {
                        Recipient::Client(to) => to,
                        Recipient::Group(group) => {
                            return Observation::Group(GroupEvent::Queued {
                                id,
                                from: self.index,
                                group,
                                bytes,
                                sha256,
                            });
                        }
                    };
                    if let Some(bytes) = file_bytes {
                        let sha256 = hash_text(generate_file(self.text_seed, id, bytes));
                        (self.sink)(Observation::FileQueued { id, from: self.index, to, bytes, sha256 });
                    }
                    Observation::Queued { id, from: self.index, to, bytes, sha256 }
                })
            }
            Event::Resend { id } => convert_message_event(id, &|message| Observation::Resend { id: message.id }),
            Event::Receipted { id } => convert_message_event(id, &|message| Observation::Confirmed { id: message.id }),
            Event::Saved { id, submissions } => convert_message_event(id, &|message| Observation::Saved {
                id: message.id,
                submissions: submissions.clone(),
            }),
            Event::Read { from, text, .. } => {
                Observation::Read { from: from.0 as usize, to: self.index, sha256: hash_text(&text) }
            }
            Event::FileProgressed { id, state: MessageState::Delivered } => {
                convert_message_event(id, &|message| Observation::FileDelivered { id: message.id })
            }
            Event::FileRead { from, name, content } => {
                let id = name.parse().unwrap_or(u64::MAX);
                Observation::FileRead { id, from: from.0 as usize, to: self.index, sha256: hash_text(&*content) }
            }
            Event::CellsMissed => {
                self.state.send_modify(|state| state.missed_count += 1);
                Observation::Missed { client: self.index }
            }
            Event::Traffic { round, mailbox, cells_sent, polls_sent, bytes_sent, bytes_received } => {
                self.state.send_modify(|state| _ = state.reported_rounds.insert(mailbox, round));
                let bytes = ByteCounts { sent: bytes_sent, received: bytes_received };
                Observation::Traffic { round, client: self.index, cells_sent, polls_sent, bytes }
            }
            // Delivery is taken from the ledger's commits, which also cover a sender that has left.
            _ => return,
        });
    }
}
