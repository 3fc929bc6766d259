//! The clients' cells and fetches as inputs of an attempt: what each server holds, and what a leader may select.

mod batches;
mod comparison;
mod fault;
mod messages;
mod partial_correction;
mod selection;
mod window;

pub use self::batches::{BatchInbox, encode_batch};
pub use self::comparison::{InputComparison, find_objection};
pub use self::fault::ManifestFault;
pub use self::messages::{Holdings, InputManifest, InputReport, Selection, iter_holdings};
pub use self::partial_correction::{compute_nonce_digest, select_partial_dealers};
pub use self::selection::{InputQuorum, select_dealers, select_inputs};
pub use self::window::{MAX_WINDOW_EPOCHS, SubmissionWindow, get_max_window_bytes};
