//! `qpost network list`.

use anyhow::Result;
use qpost_admin::{Invitee, Organizer, Revocation};
use qpost_protocol::revocation::OnlineRevocation;
use qpost_runtime::Clock;
use serde::Serialize;
use serde_json::json;

use super::orders::describe_rendezvous_names;
use crate::output::{print_fields, print_json, print_line};

#[derive(Serialize)]
struct Row<'a> {
    id: usize,
    name: &'a str,
    state: &'static str,
    /// Whether only online keys have revoked the client.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_revoked_online: bool,
    expiry_unix_millis: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    address: Option<&'a str>,
}

fn list_rows(invitees: &[Invitee]) -> Vec<Row<'_>> {
    let unix_millis = Clock::from_system().get_unix_millis();
    let rows = invitees.iter().enumerate().map(|(id, invitee)| {
        let address = invitee.endpoint.as_ref().map(|endpoint| endpoint.address.as_str());
        let state = match invitee.revocation {
            Revocation::Confirmed | Revocation::Online(OnlineRevocation::Revoked(_)) => "revoked",
            Revocation::Online(OnlineRevocation::Suspended(_)) => "suspended",
            Revocation::Online(OnlineRevocation::Reinstated(_)) => "joined",
            Revocation::Signed => "revoking",
            Revocation::None if invitee.name.is_empty() => "unknown",
            Revocation::None if invitee.is_absent => "absent",
            Revocation::None if address.is_some() => "confirmed",
            Revocation::None if invitee.has_joined => "joined",
            Revocation::None if invitee.is_expired(unix_millis) => "expired",
            Revocation::None => "invited",
        };
        let is_revoked_online = invitee.is_revoked() && matches!(invitee.revocation, Revocation::Online(_));
        Row {
            id,
            name: &invitee.name,
            state,
            is_revoked_online,
            expiry_unix_millis: invitee.expiry_unix_millis,
            address,
        }
    });
    rows.collect()
}

pub fn print_registry(organizer: &Organizer, json: bool) -> Result<()> {
    let registry = organizer.get_registry();
    let network: String = organizer.get_network().0.iter().map(|byte| format!("{byte:02x}")).collect();
    let (servers, clients) = (list_rows(&registry.servers), list_rows(&registry.clients));
    if json {
        return print_json(&json!({
            "network": network,
            "parameters": registry.parameters,
            "rendezvous_names": registry.rendezvous.names,
            "servers": servers,
            "clients": clients,
        }));
    }
    print_line(format!("Network {network}"))?;
    match &registry.parameters {
        None => print_line("  not founded yet")?,
        Some(parameters) => print_fields(&[
            ("round length", format!("{:?}", parameters.get_round_duration())),
            ("mailboxes", format!("{} of {} assigned", clients.len(), parameters.client_capacity)),
            ("min_threshold", parameters.min_threshold.to_string()),
            ("epoch_rounds", parameters.epoch_rounds.to_string()),
            ("retention_rounds", parameters.retention_rounds.to_string()),
            ("storage_budget_bytes", parameters.storage_budget_bytes.to_string()),
            ("rendezvous names", describe_rendezvous_names(organizer)),
        ])?,
    }
    for (title, rows) in [("Servers", servers), ("Clients", clients)] {
        print_line(format!("\n{title}"))?;
        for Row { id, name, state, is_revoked_online, address, .. } in rows {
            // A volunteer chose the address, so it may hold terminal control characters.
            let address = address.map_or(String::new(), |address| format!("  {}", address.escape_debug()));
            let remark = if is_revoked_online { "  (by revoke-online)" } else { "" };
            print_line(format!("{id:6}  {state:9}  {name}{address}{remark}"))?;
        }
    }
    print_line("\nJoins and revocations are confirmed by `qpost network import-members`.")
}
