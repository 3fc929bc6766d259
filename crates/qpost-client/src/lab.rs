//! Hooks and weakened code for the controls of the privacy tests. They exist only in the lab's build of this crate.

use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::poll::FetchHeader;
use qpost_protocol::reply::Polled;
use qpost_protocol::{ClientId, SubmissionId};

use crate::Client;
use crate::client::Context;
use crate::polling::Backlog;
pub use crate::polling::{PublicInputs, Schedule};

/// A way in which a weakened client lets its requests depend on its mail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakness {
    /// A fetch reads the columns of the oldest waiting cell.
    ColumnsByMail,
    /// Its window also starts at the row of that cell.
    WindowsByMail,
    /// A dummy is not submitted.
    DroppedDummies,
    /// A fetch is repeated if a polled cell does not decrypt.
    ContentRetries,
}

/// Changes the behavior of a client.
pub trait Interceptor: Send + Sync {
    /// Returns whether the client has `weakness`.
    fn has_weakness(&self, weakness: Weakness) -> bool;

    /// Returns the rows of the genesis. The client acts as if it had been online while they were published.
    fn count_prefilled_rows(&self) -> u64;

    /// Sees each body before it is shared, and may overwrite it. A dummy has no `recipient`.
    fn intercept_body(&self, id: SubmissionId, recipient: Option<ClientId>, body: &mut [Fp]);
}

impl Client {
    /// Installs `interceptor`, unless the client has one.
    pub fn set_interceptor(&self, interceptor: Arc<dyn Interceptor>) {
        self.context.interceptor.get_or_init(|| interceptor);
    }
}

impl Context {
    pub(crate) fn has_weakness(&self, weakness: Weakness) -> bool {
        self.interceptor.get().is_some_and(|interceptor| interceptor.has_weakness(weakness))
    }

    pub(crate) fn intercept_body(&self, id: SubmissionId, recipient: Option<ClientId>, mut body: Vec<Fp>) -> Vec<Fp> {
        self.interceptor.get().inspect(|interceptor| interceptor.intercept_body(id, recipient, &mut body));
        body
    }

    pub(crate) fn needs_content_retry(
        &self,
        open_polls: impl FnOnce() -> Option<[Option<Polled>; FETCH_CELLS]>,
    ) -> bool {
        let is_undecryptable = |result| matches!(result, Some(Polled::Cell(body)) if self.identity.derive_message_secret().decrypt_body(&body).is_none());
        self.has_weakness(Weakness::ContentRetries) && open_polls().into_iter().flatten().any(is_undecryptable)
    }

    pub(crate) fn weaken_header(&self, mut header: FetchHeader, backlog: &Backlog) -> FetchHeader {
        let Some(position) = backlog.find_oldest_cell(header.window.get_rows()) else { return header };
        if self.has_weakness(Weakness::WindowsByMail) {
            header.window.start = position.row;
        }
        if self.has_weakness(Weakness::WindowsByMail) || self.has_weakness(Weakness::ColumnsByMail) {
            header.is_upper_half = position.column >= FETCH_CELLS;
        }
        header
    }
}
