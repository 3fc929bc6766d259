//! Values that depend on mail. Only this module can unwrap them, and it only splits them into secret shares.

use qpost_field::Fp;
use qpost_protocol::cell::build_cell;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::poll::{FetchHeader, FetchSecrets, FetchUpload, Nonce, PollTarget, split_fetch};
use qpost_protocol::reply::get_partner_column;
use qpost_protocol::submission::{SubmissionUpload, split_submission_with_nonce};
use qpost_protocol::{ClientId, SubmissionId};
use qpost_runtime::Rng;

use crate::view::View;

/// A value that can be neither read, printed, compared, copied nor serialized.
#[derive(Default)]
pub struct Private<T>(T);

/// The content of a submission.
pub struct Cell {
    /// The ciphertext, of `BODY_ELEMENTS` elements.
    pub body: Vec<Fp>,
    /// The address, which must be below the client capacity. A dummy has none.
    pub mailbox: Option<ClientId>,
}

/// The content of a fetch, by column. `None` is a dummy.
pub type PollTargets = [Option<PollTarget>; COLUMN_COUNT];

impl<T> Private<T> {
    /// Wraps `value` for good.
    pub fn new(value: T) -> Self {
        Self(value)
    }

    #[cfg(feature = "lab")]
    pub(crate) fn expose_value(&mut self) -> &mut T {
        &mut self.0
    }
}

impl Private<Option<Cell>> {
    /// Replaces an absent cell with a dummy. The caller computes `dummy_body` in either case.
    pub(crate) fn fill_with_dummy(self, dummy_body: Vec<Fp>) -> Private<Cell> {
        Private(self.0.unwrap_or(Cell { body: dummy_body, mailbox: None }))
    }
}

impl Private<Cell> {
    pub(crate) fn split_submission(self, view: &View, id: SubmissionId, nonce: Nonce) -> SubmissionUpload {
        let cell = build_cell(view.get_parameters().get_cell_layout(), &self.0.body, self.0.mailbox);
        split_submission_with_nonce(&view.epoch, id, &view.keys[&id.client], &cell, nonce)
    }
}

impl Private<PollTargets> {
    /// Replaces both polls of the pair at `pair_index` with dummies.
    pub(crate) fn insert_canary(mut self, pair_index: Option<usize>) -> Self {
        pair_index.inspect(|&index| (self.0[index], self.0[get_partner_column(index)]) = (None, None));
        self
    }

    pub(crate) fn split_fetch(
        self,
        view: &View,
        id: SubmissionId,
        header: FetchHeader,
        rng: &mut Rng,
    ) -> (FetchUpload, FetchSecrets) {
        split_fetch(&view.epoch, id, &view.keys[&id.client], header, &self.0, rng)
    }
}
