//! Colluders that move their shares of poll replies to another codeword, while other servers do not reply.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_field::{Fp, get_party_point};
use qpost_protocol::keys::LinkKey;
use qpost_protocol::poll::{FetchContext, FetchWidth};
use qpost_protocol::reply::PollFormat;
use qpost_protocol::{ClientId, Round, ServerId};
use qpost_server::Observer;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::disk::wait_for_client_problem;

const CLIENT_COUNT: usize = 6;
const COLLUDER_COUNT: u16 = 3;

/// The first narrow fetch that a colluder has seen.
type NarrowFetch = Arc<Mutex<Option<(Round, ClientId)>>>;

/// Moves its share to the codeword that keeps the most shares of `honest_servers`.
struct ShareMover {
    server: u16,
    honest_servers: Range<u16>,
    /// Whether the server sends no share, except to itself as a gateway.
    is_silent: bool,
    /// Whether it alters wide fetches, and narrow ones.
    altered_widths: [bool; 2],
    narrow_fetch: NarrowFetch,
}

impl Observer for ShareMover {
    fn intercept_poll_share(&self, _: &LinkKey, context: &FetchContext, _: PollFormat, share: &mut [Fp]) {
        let is_narrow = context.header.max_width == FetchWidth::Narrow;
        if is_narrow {
            self.narrow_fetch.lock().get_or_insert((context.id.round, context.id.client));
        }
        let roots = self.honest_servers.clone().take(context.scheme.get_reply_quorum(context.header.max_width) - 1);
        let error: Fp = roots.map(|root| get_party_point(self.server) - get_party_point(root)).product();
        if self.altered_widths[usize::from(is_narrow)] {
            share.iter_mut().for_each(|element| *element += error);
        }
    }

    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if self.is_silent && step == "poll return" {
            payload.clear();
        }
    }
}

/// Runs 15 servers, whose reply quorum is 10, or 8 for a narrow fetch. `altered_widths` is for the colluders and for the
/// silent servers. Asserts that nobody reads before the first narrow fetch, and that its client reads afterward.
///
/// Returns the round of that fetch, and the number of earlier replies that reported wrong shares.
fn run_collusion(honest_count: u16, altered_widths: [[bool; 2]; 2]) -> (Round, usize) {
    let options = ClusterOptions { client_count: CLIENT_COUNT, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 15, ParameterChanges::default(), options);
    let narrow_fetch = NarrowFetch::default();
    for (server, host) in (0..).zip(&cluster.servers).skip(honest_count.into()) {
        let is_silent = server >= honest_count + COLLUDER_COUNT;
        let mover = ShareMover {
            server,
            honest_servers: 0..honest_count,
            is_silent,
            altered_widths: altered_widths[usize::from(is_silent)],
            narrow_fetch: narrow_fetch.clone(),
        };
        *host.interceptor.lock() = Some(Box::new(mover));
    }
    (0..CLIENT_COUNT).for_each(|client| cluster.send_text(client, (client + 1) % CLIENT_COUNT));
    cluster.simulation.run_until(120 * ROUND, || narrow_fetch.lock().is_some()).unwrap();
    let wrong_reply_count = cluster.servers.iter().map(|server| server.log.lock().wrong_reply_count).sum();
    assert!(cluster.clients.iter().all(|(_, log)| log.lock().read_texts.is_empty()), "a wide fetch was not altered");
    let (round, client) = narrow_fetch.lock().unwrap();
    let log = cluster.clients[client.0 as usize].1.clone();
    cluster.simulation.run_until(4 * ROUND, || log.lock().read_texts == ["text 0"]).unwrap();
    (round, wrong_reply_count)
}

/// Of 14 repliers, 12 agree on the wrong codeword, and only 2 honest ones differ.
#[test]
fn colluders_that_make_a_few_honest_shares_look_wrong_cause_narrow_fetches_after_three_replies() {
    // The first altered replies are those of round 2, or of round 3 for the other half of the clients.
    assert_eq!(run_collusion(11, [[true; 2], [false; 2]]), (5, (3 + 2) * CLIENT_COUNT / 2));
}

/// All 12 repliers agree on the wrong codeword.
#[test]
fn colluders_that_leave_no_wrong_share_cause_narrow_fetches_through_canaries() {
    let (round, wrong_reply_count) = run_collusion(9, [[true, false]; 2]);
    println!("the first narrow fetch is that of round {round}");
    assert_eq!(wrong_reply_count, 0);
}

#[test]
fn client_is_told_while_more_shares_are_wrong_than_the_code_corrects_and_reads_its_mail_afterwards() {
    struct ShareCorrupter;

    impl Observer for ShareCorrupter {
        fn intercept_poll_share(&self, _: &LinkKey, _: &FetchContext, _: PollFormat, share: &mut [Fp]) {
            share.iter_mut().for_each(|element| *element *= *element);
        }
    }

    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    cluster.servers[..5].iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(ShareCorrupter)));
    cluster.send_text(0, 1);
    wait_for_client_problem(&mut cluster, 1, "too many servers send wrong replies");
    assert!(cluster.clients[1].1.lock().read_texts.is_empty(), "a reply with 5 wrong shares of 10 was decoded");
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    cluster.assert_all_read(10);
}
