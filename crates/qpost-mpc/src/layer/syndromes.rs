//! Location of the dealers of wrong values, after a nonzero syndrome.

use qpost_field::{Fp, compute_parity_matrix, locate_errors_from_syndromes};
use qpost_protocol::ServerSet;
use qpost_protocol::codec::hash_value;

use super::check::{combine_syndromes, compress_dealings, list_syndrome_layouts};
use super::open::open_shares;
use super::{Checked, Plan};
use crate::coin::Coin;
use crate::session::{get_server_points, select_servers};
use crate::{Channel, Layout, MpcError, OpenedTensor, Session, Step};

/// Accuses the dealers that have certainly dealt wrong values, and bars them from later layers. Returns the dealings of
/// the others, if those are a quorum and their syndromes are zero. The honest dealers must hold consistent shares.
pub(super) async fn remove_wrong_dealers<C: Channel>(
    session: &mut Session<C>,
    plan: &Plan<'_>,
    checked: Checked,
) -> Result<Option<Checked>, MpcError> {
    let wrong_dealers = locate_wrong_dealers(session, plan, &checked).await?;
    session.convict_servers(&wrong_dealers);
    let dealers = checked.dealers.difference(&wrong_dealers);
    if wrong_dealers.is_empty() || !plan.quorum.is_met_by(&dealers) {
        return Ok(None);
    }
    let dealings = checked.dealings.map(|mut all_dealings| {
        all_dealings.iter_mut().for_each(|dealings| dealings.retain_dealers(&dealers));
        all_dealings
    });
    // These challenges are independent of those that have selected the dealers.
    let coin = Coin(hash_value("remaining dealers", &checked.coin.0));
    let syndromes = dealings.as_ref().map(|dealings| {
        let combinations = compress_dealings(dealings, &mut coin.create_stream("sharings"));
        combine_syndromes(&plan.parts, dealings, &combinations, coin).concat()
    });
    let syndromes = open_shares(session, Step::DealerSyndromes, list_syndrome_layouts(&plan.parts), syndromes).await?;
    let has_zero_syndromes = syndromes.iter().all(OpenedTensor::is_zero);
    Ok(has_zero_syndromes.then_some(Checked { dealers, dealings, coin: checked.coin, has_zero_syndromes }))
}

/// Opens all syndromes of one combination of each part, and decodes each lane. They depend only on errors.
async fn locate_wrong_dealers<C: Channel>(
    session: &mut Session<C>,
    plan: &Plan<'_>,
    checked: &Checked,
) -> Result<ServerSet, MpcError> {
    let (mut codes, mut layouts) = (Vec::new(), Vec::new());
    for (index, part) in plan.parts.iter().enumerate() {
        let Some(source) = part.source.filter(|_| part.has_syndromes) else { continue };
        let dealers = checked.dealers.intersection(&part.holders);
        let parity = compute_parity_matrix(&get_server_points(&dealers), source.degree);
        layouts.push(Layout {
            plane_count: 1,
            row_count: parity.row_count(),
            column_count: part.layout.lanes,
            ..part.layout
        });
        codes.push((index, dealers, parity));
    }
    let syndromes = checked.dealings.as_ref().map(|dealings| {
        let combinations = compress_dealings(dealings, &mut checked.coin.create_stream("location"));
        codes.iter().flat_map(|(index, _, parity)| parity.multiply_vector(combinations[*index].row(0))).collect()
    });
    let opened = open_shares(session, Step::DealerSyndromes, layouts, syndromes).await?;

    let mut wrong_dealers = ServerSet::default();
    for ((_, dealers, _), opened) in codes.iter().zip(opened) {
        let points = get_server_points(dealers);
        for lane in 0..opened.layout.lanes {
            let syndromes: &[Fp] = opened.values.row(lane);
            // With `threshold` further syndromes, no other Byzantine dealers can have produced the same ones.
            let errors = locate_errors_from_syndromes(&points, syndromes)
                .filter(|errors| errors.len() + session.config.threshold <= syndromes.len());
            wrong_dealers = wrong_dealers.union(&select_servers(dealers, &errors.unwrap_or_default()));
        }
    }
    Ok(wrong_dealers)
}
