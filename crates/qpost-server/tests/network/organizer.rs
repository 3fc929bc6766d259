//! Revocations, and old copies of the organizer's directory.

use std::sync::Arc;
use std::time::Duration;

use qpost_admin::monitor::{MembersFile, Monitor};
use qpost_admin::{Organizer, ParameterChanges, Revocation, load_token};
use qpost_protocol::ClientId;
use qpost_runtime::Environment;

use crate::fleet::{Fleet, ROUND};

pub fn query_members(fleet: &mut Fleet) -> MembersFile {
    let directory = tempfile::tempdir().unwrap();
    let (path, credential) =
        (directory.path().join("members.txt"), fleet.network.organizer.authorize_monitor(Duration::MAX));
    let query = |environment| async move {
        Monitor::open(environment, credential, Some(path.clone()))?.query_health().await?;
        load_token(path.to_str().unwrap())
    };
    fleet.simulation.run_task(fleet.organizer_host, 10 * ROUND, query).unwrap().unwrap()
}

#[test]
fn old_copy_of_the_directory_revokes_nobody_else_and_catches_up() {
    let mut fleet = Fleet::start_network(1, 10, ParameterChanges { client_capacity: Some(8), ..Default::default() });
    let disk = Arc::new(fleet.simulation.get_disk(fleet.organizer_host).copy_contents());
    let mut old_copy =
        Organizer::open(&Environment { disk, ..fleet.simulation.get_environment(fleet.organizer_host) }).unwrap();
    let host = fleet.simulation.add_host("client2");
    fleet.network.add_client(&fleet.simulation.get_environment(host)).unwrap();
    fleet.install_client(host);
    fleet.run_rounds(3);

    let invite_ben =
        |organizer: &mut Organizer| organizer.invite_clients(&["ben".into()], ROUND).unwrap()[0].grant.value.id;
    assert_eq!(invite_ben(&mut old_copy), ClientId(2));
    let error = fleet.submit_order(old_copy.revoke_client(ClientId(2)).unwrap()).unwrap_err().to_string();
    assert!(error.contains("old copy"), "{error}");
    fleet.send_text(0, 2);
    fleet.assert_all_read(6);

    old_copy.import_membership(query_members(&mut fleet)).unwrap();
    assert_eq!(old_copy.get_registry().find_clients("client2").unwrap(), [ClientId(2)]);
    assert_eq!(invite_ben(&mut old_copy), ClientId(3));
}

#[test]
fn revocation_that_was_never_submitted_takes_effect_with_the_next() {
    let mut fleet = Fleet::start_network(2, 10, ParameterChanges { client_capacity: Some(100), ..Default::default() });
    // The longest names, and more of them than one hello holds.
    let names = Vec::from_iter((2..60).map(|index| format!("{index:x>128}")));
    fleet.network.organizer.invite_clients(&names, ROUND).unwrap();
    let mut orders = Vec::from_iter((0..60).map(|id| fleet.network.organizer.revoke_client(ClientId(id)).unwrap()));
    for expected in [Revocation::Signed, Revocation::Confirmed] {
        let file = query_members(&mut fleet);
        fleet.network.organizer.import_membership(file).unwrap();
        assert!(fleet.network.organizer.get_registry().clients.iter().all(|client| client.revocation == expected));
        fleet.submit_order(orders.pop().unwrap()).unwrap();
        fleet.run_rounds(1);
    }
}
