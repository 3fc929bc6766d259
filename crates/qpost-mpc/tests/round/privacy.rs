//! Properties of the shuffle that the result of a single round does not show.

use std::collections::BTreeSet;

use qpost_field::Fp;
use qpost_mpc::memory::reconstruct_elements;
use qpost_protocol::ClientId;

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn traffic_does_not_depend_on_the_cells() {
    let mut traffic = Vec::new();
    for real_count in [0, 20] {
        let mut world = World::new(15, 9, 1);
        let messages = world.create_messages(20, real_count);
        let group = world.share_messages(&messages);
        unwrap_results(world.run_shuffle(&[group]).await);
        traffic.push(world.network.get_sent_bytes());
    }
    assert_eq!(traffic[0], traffic[1]);
}

/// Two cells fill the first plane of a grid with 2 blocks of 12. Without the first stage, they would always be in
/// column 0. Without the second, they would never share a row.
#[tokio::test(start_paused = true)]
async fn both_stages_permute_the_cells() {
    let mut indices = BTreeSet::new();
    for seed in 0..150 {
        let preparations = unwrap_results(World::new(10, 24, seed).run_preparation(24).await);
        let mut world = World::new(10, 24, 1);
        let messages = world.create_messages(2, 0);
        let groups = [world.share_messages(&messages)];
        let shuffled = unwrap_results(world.run_prepared_shuffle(&groups, &preparations).await);
        let [first, second] = world.commit_round(&shuffled, &messages)[..] else { unreachable!() };
        indices.insert((first % 12, first / 12 == second / 12));
    }
    assert_eq!(indices.len(), 24);
}

#[tokio::test(start_paused = true)]
async fn mailbox_sharings_have_full_degree() {
    let mut world = World::new(15, 9, 2);
    world.run_round(0, 0).await;
    let layout = world.mailboxes[&get_server(0)].get_layout();
    assert_eq!(layout.degree, world.threshold + layout.lanes - 1);
    let shares = world.mailboxes.iter().map(|(&id, own)| (id, own.get_share(ClientId(0))[..1].to_vec())).collect();
    assert_eq!(reconstruct_elements(&shares, layout.lanes, layout.degree), Some(vec![Fp::ZERO; layout.lanes]));
    assert_eq!(reconstruct_elements(&shares, layout.lanes, layout.degree - 1), None);
}

/// Shares of two rounds fit one polynomial if the later round adds no randomness. An empty round adds nothing else.
#[tokio::test(start_paused = true)]
async fn empty_round_refreshes_every_share_of_kept_mailboxes() {
    let mut world = World::new(15, 9, 2);
    world.run_round(5, 5).await;
    let (previous, layout) = (world.mailboxes.clone(), world.mailboxes[&get_server(0)].get_layout());
    world.keeps_mailboxes = true;
    world.run_round(0, 0).await;
    for (client, row) in
        (0..9).map(ClientId).flat_map(|client| (0..layout.get_row_count()).map(move |row| (client, row)))
    {
        let get_difference =
            |id| vec![world.mailboxes[&id].get_share(client)[row] - previous[&id].get_share(client)[row]];
        let differences = world.servers.iter().map(|id| (id, get_difference(id))).collect();
        assert_eq!(reconstruct_elements(&differences, layout.lanes, layout.degree), Some(vec![Fp::ZERO; layout.lanes]));
        assert_eq!(reconstruct_elements(&differences, layout.lanes, layout.degree - 1), None);
    }
}
