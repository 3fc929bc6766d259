//! The file of the state that shapes requests. It is outside the database, so that no write waits for a commit of mail.

use qpost_protocol::codec::{DecodeError, decode_record, encode_record};
use qpost_protocol::keys::Secret;
use qpost_runtime::Environment;

use crate::cipher::{decrypt_bytes, encrypt_bytes};
use crate::error::{ClientError, Result};
use crate::session::RequestState;

pub const REQUEST_FILE: &str = "requests.state";
const FILE_VERSION: u8 = 1;

pub struct RequestFile {
    environment: Environment,
    key: Secret,
}

impl RequestFile {
    pub fn new(environment: Environment, key: Secret) -> Self {
        Self { environment, key }
    }

    /// Returns `None` if the file is absent.
    pub fn read_state(&self) -> Result<Option<RequestState>> {
        let Some(bytes) = self.environment.disk.read_file(REQUEST_FILE)? else { return Ok(None) };
        let record = decrypt_bytes(&self.key, &[], &bytes).ok_or(DecodeError::ChecksumMismatch);
        let state = record.and_then(|record| decode_record(FILE_VERSION, &record));
        state.map(Some).map_err(|cause| ClientError::Damaged { name: REQUEST_FILE, cause })
    }

    /// Stores `state` atomically and durably.
    pub fn write_state(&self, state: &RequestState) -> Result<()> {
        let mut rng = self.environment.entropy.create_rng();
        let ciphertext = encrypt_bytes(&self.key, &[], &encode_record(FILE_VERSION, state), &mut rng);
        Ok(self.environment.disk.replace_file(REQUEST_FILE, &ciphertext)?)
    }
}
