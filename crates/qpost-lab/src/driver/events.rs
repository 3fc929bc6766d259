//! Applies and records the events of a workload.

use anyhow::Result;
use qpost_admin::{ParameterChanges, format_client_name};

use super::{Cluster, Driver};
use crate::node::client::{ClientCommand, Withdrawal};
use crate::node::server::FaultPlan;
use crate::record::{Observation, Shard};
use crate::workload::{Action, DiskState, Event};

impl<F: Cluster> Driver<'_, F> {
    /// Plans the faults of the process of `server` that runs from the event with index `first_index` on.
    pub(super) fn send_fault_plan(&mut self, server: usize, first_index: usize) -> Result<()> {
        let get_time = |event: &Event| self.record.timeline.to_unix_millis(event.get_time());
        let corruption = self.workload.events.iter().find_map(|event| match &event.action {
            Action::ServerCorrupt { server: target, corruption } if *target == server => {
                Some((get_time(event), corruption.clone()))
            }
            _ => None,
        });
        let mut later_events = self.workload.events[first_index..].iter();
        let end = later_events.find_map(|event| match event.action {
            Action::ServerKill { server: target, phase } if target == server => {
                Some(phase.map(|phase| (get_time(event), phase)))
            }
            Action::ServerRestart { server: target, .. } if target == server => Some(None),
            _ => None,
        });
        let watched_clients = self.committee_kills.list_clients().collect();
        self.cluster.set_fault_plan(server, FaultPlan { kill: end.flatten(), corruption, watched_clients })
    }

    fn record_event(&mut self, event: Event) {
        tracing::info!(?event, "applied");
        self.record.observations.push((self.cluster.get_unix_millis(), Observation::Applied(event)));
    }

    /// Records a kill of `server` at the time of `event`, unless the server was already dead.
    fn record_kill(&mut self, server: usize, event: &Event) {
        self.paused_servers.remove(&server);
        if self.running_servers.remove(&server) {
            self.record_event(Event { action: Action::ServerKill { server, phase: None }, ..*event });
        }
    }

    pub(super) fn admit_server(&mut self, server: usize) -> Result<()> {
        self.has_new_servers = true;
        self.cluster.admit_server(server)
    }

    /// Starts a process that runs from the event with index `first_index` on.
    pub(super) fn start_server(&mut self, server: usize, first_index: usize) -> Result<()> {
        self.cluster.start_server(server)?;
        self.running_servers.insert(server);
        self.send_fault_plan(server, first_index)
    }

    /// Passes the new `members` of `group` to this machine's clients among them and among the earlier ones.
    fn set_group_members(&mut self, group: usize, members: &[usize]) -> Result<()> {
        let old_members = self.group_members.insert(group, members.to_vec()).unwrap_or_default();
        for &client in
            old_members.iter().chain(members).filter(|&&client| self.options.shard.clients.contains_node(client))
        {
            self.cluster
                .command_client(client, ClientCommand::SetMembership { group, is_member: members.contains(&client) })?;
        }
        match self.options.shard.clients.contains_node(members[0]) {
            true => {
                self.cluster.command_client(members[0], ClientCommand::SetMembers { group, members: members.to_vec() })
            }
            false => Ok(()),
        }
    }

    /// Applies and records an event, unless it is another machine's or changes nothing. `index` is that of
    /// the workload's event that causes it.
    pub(super) fn apply_event(&mut self, index: usize, event: &Event) -> Result<()> {
        let id = self.next_message_id;
        match event.action {
            _ if event.action.is_send() => self.next_message_id += 1,
            Action::ServerJoin { server } => self.admit_server(server)?,
            _ => {}
        }
        let Shard { servers, clients } = self.options.shard;
        if event.action.get_server().is_some_and(|server| !servers.contains_node(server))
            || event.action.get_client().is_some_and(|client| !clients.contains_node(client))
        {
            return Ok(());
        }
        match event.action {
            Action::Send { from, to, bytes } => {
                return self.cluster.command_client(from, ClientCommand::Send { id, to, bytes });
            }
            Action::SendFile { from, to, bytes } => {
                return self.cluster.command_client(from, ClientCommand::SendFile { id, to, bytes });
            }
            Action::SendGroup { from, group, bytes } => {
                return self.cluster.command_client(from, ClientCommand::SendGroup { id, group: Some(group), bytes });
            }
            Action::Announce { from, bytes } => {
                return self.cluster.command_client(from, ClientCommand::SendGroup { id, group: None, bytes });
            }
            Action::GroupMembers { group, ref members } => return self.set_group_members(group, members),
            Action::NetworkAnnouncers { clients: ref announcers } if clients.index == Some(0) => {
                let names = Vec::from_iter(announcers.iter().map(|&client| format_client_name(client)));
                self.cluster.submit_order(&|organizer| organizer.set_announcers(&names))?;
            }
            Action::ClientOffline { client } if self.offline_clients.insert(client) => {
                let previous_round = self.record.timeline.first_round + event.get_time() as u64 - 1;
                let timeout_millis = self.record.timeline.round_millis / 10;
                self.cluster.command_client(client, ClientCommand::Stop { previous_round, timeout_millis })?;
            }
            Action::ClientOnline { client } if self.offline_clients.remove(&client) => {
                // A cold client has the random servers of its invitation. Thousands would otherwise ask the same few.
                if self.has_new_servers && !self.options.cold_clients.contains(&client) {
                    self.cluster.update_bootstrap(client)?;
                }
                self.cluster.command_client(client, ClientCommand::Start)?;
            }
            Action::ClientCrash { client } if self.offline_clients.insert(client) => {
                self.cluster.apply_fault(&event.action)?;
            }
            Action::ClientBackup { .. } | Action::ClockStep { .. } | Action::NetworkRestart { .. } => {
                self.cluster.apply_fault(&event.action)?
            }
            Action::ClientCancel { client } => {
                self.cluster.command_client(client, ClientCommand::Withdraw(Withdrawal::Cancel))?
            }
            Action::ClientDelete { client, peer } => {
                self.cluster.command_client(client, ClientCommand::Withdraw(Withdrawal::Delete { peer }))?
            }
            Action::ClientRestore { client } => {
                self.offline_clients.insert(client);
                self.cluster.apply_fault(&event.action)?;
            }
            Action::CommitteeKill { .. } => {
                self.committee_kills.arm_kill(index);
                return Ok(());
            }
            Action::ServerStop { server } if self.running_servers.remove(&server) => {
                self.cluster.stop_server(server)?
            }
            Action::ServerKill { server, phase: None } => {
                self.record_kill(server, event);
                return self.cluster.kill_server(server);
            }
            Action::ServerRestart { server, disk } => {
                self.cluster.kill_server(server)?;
                self.cluster.wait_for_exit(server);
                // Collects the report of a kill at a phase before the next process starts.
                self.run_until(event.get_time())?;
                self.record_kill(server, event);
                match disk {
                    DiskState::Keep => {}
                    DiskState::Wipe => self.cluster.wipe_disk(server)?,
                    DiskState::Stale => self.cluster.restore_disk(server, index)?,
                }
                self.start_server(server, index + 1)?;
            }
            Action::ServerPause { server }
                if self.running_servers.contains(&server) && self.paused_servers.insert(server) =>
            {
                self.cluster.set_server_paused(server, true)?;
            }
            Action::ServerResume { server }
                if self.paused_servers.remove(&server) && self.running_servers.contains(&server) =>
            {
                self.cluster.set_server_paused(server, false)?;
            }
            Action::ServerJoin { server } => self.start_server(server, index + 1)?,
            // The server's fault plan applies the corruption.
            Action::ServerCorrupt { .. } => {}
            Action::NetworkPartition { .. }
            | Action::NetworkDelay { .. }
            | Action::NetworkHeal
            | Action::NetworkLoss { .. }
            | Action::NetworkDisconnect { .. }
            | Action::NetworkStall(_) => {
                self.cluster.apply_fault(&event.action)?;
                // Every machine applies the event. The first client host records it, since its record survives.
                if clients.index != Some(0) {
                    return Ok(());
                }
            }
            Action::NetworkOrder { min_threshold, client_capacity } if clients.index == Some(0) => {
                let changes = ParameterChanges { min_threshold, client_capacity, ..Default::default() };
                self.cluster.submit_order(&|organizer| organizer.set_parameters(&changes))?;
            }
            // The server reports a kill at a phase itself, and the other events change nothing.
            _ => return Ok(()),
        }
        self.record_event(event.clone());
        Ok(())
    }
}
