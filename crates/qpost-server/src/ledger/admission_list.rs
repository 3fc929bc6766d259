//! The ledger's admissions and revocations, as the organizer's monitor gets them.

use qpost_protocol::query::{AdmissionList, AdmittedServer};

use super::state::LedgerState;

impl LedgerState {
    pub fn build_admission_list(&self) -> AdmissionList {
        let members = self.members.values().map(|member| AdmittedServer {
            grant: member.admission.grant.clone(),
            endpoint: Some(member.get_endpoint().clone()),
            is_member: true,
            departure_round: None,
        });
        let former_members = self.departures.grants.iter().map(|(id, grant)| {
            let (endpoint, departure_round) =
                self.departures.servers.get(id).and_then(|server| server.last_contact.clone()).unzip();
            AdmittedServer { grant: grant.clone(), endpoint, is_member: false, departure_round }
        });
        let mut servers: Vec<_> = members.chain(former_members).collect();
        servers.sort_by_key(|server| server.grant.value.id);
        let clients: Vec<_> = self.directory.iter_admissions().map(|client| client.grant.clone()).collect();
        let mut revoked = (*self.revocations.targets).clone();
        // The orders of 0.1.0 have no name.
        let server_grants = servers.iter().map(|server| &server.grant.value);
        revoked
            .servers
            .extend(server_grants.filter(|grant| self.revocations.servers.contains(grant.id)).map(Into::into));
        let client_grants = clients.iter().map(|grant| &grant.value);
        revoked
            .clients
            .extend(client_grants.filter(|grant| self.revocations.clients.contains(grant.id)).map(Into::into));
        AdmissionList { servers, clients, revoked, online_revocations: self.revocations.list_online_revocations() }
    }
}
