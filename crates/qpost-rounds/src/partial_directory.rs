//! The use of a directory while its pages are still being downloaded.
//!
//! The pages arrive in ledger order whatever the mail is, so no request names a contact. A later page can pass a name to
//! another device, and revocations are verified only against the whole directory. Until then, the client therefore uses no
//! identifier that any server of a sample calls *retired*. One honest answer suffices, and a false one only delays mail.

use std::sync::Arc;

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::wire::{PublicStatus, Request, Response, RetiredClients};
use qpost_protocol::{ClientId, ClientSet};

use crate::revocations::collect_sample_answers;
use crate::session::Session;
use crate::view::View;

/// What a client knows of the pages that its directory lacks.
#[derive(Clone, Default)]
pub(crate) struct PartialDirectory {
    /// The union of a sample's answers, or `None` without one.
    retired: Option<Arc<RetiredClients>>,
}

impl PartialDirectory {
    /// Returns whether the missing pages or revocations may retire `id`.
    pub fn is_withheld(&self, id: ClientId) -> bool {
        self.retired.as_ref().is_none_or(|retired| retired.ids.contains(get_ledger_id(id)))
    }

    /// Returns whether the answers cover every admission and revocation that `status` counts.
    pub fn covers_status(&self, status: PublicStatus) -> bool {
        self.retired.as_ref().is_some_and(|retired| covers_status(retired, status))
    }

    /// Asks a sample of key holders for the clients that are retired according to `status`.
    pub async fn query_sample(session: &Session, view: &View, status: PublicStatus) -> Self {
        let admissible_ids = ClientSet::from_iter((0..view.get_parameters().client_capacity as u32).map(ClientId));
        let select_ids = |response| match response {
            Response::RetiredClients(retired) if covers_status(&retired, status) => {
                Some(retired.ids.intersection(&admissible_ids))
            }
            _ => None,
        };
        let answers = collect_sample_answers(session, view, &Request::GetRetiredClients, select_ids).await;
        let merge_answers = |answers: Vec<ClientSet>| RetiredClients {
            ids: answers.iter().fold(ClientSet::default(), |ids, answer| ids.union(answer)),
            directory_length: status.directory_length,
            revoked_count: status.revoked_count,
        };
        Self { retired: answers.map(merge_answers).map(Arc::new) }
    }
}

fn covers_status(retired: &RetiredClients, status: PublicStatus) -> bool {
    retired.directory_length >= status.directory_length && retired.revoked_count >= status.revoked_count
}
