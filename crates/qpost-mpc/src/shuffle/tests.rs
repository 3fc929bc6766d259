//! Dealers that deal well-formed sharings of wrong values in both stages and in the delivery.

use std::collections::BTreeMap;

use qpost_protocol::cell::build_cell;
use qpost_protocol::mailbox::{MAILBOX_ELEMENTS, SumSet, decode_cells, decode_senders};
use qpost_protocol::parameters::BODY_ELEMENTS;
use qpost_protocol::{ClientId, ServerId, ServerSet, SubmissionId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;
use crate::memory::{MemoryNetwork, reconstruct_elements, share_tensor};
use crate::products::tests::{
    HAS_SECRET_FACTORS, INJECTED_ERROR, InjectedError, PARTITION_ERROR, record_equation_values,
};
use crate::publish::{Delivery, DeliveryInputs};
use crate::{MailboxLayout, MailboxShares, PreviousMailboxes, PreviousPartition, ResharePolicy};

const THRESHOLD: usize = 4;
const LANES: Lanes = Lanes { product: 4, check: 2, body: 3, mailbox: 4 };
const CLIENT_COUNT: usize = 60;
const RECIPIENT_COUNT: usize = 9;
/// Each deferred reshare, by its step and its index in the layer.
const RESHARES: [(Step, usize); 7] = [
    (Step::FirstStage, 0),
    (Step::FirstStage, 1),
    (Step::Addresses, 0),
    (Step::Addresses, 1),
    (Step::Addresses, 2),
    (Step::Results, 0),
    (Step::Results, 1),
];

/// Every run of dealers includes one of them, and one is among the lowest, from which the result is interpolated.
fn list_byzantine_servers() -> ServerSet {
    (0..20).step_by(5).map(ServerId).collect()
}

fn list_servers() -> ServerSet {
    (0..20).map(ServerId).collect()
}

async fn create_preparations() -> BTreeMap<ServerId, Preparation> {
    let protocol = async |session: &mut Session<_>| prepare_shuffles(session, LANES, 60, 1..2).await;
    let results = MemoryNetwork::new(2).run_attempt(&list_servers(), ServerId(19), THRESHOLD, protocol).await;
    results.into_iter().map(|(id, own)| (id, own.unwrap().remove(0))).collect()
}

/// Delivers one cell of each of 60 senders. Unless they are dummies, that of sender i goes to mailbox `i % RECIPIENT_COUNT`.
async fn deliver_cells(
    network: &mut MemoryNetwork,
    preparations: &BTreeMap<ServerId, Preparation>,
    are_dummies: bool,
) -> BTreeMap<ServerId, Result<MailboxShares, MpcError>> {
    deliver_with_lanes(network, preparations, are_dummies, (LANES, true), false).await
}

/// Returns the shares of the total, or with `reshares_partition` those of a partition that was zero.
async fn deliver_with_lanes(
    network: &mut MemoryNetwork,
    preparations: &BTreeMap<ServerId, Preparation>,
    are_dummies: bool,
    (lanes, has_mailboxes): (Lanes, bool),
    reshares_partition: bool,
) -> BTreeMap<ServerId, Result<MailboxShares, MpcError>> {
    let (servers, mut rng) = (list_servers(), ChaCha20Rng::seed_from_u64(1));
    let (cell_layout, degree) = (CellLayout::from_capacity(CLIENT_COUNT), THRESHOLD + LANES.product - 1);
    let get_recipient = |index: usize| (!are_dummies).then_some(ClientId((index % RECIPIENT_COUNT) as u32));
    let cells =
        Vec::from_iter((0..60).map(|index| build_cell(cell_layout, &[Fp::ONE; BODY_ELEMENTS], get_recipient(index))));
    let layout = Layout::new([1, 60, cell_layout.get_element_count()], 4, degree);
    let shares = share_tensor(layout, &servers, &mut rng, |_, index, element| cells[index][element]);
    let protocol = async |session: &mut Session<_>| {
        let (own_shares, preparation) = (&shares[&session.config.own_id], preparations[&session.config.own_id].clone());
        let group = InputGroup {
            dealers: servers.clone(),
            incomplete: Default::default(),
            holders: servers.clone(),
            lanes: layout.lanes,
            threshold: THRESHOLD,
            client_capacity: CLIENT_COUNT,
            ids: (0..60).map(|index| SubmissionId { round: 7, client: ClientId(index) }).collect(),
            has_tags: true,
            shares: Some(
                (0..60).map(|index| Some(own_shares.slice_rows(index..index + 1).get_shares().to_vec())).collect(),
            ),
            refuted: Default::default(),
            nonces: vec![Default::default(); 60],
        };
        let prepared =
            PreparedShuffle { id: preparation.get_id(), holders: servers.clone(), shares: Some(preparation) };
        let layout = MailboxLayout { client_count: CLIENT_COUNT, lanes: LANES.mailbox, degree, sum_set: SumSet::All };
        let shares = MailboxShares::new(layout, vec![Fp::ZERO; CLIENT_COUNT * layout.get_row_count()].into());
        let create_zeros = || PreviousMailboxes { layout, holders: servers.clone(), shares: shares.clone() };
        let mailboxes = has_mailboxes.then(create_zeros);
        let partition = reshares_partition.then(|| PreviousPartition {
            sums: Some(create_zeros()),
            reshare_policy: ResharePolicy::Always,
            allows_addition: true,
        });
        let destination = Destination {
            mailboxes,
            keeps_mailboxes: false,
            client_capacity: CLIENT_COUNT,
            partition,
            first_row: 0,
            first_line: 0,
            spare_holder_count: 0,
        };
        let (output, _) = shuffle_cells(session, lanes, vec![group], vec![prepared], destination).await?;
        Ok(if reshares_partition { output.partition_shares.unwrap() } else { output.shares.unwrap().mailboxes })
    };
    network.run_attempt(&servers, ServerId(19), THRESHOLD, protocol).await
}

#[tokio::test(start_paused = true)]
async fn wrong_value_in_a_slice_of_any_deferred_reshare_fails_the_attempt_and_accuses_no_honest_server() {
    let preparations = create_preparations().await;
    // The Byzantine servers deal every slice.
    let weights = BTreeMap::from_iter(list_servers().difference(&list_byzantine_servers()).iter().map(|id| (id, 60)));
    for injected in RESHARES.map(Some).into_iter().chain([None]) {
        INJECTED_ERROR.set(injected.map(|(step, index)| InjectedError {
            dealers: list_byzantine_servers(),
            step,
            index,
        }));
        let (mut network, weights) = (MemoryNetwork::new(1), weights.clone());
        network.set_configuration(move |config| config.slice_weights = Some(weights.clone()));
        let results = deliver_cells(&mut network, &preparations, false).await;
        let expected = injected.map(|_| &MpcError::NonzeroSyndrome);
        assert!(results.values().all(|result| result.as_ref().err() == expected), "{injected:?}");
        assert!(network.take_evidence().iter().all(|(_, own)| own.accused.is_subset(&list_byzantine_servers())));
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_value_in_any_deferred_reshare_fails_the_attempt_and_accuses_only_its_dealers() {
    let preparations = create_preparations().await;
    for (step, index) in RESHARES {
        INJECTED_ERROR.set(Some(InjectedError { dealers: list_byzantine_servers(), step, index }));
        let mut network = MemoryNetwork::new(1);
        let results = deliver_cells(&mut network, &preparations, false).await;
        assert!(results.values().all(|result| matches!(result, Err(MpcError::NonzeroSyndrome))), "{step:?} {index}");
        let evidence = network.take_evidence();
        assert!(
            evidence.len() == 20 && evidence.iter().all(|(_, own)| own.accused.is_subset(&list_byzantine_servers()))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn syndromes_remove_the_dealers_of_wrong_values_in_either_transposition_of_the_partition() {
    let preparations = create_preparations().await;
    let open_mailbox = |results: BTreeMap<_, Result<MailboxShares, _>>| {
        let shares = results.into_iter().map(|(id, own)| (id, own.unwrap().get_share(ClientId(0)).to_vec())).collect();
        reconstruct_elements(&shares, LANES.mailbox, THRESHOLD + LANES.mailbox - 1).unwrap()
    };
    let expected =
        open_mailbox(deliver_with_lanes(&mut MemoryNetwork::new(1), &preparations, false, (LANES, true), true).await);
    for step in [Step::Addresses, Step::Results] {
        PARTITION_ERROR.set(Some((list_byzantine_servers(), step)));
        let mut network = MemoryNetwork::new(1);
        let partition = open_mailbox(deliver_with_lanes(&mut network, &preparations, false, (LANES, true), true).await);
        assert!(partition == expected, "the error in {step:?} has changed the partition");
        assert_eq!(network.take_evidence().pop().map(|(_, own)| own.accused), Some(list_byzantine_servers()));
    }
}

#[tokio::test(start_paused = true)]
async fn robust_session_delivers_despite_wrong_values_in_any_product() {
    let preparations = create_preparations().await;
    let open_mailbox = |results: BTreeMap<_, Result<MailboxShares, _>>| {
        let shares = results.into_iter().map(|(id, own)| (id, own.unwrap().get_share(ClientId(8)).to_vec())).collect();
        reconstruct_elements(&shares, LANES.mailbox, THRESHOLD + LANES.mailbox - 1).unwrap()
    };
    let create_network = || {
        let mut network = MemoryNetwork::new(1);
        network.set_configuration(|config| config.is_robust = true);
        network
    };
    let expected = open_mailbox(deliver_cells(&mut create_network(), &preparations, false).await);
    let cells = decode_cells(&expected[..MAILBOX_ELEMENTS], 0, 7).unwrap();
    assert!(cells.iter().map(|cell| cell.id.client.0).eq((8..60).step_by(RECIPIENT_COUNT)));
    assert_eq!(decode_senders(&expected), Some(cells.iter().map(|cell| (cell.id.client, cell.value)).collect()));
    for (step, index) in RESHARES.into_iter().filter(|&(step, _)| step != Step::Addresses) {
        INJECTED_ERROR.set(Some(InjectedError { dealers: list_byzantine_servers(), step, index }));
        let mut network = create_network();
        assert!(open_mailbox(deliver_cells(&mut network, &preparations, false).await) == expected);
        assert_eq!(network.take_evidence().remove(0).1.accused, list_byzantine_servers(), "{step:?} {index}");
    }
}

/// The delivery multiplies the error by the low digits, which are zero in a dummy.
#[tokio::test(start_paused = true)]
async fn error_in_a_weighted_digit_reveals_dummies_only_without_the_secret_factors() {
    let preparations = create_preparations().await;
    for (step, index, has_secret_factors) in
        [(Step::FirstStage, 1, true), (Step::Addresses, 0, true), (Step::Addresses, 0, false)]
    {
        INJECTED_ERROR.set(Some(InjectedError { dealers: list_byzantine_servers(), step, index }));
        HAS_SECRET_FACTORS.set(has_secret_factors);
        let open_test = async |are_dummies| {
            let mut network = MemoryNetwork::new(1);
            let get_values = record_equation_values(&mut network, THRESHOLD, LANES);
            deliver_cells(&mut network, &preparations, are_dummies).await;
            get_values()
        };
        let [real_values, dummy_values] = [open_test(false).await, open_test(true).await];
        assert_eq!(
            [&real_values, &dummy_values].map(|values| values.contains(&Fp::ZERO)),
            [false, !has_secret_factors]
        );
        // The product's own error reveals only itself. An error of its replication reveals a random value.
        assert_eq!(real_values == dummy_values, step == Step::FirstStage);
    }
}

/// Without previous mailboxes, and with spare lanes, the address layer has a single source.
#[tokio::test(start_paused = true)]
async fn wrong_value_of_merged_digits_reveals_a_random_value_and_accuses_only_its_dealers() {
    let (preparations, lanes) = (create_preparations().await, Lanes { product: 5, ..LANES });
    let digits = Layout::new([1, 5, 12], 4, THRESHOLD + 3);
    let inputs = DeliveryInputs { client_count: CLIENT_COUNT, digits, previous: None, allows_merging: true };
    assert!(Delivery::choose(inputs, lanes).is_merged);
    for are_dummies in [false, true] {
        INJECTED_ERROR.set(Some(InjectedError { dealers: list_byzantine_servers(), step: Step::Addresses, index: 0 }));
        let mut network = MemoryNetwork::new(1);
        let get_values = record_equation_values(&mut network, THRESHOLD, LANES);
        let results = deliver_with_lanes(&mut network, &preparations, are_dummies, (lanes, false), false).await;
        let accused = ServerSet::from_iter(network.take_evidence().iter().flat_map(|(_, own)| own.accused.iter()));
        assert!(results.values().all(|result| matches!(result, Err(MpcError::NonzeroSyndrome))));
        assert!(!accused.is_empty() && accused.is_subset(&list_byzantine_servers()));
        assert!(!get_values().contains(&Fp::ZERO));
    }
}
