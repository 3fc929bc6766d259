//! What a client needs in order to find the cells that protocol 3 and earlier ones have delivered.
//!
//! Their mailboxes had the unweighted power sums of the positions, which remain in the first cell sums. After an overflow,
//! the cells are found through index pages, until their rows expire.

mod index;
mod mailbox;

pub use self::index::{IndexEntry, encode_stamp, find_tagged_rows, get_entry_codewords, get_page_length, read_entries};
pub use self::mailbox::{
    POWER_SUMS, compute_power_sums, convert_sums, encode_position, has_negative_cell, reconcile_cells,
};
