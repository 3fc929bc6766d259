//! The subcommands of `qpost client` that write or read a backup.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qpost_client::{
    BackupStatus, ClientError, ContactCard, Identity, KeystoreError, Recovery, escape_line, find_backup_key_id,
    is_backup_encrypted, list_replacement_writes, protect_backup, refuse_existing_client, replace_backup_snapshot,
    restore_backup,
};
use qpost_daemon::{DaemonError, KeyLease, LocalClient};
use qpost_runtime::platform;

use super::mail::format_time;
use super::passphrase::{ProtectionArgs, open_client, read_backup_passphrase, read_passphrase};
use crate::output::{print_json, print_line, print_remark};

const LATER_MAIL_DISCLOSURE: &str = "The file also decrypts the mail that you receive later, even after you delete it, \
    until you make two more backups or run `qpost client forget-backups`.";
const DUE_ERASURE_WARNING: &str = "The file has the restored backup's key, which your waiting mail needs, and which also decrypts \
    recorded cells of a deleted message. A backup from after the client has been online lacks that key.";

/// Runs `qpost client backup`.
pub fn write_backup(directory: &Path, path: &Path, protection: &ProtectionArgs) -> Result<()> {
    let (client, mut passphrase) = (open_client(directory), None);
    let environment = qpost_daemon::open_environment(directory)?;
    // The prompt precedes the lease of the keys.
    let is_encrypted = Identity::is_encrypted(&environment)?;
    let file_passphrase = if is_encrypted { None } else { protection.choose_passphrase()? };
    let protect_bytes = |bytes: &[u8]| protect_backup(&environment, bytes, file_passphrase.as_ref());
    let _keys = match client.load_identity(|| Ok(passphrase.insert(read_passphrase()?).clone())) {
        // A running client still writes a backup without a key.
        Err(DaemonError::Client(ClientError::Keystore(KeystoreError::PassphraseRequired))) => None,
        result => Some(result?),
    };
    let has_passphrase = passphrase.is_some();
    let has_exposing_secret = client.get_status().is_ok_and(|status| status.backups.is_secret_erasure_due);
    let bytes = client.create_backup_with_passphrase(passphrase)?;
    ensure!(is_backup_encrypted(&bytes)? == is_encrypted, "the passphrase has changed; repeat the command");
    let key_id = find_backup_key_id(&bytes)?;
    let file = protect_bytes(&bytes)
        .map_err(io::Error::other)
        .and_then(|bytes| create_durable_file(path, &bytes))
        // A key that remains is unconfirmed, and displaces no confirmed one.
        .inspect_err(|_| _ = key_id.map(|id| client.withdraw_backup(id)))
        .with_context(|| format!("cannot write {}", path.display()))?;
    let protection = match is_encrypted {
        true => "Restoring it needs the current passphrase.",
        false if file_passphrase.is_some() => "Restoring it needs the passphrase, although the client has none.",
        false => "The client has no passphrase, so whoever has this file can read everything.",
    };
    let confirmation = key_id.map(|id| confirm_backup(&client, id, &file, &bytes, protect_bytes));
    print_line(format!("Wrote {} bytes to {}. {protection}", file.metadata()?.len(), path.display()))?;
    if has_exposing_secret && key_id.is_some() {
        print_remark(DUE_ERASURE_WARNING);
    }
    let cause = match confirmation {
        Some(Ok(())) => return print_line(LATER_MAIL_DISCLOSURE),
        Some(Err(error)) => format!("{error:#}"),
        None if is_encrypted && !has_passphrase => {
            "a key for later mail needs the passphrase, from a terminal, QPOST_PASSPHRASE or QPOST_PASSPHRASE_FILE"
                .into()
        }
        None => "the client's directory cannot be written".into(),
    };
    print_remark(format!("The file may decrypt a contact's new mail only until your next exchange: {cause}."));
    Ok(())
}

/// Confirms the key `id` of `file`, which has the result of `protect_bytes` for `bytes`. If only that makes a running client announce the key, the file
/// gets a later snapshot: the ratchet keys that were sent in between are neither in the first one, nor announced with the key.
fn confirm_backup(
    client: &LocalClient,
    id: u32,
    mut file: &File,
    bytes: &[u8],
    protect_bytes: impl Fn(&[u8]) -> Result<Vec<u8>, ClientError>,
) -> Result<()> {
    let is_complete = client
        .get_status()
        .is_ok_and(|status| status.network.is_none() || status.backups.keys.iter().any(|key| key.id == id));
    client.confirm_backup(id)?;
    if is_complete {
        return Ok(());
    }
    let new_bytes =
        replace_backup_snapshot(bytes, &client.create_snapshot()?)?.context("the passphrase has changed")?;
    let new_bytes = protect_bytes(&new_bytes)?;
    for (offset, content) in list_replacement_writes(file.metadata()?.len().try_into()?, &new_bytes) {
        file.seek(SeekFrom::Start(offset)).and_then(|_| file.write_all(&content)).and_then(|()| file.sync_all())?;
    }
    Ok(file.set_len(new_bytes.len() as u64).and_then(|()| file.sync_all())?)
}

/// The sync of a file does not cover its directory entry.
fn sync_parent_directory(path: &Path) -> io::Result<()> {
    platform::open_directory(&path.with_file_name("."))?.sync_all()
}

/// Leaves no file if it fails.
fn create_durable_file(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let mut file = platform::create_private_options().write(true).create_new(true).open(path)?;
    let result = file.write_all(bytes).and_then(|()| file.sync_all()).and_then(|()| sync_parent_directory(path));
    result.map(|()| file).or_else(|error| fs::remove_file(path).and(Err(error)))
}

fn read_backup(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Runs `qpost client restore`.
pub fn restore_client(directory: &Path, path: &Path, protection: &ProtectionArgs) -> Result<()> {
    let bytes = read_backup(path)?;
    let environment = qpost_runtime::open_directory_environment(directory)?;
    refuse_existing_client(&environment)?;
    let (bytes, passphrase) = match is_backup_encrypted(&bytes)? {
        true => (bytes, Some(read_passphrase()?)),
        false => {
            let passphrase = protection.choose_passphrase()?;
            (protect_backup(&environment, &bytes, passphrase.as_ref())?, passphrase)
        }
    };
    let lease = KeyLease::acquire(directory)?;
    let restoration = restore_backup(&environment, &bytes, || passphrase.ok_or(KeystoreError::PassphraseRequired))?;
    drop(lease);
    if restoration.held_message_count > 0 {
        print_line(format!(
            "{} unsent message(s) of the backup are held, because you may have sent or cancelled them since. `qpost outbox` \
             lists them, and `qpost release` sends them.",
            restoration.held_message_count
        ))?;
    }
    for name in restoration.incomplete_contacts {
        let name = escape_line(&name);
        print_line(format!("The backup lacks the conversation with {name}, which an earlier release omitted."))?;
    }
    if find_backup_key_id(&bytes)?.is_some() {
        print_line(LATER_MAIL_DISCLOSURE)?;
    }
    print_line(
        "Your other backups stop decrypting a contact's mail once that contact has heard from this client. Make a new backup.",
    )?;
    print_line(format!(
        "Restored. Start the client with either --socks5 ADDRESS or --no-proxy: qpost client run --dir {}",
        directory.display()
    ))
}

/// Runs `qpost client recover`.
pub fn recover_mail(directory: &Path, path: &Path, is_json: bool) -> Result<()> {
    let bytes = read_backup(path)?;
    let passphrase = is_backup_encrypted(&bytes)?.then(read_backup_passphrase).transpose()?;
    let recovery = open_client(directory).recover_mail(bytes, passphrase)?;
    let Recovery { recovered_cell_count, remaining_cell_count, message_count } = recovery;
    match is_json {
        true => print_json(&recovery),
        false => print_line(format!(
            "Decrypted {recovered_cell_count} cells, which added {message_count} messages to the inbox. \
             This backup has no key for {remaining_cell_count} other cells."
        )),
    }
}

/// Runs `qpost client forget-backups`.
pub fn forget_backups(directory: &Path) -> Result<()> {
    open_client(directory).forget_backups()?;
    print_line(
        "The client now tells each accepted contact to stop encrypting for your backups. Keep it online until \
         `qpost client status` lists no contact that is not told yet. A blocked contact is told once you unblock it, \
         and one that stays offline for a whole retention period only by your next message or receipt. \
         A backup that is newer than your last exchange with a contact still decrypts that contact's mail until the next one.",
    )
}

/// Returns the line of `qpost client status`.
pub fn describe_backups(status: &BackupStatus) -> String {
    let dates = Vec::from_iter(status.keys.iter().map(|key| {
        format_time(key.created_unix_millis) + if key.is_confirmed { "" } else { " (not confirmed as written)" }
    }));
    let mut text = match dates.is_empty() {
        true => "none has a key for new mail".to_owned(),
        false => format!("new mail can be read with the file of {}", dates.join(", and with that of ")),
    };
    if status.pending_withdrawal_count > 0 {
        text += &format!("; {} contacts are not told yet to forget earlier ones", status.pending_withdrawal_count);
    }
    if status.is_secret_erasure_due {
        text += "; the restored backup's key decrypts deleted messages until the waiting mail is read";
    }
    if let Some(time) = status.copy_unix_millis.map(format_time) {
        text += &format!(
            "; this directory was copied or moved before {time}, so messages to a contact have no forward secrecy \
             until its device has answered, and a `forget-backups` from after the copy must be repeated"
        );
    }
    text
}

/// Returns the notice of the kept cells of `card`, if it has one.
pub fn describe_undecryptable_mail(card: &ContactCard) -> Option<String> {
    let mail = card.undecryptable_mail?;
    Some(format!(
        "{} cells from {} could not be decrypted, the latest at {}. Their sender usually resends them. \
         `qpost client recover` tries a backup's keys, and `qpost contacts --dismiss` hides this notice.",
        mail.cell_count,
        escape_line(&card.name),
        format_time(mail.last_unix_millis)
    ))
}
