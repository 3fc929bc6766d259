//! The bytes of an in-memory file. Clones share their unchanged pages, and pages of zeros take no memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

const PAGE_BYTES: usize = 4096;

/// Stored bytes at or beyond `length` are zero.
#[derive(Clone, Default)]
pub(super) struct PagedBytes {
    length: usize,
    pages: BTreeMap<usize, Arc<[u8; PAGE_BYTES]>>,
}

/// Returns each page that `length` bytes from `offset` touch: its index, the range in it, and the range in those bytes.
fn split_into_pages(offset: usize, length: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    (offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES)).map(move |index| {
        let page_start = index * PAGE_BYTES;
        let (start, end) = (page_start.max(offset), (page_start + PAGE_BYTES).min(offset + length));
        (index, start - page_start..end - page_start, start - offset..end - offset)
    })
}

impl PagedBytes {
    pub(super) fn from_slice(data: &[u8]) -> Self {
        let mut bytes = Self::default();
        bytes.write_at(0, data);
        bytes
    }

    pub(super) fn get_length(&self) -> usize {
        self.length
    }

    pub(super) fn set_length(&mut self, length: usize) {
        self.pages.split_off(&length.div_ceil(PAGE_BYTES));
        if let Some(page) = self.pages.get_mut(&(length / PAGE_BYTES)) {
            Arc::make_mut(page)[length % PAGE_BYTES..].fill(0);
        }
        self.length = length;
    }

    pub(super) fn fill_with_zeros(&mut self) {
        self.pages.clear();
    }

    pub(super) fn write_at(&mut self, offset: usize, data: &[u8]) {
        self.length = self.length.max(offset + data.len());
        for (index, page_range, data_range) in split_into_pages(offset, data.len()) {
            let page = self.pages.entry(index).or_insert_with(|| Arc::new([0; PAGE_BYTES]));
            Arc::make_mut(page)[page_range].copy_from_slice(&data[data_range]);
        }
    }

    /// Returns `None` if the range exceeds the length.
    pub(super) fn read_at(&self, offset: usize, output: &mut [u8]) -> Option<()> {
        offset.checked_add(output.len()).filter(|&end| end <= self.length)?;
        for (index, page_range, output_range) in split_into_pages(offset, output.len()) {
            match self.pages.get(&index) {
                Some(page) => output[output_range].copy_from_slice(&page[page_range]),
                None => output[output_range].fill(0),
            }
        }
        Some(())
    }

    pub(super) fn to_vec(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.length];
        self.read_at(0, &mut bytes);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Rng;

    #[test]
    fn matches_a_vector_and_leaves_clones_unchanged() {
        let mut rng = Rng::seed_from_u64(1);
        let (mut bytes, mut expected) = (PagedBytes::default(), Vec::new());
        for value in 1..=255 {
            let (clone, expected_clone) = (bytes.clone(), expected.clone());
            let (offset, length) = (rng.random_range(0..3 * PAGE_BYTES), rng.random_range(0..2 * PAGE_BYTES));
            if rng.random_ratio(1, 3) {
                bytes.set_length(offset);
                expected.resize(offset, 0);
            } else {
                bytes.write_at(offset, &vec![value; length]);
                expected.resize(expected.len().max(offset + length), 0);
                expected[offset..][..length].fill(value);
            }
            assert_eq!((bytes.to_vec(), clone.to_vec()), (expected.clone(), expected_clone));
            assert!(bytes.read_at(expected.len(), &mut [0]).is_none());
        }
    }
}
