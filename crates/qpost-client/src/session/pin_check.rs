//! The replacement of pinned keys after a restart has discarded their joins.

use std::collections::BTreeMap;

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::ownership::find_claimed_owner;
use qpost_protocol::{ClientId, Digest, Round};
use qpost_rounds::{Directory, DirectoryProgress, PublicFiles};

use crate::error::Result;
use crate::store::Transaction;

/// The interval of [`PinCheck`] while the directory is unchanged. A request of the user can pin a key of an earlier version.
const PIN_CHECK_ROUNDS: u64 = 16;

/// The worker's comparison of the pinned keys with the confirmed admissions.
#[derive(Default)]
pub struct PinCheck {
    /// The round of the latest comparison, and the digest of its admissions.
    latest: Option<(Round, Digest)>,
}

impl PinCheck {
    /// Returns each pinned contact whose identifier and name the ledger has admitted with another key, and that key.
    pub fn list_replaced_keys(
        &mut self,
        files: &PublicFiles,
        records: &Transaction,
        directory: &Directory,
        round: Round,
    ) -> Result<Vec<(ClientId, [u8; 32])>> {
        let Some(progress) = DirectoryProgress::read_file(files)? else { return Ok(Vec::new()) };
        let is_current = |(checked_round, digest): (Round, Digest)| {
            checked_round.abs_diff(round) < PIN_CHECK_ROUNDS && digest == progress.confirmed_digest
        };
        if self.latest.is_some_and(is_current) {
            return Ok(Vec::new());
        }
        let (admissions, mut keys) = (directory.read_admissions()?, Vec::new());
        let confirmed = progress.select_confirmed(&admissions);
        // `directory` can be older than `progress`.
        self.latest = (!confirmed.is_empty()).then_some((round, progress.confirmed_digest));
        let confirmed = BTreeMap::from_iter(confirmed.iter().map(|admission| (admission.get_id(), admission)));
        for id in records.list_known_contacts()? {
            // The identifier can have passed to another person, who must get neither the name nor the mail.
            if let Some((pinned, new)) = records.find_contact(id)?.zip(confirmed.get(&get_ledger_id(id)))
                && pinned.name == new.grant.value.name
                && pinned.message_key != new.keys.value.message_key
                && find_claimed_owner(new).is_none()
            {
                keys.push((id, new.keys.value.message_key));
            }
        }
        Ok(keys)
    }
}
