//! Converts the submissions that releases up to 0.3.0 stored: a plain share, and from 0.3.0 on the whole upload beside it.

use qpost_protocol::ServerId;
use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::submission::{EntryShare, SubmissionUpload};
use redb::{Database, ReadableTable, TableDefinition};

use super::store::{SHARES, SUBMISSION_VERSION, SavedShare, SubmissionTable};

const RELEASED_VERSION: u8 = 2;
/// Maps a client and a round to the [`SubmissionUpload`] of its share.
const REPLICAS: SubmissionTable = TableDefinition::new("replicas");
/// The delivered submissions, which only version 0.1.0 kept.
const DELIVERED: TableDefinition<u64, &[u8]> = TableDefinition::new("delivered");

/// Rewrites the released records of `own_id` in one transaction. An upload becomes a share of the highest grade.
pub(super) fn migrate_database(database: &Database, own_id: ServerId) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let (mut shares, replicas) = (transaction.open_table(SHARES)?, transaction.open_table(REPLICAS)?);
        let mut released = Vec::new();
        for entry in shares.iter()? {
            let (key, record) = entry?;
            let decoded = decode_record::<(u64, EntryShare)>(RELEASED_VERSION, record.value());
            released.extend(decoded.map(|decoded| (key.value(), decoded)));
        }
        for (key, (epoch, share)) in released {
            let replica = replicas.get(key)?.map(|record| decode_record(RELEASED_VERSION, record.value()));
            let graded =
                replica.and_then(Result::ok).and_then(|upload: SubmissionUpload| upload.complete_share(own_id, &share));
            let saved = SavedShare { epoch, share: graded.unwrap_or_else(|| share.into()) };
            shares.insert(key, &*encode_record(SUBMISSION_VERSION, &saved))?;
        }
    }
    transaction.delete_table(REPLICAS)?;
    transaction.delete_table(DELIVERED)?;
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qpost_field::Fp;
    use qpost_protocol::keys::{LinkKey, Secret};
    use qpost_protocol::submission::split_submission;
    use qpost_protocol::{ClientId, SubmissionId};
    use qpost_runtime::{Environment, MemoryDisk, Rng, open_database};
    use rand::SeedableRng;

    use super::*;
    use crate::entry::{DATABASE_FILE, EntryStore};
    use crate::ledger::tests::create_genesis_state;

    #[test]
    fn released_share_keeps_its_grade_and_a_replica_gets_the_highest() {
        let (epoch, mut rng, own_id) = (create_genesis_state(30).epoch, Rng::seed_from_u64(1), ServerId(4));
        let keys = Vec::from_iter((0..30).map(|_| LinkKey(Secret::generate(&mut rng))));
        let cell = vec![Fp::ONE; epoch.parameters.value.get_cell_layout().get_element_count()];
        let ids = [0, 1].map(|round| SubmissionId { round, client: ClientId(0) });
        let uploads = ids.map(|id| split_submission(&epoch, id, &keys, &cell, &mut rng));
        let environment = Environment::from_disk(Arc::new(MemoryDisk::new()));
        let database = open_database(&environment, DATABASE_FILE, 1 << 20).unwrap();
        let transaction = database.begin_write().unwrap();
        for (id, upload) in ids.iter().zip(&uploads) {
            let record = encode_record(2, &(9u64, &upload.encode_shares(&epoch, *id, &[own_id])[0]));
            transaction.open_table(SHARES).unwrap().insert((0, id.round), &*record).unwrap();
        }
        transaction.open_table(REPLICAS).unwrap().insert((0, 1), &*encode_record(2, &uploads[1])).unwrap();
        transaction.commit().unwrap();
        drop(database);

        for _ in 0..2 {
            let store = EntryStore::open(&environment, own_id).unwrap();
            for ((id, upload), grade) in ids.iter().zip(&uploads).zip([1, 7]) {
                let saved = store.find_share(*id).unwrap();
                assert!(saved.epoch == 9 && saved.share == upload.encode_graded_shares(&epoch, &[own_id], 0..grade)[0]);
            }
        }
    }
}
