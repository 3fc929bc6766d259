//! Agreement on the dealer set of one exchange.

use std::collections::BTreeMap;

use bytes::Bytes;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{ServerId, ServerSet};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::inbox::Kind;
use crate::quorum::Quorum;
use crate::session::Collection;
use crate::{Channel, MpcError, Session, Step};

/// The leader's decision. Both sets are empty, and take one byte each, when nothing fails.
#[derive(Serialize, Deserialize)]
struct Decision {
    /// The participants that are not dealers.
    excluded: ServerSet,
    /// The excluded participants that answered in time, and that later exchanges still wait for.
    abstaining: ServerSet,
    /// Makes the transcript unpredictable to the dealers if the leader is honest. Only location relies on it.
    seed: [u8; 8],
}

/// Passes dealings to `accept`, and returns the leader's dealer set once this server holds all of
/// its dealings. The set meets `quorum`. Finishes the exchange.
pub(crate) async fn agree_on_dealers<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    quorum: &Quorum,
    mut accept: impl FnMut(ServerId, Bytes) -> bool,
) -> Result<ServerSet, MpcError> {
    let (participants, leader) = (session.config.participants.clone(), session.config.leader);
    let expected = session.expected.clone();
    let mut dealings = Collection::new(step, Kind::Shares);
    dealings.follows_leader = true;
    session.collect_messages(&mut dealings, quorum, &expected, &mut accept).await?;
    dealings.follows_leader = false;
    session.send_message(leader, Step::Report, Kind::Report, &encode(&participants.difference(&dealings.accepted)));
    if session.is_leader() {
        announce_decision(session, &dealings, quorum).await?;
    }

    let decision = session.receive_decision(Step::Decision).await?;
    let decision: Decision = decode(&decision).map_err(|_| MpcError::LeaderMisbehaved(leader))?;
    let dealers = participants.difference(&decision.excluded);
    if !quorum.is_met_by(&dealers) {
        return Err(MpcError::LeaderMisbehaved(leader));
    }
    let all_dealers = Quorum::from_count(&dealers, dealers.len());
    session.collect_messages(&mut dealings, &all_dealers, &ServerSet::default(), &mut accept).await?;
    session.expected = dealers.union(&decision.abstaining).intersection(&participants);
    session.latest_dealers = dealers.clone();
    session.finish_exchange(&(&dealers, decision.seed));
    Ok(dealers)
}

async fn announce_decision<C: Channel>(
    session: &mut Session<C>,
    dealings: &Collection,
    quorum: &Quorum,
) -> Result<(), MpcError> {
    let mut reports = BTreeMap::new();
    let accept = |sender, body: Bytes| decode(&body).map(|missing: ServerSet| reports.insert(sender, missing)).is_ok();
    let awaited = dealings.accepted.union(&dealings.refused).intersection(&session.expected);
    // A dealer that has departed since it dealt sends no report, so the reports need no quorum.
    let mut collection = Collection::new(Step::Report, Kind::Report);
    session.collect_messages(&mut collection, &Quorum::default(), &awaited, accept).await?;

    let dealers = select_dealers(
        dealings.accepted.clone(),
        reports,
        quorum,
        session.config.threshold,
        &mut session.omission_counts,
    );
    let decision = Decision {
        excluded: session.config.participants.difference(&dealers),
        abstaining: dealings.refused.intersection(&collection.accepted),
        seed: session.rng.random(),
    };
    session.broadcast_message(Step::Decision, Kind::Decision, &encode(&decision));
    Ok(())
}

/// Returns a subset of `dealers` that meets `quorum` and that most receivers hold. `reports` has the
/// dealers that each receiver lacks.
///
/// This is a greedy vertex cover of the graph of missing dealings. Each iteration either excludes a
/// dealer or disregards a receiver, whichever covers more edges. So a dealer that reached few receivers
/// is excluded, and a receiver that claims to lack many dealers is left to wait for them.
///
/// `omission_counts` carries the edges of disregarded receivers to later exchanges, so that dealers that
/// withhold dealings cost no more receivers than they number. A receiver that lacks more than `threshold`
/// dealings is at fault itself.
fn select_dealers(
    mut dealers: ServerSet,
    reports: BTreeMap<ServerId, ServerSet>,
    quorum: &Quorum,
    threshold: usize,
    omission_counts: &mut BTreeMap<ServerId, usize>,
) -> ServerSet {
    let reporters: ServerSet = reports.keys().copied().collect();
    let mut missing: BTreeMap<ServerId, ServerSet> =
        reports.into_iter().map(|(receiver, missing)| (receiver, missing.intersection(&dealers))).collect();
    let mut complaint_counts: BTreeMap<ServerId, usize> = BTreeMap::new();
    for dealer in missing.values().flat_map(ServerSet::iter) {
        *complaint_counts.entry(dealer).or_default() += 1;
    }
    loop {
        let removable = quorum.get_removable_servers(&dealers);
        // A dealer that sent no report has probably failed, and its missing dealings will not arrive.
        let worst_dealer = complaint_counts
            .iter()
            .filter(|&(&dealer, &count)| count > 0 && removable.contains(dealer))
            .map(|(&dealer, &count)| (dealer, count + omission_counts.get(&dealer).unwrap_or(&0)))
            .map(|(dealer, count)| (if reporters.contains(dealer) { count } else { usize::MAX }, dealer))
            .max();
        let worst_receiver = missing.iter().map(|(&receiver, missing)| (missing.len(), receiver)).max();
        let (Some((complaint_count, dealer)), Some((missing_count, receiver))) = (worst_dealer, worst_receiver) else {
            return dealers;
        };
        if complaint_count >= missing_count {
            dealers.remove(dealer);
            missing.values_mut().for_each(|missing| missing.remove(dealer));
        } else {
            for dealer in missing.remove(&receiver).unwrap_or_default().iter() {
                complaint_counts.entry(dealer).and_modify(|count| *count -= 1);
                *omission_counts.entry(dealer).or_default() += usize::from(missing_count <= threshold);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the excluded dealers among 10, of which `silent` sent no report.
    fn get_excluded(missing: &[(u16, &[u16])], silent: &[u16], required: usize) -> Vec<u16> {
        let servers: ServerSet = (0..10).map(ServerId).collect();
        let mut reports: BTreeMap<_, _> =
            servers.iter().filter(|id| !silent.contains(&id.0)).map(|id| (id, ServerSet::default())).collect();
        reports.extend(missing.iter().map(|&(id, ids)| (ServerId(id), ids.iter().copied().map(ServerId).collect())));
        let dealers =
            select_dealers(servers.clone(), reports, &Quorum::from_count(&servers, required), 2, &mut BTreeMap::new());
        servers.difference(&dealers).iter().map(|id| id.0).collect()
    }

    #[test]
    fn excludes_a_dealer_that_reached_few_receivers() {
        assert_eq!(get_excluded(&[(0, &[9]), (1, &[9]), (2, &[9])], &[], 7), [9]);
    }

    #[test]
    fn disregards_a_receiver_that_reports_many_dealers() {
        assert_eq!(get_excluded(&[(0, &[1, 2, 3, 4, 5, 6, 9]), (1, &[9]), (2, &[9])], &[], 7), [9]);
    }

    #[test]
    fn excludes_failed_dealers_before_disregarding_a_receiver() {
        assert_eq!(get_excluded(&[(0, &[8, 9])], &[8, 9], 7), [8, 9]);
    }

    #[test]
    fn excludes_dealers_that_withhold_from_a_second_receiver() {
        let (servers, cheaters): (ServerSet, ServerSet) =
            ((0..10).map(ServerId).collect(), (8..10).map(ServerId).collect());
        let mut omission_counts = BTreeMap::new();
        let excluded_counts = [0, 1].map(|receiver| {
            let get_missing = |id: ServerId| if id.0 == receiver { cheaters.clone() } else { ServerSet::default() };
            let reports = servers.iter().map(|id| (id, get_missing(id))).collect();
            10 - select_dealers(servers.clone(), reports, &Quorum::from_count(&servers, 7), 2, &mut omission_counts)
                .len()
        });
        assert_eq!(excluded_counts, [0, 2]);
    }

    #[test]
    fn keeps_the_quorum() {
        assert_eq!(get_excluded(&[(0, &[8, 9]), (1, &[8, 9]), (2, &[8, 9])], &[], 9), [9]);
    }
}
