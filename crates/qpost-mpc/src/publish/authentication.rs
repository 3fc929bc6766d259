//! Tags with which the results of a commit survive the absence of all but `degree + 1` of their holders.
//!
//! Syndromes need `threshold` further holders. Without them, a dealer can add errors that it knows to a reshare. A tag is
//! the inner product of some values with a random key. Keys and tags stay shared, so no dealer can predict the error
//! that a tag would need. The keys are tagged too, since an error in one would otherwise test a guess about the mail.

#[cfg(test)]
mod tests;

use qpost_field::{Elements, Fp};
use qpost_protocol::ServerSet;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{get_crash_tolerance, get_dealer_quorum};
use serde::{Deserialize, Serialize};

use super::rows::open_rows;
use super::{BodyLayout, MailboxLayout, MailboxShares, PreviousMailboxes, RoundShares};
use crate::coin::CHALLENGE_COUNT;
use crate::layer::{Request, Shared, run_layer};
use crate::products::is_product_zero;
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor};

/// One server's shares of the keys and the tags of one result.
#[derive(Clone, Serialize, Deserialize)]
struct TagShares {
    keys: Elements,
    tags: Elements,
}

/// One server's shares of the tags of a commit.
#[derive(Clone, Serialize, Deserialize)]
pub struct RoundTags {
    bodies: TagShares,
    mailboxes: TagShares,
}

/// Returns the side of the square in which the sharings of `layout` are arranged. That minimizes the keys and tags.
fn get_side_length(layout: Layout) -> usize {
    layout.row_count.isqrt() + 1
}

/// Returns `[key, b; lane]`.
fn get_key_layout(values: Layout) -> Layout {
    Layout { plane_count: CHALLENGE_COUNT, row_count: get_side_length(values), ..values }
}

/// Returns `[1, lane; tag]`.
fn get_tag_layout(values: Layout) -> Layout {
    let column_count = CHALLENGE_COUNT * (CHALLENGE_COUNT + get_side_length(values));
    Layout { row_count: values.lanes, column_count, ..values }
}

/// Returns the planes of `keys`, followed by the square of `values`, `[1, sharing; lane]`.
fn arrange_planes(keys: &Tensor, values: &Tensor) -> Tensor {
    let (count, side) = (values.get_layout().row_count, keys.get_layout().row_count);
    let get_source = |plane, row| Some((0, (0..count).nth(plane * side + row)?));
    keys.concatenate_planes(&values.gather_rows(side, side, get_source))
}

/// Returns the inner product of each of `planes` with each key, as `[1, tag; lane]` with the degree of a product.
fn multiply_keys(planes: &Tensor) -> Tensor {
    planes.multiply_columns(&planes.slice_planes(0..CHALLENGE_COUNT).swap_planes_and_rows()).reshape_planes(1)
}

/// Requests the transposition of `source` with its own lanes, and without a check of the values.
fn request_unchecked(source: Shared) -> Request {
    let lanes = source.get_layout().lanes;
    Request::transpose(source, lanes).defer_value_check()
}

/// Returns whether sharings of `degree` can lose their dealer quorum if 30% of the largest network with `threshold` fail,
/// and 5% of `participant_count` servers, rounded to the nearest, were late. With threshold 1, the joint join of a second
/// server of each operator can double the network and the threshold before the next commit.
pub fn are_tags_needed(participant_count: usize, threshold: usize, degree: usize) -> bool {
    let loses_quorum = |threshold, server_count| {
        participant_count - (participant_count + 9) / 20
            < get_dealer_quorum(threshold, degree) + get_crash_tolerance(server_count)
    };
    loses_quorum(threshold, 5 * threshold + 4) || (threshold == 1 && loses_quorum(2, (2 * participant_count).min(14)))
}

/// Requests the keys of up to `sharing_count` sharings with `lanes`.
pub(super) fn request_keys(sharing_count: usize, lanes: usize) -> Request {
    let Layout { plane_count, row_count, .. } = get_key_layout(Layout::new([1, sharing_count, lanes], lanes, 0));
    Request::randomize([plane_count, row_count, lanes], lanes)
}

/// The keys of one result, whose tags are being dealt.
pub(super) struct TagKeys(Shared);

impl TagKeys {
    /// Requests the tags of `values`, `[1, sharing; lane]`, with the result `keys` of [`request_keys`]. An error in a tag only
    /// fails a recovery.
    pub fn request_tags(keys: Shared, values: Shared) -> (Self, Request) {
        let side = get_side_length(values.get_layout());
        assert!(side <= keys.get_layout().row_count, "values has more sharings than its keys were requested for");
        let keys = keys.map(|keys| keys.slice_rows(0..side));
        let tags = keys.as_ref().zip(values).map(|(keys, values)| multiply_keys(&arrange_planes(keys, &values)));
        (Self(keys), request_unchecked(tags))
    }

    fn add_tags(self, tags: Shared) -> Option<TagShares> {
        let (keys, tags) = self.0.zip(tags).into_held()?;
        Some(TagShares { keys: keys.into_elements(), tags: tags.into_elements() })
    }
}

impl RoundTags {
    /// `keys` and `tags` are those of the bodies, and then of the mailboxes. Returns `None` if this server lacks a share of any.
    pub(super) fn from_results(keys: Vec<TagKeys>, tags: Vec<Shared>) -> Option<Self> {
        let mut shares = keys.into_iter().zip(tags).map(|(keys, tags)| keys.add_tags(tags));
        Some(Self { bodies: shares.next()??, mailboxes: shares.next()?? })
    }
}

/// Reshares the values of `layout`, `[1, sharing; lane]`, from `holders` to all participants, and verifies their tags.
/// It reveals only whether a dealer has added an error.
async fn recover_values<C: Channel>(
    session: &mut Session<C>,
    check_lanes: usize,
    (layout, holders): (Layout, &ServerSet),
    shares: Option<(&[Fp], &TagShares)>,
) -> Result<Shared, MpcError> {
    let wrap_shares = |layout, shares: Option<&[Fp]>| {
        Shared::new(layout, holders.clone(), shares.and_then(|shares| Tensor::from_shares(layout, shares.to_vec())))
    };
    let values = wrap_shares(layout, shares.map(|(values, _)| values));
    let keys = wrap_shares(get_key_layout(layout), shares.map(|(_, own)| &own.keys[..]));
    let tags = wrap_shares(get_tag_layout(layout), shares.map(|(_, own)| &own.tags[..]));
    let planes = keys.zip(values).map(|(keys, values)| arrange_planes(&keys, &values).reshape_planes(1));
    let [planes, tags] = run_layer(session, Step::Recovery, [planes, tags].map(request_unchecked)).await?;
    let [planes] = run_layer(session, Step::Recovery, [request_unchecked(planes)]).await?;

    let side = get_side_length(layout);
    let errors = planes.clone().zip(tags).map(|(planes, mut errors)| {
        errors.get_shares_mut().iter_mut().for_each(|share| *share = -*share);
        errors.add_tensor(&multiply_keys(&planes.reshape_planes(CHALLENGE_COUNT + side)));
        errors
    });
    if !is_product_zero(session, Step::Recovery, errors, check_lanes).await? {
        return session.abort_on_error(Err(MpcError::NonzeroSyndrome));
    }
    let start = CHALLENGE_COUNT * side;
    Ok(planes.map(|planes| planes.slice_rows(start..start + layout.row_count)))
}

/// Moves the mailboxes of the latest commit from `holders`, which have its tags, to all participants.
pub async fn recover_mailboxes<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    (layout, holders): (MailboxLayout, &ServerSet),
    shares: Option<&RoundShares>,
) -> Result<PreviousMailboxes, MpcError> {
    let shares = shares.and_then(|own| Some((own.mailboxes.get_elements(), &own.tags.as_ref()?.mailboxes)));
    let values = recover_values(session, lanes.check, (layout.get_flat_layout(), holders), shares).await?;
    let (layout, holders) =
        (MailboxLayout { degree: values.get_layout().degree, ..layout }, values.get_holders().clone());
    let shares = values.into_held().and_then(|values| MailboxShares::new(layout, values.into_elements()));
    Ok(PreviousMailboxes { layout: layout.get_total_layout(), holders, shares: shares.map(MailboxShares::into_total) })
}

/// Publishes the bodies of the latest commit from `holders`, which have its tags. Returns this server's rows in each of
/// `codes`. The ledger must have recorded that commit.
pub async fn recover_rows<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    (layout, holders): (BodyLayout, &ServerSet),
    shares: Option<&RoundShares>,
    codes: &[Code],
) -> Result<Vec<Vec<Fp>>, MpcError> {
    let shares = shares.and_then(|own| Some((&own.bodies[..], &own.tags.as_ref()?.bodies)));
    let bodies = recover_values(session, lanes.check, (layout.get_flat_layout(), holders), shares).await?;
    let (layout, mut rows) = (BodyLayout { degree: bodies.get_layout().degree, ..layout }, Vec::new());
    for &code in codes {
        rows.push(open_rows(session, layout, &bodies, code).await?.concat());
    }
    Ok(rows)
}
