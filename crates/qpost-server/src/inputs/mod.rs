//! The clients' cells and fetches as inputs of an attempt: what each server holds, and what a leader may select.

mod batches;
mod comparison;
mod selection;

pub use self::batches::{BatchInbox, encode_batch};
pub use self::comparison::{HoldingsReport, InputComparison, find_objection};
pub use self::selection::{Holdings, InputQuorum, Selection, select_dealers, select_inputs};
