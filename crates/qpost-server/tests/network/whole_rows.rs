//! Fetches of whole rows, and their fallback to half ones. 75 servers are about the fewest that have both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_field::{Fp, get_party_point};
use qpost_protocol::keys::LinkKey;
use qpost_protocol::poll::{FetchContext, FetchWidth};
use qpost_protocol::reply::PollFormat;
use qpost_protocol::{Round, ServerId};
use qpost_server::Observer;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::endorsement::list_unanswered_rounds;

/// The reply quorum of whole rows is 64, and that of half ones 52.
const SERVER_COUNT: u16 = 75;
/// With these clients, some rounds have selectors to merge. Others have none, since the passes with half rows rotate.
const MERGED_CLIENT_COUNT: usize = 8;
const COLLUDERS: Range<u16> = 62..SERVER_COUNT;

/// The width of each reply that server 0 has computed, by round, except in the passes whose half rows are scheduled.
type Widths = Arc<Mutex<BTreeMap<Round, Vec<FetchWidth>>>>;

struct WidthRecorder(Widths);

impl Observer for WidthRecorder {
    fn intercept_poll_share(&self, _: &LinkKey, context: &FetchContext, format: PollFormat, _: &mut [Fp]) {
        let width = context.scheme.get_width(&context.header, format.is_whole);
        if width != FetchWidth::Half || context.scheme.get_scheduled_width(context.id) != width {
            self.0.lock().entry(context.id.round).or_default().push(width);
        }
    }
}

/// Discards its messages of the polls in the given steps.
struct Withholder(&'static [&'static str]);

impl Observer for Withholder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if self.0.contains(&step) {
            payload.clear();
        }
    }
}

/// Moves its share of whole rows to the codeword that keeps all honest shares.
struct ShareMover(u16);

impl Observer for ShareMover {
    fn intercept_poll_share(&self, _: &LinkKey, context: &FetchContext, format: PollFormat, share: &mut [Fp]) {
        if context.scheme.get_width(&context.header, format.is_whole) == FetchWidth::Whole {
            let error: Fp = (0..COLLUDERS.start).map(|root| get_party_point(self.0) - get_party_point(root)).product();
            share.iter_mut().for_each(|element| *element += error);
        }
    }
}

/// Starts the network, whose two clients then write to each other. The colluders deviate from round 2 on.
fn start_network<O: Observer + 'static>(create_colluder: impl Fn(u16) -> O) -> (Cluster, Widths) {
    start_with_clients(2, create_colluder)
}

fn start_with_clients<O: Observer + 'static>(
    client_count: usize,
    create_colluder: impl Fn(u16) -> O,
) -> (Cluster, Widths) {
    let (options, widths) = (ClusterOptions { client_count, has_jitter: true, row_count: 0 }, Widths::default());
    let mut cluster = Cluster::start_with_options(1, SERVER_COUNT.into(), ParameterChanges::default(), options);
    *cluster.servers[0].interceptor.lock() = Some(Box::new(WidthRecorder(widths.clone())));
    for server in COLLUDERS {
        *cluster.servers[usize::from(server)].interceptor.lock() = Some(Box::new(create_colluder(server)));
    }
    (0..2).for_each(|client| cluster.send_text(client, 1 - client));
    (cluster, widths)
}

fn list_rounds(widths: &Widths, width: FetchWidth) -> Vec<Round> {
    widths.lock().iter().filter(|(_, widths)| widths.contains(&width)).map(|(&round, _)| round).collect()
}

#[test]
fn healthy_network_answers_whole_rows_and_half_ones_after_the_crash_of_a_fifth() {
    let (mut cluster, widths) = start_network(|_| Withholder(&[]));
    // Client 1 has the later phase, and polls exactly one round after client 0.
    cluster.run_rounds(3);
    assert_eq!(Vec::from_iter(cluster.clients.iter().map(|(_, log)| log.lock().read_texts.len())), [1, 0]);
    cluster.assert_all_read(1);
    assert_eq!(list_rounds(&widths, FetchWidth::Half), [0; 0]);
    // The polls of rounds 3 and 4 have scheduled half rows.
    assert_eq!(list_rounds(&widths, FetchWidth::Whole), [2, 5]);
    cluster.crash_servers(60..SERVER_COUNT.into());
    cluster.send_text(0, 1);
    cluster.assert_all_read(4);
    assert!(!list_rounds(&widths, FetchWidth::Half).is_empty(), "widths is {widths:?}");
}

/// They offer whole rows in every report, so only the honest servers' backoff ends the second attempts.
#[test]
#[ignore = "takes minutes"]
fn colluders_that_fail_every_attempt_with_whole_rows_cause_ever_fewer_retries_and_no_unanswered_round() {
    let (mut cluster, widths) = start_network(|_| Withholder(&["poll_endorsement", "poll return"]));
    cluster.run_rounds(24);
    // The backoffs have 2, 4 and 8 rounds. The polls of round 10 have scheduled half rows, so the third failure is in round 11.
    assert_eq!(list_rounds(&widths, FetchWidth::Whole), [2, 5, 11, 20], "widths is {widths:?}");
    assert_eq!((list_rounds(&widths, FetchWidth::Narrow), list_unanswered_rounds(&cluster, 2..25)), (vec![], vec![]));
    assert!(widths.lock().values().all(|widths| widths.len() <= 2), "widths is {widths:?}");
    cluster.assert_all_read(0);
}

/// A merged layer needs 59 of the other 62 dealers, and has no margin for them.
#[test]
#[ignore = "takes minutes"]
fn colluders_that_deal_no_selectors_leave_no_round_unanswered() {
    let (mut cluster, widths) = start_with_clients(MERGED_CLIENT_COUNT, |_| Withholder(&["poll_selectors"]));
    cluster.run_rounds(8);
    assert_eq!(list_unanswered_rounds(&cluster, 2..9), [0; 0], "widths is {widths:?}");
    assert_eq!(list_rounds(&widths, FetchWidth::Half), [0; 0], "widths is {widths:?}");
    cluster.assert_all_read(0);
}

/// The other 58 dealers are too few for a merged layer. With 12 clients, every round has selectors to merge.
#[test]
#[ignore = "takes minutes"]
fn attempt_that_lacks_dealers_for_merged_selectors_is_retried_with_half_rows_in_its_round() {
    let (mut cluster, widths) = start_with_clients(12, |_| Withholder(&["poll_selectors"]));
    cluster.crash_servers(58..COLLUDERS.start.into());
    cluster.run_rounds(8);
    assert_eq!(list_unanswered_rounds(&cluster, 3..9), [0; 0], "widths is {widths:?}");
    assert_eq!(list_rounds(&widths, FetchWidth::Half), Vec::from_iter(2..10), "widths is {widths:?}");
    let reasons = cluster.servers[0].log.lock().abort_reasons.clone();
    let failure_count = reasons.iter().filter(|reason| reason.contains("PollSelectors needs 59 servers")).count();
    assert!(failure_count >= 8, "reasons is {reasons:?}");
}

#[test]
#[ignore = "takes minutes"]
fn colluders_that_endorse_whole_rows_and_withhold_them_make_clients_ask_for_half_ones() {
    let (mut cluster, widths) = start_network(|_| Withholder(&["poll return"]));
    cluster.assert_all_read(5);
    cluster.run_rounds(15);
    let whole_rounds = BTreeSet::from_iter(list_rounds(&widths, FetchWidth::Whole));
    assert!(whole_rounds.len() <= 4 && list_rounds(&widths, FetchWidth::Narrow).is_empty(), "widths is {widths:?}");
}

#[test]
fn colluders_that_alter_whole_rows_without_a_wrong_share_delay_mail_by_at_most_two_passes() {
    let (mut cluster, _) = start_network(ShareMover);
    cluster.assert_all_read(4 + 4);
    assert!(cluster.servers.iter().all(|server| server.log.lock().wrong_reply_count == 0));
}

#[test]
#[ignore = "takes minutes"]
fn colluders_that_alter_whole_rows_without_a_wrong_share_are_detected_by_canaries() {
    let (mut cluster, widths) = start_network(ShareMover);
    cluster.simulation.run_until(120 * ROUND, || !list_rounds(&widths, FetchWidth::Half).is_empty()).unwrap();
    assert!(cluster.servers.iter().all(|server| server.log.lock().wrong_reply_count == 0));
    // One of the clients has detected the alteration, and so asks for half rows in every pass.
    widths.lock().clear();
    cluster.run_rounds(12);
    assert!(list_rounds(&widths, FetchWidth::Half).len() >= 4, "widths is {widths:?}");
    assert!(list_rounds(&widths, FetchWidth::Narrow).is_empty(), "widths is {widths:?}");
    cluster.assert_all_read(0);
}
