//! The sessions of open pages, which a later storage key cannot derive.

use qpost_messaging::conversation::push_bounded;
use qpost_protocol::Digest;
use qpost_protocol::keys::{ExchangeKey, Secret};
use serde::{Deserialize, Serialize};

use super::{SINGLE_KEY, Store, Table};
use crate::error::Result;

const MAX_STORED_SESSIONS: usize = 64;
/// The oldest first.
pub(super) const PAGE_SESSIONS: Table<Vec<StoredSession>> = Table::new(120);

/// The session of an open page.
#[derive(Serialize, Deserialize)]
pub struct StoredSession {
    /// The hash of the session's identifier, which includes its expiry.
    pub id_digest: Digest,
    /// The key that the page has.
    pub key: Secret,
    /// Only the page has the private key.
    pub public_key: ExchangeKey,
}

impl Store {
    pub fn insert_page_session(&self, session: StoredSession) -> Result<()> {
        self.update(|records| {
            let mut sessions = records.get_single(PAGE_SESSIONS)?;
            push_bounded(&mut sessions, session, MAX_STORED_SESSIONS);
            records.insert(PAGE_SESSIONS, SINGLE_KEY, &sessions)
        })
    }

    pub fn find_page_session(&self, id_digest: Digest) -> Result<Option<StoredSession>> {
        let sessions = self.read(|records| records.get_single(PAGE_SESSIONS))?;
        Ok(sessions.into_iter().find(|session| session.id_digest == id_digest))
    }
}
