//! Witnesses, which give a request that was dealt in slices the syndromes of all its holders.
//!
//! Syndromes are only ever computed from random combinations of each dealer's sharings. Once the dealings
//! of a slice are fixed, receivers compute those combinations for its dealers, and every other holder deals
//! them directly. A witness knows the challenges, but that does not help it: zero syndromes mean that all
//! combinations agree with those of the `degree + 1` honest holders, and the dealers did not know them.
//!
//! Each slice has its own combinations. In a sum over slices, a dealer's witness of one slice could
//! cancel its error in another.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_field::{Fp, Matrix, dot_product};
use qpost_protocol::codec::hash_value;
use qpost_protocol::{ServerId, ServerSet};

use crate::coin::{CHALLENGE_COUNT, Coin};
use crate::quorum::Quorum;
use crate::reshare::{Checks, Dealings, Task, deal_tasks};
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
        for slice in &sliced.slices {
            let weights =
                Matrix::from_fn(get_challenge_count(&sliced.task), slice.sharings.len(), |_, _| stream.next_element());
            tasks.push(create_witness_task(sliced, slice, &weights, session.config.own_id));
            dealt_combinations.push(combine_shares(slice, &weights));
        }
    }
    let witnesses = deal_tasks(session, Step::Witnesses, tasks, quorum).await?;

    let mut slices = dealt_combinations.into_iter().zip(witnesses);
    for sliced in sliced_tasks {
        // Slices with the same dealers share one parity check. Without failures, that is all of them.
        let mut groups: BTreeMap<ServerSet, Combinations> = BTreeMap::new();
        for (mut combinations, witnesses) in slices.by_ref().take(sliced.slices.len()) {
            combinations.extend(witnesses.dealers.iter().zip(witnesses.iter_shares().map(<[Fp]>::to_vec)));
            let group = groups.entry(combinations.keys().copied().collect()).or_default();
            combinations.into_iter().for_each(|(dealer, shares)| group.entry(dealer).or_default().extend(shares));
        }
        for (dealers, combinations) in groups {
            let sharing_count = combinations.values().next().map_or(0, Vec::len);
            let shares = Matrix::from_vec(dealers.len(), sharing_count, combinations.into_values().flatten().collect());
            let coin = Coin(hash_value("witness location", &(session.get_transcript(), checked.len())));
            let Task { operation, checks, layout, .. } = sliced.task;
            checked.push(Arc::new(Dealings { operation, checks, layout, dealers, shares, masks: Vec::new(), coin }));
        }
    }
    Ok(checked)
}

/// Returns the task of the holders that have not dealt `slice`. `weights` has one row per challenge.
fn create_witness_task(sliced: &SlicedTask, slice: &Slice, weights: &Matrix, own_id: ServerId) -> Task {
    let witnesses = sliced.task.holders.difference(&slice.get_dealers());
    let secrets = sliced.get_secrets(slice).filter(|_| witnesses.contains(own_id)).map(|secrets| {
        weights.multiply(&Matrix::from_vec(slice.sharings.len(), sliced.task.layout.lanes, secrets.to_vec())).into_vec()
    });
    sliced.create_task(witnesses, weights.row_count(), secrets)
}

fn combine_shares(slice: &Slice, weights: &Matrix) -> Combinations {
    let combine_row = |shares| weights.iter_rows().map(|row| dot_product(row, shares)).collect();
    slice.collect_shares().into_iter().map(|(dealer, shares)| (dealer, combine_row(shares))).collect()
}
