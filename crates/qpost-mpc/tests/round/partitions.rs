//! The partition to which a round delivers besides the total.

use std::collections::BTreeMap;

use qpost_field::{Fp, add_assign, add_scaled};
use qpost_mpc::PartitionUpdate::{Added, Omitted, Reshared};
use qpost_mpc::ResharePolicy::{Always, IfLayoutDiffers, Never};
use qpost_protocol::mailbox::MAILBOX_ELEMENTS;
use qpost_protocol::{ClientId, ServerSet};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn partition_has_the_cells_of_exactly_the_rounds_that_do_not_omit_them() {
    for is_robust in [false, true] {
        let (mut world, zeros) = (World::new(20, 30, 4), vec![Fp::ZERO; MAILBOX_ELEMENTS]);
        world.network.set_configuration(move |config| config.is_robust = is_robust);
        let mut expected = BTreeMap::<ClientId, Vec<Fp>>::new();
        let rounds = [
            ("first total", false, Always, Some(Added), 0..20),
            ("other partition", false, Never, None, 0..20),
            ("kept total", true, IfLayoutDiffers, Some(Added), 0..20),
            ("new servers and mailboxes", false, IfLayoutDiffers, Some(Added), 2..20),
            ("kept total", true, Always, Some(Reshared), 2..22),
            ("new lanes", false, Never, Some(Omitted), 2..22),
            ("kept total", true, Never, Some(Omitted), 2..22),
            ("reshared total", false, IfLayoutDiffers, Some(Reshared), 2..22),
            ("new lanes", false, IfLayoutDiffers, Some(Reshared), 2..22),
        ];
        for (round, (event, keeps_mailboxes, policy, update, holders)) in rounds.into_iter().enumerate() {
            (world.keeps_mailboxes, world.reshare_policy) = (keeps_mailboxes, update.map(|_| policy));
            match event {
                "new servers and mailboxes" => {
                    (world.servers, world.parameters.client_capacity) = (create_servers(2..22), 55)
                }
                "new lanes" => world.lanes.mailbox = if round == 5 { world.lanes.mailbox + 1 } else { 1 },
                _ => {}
            }
            let (previous, messages) = (world.delivered.clone(), world.create_messages(10, 10));
            let group = world.share_messages(&messages);
            let shuffled = unwrap_results(world.run_shuffle(&[group]).await);
            world.commit_round(&shuffled, &messages);
            assert!(shuffled.values().all(|(own, _)| own.partition_update == update), "round is {round}");
            let shares = shuffled.into_iter().filter_map(|(id, (own, _))| Some((id, own.partition_shares?)));
            let shares = BTreeMap::from_iter(shares);
            assert_eq!(shares.is_empty(), matches!(update, None | Some(Omitted)), "round is {round}");
            if !shares.is_empty() {
                world.partition = shares;
                for (client, sums) in &world.delivered {
                    let target = expected.entry(*client).or_insert_with(|| zeros.clone());
                    add_assign(target, sums);
                    add_scaled(target, -Fp::ONE, previous.get(client).unwrap_or(&zeros));
                }
            }
            assert_eq!(
                ServerSet::from_iter(world.partition.keys().copied()),
                create_servers(holders),
                "round is {round}"
            );
            verify_mailboxes(&world.partition, world.parameters.client_capacity, &expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn round_that_does_not_reshare_its_partition_needs_none_of_its_holders() {
    let mut world = World::new(20, 30, 4);
    world.run_round(10, 10).await;
    world.partition = BTreeMap::from_iter(world.mailboxes.clone().pop_first());
    world.reshare_policy = Some(Never);
    world.run_round(10, 10).await;
}
