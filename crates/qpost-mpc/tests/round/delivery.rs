//! Rounds without faults.

use std::collections::BTreeMap;

use qpost_field::{Elements, Fp};
use qpost_mpc::memory::share_tensor;
use qpost_mpc::{
    BodyLayout, Lanes, Layout, MailboxLayout, MailboxShares, MpcError, RowEncoder, RowPart, complete_sealed_round,
    decode_rows,
};
use qpost_protocol::code::Code;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::mailbox::SumSet;
use qpost_protocol::table::TAG_INDEX;
use qpost_protocol::{ClientId, ServerId, legacy};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn delivers_at_each_network_size() {
    for (server_count, client_count) in [(10, 30), (15, 40), (20, 100), (60, 300)] {
        let mut world = World::new(server_count, client_count, 1);
        world.run_round(client_count, client_count / 20).await;
        world.run_round(client_count, client_count).await;
    }
}

/// Blocks of 12 cells get 5, 2 and 3 stripes. The first does not divide the elements of a body.
#[tokio::test(start_paused = true)]
async fn delivers_cells_that_are_striped_over_the_lanes() {
    let mut world = World::new(30, 30, 9);
    world.threshold = 3;
    for lanes in [5, 8, 9] {
        world.lanes = Lanes { product: lanes, check: 3, body: 4, mailbox: lanes };
        world.run_round(30, 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn publishes_each_count_in_each_code() {
    let mut world = World::new(15, 9, 2);
    for (count, code) in [0, 1, 11, 12, 13, 25, 3, 7, 24].into_iter().zip(Code::iter_codes()) {
        world.code = code;
        world.run_round(count, count / 2).await;
    }
}

/// Returns the layout of a round of 20 servers, and each server's encoder.
async fn create_row_encoders(world: &mut World) -> (BodyLayout, BTreeMap<ServerId, RowEncoder>) {
    let messages = world.create_messages(30, 9);
    let group = world.share_messages(&messages);
    let shuffled = unwrap_results(world.run_shuffle(&[group]).await);
    let layout = shuffled[&get_server(0)].0.body_layout;
    let create_encoder = |(id, (own, _)): (_, Shuffled)| {
        (
            id,
            RowEncoder::new(layout, own.shares.expect("all are holders").bodies, world.code)
                .expect("the bodies have the layout"),
        )
    };
    (layout, shuffled.into_iter().map(create_encoder).collect())
}

fn corrupt_part(part: &mut RowPart, index: usize) {
    match part {
        RowPart::Shares(shares) => shares.0[100 * index] += Fp::ONE,
        RowPart::Checksum { sums, .. } => sums[index] += Fp::ONE,
    }
}

#[tokio::test(start_paused = true)]
async fn checksums_complete_a_quorum_only_if_they_match_the_shares() {
    let mut world = World::new(20, 9, 2);
    let ((layout, encoders), target @ (_, receiver)) =
        (create_row_encoders(&mut world).await, (world.code, get_server(7)));
    let all_shares = encoders.iter().map(|(&id, encoder)| (id, encoder.encode_shares(receiver))).collect();
    let expected = decode_rows(layout, target, &all_shares, 4, &mut world.rng).unwrap();
    let mut received = BTreeMap::from_iter(all_shares.into_iter().take(layout.degree + 1));
    received
        .extend(encoders.iter().rev().take(4).map(|(&id, own)| (id, own.encode_checksum(receiver, &mut world.rng))));
    assert!(decode_rows(layout, target, &received, 4, &mut world.rng) == Some(expected));
    for sender in received.keys() {
        let mut altered = received.clone();
        corrupt_part(altered.get_mut(sender).unwrap(), 3);
        assert!(decode_rows(layout, target, &altered, 4, &mut world.rng).is_none(), "server {sender} is wrong");
        altered.remove(sender);
        assert!(decode_rows(layout, target, &altered, 4, &mut world.rng).is_none(), "server {sender} is missing");
    }
}

#[tokio::test(start_paused = true)]
async fn rows_decode_despite_threshold_wrong_senders_and_never_from_fewer_than_a_quorum() {
    let mut world = World::new(20, 9, 2);
    let ((layout, encoders), target) = (create_row_encoders(&mut world).await, (world.code, get_server(7)));
    let mut received = BTreeMap::from_iter(encoders.iter().map(|(&id, own)| (id, own.encode_shares(get_server(7)))));
    let expected = decode_rows(layout, target, &received, 4, &mut world.rng).unwrap();
    received.values_mut().take(4).zip(0..).for_each(|(part, index)| corrupt_part(part, index));
    while !received.is_empty() {
        let has_quorum = received.len() > layout.degree + 2 * 4;
        assert!(decode_rows(layout, target, &received, 4, &mut world.rng) == has_quorum.then(|| expected.clone()));
        received.pop_last();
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
    let shuffled = unwrap_results(world.run_shuffle(&groups).await);
    world.commit_round(&shuffled, &messages);
}

#[tokio::test(start_paused = true)]
async fn follows_changes_of_membership_lanes_threshold_and_capacity() {
    let mut world = World::new(20, 30, 4);
    for (round, (lanes, threshold, capacity)) in (0..).zip([(3, 4, 30), (1, 4, 30), (3, 4, 55), (2, 5, 55), (4, 4, 70)])
    {
        world.servers = create_servers(5 * round..5 * round + 20);
        world.lanes = Lanes { product: lanes, check: lanes.min(2), body: lanes, mailbox: lanes };
        (world.threshold, world.parameters.client_capacity) = (threshold, capacity);
        world.run_round(20, 12).await;
    }
}

#[tokio::test(start_paused = true)]
async fn completes_a_round_that_the_first_release_sealed_with_the_same_rows_each_time() {
    let mut world = World::new(20, 30, 5);
    world.run_round(10, 10).await;
    let (messages, cell_layout) = (world.create_messages(24, 20), world.parameters.get_cell_layout());
    // 6 blocks of 4 cells, with 2 lanes and threshold 4. Block j rotates its cells by j.
    let (cells, layout, holders) =
        (world.build_cells(&messages), (6usize, 4usize, cell_layout, 2usize, 4usize), world.servers.clone());
    let [cell_shares, permutation_shares] = [[cell_layout.get_element_count(), 4, 6], [4, 6, 4]].map(|shape| {
        share_tensor(Layout::new(shape, 2, 5), &holders, &mut world.rng, |plane, row, column| match shape {
            [4, ..] => Fp::new((plane == (column + row) % 4).into()),
            _ => cells[6 * row + column][plane],
        })
    });
    let (create_destination, mut all_bodies) = (world.build_destination_factory(), Vec::new());
    for (servers, lanes) in [(0..20, 3), (3..21, 1)] {
        let (servers, lanes) =
            (create_servers(servers), Lanes { product: lanes, check: 1, body: lanes, mailbox: lanes });
        let results = world.network.run_attempt(&servers, get_server(3), 4, async |session| {
            let own_id = session.get_config().own_id;
            let shares = cell_shares.get(&own_id).map(|cells| {
                let tensors = [
                    Elements::default(),
                    cells.clone().into_elements(),
                    permutation_shares[&own_id].clone().into_elements(),
                ];
                decode(&encode(&(layout, tensors))).unwrap()
            });
            let sealed = (decode(&encode(&layout)).unwrap(), holders.clone(), shares);
            Ok((
                complete_sealed_round(session, lanes, sealed, STAMP, create_destination(own_id)).await?,
                Default::default(),
            ))
        });
        let shuffled = unwrap_results(results.await);
        all_bodies.push(world.decode_bodies(&shuffled));
        if let [first, second] = &all_bodies[..] {
            assert!(first == second);
            assert_eq!(world.commit_round(&shuffled, &messages)[..3], [0, 13, 26]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_the_mailboxes_of_protocol_3_and_tags_its_submissions_with_their_rounds() {
    let mut world = World::new(15, 3, 5);
    let get_sum = |_, client: usize, exponent: usize| Fp::new(client as u32 + 2).pow(exponent as u64);
    let layout = MailboxLayout { client_count: 3, lanes: 3, degree: 5, sum_set: SumSet::Legacy };
    for (id, own) in share_tensor(Layout::new([1, 3, 512], 3, 5), &world.servers, &mut world.rng, get_sum) {
        let shares = (0..3).flat_map(|client| own.slice_rows(client..client + 1).get_shares().to_vec());
        world.mailboxes.insert(id, MailboxShares::new(layout, Vec::from_iter(shares).into()).unwrap());
    }
    for client in 0..3 {
        let sums = Vec::from_iter((0..512).map(|exponent| get_sum(0, client, exponent)));
        world.delivered.insert(ClientId(client as u32), legacy::convert_sums(&sums));
    }
    let mut messages = world.create_messages(20, 15);
    let groups =
        [SharedGroup { has_tags: false, ..world.share_messages(&messages[..7]) }, world.share_messages(&messages[7..])];
    let shuffled = unwrap_results(world.run_shuffle(&groups).await);
    (0..7).for_each(|index| messages[index].body[TAG_INDEX] = Fp::from_u64(create_submission_id(index).round));
    world.commit_round(&shuffled, &messages);
}

#[tokio::test(start_paused = true)]
async fn a_seed_fixes_the_transcript() {
    let mut transcripts = Vec::new();
    for seed in [6, 6, 7] {
        let results = World::new(10, 4, seed).run_shuffle(&[]).await;
        transcripts.push(unwrap_results(results)[&get_server(0)].0.transcript);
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
    world.commit_round(&unwrap_results(results), &messages);
}

#[tokio::test(start_paused = true)]
async fn merged_digits_deliver_in_grids_of_one_and_of_several_tiles() {
    for (client_count, cell_count, product) in [(9, 5, 6), (40, 100, 5), (31, 300, 7)] {
        let mut world = World::new(25, client_count, 1);
        world.lanes = Lanes { product, check: 2, body: 4, mailbox: 4 };
        world.run_round(cell_count, cell_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn kept_mailboxes_stay_with_their_holders_until_a_reshare_or_a_change_of_lanes() {
    let mut world = World::new(20, 40, 1);
    world.run_round(10, 10).await;
    let missing = create_servers([3]);
    let mut address_bytes = Vec::new();
    for (keeps_mailboxes, lanes, is_kept) in [(true, 0, true), (false, 0, false), (true, 1, false)] {
        world.mailboxes.remove(&get_server(3));
        (world.keeps_mailboxes, world.lanes.mailbox) = (keeps_mailboxes, world.lanes.mailbox + lanes);
        let messages = world.create_messages(10, 10);
        let group = world.share_messages(&messages);
        let shuffled = unwrap_results(world.run_shuffle(&[group]).await);
        world.commit_round(&shuffled, &messages);
        let (output, expected) =
            (&shuffled[&get_server(3)].0, if is_kept { missing.clone() } else { Default::default() });
        assert_eq!((&output.non_holders, &output.holders), (&expected, &world.servers.difference(&expected)));
        assert_eq!(output.shares.is_none(), is_kept);
        let sent_bytes =
            world.network.get_sent_bytes().into_iter().filter(|((_, step), _)| *step == qpost_mpc::Step::Addresses);
        address_bytes.push(sent_bytes.map(|(_, byte_count)| byte_count).sum::<u64>());
    }
    assert!(address_bytes[1] > 3 * address_bytes[0], "{address_bytes:?}");
}
