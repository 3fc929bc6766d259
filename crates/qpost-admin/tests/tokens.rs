//! Tokens whose content is mutated under a valid checksum.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use qpost_admin::monitor::{MembersFile, MonitorCredential};
use qpost_admin::restart::{Survey, SurveyRequest};
use qpost_admin::{
    OperatorGrant, OrderFile, ProvisionOptions, RevocationKey, ServerHost, Token, decode_token, encode_token,
    provision_network,
};
use qpost_protocol::admission::{Endpoint, Genesis, Invitation, ServerAdmission};
use qpost_protocol::keys::{Secret, Signed};
use qpost_protocol::{ClientId, ServerId};
use qpost_simulation::{Simulation, TrackingAllocator, append_checksum, fuzz_parser, remove_checksum};

#[global_allocator]
static ALLOCATOR: TrackingAllocator = TrackingAllocator;

/// Returns the encoding of `value` without its checksum.
fn encode_content<T: Token>(value: &T) -> Vec<u8> {
    let content = remove_checksum(&value.encode_current());
    assert_eq!(create_token::<T>(&content), encode_token(value));
    content
}

fn create_token<T: Token>(content: &[u8]) -> String {
    format!("qpost-{}:{}", T::KIND, BASE64URL_NOPAD.encode(&append_checksum(content)))
}

#[test]
fn fuzz_token_content_causes_no_panic_or_large_allocation() {
    let mut simulation = Simulation::new(1);
    let mut add_host = |name: String| {
        let host = simulation.add_host(&name);
        ServerHost { environment: simulation.get_environment(host), address: format!("{name}:7400") }
    };
    let servers = Vec::from_iter((0..10).map(|index| add_host(format!("server{index}"))));
    let [organizer, client] = ["organizer", "client"].map(|name| add_host(name.to_owned()).environment);
    let options = ProvisionOptions { seed: Some(1), ..ProvisionOptions::new(Duration::from_secs(10)) };
    let genesis = provision_network(&organizer, &servers, &[client], &options).unwrap().genesis;
    let server = &genesis.value.servers[0];
    let endpoint = &server.keys.value.endpoint;
    let invitation = Invitation {
        network: server.grant.value.invitation_key,
        grant: genesis.value.clients[0].grant.clone(),
        invitation_seed: Secret::from_bytes([1; 32]),
        min_threshold: 2,
        checkpoint: None,
        extra_grants: Vec::new(),
        max_earlier_lineage: None,
        bootstrap: vec![endpoint.clone()],
    };
    let seeds =
        [encode_content(&genesis), encode_content(server), encode_content(endpoint), encode_content(&invitation)];
    let mut decoded_counts = [0; 4];
    let mut seed_indices = (0..seeds.len()).cycle();
    fuzz_parser(&seeds, 2000, |content| {
        macro_rules! decode_as {
            ($($kind:ty),*) => { $(decode_token::<$kind>(&create_token::<$kind>(content)).is_ok())|* };
        }
        let is_decoded =
            decode_as!(Endpoint, ServerAdmission, Signed<Genesis>, Invitation<ClientId>, Invitation<ServerId>)
                | decode_as!(
                    OrderFile,
                    MembersFile,
                    OperatorGrant,
                    RevocationKey,
                    MonitorCredential,
                    Survey,
                    SurveyRequest
                );
        decoded_counts[seed_indices.next().unwrap()] += usize::from(is_decoded);
        is_decoded
    });
    assert!(decoded_counts.iter().all(|&count| count > 21), "decoded_counts is {decoded_counts:?}");
}

#[test]
fn fuzz_email_yields_no_other_invitation() {
    let token = include_str!("released/invitation.txt");
    let find_token = |text: &str| decode_token::<Invitation<ClientId>>(text).ok().map(|found| encode_token(&found));
    let (expected, (start, end)) = (find_token(token).unwrap(), token.split_at(70));
    fuzz_parser(&[format!("Dear Ana,\r\n> {start}=\r\n> {end}Regards")], 1000, |email| {
        find_token(&String::from_utf8_lossy(email)).inspect(|found| assert_eq!(*found, expected)).is_some()
    });
}

#[test]
fn order_of_0_1_0_is_still_authentic() {
    let file: OrderFile = decode_token(include_str!("released/order.txt")).unwrap();
    assert_eq!(file.orders[0].value, qpost_protocol::admission::Order::RevokeClient(ClientId(1)));
    assert!(file.orders[0].is_authentic(file.network));
}

#[test]
fn invitation_of_0_1_0_has_one_mailbox() {
    let invitation: Invitation<ClientId> = decode_token(include_str!("released/invitation.txt")).unwrap();
    assert!(
        invitation.grant.is_signed_by(invitation.network, &invitation.network) && invitation.extra_grants.is_empty()
    );
}
