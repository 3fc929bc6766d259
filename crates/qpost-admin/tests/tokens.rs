//! Tokens whose content is mutated under a valid checksum.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use qpost_admin::{ProvisionOptions, ServerHost, Token, decode_token, encode_token, provision_network};
use qpost_protocol::admission::{Endpoint, Genesis, Invitation, ServerAdmission};
use qpost_protocol::keys::{Secret, Signed};
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Rng;
use qpost_simulation::{Simulation, TrackingAllocator, mutate_bytes};

#[global_allocator]
static ALLOCATOR: TrackingAllocator = TrackingAllocator;

/// serde reserves at most 1 MiB for a sequence, whatever its stated length.
const MAX_ALLOCATION_BYTES: usize = 2 << 20;

fn create_token<T: Token>(content: &[u8]) -> String {
    let record = [&[T::VERSION], content].concat();
    let record = [&record, &blake3::hash(&record).as_bytes()[..8]].concat();
    format!("qpost-{}:{}", T::KIND, BASE64URL_NOPAD.encode(&record))
}

/// Decodes mutations of `value` as several kinds of token.
fn decode_mutations<T: Token>(value: &T, rng: &mut Rng) {
    let record = value.encode_current();
    let original = &record[1..record.len() - 8];
    assert_eq!(create_token::<T>(original), encode_token(value));
    ALLOCATOR.take_max_allocation_bytes();
    let mut decoded_count = 0;
    for _ in 0..500 {
        let mut content = original.to_vec();
        mutate_bytes(rng, &mut content);
        macro_rules! decode_as {
            ($($kind:ty),*) => {$(
                decoded_count += usize::from(decode_token::<$kind>(&create_token::<$kind>(&content)).is_ok());
            )*};
        }
        decode_as!(Endpoint, ServerAdmission, Signed<Genesis>, Invitation<ClientId>, Invitation<ServerId>);
        decode_as!(
            qpost_admin::OrderFile,
            qpost_admin::monitor::MembersFile,
            qpost_admin::OperatorGrant,
            qpost_admin::RevocationKey
        );
    }
    assert!(decoded_count > 20, "decoded_count is {decoded_count} for {}", T::KIND);
    assert!(ALLOCATOR.take_max_allocation_bytes() <= MAX_ALLOCATION_BYTES);
}

#[test]
fn mutated_tokens_cause_no_panic_or_large_allocation() {
    let mut simulation = Simulation::new(1);
    let mut add_host = |name: String| {
        let host = simulation.add_host(&name);
        ServerHost { environment: simulation.get_environment(host), address: format!("{name}:7400") }
    };
    let servers = Vec::from_iter((0..10).map(|index| add_host(format!("server{index}"))));
    let [organizer, client] = ["organizer", "client"].map(|name| add_host(name.to_owned()).environment);
    let options = ProvisionOptions { seed: Some(1), ..ProvisionOptions::new(Duration::from_secs(10)) };
    let genesis = provision_network(&organizer, &servers, &[client], &options).unwrap().genesis;
    let (server, mut rng) = (&genesis.value.servers[0], simulation.create_rng());
    let endpoint = &server.keys.value.endpoint;
    let invitation = Invitation {
        network: server.grant.value.invitation_key,
        grant: genesis.value.clients[0].grant.clone(),
        invitation_seed: Secret::from_bytes([1; 32]),
        min_threshold: 2,
        checkpoint: None,
        extra_grants: Vec::new(),
        bootstrap: vec![endpoint.clone()],
    };
    decode_mutations(&genesis, &mut rng);
    decode_mutations(server, &mut rng);
    decode_mutations(endpoint, &mut rng);
    decode_mutations(&invitation, &mut rng);
}

#[test]
fn order_of_0_1_0_is_still_authentic() {
    let file: qpost_admin::OrderFile = decode_token(include_str!("released/order.txt")).unwrap();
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
