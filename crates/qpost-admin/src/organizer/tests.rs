use qpost_protocol::admission::{ClientKeys, ServerKeys};
use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::query::AdmissionList;
use qpost_protocol::revocation::OnlineRevocation;
use qpost_simulation::{append_checksum, fuzz_parser, remove_checksum};

use super::storage::{GENESIS_FILE, REGISTRY_FILE};
use super::*;
use crate::test_support::create_memory_environment;

const LIFETIME: Duration = Duration::from_secs(3600);
const OPTIONS: FoundingOptions = FoundingOptions {
    round_duration: Duration::from_secs(60),
    start_unix_millis: 0,
    client_capacity: 3,
    row_count: 0,
    changes: ParameterChanges {
        min_threshold: None,
        epoch_rounds: None,
        retention_rounds: None,
        storage_budget_bytes: None,
        client_capacity: None,
    },
};

fn split_names(names: &str) -> Vec<String> {
    names.split(' ').map(String::from).collect()
}

fn admit_servers(organizer: &mut Organizer, operators: &str) -> Vec<ServerAdmission> {
    let admit_server = |invitation: &Invitation<ServerId>| {
        let index = invitation.grant.value.id.0;
        let key = ExchangeKey([index as u8; 32]);
        let endpoint = Endpoint { address: format!("127.0.0.1:{}", 7400 + index), transport_key: key };
        invitation.admit_keys(ServerKeys {
            endpoint,
            verifying_key: invitation.network,
            first_epoch_key: key,
            first_chain_key: invitation.network,
        })
    };
    organizer.invite_servers(&split_names(operators), LIFETIME).unwrap().iter().map(admit_server).collect()
}

fn create_founded_organizer() -> Organizer {
    let mut organizer = Organizer::create(&create_memory_environment()).unwrap();
    let admissions = admit_servers(&mut organizer, "a a b b c c d d e e");
    organizer.found_network(admissions, &OPTIONS).unwrap();
    organizer
}

fn assert_error<T>(result: Result<T, AdminError>, expected: &str) {
    let message = result.err().unwrap().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn founding_is_durable_and_happens_once() {
    let organizer = create_founded_organizer();
    assert_error(Organizer::create(&organizer.environment), "already holds organizer.key");
    let mut reopened = Organizer::open(&organizer.environment).unwrap();
    assert_eq!(reopened.get_registry(), organizer.get_registry());
    let (genesis, network) = (reopened.read_genesis().unwrap(), organizer.get_network());
    assert!(genesis.is_signed_by(network, &network) && genesis.value.parameters.is_signed_by(network, &network));
    assert_error(reopened.found_network(genesis.value.servers, &OPTIONS), "already founded");
}

#[test]
fn founding_refuses_bad_admissions_and_changes_nothing() {
    let mut organizer = Organizer::create(&create_memory_environment()).unwrap();
    let admissions = admit_servers(&mut organizer, "a b c d e f g h i j");
    let registry = organizer.get_registry().clone();
    let mut altered = admissions.clone();
    altered[4].keys.value.endpoint.address = "127.0.0.1:1".into();
    assert_error(organizer.found_network(altered, &OPTIONS), "server 4 is not signed");
    assert_error(
        organizer.found_network([&admissions[..9], &admissions[..1]].concat(), &OPTIONS),
        "server 0 is given twice",
    );
    assert_error(organizer.found_network(admissions[..9].to_vec(), &OPTIONS), "but got 9");
    assert_error(organizer.invite_clients(&split_names("ana"), LIFETIME), "not founded");
    assert_eq!(Organizer::open(&organizer.environment).unwrap().get_registry(), &registry);
}

#[test]
fn founding_counts_unused_invitations_toward_the_operator_limit() {
    let mut organizer = Organizer::create(&create_memory_environment()).unwrap();
    let admissions = admit_servers(&mut organizer, "a a b b c c d d e e A");
    assert_error(organizer.found_network(admissions[..10].to_vec(), &OPTIONS), "would run 3 of 11");
    organizer.revoke_server(ServerId(10)).unwrap();
    assert_error(organizer.found_network(admissions.clone(), &OPTIONS), "server 10 is revoked");
    organizer.found_network(admissions[..10].to_vec(), &OPTIONS).unwrap();
}

#[test]
fn only_confirmed_servers_raise_the_operator_limit() {
    let mut organizer = create_founded_organizer();
    let admissions = admit_servers(&mut organizer, "f g h i");
    assert_error(organizer.invite_servers(&split_names("A"), LIFETIME), "would run 3 of 11");
    organizer.confirm_servers(&admissions).unwrap();
    let invitations = organizer.invite_servers(&split_names("A"), LIFETIME).unwrap();
    assert_eq!((invitations[0].grant.value.id, invitations[0].bootstrap.len()), (ServerId(14), 14));
}

#[test]
fn client_invitations_are_unique_bounded_and_atomic() {
    let mut organizer = create_founded_organizer();
    assert_error(organizer.invite_clients(&split_names("ana ben ANA"), LIFETIME), "already invited");
    assert_error(organizer.invite_clients(&split_names("a b c d"), LIFETIME), "only 3 of");
    let invitations = organizer.invite_clients(&split_names("ana ben"), LIFETIME).unwrap();
    assert_eq!((invitations[1].grant.value.id, invitations[1].min_threshold), (ClientId(1), 2));

    organizer.revoke_client(ClientId(0)).unwrap();
    assert_error(organizer.reissue_client(ClientId(0), LIFETIME), "is revoked");
    organizer.invite_clients(&split_names("Ana"), LIFETIME).unwrap();
    assert_eq!(organizer.get_registry().find_clients("ana").unwrap(), [ClientId(2)]);

    let reissued = organizer.reissue_client(ClientId(1), 2 * LIFETIME).unwrap().grant.value;
    assert_eq!(reissued.id, ClientId(1));
    assert_ne!(reissued.invitation_key, invitations[1].grant.value.invitation_key);
}

#[test]
fn threshold_that_the_shrinkage_alert_names_needs_no_import_of_the_grown_membership() {
    let mut organizer = create_founded_organizer();
    organizer.invite_operators(&Vec::from_iter((0..15).map(|index| (format!("group {index}"), 2)))).unwrap();
    let create_changes = |threshold| ParameterChanges { min_threshold: Some(threshold), ..Default::default() };
    assert_error(organizer.set_parameters(&create_changes(9)), "import-members");
    organizer.set_parameters(&create_changes(8)).unwrap();
}

#[test]
fn orders_are_signed_and_omit_revoked_servers() {
    let mut organizer = create_founded_organizer();
    let changes = ParameterChanges { min_threshold: Some(4), ..Default::default() };
    assert_error(organizer.set_parameters(&changes), "must be 1 to 3");
    let file = organizer.set_parameters(&ParameterChanges { epoch_rounds: Some(30), ..Default::default() }).unwrap();
    let Order::SetParameters(parameters) = &file.orders[0].value else { panic!("expected SetParameters") };
    assert_eq!((parameters.value.serial, parameters.value.epoch_rounds), (1, 30));

    let file = organizer.revoke_server(ServerId(3)).unwrap();
    assert!(file.orders[0].is_signed_by(file.network, &organizer.get_network()));
    assert!(matches!(file.confirmers, Confirmers::Membership(credential) if credential.bootstrap.len() == 9));
    assert_error(organizer.revoke_server(ServerId(10)), "no server with id 10");
}

#[test]
fn create_keeps_a_directory_whose_key_was_moved_away() {
    let organizer = create_founded_organizer();
    let environment = &organizer.environment;
    for (removed_name, expected) in [(ORGANIZER_KEY_FILE, GENESIS_FILE), (GENESIS_FILE, REGISTRY_FILE)] {
        environment.disk.remove_file(removed_name).unwrap();
        assert_error(Organizer::create(environment), expected);
    }
    assert_eq!(&storage::read_registry(environment).unwrap(), organizer.get_registry());
}

#[test]
fn passphrase_protects_the_key() {
    let environment = create_memory_environment();
    let organizer = Organizer::create_protected(&environment, || Passphrase::new("right").map(Some)).unwrap();
    let stored = environment.disk.read_file(ORGANIZER_KEY_FILE).unwrap().unwrap();
    assert!(!stored.windows(32).any(|bytes| bytes == organizer.seed.expose_bytes()));
    assert_error(Organizer::open(&environment), "organizer.key has a passphrase");
    assert_error(Organizer::open_protected(&environment, || Passphrase::new("wrong")), "passphrase");
    Organizer::open_protected(&environment, || Passphrase::new("right")).unwrap().change_passphrase(None).unwrap();
    assert_eq!(Organizer::open(&environment).unwrap().get_network(), organizer.get_network());
}

#[test]
fn lookalike_of_an_operator_or_a_revoked_client_is_refused() {
    let mut organizer = create_founded_organizer();
    organizer.invite_clients(&split_names("desk"), LIFETIME).unwrap();
    organizer.revoke_client(ClientId(0)).unwrap();
    assert_error(organizer.invite_clients(&split_names("d\u{435}sk"), LIFETIME), "looks like \"desk\"");
    assert_error(organizer.invite_servers(&split_names("\u{430}"), LIFETIME), "looks like \"a\"");
}

#[test]
fn sheet_imported_again_adds_only_new_rows_and_keeps_their_columns() {
    let mut organizer = create_founded_organizer();
    let import_text = |organizer: &mut Organizer, text| {
        organizer.import_clients(&Sheet::parse_text("file", text, "name").unwrap(), LIFETIME).unwrap()
    };
    import_text(&mut organizer, "name\nana\nben\n");
    organizer.revoke_client(ClientId(1)).unwrap();
    let import = import_text(&mut organizer, "Phone;Name;Note\n1;Ana;\n+48 12;cy;=A1&B1\n3;ben;\n");
    assert_eq!((import.new_count, import.known_count, import.revoked_names), (1, 2, split_names("ben")));
    let expected = "\u{feff}Phone;Name;Note;invitation\n+48 12;cy;'=A1&B1;qpost-client-invitation:";
    assert!(import.output.starts_with(expected) && import.output.lines().count() == 2, "{}", import.output);
}

#[test]
fn import_refuses_a_changed_mailbox_count_of_an_invited_client() {
    let mut organizer = create_founded_organizer();
    let mut import_text =
        |text: &str| organizer.import_clients(&Sheet::parse_text("file", text, "name").unwrap(), LIFETIME);
    import_text("name,mailboxes\ndesk,2").unwrap();
    for cell in ["1", "4"] {
        assert_error(
            import_text(&format!("name,mailboxes\nana,1\ndesk,{cell}")),
            "line 3: \"desk\" was invited with 2",
        );
    }
    assert_error(import_text("name,mailboxes\ndesk,many"), "line 2: mailboxes must be");
    assert_eq!(import_text("name,mailboxes\nana,1\ndesk,2").unwrap().new_count, 1);
    for text in ["name\ndesk", "name,mailboxes\ndesk,"] {
        assert_eq!(import_text(text).unwrap().known_count, 1);
    }
}

#[test]
fn operator_keeps_its_key_as_it_grows_and_loses_it_when_revoked() {
    let mut organizer = create_founded_organizer();
    let import_text = |organizer: &mut Organizer, rows| {
        organizer
            .import_operators(&Sheet::parse_text("file", &format!("operator,servers\n{rows}"), "operator").unwrap())
    };
    let get_key = |organizer: &mut Organizer, slot_count| {
        let grant = organizer.invite_operators(&[("F".into(), slot_count)]).unwrap().remove(0);
        let grant = grant.select_slot(grant.list_server_ids().pop()).unwrap().invitation.grant.value;
        (grant.id.0, grant.invitation_key)
    };
    assert_error(import_text(&mut organizer, "f,1\ng,3"), "would run 3 of 13");
    for rows in ["f,1.5", "f,1.000", "f,0", "f,NaN", "f,70000", "f"] {
        assert_error(import_text(&mut organizer, rows), "line 2: servers must be a whole number");
    }
    assert_error(import_text(&mut organizer, "f,1\ng,1\nTotal,2"), "line 4: the row is the total");
    assert_eq!(import_text(&mut organizer, "f,1.0\ng,1E+00").unwrap().new_count, 2);
    let (_, key) = get_key(&mut organizer, 1);
    assert_eq!(import_text(&mut organizer, "f,2\ng,1").unwrap().new_count, 1);
    assert_eq!(get_key(&mut organizer, 2), (12, key));
    assert_error(organizer.invite_operators(&[("f".into(), 1)]), "cannot go from 2 slots to 1");

    let servers = organizer.get_registry().find_servers("f").unwrap();
    assert_eq!(organizer.revoke_targets(&RevocationTargets { servers, ..Default::default() }).unwrap().orders.len(), 2);
    assert_eq!(import_text(&mut organizer, "f,2").unwrap().revoked_names, ["f"]);
    assert_ne!(get_key(&mut organizer, 1).1, key);
}

#[test]
fn mailboxes_of_one_client_are_reissued_and_revoked_together() {
    let mut organizer = create_founded_organizer();
    let mut import_rows = |rows| {
        organizer
            .import_clients(&Sheet::parse_text("file", &format!("name,mailboxes\n{rows}"), "name").unwrap(), LIFETIME)
    };
    assert_error(import_rows("desk,4"), "only 3 of");
    assert_error(import_rows("desk,256"), "line 2: mailboxes must be");
    import_rows("desk,2\nana,").unwrap();
    let token = crate::encode_token(&organizer.reissue_client(ClientId(1), 2 * LIFETIME).unwrap());
    let Invitation::<ClientId> { grant, extra_grants, .. } = crate::decode_token(&token).unwrap();
    assert!(extra_grants.into_iter().map(|grant| grant.value).eq([Grant { id: ClientId(1), ..grant.value }]));
    assert_eq!(organizer.revoke_client(ClientId(1)).unwrap().orders.len(), 2);
}

#[test]
fn added_mailboxes_are_bounded_repeatable_and_revoked_with_their_owner() {
    let mut organizer = create_founded_organizer();
    let key = ExchangeKey([1; 32]);
    let keys = qpost_protocol::admission::ClientKeys { transport_key: key, link_key: key, message_key: key.0 };
    let owner = organizer.invite_clients(&split_names("desk ana"), LIFETIME).unwrap()[0].admit_keys(keys);
    let add_mailboxes =
        |organizer: &mut Organizer, count| organizer.add_mailboxes(&owner, NonZeroU8::new(count).unwrap());
    assert_error(add_mailboxes(&mut organizer, 1), "must be at least 2");
    assert_error(add_mailboxes(&mut organizer, 3), "only 1 of the network's 3 mailboxes are free");
    let orders = add_mailboxes(&mut organizer, 2).unwrap().orders;
    assert!(
        matches!(&orders[..], [Signed { value: Order::AddMailbox(mailbox), .. }] if mailbox.get_id() == ClientId(2))
    );
    assert!(orders[0].is_authentic(organizer.get_network()));
    assert_eq!(add_mailboxes(&mut organizer, 2).unwrap().orders, orders);
    assert_error(add_mailboxes(&mut organizer, 1), "it has 2, which cannot fall to 1");
    assert_error(add_mailboxes(&mut create_founded_organizer(), 2), "not signed for this network");
    assert_error(organizer.reissue_client(ClientId(2), LIFETIME), "already used");
    assert_eq!(count_client_orders(&organizer.revoke_client(ClientId(0)).unwrap()), (2, 0));
    assert_error(add_mailboxes(&mut organizer, 2), "revoked or suspended");
}

/// Returns an organizer whose client "desk" has 3 mailboxes. An online key has revoked those whose bits are set in `mask`.
fn create_partly_revoked_client(mask: u8) -> Organizer {
    let mut organizer = create_founded_organizer();
    let sheet = Sheet::parse_text("file", "name,mailboxes\ndesk,3", "name").unwrap();
    organizer.import_clients(&sheet, LIFETIME).unwrap();
    let state = OnlineRevocation::Revoked(organizer.get_registration_time());
    organizer.authorize_revoker(mask.count_ones(), LIFETIME).unwrap();
    for index in (0..3).filter(|index| mask & (1 << index) != 0) {
        organizer.registry.clients[index].revocation = Revocation::Online(state);
    }
    assert_eq!(organizer.import_clients(&sheet, LIFETIME).unwrap().revoked_names, ["desk"]);
    organizer
}

/// Returns the numbers of mailboxes that `file` revokes and reinstates.
fn count_client_orders(file: &OrderFile) -> (usize, usize) {
    let count_orders = |is_match: fn(&Order) -> bool| file.orders.iter().filter(|order| is_match(&order.value)).count();
    (
        count_orders(|order| matches!(order, Order::RevokeClientGrant(..))),
        count_orders(|order| matches!(order, Order::ReinstateClient(..))),
    )
}

#[test]
fn client_is_reinstated_after_an_online_revocation_of_any_subset_of_its_mailboxes() {
    let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
    for mask in 1..8 {
        let mut organizer = create_partly_revoked_client(mask);
        let ids = organizer.get_registry().find_clients("desk").unwrap();
        assert_error(organizer.reinstate_clients(&ids), "has not revoked the key");
        assert_eq!(count_client_orders(&organizer.revoke_targets(&targets).unwrap()), (0, 0), "mask is {mask}");
        assert_eq!(count_client_orders(&organizer.reinstate_clients(&ids).unwrap()), (0, 3), "mask is {mask}");
        assert_eq!(count_client_orders(&organizer.revoke_targets(&targets).unwrap()), (0, 3), "mask is {mask}");
    }
}

#[test]
fn permanent_revocation_of_a_partly_revoked_client_covers_all_of_its_mailboxes() {
    for mask in 1..8 {
        for targets in [
            RevocationTargets { has_online_revocations: true, ..Default::default() },
            RevocationTargets { clients: vec![ClientId(1)], ..Default::default() },
        ] {
            let mut organizer = create_partly_revoked_client(mask);
            assert_eq!(count_client_orders(&organizer.revoke_targets(&targets).unwrap()), (3, 0), "mask is {mask}");
            assert_error(organizer.reinstate_clients(&[ClientId(2)]), "is permanent");
        }
    }
}

#[test]
fn fuzz_organizer_files_cause_no_panic() {
    let mut original = create_founded_organizer();
    original.invite_clients(&split_names("ana"), LIFETIME).unwrap();
    let files = [ORGANIZER_KEY_FILE, REGISTRY_FILE, GENESIS_FILE]
        .map(|name| (name, original.environment.disk.read_file(name).unwrap().unwrap()));
    // The last byte of an input selects the file.
    let seeds = [1, 1, 1, 1, 1, 0, 1, 2].map(|index| [remove_checksum(&files[index].1), vec![index as u8]].concat());
    let mut opened_count = 0;
    fuzz_parser(&seeds, 1600, |input| {
        let Some((&index, content)) = input.split_last() else { return false };
        let environment = create_memory_environment();
        for (name, record) in files.iter().chain([&(files[usize::from(index) % 3].0, append_checksum(content))]) {
            environment.disk.replace_file(name, record).unwrap();
        }
        let Ok(mut organizer) = Organizer::open(&environment) else { return false };
        opened_count += 1;
        _ = (organizer.read_genesis(), organizer.request_survey(), organizer.registry.check_operator_limits());
        _ = organizer.invite_clients(&split_names("ben"), LIFETIME);
        _ = organizer.invite_servers(&split_names("f"), LIFETIME);
        _ = organizer.set_parameters(&ParameterChanges::default());
        _ = organizer.revoke_server(ServerId(1));
        true
    });
    assert!((400..1400).contains(&opened_count), "opened_count is {opened_count}");
}

#[test]
fn passphrase_change_overwrites_the_plaintext_key_also_after_a_crash() {
    let organizer = Organizer::create(&create_memory_environment()).unwrap();
    let (disk, create_passphrase) = (&organizer.environment.disk, || Passphrase::new("correct horse battery"));
    let (old_file, plaintext) =
        (disk.open_file(ORGANIZER_KEY_FILE).unwrap(), disk.read_file(ORGANIZER_KEY_FILE).unwrap().unwrap());
    let has_plaintext = || {
        let mut content = vec![0; plaintext.len()];
        old_file.read_at(0, &mut content).unwrap();
        content.windows(32).any(|window| window == organizer.seed.expose_bytes())
    };
    assert!(has_plaintext());
    organizer.change_passphrase(Some(&create_passphrase().unwrap())).unwrap();
    assert!(!has_plaintext());

    disk.replace_file(storage::PENDING_KEY_FILE, &disk.read_file(ORGANIZER_KEY_FILE).unwrap().unwrap()).unwrap();
    old_file.write_at(0, &plaintext).unwrap();
    let reopened = Organizer::open_protected(&organizer.environment, create_passphrase).unwrap();
    assert!(reopened.get_network() == organizer.get_network() && !has_plaintext());
}

/// Returns the `min_threshold` and `threshold_serial` of the order with `min_threshold`.
fn sign_threshold(organizer: &mut Organizer, min_threshold: Option<usize>) -> Result<(usize, u32), AdminError> {
    let file = organizer.set_parameters(&ParameterChanges { min_threshold, ..Default::default() })?;
    let Order::SetParameters(parameters) = &file.orders[0].value else { panic!("expected SetParameters") };
    Ok((parameters.value.min_threshold, parameters.value.threshold_serial))
}

#[test]
fn unconfirmed_rise_of_the_threshold_reaches_only_later_orders_that_the_servers_can_apply() {
    let mut organizer = create_founded_organizer();
    sign_threshold(&mut organizer, Some(3)).unwrap();
    assert_eq!(organizer.invite_clients(&split_names("ana"), LIFETIME).unwrap()[0].min_threshold, 2);
    assert_eq!(sign_threshold(&mut organizer, None).unwrap(), (3, 1));
    organizer.revoke_server(ServerId(0)).unwrap();
    assert_eq!(sign_threshold(&mut organizer, None).unwrap(), (2, 1));
}

#[test]
fn unconfirmed_fall_after_a_rise_is_repeated_only_on_request() {
    let mut organizer = create_founded_organizer();
    [3, 2].into_iter().for_each(|threshold| _ = sign_threshold(&mut organizer, Some(threshold)).unwrap());
    assert_error(sign_threshold(&mut organizer, None), "may not have been submitted");
    assert_eq!(sign_threshold(&mut organizer, Some(2)).unwrap(), (2, 3));
}

#[test]
fn revocations_of_keys_and_grants_are_repeated_and_spare_a_later_key_after_a_fast_clock() {
    let environment = create_founded_organizer().environment;
    let fast = Environment { clock: environment.clock.with_offset(3_600_000), ..environment.clone() };
    let mut organizer = Organizer::open(&fast).unwrap();
    organizer.invite_operators(&[("f".into(), 1)]).unwrap();
    let targets = RevocationTargets { operators: vec![ServerId(10)], has_online_keys: true, ..Default::default() };
    let first_orders = organizer.revoke_targets(&targets).unwrap().orders;
    let mut organizer = Organizer::open(&environment).unwrap();
    let later_orders = organizer.revoke_server(ServerId(0)).unwrap().orders;
    assert!(first_orders.len() == 3 && first_orders.iter().all(|order| later_orders.contains(order)));
    let registration = organizer.authorize_revoker(1, LIFETIME).unwrap().registration.unwrap().value;
    assert!(
        matches!((&first_orders[1].value, &registration), (Order::RevokeOnlineKeysBefore(cutoff), Order::RegisterOnlineKey(_, time)) if time >= cutoff)
    );
}

#[test]
fn capacity_is_bounded_by_the_servers_and_by_every_signed_order() {
    let mut organizer = create_founded_organizer();
    let mut set_capacity = |capacity| {
        organizer.set_parameters(&ParameterChanges { client_capacity: Some(capacity), ..Default::default() })
    };
    assert_error(set_capacity(1_000_000), "but is 1000000");
    set_capacity(5000).unwrap();
    assert_error(set_capacity(500), "can only rise");
}

#[test]
fn expired_server_ids_are_reused() {
    let mut organizer = create_founded_organizer();
    organizer.registry.servers.resize(1 << 16, Invitee::new("former operator".into(), 0));
    assert!(organizer.invite_servers(&split_names("f"), LIFETIME).is_ok(), "no expired server id is reused");
}

#[test]
fn server_id_that_the_ledger_may_still_know_is_not_reused() {
    let mut organizer = create_founded_organizer();
    let expired = Invitee::new("former operator".into(), 0);
    organizer.registry.servers.iter_mut().for_each(|founder| founder.expiry_unix_millis = 0);
    organizer.registry.servers.extend([
        Invitee { is_slot: true, ..expired.clone() },
        Invitee { expiry_unix_millis: 1, ..expired.clone() },
        Invitee::default(),
        expired.clone(),
        expired.clone(),
    ]);
    organizer.registry.admitted_servers.insert(ServerId(13));
    organizer.registry.servers.resize(1 << 16, Invitee { revocation: Revocation::Signed, ..expired });
    assert_eq!(organizer.invite_servers(&split_names("f"), LIFETIME).unwrap()[0].grant.value.id, ServerId(14));
    assert_error(organizer.invite_servers(&split_names("g"), LIFETIME), "all 65,536 server ids are used");
}

#[test]
fn invitation_allows_a_fall_that_precedes_an_unconfirmed_rise() {
    let mut organizer = create_founded_organizer();
    [1, 3].into_iter().for_each(|threshold| _ = sign_threshold(&mut organizer, Some(threshold)).unwrap());
    assert_eq!(organizer.invite_clients(&split_names("ana"), LIFETIME).unwrap()[0].min_threshold, 1);
}

#[test]
fn refused_rise_of_the_threshold_is_left_out_although_many_identifiers_are_unused() {
    let mut organizer = create_founded_organizer();
    organizer.invite_servers(&split_names("f g h i j k l m n o"), LIFETIME).unwrap();
    sign_threshold(&mut organizer, Some(4)).unwrap();
    assert_eq!(sign_threshold(&mut organizer, None).unwrap(), (2, 0));
    // With 20 members, 3 is a fall, which clients that have missed it accept only by its `threshold_serial`.
    [3, 4].into_iter().for_each(|threshold| _ = sign_threshold(&mut organizer, Some(threshold)).unwrap());
    assert_error(sign_threshold(&mut organizer, None), "may not have been submitted");
}

#[test]
fn capacity_that_the_ledger_refuses_is_not_signed_and_reaches_no_later_order() {
    let mut organizer = Organizer::create(&create_memory_environment()).unwrap();
    let admissions = admit_servers(&mut organizer, "a a b b c c d d e e f f g g");
    let changes = ParameterChanges { min_threshold: Some(3), ..Default::default() };
    organizer.found_network(admissions, &FoundingOptions { changes, ..OPTIONS }).unwrap();
    let changes = ParameterChanges { client_capacity: Some(15_000), ..Default::default() };
    assert_error(organizer.set_parameters(&changes), "at most 9362");
    organizer.registry.parameters.as_mut().unwrap().client_capacity = 15_000;
    organizer.set_parameters(&ParameterChanges::default()).unwrap();
    assert_eq!(organizer.registry.get_parameters().unwrap().client_capacity, OPTIONS.client_capacity);
}

#[test]
fn capacity_is_bounded_by_the_threshold_of_its_own_order() {
    let mut organizer = Organizer::create(&create_memory_environment()).unwrap();
    let admissions = admit_servers(&mut organizer, "a a b b c c d d e e f f g g");
    organizer.found_network(admissions, &OPTIONS).unwrap();
    let changes = ParameterChanges { min_threshold: Some(3), client_capacity: Some(10_000), ..Default::default() };
    assert_error(organizer.set_parameters(&changes), "at most 9362");
}

#[test]
fn threshold_that_the_capacity_forbids_is_not_signed_and_reaches_no_later_order() {
    let mut organizer = Organizer::create(&create_memory_environment()).unwrap();
    let admissions = admit_servers(&mut organizer, "a a b b c c d d e e f f g g");
    organizer.found_network(admissions, &FoundingOptions { client_capacity: 10_000, ..OPTIONS }).unwrap();
    assert_error(sign_threshold(&mut organizer, Some(3)), "at most 9362");
    let parameters = organizer.registry.parameters.as_mut().unwrap();
    (parameters.serial, parameters.threshold_serial, parameters.min_threshold) = (1, 1, 3);
    assert_eq!(sign_threshold(&mut organizer, None).unwrap().0, 2);
}

#[test]
fn outdated_sheet_does_not_replace_a_revoked_slot() {
    let (mut organizer, sheet) =
        (create_founded_organizer(), Sheet::parse_text("file", "operator,servers\nf,2", "operator").unwrap());
    assert_eq!(organizer.import_operators(&sheet).unwrap().new_count, 1);
    organizer.revoke_server(ServerId(11)).unwrap();
    assert_eq!(organizer.import_operators(&sheet).unwrap().new_count, 0);
    assert_eq!(organizer.invite_operators(&[("f".into(), 2)]).unwrap()[0].list_server_ids(), [10, 12].map(ServerId));
    let sheet = Sheet::parse_text("file", "operator,servers\ng,2", "operator").unwrap();
    organizer.invite_operators(&[("g".into(), 1)]).unwrap();
    organizer.revoke_server(ServerId(13)).unwrap();
    organizer.invite_operators(&[("g".into(), 1)]).unwrap();
    assert_eq!(organizer.import_operators(&sheet).unwrap().new_count, 1, "a replaced slot counts twice");
}

#[test]
fn outdated_sheet_does_not_replace_a_slot_of_a_revoked_grant() {
    let mut organizer = create_founded_organizer();
    let parse_sheet =
        |count: u16| Sheet::parse_text("file", &format!("operator,servers\nf,{count}"), "operator").unwrap();
    for (revoked_ids, expected_count) in [(10..11, 1), (11..13, 0)] {
        organizer.import_operators(&parse_sheet(1)).unwrap();
        revoked_ids.for_each(|id| _ = organizer.revoke_server(ServerId(id)).unwrap());
        organizer.invite_operators(&[("f".into(), 1)]).unwrap();
        assert_eq!(organizer.import_operators(&parse_sheet(2)).unwrap().new_count, expected_count);
    }
}

#[test]
fn repeated_import_renews_only_the_invitations_that_expire_soon() {
    let (mut organizer, sheet) = (create_founded_organizer(), Sheet::parse_text("file", "name\nAna", "name").unwrap());
    let mut import_grant = |lifetime| {
        organizer = Organizer::open(&organizer.environment).unwrap();
        let output = organizer.import_clients(&sheet, lifetime).unwrap().output;
        crate::decode_token::<Invitation<ClientId>>(&output).unwrap().grant.value
    };
    let [expired, renewed, repeated] = [Duration::ZERO, 100 * LIFETIME, 101 * LIFETIME].map(&mut import_grant);
    assert!(renewed.expiry_unix_millis > expired.expiry_unix_millis, "the import repeats an expired invitation");
    assert_eq!(repeated, renewed);
    assert!(organizer.registry.replaced_invitations.keys().eq([&expired.invitation_key]));
}

#[test]
fn import_names_an_operator_whose_lower_slot_count_it_does_not_apply() {
    let mut organizer = create_founded_organizer();
    for (count, expected_names) in [(2, vec![]), (2, vec![]), (1, vec!["f"])] {
        let sheet = Sheet::parse_text("file", &format!("operator,servers\nf,{count}"), "operator").unwrap();
        assert_eq!(organizer.import_operators(&sheet).unwrap().unreduced_names, expected_names);
    }
}

/// Returns the admission of the client that uses `invitation`, after importing its grant.
fn import_client(organizer: &mut Organizer, invitation: &Invitation<ClientId>) -> ClientAdmission {
    let admissions = AdmissionList { clients: vec![invitation.grant.clone()], ..Default::default() };
    let (network, seed) = (organizer.get_network(), organizer.seed.clone());
    organizer
        .update_registry(|registry| monitoring::import_admissions(registry, network, &seed, &admissions, 0))
        .unwrap();
    let key = ExchangeKey([1; 32]);
    invitation.admit_keys(ClientKeys { transport_key: key, link_key: key, message_key: key.0 })
}

#[test]
fn client_that_has_joined_with_a_replaced_invitation_gets_mailboxes() {
    let mut organizer = create_founded_organizer();
    let invitation =
        organizer.issue_client_invitations(&[("ana".into(), 2.try_into().unwrap())], LIFETIME).unwrap().remove(0);
    organizer.reissue_client(ClientId(0), 2 * LIFETIME).unwrap();
    let owner = import_client(&mut organizer, &invitation);
    assert_eq!(organizer.add_mailboxes(&owner, 3.try_into().unwrap()).unwrap().orders.len(), 2);
}

#[test]
fn announcer_is_the_client_that_has_joined_under_the_name() {
    let mut organizer = create_founded_organizer();
    let old_registry = organizer.get_registry().clone();
    let invitation = organizer.invite_clients(&split_names("bob ana"), LIFETIME).unwrap().remove(1);
    organizer.restore_registry(old_registry).unwrap();
    organizer.invite_clients(&split_names("ana"), 2 * LIFETIME).unwrap();
    import_client(&mut organizer, &invitation);
    let order = organizer.set_announcers(&split_names("ana")).unwrap().orders.remove(0);
    let Order::SetAnnouncers(announcers) = order.value else { unreachable!() };
    assert_eq!(announcers.value.clients[0].id, ClientId(1));
}

#[test]
fn replaced_invitation_is_not_revoked_once_its_client_has_joined() {
    let mut organizer = create_founded_organizer();
    let invitation = organizer.invite_clients(&split_names("ana"), LIFETIME).unwrap().remove(0);
    organizer.reissue_client(ClientId(0), 2 * LIFETIME).unwrap();
    assert_eq!(organizer.registry.list_unconfirmed_revocations().len(), 1);
    import_client(&mut organizer, &invitation);
    assert_eq!(organizer.registry.list_unconfirmed_revocations(), []);
}

#[test]
fn added_mailbox_that_an_old_copy_lacks_is_revoked_with_its_owner() {
    let mut organizer = create_founded_organizer();
    let invitation = organizer.invite_clients(&split_names("ana"), LIFETIME).unwrap().remove(0);
    let owner = import_client(&mut organizer, &invitation);
    let mut registry = organizer.get_registry().clone();
    let order = organizer.add_mailboxes(&owner, 2.try_into().unwrap()).unwrap().orders.remove(0);
    let Order::AddMailbox(mailbox) = order.value else { unreachable!() };
    let mut admissions = AdmissionList { clients: vec![owner.grant.clone(), mailbox.grant], ..Default::default() };
    admissions.revoked.clients.insert((&owner.grant.value).into());
    monitoring::import_admissions(&mut registry, organizer.get_network(), &organizer.seed, &admissions, 0).unwrap();
    organizer.restore_registry(registry).unwrap();
    organizer.invite_clients(&split_names("ana"), 2 * LIFETIME).unwrap();
}
