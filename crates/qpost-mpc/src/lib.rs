#![doc = include_str!("../README.md")]

mod agreement;
mod channel;
mod coin;
mod dealing;
mod error;
mod inbox;
pub mod memory;
mod open;
mod quorum;
mod reshare;
mod session;
mod tensor;
mod verify;

pub use channel::{Channel, Event, Step};
pub use error::MpcError;
pub use open::{OpenedTensor, open};
pub use reshare::{Request, reshare, reshare_all};
pub use session::{Session, SessionConfig};
pub use tensor::{Layout, Tensor, balance_lanes};
pub use verify::reshare_and_verify;
