//! The cost of a round on the reference network.

use std::collections::BTreeMap;
use std::time::Instant;

use qpost_mpc::Step;
use qpost_mpc::cost::predict_traffic;
use qpost_protocol::parameters::{get_input_lanes, get_max_lanes, get_publish_lanes};
use qpost_protocol::{ServerId, ServerSet};

use crate::world::*;

/// All servers run on one thread, so the elapsed time bounds their CPU time, the network's included.
/// Asserts that the predicted bytes are within 10% of those of the median server.
async fn measure_round(server_count: u16, live_count: u16, client_count: usize, real_count: usize) {
    let mut world = World::new(server_count, client_count, 1);
    // The clients share their cells as if all servers were up.
    let input_lanes = get_input_lanes(server_count.into(), world.threshold);
    (world.servers, world.lanes) = (create_servers(0..live_count), get_max_lanes(live_count.into(), world.threshold));
    let max_lanes = world.lanes;
    let prediction = predict_traffic(&world.parameters, server_count.into(), live_count.into(), real_count);
    // An empty round creates the mailboxes that the measured round reshares, with the lanes that it gives them.
    world.lanes = prediction.mailbox_format.lanes / 2 + 1;
    world.run_round(0, 0).await;
    world.lanes = max_lanes;
    let initial_bytes = world.network.get_sent_bytes();
    let messages = world.create_messages(client_count, real_count);
    let group = world.share_cells(&world.build_cells(&messages), &world.servers.clone(), input_lanes);

    let start = Instant::now();
    let sealed = unwrap_results(world.run_shuffle(&[group]).await);
    let shuffle_time = start.elapsed() / live_count.into();
    world.lanes = get_publish_lanes(live_count.into(), world.threshold, sealed[&get_server(0)].lanes);
    let published = unwrap_results(world.run_publish(&sealed, &ServerSet::default()).await);
    let publish_time = start.elapsed() / live_count.into() - shuffle_time;
    world.commit_round(published, &messages);

    let (mut step_maximums, mut totals) = (BTreeMap::<Step, u64>::new(), BTreeMap::<ServerId, u64>::new());
    for (key @ (server, step), bytes) in world.network.get_sent_bytes() {
        let bytes = bytes - initial_bytes.get(&key).unwrap_or(&0);
        step_maximums.entry(step).and_modify(|maximum| *maximum = bytes.max(*maximum)).or_insert(bytes);
        *totals.entry(server).or_default() += bytes;
    }
    let mut totals = Vec::from_iter(totals.into_values());
    totals.sort();
    let (median, maximum) = (totals[totals.len() / 2] as usize, totals[totals.len() - 1]);
    let mut traffic = prediction;
    traffic.share_bytes.retain(|step, _| ![Step::PollDigits, Step::PollReplies].contains(step));
    let predicted = traffic.share_bytes.values().sum::<usize>() + traffic.header_bytes;
    println!(
        "{live_count} of {server_count} servers, {client_count} cells, {real_count} real\n\
         CPU per server: shuffle {shuffle_time:?}, publish {publish_time:?}\n\
         bytes sent per server: median {median}, maximum {maximum}, predicted {predicted}\n{step_maximums:#?}",
    );
    assert!(predicted.abs_diff(median) < median / 10, "{traffic:#?}");
}

#[tokio::test(start_paused = true)]
async fn prediction_matches_a_small_network() {
    for (live_count, real_count) in [(30, 3), (30, 60), (27, 3)] {
        measure_round(30, live_count, 60, real_count).await;
    }
}

#[test]
fn cost_has_no_step_after_the_loss_of_a_few_servers_or_with_a_few_more_clients() {
    let predict_bytes = |live_count, client_count| {
        let parameters = World::new(500, client_count, 1).parameters;
        predict_traffic(&parameters, 500, live_count, 250).share_bytes.values().sum::<usize>()
    };
    let reference_bytes = predict_bytes(500, 5000);
    for (live_count, client_count) in [(490, 5000), (470, 5000), (500, 5400)] {
        let bytes = predict_bytes(live_count, client_count);
        assert!(bytes < reference_bytes * 11 / 10, "{live_count} servers and {client_count} clients: {bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_the_reference_network_at_typical_load() {
    measure_round(500, 500, 5000, 250).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_the_reference_network_at_saturated_load() {
    measure_round(500, 500, 5000, 5000).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_the_reference_network_in_an_outage() {
    measure_round(500, 400, 5000, 250).await;
}
