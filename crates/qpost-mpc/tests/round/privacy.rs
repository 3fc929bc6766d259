//! Properties of the shuffle that the result of a single round does not show.

use qpost_field::Fp;
use qpost_mpc::memory::reconstruct_elements;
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
