//! The alternative in which each committee of 15 shuffles the cells of its own clients.
//!
//! A committee is a network of 15 servers, with the same rules for its threshold and lanes. The
//! recipient's mailbox is at another committee, so the address is opened after the shuffle, to the
//! committee that shuffled it and the one that receives it. Reading is assumed to leak nothing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use qpost_field::Fp;
use qpost_mpc::memory::{MemoryNetwork, share_tensor};
use qpost_mpc::{InputGroup, Layout, shuffle_cells};
use qpost_protocol::cell::build_cell;
use qpost_protocol::parameters::{BODY_ELEMENTS, COMMITTEE_SIZE, Parameters, get_degree, get_lanes};
use qpost_protocol::{ClientId, ServerId, ServerSet};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::{ChaCha8Rng, ChaCha20Rng};
use rayon::prelude::*;
use serde::Serialize;

use super::coalition::Strategy;
use super::reconstruction::CellSharing;
use super::scenario::Message;
use super::transcript::Transcript;
use super::view::{Prior, View};

/// The fewest fillers that a shuffle accepts. A committee publishes no dropbox rows, so it needs no more.
const FILLER_COUNT: usize = 4;

/// The mean payload bytes that a server sends to validate, pad and shuffle the cells of one round.
#[derive(Debug, Serialize)]
pub struct ShuffleCosts {
    /// The cells of the round, real or dummy.
    pub cell_count: usize,
    /// In the joint shuffle.
    pub joint_bytes_per_server: u64,
    /// If each committee shuffles its own batch.
    pub committee_bytes_per_server: u64,
}

/// Disjoint committees. Client c uses committee c modulo their number.
pub(super) struct CommitteeNetwork {
    committees: Vec<ServerSet>,
    sharing: CellSharing,
    parameters: Parameters,
    /// The recipient of each real cell, by round and sender.
    recipients: BTreeMap<(usize, usize), usize>,
}

impl CommitteeNetwork {
    pub fn new(transcript: &Transcript, cells: &[Message], rng: &mut ChaCha8Rng) -> Self {
        let mut servers = Vec::from_iter((0..transcript.servers.len() as u16).map(ServerId));
        servers.shuffle(rng);
        let size = servers.len().min(COMMITTEE_SIZE);
        Self {
            committees: servers.chunks_exact(size).map(|members| members.iter().copied().collect()).collect(),
            sharing: CellSharing::from_holder_count(size, &transcript.parameters),
            parameters: Parameters { column_count: FILLER_COUNT, ..transcript.parameters.clone() },
            recipients: cells.iter().map(|cell| ((cell.round, cell.from), cell.to)).collect(),
        }
    }

    fn list_senders(&self, prior: &Prior, round: usize, committee: usize) -> Vec<usize> {
        let clients = (committee..prior.presence[round].len()).step_by(self.committees.len());
        clients.filter(|&client| prior.presence[round][client]).collect()
    }

    /// Returns each member's shares of each of `cells`, which are equally long.
    fn share_cells(
        &self,
        committee: usize,
        cells: &[Vec<Fp>],
        rng: &mut ChaCha20Rng,
    ) -> BTreeMap<ServerId, Vec<Vec<Fp>>> {
        let CellSharing { threshold, lanes, .. } = self.sharing;
        let shape = [1, cells.len(), cells.first().map_or(0, Vec::len)];
        let layout = Layout::new(shape, lanes, get_degree(threshold, lanes));
        let tensors = share_tensor(layout, &self.committees[committee], rng, |_, cell, index| cells[cell][index]);
        let shares = tensors.into_iter().map(|(member, tensor)| {
            let get_cell = |cell| (0..layout.get_tile_count()).map(|tile| tensor.get_share(tile, 0, cell)).collect();
            (member, (0..cells.len()).map(get_cell).collect())
        });
        shares.collect()
    }

    /// Returns `random_servers`, or as many servers spent on exceeding the threshold of the most committees.
    pub fn choose_coalition(&self, strategy: Strategy, random_servers: &BTreeSet<usize>) -> BTreeSet<usize> {
        if strategy == Strategy::Random {
            return random_servers.clone();
        }
        let targets = self.committees.iter().flat_map(|members| members.iter().take(self.sharing.threshold + 1));
        targets.take(random_servers.len()).map(|server| usize::from(server.0)).collect()
    }

    /// Returns the view of `servers`: their shares of the cells, and the addresses that are opened to them.
    pub fn build_view(&self, prior: &Prior, servers: &BTreeSet<usize>, rng: &mut ChaCha8Rng) -> View {
        let (mut view, mut rng) = (View::from_prior(prior, self.sharing, FILLER_COUNT), ChaCha20Rng::from_rng(rng));
        view.batches.iter_mut().zip(0..).for_each(|(batch, client)| *batch = client % self.committees.len());
        let is_member = |server: ServerId| servers.contains(&usize::from(server.0));
        for (&(round, sender), &recipient) in &self.recipients {
            if [sender, recipient].iter().any(|&client| self.committees[view.batches[client]].iter().any(is_member)) {
                view.arrivals[round][recipient].push(view.batches[sender]);
            }
        }
        for round in 0..prior.presence.len() {
            for committee in 0..self.committees.len() {
                let senders = self.list_senders(prior, round, committee);
                let build_header = |&sender: &usize| {
                    let mut header = self.sharing.build_header(self.recipients.get(&(round, sender)).copied());
                    header[..BODY_ELEMENTS % self.sharing.lanes].fill_with(|| Fp::random(&mut rng));
                    header
                };
                let headers = Vec::from_iter(senders.iter().map(build_header));
                let mut shares = self.share_cells(committee, &headers, &mut rng);
                shares.retain(|&member, _| is_member(member));
                for (index, &sender) in senders.iter().enumerate() {
                    let shares = shares.iter().map(|(member, cells)| (usize::from(member.0), &cells[index][..]));
                    view.syndromes.add_cell(round, sender, &Vec::from_iter(shares));
                }
            }
        }
        view
    }

    /// Runs one committee's shuffle of `round`, and returns the bytes that its members sent, by step.
    fn run_shuffle(
        &self,
        prior: &Prior,
        round: usize,
        committee: usize,
        seed: u64,
    ) -> Result<Vec<(&'static str, u64)>> {
        let (members, mut rng) = (&self.committees[committee], ChaCha20Rng::seed_from_u64(seed));
        let cells = Vec::from_iter(self.list_senders(prior, round, committee).into_iter().map(|sender| {
            let recipient = self.recipients.get(&(round, sender)).map(|&client| ClientId(client as u32));
            build_cell(self.sharing.layout, &[(); BODY_ELEMENTS].map(|()| Fp::random(&mut rng)), recipient)
        }));
        let shares = self.share_cells(committee, &cells, &mut rng);
        let (mut network, threshold) = (MemoryNetwork::new(seed), self.sharing.threshold);
        let leader = members.iter().next().context("the committee is empty")?;
        let attempt = network.run_attempt(members, leader, threshold, async |session| {
            let shares = shares.get(&session.get_config().own_id).map(|own| own.iter().cloned().map(Some).collect());
            let group = InputGroup {
                client_capacity: self.parameters.client_capacity,
                dealers: members.clone(),
                holders: members.clone(),
                lanes: self.sharing.lanes,
                threshold,
                submission_count: cells.len(),
                shares,
                refuted: Default::default(),
                nonces: Vec::new(),
            };
            shuffle_cells(session, &self.parameters, get_lanes(members.len(), threshold), vec![group], 0, None).await
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
        for result in runtime.block_on(attempt).into_values() {
            let rejected_count = result.with_context(|| format!("committee {committee} failed"))?.rejected.len();
            ensure!(rejected_count == 0, "committee {committee} rejected {rejected_count} valid cells");
        }
        Ok(network.get_sent_bytes().into_iter().map(|((_, step), bytes)| (step.get_name(), bytes)).collect())
    }

    /// Shuffles `round` in every committee, and compares the bytes with the same steps in `transcript`.
    pub fn measure_costs(
        &self,
        transcript: &Transcript,
        prior: &Prior,
        round: usize,
        rng: &mut ChaCha8Rng,
    ) -> Result<ShuffleCosts> {
        let seeds = Vec::from_iter(self.committees.iter().map(|_| rng.random()));
        let runs = seeds.into_par_iter().enumerate().map(|(index, seed)| self.run_shuffle(prior, round, index, seed));
        let sent_bytes = runs.collect::<Result<Vec<_>>>()?.concat();
        let steps = BTreeSet::from_iter(sent_bytes.iter().map(|&(step, _)| step));
        let records = transcript.servers.iter().filter_map(|server| server.rounds.get(&round));
        let joint_bytes =
            records.flat_map(|record| steps.iter().filter_map(|&step| record.sent_bytes_by_step.get(step)));
        let server_count = transcript.servers.len() as u64;
        Ok(ShuffleCosts {
            cell_count: prior.presence[round].iter().filter(|&&is_online| is_online).count(),
            joint_bytes_per_server: joint_bytes.sum::<u64>() / server_count,
            committee_bytes_per_server: sent_bytes.iter().map(|(_, bytes)| bytes).sum::<u64>() / server_count,
        })
    }
}
