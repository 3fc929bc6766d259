#![cfg_attr(not(feature = "lab-package"), doc = include_str!("../README.md"))]
#![cfg_attr(feature = "lab-package", doc = "The lab's build of this crate, which has no tests of its own.")]
#![cfg(not(all(feature = "lab-package", any(test, doctest))))]

mod channel;
mod coin;
mod correction;
pub mod cost;
mod error;
mod inbox;
#[cfg(feature = "lab")]
pub mod lab;
pub mod layer;
pub mod memory;
pub mod poll;
mod products;
mod publish;
mod quorum;
mod session;
mod shuffle;
pub mod sizes;
mod tensor;
mod wait;

pub use channel::{Channel, Event, Step};
pub use error::MpcError;
pub use layer::{broadcast_digits, distribute_digits};
pub use publish::{
    BodyLayout, Destination, MailboxLayout, MailboxShares, PartitionUpdate, PreviousMailboxes, PreviousPartition,
    ResharePolicy, RoundOutput, RoundShares, RoundTags, RowEncoder, RowPart, are_tags_needed, decode_rows,
    recover_mailboxes, recover_rows,
};
pub use qpost_protocol::parameters::{Lanes, balance_lanes, get_commit_quorum};
pub use session::{Evidence, Session, SessionConfig};
pub use shuffle::{
    InputGroup, MAX_BATCH_SIZE, Preparation, PreparationId, PreparedShuffle, Rejections, ShuffledLayout,
    ShuffledShares, add_slot_margin, choose_batch_size, complete_sealed_round, prepare_shuffles, shuffle_cells,
};
pub use tensor::{Layout, OpenedTensor, Tensor};
pub use wait::{Timeouts, WaitRecord};
