//! This server's work as a member of entry committees.

mod forward;
mod release;
mod store;
mod submit;

pub use self::forward::{HeldShares, forward_pieces, join_forwarded_pieces};
pub use self::release::release_epochs;
pub use self::store::{EntryStore, SavedShare};
pub use self::submit::{find_accepting_epoch, get_outcome, save_submission};
