//! The file of the state that shapes requests. It is outside the database, so that no write waits for a commit of mail,
//! and it is overwritten in place, so that no write needs free space.
//!
//! Each half has an encrypted length, the encrypted state, and padding. Both get every state, one after the other. A torn write thus
//! leaves one intact, and damage to one does not restore an older state, which would allow a round to be used twice.

use parking_lot::Mutex;
use qpost_keystore::cipher::OVERHEAD_BYTES;
use qpost_keystore::{Identity, KeyRing};
use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_runtime::{Environment, is_disk_full};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::SpaceReserve;
use crate::error::{Result, RoundsError};
use crate::request_state::RequestState;
use crate::request_state_v1::V1RequestState;

/// The name of the [`RequestFile`].
pub const REQUEST_FILE: &str = "requests.state";
const FILE_VERSION: u8 = 2;
/// The bytes of each half per mailbox. The largest part of its state, 256 ranges of rounds, takes 2 KB.
const MAILBOX_BYTES: usize = 8192;
/// The bytes of each half if the client has a passphrase, which hides its mailbox count.
const PADDED_HALF_BYTES: usize = 256 * MAILBOX_BYTES;
const LENGTH_CONTEXT: &[u8] = b"length";

/// The encrypted file of a [`RequestState`].
pub struct RequestFile {
    environment: Environment,
    key: KeyRing,
    /// It keeps a read from overlapping a write.
    lock: Mutex<()>,
}

fn decode_state(record: &[u8]) -> std::result::Result<RequestState, DecodeError> {
    match decode_record(FILE_VERSION, record) {
        Err(DecodeError::UnsupportedVersion { found: 1, .. }) => {
            decode_record::<V1RequestState>(1, record).map(Into::into)
        }
        result => result,
    }
}

impl RequestFile {
    /// Refers to the file in `environment`, which is encrypted under `key`.
    pub fn new(environment: Environment, key: impl Into<KeyRing>) -> Self {
        Self { environment, key: key.into(), lock: Mutex::default() }
    }

    /// Returns `None` if the file is absent.
    pub fn read_state(&self) -> Result<Option<RequestState>> {
        let _guard = self.lock.lock();
        let Some(bytes) = self.environment.disk.read_file(REQUEST_FILE)? else { return Ok(None) };
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let record = self.decrypt_half(first).or_else(|| self.decrypt_half(second));
        let state = record.ok_or(DecodeError::ChecksumMismatch).and_then(|record| decode_state(&record));
        state.map(Some).map_err(|cause| RoundsError::Damaged { name: REQUEST_FILE, cause })
    }

    /// Stores `state` atomically and durably. Allocates the file if it is absent or too short.
    pub fn write_state(&self, state: &RequestState) -> Result<()> {
        Ok(match self.write_halves(state) {
            // A copy-on-write file system needs space even for an overwrite.
            Err(error) if is_disk_full(&error) => {
                SpaceReserve::open(&self.environment)?.run_with_space(|| self.write_halves(state))
            }
            result => result,
        }?)
    }

    /// Resets the schedules, which would skip the rows that a lost store had read. The used rounds stay used.
    pub fn reset_schedules(&self) -> Result<()> {
        let Ok(Some(mut state)) = self.read_state() else {
            return Ok(self.environment.disk.remove_file(REQUEST_FILE)?);
        };
        state.mailboxes.values_mut().for_each(|mailbox| mailbox.schedule = Default::default());
        self.write_state(&state)
    }

    fn write_halves(&self, state: &RequestState) -> std::io::Result<()> {
        let (_guard, disk, mut rng) = (self.lock.lock(), &self.environment.disk, self.environment.entropy.create_rng());
        let ciphertext = self.key.encrypt_bytes(&[], &encode_record(FILE_VERSION, state), &mut rng);
        let content =
            [self.key.encrypt_bytes(LENGTH_CONTEXT, &(ciphertext.len() as u32).to_le_bytes(), &mut rng), ciphertext]
                .concat();
        let stored = disk.read_file(REQUEST_FILE)?.unwrap_or_default();
        let half_length = stored.len() / 2;
        let padded_length = self.get_padded_half_length();
        if half_length < content.len().max(padded_length) {
            let min_length = (2 * content.len()).max(state.mailboxes.len() * MAILBOX_BYTES).max(padded_length);
            let mut half = vec![0; min_length.next_multiple_of(MAILBOX_BYTES)];
            // A file system may allocate no blocks for zeros.
            rng.fill_bytes(&mut half);
            half[..content.len()].copy_from_slice(&content);
            match disk.replace_file(REQUEST_FILE, &half.repeat(2)) {
                // The padding waits for free space, but the requests do not.
                Err(_)
                    if half_length >= content.len()
                        && disk.open_file(REQUEST_FILE)?.get_length()? == stored.len() as u64 => {}
                result => return result,
            }
        }
        // The only intact half is never overwritten first.
        let is_second_intact = self.decrypt_half(&stored[half_length..]).is_some();
        let file = disk.open_file(REQUEST_FILE)?;
        for offset in if is_second_intact { [0, half_length] } else { [half_length, 0] } {
            file.write_at(offset as u64, &content)?;
            file.sync()?;
        }
        Ok(())
    }

    /// Rewrites a file that is shorter than the client's passphrase requires. No session may be running.
    pub fn pad_file(&self) -> Result<()> {
        let length = self.environment.disk.read_file(REQUEST_FILE)?.map(|bytes| bytes.len());
        if length.is_some_and(|length| length / 2 < self.get_padded_half_length())
            && let Some(state) = self.read_state()?
        {
            self.write_state(&state)?;
        }
        Ok(())
    }

    fn get_padded_half_length(&self) -> usize {
        if Identity::is_encrypted(&self.environment).unwrap_or(false) { PADDED_HALF_BYTES } else { 0 }
    }

    fn decrypt_half(&self, half: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (encrypted_length, rest) = half.split_at_checked(size_of::<u32>() + OVERHEAD_BYTES)?;
        let (length, rest) = match self.key.decrypt_bytes(LENGTH_CONTEXT, encrypted_length) {
            Some(length) => (*length.first_chunk()?, rest),
            // Release 0.2.0 does not encrypt the length.
            None => half.split_first_chunk().map(|(&length, rest)| (length, rest))?,
        };
        self.key.decrypt_bytes(&[], rest.get(..u32::from_le_bytes(length) as usize)?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qpost_protocol::keys::Secret;
    use qpost_runtime::{Disk, MemoryDisk};

    use super::*;

    #[test]
    fn latest_state_survives_a_full_disk_a_power_loss_and_damage_to_either_half() {
        let disk = MemoryDisk::new();
        let file = RequestFile::new(Environment::from_disk(Arc::new(disk.clone())), Secret::from_bytes([1; 32]));
        let damage_file =
            |offset: usize| disk.open_file(REQUEST_FILE).unwrap().write_at(offset as u64, b"damage").unwrap();
        for (clock_offset_millis, offset) in (1..).zip([0, MAILBOX_BYTES, MAILBOX_BYTES + 30, 30]) {
            file.write_state(&RequestState { clock_offset_millis, ..RequestState::default() }).unwrap();
            disk.set_capacity(Some(0));
            disk.lose_unsynced_writes();
            damage_file(offset);
            assert_eq!(file.read_state().unwrap().unwrap().clock_offset_millis, clock_offset_millis);
        }
        damage_file(MAILBOX_BYTES);
        assert!(matches!(file.read_state(), Err(RoundsError::Damaged { name: REQUEST_FILE, .. })));
    }
}
