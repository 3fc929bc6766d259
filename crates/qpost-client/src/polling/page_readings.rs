//! Which pages of the sender table a search has read.
//!
//! A server may have altered a page, but never twice in the same way. Only an equal reading therefore *confirms* one.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::ClientId;
use qpost_protocol::code::Code;
use qpost_protocol::codec::hash_value;
use qpost_protocol::table::{Page, PageGeometry, PageShape};
use qpost_protocol::window::intersect_rows;
use serde::{Deserialize, Serialize};

/// Returns a hash by which two readings of a page can be compared.
pub fn compute_fingerprint(entries: &impl Serialize) -> u32 {
    let [first, second, third, fourth, ..] = hash_value("page", entries);
    u32::from_le_bytes([first, second, third, fourth])
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Reading {
    Unconfirmed { poll_count: u32, fingerprint: Option<u32> },
    Confirmed,
}

/// The readings of pages in one code.
#[derive(Serialize, Deserialize)]
pub struct PageReadings {
    /// The pages of another code have other lines.
    pub code: Code,
    /// By page and column.
    readings: BTreeMap<(Page, usize), Reading>,
}

/// All geometries of one code.
#[derive(Clone, Copy)]
pub struct Geometries([PageGeometry; PageShape::ALL.len()]);

impl Geometries {
    pub fn new(code: Code) -> Self {
        Self(PageShape::ALL.map(|shape| PageGeometry::new(shape, code)))
    }

    pub fn get_geometry(&self, shape: PageShape) -> &PageGeometry {
        &self.0[shape as usize]
    }
}

impl PageReadings {
    pub fn new(code: Code) -> Self {
        Self { code, readings: BTreeMap::new() }
    }

    /// Returns how often the page of `key` has been read, unless it is confirmed.
    pub fn count_polls(&self, key: (Page, usize)) -> Option<u32> {
        match self.readings.get(&key) {
            None => Some(0),
            Some(&Reading::Unconfirmed { poll_count, .. }) => Some(poll_count),
            Some(Reading::Confirmed) => None,
        }
    }

    /// Returns how often the page of `shape` with the entry of `sender` in `line` has been read, plus 1 if that of the other
    /// shape has. A first reading in one shape thus does not precede the confirmation in the other.
    pub fn count_entry_polls(&self, geometries: &Geometries, shape: PageShape, sender: ClientId, line: u64) -> u32 {
        let count_polls = |geometry: &PageGeometry| {
            let key = geometry.locate_sender(sender, geometry.get_blocks(&(line..line + 1)).start);
            self.count_polls(key).unwrap_or(u32::MAX).min(if key.0.shape == shape { u32::MAX } else { 1 })
        };
        let both = [PageShape::Short, PageShape::Long].map(|shape| geometries.get_geometry(shape));
        both.into_iter().map(count_polls).fold(0, u32::saturating_add)
    }

    /// Records a reading, whose `fingerprint` is `None` if it is malformed. Returns whether the page is confirmed.
    pub fn record_reading(&mut self, key: (Page, usize), fingerprint: Option<u32>) -> bool {
        let reading = self.readings.entry(key).or_insert(Reading::Unconfirmed { poll_count: 0, fingerprint: None });
        *reading = match *reading {
            Reading::Unconfirmed { poll_count, fingerprint: previous }
                if fingerprint.is_none() || fingerprint != previous =>
            {
                Reading::Unconfirmed { poll_count: poll_count.saturating_add(1), fingerprint }
            }
            _ => Reading::Confirmed,
        };
        matches!(reading, Reading::Confirmed)
    }

    /// Takes the readings of `other`. Those of each cover only its own `lines`, so it forgets the pages that have lines of both.
    pub fn merge_readings(&mut self, other: &mut Self, lines: [&Range<u64>; 2]) {
        if self.code == other.code {
            self.readings.append(&mut other.readings);
        }
        let geometries = Geometries::new(self.code);
        self.readings.retain(|&(Page { shape, block, .. }, _), _| {
            let page_lines = geometries.get_geometry(shape).get_lines(block);
            lines.iter().any(|lines| intersect_rows(lines, &page_lines).is_empty())
        });
    }

    /// Returns whether confirmed pages have all entries of `sender` in `lines`. `geometries` must be those of `code`.
    pub fn has_confirmed_lines(
        &self,
        Geometries([short, long, _]): &Geometries,
        sender: ClientId,
        lines: &Range<u64>,
    ) -> bool {
        let is_confirmed =
            |geometry: &PageGeometry, block| self.count_polls(geometry.locate_sender(sender, block)).is_none();
        long.get_blocks(lines).all(|block| {
            is_confirmed(long, block)
                || short
                    .get_blocks(&intersect_rows(lines, &long.get_lines(block)))
                    .all(|block| is_confirmed(short, block))
        })
    }
}
