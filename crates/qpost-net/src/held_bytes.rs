//! Bounds the received bytes that this server holds for one sender, in whichever queue they are.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;

/// What a held message costs beyond its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// The bytes of one sender's payloads that have not been dropped.
#[derive(Clone, Default)]
pub struct HeldBytes(Arc<AtomicUsize>);

/// The part of one payload in its sender's [`HeldBytes`], until it is dropped.
pub(crate) struct Charge {
    payload_bytes: usize,
    held_bytes: HeldBytes,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.held_bytes.0.fetch_sub(self.payload_bytes + MESSAGE_OVERHEAD_BYTES, Ordering::Relaxed);
    }
}

struct ChargedPayload {
    payload: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for ChargedPayload {
    fn as_ref(&self) -> &[u8] {
        &self.payload
    }
}

impl Charge {
    /// Returns `payload`, which keeps the charge until its last slice is dropped.
    pub fn attach_payload(self, payload: Bytes) -> Bytes {
        Bytes::from_owner(ChargedPayload { payload, _charge: self })
    }
}

impl HeldBytes {
    pub(crate) fn get_byte_count(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn add_charge(&self, payload_bytes: usize) -> Charge {
        self.0.fetch_add(payload_bytes + MESSAGE_OVERHEAD_BYTES, Ordering::Relaxed);
        Charge { payload_bytes, held_bytes: self.clone() }
    }

    /// Returns `payload`, which counts until its last slice is dropped, or `None` if `max_bytes` are already held.
    pub fn charge_payload(&self, payload: Bytes, max_bytes: usize) -> Option<Bytes> {
        (self.get_byte_count() < max_bytes).then(|| self.add_charge(payload.len()).attach_payload(payload))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_counts_with_an_overhead_until_its_last_slice_is_dropped() {
        let held_bytes = HeldBytes::default();
        let charge_bytes = |byte_count| held_bytes.charge_payload(vec![7; byte_count].into(), 1000);
        let slice = charge_bytes(5000).unwrap().slice(..1);
        assert!(charge_bytes(0).is_none());
        drop(slice);
        let empty_payloads = Vec::from_iter(std::iter::from_fn(|| charge_bytes(0)).take(100));
        assert_eq!(empty_payloads.len(), 1000_usize.div_ceil(MESSAGE_OVERHEAD_BYTES));
    }
}
