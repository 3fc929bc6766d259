//! The messages of real attempts stay within the bounds from which servers derive their frame limits.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use qpost_mpc::memory::Action;
use qpost_mpc::sizes::AttemptBounds;
use qpost_mpc::{Lanes, Step};
use qpost_protocol::parameters::get_input_lanes;

use crate::world::*;

const GROUP_COUNT: usize = 8;
const CELL_COUNT: usize = 96;
/// The masks, the signature and the header of a message.
const OVERHEAD_BYTES: usize = 1024;

/// Returns the length of the longest message of each step that `world` sends from now on.
fn record_message_bytes(world: &mut World) -> Arc<Mutex<BTreeMap<Step, usize>>> {
    let message_bytes = Arc::<Mutex<BTreeMap<Step, usize>>>::default();
    let recorded = message_bytes.clone();
    world.network.set_interceptor(move |envelope| {
        let mut recorded = recorded.lock().expect("the lock is not poisoned");
        let max_bytes = recorded.entry(envelope.step).or_default();
        *max_bytes = envelope.payload.len().max(*max_bytes);
        Action::Deliver
    });
    message_bytes
}

#[tokio::test(start_paused = true)]
async fn shuffle_of_many_groups_with_a_correction_stays_within_its_bound() {
    for (server_count, has_one_input_lane) in [(7, true), (20, true), (20, false)] {
        let mut world = World::new(server_count, CELL_COUNT / 3, 1);
        let (member_count, threshold, servers) = (server_count.into(), world.threshold, world.servers.clone());
        world.lanes = Lanes::choose_after_failures(member_count, member_count, threshold);
        let lanes = if has_one_input_lane { 1 } else { get_input_lanes(member_count, threshold) };
        let messages = world.create_messages(CELL_COUNT, 10);
        let cells = world.build_cells(&messages);
        let mut groups = Vec::from_iter(
            cells.chunks(CELL_COUNT / GROUP_COUNT).map(|cells| world.share_cells(cells, &servers, lanes)),
        );
        groups[0].shares.get_mut(&get_server(1)).unwrap()[0].clear();

        let message_bytes = record_message_bytes(&mut world);
        let shuffled = unwrap_results(world.run_shuffle(&groups).await);
        world.commit_round(&shuffled, &messages);
        let bounds = AttemptBounds {
            member_count,
            threshold,
            lanes: world.lanes,
            client_capacity: world.parameters.client_capacity,
            cell_count: CELL_COUNT,
            input_lanes: vec![lanes; GROUP_COUNT],
            code: world.code,
        };
        let (message_bytes, max_bytes) = (message_bytes.lock().unwrap(), bounds.get_shuffle_bytes() + OVERHEAD_BYTES);
        assert!(message_bytes[&Step::InputSyndromes] <= bounds.get_syndrome_bytes() + OVERHEAD_BYTES);
        assert!(message_bytes.values().all(|&bytes| bytes <= max_bytes), "{message_bytes:?} exceed {max_bytes}");
    }
}
