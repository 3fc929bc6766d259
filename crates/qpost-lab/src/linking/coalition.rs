//! Chooses the servers of a coalition.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use clap::ValueEnum;
use qpost_mpc::Step;
use rand::seq::index;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::transcript::{FrameKind, Transcript};

/// How a coalition chooses its servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Strategy {
    /// Uniformly at random
    Random,
    /// Whole entry committees with their gateways, and leaders, chosen after the run
    Targeted,
}

pub(super) struct Coalition {
    pub servers: BTreeSet<usize>,
    /// The clients of which the coalition holds a whole entry committee in some round.
    pub victims: BTreeSet<usize>,
}

/// Returns the clients that submitted to each set of servers, once for each round.
fn list_committees(transcript: &Transcript) -> BTreeMap<BTreeSet<usize>, Vec<usize>> {
    let mut members: BTreeMap<(usize, usize), BTreeSet<usize>> = BTreeMap::new();
    for (server, record) in transcript.servers.iter().enumerate() {
        for (&round, observed) in &record.rounds {
            let submissions = observed.frames.iter().filter(|frame| frame.kind == FrameKind::Submit);
            submissions.for_each(|frame| _ = members.entry((round, frame.client)).or_default().insert(server));
        }
    }
    let mut committees: BTreeMap<_, Vec<_>> = BTreeMap::new();
    members.into_iter().for_each(|((_, client), servers)| committees.entry(servers).or_default().push(client));
    committees
}

impl Coalition {
    pub fn choose_servers(transcript: &Transcript, strategy: Strategy, size: usize, rng: &mut ChaCha8Rng) -> Self {
        let committees = list_committees(transcript);
        let servers = match strategy {
            Strategy::Random => index::sample(rng, transcript.servers.len(), size).into_iter().collect(),
            Strategy::Targeted => choose_targets(transcript, &committees, size),
        };
        let captured = committees.into_iter().filter(|(members, _)| members.is_subset(&servers));
        Self { victims: captured.flat_map(|(_, clients)| clients).collect(), servers }
    }
}

/// Takes whole committees, those with the most submissions per added server first. A tenth of the
/// coalition, and whatever no further committee fits into, goes to the most frequent leaders.
fn choose_targets(
    transcript: &Transcript,
    committees: &BTreeMap<BTreeSet<usize>, Vec<usize>>,
    size: usize,
) -> BTreeSet<usize> {
    let (mut servers, committee_budget) = (BTreeSet::new(), size - size / 10);
    loop {
        let candidates = committees.iter().filter_map(|(members, clients)| {
            let added_count = members.difference(&servers).count();
            let fits = added_count > 0 && (servers.is_empty() || servers.len() + added_count <= committee_budget);
            fits.then(|| (clients.len() * size / added_count, members))
        });
        let Some((_, members)) = candidates.max() else { break };
        // A small coalition takes as much of one committee as it can.
        servers.extend(members.iter().take(size));
    }
    let mut leaders = Vec::from_iter(0..transcript.servers.len());
    leaders.sort_by_cached_key(|&server| {
        let rounds = transcript.servers[server].rounds.values();
        Reverse(rounds.filter(|round| round.sent_bytes_by_step.contains_key(Step::Decision.get_name())).count())
    });
    for leader in leaders {
        servers.extend((servers.len() < size).then_some(leader));
    }
    servers
}
