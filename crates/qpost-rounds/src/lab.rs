//! Hooks and weakened code for the controls of the privacy tests. They exist only in the lab's build of this crate.

use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::reply::{Polled, get_partner_column};
use qpost_protocol::{ClientId, SubmissionId};

pub use crate::directory::IndexCache;
use crate::{Cell, PollTargets, Private, Rounds};

/// A way in which a weakened client lets its requests depend on its mail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakness {
    /// Every fetch has polls while cells wait.
    PollsByMail,
    /// A fetch asks for the second part of its reply only if a pair has two real polls.
    SecondPartByMail,
    /// Every pair of every fetch counts as a canary, although it keeps its real polls.
    CanaryWithMail,
    /// The lagging ranges of a fetch are the rows of the waiting cells.
    WindowsByMail,
    /// A dummy is not submitted.
    DroppedDummies,
    /// A fetch is repeated if a polled cell does not decrypt.
    ContentRetries,
    /// A fetch requests all sums of the mailbox while cells wait, as if the mailbox had overflowed.
    SumsByMail,
    /// Likewise, while the client is a member of a group.
    SumsByGroup,
    /// An announcement waits while its announcer has other mail.
    AnnouncementAfterMail,
}

/// Changes the behavior of a client.
pub trait Interceptor: Send + Sync {
    /// Returns whether the client has `weakness`.
    fn has_weakness(&self, weakness: Weakness) -> bool;

    /// Returns the rows of the genesis. The client acts as if it had been online while they were published.
    fn count_prefilled_rows(&self) -> u64;

    /// Returns the cache of the clients that share their directory's files. Those do not verify the files at their start.
    fn find_shared_index_cache(&self) -> Option<Arc<IndexCache>> {
        None
    }

    /// Sees each body before it is shared, and may overwrite it. `recipient` is its mailbox, and a dummy has none.
    fn intercept_body(&self, id: SubmissionId, recipient: Option<ClientId>, body: &mut [Fp]);
}

/// Returns whether the client can decrypt a body.
pub type BodyCheck = dyn Fn(&[Fp]) -> bool + Send + Sync;

pub(crate) struct Hooks {
    interceptor: Arc<dyn Interceptor>,
    is_decryptable: Box<BodyCheck>,
}

impl Rounds {
    /// Installs `interceptor`, unless there is one.
    pub fn set_interceptor(&self, interceptor: Arc<dyn Interceptor>, is_decryptable: Box<BodyCheck>) {
        if let Some(cache) = interceptor.find_shared_index_cache() {
            self.files.shared_cache.get_or_init(|| cache);
        }
        self.hooks.get_or_init(|| Hooks { interceptor, is_decryptable });
    }

    /// Returns whether the interceptor gives the client `weakness`.
    pub fn has_weakness(&self, weakness: Weakness) -> bool {
        self.hooks.get().is_some_and(|hooks| hooks.interceptor.has_weakness(weakness))
    }

    pub(crate) fn count_prefilled_rows(&self) -> u64 {
        self.hooks.get().map_or(0, |hooks| hooks.interceptor.count_prefilled_rows())
    }

    /// Returns `None` if the cell must not be submitted.
    pub(crate) fn intercept_cell(
        &self,
        id: SubmissionId,
        mut cell: Private<Cell>,
        is_admitted: bool,
    ) -> Option<Private<Cell>> {
        let Cell { body, mailbox } = cell.expose_value();
        self.hooks.get().inspect(|hooks| hooks.interceptor.intercept_body(id, *mailbox, body));
        let is_dropped = mailbox.is_none() && is_admitted && self.has_weakness(Weakness::DroppedDummies);
        (!is_dropped).then_some(cell)
    }

    /// Returns whether a fetch with `polls` omits a second part that it should ask for.
    pub(crate) fn omits_second_part(&self, polls: &mut Private<PollTargets>) -> bool {
        let polls = polls.expose_value();
        self.has_weakness(Weakness::SecondPartByMail)
            && (0..FETCH_CELLS).all(|column| polls[column].is_none() || polls[get_partner_column(column)].is_none())
    }

    pub(crate) fn needs_content_retry(
        &self,
        open_polls: impl FnOnce() -> Option<[Option<Polled>; COLUMN_COUNT]>,
    ) -> bool {
        let Some(hooks) = self.hooks.get().filter(|_| self.has_weakness(Weakness::ContentRetries)) else {
            return false;
        };
        open_polls()
            .into_iter()
            .flatten()
            .any(|result| matches!(result, Some(Polled::Cell(body)) if !(hooks.is_decryptable)(&body)))
    }
}
