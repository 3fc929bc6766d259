//! The alternative in which each committee of 15 shuffles the cells of its own clients.
//!
//! A committee is a network of 15 servers, with the same rules for its threshold and lanes. The
//! recipient's mailbox is at another committee, so the address is opened after the shuffle, to the
//! committee that shuffled it and the one that receives it. Reading is assumed to leak nothing.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::Fp;
use qpost_mpc::Layout;
use qpost_mpc::memory::share_tensor;
use qpost_protocol::parameters::{BODY_ELEMENTS, COMMITTEE_SIZE, get_degree, get_input_lanes, get_threshold};
use qpost_protocol::{ServerId, ServerSet};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::{ChaCha8Rng, ChaCha20Rng};

use super::coalition::Strategy;
use super::reconstruction::CellSharing;
use super::scenario::Message;
use super::transcript::Transcript;
use super::view::{Prior, View};

/// Disjoint committees. Client c uses committee c modulo their number.
pub(super) struct CommitteeNetwork {
    committees: Vec<ServerSet>,
    sharing: CellSharing,
    /// The recipient of each real cell, by round and sender.
    recipients: BTreeMap<(usize, usize), usize>,
}

impl CommitteeNetwork {
    pub fn new(transcript: &Transcript, cells: &[Message], rng: &mut ChaCha8Rng) -> Self {
        let mut servers = Vec::from_iter((0..transcript.servers.len() as u16).map(ServerId));
        servers.shuffle(rng);
        let size = servers.len().min(COMMITTEE_SIZE);
        let (layout, threshold) = (transcript.parameters.get_cell_layout(), get_threshold(size));
        Self {
            committees: servers.chunks_exact(size).map(|members| members.iter().copied().collect()).collect(),
            sharing: CellSharing { layout, threshold, lanes: get_input_lanes(size, threshold) },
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
        let (mut view, mut rng) = (View::from_prior(prior), ChaCha20Rng::from_rng(rng));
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
                    view.syndromes.add_cell(self.sharing, round, sender, &Vec::from_iter(shares));
                }
            }
        }
        view
    }
}
