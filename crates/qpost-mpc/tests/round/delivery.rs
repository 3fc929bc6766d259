//! Rounds without faults.

use qpost_mpc::{MpcError, ShuffledShares};
use qpost_protocol::ServerSet;
use qpost_protocol::codec::{decode, encode};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn delivers_at_each_network_size() {
    for (server_count, client_count) in [(10, 30), (15, 40), (20, 100), (60, 300)] {
        let mut world = World::new(server_count, client_count, 1);
        world.run_round(client_count, client_count / 20).await;
        world.run_round(client_count, client_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pads_each_count_to_the_next_whole_row() {
    let mut world = World::new(15, 9, 2);
    world.run_round(0, 0).await;
    for real_count in [0, 1, 15, 16, 17, 32] {
        world.run_round(33, real_count).await;
    }
    for column_count in [4, 8, 32, 128] {
        world.parameters.column_count = column_count;
        world.run_round(9, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn merges_groups_with_different_dealers_and_lanes() {
    let mut world = World::new(20, 25, 3);
    let messages = world.create_messages(25, 20);
    let cells = world.build_cells(&messages);
    let groups = [
        world.share_cells(&cells[..7], &create_servers(8..24), 2),
        world.share_cells(&[], &create_servers(0..1), 1),
        world.share_cells(&cells[7..], &create_servers(0..18), 6),
    ];
    let sealed = unwrap_results(world.run_shuffle(&groups).await);
    world.finish_round(&sealed, &messages).await;
}

#[tokio::test(start_paused = true)]
async fn follows_changes_of_membership_lanes_threshold_and_capacity() {
    let mut world = World::new(20, 30, 4);
    for (round, (lanes, threshold, capacity)) in (1..).zip([(1, 4, 30), (3, 4, 55), (2, 5, 55), (4, 4, 70)]) {
        let messages = world.create_messages(20, 12);
        let group = world.share_messages(&messages);
        let sealed = unwrap_results(world.run_shuffle(&[group]).await);
        world.servers = create_servers(5 * round..5 * round + 20);
        (world.lanes, world.threshold, world.parameters.client_capacity) = (lanes, threshold, capacity);
        world.finish_round(&sealed, &messages).await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_a_publication_with_the_same_rows() {
    let mut world = World::new(20, 30, 5);
    world.run_round(10, 10).await;
    let messages = world.create_messages(30, 20);
    let group = world.share_messages(&messages);
    let mut sealed = unwrap_results(world.run_shuffle(&[group]).await);
    let first = unwrap_results(world.run_publish(&sealed, &ServerSet::default()).await);

    for own in sealed.values_mut() {
        own.shares = decode::<ShuffledShares>(&encode(&own.shares)).unwrap();
    }
    (world.servers, world.lanes) = (create_servers(3..21), 1);
    let second = unwrap_results(world.run_publish(&sealed, &create_servers([3, 10])).await);
    assert!(world.decode_rows(&first) == world.decode_rows(&second));
    world.commit_round(second, &messages);
}

#[tokio::test(start_paused = true)]
async fn a_seed_fixes_the_transcript() {
    let mut transcripts = Vec::new();
    for seed in [6, 6, 7] {
        let results = World::new(10, 4, seed).run_shuffle(&[]).await;
        transcripts.push(unwrap_results(results)[&get_server(0)].transcript);
    }
    assert_eq!(transcripts[0], transcripts[1]);
    assert_ne!(transcripts[0], transcripts[2]);
}

#[tokio::test(start_paused = true)]
async fn a_server_with_invalid_arguments_leaves_alone() {
    let mut world = World::new(15, 4, 8);
    let messages = world.create_messages(4, 4);
    let mut group = world.share_messages(&messages);
    group.shares.get_mut(&get_server(9)).unwrap()[2].pop();
    let mut results = world.run_shuffle(&[group]).await;
    assert!(matches!(results.remove(&get_server(9)), Some(Err(MpcError::InvalidArgument(_)))));
    world.finish_round(&unwrap_results(results), &messages).await;
}
