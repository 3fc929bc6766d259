//! The files of the organizer's directory, and their formats in 0.1.0.

use qpost_client::{KeystoreError, Passphrase, Protected};
use qpost_protocol::admission::{Endpoint, Genesis};
use qpost_protocol::codec::{DecodeError, decode, decode_record, encode_record};
use qpost_protocol::keys::{Secret, Signed};
use qpost_protocol::parameters::Parameters;
use qpost_runtime::Environment;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::registry::{Invitee, Registry, Revocation};
use crate::error::{AdminError, IoContext};
use crate::monitor::Membership;

/// The file that holds the organizer's private key.
pub const ORGANIZER_KEY_FILE: &str = "organizer.key";
/// The next content of [`ORGANIZER_KEY_FILE`], while that is being overwritten.
pub(super) const PENDING_KEY_FILE: &str = "organizer.key.new";
pub(super) const REGISTRY_FILE: &str = "registry.bin";
pub(super) const GENESIS_FILE: &str = "genesis.bin";
/// The version of all three files in 0.1.0.
const RELEASED_VERSION: u8 = 2;
const KEY_VERSION: u8 = 3;
const REGISTRY_VERSION: u8 = 6;
/// The version of the registry in 0.4.0, which lacks the announcers and the added mailboxes.
const V4_REGISTRY_VERSION: u8 = 5;
/// The version of the registry in 0.3.0, which lacks [`Revocation::Online`] and the rendezvous names.
const V3_REGISTRY_VERSION: u8 = 4;
/// The version of the registry in 0.2.0.
const PREVIOUS_REGISTRY_VERSION: u8 = 3;
const GENESIS_VERSION: u8 = 2;

/// The name, expiry, revocation, endpoint and absence.
type ReleasedInvitee = (String, u64, bool, Option<Endpoint>, bool);
type ReleasedRegistry = (Option<Parameters>, Vec<ReleasedInvitee>, Vec<ReleasedInvitee>, Membership);

fn migrate_registry((parameters, servers, clients, membership): ReleasedRegistry) -> Registry {
    let migrate_invitee = |(name, expiry_unix_millis, is_revoked, endpoint, is_absent)| {
        let revocation = if is_revoked { Revocation::Signed } else { Revocation::None };
        Invitee { name, expiry_unix_millis, revocation, endpoint, is_absent, ..Invitee::default() }
    };
    let [servers, clients] = [servers, clients].map(|invitees| invitees.into_iter().map(migrate_invitee).collect());
    Registry { servers, clients, membership, ..migrate_parameters(parameters) }
}

/// Returns a registry that has only the `parameters` of 0.1.0 or 0.2.0.
fn migrate_parameters(parameters: Option<Parameters>) -> Registry {
    let released_serial = parameters.as_ref().map_or(0, |parameters| parameters.serial);
    Registry { parameters, released_serial, order_serial: released_serial, ..Registry::default() }
}

fn write_record<T: Serialize>(environment: &Environment, name: &str, version: u8, value: &T) -> Result<(), AdminError> {
    environment.disk.replace_link_target(name, &encode_record(version, value)).with_operation(format!("write {name}"))
}

fn read_file(environment: &Environment, name: &str) -> Result<Option<Vec<u8>>, AdminError> {
    environment.disk.read_file(name).with_operation(format!("read {name}"))
}

fn create_decode_error(name: &str, cause: DecodeError) -> AdminError {
    AdminError::InvalidState(format!("cannot read {name}: {cause}"))
}

/// Reads a record of `version`, or one of 0.1.0, to which it applies `migrate`.
fn read_record<T: DeserializeOwned, Released: DeserializeOwned>(
    environment: &Environment,
    name: &str,
    version: u8,
    migrate: impl FnOnce(Released) -> T,
) -> Result<T, AdminError> {
    let record = read_file(environment, name)?.ok_or_else(|| {
        AdminError::InvalidState(format!(
            "the organizer's directory has no {name}: put it back, or restore it from a backup"
        ))
    })?;
    let result = match decode_record(version, &record) {
        Err(DecodeError::UnsupportedVersion { found: RELEASED_VERSION, .. }) => {
            decode_record(RELEASED_VERSION, &record).map(migrate)
        }
        result => result,
    };
    result.map_err(|cause| create_decode_error(name, cause))
}

/// Returns the name of one of the organizer's files, if the directory has any.
pub(super) fn find_existing_file(environment: &Environment) -> Result<Option<&'static str>, AdminError> {
    for name in [ORGANIZER_KEY_FILE, GENESIS_FILE, REGISTRY_FILE] {
        // An interrupted `create` leaves an empty registry.
        let is_unused = || {
            name == REGISTRY_FILE && read_registry(environment).is_ok_and(|registry| registry == Registry::default())
        };
        if read_file(environment, name)?.is_some() && !is_unused() {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

pub(super) fn write_key(
    environment: &Environment,
    seed: &Secret,
    passphrase: Option<&Passphrase>,
) -> Result<(), AdminError> {
    let key = Protected::new(seed.expose_bytes(), passphrase, &mut environment.entropy.create_rng())?;
    write_record(environment, ORGANIZER_KEY_FILE, KEY_VERSION, &key)
}

/// Overwrites the key file in place, because a rename would leave its old content in free blocks.
pub(super) fn replace_key(
    environment: &Environment,
    seed: &Secret,
    passphrase: Option<&Passphrase>,
) -> Result<(), AdminError> {
    let key = Protected::new(seed.expose_bytes(), passphrase, &mut environment.entropy.create_rng())?;
    // A read-only key file must fail the command before the pending file makes the change final.
    let file = environment.disk.open_file(ORGANIZER_KEY_FILE);
    file.and_then(|file| file.set_length(file.get_length()?)).with_operation(format!("write {ORGANIZER_KEY_FILE}"))?;
    let result = environment.disk.erase_temporary_files(&[ORGANIZER_KEY_FILE, PENDING_KEY_FILE]);
    result.with_operation("erase the temporary copies of the key".to_owned())?;
    write_record(environment, PENDING_KEY_FILE, KEY_VERSION, &key)?;
    complete_key_replacement(environment)
}

/// Does the part of [`replace_key`] that a crash can interrupt.
fn complete_key_replacement(environment: &Environment) -> Result<(), AdminError> {
    let Some(mut record) = read_file(environment, PENDING_KEY_FILE)? else { return Ok(()) };
    let mut overwrite_key = || {
        let (file, length) = (environment.disk.open_file(ORGANIZER_KEY_FILE)?, record.len());
        record.resize(length.max(file.get_length()? as usize), 0);
        file.write_at(0, &record)?;
        file.sync()?;
        file.set_length(length as u64)?;
        file.sync()?;
        environment.disk.remove_file(PENDING_KEY_FILE)
    };
    overwrite_key()
        .with_operation(format!("replace {ORGANIZER_KEY_FILE} by {PENDING_KEY_FILE}, which has the new passphrase"))
}

pub(super) fn read_key(
    environment: &Environment,
    get_passphrase: impl FnOnce() -> Result<Passphrase, KeystoreError>,
) -> Result<Secret, AdminError> {
    complete_key_replacement(environment)?;
    let migrate_key = |seed: Secret| Protected::Plain(seed.expose_bytes().to_vec());
    let seed = read_record(environment, ORGANIZER_KEY_FILE, KEY_VERSION, migrate_key)?.decrypt(get_passphrase);
    let seed = seed.map_err(|error| match error {
        KeystoreError::PassphraseRequired => AdminError::InvalidInput(format!(
            "{ORGANIZER_KEY_FILE} has a passphrase: use a terminal, or set QPOST_PASSPHRASE or QPOST_PASSPHRASE_FILE"
        )),
        error => error.into(),
    })?;
    decode(&seed).map_err(|cause| create_decode_error(ORGANIZER_KEY_FILE, cause))
}

pub(super) fn write_registry(environment: &Environment, registry: &Registry) -> Result<(), AdminError> {
    let Registry { rendezvous, order_serial, announcers, added_mailboxes, invitation_lineage, .. } = registry;
    write_record(
        environment,
        REGISTRY_FILE,
        REGISTRY_VERSION,
        &(registry, rendezvous, order_serial, announcers, added_mailboxes, invitation_lineage),
    )
}

pub(super) fn read_registry(environment: &Environment) -> Result<Registry, AdminError> {
    if let Some(record) = read_file(environment, REGISTRY_FILE)?
        && let Ok((parameters, servers, clients, membership, online_keys)) =
            decode_record(PREVIOUS_REGISTRY_VERSION, &record)
    {
        return Ok(Registry { servers, clients, membership, online_keys, ..migrate_parameters(parameters) });
    }
    if let Some(record) = read_file(environment, REGISTRY_FILE)?
        && let Ok(registry) = decode_record::<Registry>(V3_REGISTRY_VERSION, &record)
    {
        let order_serial = registry.parameters.as_ref().map_or(0, |parameters| parameters.serial);
        return Ok(Registry { order_serial, ..registry });
    }
    if let Some(record) = read_file(environment, REGISTRY_FILE)?
        && let Ok((registry, rendezvous, order_serial)) = decode_record(V4_REGISTRY_VERSION, &record)
    {
        let mut registry = Registry { rendezvous, order_serial, ..registry };
        registry.import_announcers();
        return Ok(registry);
    }
    let migrate_record = |released| {
        let registry @ Registry { order_serial, .. } = migrate_registry(released);
        (registry, Default::default(), order_serial, None, Default::default(), 0)
    };
    let (registry, rendezvous, order_serial, announcers, added_mailboxes, invitation_lineage) =
        read_record(environment, REGISTRY_FILE, REGISTRY_VERSION, migrate_record)?;
    Ok(Registry { rendezvous, order_serial, announcers, added_mailboxes, invitation_lineage, ..registry })
}

pub(super) fn write_genesis(environment: &Environment, genesis: &Signed<Genesis>) -> Result<(), AdminError> {
    write_record(environment, GENESIS_FILE, GENESIS_VERSION, genesis)
}

pub(super) fn read_genesis(environment: &Environment) -> Result<Signed<Genesis>, AdminError> {
    read_record(environment, GENESIS_FILE, GENESIS_VERSION, std::convert::identity)
}
