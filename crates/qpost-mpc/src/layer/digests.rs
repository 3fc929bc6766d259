//! Location of the dealers whose sharings have the wrong degree. None of it runs while all shares of a check agree.
//!
//! Every accusation is sound: if at most `threshold` servers are Byzantine, an honest server never accuses an honest
//! one, whatever the leader and the network do.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_field::{
    Fp, compute_interpolation_matrix, compute_parity_matrix, dot_product, get_party_point, locate_errors_from_syndromes,
};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{ServerId, ServerSet};
use rand::seq::IteratorRandom;

use super::collection::Collection;
use super::opening::encode_shares;
use super::received::{ReceivedDealings, assemble_dealings};
use super::request::{Dealings, Part};
use crate::coin::Coin;
use crate::inbox::Kind;
use crate::session::{get_server_points, select_servers};
use crate::wait::Wakeup;
use crate::{Channel, Session, Step};

/// The most dealings that one victim shows to all servers. Each costs it as much as dealing does.
pub(crate) const MAX_PROOFS_PER_VICTIM: usize = 2;

/// The decoded digests of one dealer.
struct Polynomial {
    /// `degree + 1` servers whose digests lie on the polynomial, and those digests.
    basis: (ServerSet, Vec<Fp>),
    /// The servers whose digests do not.
    victims: ServerSet,
}

/// The dealings of one layer, as one of its receivers holds them.
pub(super) struct Location<'a> {
    pub parts: &'a [Part],
    pub dealings: &'a [Dealings],
    pub coin: Coin,
}

impl Location<'_> {
    /// Returns one digest for each dealer of `all_dealings`: the share at `point` of its first mask plus a random
    /// combination of its other sharings. The digests of an honest dealer lie on one uniformly random polynomial.
    fn compute_digests(&self, all_dealings: &[Dealings], point: Fp) -> Vec<Fp> {
        let (mut digests, mut stream) = (BTreeMap::<ServerId, Fp>::new(), self.coin.create_stream("digests"));
        for (index, (part, dealings)) in self.parts.iter().zip(all_dealings).enumerate() {
            let mut weights = stream.take_elements(part.sharing_count);
            // The shifted term tests a polynomial of a lower degree against its own degree.
            let shift = self.parts[0].layout.degree - part.layout.degree;
            let mut factor = stream.next_element() + stream.next_element() * point.pow(shift as u64);
            if index == 0 {
                (weights[0], factor) = (Fp::ONE, Fp::ONE);
            }
            for (dealer, shares) in dealings.iter_dealers() {
                *digests.entry(dealer).or_default() += factor * dot_product(&weights, shares);
            }
        }
        digests.into_values().collect()
    }

    /// Sends this server's digests to `receivers`.
    pub fn send_digests<C: Channel>(&self, session: &mut Session<C>, receivers: &ServerSet) {
        let body = encode_shares(Some(&self.compute_digests(self.dealings, session.get_own_point())));
        receivers.iter().for_each(|receiver| session.send_message(receiver, Step::Digests, Kind::Digests, &body));
    }

    /// Decodes the digests from `senders`, this server included. Accuses each dealer whose digests lie on no polynomial,
    /// or that gave this server a share off its polynomial. In a robust session, victims prove that to all.
    pub async fn accuse_dealers<C: Channel>(
        &self,
        session: &mut Session<C>,
        received: &ReceivedDealings<'_>,
        senders: &ServerSet,
        timeout: Duration,
    ) {
        let (dealers, degree, threshold) =
            (&self.dealings[0].dealers, self.parts[0].layout.degree, session.config.threshold);
        let mut collection = Collection::new(Kind::Digests, senders, dealers.len());
        collection.wait_for_all(session, Step::Digests, timeout).await;
        let (holders, quorum) = (&collection.senders, get_dealer_quorum(threshold, degree));
        let points = get_server_points(holders);
        let syndromes = compute_parity_matrix(&points, degree)
            .multiply(&collection.get_shares(holders, 0..dealers.len()))
            .transpose();
        let mut polynomials = BTreeMap::new();
        for (index, dealer) in dealers.iter().enumerate() {
            // The digests of an honest dealer have at most `threshold` errors, and this server's is not one.
            let errors = locate_errors_from_syndromes(&points, syndromes.row(index))
                .filter(|errors| errors.len() <= threshold && points.len() - errors.len() >= quorum);
            let victims = errors.map(|errors| select_servers(holders, &errors));
            if victims
                .as_ref()
                .map_or(points.len() >= quorum + threshold, |victims| victims.contains(session.config.own_id))
            {
                session.evidence.accused.insert(dealer);
            }
            if let Some(victims) = victims.filter(|victims| !victims.is_empty()) {
                let basis = holders.difference(&victims).iter().take(degree + 1).collect();
                let digests = collection.get_shares(&basis, index..index + 1).into_vec();
                polynomials.insert(dealer, Polynomial { basis: (basis, digests), victims });
            }
        }
        if session.config.is_robust {
            self.exchange_proofs(session, received, &polynomials).await;
        }
    }

    /// Shows all servers signed dealings that are off their dealers' `polynomials`, and accuses the dealers of those that
    /// other victims show. Only a Byzantine dealer's dealing is revealed, which it knows already.
    async fn exchange_proofs<C: Channel>(
        &self,
        session: &mut Session<C>,
        received: &ReceivedDealings<'_>,
        polynomials: &BTreeMap<ServerId, Polynomial>,
    ) {
        let own_dealers =
            polynomials.iter().filter(|(_, polynomial)| polynomial.victims.contains(session.config.own_id));
        let proofs =
            own_dealers.filter_map(|(&dealer, _)| Some((dealer, received.signed_dealings.get(&dealer)?.to_vec())));
        let proofs = proofs.sample(&mut session.rng, MAX_PROOFS_PER_VICTIM);
        if !proofs.is_empty() {
            session.broadcast_message(Step::Proofs, Kind::Proofs, &encode(&proofs));
        }
        let mut victims =
            polynomials.values().fold(ServerSet::default(), |all, polynomial| all.union(&polynomial.victims));
        let dealing_bytes = received.signed_dealings.values().map(|dealing| dealing.len()).max().unwrap_or(0);
        let mut wait =
            session.start_wait(Step::Proofs, MAX_PROOFS_PER_VICTIM * dealing_bytes * session.config.participants.len());
        loop {
            while let Some((victim, body)) = session.take_message(Kind::Proofs) {
                victims.remove(victim);
                let proofs: Vec<(ServerId, Vec<u8>)> = body.and_then(|body| decode(&body).ok()).unwrap_or_default();
                for (dealer, dealing) in proofs.into_iter().take(MAX_PROOFS_PER_VICTIM) {
                    let proof = polynomials.get(&dealer).zip(received.decode_dealing(dealer, victim, &dealing));
                    if proof.is_some_and(|(polynomial, shares)| !self.is_consistent(dealer, victim, shares, polynomial))
                    {
                        session.evidence.accused.insert(dealer);
                    }
                }
            }
            let is_finished = victims.is_subset(session.inbox.get_departed())
                || wait.get_idle_time() >= session.config.timeouts.straggler;
            if is_finished || session.wait_for_wakeup(&mut wait).await == Wakeup::Timeout {
                return session.finish_wait(wait, victims);
            }
        }
    }

    /// Returns whether the digest of the `shares` that `dealer` has dealt to `receiver` lies on `polynomial`.
    fn is_consistent(&self, dealer: ServerId, receiver: ServerId, shares: Vec<Fp>, polynomial: &Polynomial) -> bool {
        let dealings =
            assemble_dealings(self.parts, &ServerSet::from_iter([dealer]), &BTreeMap::from([(dealer, shares)]));
        let (point, (basis, digests)) = (get_party_point(receiver.0), &polynomial.basis);
        self.compute_digests(&dealings, point)
            == compute_interpolation_matrix(&get_server_points(basis), &[point]).multiply_vector(digests)
    }
}
