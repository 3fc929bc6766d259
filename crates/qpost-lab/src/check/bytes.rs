//! Checks that a client's bytes do not depend on its mail.
//!
//! They also vary with downloads, reconnections and lost replies, so the check is statistical. It ranks each client's bytes among
//! those of the clients with the same schedule in that round, and compares the client's ranks in its rounds with and without mail.
//! Mail is what the workload queues, since the times of deliveries and reads depend on the same faults as the bytes.

use std::collections::{BTreeMap, BTreeSet};

use qpost_client::lab::ALL_SUMS_PERIOD;

use super::{MAX_READ_ROUNDS, Presence, Promise, Verdict};
use crate::history::{Entry, History};

/// The rounds for which a compared client has been online. Its first ones have handshakes and downloads.
const MIN_ONLINE_ROUNDS: u64 = 3;
/// The least mean difference of the ranks, which range from 0 to 1. One further byte for each message causes 0.5.
const MIN_RANK_DIFFERENCE: f64 = 0.2;
/// The least sum of the clients' differences, divided by the root of the sum of their squares. Independent symmetric
/// differences reach it with a probability below 10^-7. It needs 36 clients.
const MIN_SCORE: f64 = 6.0;

/// The clients of one round that poll and get all sums at the same times, each with its rank.
struct Cohort {
    round: u64,
    ranks: Vec<(usize, f64)>,
}

/// Returns the cohorts, ranked by the sent bytes if `direction` is 0, and by the received ones if it is 1.
fn list_cohorts(history: &History, presence: &Presence, direction: usize) -> Vec<Cohort> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for entry in &history.entries {
        if let &Entry::Traffic { round, client, bytes_sent, bytes_received, .. } = entry
            && !history.header.mailbox_counts.contains_key(&client)
            && (round.saturating_sub(MIN_ONLINE_ROUNDS)..=round)
                .all(|other| presence.is_online_throughout(client, other))
        {
            let sample = ([bytes_sent, bytes_received][direction], client);
            samples.entry((round, client as u64 % ALL_SUMS_PERIOD)).or_default().push(sample);
        }
    }
    let create_cohort = |((round, _), mut samples): ((u64, u64), Vec<(u64, usize)>)| {
        samples.sort_unstable();
        let mut ranks = Vec::new();
        for ties in samples.chunk_by(|left, right| left.0 == right.0) {
            let rank = (ranks.len() as f64 + ties.len() as f64 / 2.0) / samples.len() as f64;
            ranks.extend(ties.iter().map(|&(_, client)| (client, rank)));
        }
        Cohort { round, ranks }
    };
    samples.into_iter().map(create_cohort).collect()
}

/// Returns the mean of the clients' differences between their ranks with and without mail, if it is large and significant.
fn find_rank_difference(cohorts: &[Cohort], has_mail: impl Fn(u64, usize) -> bool) -> Option<f64> {
    // By client: the sum and the number of its ranks without mail, and with it.
    let mut totals = BTreeMap::<usize, [(f64, f64); 2]>::new();
    for &Cohort { round, ref ranks } in cohorts {
        let mail_count = ranks.iter().filter(|&&(client, _)| has_mail(round, client)).count();
        for &(client, rank) in ranks.iter().filter(|_| (1..ranks.len()).contains(&mail_count)) {
            let (sum, count) = &mut totals.entry(client).or_default()[usize::from(has_mail(round, client))];
            (*sum, *count) = (*sum + rank, *count + 1.0);
        }
    }
    let totals = totals.into_values().filter(|totals| totals.iter().all(|&(_, count)| count > 0.0));
    let differences = Vec::from_iter(totals.map(|[idle, busy]| busy.0 / busy.1 - idle.0 / idle.1));
    let (sum, square_sum) = differences.iter().fold((0.0, 0.0), |sums, value| (sums.0 + value, sums.1 + value * value));
    let mean = sum / differences.len() as f64;
    (mean.abs() >= MIN_RANK_DIFFERENCE && sum.abs() >= MIN_SCORE * f64::sqrt(square_sum)).then_some(mean)
}

pub(super) fn check_bytes(history: &History, presence: &Presence, verdict: &mut Verdict) {
    let (mut senders, mut recipients) = (BTreeSet::new(), BTreeSet::new());
    for entry in &history.entries {
        if let &Entry::Queued { round, from, to, .. } = entry {
            senders.insert((round, from));
            recipients.insert((round, to));
        }
    }
    for (direction, verb) in ["send", "receive"].into_iter().enumerate() {
        let cohorts = list_cohorts(history, presence, direction);
        for (role, events) in [("senders", &senders), ("recipients", &recipients)] {
            for delay in 0..MAX_READ_ROUNDS {
                let has_mail = |round: u64, client| round >= delay && events.contains(&(round - delay, client));
                if let Some(difference) = find_rank_difference(&cohorts, has_mail) {
                    let detail = format!(
                        "{role} {verb} {} bytes than usual {delay} rounds after the queueing of a message: their rank differs by {difference:.2}",
                        if difference > 0.0 { "more" } else { "fewer" }
                    );
                    verdict.add_violation(Promise::UniformTraffic, detail);
                }
            }
        }
    }
}
