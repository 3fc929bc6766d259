//! Dealers of wrong products, and the shortcuts that would make their check leak.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_field::{Fp, decode_elements};
use qpost_protocol::{ServerId, ServerSet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;
use crate::Tensor;
use crate::coin::CHALLENGE_COUNT;
use crate::inbox::HEADER_BYTES;
use crate::layer::open;
use crate::memory::{Action, MemoryNetwork, reconstruct_elements, share_tensor};

const THRESHOLD: usize = 6;
const LANES: Lanes = Lanes { product: 4, check: 2, body: 4, mailbox: 4 };
const SHAPE: [usize; 3] = [2, 5, 7];

fn create_servers(ids: impl IntoIterator<Item = u16>) -> ServerSet {
    ids.into_iter().map(ServerId).collect()
}

/// Makes `dealers` add 1 to one share of deferred reshare `index` of `step`, before they deal it.
pub(crate) struct InjectedError {
    pub dealers: ServerSet,
    pub step: Step,
    pub index: usize,
}

thread_local! {
    pub(crate) static INJECTED_ERROR: RefCell<Option<InjectedError>> = const { RefCell::new(None) };
    /// Unset in a control, whose factors of the precondition are zero.
    pub(crate) static HAS_SECRET_FACTORS: Cell<bool> = const { Cell::new(true) };
}

pub(super) fn inject_error(mut sources: Vec<Shared>, dealer: ServerId, step: Step) -> Vec<Shared> {
    let add_error = |mut source: Tensor| {
        source.get_plane_mut(source.get_layout().get_tile_count() - 1, 0)[0] += Fp::ONE;
        source
    };
    INJECTED_ERROR.with_borrow(|error| {
        if let Some(error) = error.as_ref().filter(|error| error.step == step && error.dealers.contains(dealer)) {
            sources[error.index] = sources[error.index].clone().map(add_error);
        }
    });
    sources
}

thread_local! {
    /// The servers that deal a wrong value of the partition, and the step in which they do.
    pub static PARTITION_ERROR: RefCell<Option<(ServerSet, Step)>> = RefCell::default();
}

/// Adds 1 to a share of `sums` if [`PARTITION_ERROR`] names this server and `step`.
pub(crate) fn inject_partition_error<C>(sums: Shared, session: &Session<C>, step: Step) -> Shared {
    let is_named =
        |(dealers, error_step): &(ServerSet, Step)| dealers.contains(session.config.own_id) && *error_step == step;
    sums.map(|mut sums| {
        sums.get_plane_mut(0, 0)[0] += Fp::new(PARTITION_ERROR.with_borrow(|error| error.iter().any(is_named)).into());
        sums
    })
}

/// Returns each server's shares of the latest opening of `step`, as they arrive.
pub(crate) fn record_openings(network: &mut MemoryNetwork, step: Step) -> Arc<Mutex<BTreeMap<ServerId, Vec<Fp>>>> {
    record_shares(network, step, true)
}

fn record_shares(
    network: &mut MemoryNetwork,
    step: Step,
    keeps_latest: bool,
) -> Arc<Mutex<BTreeMap<ServerId, Vec<Fp>>>> {
    let shares = Arc::new(Mutex::new(BTreeMap::new()));
    let recorded = shares.clone();
    network.set_interceptor(move |envelope| {
        if envelope.step == step && (keeps_latest || !recorded.lock().contains_key(&envelope.sender)) {
            recorded.lock().insert(envelope.sender, decode_elements(&envelope.payload[HEADER_BYTES..]).unwrap());
        }
        Action::Deliver
    });
    shares
}

/// Returns a function that returns each challenge's value in the first test of an equation on `network`.
pub(crate) fn record_equation_values(
    network: &mut MemoryNetwork,
    threshold: usize,
    lanes: Lanes,
) -> impl FnOnce() -> Vec<Fp> + use<> {
    let shares = record_shares(network, Step::ProductErrors, false);
    move || {
        let opened = reconstruct_elements(&shares.lock(), lanes.check, 2 * (threshold + lanes.check - 1)).unwrap();
        opened.chunks(lanes.check).map(|values| values.iter().sum()).collect()
    }
}

fn get_secret(plane: usize, row: usize, column: usize) -> Fp {
    Fp::new((100 * plane + 10 * row + column) as u32)
}

fn create_factors(kind: usize, tensor: Tensor) -> Factors {
    let right = tensor.clone();
    let addend = (kind == 2).then(|| tensor.gather_rows(4, 3, |plane, row| Some((plane % 2, row))));
    let left = match kind {
        0 | 3 => LeftFactor::Dense(tensor),
        1 => LeftFactor::Diagonal(tensor),
        _ => LeftFactor::Powers {
            tensor,
            families: vec![PowerFamily { rows: 0..3, points: (2..7).map(Fp::new).collect() }],
            row_count: 3,
        },
    };
    Factors::new(left, right).with_addend(addend).with_stripes(if kind == 3 { 3 } else { 1 })
}

/// Computes a product of `kind` among 30 servers, and then the squares of its result. `byzantine` deal wrong values of
/// the first product, which depend on no secret. Returns element `[1, 1; 6]` of the first product.
async fn multiply_twice(
    network: &mut MemoryNetwork,
    kind: usize,
    byzantine: &ServerSet,
) -> BTreeMap<ServerId, Result<Fp, MpcError>> {
    let (servers, layout) = (create_servers(0..30), Layout::new(SHAPE, LANES.product, THRESHOLD + LANES.product - 1));
    let shares = share_tensor(layout, &servers, &mut ChaCha20Rng::seed_from_u64(1), get_secret);
    INJECTED_ERROR.set(Some(InjectedError { dealers: byzantine.clone(), step: Step::FirstStage, index: 0 }));
    let protocol = async |session: &mut Session<_>| {
        let own_id = session.config.own_id;
        let source = Shared::new(layout, servers.clone(), Some(shares[&own_id].clone()));
        let mut checks = ProductChecks::new(LANES);
        let products = &[(source.map(|tensor| create_factors(kind, tensor)), 2)];
        let first = checks.run_layer(session, Step::FirstStage, products, Vec::new()).await?.remove(0);
        let products = &[(first.clone().map(|tensor| create_factors(1, tensor)), LANES.product)];
        checks.run_layer(session, Step::SecondStage, products, Vec::new()).await?;
        checks.verify_all(session).await?;
        let (plane, column) = if kind == 3 { (0, 3) } else { (1, 1) };
        Ok(open(session, Step::PowerSums, [&first]).await?[0].get_value(plane, 6, column))
    };
    network.run_attempt(&servers, ServerId(29), THRESHOLD, protocol).await
}

fn compute_expected_value(kind: usize) -> Fp {
    let multiply_planes = |plane, row| get_secret(plane, row, 6) * get_secret(1, row, 6);
    match kind {
        0 | 3 => (0..5).map(|row| multiply_planes(1, row)).sum(),
        1 => multiply_planes(0, 1),
        _ => (0..5).map(|row| multiply_planes(0, row) * Fp::new(row as u32 + 2)).sum::<Fp>() + get_secret(1, 1, 6),
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_value_fails_the_check_and_accuses_only_its_dealers() {
    // Every run of dealers includes some of them.
    let byzantine = create_servers((0..30).step_by(5));
    for kind in 0..4 {
        let mut network = MemoryNetwork::new(1);
        let results = multiply_twice(&mut network, kind, &ServerSet::default()).await;
        assert!(results.values().all(|result| *result == Ok(compute_expected_value(kind))), "{results:?}");
        let results = multiply_twice(&mut network, kind, &byzantine).await;
        assert!(results.values().all(|result| *result == Err(MpcError::NonzeroSyndrome)), "{results:?}");
        let evidence = network.take_evidence();
        assert!(evidence.len() == 30 && evidence.iter().all(|(_, own)| own.accused.is_subset(&byzantine)));
    }
}

#[tokio::test(start_paused = true)]
async fn robust_session_computes_the_product_despite_threshold_wrong_dealers() {
    for kind in 0..4 {
        let (mut network, byzantine) = (MemoryNetwork::new(2), create_servers(0..THRESHOLD as u16));
        network.set_configuration(|config| config.is_robust = true);
        let results = multiply_twice(&mut network, kind, &byzantine).await;
        assert!(results.values().all(|result| *result == Ok(compute_expected_value(kind))), "{results:?}");
        assert!(network.take_evidence().iter().filter(|(_, own)| own.accused == byzantine).count() == 30);
    }
}

/// The second product multiplies the first one's error by secrets. A check of the final result alone, or one that
/// opened a dealer's share of a factor or an unreshared product, would reveal them.
#[tokio::test(start_paused = true)]
async fn check_opens_only_the_errors_of_byzantine_dealers_in_a_fresh_sharing() {
    let (mut network, byzantine) = (MemoryNetwork::new(3), create_servers((0..30).step_by(5)));
    let shares = record_openings(&mut network, Step::ProductErrors);
    multiply_twice(&mut network, 0, &byzantine).await;
    let opened = reconstruct_elements(&shares.lock(), LANES.check, THRESHOLD + LANES.check - 1).unwrap();
    let accused = network.take_evidence().remove(0).1.accused;
    assert!(!accused.is_empty() && accused.is_subset(&byzantine));
    assert_eq!(opened.iter().filter(|&&value| value != Fp::ZERO).count(), CHALLENGE_COUNT * accused.len());
}

/// A server that multiplied a share of unverified degree would deal a wrong value that depends on its other shares, and
/// the check would open that value.
#[tokio::test(start_paused = true)]
async fn receiver_of_an_inconsistent_dealing_multiplies_nothing_and_is_not_accused() {
    let (mut network, byzantine, victim) = (MemoryNetwork::new(4), create_servers((0..30).step_by(5)), ServerId(13));
    let senders = byzantine.clone();
    network.set_configuration(|config| config.spare_dealer_count = config.participants.len());
    network.set_interceptor(move |envelope| {
        if envelope.step == Step::FirstStage && senders.contains(envelope.sender) && envelope.receiver == victim {
            let index = envelope.payload.len() - 4;
            envelope.payload[index] ^= 1;
        }
        Action::Deliver
    });
    let results = multiply_twice(&mut network, 0, &ServerSet::default()).await;
    assert!(
        results.iter().all(|(&id, result)| id == victim || *result == Ok(compute_expected_value(0))),
        "{results:?}"
    );
    assert!(network.take_evidence().iter().all(|(_, own)| own.accused.is_subset(&byzantine)));
    let get_bytes = |id| network.get_sent_bytes().get(&(id, Step::SecondStage)).copied().unwrap_or(0);
    assert!(get_bytes(victim) <= 29 * (HEADER_BYTES as u64 + 1) && get_bytes(victim) < get_bytes(ServerId(14)));
}

/// Tests the false equation that the secrets and their squares add up to zero, under a precondition that is either empty
/// or false. Returns the opened lanes of each challenge.
async fn open_false_equation(seed: u64, is_precondition_false: bool) -> Vec<Vec<Fp>> {
    let (servers, layout) = (create_servers(0..30), Layout::new(SHAPE, LANES.product, THRESHOLD + LANES.product - 1));
    let (mut network, rng) = (MemoryNetwork::new(seed), &mut ChaCha20Rng::seed_from_u64(1));
    let (shares, opened) =
        (share_tensor(layout, &servers, rng, get_secret), record_openings(&mut network, Step::ProductErrors));
    let [planes, rows, columns] = &SHAPE.map(weights::create_unit_weights);
    let protocol = async |session: &mut Session<_>| {
        let source = Shared::new(layout, servers.clone(), Some(shares[&session.config.own_id].clone()));
        let (mut equation, mut precondition) = (Equation::default(), Equation::default());
        equation.add_sum(&source, [planes, rows, columns]);
        let factors = source.as_ref().map(|tensor| [0, 1].map(|_| weights::combine_planes(tensor, planes)));
        equation.add_product(factors, columns.clone());
        if is_precondition_false {
            precondition.add_sum(&source, [planes, rows, columns]);
        }
        let [masks] = crate::layer::run_layer(session, Step::Input, [request_lane_masks(LANES.check)]).await?;
        test_equation(session, &equation, &precondition, masks, LANES.check).await
    };
    let results = network.run_attempt(&servers, ServerId(29), THRESHOLD, protocol).await;
    assert!(results.values().all(|result| *result == Ok(false)));
    let (opened, degree) = (opened.lock(), 2 * (THRESHOLD + LANES.check - 1));
    reconstruct_elements(&opened, LANES.check, degree).unwrap().chunks(LANES.check).map(<[Fp]>::to_vec).collect()
}

#[tokio::test(start_paused = true)]
async fn opening_reveals_only_the_value_of_the_equation_and_nothing_if_the_precondition_fails() {
    let sums = (0..5).flat_map(|row| (0..7).map(move |column| get_secret(0, row, column) + get_secret(1, row, column)));
    let expected: Fp = sums.map(|sum| sum + sum * sum).sum();
    for is_precondition_false in [false, true] {
        let opened =
            [open_false_equation(1, is_precondition_false).await, open_false_equation(2, is_precondition_false).await];
        let values = BTreeSet::from_iter(opened.iter().flatten().map(|lanes| lanes.iter().sum::<Fp>()));
        let expected_count = if is_precondition_false { 2 * CHALLENGE_COUNT } else { 1 };
        assert_eq!((values.len(), values.contains(&expected)), (expected_count, !is_precondition_false));
        assert_eq!(BTreeSet::from_iter(opened.concat().concat()).len(), 2 * CHALLENGE_COUNT * LANES.check);
    }
}

/// Of all terms of an empty equation, only the zero mask has the degree of a product.
#[tokio::test(start_paused = true)]
async fn opening_of_an_equation_has_a_zero_mask() {
    let (servers, mut network) = (create_servers(0..30), MemoryNetwork::new(1));
    let opened = record_openings(&mut network, Step::ProductErrors);
    let protocol = async |session: &mut Session<_>| {
        let mut checks = ProductChecks::new(LANES);
        checks.run_layer(session, Step::FirstStage, &[], Vec::new()).await?;
        checks.verify_all(session).await
    };
    assert!(network.run_attempt(&servers, ServerId(29), THRESHOLD, protocol).await.values().all(Result::is_ok));
    let degree = 2 * (THRESHOLD + LANES.check - 1);
    let has_degree = |degree| reconstruct_elements(&opened.lock(), LANES.check, degree).is_some();
    assert_eq!([degree - 1, degree].map(has_degree), [false, true]);
}

/// A later product multiplies this error by secrets, which only a failed precondition hides.
#[tokio::test(start_paused = true)]
async fn error_of_a_linear_reshare_fails_the_precondition() {
    let (servers, layout) = (create_servers(0..30), Layout::new(SHAPE, LANES.product, THRESHOLD + LANES.product - 1));
    let dealers = create_servers((0..30).step_by(5));
    INJECTED_ERROR.set(Some(InjectedError { dealers, step: Step::Addresses, index: 0 }));
    let protocol = async |session: &mut Session<_>| {
        let source = Shared::new(layout, servers.clone(), Some(Tensor::zeros(layout)));
        let mut checks = ProductChecks::new(LANES);
        checks.run_linear_layer(session, Step::Addresses, vec![(source, LANES.product)], Vec::new()).await?;
        let [masks] = crate::layer::run_layer(session, Step::Input, [request_lane_masks(LANES.check)]).await?;
        test_equation(session, &Equation::default(), &checks.precondition, masks, LANES.check).await
    };
    let results = MemoryNetwork::new(1).run_attempt(&servers, ServerId(29), THRESHOLD, protocol).await;
    assert!(results.values().all(|result| *result == Ok(false)), "{results:?}");
}
