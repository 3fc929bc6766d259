//! The encryption of payloads between two clients, with forward secrecy.

mod olm;
mod ratchet;
mod receiving_chain;

pub use ratchet::{
    Frame, Ratchet, RatchetMessage, SendOrder, SessionId, SessionRequest, get_payload_bytes, push_bounded,
};
