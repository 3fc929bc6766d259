//! The lines in which a page of tags has shown that a sender has a cell for the mailbox.
//!
//! They only decide which other pages a search reads first, so a false or a missing one costs time, and nothing else.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

/// The most matches of one sender, which bounds the state that a flood causes.
const MAX_SENDER_MATCHES: usize = 8;

/// Each match is a sender and the last line of the gap in a short page that no poll has returned.
#[derive(Default, Serialize, Deserialize)]
pub struct TagMatches(BTreeSet<(ClientId, u64)>);

impl TagMatches {
    pub fn insert(&mut self, sender: ClientId, line: u64) {
        if self.0.range((sender, 0)..=(sender, u64::MAX)).count() < MAX_SENDER_MATCHES {
            self.0.insert((sender, line));
        }
    }

    pub fn remove_lines(&mut self, sender: ClientId, lines: &Range<u64>) {
        self.0.extract_if((sender, lines.start)..(sender, lines.end), |_| true).for_each(drop);
    }

    pub fn retain_lines(&mut self, lines: &Range<u64>) {
        self.0.retain(|(_, line)| lines.contains(line));
    }

    pub fn iter(&self) -> impl Iterator<Item = (ClientId, u64)> {
        self.0.iter().copied()
    }
}
