//! The groups that releases have stored convert to the records of `qpost-groups`.

use std::path::Path;

use qpost_groups::migration::{RecordBytes, StoredGroup};
use qpost_groups::{Group, Identity, Member, Membership, Position, Reading, Role};
use qpost_store::{EncryptedStore, Erasable, StoreError, decode_value};

use super::*;
use crate::store::groups::{GROUPS, V1_GROUPS};

/// The number of the first group of a device.
const GROUP_ID: ClientId = ClientId(crate::ANNOUNCEMENTS_ID.0 + 1);

/// Copies the client `owner` that `release` has stored to `directory`.
fn copy_stored_owner(release: &str, directory: &Path) -> Environment {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../qpost/tests/stored").join(release).join("owner");
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
    }
    qpost_runtime::open_directory_environment(directory).unwrap()
}

/// Returns the group's record in the table with `number`. Opening the client would rewrite that.
fn read_group_record(environment: &Environment, number: u8) -> RecordBytes {
    let identity = qpost_keystore::Identity::unlock(environment, crate::Passphrase::refuse_request).unwrap();
    let store =
        EncryptedStore::open::<StoreError>(environment, &identity.storage_key, || panic!("the store exists")).unwrap();
    let record = store.read::<_, ClientError>(|tables| {
        let erasable =
            tables.get(Table::<Erasable<(ClientId, RecordBytes)>>::new(number), (GROUP_ID.0.into(), 0, 0))?;
        Ok(tables.decrypt_record(&erasable.unwrap())?)
    });
    decode_value::<(ClientId, RecordBytes)>(&record.unwrap().unwrap()).unwrap().1
}

#[test]
fn stored_owner_of_each_release_becomes_the_administrator_with_its_member_and_key() {
    for release in ["0.4.0", "0.5.0"] {
        let directory = tempfile::tempdir().unwrap();
        let environment = copy_stored_owner(release, directory.path());
        let stored = match release {
            "0.4.0" => StoredGroup::from_v1_bytes(&read_group_record(&environment, V1_GROUPS.0).0),
            _ => StoredGroup::from_v2_bytes(&read_group_record(&environment, GROUPS.0).0),
        };
        let (stored, client) = (stored.unwrap(), Client::open(environment, Arc::new(())).unwrap());
        let load_group = |records: &Records<_>| {
            Ok(Some((
                records.get_group(GROUP_ID)?,
                records.get_timer_setting(GROUP_ID)?,
                records.load_complete_peer(GROUP_ID)?,
            )))
        };
        let (old_group, lifetime, peer) = client.store.read(load_group).unwrap().unwrap();
        let secret = client.identity.seed.get_link_secret();
        let own = Identity { id: client.identity.get_id(), link_key: secret.get_public_key() };
        assert_eq!(stored.find_owner_id(), Some(own.id));
        let group = stored.convert_group(own, own, lifetime, &peer.conversation.outgoing);
        let mut group = Group::from_record(&group.to_record()).unwrap();

        let members =
            Vec::from_iter(old_group.list_members().iter().map(|member| Member { id: member.id, role: Role::Writer }));
        assert_eq!(
            (group.get_charter().name.as_str(), group.get_membership(), group.list_members()),
            ("desk", Membership::Joined, members.clone())
        );
        assert_eq!(group.list_active_writers(0), [members[1].id], "only the key of the old epoch has a writer");

        let round = old_group.list_key_numbers()[0] + 100;
        let position = Position { round, row_count: 1000, line_count: 1000, lineage: 0 };
        let reading = Reading { position, present_round: round, period_rounds: 10_000, ..Reading::default() };
        group.handle_reading(&reading, &secret, &mut Rng::seed_from_u64(0));
        assert_eq!(
            (group.find_obstacle(), group.count_pending_notices(), group.list_members()),
            (None, [2, 2], members)
        );
    }
}
