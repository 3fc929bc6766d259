//! The cost of a round on the reference network.

use std::collections::BTreeMap;
use std::time::Instant;

use qpost_mpc::cost::Traffic;
use qpost_mpc::{Lanes, Step, add_slot_margin};
use qpost_protocol::ServerId;
use qpost_protocol::parameters::get_input_lanes;

use crate::world::*;

fn predict_traffic(world: &World, server_count: usize, live_count: usize, cell_count: usize) -> Traffic {
    let (mut traffic, client_count) =
        (Traffic::new(server_count, live_count, world.threshold), world.parameters.client_capacity);
    traffic.add_preparation(cell_count, 1);
    traffic.add_round(cell_count, client_count, get_input_lanes(server_count, world.threshold), world.code);
    traffic
}

/// All servers run on one thread, so the elapsed time bounds their CPU time, the network's included.
/// Asserts that the predicted bytes are within 10% of the mean.
async fn measure_round(server_count: u16, live_count: u16, client_count: usize, cell_count: usize) {
    let mut world = World::new(server_count, client_count, 1);
    // The clients share their cells as if all servers were up.
    let input_lanes = get_input_lanes(server_count.into(), world.threshold);
    world.servers = create_servers(0..live_count);
    // An empty round creates the mailboxes that the measured round reshares.
    world.run_round(0, 0).await;
    let initial_bytes = world.network.get_sent_bytes();
    let messages = world.create_messages(cell_count, cell_count / 20);
    let group = world.share_cells(&world.build_cells(&messages), &world.servers.clone(), input_lanes);

    let start = Instant::now();
    let shuffled = unwrap_results(world.run_shuffle(&[group]).await);
    let duration = start.elapsed() / live_count.into();
    world.commit_round(&shuffled, &messages);

    let (mut step_means, mut totals) = (BTreeMap::<Step, u64>::new(), BTreeMap::<ServerId, u64>::new());
    for (key @ (server, step), bytes) in world.network.get_sent_bytes() {
        let bytes = bytes - initial_bytes.get(&key).unwrap_or(&0);
        *step_means.entry(step).or_default() += bytes / u64::from(live_count);
        *totals.entry(server).or_default() += bytes;
    }
    let (mean, maximum) = (step_means.values().sum::<u64>() as usize, totals.into_values().max().unwrap_or(0));
    let mut traffic = predict_traffic(&world, server_count.into(), live_count.into(), cell_count);
    traffic.share_bytes.remove(&Step::Rows);
    let predicted = traffic.share_bytes.values().sum::<usize>() + traffic.get_overhead_bytes();
    println!(
        "{live_count} of {server_count} servers, {cell_count} cells, CPU per server {duration:?}\n\
         bytes sent per server: mean {mean}, maximum {maximum}, predicted {predicted}\n{step_means:#?}",
    );
    assert!(predicted.abs_diff(mean) < mean / 10, "{traffic:#?}");
}

#[tokio::test(start_paused = true)]
async fn prediction_matches_a_small_network() {
    for live_count in [30, 27, 24] {
        measure_round(30, live_count, 60, 60).await;
    }
}

#[test]
fn cost_has_no_step_after_the_loss_of_servers_or_with_a_few_more_clients() {
    let predict_bytes = |live_count, client_count| {
        predict_traffic(&World::new(500, client_count, 1), 500, live_count, client_count)
            .share_bytes
            .values()
            .sum::<usize>()
    };
    let reference_bytes = predict_bytes(500, 5000);
    for (live_count, client_count) in [(490, 5000), (470, 5000), (400, 5000), (500, 5400)] {
        let bytes = predict_bytes(live_count, client_count);
        assert!(bytes < reference_bytes * 11 / 10, "{live_count} servers and {client_count} clients: {bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_the_reference_network() {
    measure_round(500, 500, 5000, 5000).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_the_reference_network_in_an_outage() {
    measure_round(500, 400, 5000, 5000).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_the_reference_network_with_a_fifth_online() {
    measure_round(500, 500, 5000, add_slot_margin(1000)).await;
}

/// The cells fill as many tiles as 50,000 do at 1,000 servers.
#[tokio::test(start_paused = true)]
#[ignore = "only measures"]
async fn measures_a_grid_of_several_tiles() {
    measure_round(200, 200, 2000, 2000).await;
}

/// Prints the mean bytes of a round that computes its own permutations, with each part of the wide lanes alone.
#[tokio::test(start_paused = true)]
#[ignore = "only measures"]
async fn measures_wide_lanes() {
    let (narrow, wide) = (Lanes::choose(200, 200, 40), Lanes::choose_healthy(200, 40));
    let (wide_mailboxes, wide_products) =
        (Lanes { mailbox: wide.mailbox, ..narrow }, Lanes { mailbox: narrow.mailbox, ..wide });
    for (lanes, keeps_mailboxes) in
        [(narrow, false), (narrow, true), (wide_mailboxes, false), (wide_products, false), (wide, false), (wide, true)]
    {
        let mut world = World::new(200, 2000, 1);
        (world.lanes, world.keeps_mailboxes) = (lanes, keeps_mailboxes);
        world.run_round(0, 0).await;
        let initial_bytes: u64 = world.network.get_sent_bytes().into_values().sum();
        world.run_round(2000, 100).await;
        let byte_count = world.network.get_sent_bytes().into_values().sum::<u64>() - initial_bytes;
        println!("{lanes:?}, keeps_mailboxes {keeps_mailboxes}: {} bytes per server", byte_count / 200);
    }
}
