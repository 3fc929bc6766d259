//! Mailboxes of several partitions.

use qpost_field::{Fp, add_assign, add_scaled};
use qpost_mpc::memory::reconstruct_elements;
use qpost_protocol::ClientId;
use qpost_protocol::mailbox::{MAILBOX_ELEMENTS, SumSet};

use crate::world::*;

/// Returns the sums of the last segment of a reply to `client` in `round`.
fn open_partition(world: &World, client: ClientId, round: usize) -> Vec<Fp> {
    let layout = world.mailboxes.values().next().expect("the mailboxes have holders").get_layout();
    let sum_set = layout.sum_set.choose_reply_set(true, round as u64);
    assert_eq!(layout.sum_set, SumSet::from_partition_count(world.partition_count));
    let shares = world.mailboxes.iter().map(|(&id, own)| (id, own.compute_reply_share(client, sum_set))).collect();
    let elements = reconstruct_elements(&shares, layout.lanes, layout.degree).expect("the shares are consistent");
    let segment_length = elements.len() / sum_set.count_segments();
    elements[elements.len() - segment_length..][..MAILBOX_ELEMENTS].to_vec()
}

#[tokio::test(start_paused = true)]
async fn partitions_keep_the_cells_of_their_commits_through_reshares_and_changes_of_their_number() {
    for (first_count, is_robust) in [(1, false), (4, true)] {
        let (mut world, client, zeros) = (World::new(20, 30, 4), ClientId(29), vec![Fp::ZERO; MAILBOX_ELEMENTS]);
        world.network.set_configuration(move |config| config.is_robust = is_robust);
        let mut expected = Vec::<Vec<Fp>>::new();
        let rounds = [(first_count, false), (4, true), (4, true), (4, false), (4, false), (4, true), (1, true)];
        for (round, (partition_count, keeps_mailboxes)) in rounds.into_iter().enumerate() {
            (world.partition_count, world.keeps_mailboxes) = (partition_count, keeps_mailboxes);
            if round == 4 {
                (world.servers, world.parameters.client_capacity) = (create_servers(3..23), 55);
                world.lanes.mailbox += 1;
            }
            let count = usize::from(partition_count);
            for (index, sums) in std::mem::replace(&mut expected, vec![zeros.clone(); count]).iter().enumerate() {
                add_assign(&mut expected[index % count], sums);
            }
            let target = &mut expected[world.line_count as usize % count];
            add_scaled(target, -Fp::ONE, world.delivered.get(&client).unwrap_or(&zeros));
            world.run_round(10, 10).await;
            add_assign(target, &world.delivered[&client]);
            for (index, sums) in expected.iter().enumerate() {
                assert!(open_partition(&world, client, index) == *sums, "round is {round}, and index is {index}");
            }
            assert!(round != 5 || !expected.contains(&zeros), "a partition has no cell");
        }
    }
}
