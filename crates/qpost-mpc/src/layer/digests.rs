//! Location of the dealers whose sharings have the wrong degree. None of it runs while all checks pass.
//!
//! Every accusation is sound: if at most `threshold` servers are Byzantine, an honest server never accuses an honest
//! one, whatever the leader and the network do.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_field::{Fp, Matrix, compute_parity_matrix, dot_product, encode_elements, locate_errors_from_syndromes};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{ServerId, ServerSet};

use super::collection::Collection;
use super::request::{Dealings, Part};
use crate::coin::Coin;
use crate::inbox::Kind;
use crate::session::{get_server_points, select_servers};
use crate::{Channel, Session, Step};

/// Returns one digest for each dealer: the share at `point` of its first mask plus a random combination of its other
/// sharings. The digests of an honest dealer lie on one uniformly random polynomial.
fn compute_digests(parts: &[Part], all_dealings: &[Dealings], coin: Coin, point: Fp) -> Vec<Fp> {
    let (mut digests, mut stream) = (BTreeMap::<ServerId, Fp>::new(), coin.create_stream("digests"));
    for (index, (part, dealings)) in parts.iter().zip(all_dealings).enumerate() {
        let mut weights = stream.take_elements(part.sharing_count);
        // The shifted term tests a polynomial of a lower degree against its own degree.
        let shift = parts[0].layout.degree - part.layout.degree;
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

/// Sends this server's digests of `dealings` to `receivers`.
pub(super) fn send_digests<C: Channel>(
    session: &mut Session<C>,
    parts: &[Part],
    dealings: &[Dealings],
    coin: Coin,
    receivers: &ServerSet,
) {
    let mut body = Vec::new();
    encode_elements(&compute_digests(parts, dealings, coin, session.get_own_point()), &mut body);
    receivers.iter().for_each(|receiver| session.send_message(receiver, Step::Digests, Kind::Digests, &body));
}

/// Decodes the digests from `senders`, this server included, and accuses each of `dealers` whose digests lie on no
/// polynomial of `degree`, or that gave this server a share off its polynomial.
pub(super) async fn accuse_inconsistent_dealers<C: Channel>(
    session: &mut Session<C>,
    degree: usize,
    dealers: &ServerSet,
    senders: &ServerSet,
    timeout: Duration,
) {
    let (own_id, threshold) = (session.config.own_id, session.config.threshold);
    let quorum = get_dealer_quorum(threshold, degree);
    let mut collection = Collection::new(Kind::Digests, senders, dealers.len());
    collection.wait_for_all(session, Step::Digests, timeout).await;
    let (holders, holder_count) = (&collection.senders, collection.senders.len());
    let points = get_server_points(holders);
    let digests: Matrix = collection.get_shares(holders, 0..dealers.len());
    let syndromes = compute_parity_matrix(&points, degree).multiply(&digests).transpose();
    for (index, dealer) in dealers.iter().enumerate() {
        // The digests of an honest dealer have at most `threshold` errors, and this server's is not one.
        let errors = locate_errors_from_syndromes(&points, syndromes.row(index))
            .filter(|errors| errors.len() <= threshold && holder_count - errors.len() >= quorum);
        let is_byzantine = match errors {
            Some(errors) => select_servers(holders, &errors).contains(own_id),
            None => holder_count >= quorum + threshold,
        };
        if is_byzantine {
            session.evidence.accused.insert(dealer);
        }
    }
}
