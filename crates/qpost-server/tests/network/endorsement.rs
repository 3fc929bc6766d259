//! A server endorses at most one poll transcript per round.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::{Round, ServerId};
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND};

/// The round whose first poll attempt loses its endorsements.
const FAULTY_ROUND: Round = 3;

/// The round, the server and the attempt index of each endorsement.
type Endorsements = Arc<Mutex<BTreeSet<(Round, usize, u8)>>>;

struct EndorsementRecorder {
    server: usize,
    endorsements: Endorsements,
}

impl Observer for EndorsementRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "poll_endorsement" {
            let ((_, round, attempt_index), _) = postcard::take_from_bytes::<(u64, Round, u8)>(payload).unwrap();
            self.endorsements.lock().insert((round, self.server, attempt_index));
            if (round, attempt_index) == (FAULTY_ROUND, 0) {
                payload.clear();
            }
        }
    }
}

#[test]
fn server_endorses_one_transcript_per_round_although_the_membership_changes_before_a_retry() {
    let (mut cluster, endorsements) =
        (Cluster::start_network(1, 12, ParameterChanges::default()), Endorsements::default());
    for (index, server) in cluster.servers.iter().enumerate() {
        let recorder = EndorsementRecorder { server: index, endorsements: endorsements.clone() };
        *server.interceptor.lock() = Some(Box::new(recorder));
    }
    let list_endorsers = |round| {
        Vec::from_iter(endorsements.lock().iter().filter(|entry| entry.0 == round).map(|&(_, server, _)| server))
    };
    cluster.simulation.run_until(2 * ROUND, || !list_endorsers(FAULTY_ROUND).is_empty()).unwrap();
    let order = cluster.network.organizer.revoke_server(ServerId(11)).unwrap();
    cluster.submit_order(order).unwrap();
    let log = cluster.servers[0].log.clone();
    assert_eq!(log.lock().abort_reasons, Vec::<String>::new(), "the attempt ended before the revocation");
    cluster.run_rounds(2);

    assert_eq!((cluster.get_status(0).member_count, log.lock().abort_reasons.len()), (11, 1));
    assert_eq!(list_endorsers(FAULTY_ROUND), Vec::from_iter(0..12));
    assert_eq!(list_endorsers(FAULTY_ROUND + 1), Vec::from_iter(0..11));
    let answered = cluster.servers.iter().flat_map(|server| server.log.lock().answered_polls.clone());
    let rounds = BTreeSet::from_iter(answered.map(|(round, _)| round));
    assert!(!rounds.contains(&FAULTY_ROUND) && rounds.contains(&(FAULTY_ROUND + 1)), "rounds is {rounds:?}");
}
