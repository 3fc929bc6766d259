//! The second poll attempt: when it runs, what it costs, and what its replies reveal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_field::{Fp, add_scaled, compute_interpolation_matrix, get_lane_point, get_party_point};
use qpost_protocol::codec::encode;
use qpost_protocol::keys::LinkKey;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::poll::FetchContext;
use qpost_protocol::reply::{PadSet, PollFormat, pad_poll_share};
use qpost_protocol::{Round, ServerId, ServerSet, SubmissionId};
use qpost_server::Observer;
use qpost_simulation::ProcessingTime;

use crate::cluster::{Cluster, ROUND};
use crate::endorsement::{MANIFEST_KIND, PollMessageEraser, PollStartRecorder, list_unanswered_rounds};

/// Records the rounds in which its server sends any message of a later poll attempt than the first.
struct RetryRecorder(Arc<Mutex<BTreeSet<Round>>>);

impl Observer for RetryRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if let ("ready", Ok(((0, round, 1..), _))) = (step, postcard::take_from_bytes::<(u64, Round, u8)>(payload)) {
            self.0.lock().insert(round);
        }
    }
}

fn record_retries(cluster: &Cluster) -> Arc<Mutex<BTreeSet<Round>>> {
    let rounds = Arc::<Mutex<_>>::default();
    cluster
        .servers
        .iter()
        .for_each(|server| *server.interceptor.lock() = Some(Box::new(RetryRecorder(rounds.clone()))));
    rounds
}

#[test]
fn no_server_enters_a_second_attempt_without_faults_or_while_a_fifth_is_down() {
    for (server_count, dead_count) in [(10, 0), (10, 2), (15, 3)] {
        let mut cluster = Cluster::start_network(1, server_count, ParameterChanges::default());
        cluster.crash_servers(0..dead_count);
        cluster.run_rounds(1);
        let retried_rounds = record_retries(&cluster);
        cluster.run_rounds(6);
        let outcome = (retried_rounds.lock().len(), list_unanswered_rounds(&cluster, 4..9));
        assert_eq!(outcome, (0, Vec::new()), "server_count is {server_count}, and dead_count is {dead_count}");
    }
}

#[test]
fn polls_are_answered_although_their_leader_tells_every_server_that_it_is_omitted() {
    struct ReceiverRemover;

    impl Observer for ReceiverRemover {
        fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
            let prefix = postcard::take_from_bytes::<((u64, Round, u8), u8, ServerId, ServerSet)>(payload);
            if let ("manifest", Ok((mut prefix @ ((0, ..), MANIFEST_KIND, ..), suffix))) = (step, prefix) {
                prefix.3.remove(to);
                *payload = [&encode(&prefix), suffix].concat();
            }
        }
    }

    let mut cluster = Cluster::start_network(4, 10, ParameterChanges::default());
    let retried_rounds = record_retries(&cluster);
    *cluster.servers[0].interceptor.lock() = Some(Box::new(ReceiverRemover));
    cluster.run_rounds(30);
    assert!(!retried_rounds.lock().is_empty(), "server 0 has led no attempt");
    assert_eq!(list_unanswered_rounds(&cluster, 3..30), [0; 0]);
}

/// Each message is just early enough not to be overdue.
#[test]
fn slow_attempt_is_abandoned_in_time_for_a_retry_unless_the_previous_round_was_slow_too() {
    let (mut cluster, poll_round) =
        (Cluster::start_network(1, 10, ParameterChanges::default()), Arc::<Mutex<_>>::default());
    for server in &cluster.servers {
        *server.interceptor.lock() = Some(Box::new(PollStartRecorder(poll_round.clone())));
    }
    for round in 4..7 {
        cluster.simulation.run_until(3 * ROUND, || *poll_round.lock() >= round).unwrap();
        cluster.servers.iter().for_each(|server| cluster.simulation.set_host_delay(server.host, ROUND * 8 / 100));
        let end_millis = cluster.network.genesis.value.parameters.value.get_round_time(round + 1, 0.86);
        cluster.simulation.run_for(Duration::from_millis(end_millis - cluster.simulation.get_unix_millis())).unwrap();
        cluster.servers.iter().for_each(|server| cluster.simulation.set_host_delay(server.host, Duration::ZERO));
    }
    cluster.run_rounds(2);
    assert_eq!(
        cluster.servers[0].log.lock().abort_reasons,
        ["timeout while waiting for the first attempt of the polls"]
    );
    assert_eq!(list_unanswered_rounds(&cluster, 3..8), [0; 0]);
}

#[test]
fn two_attempts_that_use_up_their_pads_fail_only_their_round_and_lose_no_mail() {
    const FAULTY_ROUND: Round = 5;

    /// Has the effect of two successive Byzantine leaders, and records the indices of the endorsed attempts.
    struct EndorsementEraser(Arc<Mutex<BTreeSet<u8>>>);

    impl Observer for EndorsementEraser {
        fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
            if let ("poll_endorsement", Ok(((_, FAULTY_ROUND, index), _))) =
                (step, postcard::take_from_bytes::<(u64, Round, u8)>(payload))
            {
                self.0.lock().insert(index);
                payload.clear();
            }
        }
    }

    let (mut cluster, indices) =
        (Cluster::start_network(4, 10, ParameterChanges::default()), Arc::<Mutex<_>>::default());
    cluster
        .servers
        .iter()
        .for_each(|server| *server.interceptor.lock() = Some(Box::new(EndorsementEraser(indices.clone()))));
    for _ in 0..7 {
        cluster.send_text(0, 1);
        cluster.run_rounds(1);
    }
    assert_eq!((list_unanswered_rounds(&cluster, 3..9), indices.lock().clone()), (vec![FAULTY_ROUND], [0, 1].into()));
    cluster.assert_all_read(10);
}

/// Fails the attempts that it leads if an accomplice does the same, and records their rounds.
struct FailingLeader(Arc<Mutex<BTreeSet<Round>>>);

impl Observer for FailingLeader {
    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        if let ("decision", Ok(((0, round), _))) = (step, postcard::take_from_bytes::<(u64, Round)>(payload)) {
            self.0.lock().insert(round);
        }
        PollMessageEraser(|to, step| step == "poll_endorsement" || (step == "decision" && to.0 >= 8))
            .intercept_payload(to, step, payload);
    }
}

#[test]
fn byzantine_leaders_of_overloaded_servers_cost_no_commit_and_no_other_rounds_polls() {
    // At the higher load, first attempts end too late for a retry.
    for (message_millis, min_retry_count) in [(8, 1), (16, 0)] {
        let mut cluster = Cluster::start_network(6, 10, ParameterChanges::default());
        let (retried_rounds, led_rounds) = (record_retries(&cluster), Arc::<Mutex<_>>::default());
        for server in &cluster.servers[..2] {
            *server.interceptor.lock() = Some(Box::new(FailingLeader(led_rounds.clone())));
        }
        let time = ProcessingTime { per_message: Duration::from_millis(message_millis), ..Default::default() };
        cluster.servers.iter().for_each(|server| cluster.simulation.set_host_processing_time(server.host, time));
        cluster.run_rounds(24);
        let unanswered_rounds = BTreeSet::from_iter(list_unanswered_rounds(&cluster, 3..24));
        let commit_count = cluster.servers.iter().map(|server| server.log.lock().commits.len()).min().unwrap();
        let (retried_rounds, led_rounds) = (retried_rounds.lock(), led_rounds.lock());
        // The limits are those of `rounds_commit_and_polls_are_answered_while_messages_queue_for_the_processor`.
        assert!(
            retried_rounds.len() >= min_retry_count
                && unanswered_rounds.difference(&led_rounds).count() < 2
                && commit_count >= 23,
            "at {message_millis} ms, led_rounds is {led_rounds:?}, retried_rounds is {retried_rounds:?}, unanswered_rounds is \
             {unanswered_rounds:?}, and commit_count is {commit_count}"
        );
    }
}

/// The first element of each poll in every padded share, by fetch, server and set of pads. A gateway can request all of them.
type GatewayView = BTreeMap<SubmissionId, BTreeMap<ServerId, Vec<Vec<Fp>>>>;

/// Makes both attempts of every round reply, and records the padded shares.
struct ShareRecorder {
    server: ServerId,
    has_shared_pads: bool,
    view: Arc<Mutex<GatewayView>>,
}

impl Observer for ShareRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        let is_first = matches!(postcard::take_from_bytes::<(u64, Round, u8)>(payload), Ok(((.., 0), _)));
        if step == "poll_endorsement" && is_first && self.server.0 < 3 {
            payload.clear();
        }
    }

    fn intercept_poll_share(&self, key: &LinkKey, context: &FetchContext, format: PollFormat, share: &mut [Fp]) {
        if self.has_shared_pads {
            let mut pad = vec![Fp::ZERO; share.len()];
            pad_poll_share(key, context, format, &mut pad);
            add_scaled(share, -Fp::ONE, &pad);
            pad_poll_share(key, context, PollFormat { pad_set: PadSet::First, ..format }, share);
        }
        let elements = share.iter().copied().step_by(share.len() / COLUMN_COUNT).collect();
        self.view.lock().entry(context.id).or_default().entry(self.server).or_default().push(elements);
    }
}

/// Returns, for each poll with two replies, whether their difference has a double root at its lane, as that of a dummy has.
fn classify_polls(has_shared_pads: bool, has_mail: bool) -> BTreeMap<(SubmissionId, usize), bool> {
    let (mut cluster, view) = (Cluster::start_network(1, 10, ParameterChanges::default()), Arc::<Mutex<_>>::default());
    for (server, host) in (0..).map(ServerId).zip(&cluster.servers) {
        *host.interceptor.lock() = Some(Box::new(ShareRecorder { server, has_shared_pads, view: view.clone() }));
    }
    if has_mail {
        cluster.send_text(0, 1);
    }
    cluster.run_rounds(5);
    cluster.assert_all_read(1);
    let (mut verdicts, lane_point) = (BTreeMap::new(), get_lane_point(0));
    for (&id, shares) in view.lock().iter().filter(|(id, _)| id.round <= 5) {
        let pairs = Vec::from_iter(shares.iter().filter(|(_, shares)| shares.len() == PadSet::ALL.len()));
        assert!(pairs.len() >= 5, "{} servers have answered {id:?} twice, expected a reply quorum", pairs.len());
        let points = Vec::from_iter(pairs.iter().map(|(server, _)| get_party_point(server.0)));
        for poll_index in 0..COLUMN_COUNT {
            let quotients = Vec::from_iter(pairs.iter().zip(&points).map(|((_, shares), &point)| {
                (shares[0][poll_index] - shares[1][poll_index]) * (point - lane_point).inverse().unwrap()
            }));
            let value = compute_interpolation_matrix(&points, &[lane_point]).multiply_vector(&quotients)[0];
            verdicts.insert((id, poll_index), value == Fp::ZERO);
        }
    }
    verdicts
}

#[test]
fn replies_of_two_attempts_reveal_real_polls_only_in_the_control_with_shared_pads() {
    let [idle, reading] = [false, true].map(|has_mail| classify_polls(false, has_mail));
    assert!(
        idle == reading && !idle.values().any(|&is_dummy| is_dummy),
        "idle is {idle:?}, and reading is {reading:?}"
    );

    let list_readers = |has_mail| {
        let real_polls = classify_polls(true, has_mail).into_iter().filter(|&(_, is_dummy)| !is_dummy);
        Vec::from_iter(real_polls.map(|((id, _), _)| id.client.0))
    };
    assert_eq!([false, true].map(list_readers), [vec![], vec![1]]);
}
