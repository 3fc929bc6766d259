//! Properties of the shuffle that the result of a single round does not show.

use std::collections::BTreeSet;

use qpost_field::{Elements, Fp};
use qpost_mpc::memory::reconstruct_elements;
use qpost_mpc::{Shuffled, ShuffledLayout};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::parameters::get_degree;
use qpost_protocol::{ClientId, ServerSet};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn traffic_before_the_seal_does_not_depend_on_the_cells() {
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

/// 8 dummies and 8 kept fillers occupy two planes each of a 4 by 4 grid. Without the first stage, the fillers
/// would stay in their planes. Without the second, each block would keep exactly two.
#[tokio::test(start_paused = true)]
async fn both_stages_permute_the_cells() {
    let mut world = World::new(10, 4, 3);
    (world.parameters.column_count, world.lanes) = (8, 2);
    let messages = world.create_messages(8, 0);
    let groups = [world.share_messages(&messages)];
    let (mut kept_slots, mut block_totals) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..30 {
        let sealed = unwrap_results(world.run_shuffle(&groups).await);
        let get_keep_shares = |own: &Shuffled| {
            let (_, [keep_bits, _, _]): (ShuffledLayout, [Elements; 3]) = decode(&encode(&own.shares)).unwrap();
            keep_bits.0
        };
        let shares = sealed.iter().map(|(&id, own)| (id, get_keep_shares(own))).collect();
        let keep_bits = reconstruct_elements(&shares, 2, get_degree(world.threshold, 2)).unwrap();
        kept_slots.extend((0..keep_bits.len()).filter(|&index| keep_bits[index] == Fp::ONE));
        // Lane 0 of the first tile is output position 0 of each block of the second stage.
        block_totals.insert(keep_bits[..8].iter().step_by(2).map(|bit| bit.value()).sum::<u32>());
    }
    assert_eq!(kept_slots.len(), 16);
    assert!(block_totals.len() > 1);
}

#[tokio::test(start_paused = true)]
async fn mailbox_sharings_have_full_degree() {
    let mut world = World::new(15, 9, 2);
    let sealed = unwrap_results(world.run_shuffle(&[]).await);
    let published = unwrap_results(world.run_publish(&sealed, &ServerSet::default()).await);
    let layout = published[&get_server(0)].mailboxes.get_layout();
    assert_eq!(layout.degree, world.threshold + layout.lanes - 1);
    let shares = published.iter().map(|(&id, own)| (id, own.mailboxes.get_share(ClientId(0))[..1].to_vec())).collect();
    assert_eq!(reconstruct_elements(&shares, layout.lanes, layout.degree), Some(vec![Fp::ZERO; layout.lanes]));
    assert_eq!(reconstruct_elements(&shares, layout.lanes, layout.degree - 1), None);
}
