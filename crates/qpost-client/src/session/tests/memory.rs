//! The heap of a running client.

use qpost_simulation::TrackingAllocator;

use super::*;

/// Returns the heap bytes that client 0 frees when it ends, after a conversation of `round_count` rounds.
fn measure_client_heap(round_count: usize) -> isize {
    let mut network = Network::new(2);
    for _ in 0..round_count / 4 {
        network.queue_message(0, 1, "question");
        network.queue_message(1, 0, "answer");
        network.run_rounds(4.0);
    }
    assert!(network.get_status(0).inbox_count as usize + 1 >= round_count / 4);
    let host = network.clients[0].host;
    // The crash would also free the simulated disk's page cache.
    network.simulation.get_disk(host).lose_unsynced_writes();
    let live_bytes = TrackingAllocator.get_live_bytes();
    network.simulation.crash_host(host);
    network.clients[0].client.lock().take();
    live_bytes - TrackingAllocator.get_live_bytes()
}

/// The page cache and the 256 remembered versions are full after the shorter run. The database's own state grows with its
/// file, by about 10 KB here.
#[test]
fn heap_of_a_client_with_mail_grows_by_under_75_bytes_per_round() {
    let [early_bytes, late_bytes] = [280, 560].map(measure_client_heap);
    println!("early_bytes is {early_bytes}, late_bytes is {late_bytes}");
    assert!(early_bytes > 100_000 && late_bytes < early_bytes + 20_000);
}
