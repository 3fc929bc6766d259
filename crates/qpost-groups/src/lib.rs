#![doc = include_str!("../README.md")]

mod administration;
mod announcements;
mod cell;
mod charter;
mod conversation_id;
mod deliveries;
mod group;
mod keys;
mod lease;
pub mod migration;
mod notice;
mod replica;
mod roster;
mod slots;
mod table;
#[cfg(test)]
mod tests;
mod texts;

pub use administration::{Change, CommandError};
pub use announcements::{ANNOUNCEMENTS_NAME, Announcements};
pub use cell::OpenedCell;
pub use charter::{Charter, GroupId, Identity, MAX_ADMINISTRATORS, MAX_GROUP_NAME_BYTES};
pub use conversation_id::{ConversationId, LocalGroupId};
pub use group::{Group, Membership, Obstacle, SuccessorCandidate};
pub use lease::{Position, Reading};
pub use notice::Notice;
pub use replica::{Effect, Member, Standing};
pub use slots::OpenedText;
pub use table::{MAX_MEMBERS, MAX_WRITERS, Role};
pub use texts::Permit;
