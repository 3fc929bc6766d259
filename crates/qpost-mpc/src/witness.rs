//! Witnesses, which give a request that was dealt in slices the syndromes of all its holders.
//!
//! Syndromes are only ever computed from random combinations of each dealer's sharings. Once the dealings
//! of a slice are fixed, receivers compute those combinations for its dealers, and every other holder deals
//! them directly. A witness knows the challenges, but that does not help it: zero syndromes mean that all
//! combinations agree with those of the `degree + 1` honest holders, and the dealers did not know them.
//!
//! Each slice has its own combinations. In a sum over slices, a dealer's witness of one slice could
//! cancel its error in another.
//!
//! A [merged](crate::merge) source has too few syndromes. So every holder also deals the combinations of each component
//! but the first, and those of the first follow from the merged ones. If all components have zero syndromes, the
//! merged combinations of these holders are correct, and if they determine the merged source, so are all others.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_field::{Fp, Matrix, add_scaled, dot_product, get_party_point};
use qpost_protocol::codec::hash_value;
use qpost_protocol::{ServerId, ServerSet};

use crate::coin::{CHALLENGE_COUNT, Coin};
use crate::merge::Merge;
use crate::quorum::Quorum;
use crate::reshare::{Checks, Dealings, Operation, Task, deal_tasks};
use crate::slices::{Reshared, Slice, SlicedTask};
use crate::{Channel, MpcError, Session, Step};

/// This server's shares of the combinations of each holder.
type Combinations = BTreeMap<ServerId, Vec<Fp>>;

/// Returns the combinations per slice. Outside a verification, the challenges come from a leader that is
/// trusted for progress, so nobody can try several, and the check that follows uses only one.
pub(crate) fn get_challenge_count(task: &Task) -> usize {
    if task.checks == Checks::None { 1 } else { CHALLENGE_COUNT }
}

/// Returns dealings that have zero syndromes only if `results` are correct. They serve no other purpose.
///
/// `coin` must have been unpredictable to the dealers of `results`. It takes one exchange if any of them is sliced.
pub(crate) async fn exchange_witnesses<C: Channel>(
    session: &mut Session<C>,
    results: &[impl Borrow<Reshared> + Sync],
    coin: Coin,
) -> Result<Vec<Arc<Dealings>>, MpcError> {
    let (mut checked, mut sliced_tasks) = (Vec::new(), Vec::new());
    for result in results {
        match result.borrow() {
            Reshared::Whole(dealings) => checked.push(dealings.clone()),
            Reshared::Sliced(sliced) => sliced_tasks.push(sliced),
        }
    }
    if sliced_tasks.is_empty() {
        return Ok(checked);
    }
    let (mut stream, mut quorum) = (coin.create_stream("witnesses"), Quorum::default());
    let (mut tasks, mut dealt_combinations) = (Vec::new(), Vec::new());
    for sliced in &sliced_tasks {
        if sliced.task.checks != Checks::None {
            quorum.require_count(&sliced.task.holders, sliced.task.min_dealer_count);
        }
        let challenge_count = get_challenge_count(&sliced.task);
        let draw_weights =
            |slice: &Slice| Matrix::from_fn(challenge_count, slice.sharings.len(), |_, _| stream.next_element());
        let all_weights: Vec<Matrix> = sliced.slices.iter().map(draw_weights).collect();
        for (slice, weights) in sliced.slices.iter().zip(&all_weights) {
            tasks.push(create_witness_task(sliced, slice, weights, session.config.own_id));
            dealt_combinations.push(combine_shares(slice, weights));
        }
        tasks.extend(sliced.task.merge.map(|merge| create_component_task(sliced, merge, &all_weights)));
    }
    let mut witnesses = deal_tasks(session, Step::Witnesses, tasks, quorum).await?.into_iter();

    let (mut dealt_combinations, transcript) = (dealt_combinations.into_iter(), session.get_transcript());
    for sliced in sliced_tasks {
        let mut slices: Vec<Combinations> = dealt_combinations.by_ref().take(sliced.slices.len()).collect();
        // Slices with the same dealers share one parity check. Without failures, that is all of them.
        let mut groups: BTreeMap<ServerSet, Combinations> = BTreeMap::new();
        for (combinations, witnesses) in slices.iter_mut().zip(witnesses.by_ref()) {
            combinations.extend(witnesses.dealers.iter().zip(witnesses.iter_shares().map(<[Fp]>::to_vec)));
            let group = groups.entry(combinations.keys().copied().collect()).or_default();
            combinations.iter().for_each(|(&dealer, shares)| group.entry(dealer).or_default().extend(shares));
        }
        let components = sliced.task.merge.and_then(|merge| {
            Some((Operation::Transpose(merge.first), separate_components(merge, &slices, witnesses.next()?.as_ref())))
        });
        for (operation, combinations) in
            groups.into_values().map(|group| (sliced.task.operation, group)).chain(components)
        {
            let dealers: ServerSet = combinations.keys().copied().collect();
            let sharing_count = combinations.values().next().map_or(0, Vec::len);
            let shares = Matrix::from_vec(dealers.len(), sharing_count, combinations.into_values().flatten().collect());
            let coin = Coin(hash_value("witness location", &(transcript, checked.len())));
            let Task { checks, layout, min_dealer_count, .. } = sliced.task;
            checked.push(Arc::new(Dealings {
                operation,
                checks,
                layout,
                dealers,
                min_dealer_count,
                shares,
                mask: None,
                coin,
            }));
        }
    }
    Ok(checked)
}

/// Returns the combinations of the part of `secrets` that belongs to `slice`. `weights` has one row per challenge.
fn combine_secrets(sliced: &SlicedTask, secrets: &[Fp], slice: &Slice, weights: &Matrix) -> Vec<Fp> {
    let secrets = sliced.select_secrets(secrets, slice).to_vec();
    weights.multiply(&Matrix::from_vec(slice.sharings.len(), sliced.task.layout.lanes, secrets)).into_vec()
}

/// Returns the task of the holders that have not dealt `slice`.
fn create_witness_task(sliced: &SlicedTask, slice: &Slice, weights: &Matrix, own_id: ServerId) -> Task {
    let witnesses = sliced.task.holders.difference(&slice.get_dealers());
    let secrets = sliced.task.secrets.as_ref().filter(|_| witnesses.contains(own_id));
    sliced.create_task(witnesses, weights.row_count(), secrets.map(|all| combine_secrets(sliced, all, slice, weights)))
}

/// Returns the task in which every holder deals, for each component but the first, the combinations of each slice.
fn create_component_task(sliced: &SlicedTask, merge: Merge, all_weights: &[Matrix]) -> Task {
    let secrets = sliced.task.component_secrets.iter().flat_map(|secrets| {
        sliced
            .slices
            .iter()
            .zip(all_weights)
            .flat_map(|(slice, weights)| combine_secrets(sliced, secrets, slice, weights))
    });
    let sharing_count = (merge.component_count - 1) * all_weights.iter().map(Matrix::row_count).sum::<usize>();
    let secrets = sliced.task.secrets.is_some().then(|| secrets.collect());
    sliced.create_task(sliced.task.holders.clone(), sharing_count, secrets)
}

/// Returns the combinations of all components, for each dealer of `witnesses`, the result of the component task.
/// `slices` has the combinations of the merged source, which each of these dealers has dealt or witnessed.
fn separate_components(merge: Merge, slices: &[Combinations], witnesses: &Dealings) -> Combinations {
    let separate_row = |(dealer, others): (ServerId, &[Fp])| {
        let mut remainder: Vec<Fp> = slices.iter().filter_map(|slice| slice.get(&dealer)).flatten().copied().collect();
        let point = get_party_point(dealer.0);
        for (component, shares) in (1..).zip(others.chunks(remainder.len())) {
            add_scaled(&mut remainder, -merge.compute_weight(component, point), shares);
        }
        let factor = merge.compute_weight(0, point).inverse().expect("no party's point is a lane's");
        (dealer, remainder.into_iter().map(|share| share * factor).chain(others.iter().copied()).collect())
    };
    witnesses.dealers.iter().zip(witnesses.iter_shares()).map(separate_row).collect()
}

fn combine_shares(slice: &Slice, weights: &Matrix) -> Combinations {
    let combine_row = |shares| weights.iter_rows().map(|row| dot_product(row, shares)).collect();
    slice.collect_shares().into_iter().map(|(dealer, shares)| (dealer, combine_row(shares))).collect()
}
