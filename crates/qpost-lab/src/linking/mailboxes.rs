//! Decodes mailboxes from the shares on a coalition's disks.

use std::collections::BTreeMap;

use anyhow::Result;
use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_points, get_party_point};
use qpost_mpc::{MailboxShares, RoundShares};
use qpost_protocol::ClientId;
use qpost_protocol::codec::decode_record;
use qpost_protocol::mailbox::{MAILBOX_ELEMENTS, decode_cells};
use qpost_runtime::Disk;
use serde::{Deserialize, Serialize};

/// One server's shares of all mailboxes.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredMailboxes {
    /// The same on all servers that hold shares of one commit.
    file_name: String,
    shares: MailboxShares,
}

impl StoredMailboxes {
    /// Reads the newest result file that holds a commit's shares.
    pub fn read_latest(disk: &dyn Disk) -> Result<Option<Self>> {
        for file_name in disk.list_files("results/")?.into_iter().rev() {
            let bytes = disk.read_file(&file_name)?.unwrap_or_default();
            let Some(&version) = bytes.first() else { continue };
            if let Ok(RoundShares { mailboxes: shares, .. }) = decode_record(version, &bytes) {
                return Ok(Some(Self { file_name, shares }));
            }
        }
        Ok(None)
    }
}

/// Interpolates every mailbox from however many shares `holders` have of one commit. Returns the
/// position elements of each mailbox that then decodes, by client.
pub(super) fn decode_mailboxes(holders: &[(usize, &StoredMailboxes)]) -> BTreeMap<usize, Vec<Fp>> {
    let mut commits: BTreeMap<_, Vec<_>> = BTreeMap::new();
    holders.iter().for_each(|&(holder, stored)| commits.entry(&stored.file_name).or_default().push((holder, stored)));
    let Some(mut holders) = commits.into_values().max_by_key(Vec::len) else { return BTreeMap::new() };
    let layout = holders[0].1.shares.get_layout();
    holders.retain(|(_, stored)| stored.shares.get_layout() == layout);
    let points = Vec::from_iter(holders.iter().map(|&(holder, _)| get_party_point(holder as u16)));
    let decoder = compute_interpolation_matrix(&points, &get_lane_points(layout.lanes));
    let decode_positions = |client: usize| {
        let shares = holders.iter().flat_map(|(_, stored)| stored.shares.get_share(ClientId(client as u32)));
        let shares = Matrix::from_vec(holders.len(), layout.get_row_count(), shares.copied().collect());
        let sums = decoder.multiply(&shares).transpose().into_vec();
        Some((client, decode_cells(&sums[..MAILBOX_ELEMENTS], 0, 0)?.into_iter().map(|cell| cell.value).collect()))
    };
    (0..layout.client_count).filter_map(decode_positions).collect()
}
