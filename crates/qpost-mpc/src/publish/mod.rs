//! The results of a round: the shuffled bodies, which become rows of the dropbox, and the updated mailboxes.

mod deliver;
mod mailbox;
mod rows;

use qpost_field::{Elements, Fp};
use qpost_protocol::index::STAMP_INDEX;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, CellLayout};
use qpost_protocol::position::Position;
use qpost_protocol::{Digest, ServerSet};
use serde::{Deserialize, Serialize};

pub(crate) use self::deliver::Delivery;
pub use self::deliver::PreviousMailboxes;
pub use self::mailbox::{MailboxLayout, MailboxShares};
pub use self::rows::{BodyLayout, RowEncoder, decode_rows};
use crate::error::require_argument;
use crate::layer::{Shared, take_array};
use crate::products::{Factors, ProductChecks};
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
    /// `[w, b; j]`.
    pub cells: Shared,
    /// `[m, b; j]`: in block j, position b moves to position m.
    pub permutations: Shared,
    /// The products so far.
    pub checks: ProductChecks,
}

/// Runs the second stage, delivers the cells, and verifies all products. The cell at position m of block j is cell
/// `m * block_count + j` of the new rows.
pub(crate) async fn run_second_stage<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    SecondStage { cells, permutations, mut checks }: SecondStage,
    cell_layout: CellLayout,
    Destination { mailboxes, client_capacity, first_row, stamp, spare_holder_count }: Destination,
) -> Result<RoundOutput, MpcError> {
    let previous = mailboxes.as_ref().map(|mailboxes| (mailboxes.layout, &mailboxes.holders));
    require_argument(previous.is_none_or(|(layout, _)| layout.is_valid()), "the mailbox layout is out of range")?;
    session.extend_transcript(&("deliver", previous, client_capacity, first_row, stamp));
    let Layout { row_count: block_size, column_count: block_count, .. } = cells.get_layout();
    let delivery = Delivery::choose(client_capacity, block_size * block_count, lanes);
    // A server stores the round only if it receives both of the next two layers.
    let body_lanes = balance_lanes(block_size, lanes.body);
    let commit_quorum =
        get_commit_quorum(session.config.member_count, session.config.threshold, body_lanes, lanes.mailbox);
    session.require_holders(session.config.participants.clone(), commit_quorum + spare_holder_count);

    let sources = cells.zip(permutations);
    let bodies = sources.as_ref().map(|(cells, permutations)| {
        let bodies = cells.gather_rows(BODY_ELEMENTS, block_size, |element, row| Some((element, row)));
        Factors::from_matrices(permutations.clone(), bodies)
    });
    let digits = sources.map(|(cells, right)| Factors {
        left: delivery.arrange_digits(&cells, cell_layout),
        right,
        addend: None,
    });
    let products = vec![(bodies, body_lanes), (digits, delivery.get_lanes())];
    let requests = Vec::from_iter(mailboxes.map(|mailboxes| delivery.request_previous(mailboxes)));
    let mut results = checks.run_layer(session, Step::SecondStage, products, requests).await?;
    let bodies = results.remove(0);
    session.require_holders(bodies.get_holders().clone(), commit_quorum + spare_holder_count);

    let positions = (0..block_size * block_count)
        .map(|index| Position { row: first_row + (index / COLUMN_COUNT) as u64, column: index % COLUMN_COUNT });
    let points = positions.map(Position::to_element).collect();
    let factors = Shared::zip_all(results).map(|mut results| {
        let digits = results.remove(0);
        delivery.factor_mailboxes(&digits, points, results.pop())
    });
    let [mailboxes] =
        take_array(&mut checks.run_layer(session, Step::Mailboxes, vec![(factors, lanes.mailbox)], Vec::new()).await?);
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
