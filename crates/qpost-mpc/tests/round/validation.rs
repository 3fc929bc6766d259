//! Invalid submissions, and dealers that lie about valid ones.

use qpost_field::Fp;
use qpost_protocol::parameters::CellLayout;

use crate::world::*;

/// Asserts that exactly the submissions `expected` are rejected, and that all others are delivered.
async fn assert_rejections(world: &mut World, groups: &[SharedGroup], mut messages: Vec<Message>, expected: &[usize]) {
    let shuffled = unwrap_results(world.run_shuffle(groups).await);
    assert!(shuffled.values().all(|(_, rejections)| rejections.invalid == expected));
    let cell_ids =
        groups.iter().flat_map(|group| (0..group.shares.values().next().map_or(0, Vec::len)).map(create_cell_id));
    for (index, cell_id) in cell_ids.enumerate().filter(|(index, _)| !expected.contains(index)) {
        assert!(shuffled.values().all(|(_, rejections)| rejections.cell_ids[index] == cell_id), "index is {index}");
    }
    expected.iter().rev().for_each(|&index| _ = messages.remove(index));
    world.commit_round(&shuffled, &messages);
}

fn randomize_sharing(world: &mut World, group: &mut SharedGroup, submission: usize, row: usize) {
    group.shares.values_mut().for_each(|shares| shares[submission][row] = Fp::random(&mut world.rng));
}

fn corrupt_shares(group: &mut SharedGroup, server_index: u16, submissions: impl IntoIterator<Item = usize>) {
    let shares = group.shares.get_mut(&get_server(server_index)).expect("the server is a dealer");
    submissions.into_iter().for_each(|index| *shares[index].last_mut().expect("a cell has rows") += Fp::ONE);
}

#[tokio::test(start_paused = true)]
async fn rejects_each_kind_of_invalid_cell() {
    let mut world = World::new(20, 4, 1);
    let messages = world.create_messages(90, 50);
    let mut cells = world.build_cells(&messages);
    // The flag, then u and v of two elements each.
    let invalid_controls = [
        [2, 1, 1, 1, 1],
        [1, 0, 0, 0, 0],
        [0, 1, 0, 1, 0],
        [1, 1, 1, 0, 1],
        [1, 0, 1, 0, 0],
        [1, 2, Fp::MODULUS - 1, 1, 0],
        [0, 0, 0, 1, Fp::MODULUS - 1],
    ];
    for (index, controls) in invalid_controls.into_iter().enumerate() {
        cells[10 * index][CellLayout::FLAG_INDEX..].copy_from_slice(&controls.map(Fp::new));
    }
    let mut group = world.share_with_all(&cells);
    randomize_sharing(&mut world, &mut group, 5, 0);
    randomize_sharing(&mut world, &mut group, 89, 100);
    assert_rejections(&mut world, &[group], messages, &[0, 5, 10, 20, 30, 40, 50, 60, 89]).await;
}

#[tokio::test(start_paused = true)]
async fn corrects_lying_dealers_instead_of_rejecting_clients() {
    let mut world = World::new(20, 9, 2);
    let messages = world.create_messages(40, 30);
    let cells = world.build_cells(&messages);
    let mut groups = [world.share_with_all(&cells[..30]), world.share_with_all(&cells[30..])];
    corrupt_shares(&mut groups[0], 0, 0..30);
    corrupt_shares(&mut groups[0], 7, [3]);
    corrupt_shares(&mut groups[0], 19, [3, 29]);
    corrupt_shares(&mut groups[1], 2, [9]);
    randomize_sharing(&mut world, &mut groups[1], 1, 0);
    assert_rejections(&mut world, &groups, messages, &[31]).await;
}

#[tokio::test(start_paused = true)]
async fn rejects_the_cell_when_the_dealers_have_no_surplus() {
    let mut world = World::new(20, 9, 3);
    let messages = world.create_messages(10, 10);
    let mut group = world.share_cells(&world.build_cells(&messages), &create_servers(0..14), 6);
    corrupt_shares(&mut group, 4, [6]);
    assert_rejections(&mut world, &[group], messages, &[6]).await;
}

#[tokio::test(start_paused = true)]
async fn cells_that_dealers_may_have_altered_stay_pending() {
    let mut world = World::new(20, 9, 4);
    let messages = world.create_messages(30, 30);
    let mut group = world.share_cells(&world.build_cells(&messages), &create_servers(0..14), 6);
    corrupt_shares(&mut group, 4, 0..4);
    for result in world.run_shuffle(&[group]).await.into_values() {
        assert_eq!(result.unwrap().1.unproven, [0, 1, 2, 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn any_number_of_certainly_invalid_cells_harms_only_their_clients() {
    let mut world = World::new(20, 4, 5);
    let messages = world.create_messages(30, 30);
    let mut cells = world.build_cells(&messages);
    cells[..12].iter_mut().for_each(|cell| cell[CellLayout::FLAG_INDEX] = Fp::new(2));
    let mut group = world.share_with_all(&cells);
    (12..24).for_each(|submission| randomize_sharing(&mut world, &mut group, submission, 0));
    // These clients give one server a wrong share, which must not get it accused.
    corrupt_shares(&mut group, 7, 24..27);
    assert_rejections(&mut world, &[group], messages, &Vec::from_iter(0..24)).await;
    assert_eq!(world.network.take_evidence(), []);
}

#[tokio::test(start_paused = true)]
async fn clients_with_wrong_or_missing_shares_do_not_keep_lying_dealers_from_being_corrected() {
    for server_count in [10, 20] {
        let (mut world, threshold) = (World::new(server_count, 4, 6), server_count / 5);
        let messages = world.create_messages(48, 40);
        let mut group = world.share_messages(&messages);
        for submission in 0..48 {
            // A third of the clients are honest, and the first `threshold` servers lie about their cells.
            let first_server = threshold + submission as u16 % (server_count - 2 * threshold);
            let victims = first_server..first_server + threshold;
            match submission % 6 {
                0 => randomize_sharing(&mut world, &mut group, submission, 0),
                1 => corrupt_shares(&mut group, first_server, [submission]),
                2 => victims.for_each(|server| corrupt_shares(&mut group, server, [submission])),
                3 => victims.for_each(|server| group.shares.get_mut(&get_server(server)).unwrap()[submission].clear()),
                _ => (0..threshold).for_each(|server| corrupt_shares(&mut group, server, [submission])),
            }
        }
        assert_rejections(&mut world, &[group], messages, &Vec::from_iter((0..48).step_by(6))).await;
        assert_eq!(world.network.take_evidence(), []);
    }
}

/// Returns 60 messages and their group, of which each of four servers lacks another submission.
fn create_incomplete_group(world: &mut World) -> (Vec<Message>, SharedGroup) {
    let messages = world.create_messages(60, 40);
    let mut group = world.share_messages(&messages);
    for (server, submission) in (0..4).zip([3, 17, 18, 59]) {
        group.shares.get_mut(&get_server(server)).expect("the server is a holder")[submission].clear();
        group.incomplete.insert(submission);
    }
    (messages, group)
}

#[tokio::test(start_paused = true)]
async fn correction_of_the_incomplete_submissions_alone_sends_under_a_quarter_of_the_shares() {
    let mut byte_counts = Vec::new();
    for is_partial in [true, false] {
        let mut world = World::new(20, 4, 8);
        let (messages, mut group) = create_incomplete_group(&mut world);
        group.incomplete.retain(|_| is_partial);
        let counter = std::sync::Arc::new(std::sync::atomic::AtomicUsize::new(0));
        byte_counts.push(counter.clone());
        world.network.set_interceptor(move |envelope| {
            if envelope.step == qpost_mpc::Step::InputShares {
                counter.fetch_add(envelope.payload.len(), std::sync::atomic::Ordering::Relaxed);
            }
            qpost_mpc::memory::Action::Deliver
        });
        assert_rejections(&mut world, &[group], messages, &[]).await;
    }
    let [partial, complete] = [0, 1].map(|index| byte_counts[index].load(std::sync::atomic::Ordering::Relaxed));
    assert!(0 < partial && 4 * partial < complete, "{partial} and {complete} bytes");
}

#[tokio::test(start_paused = true)]
async fn wrong_shares_inside_and_outside_the_incomplete_submissions_are_corrected() {
    let mut world = World::new(20, 4, 9);
    let (messages, mut group) = create_incomplete_group(&mut world);
    group.incomplete.insert(30);
    corrupt_shares(&mut group, 9, [2, 17, 40]);
    [5, 30, 31].into_iter().for_each(|submission| randomize_sharing(&mut world, &mut group, submission, 0));
    assert_rejections(&mut world, &[group], messages, &[5, 30, 31]).await;
    assert_eq!(world.network.take_evidence(), []);
}

#[tokio::test(start_paused = true)]
async fn rounds_with_slices_and_half_of_the_product_lanes_correct_and_deliver_their_cells() {
    let mut world = World::new(40, 9, 10);
    let weights = qpost_mpc::layer::SliceWeights::from_iter(world.servers.iter().zip((0..=255).step_by(6)));
    world.network.set_configuration(move |config| config.slice_weights = Some(weights.clone()));
    world.lanes.product /= 2;
    world.run_round(30, 20).await;
    let (messages, mut group) = create_incomplete_group(&mut world);
    randomize_sharing(&mut world, &mut group, 5, 20);
    corrupt_shares(&mut group, 39, [7]);
    assert_rejections(&mut world, &[group], messages, &[5]).await;
}

#[tokio::test(start_paused = true)]
async fn constraints_apply_to_corrected_cells() {
    let mut world = World::new(20, 4, 7);
    let messages = world.create_messages(10, 10);
    let mut cells = world.build_cells(&messages);
    cells[3][CellLayout::FLAG_INDEX] = Fp::new(2);
    let mut group = world.share_with_all(&cells);
    corrupt_shares(&mut group, 5, [3, 4]);
    assert_rejections(&mut world, &[group], messages, &[3]).await;
}

#[tokio::test(start_paused = true)]
async fn only_servers_that_are_no_dealers_receive_cell_ids_and_they_correct_wrong_symbols() {
    let (mut world, dealers) = (World::new(20, 40, 1), create_servers(0..18));
    let messages = world.create_messages(30, 5);
    let (group, informed_servers) = (world.share_cells(&world.build_cells(&messages), &dealers, 4), dealers.clone());
    world.network.set_interceptor(move |envelope| {
        assert!(envelope.step != qpost_mpc::Step::CellIds || !informed_servers.contains(envelope.receiver));
        if envelope.step == qpost_mpc::Step::CellIds && create_servers(1..5).contains(envelope.sender) {
            corrupt_payload(envelope);
        }
        qpost_mpc::memory::Action::Deliver
    });
    let shuffled = unwrap_results(world.run_shuffle(&[group]).await);
    assert!(shuffled.values().all(|(_, own)| own.cell_ids.iter().copied().eq((0..30).map(create_cell_id))));
    assert_eq!(world.take_accused(&create_servers(1..5)), create_servers(1..5));
}
