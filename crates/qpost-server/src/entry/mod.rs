//! This server's work as a member of entry committees, and as a key holder that receives from them.

mod backoff;
mod budget;
mod forward;
mod join;
mod listings;
mod relay;
mod release;
mod retention;
mod store;
mod submit;
mod undeliverable;

pub use self::forward::{PieceRequestQuota, answer_piece_request, forward_pieces};
pub use self::join::{HeldShares, JoinedShares, join_forwarded_pieces};
pub use self::relay::{RelayStore, deliver_relayed_share, relay_upload};
pub use self::release::{UndeliverableTally, deliver_undeliverable_report, release_epochs};
pub use self::retention::restrict_epoch_keys;
pub use self::store::EntryStore;
pub use self::submit::{SubmissionHeader, check_header, find_accepting_epoch, get_outcome, save_submission};
pub use self::undeliverable::report_undeliverable;
