//! Mutation of encoded inputs, and measurement of allocations, for the tests of parsers.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use qpost_runtime::Rng;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

/// The bytes at each end of an input that get most mutations, because lengths and identifiers are there.
const HEADER_BYTES: usize = 48;
const CHECKSUM_BYTES: usize = 8;
const BOUNDARY_VALUES: [u64; 9] = [0, 1, 127, 255, 0xffff, 1 << 28, 0xffff_ffff, 1 << 63, u64::MAX];

fn encode_varint(mut value: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
    bytes
}

/// Applies one random mutation to `bytes`: a changed, inserted or removed byte, a truncation, an arbitrary
/// suffix, or a varint with a boundary value. The result can equal the input.
pub fn mutate_bytes(rng: &mut Rng, bytes: &mut Vec<u8>) {
    if bytes.is_empty() {
        return bytes.push(rng.random());
    }
    let offset = rng.random_range(0..bytes.len().min(HEADER_BYTES));
    let index = match rng.random_range(0..5) {
        0 => offset / 4,
        1 | 2 => offset,
        3 => bytes.len() - 1 - offset,
        _ => rng.random_range(0..bytes.len()),
    };
    match rng.random_range(0..12) {
        0 => bytes.insert(index, rng.random()),
        1 => drop(bytes.remove(index)),
        2 => bytes.truncate(index),
        3 => {
            bytes.truncate(index);
            bytes.extend((0..rng.random_range(0..64)).map(|_| rng.random::<u8>()));
        }
        4 | 5 => bytes[index] = rng.random(),
        6 => bytes[index] = bytes[index].wrapping_add(1),
        7 => bytes[index] = bytes[index].wrapping_sub(1),
        _ => {
            let continuation_count = bytes[index..].iter().take(9).take_while(|&&byte| byte >= 0x80).count();
            let end = bytes.len().min(index + continuation_count + 1);
            bytes.splice(index..end, encode_varint(BOUNDARY_VALUES.choose(rng).copied().unwrap_or_default()));
        }
    }
}

/// Returns a mutation of `bytes` that differs from it and satisfies `is_accepted`, or `None` after 100 attempts.
pub fn find_mutation(rng: &mut Rng, bytes: &[u8], is_accepted: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    (0..100).find_map(|_| {
        let mut mutated = bytes.to_vec();
        mutate_bytes(rng, &mut mutated);
        (mutated != bytes && is_accepted(&mutated)).then_some(mutated)
    })
}

/// Returns the stored record of `content`. Its checksum is valid, so `content` reaches the decoder.
pub fn append_checksum(content: &[u8]) -> Vec<u8> {
    [content, &blake3::hash(content).as_bytes()[..CHECKSUM_BYTES]].concat()
}

/// Reverses [`append_checksum`].
pub fn remove_checksum(record: &[u8]) -> Vec<u8> {
    record[..record.len() - CHECKSUM_BYTES].to_vec()
}

/// Returns a mutation of a stored `record` with a valid checksum.
pub fn mutate_record(rng: &mut Rng, record: &[u8]) -> Vec<u8> {
    let mut content = remove_checksum(record);
    mutate_bytes(rng, &mut content);
    append_checksum(&content)
}

/// Returns a mutation of a JSON `text`: a number replaced by a boundary value, and in half of the calls [`mutate_bytes`].
pub fn mutate_json(rng: &mut Rng, text: &[u8]) -> Vec<u8> {
    let mut tokens = Vec::from_iter(text.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()).map(<[u8]>::to_vec));
    let numbers = tokens.iter_mut().filter(|token| token[0].is_ascii_digit());
    if let Some(number) = numbers.choose(rng) {
        *number = BOUNDARY_VALUES.choose(rng).copied().unwrap_or_default().to_string().into();
    }
    let mut mutated = tokens.concat();
    if rng.random_bool(0.5) {
        mutate_bytes(rng, &mut mutated);
    }
    mutated
}

thread_local! {
    static MAX_ALLOCATION_BYTES: Cell<usize> = const { Cell::new(0) };
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// The system allocator, which also records each thread's largest request and live bytes. A test binary
/// installs it with `#[global_allocator]`.
pub struct TrackingAllocator;

impl TrackingAllocator {
    /// Returns the size of the largest allocation of the current thread since the previous call.
    pub fn take_max_allocation_bytes(&self) -> usize {
        MAX_ALLOCATION_BYTES.take()
    }

    /// Returns the bytes that the current thread has allocated, less those that it has freed.
    pub fn get_live_bytes(&self) -> isize {
        LIVE_BYTES.get()
    }

    /// Returns the bytes of all allocations of the current thread. It measures work without a clock.
    pub fn get_allocated_bytes(&self) -> usize {
        ALLOCATED_BYTES.get()
    }

    fn record_release(byte_count: usize) {
        LIVE_BYTES.set(LIVE_BYTES.get().wrapping_sub_unsigned(byte_count));
    }

    fn record_allocation(byte_count: usize) {
        LIVE_BYTES.set(LIVE_BYTES.get().wrapping_add_unsigned(byte_count));
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get().wrapping_add(byte_count));
        MAX_ALLOCATION_BYTES.set(MAX_ALLOCATION_BYTES.get().max(byte_count));
    }
}

// SAFETY: Each method passes its arguments to `System`. The thread-locals have no destructor and never allocate.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for TrackingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        Self::record_allocation(layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        Self::record_allocation(layout.size());
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        Self::record_release(layout.size());
        Self::record_allocation(new_size);
        unsafe { System.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        Self::record_release(layout.size());
        unsafe { System.dealloc(pointer, layout) }
    }
}
