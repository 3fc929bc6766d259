//! Dealers that deal well-formed sharings of wrong values in the second stage and in the delivery.

use std::collections::BTreeMap;

use qpost_protocol::cell::build_cell;
use qpost_protocol::mailbox::compute_power_sums;
use qpost_protocol::{ClientId, ServerId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;
use crate::memory::{MemoryNetwork, reconstruct_elements, share_tensor};
use crate::products::tests::{INJECTED_ERROR, InjectedError};

const THRESHOLD: usize = 4;
const LANES: Lanes = Lanes { product: 4, check: 2, body: 3, mailbox: 4 };
const CLIENT_COUNT: usize = 9;
/// Each deferred reshare, by its step and its index in the layer.
const RESHARES: [(Step, usize); 5] =
    [(Step::SecondStage, 0), (Step::SecondStage, 1), (Step::Addresses, 0), (Step::Addresses, 1), (Step::Mailboxes, 0)];

/// Every run of dealers includes one of them, and one is among the lowest, from which the result is interpolated.
fn list_byzantine_servers() -> ServerSet {
    (0..20).step_by(5).map(ServerId).collect()
}

/// Delivers 60 cells with the identity permutation. Cell i goes to the empty mailbox `i % CLIENT_COUNT`.
async fn deliver_cells(network: &mut MemoryNetwork) -> BTreeMap<ServerId, Result<MailboxShares, MpcError>> {
    let (servers, mut rng): (ServerSet, _) = ((0..20).map(ServerId).collect(), ChaCha20Rng::seed_from_u64(1));
    let (cell_layout, degree) = (CellLayout::from_capacity(CLIENT_COUNT), THRESHOLD + LANES.product - 1);
    let create_cell = |index| build_cell(cell_layout, &[Fp::ONE; BODY_ELEMENTS], Some(ClientId(index as u32)));
    let cells = Vec::from_iter((0..60).map(|index| create_cell(index % CLIENT_COUNT)));
    let layouts = [[cell_layout.get_element_count(), 5, 12], [5, 5, 12]].map(|shape| Layout::new(shape, 4, degree));
    let shares = [
        share_tensor(layouts[0], &servers, &mut rng, |element, row, column| cells[12 * row + column][element]),
        share_tensor(layouts[1], &servers, &mut rng, |plane, row, _| Fp::new((plane == row).into())),
    ];
    let protocol = async |session: &mut Session<_>| {
        let get_shares = |index: usize| shares[index].get(&session.config.own_id).cloned();
        let [cells, permutations] = [0, 1].map(|index| Shared::new(layouts[index], servers.clone(), get_shares(index)));
        let stage = SecondStage { cells, permutations, stripe_count: 1, checks: ProductChecks::new(LANES) };
        let layout = MailboxLayout { client_count: CLIENT_COUNT, lanes: LANES.mailbox, degree };
        let shares = Some(MailboxShares::from_fn(layout, |_, _| Fp::ZERO));
        let mailboxes = Some(PreviousMailboxes { layout, holders: servers.clone(), shares });
        let destination = Destination {
            mailboxes,
            client_capacity: CLIENT_COUNT,
            first_row: 0,
            stamp: Fp::ONE,
            spare_holder_count: 0,
        };
        Ok(run_second_stage(session, LANES, stage, cell_layout, destination).await?.shares.unwrap().mailboxes)
    };
    network.run_attempt(&servers, ServerId(19), THRESHOLD, protocol).await
}

#[tokio::test(start_paused = true)]
async fn wrong_value_in_any_deferred_reshare_fails_the_attempt_and_accuses_only_its_dealers() {
    for (step, index) in RESHARES {
        INJECTED_ERROR.set(Some(InjectedError { dealers: list_byzantine_servers(), step, index }));
        let mut network = MemoryNetwork::new(1);
        let results = deliver_cells(&mut network).await;
        assert!(results.values().all(|result| matches!(result, Err(MpcError::NonzeroSyndrome))), "{step:?} {index}");
        let evidence = network.take_evidence();
        assert!(
            evidence.len() == 20 && evidence.iter().all(|(_, own)| own.accused.is_subset(&list_byzantine_servers()))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn robust_session_delivers_despite_wrong_values_in_any_product() {
    let expected = compute_power_sums(&Vec::from_iter((9..=60).step_by(CLIENT_COUNT).map(Fp::new)));
    for (step, index) in RESHARES.into_iter().filter(|&(step, _)| step != Step::Addresses) {
        INJECTED_ERROR.set(Some(InjectedError { dealers: list_byzantine_servers(), step, index }));
        let mut network = MemoryNetwork::new(1);
        network.set_configuration(|config| config.is_robust = true);
        let results = deliver_cells(&mut network).await.into_iter();
        let shares = results.map(|(id, own)| (id, own.unwrap().get_share(ClientId(8)).to_vec())).collect();
        assert!(reconstruct_elements(&shares, LANES.mailbox, THRESHOLD + LANES.mailbox - 1).unwrap() == expected);
        assert_eq!(network.take_evidence().remove(0).1.accused, list_byzantine_servers(), "{step:?} {index}");
    }
}
