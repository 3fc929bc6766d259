//! The names of a code's files, and the format of its slots.
//!
//! A slot holds a row's elements (4 bytes each, little-endian) and their checksum.

use qpost_field::Fp;
use qpost_protocol::code::Code;
use qpost_protocol::codec::encode;
use qpost_protocol::parameters::COLUMN_COUNT;
use twox_hash::XxHash3_64;

use crate::Encoding;
use crate::v1::V1_CELL_ELEMENTS;

pub(super) const CHECKSUM_BYTES: usize = 8;
/// The slots of a segment for each lane of a striped code, which make 14 MB. A segment of 0.1.0 has this many in all.
const SEGMENT_ROWS_PER_LANE: u64 = 256;
const DIRECTORY_PREFIX: &str = "dropbox/code-";
const V1_DIRECTORY_PREFIX: &str = "dropbox/lanes-";
const V1_SLOT_ALIGNMENT: usize = 4096;

/// The shape of the rows of one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Geometry {
    Striped(Code),
    V1 { column_count: usize, lanes: usize },
}

impl From<Encoding> for Geometry {
    fn from(encoding: Encoding) -> Self {
        match encoding {
            Encoding::Striped(code) => Self::Striped(code),
            Encoding::V1(code) => Self::V1 { column_count: code.column_count, lanes: code.lanes },
        }
    }
}

impl Geometry {
    /// Returns the geometry of the store that has the file `name`. Rows of 0.1.0 have `column_count` columns.
    pub fn from_file_name(name: &str, column_count: usize) -> Option<Self> {
        let parse_lanes = |prefix| name.strip_prefix(prefix)?.split_once('/')?.0.parse::<usize>().ok();
        match parse_lanes(V1_DIRECTORY_PREFIX) {
            Some(lanes) => column_count.is_multiple_of(lanes).then_some(Self::V1 { column_count, lanes }),
            None => Code::try_from(parse_lanes(DIRECTORY_PREFIX)?).ok().map(Self::Striped),
        }
    }

    /// Returns the columns and the lanes, which the index records.
    pub fn get_shape(self) -> (usize, usize) {
        match self {
            Self::Striped(code) => (COLUMN_COUNT, code.get_lanes()),
            Self::V1 { column_count, lanes } => (column_count, lanes),
        }
    }

    /// Returns the number of elements in one server's share of a row.
    pub fn get_row_elements(self) -> usize {
        match self {
            Self::Striped(code) => code.get_row_elements(),
            Self::V1 { column_count, lanes } => column_count / lanes * V1_CELL_ELEMENTS,
        }
    }

    /// Returns the directory of the code's files, with a final slash.
    pub fn get_directory(self) -> String {
        match self {
            Self::Striped(code) => format!("{DIRECTORY_PREFIX}{}/", code.get_lanes()),
            Self::V1 { lanes, .. } => format!("{V1_DIRECTORY_PREFIX}{lanes}/"),
        }
    }

    pub fn get_index_name(self) -> String {
        self.get_directory() + "index"
    }

    /// The prefix holds the format version.
    pub fn get_segment_prefix(self) -> String {
        self.get_directory() + if matches!(self, Self::Striped(_)) { "segments-v2/" } else { "segments-v1/" }
    }

    pub fn get_segment_name(self, segment_index: u64) -> String {
        format!("{}{segment_index:010}", self.get_segment_prefix())
    }

    /// Returns the number of slots in a segment.
    pub fn get_segment_rows(self) -> u64 {
        match self {
            Self::Striped(code) => SEGMENT_ROWS_PER_LANE * code.get_lanes() as u64,
            Self::V1 { .. } => SEGMENT_ROWS_PER_LANE,
        }
    }

    pub fn get_slot_bytes(self) -> usize {
        let alignment = if matches!(self, Self::Striped(_)) { 1 } else { V1_SLOT_ALIGNMENT };
        (self.get_row_elements() * size_of::<Fp>() + CHECKSUM_BYTES).next_multiple_of(alignment)
    }

    /// The checksum depends on the row number, which detects misdirected writes.
    pub fn compute_checksum(self, row: u64, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let checksum = match self {
            Self::Striped(_) => XxHash3_64::oneshot(content) ^ row,
            Self::V1 { .. } => {
                XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(&encode(&(self.get_shape(), row))), content)
            }
        };
        checksum.to_le_bytes()
    }
}
