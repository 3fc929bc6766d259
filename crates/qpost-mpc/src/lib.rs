#![doc = include_str!("../README.md")]

mod agreement;
mod channel;
mod coin;
mod correction;
pub mod cost;
mod dealing;
mod error;
mod inbox;
mod lanes;
pub mod layer;
mod locate;
pub mod memory;
mod merge;
mod open;
pub mod poll;
mod products;
mod publish;
mod quorum;
mod reshare;
mod session;
mod shuffle;
mod slices;
mod tensor;
mod verify;
mod wait;
mod witness;

pub use channel::{Channel, Event, Step};
pub use error::MpcError;
pub use lanes::{Lanes, get_commit_quorum};
pub use layer::broadcast_digits;
pub use locate::Evidence;
pub use open::{OpenedTensor, open};
pub use publish::{
    BodyLayout, Destination, MailboxLayout, MailboxShares, PreviousMailboxes, RoundOutput, RoundShares, RowEncoder,
    decode_rows,
};
pub use reshare::{Request, reshare, reshare_all};
pub use session::{Session, SessionConfig};
pub use shuffle::{
    InputGroup, Preparation, PreparationId, PreparedShuffle, Rejections, ShuffledLayout, ShuffledShares,
    add_slot_margin, complete_sealed_round, prepare_shuffle, shuffle_cells,
};
pub use tensor::{Layout, Tensor, balance_lanes};
pub use verify::reshare_and_verify;
pub use wait::{Timeouts, WaitRecord};
