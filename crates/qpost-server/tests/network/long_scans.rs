//! Slow and abandoned scans of long windows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use qpost_protocol::poll::is_poll_scheduled;
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_server::Observer;

use crate::bad_clients::start_cluster;
use crate::cluster::{Cluster, ROUND};
use crate::crafted_client::Malformation;

const SHORT_CLIENT: ClientId = ClientId(0);
/// Its window includes the rows that are appended during a scan, and its selectors give each row a nonzero weight.
const LONG_CLIENT: ClientId = ClientId(1);
const SLOW_ROUNDS: Range<Round> = 5..10;

struct SlowScanner(Duration);

impl Observer for SlowScanner {
    fn get_scan_delay(&self, tier: u32) -> Option<Duration> {
        (tier > 0).then_some(self.0)
    }
}

/// Delays the long scans of `slow_count` servers by `scan_delay` in [`SLOW_ROUNDS`]. Asserts that every short fetch is
/// answered within a round, that no share is wrong, and that long fetches recover. Returns the answered long fetches.
fn count_long_replies(slow_count: usize, scan_delay: Duration) -> usize {
    let (mut cluster, malformation) = start_cluster(10, 1, 1);
    *malformation.lock() = Malformation::RandomSelectors;
    cluster.run_rounds(3);
    for server in &cluster.servers[..slow_count] {
        *server.interceptor.lock() = Some(Box::new(SlowScanner(scan_delay)));
    }
    cluster.run_rounds(6);
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    cluster.run_rounds(3);

    let mut delays = BTreeMap::new();
    for server in &cluster.servers {
        let log = server.log.lock();
        assert_eq!((log.wrong_reply_count, &log.abort_reasons), (0, &Vec::new()));
        delays.extend(log.poll_delays.clone());
    }
    // A fetch is sent at 0.72 of a round, so this reply arrives in the first half of the next.
    for round in
        (SLOW_ROUNDS.start..14).filter(|&round| is_poll_scheduled(SubmissionId { round, client: SHORT_CLIENT }))
    {
        let delay = delays.get(&(round, SHORT_CLIENT));
        assert!(delay.is_some_and(|&delay| delay < ROUND * 3 / 4), "round {round}: delay is {delay:?}");
    }
    assert!(delays[&(12, LONG_CLIENT)] < ROUND, "delays is {delays:?}");
    SLOW_ROUNDS.filter(|&round| delays.contains_key(&(round, LONG_CLIENT))).count()
}

#[test]
fn slow_long_scans_delay_no_short_reply_and_produce_no_wrong_share() {
    assert_eq!(count_long_replies(10, ROUND), 5);
    // These shares are computed after the next commit, and are decoded together with shares from before it.
    assert_eq!(count_long_replies(5, ROUND), 5);
}

#[test]
fn abandoned_long_scans_delay_no_short_reply_and_produce_no_share() {
    assert_eq!(count_long_replies(10, 2 * ROUND), 0);
    assert_eq!(count_long_replies(10, 100 * ROUND), 0);
    assert_eq!(count_long_replies(2, 100 * ROUND), 5);
}

#[test]
fn status_counts_rounds_whose_replies_are_too_late_but_not_rounds_without_clients() {
    struct ShortScanDelayer;

    impl Observer for ShortScanDelayer {
        fn get_scan_delay(&self, _: u32) -> Option<Duration> {
            Some(2 * ROUND)
        }
    }

    let mut cluster = Cluster::start_network(1, 10, Default::default());
    let list_idle_counts =
        |cluster: &Cluster| Vec::from_iter((0..10).map(|server| cluster.get_status(server).idle_poll_round_count));
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(ShortScanDelayer)));
    cluster.run_rounds(8);
    assert!(list_idle_counts(&cluster).iter().all(|&count| count > 5), "{:?}", list_idle_counts(&cluster));
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    for is_online in [true, false] {
        (0..2).filter(|_| !is_online).for_each(|client| cluster.stop_client(client));
        cluster.run_rounds(6);
        assert_eq!(list_idle_counts(&cluster), [1; 10], "is_online is {is_online}");
    }
}
