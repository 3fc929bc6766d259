//! Acts as the user of one client in the workload's groups.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use qpost_admin::format_client_name;
use qpost_client::{Client, MAX_GROUP_WRITERS, MemberChanges, Membership, Obstacle};
use qpost_protocol::ClientId;
use tokio::sync::watch;

use super::Sink;
use crate::history::GroupEvent;
use crate::record::Observation;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A restore of the owner can remove a group before its first invitation.
const INVITATION_TIMEOUT: Duration = Duration::from_secs(900);
const NAME_PREFIX: &str = "group";

#[derive(Default)]
struct State {
    /// The groups of which the workload has made the client a member, and has not removed it.
    expected_groups: BTreeSet<usize>,
    /// By owned group: the changes that the client has applied, and the last that it has reported as delivered.
    change_counts: BTreeMap<usize, [usize; 2]>,
}

/// The lab's state of one client's groups.
pub(super) struct GroupNode {
    client: usize,
    sink: Sink,
    state: watch::Sender<State>,
}

/// Returns the workload's index of the group with `name`. The announcements have none.
pub(super) fn parse_group_index(name: &str) -> Option<usize> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok()
}

impl GroupNode {
    pub fn new(client: usize, sink: Sink) -> Self {
        Self { client, sink, state: watch::Sender::default() }
    }

    pub fn report_event(&self, event: GroupEvent) {
        (self.sink)(Observation::Group(event));
    }

    pub fn set_membership(&self, group: usize, is_member: bool) {
        self.state.send_modify(|state| match is_member {
            true => _ = state.expected_groups.insert(group),
            false => _ = state.expected_groups.remove(&group),
        });
    }

    /// Gives `group` exactly `members`, and creates it if the client lacks it.
    pub async fn set_members(&self, client: &Client, group: usize, members: Vec<usize>) -> Result<()> {
        let (name, names) = (format!("{NAME_PREFIX}{group}"), members.iter().map(|&member| format_client_name(member)));
        let mut add = Vec::from_iter(names.skip(1));
        let add_read_only = add.split_off(add.len().min(MAX_GROUP_WRITERS));
        let mut changes = MemberChanges { add, add_read_only, remove: Vec::new() };
        match client.resolve_group(&name, qpost_client::GroupPurpose::Manage).await {
            Ok(card) => {
                let removed = card.members.into_iter().filter(|member| !members.contains(&(member.id.0 as usize)));
                changes.remove.extend(removed.map(|member| member.name));
                client.change_members(card.summary.id, changes).await?
            }
            Err(_) => client.create_group(&name, changes).await?,
        };
        self.report_change(group, members);
        Ok(())
    }

    fn report_change(&self, group: usize, members: Vec<usize>) {
        self.state.send_modify(|state| state.change_counts.entry(group).or_default()[0] += 1);
        self.report_event(GroupEvent::Changed { group, members });
    }

    /// Returns the identifier of `group` or of the announcements once the client may write, or `None` once it is removed,
    /// or at once unless it `may_wait`.
    pub async fn wait_until_writable(
        &self,
        client: &Client,
        group: Option<usize>,
        may_wait: bool,
    ) -> Result<Option<ClientId>> {
        let start = tokio::time::Instant::now();
        loop {
            group.filter(|_| start.elapsed() > INVITATION_TIMEOUT).inspect(|&group| self.set_membership(group, false));
            let mut writable = client.list_groups().await?.into_iter().filter(|summary| summary.can_write);
            let id = writable.find(|summary| parse_group_index(&summary.name) == group).map(|summary| summary.id);
            if id.is_some()
                || !may_wait
                || group.is_some_and(|group| !self.state.borrow().expected_groups.contains(&group))
            {
                return Ok(id);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Accepts every invitation, confirms the members after a restore, and reports each change once it is delivered.
    pub async fn follow_groups(&self, client: &Client) -> Result<Infallible> {
        loop {
            self.state.subscribe().wait_for(|state| !state.expected_groups.is_empty()).await?;
            let change_counts = self.state.borrow().change_counts.clone();
            for summary in client.list_groups().await? {
                let Some(group) = parse_group_index(&summary.name) else { continue };
                // The owner can withdraw the invitation meanwhile.
                if summary.membership == Membership::Invited && client.accept_group(summary.id).await.is_ok() {
                    self.report_event(GroupEvent::Joined { group, client: self.client });
                }
                if summary.obstacle == Some(Obstacle::UnconfirmedMembers) {
                    // The user's confirmation is a change, which can add a removed member again.
                    let card = match client.confirm_members(summary.id).await {
                        Err(qpost_client::ClientError::Group(qpost_client::GroupError::UnstatedCauses(_))) => continue,
                        result => result?,
                    };
                    let others = card.members.iter().map(|member| member.id.0 as usize).filter(|&id| id != self.client);
                    self.report_change(group, Vec::from_iter([self.client].into_iter().chain(others)));
                }
                let [change_count, reported_count] = change_counts.get(&group).copied().unwrap_or_default();
                if reported_count < change_count && summary.obstacle.is_none() && !summary.is_removal_pending {
                    self.state.send_modify(|state| state.change_counts.entry(group).or_default()[1] = change_count);
                    self.report_event(GroupEvent::RemovalsDelivered { group, change_count });
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
