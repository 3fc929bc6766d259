//! Bounds the received bytes that this server holds for one sender, in whichever queue they are.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;

/// What a held message costs beyond its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// The bytes of one sender's payloads that have not been dropped.
#[derive(Clone, Default)]
pub struct HeldBytes(Arc<AtomicUsize>);

struct ChargedPayload {
    payload: Bytes,
    held_bytes: HeldBytes,
}

impl AsRef<[u8]> for ChargedPayload {
    fn as_ref(&self) -> &[u8] {
        &self.payload
    }
}

impl Drop for ChargedPayload {
    fn drop(&mut self) {
        self.held_bytes.0.fetch_sub(self.payload.len() + MESSAGE_OVERHEAD_BYTES, Ordering::Relaxed);
    }
}

impl HeldBytes {
    /// Returns `payload`, which counts until its last slice is dropped, or `None` if `max_bytes` are already held.
    pub fn charge_payload(&self, payload: Bytes, max_bytes: usize) -> Option<Bytes> {
        (self.0.load(Ordering::Relaxed) < max_bytes).then(|| {
            self.0.fetch_add(payload.len() + MESSAGE_OVERHEAD_BYTES, Ordering::Relaxed);
            Bytes::from_owner(ChargedPayload { payload, held_bytes: self.clone() })
        })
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
