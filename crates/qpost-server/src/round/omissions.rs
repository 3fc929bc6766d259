//! Whether a leader has left out so many submissions that the anonymity set shrinks.

use std::collections::BTreeMap;

use qpost_protocol::SubmissionSet;

/// The submissions that a manifest may leave out in any case, since holdings differ slightly.
const MIN_TOLERATED_OMISSIONS: usize = 2;

/// The submissions that a server holds, by epoch.
pub type Report = BTreeMap<u64, SubmissionSet>;

/// The submissions of the round that this server holds and expects in the manifest, by epoch.
pub struct Omissions {
    eligible: Report,
    omitted: Report,
}

fn count_submissions(report: &Report) -> usize {
    report.values().map(SubmissionSet::len).sum()
}

impl Omissions {
    /// `find_included` returns the manifest's submissions of an epoch.
    pub fn new<'a>(eligible: Report, find_included: impl Fn(u64) -> Option<&'a SubmissionSet>) -> Self {
        let list_omitted = |(&epoch, held): (&u64, &SubmissionSet)| {
            (epoch, find_included(epoch).map_or_else(|| held.clone(), |included| held.difference(included)))
        };
        Self { omitted: eligible.iter().map(list_omitted).collect(), eligible }
    }

    /// Returns whether over 10% of the eligible submissions are left out.
    pub fn exceeds_limit(&self) -> bool {
        count_submissions(&self.omitted) > MIN_TOLERATED_OMISSIONS.max(count_submissions(&self.eligible) / 10)
    }

    /// Disregards each submission that more than `threshold` of the other servers' `reports` lack. An honest
    /// server lacks it, so its client or its entry committee is at fault, and not the leader.
    ///
    /// A report counts only if it has half of the eligible submissions, since a server that has just
    /// restarted lacks everything.
    pub fn disregard_unavailable<'a>(&mut self, reports: impl Iterator<Item = &'a Report> + Clone, threshold: usize) {
        for ((epoch, eligible), omitted) in self.eligible.iter_mut().zip(self.omitted.values_mut()) {
            let is_informative = |held: &&SubmissionSet| 2 * held.intersection(eligible).len() >= eligible.len();
            let holdings: Vec<_> =
                reports.clone().filter_map(|report| report.get(epoch)).filter(is_informative).collect();
            let is_unavailable = |&id: &_| holdings.iter().filter(|held| !held.contains(id)).count() > threshold;
            let unavailable: SubmissionSet = omitted.iter().filter(is_unavailable).collect();
            (*eligible, *omitted) = (eligible.difference(&unavailable), omitted.difference(&unavailable));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use qpost_protocol::{ClientId, SubmissionId};

    use super::*;

    fn create_report(clients: Range<u32>) -> Report {
        Report::from([(0, clients.map(|client| SubmissionId { round: 7, client: ClientId(client) }).collect())])
    }

    /// Returns whether a server that holds 40 submissions refuses a manifest of `included`, at threshold 2.
    fn is_refused(included: Range<u32>, reports: &[Range<u32>]) -> bool {
        let included = create_report(included);
        let mut omissions = Omissions::new(create_report(0..40), |epoch| included.get(&epoch));
        omissions.disregard_unavailable(Vec::from_iter(reports.iter().cloned().map(create_report)).iter(), 2);
        omissions.exceeds_limit()
    }

    #[test]
    fn leader_may_leave_out_a_tenth() {
        assert!(!is_refused(0..36, &[]));
        assert!(is_refused(0..35, &[]));
    }

    #[test]
    fn submissions_that_an_honest_server_lacks_do_not_count() {
        assert!(!is_refused(0..25, &[0..25, 0..25, 0..25, 0..40]));
        assert!(is_refused(0..20, &[0..25, 0..25, 0..25, 0..40]));
    }

    #[test]
    fn cheaters_and_restarted_servers_excuse_no_omission() {
        assert!(is_refused(0..25, &[0..25, 0..25, 0..0, 0..0, 0..19, 0..40]));
    }
}
