//! The results of a round: the shuffled bodies, which become rows of the dropbox, and the updated mailboxes.

mod deliver;
mod mailbox;
mod rows;
#[cfg(test)]
mod tests;

use std::ops::Range;

use qpost_field::{Elements, Fp, Prf};
use qpost_protocol::index::STAMP_INDEX;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, CellLayout};
use qpost_protocol::position::Position;
use qpost_protocol::{Digest, ServerSet};
use serde::{Deserialize, Serialize};

use self::deliver::Addresses;
pub(crate) use self::deliver::Delivery;
pub use self::deliver::PreviousMailboxes;
pub use self::mailbox::{MailboxLayout, MailboxShares};
pub use self::rows::{BodyLayout, RowEncoder, RowPart, decode_rows};
use crate::error::require_argument;
use crate::layer::{Shared, take_array};
use crate::products::{Factors, LeftFactor, ProductChecks};
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor, balance_lanes, get_commit_quorum};

/// Where the cells of a round go. Everything but the shares is the same on all participants.
pub struct Destination {
    /// The mailboxes so far, or `None` if they are all zero.
    pub mailboxes: Option<PreviousMailboxes>,
    /// The number of mailboxes after the round.
    pub client_capacity: usize,
    /// The number of the first new dropbox row.
    pub first_row: u64,
    /// Replaces the last element of every body. See [`qpost_protocol::index::encode_stamp`].
    pub stamp: Fp,
    /// The receivers beyond the commit quorum for which the layers of the results wait.
    pub spare_holder_count: usize,
}

/// The verified outcome of a round's attempt. Servers with the same `transcript` agree on every public field.
pub struct RoundOutput {
    /// The layout of the shuffled bodies.
    pub body_layout: BodyLayout,
    /// The layout of the updated mailboxes.
    pub mailbox_layout: MailboxLayout,
    /// The servers that may hold shares.
    pub holders: ServerSet,
    /// The holders that send shares of the rows unasked. Light servers do only if the others are too few.
    pub row_senders: ServerSet,
    /// This server's shares, or `None` if it was too late to receive them.
    pub shares: Option<RoundShares>,
    /// The hash of the attempt's dealer sets, coins and opened values.
    pub transcript: Digest,
}

/// One server's shares of the results of a round.
#[derive(Clone, Serialize, Deserialize)]
pub struct RoundShares {
    /// The input of a [`RowEncoder`]. They must stay secret unless the ledger commits this attempt.
    pub bodies: Elements,
    /// The updated mailboxes.
    pub mailboxes: MailboxShares,
}

/// The input of the second stage.
pub(crate) struct SecondStage {
    /// `[w / stripe_count, b; (w % stripe_count, j)]`.
    pub cells: Shared,
    /// `[m, b; (stripe, j)]`: in block j, position b moves to position m.
    pub permutations: Shared,
    /// The elements of one cell that share the lanes.
    pub stripe_count: usize,
    /// The products so far.
    pub checks: ProductChecks,
}

impl SecondStage {
    /// Returns each range of elements of the permuted cells as `[w, j; m]`, with the given lanes.
    async fn permute_elements<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        ranges: [(Range<usize>, usize); 2],
    ) -> Result<[Shared; 2], MpcError> {
        let stripe_count = self.stripe_count;
        let products = ranges.clone().map(|(elements, lanes)| {
            let planes = elements.start / stripe_count..elements.end.div_ceil(stripe_count);
            let factors = self.cells.as_ref().zip(self.permutations.clone());
            (
                factors.map(|(cells, matrices)| Factors::new(LeftFactor::Dense(matrices), cells.slice_planes(planes))),
                lanes,
            )
        });
        let results = self.checks.run_layer(session, Step::SecondStage, &products, Vec::new()).await?;
        let select_elements = |(result, (elements, _)): (Shared, (Range<usize>, _))| {
            let (plane_count, start) = (result.get_layout().plane_count * stripe_count, elements.start % stripe_count);
            result.map(|result| result.reshape_planes(plane_count).slice_planes(start..start + elements.len()))
        };
        Ok(take_array(&mut results.into_iter().zip(ranges).map(select_elements).collect()))
    }
}

/// Runs the second stage, delivers the cells, and verifies all products. The cell at position m of block j is cell
/// `m * block_count + j` of the new rows.
pub(crate) async fn run_second_stage<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    mut stage: SecondStage,
    cell_layout: CellLayout,
    Destination { mailboxes, client_capacity, first_row, stamp, spare_holder_count }: Destination,
) -> Result<RoundOutput, MpcError> {
    let previous = mailboxes.as_ref().map(|mailboxes| (mailboxes.layout, &mailboxes.holders));
    require_argument(previous.is_none_or(|(layout, _)| layout.is_valid()), "the mailbox layout is out of range")?;
    session.extend_transcript(&("deliver", previous, client_capacity, first_row, stamp));
    let Layout { row_count: block_size, column_count, .. } = stage.cells.get_layout();
    let block_count = column_count / stage.stripe_count;
    // A server stores the round only if it receives the layers of both the bodies and the mailboxes.
    let body_lanes = balance_lanes(block_size, lanes.body);
    let holder_count = spare_holder_count
        + get_commit_quorum(session.config.member_count, session.config.threshold, body_lanes, lanes.mailbox);
    session.require_holders(session.config.participants.clone(), holder_count);
    let digit_elements = CellLayout::HIGH_DIGIT_INDEX..cell_layout.get_element_count();
    let ranges = [(0..BODY_ELEMENTS, body_lanes), (digit_elements, lanes.fit_columns(block_size))];
    let [bodies, digits] = stage.permute_elements(session, ranges).await?;
    let mut checks = stage.checks;
    session.require_holders(ServerSet::default(), 0);

    let delivery = Delivery::choose(client_capacity, block_count * digits.get_layout().get_tile_count(), lanes);
    let points = (0..block_count).flat_map(|block| (0..block_size).map(move |position| position * block_count + block));
    let points =
        points.map(|index| Position { row: first_row + (index / COLUMN_COUNT) as u64, column: index % COLUMN_COUNT });
    let points = points.map(Position::to_element).collect();
    let addresses = Addresses { digits, high_digit_base: cell_layout.high_digit_base, points };
    let previous = mailboxes.map(|mailboxes| delivery.arrange_previous(mailboxes));
    let sources = [delivery.arrange_digits(&addresses)].into_iter().chain(previous.clone());
    let sources = sources.zip([delivery.get_lanes(); 2]).collect();
    let factors = Shared::zip_all(checks.run_linear_layer(session, Step::Addresses, sources).await?)
        .map(|mut results| delivery.factor_mailboxes(results.remove(0), addresses.points.clone(), results.pop()));

    session.require_holders(bodies.get_holders().clone(), holder_count);
    let (products, own_point) = (&[(factors, lanes.mailbox)], session.get_own_point());
    let build_equation = |results: &[Shared], stream: &mut Prf| {
        delivery.build_equation(&addresses, (previous.as_ref(), &results[0]), own_point, stream)
    };
    let mailboxes =
        checks.run_layer_with_equation(session, Step::Mailboxes, products, Vec::new(), build_equation).await?.remove(0);
    session.require_holders(ServerSet::default(), 0);
    checks.verify_all(session).await?;

    let body_layout = BodyLayout::from_tensor_layout(bodies.get_layout());
    let Layout { lanes, degree, .. } = mailboxes.get_layout();
    let holders = bodies.get_holders().intersection(mailboxes.get_holders());
    let mut row_senders = holders.difference(&session.config.light_servers);
    if row_senders.len() < body_layout.count_first_senders(holders.len(), session.config.threshold) {
        row_senders = holders.clone();
    }
    let shares = bodies.zip(mailboxes).into_held().map(|(bodies, mailboxes)| RoundShares {
        bodies: apply_stamp(bodies, stamp).into_elements(),
        mailboxes: delivery.extract_mailboxes(&mailboxes),
    });
    let mailbox_layout = MailboxLayout { client_count: client_capacity, lanes, degree };
    Ok(RoundOutput { body_layout, mailbox_layout, holders, row_senders, shares, transcript: session.get_transcript() })
}

/// Overwrites one element of `bodies`, `[w, j; m]`. A constant polynomial shares `stamp` in every lane.
fn apply_stamp(mut bodies: Tensor, stamp: Fp) -> Tensor {
    (0..bodies.get_layout().get_tile_count()).for_each(|tile| bodies.get_plane_mut(tile, STAMP_INDEX).fill(stamp));
    bodies
}
