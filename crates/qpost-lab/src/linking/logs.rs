//! Extracts what a server's log says about rounds and clients.

use std::collections::BTreeMap;

/// The keys that name a client in a field, a span or a `Debug` output.
const CLIENT_KEYS: [&str; 7] = ["client=", "client_id=", "ClientId(", "recipient=", "sender=", "client ", "client"];

/// The contents of one or more logs.
#[derive(Default)]
pub(super) struct LogSummary {
    /// The dropbox's row count after each committed round.
    pub row_counts: BTreeMap<usize, u64>,
    /// The number of lines by round.
    pub line_counts: BTreeMap<usize, usize>,
    /// The round, the client and the text of each line that names a client.
    pub client_lines: Vec<(usize, usize, String)>,
}

/// Returns the first number that directly follows `key`.
fn find_number(line: &str, key: &str) -> Option<usize> {
    line.split(key).skip(1).find_map(|rest| rest.split(|digit: char| !digit.is_ascii_digit()).next()?.parse().ok())
}

impl LogSummary {
    /// Adds the lines of `log`. A line belongs to the latest round that any line has named.
    pub fn add_log(&mut self, log: &str) {
        let mut round = 0;
        for line in log.lines() {
            let line_round = find_number(line, " round=");
            round = line_round.unwrap_or(0).max(round);
            *self.line_counts.entry(round).or_default() += 1;
            if line.contains("round committed") {
                self.row_counts.extend(line_round.zip(find_number(line, " row_count=").map(|count| count as u64)));
            }
            let client = CLIENT_KEYS.iter().find_map(|key| find_number(line, key));
            self.client_lines.extend(client.map(|client| (round, client, line.to_owned())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_counts_and_clients_are_found_by_round() {
        let mut summary = LogSummary::default();
        summary.add_log("round committed round=4 row_count=9\n3 clients left\nmail client=17\nfor client3\nround=x");
        assert_eq!(summary.row_counts, BTreeMap::from([(4, 9)]));
        assert_eq!(summary.line_counts, BTreeMap::from([(4, 5)]));
        let clients = Vec::from_iter(summary.client_lines.iter().map(|&(round, client, _)| (round, client)));
        assert_eq!(clients, [(4, 17), (4, 3)]);
    }

    proptest::proptest! {
        #[test]
        fn every_line_of_any_text_is_counted(log in "( round=| row_count=|client|round committed|[0-9]{1,25}|\n|.){0,30}") {
            let mut summary = LogSummary::default();
            summary.add_log(&log);
            assert_eq!(summary.line_counts.values().sum::<usize>(), log.lines().count());
        }
    }
}
