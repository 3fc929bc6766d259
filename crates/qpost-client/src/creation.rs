//! The creation of a client from an invitation.

use qpost_keystore::{IDENTITY_FILE, Identity, KeystoreError, Passphrase};
use qpost_messaging::envelope::MessageSecret;
use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, ClientKeys, Invitation};
use qpost_protocol::codec::encode;
use qpost_protocol::keys::{IdentitySeed, Secret};
use qpost_protocol::ownership::derive_mailbox_keys;
use qpost_runtime::{Environment, has_file};
use qpost_store::DATABASE_FILE;

use crate::error::{ClientError, Result};

/// Exists from the creation of an identity until that of its first database, and contains its own file identity.
pub const NEW_CLIENT_FILE: &str = "new-client";
/// An empty file that marks the store beside it as the incomplete output of a restore.
pub const RESTORE_MARKER_FILE: &str = "incomplete-restore";

/// Returns the private key of end-to-end encryption of `identity`.
pub fn derive_message_secret(identity: &Identity) -> MessageSecret {
    MessageSecret::derive(&identity.seed, identity.network, identity.get_id())
}

/// Returns whether the directory has never had a store, and is no copy of one that may have got one since.
pub fn is_original_new_client(environment: &Environment) -> Result<bool> {
    let Some(content) = environment.disk.read_file(NEW_CLIENT_FILE)? else { return Ok(false) };
    // The file of release 0.3.0 is empty.
    Ok(content.is_empty() || content == encode(&environment.disk.open_file(NEW_CLIENT_FILE)?.get_identity()?))
}

/// Calls [`init_protected_client`] without a passphrase. Whoever can read the files can read everything.
pub fn init_client(environment: &Environment, invitation: &Invitation<ClientId>) -> Result<ClientAdmission> {
    init_protected_client(environment, invitation, || Ok(None))
}

/// Refuses a directory with an identity, or with a complete store, which only its own identity can decrypt.
pub fn refuse_existing_client(environment: &Environment) -> Result<()> {
    let disk = &*environment.disk;
    if has_file(disk, IDENTITY_FILE)? || (has_file(disk, DATABASE_FILE)? && !has_file(disk, RESTORE_MARKER_FILE)?) {
        return Err(ClientError::AlreadyInitialized);
    }
    Ok(())
}

/// Generates a client's keys, binds them to `invitation`, and stores them under the passphrase that
/// `choose_passphrase` returns.
pub fn init_protected_client(
    environment: &Environment,
    invitation: &Invitation<ClientId>,
    choose_passphrase: impl FnOnce() -> Result<Option<Passphrase>, KeystoreError>,
) -> Result<ClientAdmission> {
    let refuse_used_directory = || match has_file(&*environment.disk, RESTORE_MARKER_FILE)? {
        true => Err(ClientError::AlreadyInitialized),
        false => refuse_existing_client(environment),
    };
    refuse_used_directory()?;
    let network = invitation.network;
    let mut rng = environment.entropy.create_rng();
    let seed = IdentitySeed(Secret::generate(&mut rng));
    let admission = invitation.admit_keys(ClientKeys {
        transport_key: seed.get_transport_secret().get_public_key(),
        link_key: seed.get_link_secret().get_public_key(),
        message_key: MessageSecret::derive(&seed, network, invitation.grant.value.id).get_public_key(),
    });
    let mailbox = invitation.admit_keys(derive_mailbox_keys(&admission));
    let extra_admissions = Vec::from_iter(
        invitation.extra_grants.iter().map(|grant| ClientAdmission { grant: grant.clone(), ..mailbox.clone() }),
    );
    if !extra_admissions.iter().chain([&admission]).all(|admission| admission.is_authentic(network)) {
        return Err(ClientError::InvalidInvitation);
    }
    let identity = Identity::new(invitation, seed, Secret::generate(&mut rng), admission, extra_admissions);
    let passphrase = choose_passphrase()?;
    // Another process may have created a client during the prompt.
    refuse_used_directory()?;
    environment.disk.replace_file(NEW_CLIENT_FILE, &[])?;
    let marker = environment.disk.open_file(NEW_CLIENT_FILE)?;
    marker.write_at(0, &encode(&marker.get_identity()?)).and_then(|()| marker.sync())?;
    identity.set_requires_tags(true);
    identity.write(environment, passphrase.as_ref())?;
    Ok(identity.admission)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qpost_runtime::{Disk, MemoryDisk};

    use super::*;

    #[test]
    fn client_that_is_created_during_the_prompt_is_kept() {
        let environment = Environment::from_disk(Arc::new(MemoryDisk::new()));
        let (invitation, mut content) = (qpost_fixtures::create_invitation(ClientId(0), "client0".to_owned()), None);
        let result = init_protected_client(&environment, &invitation, || {
            init_client(&environment, &invitation).unwrap();
            content = environment.disk.read_file(IDENTITY_FILE)?;
            Ok(None)
        });
        assert!(environment.disk.read_file(IDENTITY_FILE).unwrap() == content, "L641: the identity is replaced");
        assert!(matches!(result, Err(ClientError::AlreadyInitialized)));
    }

    #[test]
    fn new_client_with_a_passphrase_trusts_no_file_that_it_has_not_written() {
        let environment = Environment::from_disk(Arc::new(MemoryDisk::new()));
        let invitation = qpost_fixtures::create_invitation(ClientId(0), "client0".to_owned());
        init_protected_client(&environment, &invitation, || Passphrase::new("words").map(Some)).unwrap();
        let identity = Arc::new(Identity::unlock(&environment, || Passphrase::new("words")).unwrap());
        let disk = qpost_keystore::TaggingDisk { inner: environment.disk.clone(), identity };
        disk.replace_file("epoch.bin", b"content").unwrap();
        assert_eq!(disk.read_file("epoch.bin").unwrap().unwrap(), b"content");
        let tagged = environment.disk.read_file("epoch.bin").unwrap().unwrap();
        let altered = [b"C", &tagged[1..]].concat();
        for (name, bytes) in [("epoch.bin", &b"content"[..]), ("epoch.bin", &altered), ("fence.bin", &tagged)] {
            environment.disk.replace_file(name, bytes).unwrap();
            assert_eq!(disk.read_file(name).unwrap(), None, "S643: {name}");
        }
    }

    #[test]
    fn passphrase_change_does_not_write_an_identity_that_a_wipe_has_overwritten() {
        let environment = Environment::from_disk(Arc::new(MemoryDisk::new()));
        init_client(&environment, &qpost_fixtures::create_invitation(ClientId(0), "client0".to_owned())).unwrap();
        let identity = Identity::unlock(&environment, Passphrase::refuse_request).unwrap();
        environment.disk.replace_file(IDENTITY_FILE, &[0; 100]).unwrap();
        let result = qpost_keystore::change_passphrase(&environment, &identity, None);
        assert_eq!(environment.disk.read_file(IDENTITY_FILE).unwrap().unwrap(), [0; 100], "S647");
        assert!(result.is_err());
    }
}
