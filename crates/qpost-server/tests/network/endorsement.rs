//! A server endorses at most one poll transcript per round and set of pads.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::reply::PadSet;
use qpost_protocol::{Round, ServerId};
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND};

/// The round whose first poll attempt loses its endorsements.
pub const FAULTY_ROUND: Round = 3;
/// The message kinds of a report and of a manifest.
const REPORT_KIND: u8 = 1;
pub const MANIFEST_KIND: u8 = 2;

/// The round, the server and the attempt index of each endorsement.
type Endorsements = Arc<Mutex<BTreeSet<(Round, usize, u8)>>>;

/// Also makes the leader of each retry name the first set of pads again.
struct EndorsementRecorder {
    server: usize,
    endorsements: Endorsements,
}

impl Observer for EndorsementRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        // A report ends with the set of pads that its server has used.
        if let ("manifest", Ok(((0, _, 1.., REPORT_KIND), [.., 1, 0]))) =
            (step, postcard::take_from_bytes::<(u64, Round, u8, u8)>(payload))
        {
            *payload.last_mut().unwrap() = PadSet::Second as u8;
        }
        if step == "poll_endorsement" {
            let ((_, round, attempt_index), _) = postcard::take_from_bytes::<(u64, Round, u8)>(payload).unwrap();
            self.endorsements.lock().insert((round, self.server, attempt_index));
            if (round, attempt_index) == (FAULTY_ROUND, 0) {
                payload.clear();
            }
        }
    }
}

/// Installs an [`EndorsementRecorder`] on every server.
pub fn record_endorsements(cluster: &Cluster) -> Endorsements {
    let endorsements = Endorsements::default();
    for (index, server) in cluster.servers.iter().enumerate() {
        let recorder = EndorsementRecorder { server: index, endorsements: endorsements.clone() };
        *server.interceptor.lock() = Some(Box::new(recorder));
    }
    endorsements
}

#[test]
fn server_endorses_one_transcript_per_pad_set_although_the_membership_changes_before_a_retry() {
    let mut cluster = Cluster::start_network(1, 12, ParameterChanges::default());
    let endorsements = record_endorsements(&cluster);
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

/// Discards the messages of polls for which the predicate holds, given their receiver and step.
pub struct PollMessageEraser(pub fn(ServerId, &str) -> bool);

impl Observer for PollMessageEraser {
    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        // Shuffles have a positive stage.
        if payload.first() == Some(&0) && self.0(to, step) {
            payload.clear();
        }
    }
}

/// Records the latest round in which its server has dealt selectors.
pub struct PollStartRecorder(pub Arc<Mutex<Round>>);

impl Observer for PollStartRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "poll_selectors" {
            ((_, *self.0.lock()), _) = postcard::take_from_bytes::<(u64, Round)>(payload).unwrap();
        }
    }
}

/// Returns those of `rounds` in which no gateway has decoded a reply to polls.
pub fn list_unanswered_rounds(cluster: &Cluster, rounds: std::ops::Range<Round>) -> Vec<Round> {
    let answered = cluster.servers.iter().flat_map(|server| server.log.lock().answered_polls.clone());
    let answered = BTreeSet::from_iter(answered.map(|(round, _)| round));
    rounds.filter(|round| !answered.contains(round)).collect()
}

/// Three honest servers are late for the first layer of each round's polls, and four others withhold their checks.
#[test]
fn receivers_that_withhold_their_checks_fail_ever_fewer_polls() {
    let mut cluster = Cluster::start_network(2, 20, ParameterChanges::default());
    for server in &cluster.servers[..4] {
        *server.interceptor.lock() = Some(Box::new(PollMessageEraser(|_, step| step == "degree_check")));
    }
    let poll_round = Arc::<Mutex<Round>>::default();
    for server in &cluster.servers[4..] {
        *server.interceptor.lock() = Some(Box::new(PollStartRecorder(poll_round.clone())));
    }
    for round in 3..23 {
        cluster.simulation.run_until(3 * ROUND, || *poll_round.lock() >= round).unwrap();
        cluster.servers[17..].iter().for_each(|server| cluster.simulation.pause_host(server.host));
        cluster.simulation.run_for(ROUND / 20).unwrap();
        cluster.servers[17..].iter().for_each(|server| cluster.simulation.resume_host(server.host));
    }
    let reasons = cluster.servers[5].log.lock().abort_reasons.clone();
    assert!((1..=2).contains(&reasons.len()), "abort_reasons is {reasons:?}");
}

#[test]
fn polls_that_start_late_are_retried_after_a_failure() {
    /// Prevents every commit, and fails the first poll attempt of each round.
    struct FirstAttemptEraser;

    impl Observer for FirstAttemptEraser {
        fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
            let attempt = postcard::take_from_bytes::<(u64, Round, u8)>(payload);
            if step == "decision" && attempt.is_ok_and(|((stage, _, index), _)| stage > 0 || index == 0) {
                payload.clear();
            }
        }
    }

    let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(FirstAttemptEraser)));
    cluster.run_rounds(6);
    assert_eq!(list_unanswered_rounds(&cluster, 3..7), [0; 0]);
}

/// A leader leaves two servers out, and it and its accomplice withhold their endorsements.
#[test]
fn polls_are_answered_although_their_leader_withholds_its_endorsement() {
    let mut cluster = Cluster::start_network(4, 10, ParameterChanges::default());
    // The two servers without a decision are too few to start a retry before the others endorse.
    for server in &cluster.servers[..2] {
        let eraser = PollMessageEraser(|to, step| step == "poll_endorsement" || (step == "decision" && to.0 >= 8));
        *server.interceptor.lock() = Some(Box::new(eraser));
    }
    cluster.run_rounds(30);
    let rounds = list_unanswered_rounds(&cluster, 3..30);
    assert!(rounds.is_empty(), "nobody read in rounds {rounds:?}");
}

/// A leader ignores three servers, so that exactly a quorum takes part, and withholds its endorsement.
#[test]
fn polls_are_answered_although_one_leader_admits_only_a_quorum() {
    let mut cluster = Cluster::start_network(4, 10, ParameterChanges::default());
    *cluster.servers[0].interceptor.lock() = Some(Box::new(PollMessageEraser(|_, step| step == "poll_endorsement")));
    // Server 0 discards these messages on arrival.
    for server in &cluster.servers[7..] {
        let eraser = PollMessageEraser(|to, step| to.0 == 0 && matches!(step, "ready" | "manifest"));
        *server.interceptor.lock() = Some(Box::new(eraser));
    }
    cluster.run_rounds(30);
    let rounds = list_unanswered_rounds(&cluster, 3..30);
    assert!(rounds.is_empty(), "nobody read in rounds {rounds:?}");
}

/// A wrong share may be the client's fault, so nobody is accused for it.
#[test]
fn server_with_wrong_input_shares_stops_causing_corrections() {
    struct CorrectionCounter(Arc<Mutex<usize>>);

    impl Observer for CorrectionCounter {
        fn intercept_payload(&self, _: ServerId, step: &str, _: &mut Vec<u8>) {
            *self.0.lock() += usize::from(step == "input_shares");
        }
    }

    let (mut cluster, message_count) = (Cluster::start_network(5, 10, ParameterChanges::default()), Arc::default());
    cluster.servers[0].log.lock().corrupts_input_shares = true;
    cluster.run_rounds(8);
    *cluster.servers[1].interceptor.lock() = Some(Box::new(CorrectionCounter(Arc::clone(&message_count))));
    cluster.run_rounds(4);
    assert_eq!(*message_count.lock(), 0, "corrections continue after 8 rounds");
}

/// Pulls of late messages used to add so many that rounds stopped committing.
#[test]
fn rounds_commit_and_polls_are_answered_while_messages_queue_for_the_processor() {
    let mut cluster = Cluster::start_network(6, 10, ParameterChanges::default());
    let per_message = std::time::Duration::from_millis(16);
    let time = qpost_simulation::ProcessingTime { per_message, ..Default::default() };
    cluster.servers.iter().for_each(|server| cluster.simulation.set_host_processing_time(server.host, time));
    cluster.run_rounds(24);
    let rounds = list_unanswered_rounds(&cluster, 3..24);
    let commit_counts = Vec::from_iter(cluster.servers.iter().map(|server| server.log.lock().commits.len()));
    assert!(rounds.len() < 2 && commit_counts.iter().all(|&count| count >= 23), "{rounds:?}, {commit_counts:?}");
}

#[test]
fn polls_are_answered_on_overloaded_servers() {
    let mut cluster = Cluster::start_network(6, 10, ParameterChanges::default());
    for (message_millis, first_round) in [11, 12, 13, 14, 20, 30, 40].into_iter().zip((3..).step_by(8)) {
        let time = qpost_simulation::ProcessingTime {
            per_message: std::time::Duration::from_millis(message_millis),
            ..Default::default()
        };
        cluster.servers.iter().for_each(|server| cluster.simulation.set_host_processing_time(server.host, time));
        cluster.run_rounds(8);
        let rounds = list_unanswered_rounds(&cluster, first_round..first_round + 5);
        assert!(rounds.len() < 2, "polls starve in {rounds:?} at {message_millis} ms");
    }
}
