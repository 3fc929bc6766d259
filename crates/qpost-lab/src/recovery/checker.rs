//! Receives what the nodes report, and checks the invariants that hold at all times.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Write};

use qpost_field::{Fp, get_party_point, locate_errors};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::code::Code;
use qpost_protocol::{ClientSet, Digest, ServerId, ServerSet, SubmissionId};
use qpost_server::ServerStatus;
use qpost_server::lab::{CommitFacts, LedgerFacts, LineageId};

use super::outcome::{Invariant, Outcome};
use super::plan::CLIENT_COUNT;

/// What one run of a server's program has reported.
#[derive(Default)]
pub(super) struct ProcessRecord {
    pub status: Option<ServerStatus>,
    pub facts: Option<LedgerFacts>,
    /// The time of the latest commit that it has applied within its current lineage.
    pub commit_time: Option<f64>,
    /// The latest time at which it was a member with a recent commit, all rows and no problem.
    pub delivery_time: Option<f64>,
    checked_rows: BTreeSet<(Code, u64)>,
}

/// What a server's current disk has held.
#[derive(Clone, Default)]
pub(super) struct DiskRecord {
    /// `None` before the first ledger.
    pub threshold: Option<usize>,
    /// The setting in `server.toml`.
    pub bootstrap: Vec<Endpoint>,
    pub revoked_servers: ServerSet,
    pub revoked_clients: ClientSet,
    commits: BTreeSet<Digest>,
    /// The latest row count in each lineage.
    row_counts: BTreeMap<LineageId, u64>,
}

impl DiskRecord {
    pub fn from_bootstrap(bootstrap: Vec<Endpoint>) -> Self {
        Self { bootstrap, ..Self::default() }
    }
}

#[derive(Default)]
pub(super) struct ClientRecord {
    pub threshold: Option<usize>,
    epoch: u64,
    pub problem: Option<String>,
    pub sent_count: usize,
    pub read_count: usize,
}

#[derive(Default)]
pub(super) struct LineageRecord {
    /// The latest time at which a quorum of its members was delivering mail.
    pub delivery_time: Option<f64>,
    /// By client, the time of the latest commit with a submission of that client.
    pub client_commit_times: [Option<f64>; CLIENT_COUNT],
    /// By height, the hash of the state and the first server that has reported it.
    states: BTreeMap<u64, (Digest, usize)>,
    /// By height, the members and the threshold.
    memberships: BTreeMap<u64, (ServerSet, usize)>,
    /// The lineage of its base.
    base_lineage: Option<LineageId>,
    /// Whether the base's members that have not signed the start are a consensus quorum with t others.
    may_have_abandoned_block: bool,
    /// The commits that the disks of its first members had held by its start.
    known_commits: BTreeSet<Digest>,
    /// The members of the latest reported state.
    members: ServerSet,
    /// A row count of the base's lineage that a signer had, and that exceeds the first one, after a start by over two thirds.
    omitted_row_count: Option<u64>,
    /// For each row, the sum of each server's share. The code is linear, so these sums form a codeword too.
    row_sums: BTreeMap<(Code, u64), BTreeMap<usize, Fp>>,
}

#[derive(Default)]
pub(super) struct Checker {
    /// The rounds since the genesis, without steps of the clocks.
    pub time: f64,
    pub outcome: Outcome,
    pub processes: Vec<ProcessRecord>,
    pub disks: Vec<DiskRecord>,
    pub clients: [ClientRecord; CLIENT_COUNT],
    pub lineages: BTreeMap<LineageId, LineageRecord>,
    /// The thresholds of the restart orders that the organizer has begun to submit.
    pub submitted_thresholds: BTreeSet<usize>,
    /// The servers whose revocation any copy of the organizer's directory has signed.
    pub revoked_servers: BTreeSet<usize>,
    /// The commits that have published each submission, with their lineages.
    publications: BTreeMap<SubmissionId, BTreeMap<Digest, LineageId>>,
}

pub(super) fn get_server_id(server: usize) -> ServerId {
    ServerId(server as u16)
}

impl Checker {
    pub fn new(server_count: usize) -> Self {
        let processes = std::iter::repeat_with(ProcessRecord::default).take(server_count).collect();
        Self { processes, disks: vec![DiskRecord::default(); server_count], ..Self::default() }
    }

    pub fn write_trace(&mut self, line: impl Display) {
        tracing::info!("{line}");
        _ = writeln!(self.outcome.trace, "{:7.2} {line}", self.time);
    }

    pub fn report_violation(&mut self, invariant: Invariant, detail: String) {
        if !self.outcome.violations.contains_key(&invariant) {
            self.write_trace(format_args!("VIOLATION of {invariant:?}: {detail}"));
            self.outcome.violations.insert(invariant, detail);
        }
    }

    /// `read_row` returns the server's share of a row in `facts.code`.
    pub fn check_ledger(&mut self, server: usize, facts: LedgerFacts, read_row: impl Fn(u64) -> Option<Vec<Fp>>) {
        let omitted_row_count = self.find_omitted_row_count(&facts);
        self.check_state(server, &facts);
        let record = self.lineages.entry(facts.lineage).or_default();
        (record.members, record.omitted_row_count) =
            (facts.members.clone(), record.omitted_row_count.or(omitted_row_count));
        let old_threshold = self.disks[server].threshold.replace(facts.threshold);
        self.check_threshold(format_args!("server {server}"), old_threshold, facts.threshold);
        let disk = &mut self.disks[server];
        disk.row_counts.insert(facts.lineage, facts.rows.end);
        disk.revoked_servers = disk.revoked_servers.union(&facts.revoked_servers);
        disk.revoked_clients = disk.revoked_clients.union(&facts.revoked_clients);
        if let Some(commit) = facts.commit.as_ref().filter(|commit| disk.commits.insert(commit.digest)) {
            self.check_commit(facts.lineage, commit);
        }

        let get_commit_digest = |facts: &LedgerFacts| facts.commit.as_ref().map(|commit| commit.digest);
        let process = &mut self.processes[server];
        match process.facts.as_ref().filter(|earlier| earlier.lineage == facts.lineage) {
            Some(earlier) if get_commit_digest(earlier) != get_commit_digest(&facts) => {
                process.commit_time = Some(self.time)
            }
            Some(_) => {}
            None => *process = ProcessRecord::default(),
        }
        // A server may report a new lineage before it has dropped its rows, but not a commit of that lineage.
        if process.commit_time.is_some() && facts.members.contains(get_server_id(server)) {
            self.check_rows(server, &facts, read_row);
            if let Some(row_count) = self.lineages[&facts.lineage].omitted_row_count {
                let detail = format!("lineage {:?} has started below the {row_count} rows of a signer", facts.lineage);
                self.report_violation(Invariant::LosslessRestart, detail);
            }
        }
        self.processes[server].facts = Some(facts);
    }

    /// Returns the [`LineageRecord::omitted_row_count`], if `facts` are the first of their lineage.
    fn find_omitted_row_count(&self, facts: &LedgerFacts) -> Option<u64> {
        let (base, signers) = facts.start.as_ref().filter(|_| !self.lineages.contains_key(&facts.lineage))?;
        let members = &self.lineages.get(&base.lineage)?.members;
        let row_counts =
            signers.iter().filter_map(|signer| self.disks[usize::from(signer.0)].row_counts.get(&base.lineage));
        let has_quorum = 3 * signers.intersection(members).len() > 2 * members.len();
        row_counts.max().copied().filter(|&row_count| has_quorum && row_count > facts.rows.end)
    }

    /// The epochs of a higher lineage have higher numbers.
    pub fn check_client_epoch(&mut self, client: usize, epoch: u64) {
        let old_epoch = std::mem::replace(&mut self.clients[client].epoch, epoch);
        if self.lineages.keys().any(|&lineage| epoch < lineage && lineage <= old_epoch) {
            let detail = format!("client {client} returns from epoch {old_epoch} to {epoch}");
            self.report_violation(Invariant::NoClientReturns, detail);
        }
    }

    /// Returns the record of the lineage whose first state is `facts`.
    fn create_lineage_record(&self, facts: &LedgerFacts) -> LineageRecord {
        let commits = facts.members.iter().flat_map(|member| &self.disks[usize::from(member.0)].commits);
        let may_have_abandoned_block = facts.start.as_ref().and_then(|(base, signers)| {
            let (members, threshold) = self.lineages.get(&base.lineage)?.memberships.get(&base.height)?;
            Some(3 * (members.difference(signers).len() + threshold) > 2 * members.len())
        });
        LineageRecord {
            known_commits: commits.copied().collect(),
            base_lineage: facts.start.as_ref().map(|(base, _)| base.lineage),
            may_have_abandoned_block: may_have_abandoned_block == Some(true),
            ..LineageRecord::default()
        }
    }

    fn check_state(&mut self, server: usize, facts: &LedgerFacts) {
        let &LedgerFacts { lineage, height, digest, threshold, .. } = facts;
        if !self.lineages.contains_key(&lineage) {
            self.lineages.insert(lineage, self.create_lineage_record(facts));
        }
        let record = self.lineages.entry(lineage).or_default();
        record.memberships.entry(height).or_insert_with(|| (facts.members.clone(), threshold));
        let (first_digest, first_server) = *record.states.entry(height).or_insert((digest, server));
        if first_digest != digest {
            let detail =
                format!("servers {first_server} and {server} differ at height {height} of lineage {lineage:?}");
            self.report_violation(Invariant::NoFork, detail);
        }
    }

    /// Returns whether `second` may publish a submission again that the commit `digest` of `first` has published. That is the
    /// limit of two restarts of which neither could know of the other, or of any later block.
    fn is_second_publication_allowed(&self, (digest, first): (&Digest, LineageId), second: LineageId) -> bool {
        let is_uninformed = |(lineage, other)| {
            let record: &LineageRecord = &self.lineages[&lineage];
            lineage != other && record.base_lineage != Some(other) && !record.may_have_abandoned_block
        };
        [(first, second), (second, first)].into_iter().all(is_uninformed)
            && !self.lineages[&second].known_commits.contains(digest)
    }

    fn check_commit(&mut self, lineage: LineageId, commit: &CommitFacts) {
        for id in commit.delivered.iter() {
            let commits = self.publications.entry(id).or_default();
            if commits.contains_key(&commit.digest) {
                continue;
            }
            let earlier_commits = commits.clone();
            commits.insert(commit.digest, lineage);
            self.lineages.entry(lineage).or_default().client_commit_times[id.client.0 as usize] = Some(self.time);
            for (digest, other) in earlier_commits {
                if !self.is_second_publication_allowed((&digest, other), lineage) {
                    let detail = format!("lineage {lineage:?} publishes {id:?} after lineage {other:?}");
                    self.report_violation(Invariant::NoSecondPublication, detail);
                }
            }
        }
    }

    fn check_rows(&mut self, server: usize, facts: &LedgerFacts, read_row: impl Fn(u64) -> Option<Vec<Fp>>) {
        let &LedgerFacts { lineage, code, .. } = facts;
        for row in facts.rows.clone() {
            let checked_rows = &mut self.processes[server].checked_rows;
            let Some(share) = (!checked_rows.contains(&(code, row))).then(|| read_row(row)).flatten() else { continue };
            checked_rows.insert((code, row));
            let sums = self.lineages.entry(lineage).or_default().row_sums.entry((code, row)).or_default();
            let sum = share.into_iter().fold(Fp::ZERO, |sum, element| sum + element);
            let has_changed = sums.insert(server, sum).is_some_and(|earlier_sum| earlier_sum != sum);
            let (points, values): (Vec<_>, Vec<_>) =
                sums.iter().map(|(&server, &sum)| (get_party_point(get_server_id(server).0), sum)).unzip();
            if has_changed
                || locate_errors(&points, &values, code.get_lanes() - 1).is_none_or(|errors| !errors.is_empty())
            {
                let detail =
                    format!("row {row} of lineage {lineage:?} is no codeword with the share of server {server}");
                self.report_violation(Invariant::NoStaleRow, detail);
            }
        }
    }

    fn check_threshold(&mut self, node: impl Display, old_threshold: Option<usize>, threshold: usize) {
        if let Some(old_threshold) = old_threshold.filter(|&old_threshold| threshold < old_threshold)
            && self.submitted_thresholds.first().is_none_or(|&lowest| threshold < lowest)
        {
            let detail = format!("the threshold of {node} falls from {old_threshold} to {threshold}");
            self.report_violation(Invariant::NoUnsignedThreshold, detail);
        }
    }

    pub fn check_client_threshold(&mut self, client: usize, threshold: usize) {
        let old_threshold = self.clients[client].threshold.replace(threshold);
        self.check_threshold(format_args!("client {client}"), old_threshold, threshold);
    }

    /// The text of each message is its index in the send order.
    pub fn check_read_text(&mut self, client: usize, text: &str) {
        self.write_trace(format_args!("client {client} reads message {text}"));
        let expected_index = self.clients[client].read_count;
        self.clients[client].read_count += 1;
        if text != expected_index.to_string() {
            let detail = format!("client {client} reads message {text}, expected {expected_index}");
            self.report_violation(Invariant::MailIsOrdered, detail);
        }
    }
}
