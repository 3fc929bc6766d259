//! The files that hold only what every client knows. A damaged one is discarded, and is never copied to a backup.

use qpost_protocol::codec::DecodeError;
use qpost_runtime::Environment;

use crate::client::Context;
use crate::directory::{self, DIRECTORY_FILE, Directory};
use crate::error::{ClientError, Result};
use crate::identity::{BOOTSTRAP_FILE, EPOCH_FILE, read_record_file};

/// In the order of a backup.
pub const PUBLIC_FILES: [&str; 3] = [DIRECTORY_FILE, EPOCH_FILE, BOOTSTRAP_FILE];

pub fn is_public_file(name: &str) -> bool {
    PUBLIC_FILES.contains(&name) || directory::FILE_NAMES.contains(&name)
}

/// Returns the suffix of the error about damage to file `name`.
pub fn describe_remedy(name: &str) -> &'static str {
    if is_public_file(name) { "; it holds no mail, and `qpost client run` replaces it" } else { "" }
}

/// Returns the content of `name`, which is one of [`PUBLIC_FILES`], after verifying its checksums.
fn read_verified_file(context: &Context, environment: &Environment, name: &'static str) -> Result<Option<Vec<u8>>> {
    if name == DIRECTORY_FILE {
        return context.open_directory()?.encode_single_file().map(Some);
    }
    let content = environment.disk.read_file(name).map_err(|error| ClientError::from_read(name, error))?;
    // The checksum is verified before the value's type matters.
    if let Err(error @ ClientError::Damaged { cause: DecodeError::ChecksumMismatch, .. }) =
        read_record_file::<()>(environment, name)
    {
        return Err(error);
    }
    Ok(content)
}

/// Returns the content of each of [`PUBLIC_FILES`], or `None` if it is absent or unreadable.
pub fn export_public_files(context: &Context) -> [Option<Vec<u8>>; PUBLIC_FILES.len()] {
    let environment = context.get_download_environment();
    PUBLIC_FILES.map(|name| read_verified_file(context, &environment, name).ok().flatten())
}

/// Discards each damaged file, and returns whether there was one. No session may be running.
pub fn discard_damaged_files(context: &Context) -> Result<bool> {
    let (environment, mut has_damage) = (context.get_download_environment(), false);
    for name in PUBLIC_FILES {
        let Err(ClientError::Damaged { cause, .. }) = read_verified_file(context, &environment, name) else { continue };
        tracing::warn!("discarding {name}: {cause}");
        has_damage = true;
        if name == DIRECTORY_FILE {
            Directory::discard_admissions(&environment, context.identity.network)?;
        } else {
            environment.disk.remove_file(name)?;
        }
    }
    Ok(has_damage)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qpost_protocol::ClientId;
    use qpost_protocol::codec::encode_record;
    use qpost_runtime::{Disk, MemoryDisk};

    use super::*;
    use crate::testing::create_invitation;
    use crate::{Client, encode_directory, init_client};

    #[test]
    fn public_file_with_a_bad_sector_is_discarded() {
        for (name, offset) in [(DIRECTORY_FILE, 0), (DIRECTORY_FILE, 100), (EPOCH_FILE, 100), (BOOTSTRAP_FILE, 100)] {
            let disk = MemoryDisk::new();
            let environment = Environment::from_disk(Arc::new(disk.clone()));
            let admission = init_client(&environment, &create_invitation(ClientId(0), "ana".into())).unwrap();
            let client = Client::open(environment, Arc::new(())).unwrap();
            let content = encode_directory(&[admission]);
            let content = if name == DIRECTORY_FILE { content } else { encode_record(1, &content) };
            disk.replace_file(name, &content).unwrap();
            let discard_files = || discard_damaged_files(&client.context).unwrap();
            assert!(!discard_files(), "{name} is intact");
            disk.set_unreadable_offset(name, offset);
            assert!(discard_files(), "{name} is unreadable at {offset}");
            assert!(!discard_files(), "{name} is discarded");
        }
    }
}
