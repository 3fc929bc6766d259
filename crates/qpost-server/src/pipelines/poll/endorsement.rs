//! The durable record that keeps a server from endorsing two poll transcripts of one round.

use qpost_protocol::Round;
use qpost_runtime::Disk;

use crate::ServerError;
use crate::storage::{read_record, write_record};

const ENDORSEMENT_FILE: &str = "poll-endorsement";
const ENDORSEMENT_VERSION: u8 = 1;

/// Records that this server endorses a transcript of `round`. Returns `false` if it may already have endorsed one.
///
/// An unreadable record is replaced, at the cost of this round.
pub fn record_endorsement(disk: &dyn Disk, round: Round) -> Result<bool, ServerError> {
    let latest_round = read_record::<Round>(disk, ENDORSEMENT_FILE, ENDORSEMENT_VERSION);
    if matches!(latest_round, Ok(Some(latest_round)) if latest_round >= round) {
        return Ok(false);
    }
    write_record(disk, ENDORSEMENT_FILE, ENDORSEMENT_VERSION, &round)?;
    Ok(latest_round.is_ok())
}

#[cfg(test)]
mod tests {
    use qpost_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn round_is_endorsed_at_most_once_even_if_the_record_is_damaged() {
        let disk = MemoryDisk::new();
        let endorse_round = |round| record_endorsement(&disk, round).unwrap();
        assert_eq!([5, 5, 4, 6].map(endorse_round), [true, false, false, true]);
        disk.replace_file(ENDORSEMENT_FILE, b"damaged").unwrap();
        assert_eq!([6, 6, 7].map(endorse_round), [false, false, true]);
    }
}
