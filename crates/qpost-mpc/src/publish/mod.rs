//! The results of a round: the shuffled bodies and the entries, which become rows of the dropbox, and the updated mailboxes.

mod authentication;
mod deliver;
mod entries;
mod mailbox;
mod merging;
mod partition;
mod rows;

use std::ops::Range;

use qpost_field::{Elements, Fp, Prf};
use qpost_protocol::mailbox::SumSet;
use qpost_protocol::parameters::{BODY_ELEMENTS, get_degree};
use qpost_protocol::table::CommitLines;
use qpost_protocol::{Digest, ServerSet};
use serde::{Deserialize, Serialize};

pub use self::authentication::{RoundTags, are_tags_needed, recover_mailboxes, recover_rows};
use self::authentication::{TagKeys, request_keys};
pub use self::deliver::PreviousMailboxes;
pub(crate) use self::deliver::{Addresses, Delivery, DeliveryInputs};
use self::entries::ENTRY_PLANES;
pub(crate) use self::entries::{assemble_bodies, replace_tags};
pub use self::mailbox::{MailboxLayout, MailboxShares};
pub(crate) use self::merging::get_merged_layout;
use self::partition::add_difference;
pub use self::partition::{PartitionUpdate, PreviousPartition, ResharePolicy};
pub use self::rows::{BodyLayout, RowEncoder, RowPart, decode_rows};
use crate::error::require_argument;
use crate::layer::{Request, Shared, run_requests, take_array};
use crate::products::{Factors, LeftFactor, ProductChecks, build_product_equation};
use crate::{Channel, Lanes, Layout, MpcError, Session, Step, Tensor, balance_lanes, get_commit_quorum};

/// Where the cells of a round go. Everything but the shares is the same on all participants.
pub struct Destination {
    /// The total of the mailboxes so far, or `None` if they are all zero.
    pub mailboxes: Option<PreviousMailboxes>,
    /// Whether the holders of `mailboxes` add to their shares, if the lanes allow it. That saves their reshare, but no other
    /// server gets shares of the round.
    pub keeps_mailboxes: bool,
    /// The number of mailboxes after the round.
    pub client_capacity: usize,
    /// The partition that also gets the cells, if the mailboxes have partitions.
    pub partition: Option<PreviousPartition>,
    /// The number of the first new dropbox row.
    pub first_row: u64,
    /// The number of the first new line of the sender table.
    pub first_line: u64,
    /// The receivers beyond the commit quorum for which the layer of the results waits.
    pub spare_holder_count: usize,
}

impl Destination {
    pub(crate) fn extend_transcript<C: Channel>(&self, session: &mut Session<C>) -> Result<(), MpcError> {
        let previous = self.mailboxes.as_ref().map(|mailboxes| (mailboxes.layout, &mailboxes.holders));
        session.extend_transcript(&(
            "deliver",
            previous,
            self.keeps_mailboxes,
            self.client_capacity,
            self.first_row,
            self.first_line,
        ));
        let partition = self.partition.as_ref().and_then(|partition| partition.sums.as_ref());
        if let Some(PreviousPartition { reshare_policy, allows_addition, .. }) = self.partition {
            let sums = partition.map(|sums| (sums.layout, &sums.holders));
            session.extend_transcript(&("partition", sums, reshare_policy, allows_addition));
        }
        let is_valid_total = |layout: MailboxLayout| layout.is_valid() && layout.get_total_layout() == layout;
        require_argument(
            previous.is_none_or(|(layout, _)| is_valid_total(layout)),
            "the mailbox layout is out of range",
        )?;
        let is_valid_partition = |layout: MailboxLayout| layout.is_valid() && layout.sum_set == SumSet::All;
        let message = "the layout of the partition is out of range";
        require_argument(partition.is_none_or(|sums| is_valid_partition(sums.layout)), message)
    }

    /// Returns the layout of the new mailboxes.
    fn get_mailbox_layout(&self, threshold: usize, lanes: usize) -> MailboxLayout {
        let (client_count, degree) = (self.client_capacity, get_degree(threshold, lanes));
        MailboxLayout { client_count, lanes, degree, sum_set: SumSet::All }
    }

    /// Returns the previous mailboxes if they are kept, which needs the layout of the new ones.
    fn find_kept_mailboxes(&self, threshold: usize, lanes: usize) -> Option<&PreviousMailboxes> {
        let layout = self.get_mailbox_layout(threshold, lanes);
        self.mailboxes.as_ref().filter(|mailboxes| self.keeps_mailboxes && mailboxes.layout == layout)
    }

    /// Makes the next layer wait for enough receivers to commit the round.
    fn require_holders<C: Channel>(&self, session: &mut Session<C>, lanes: [usize; 2]) {
        let config = &session.config;
        let quorum = get_commit_quorum(config.member_count, config.participants.len(), config.threshold, lanes);
        let kept = self.find_kept_mailboxes(config.threshold, lanes[1]);
        let candidates = kept.map_or(&config.participants, |kept| &kept.holders).clone();
        session.require_holders(candidates, quorum + self.spare_holder_count);
    }
}

/// The verified outcome of a round's attempt. Servers with the same `transcript` agree on every public field.
pub struct RoundOutput {
    /// The layout of the shuffled bodies.
    pub body_layout: BodyLayout,
    /// The layout of the updated mailboxes.
    pub mailbox_layout: MailboxLayout,
    /// What the round has done to [`Destination::partition`].
    pub partition_update: Option<PartitionUpdate>,
    /// This server's shares of that partition, if they have changed and it holds them. They have `mailbox_layout`.
    pub partition_shares: Option<MailboxShares>,
    /// The servers that may hold shares.
    pub holders: ServerSet,
    /// The participants that hold none because they lacked the kept mailboxes.
    pub non_holders: ServerSet,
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
    /// Their tags, if [`are_tags_needed`].
    pub tags: Option<RoundTags>,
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
    /// Returns the factors of `elements` of the permuted cells.
    fn factor_elements(&self, elements: &Range<usize>) -> Shared<Factors> {
        let planes = elements.start / self.stripe_count..elements.end.div_ceil(self.stripe_count);
        (self.cells.as_ref().zip(self.permutations.clone()))
            .map(|(cells, matrices)| Factors::new(LeftFactor::Dense(matrices), cells.slice_planes(planes)))
    }

    /// Turns the transposed product of those factors into `[w, j; m]`.
    fn extract_elements(&self, result: Shared, elements: &Range<usize>) -> Shared {
        let (plane_count, start) =
            (result.get_layout().plane_count * self.stripe_count, elements.start % self.stripe_count);
        result.map(|cells| cells.reshape_planes(plane_count).slice_planes(start..start + elements.len()))
    }

    /// Returns `elements` of the permuted cells as `[w, j; m]`, with `lanes`.
    pub async fn permute_elements<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        elements: Range<usize>,
        lanes: usize,
    ) -> Result<Shared, MpcError> {
        let products = [(self.factor_elements(&elements), lanes)];
        let result = self.checks.run_layer(session, Step::SecondStage, &products, Vec::new()).await?.remove(0);
        Ok(self.extract_elements(result, &elements))
    }
}

/// Adds the cells of `addresses` to the mailboxes, permutes their first `element_count` elements, and verifies all products.
///
/// `assemble_bodies` gets those as `[w, j; m]`, and the transpositions of `others`. The cell at position m of block j is
/// cell `m * block_count + j` of the new rows.
pub(crate) async fn deliver_cells<C: Channel>(
    session: &mut Session<C>,
    lanes: Lanes,
    (mut stage, element_count, others): (SecondStage, usize, Vec<Shared>),
    addresses: Addresses,
    destination: Destination,
    assemble_bodies: impl FnOnce(Shared, Vec<Shared>) -> (Shared, CommitLines),
) -> Result<RoundOutput, MpcError> {
    let mut checks = std::mem::take(&mut stage.checks);
    let is_kept = destination.find_kept_mailboxes(session.config.threshold, lanes.mailbox).is_some();
    let reshared = destination.mailboxes.as_ref().filter(|_| !is_kept);
    let digits = addresses.digits.each_ref().map(Shared::get_layout);
    let inputs = DeliveryInputs {
        client_count: destination.client_capacity,
        digits: digits[0],
        previous: reshared.map(|mailboxes| mailboxes.layout),
        allows_merging: !session.config.is_robust && get_merged_layout(digits).is_some(),
    };
    let delivery = Delivery::choose(inputs, lanes);
    let mailbox_layout = destination.get_mailbox_layout(session.config.threshold, lanes.mailbox);
    let previous_layout = destination.mailboxes.as_ref().map(|mailboxes| mailboxes.layout);
    let partition_update =
        destination.partition.as_ref().map(|partition| partition.choose_update(previous_layout, mailbox_layout));
    let partition = destination.partition.as_ref().and_then(|partition| partition.sums.as_ref());
    let [previous, partition_sums] =
        [reshared, partition.filter(|_| partition_update == Some(PartitionUpdate::Reshared))]
            .map(|sums| sums.map(|sums| delivery.arrange_previous(sums)));
    let (factors, difference) =
        delivery.factor_mailboxes(session, &mut checks, &addresses, (previous.as_ref(), partition_sums)).await?;

    // Both results are products with the same dealers, so they share a layer.
    let (elements, body_lanes) = (0..element_count, balance_lanes(stage.cells.get_layout().row_count, lanes.body));
    let products = [(stage.factor_elements(&elements), body_lanes), (factors, lanes.mailbox)];
    let mut requests = Vec::from_iter(others.into_iter().map(|source| Request::transpose(source, body_lanes)));
    let (threshold, max_lanes, other_count) = (session.config.threshold, body_lanes.max(lanes.mailbox), requests.len());
    #[cfg(test)]
    let difference =
        difference.map(|sums| crate::products::tests::inject_partition_error(sums, session, Step::Results));
    requests.extend(difference.map(|sums| Request::transpose(sums, lanes.mailbox)));
    let result_count = products.len() + requests.len();
    if are_tags_needed(session.config.participants.len(), threshold, get_degree(threshold, max_lanes)) {
        let Layout { row_count, column_count, .. } = stage.cells.get_layout();
        let body_count =
            (BODY_ELEMENTS + ENTRY_PLANES) * (column_count / stage.stripe_count) * row_count.div_ceil(body_lanes);
        let mailbox_count = mailbox_layout.client_count * mailbox_layout.get_row_count();
        requests.extend([request_keys(body_count, body_lanes), request_keys(mailbox_count, lanes.mailbox)]);
    }
    let own_point = session.get_own_point();
    let build_equation = |results: &[Shared], stream: &mut Prf| {
        let mut equation = build_product_equation(&products[..1], results, stream);
        equation.add_equation(delivery.build_equation(&addresses, (previous.as_ref(), &results[1]), own_point, stream));
        equation
    };
    destination.require_holders(session, [body_lanes, lanes.mailbox]);
    let mut results =
        checks.run_layer_with_equation(session, Step::Results, &products, requests, build_equation).await?;
    session.require_holders(ServerSet::default(), 0);
    drop(products);

    let (keys, difference) = (results.split_off(result_count), results.split_off(2 + other_count).pop());
    let (others, [bodies, mailboxes]) = (results.split_off(2), take_array(&mut results));
    let (bodies, lines) = assemble_bodies(stage.extract_elements(bodies, &elements), others);
    let body_layout = BodyLayout::from_tensor_layout(bodies.get_layout(), lines);
    let (mut mailboxes, mut non_holders) =
        (mailboxes.map(|sums| delivery.extract_mailboxes(&sums)), ServerSet::default());
    let reshared_partition = difference.map(|difference| {
        difference.zip(mailboxes.as_ref()).map(|(difference, addend)| {
            let mut sums = delivery.extract_mailboxes(&difference);
            sums.add_shares(Fp::ONE, addend);
            sums
        })
    });
    if let Some(previous @ PreviousMailboxes { holders, .. }) = destination.mailboxes.as_ref().filter(|_| is_kept) {
        // The new sums are a fresh sharing of every mailbox, so adding them also refreshes its shares.
        let shares = previous.find_shares().filter(|_| holders.contains(session.config.own_id));
        non_holders = session.config.participants.difference(holders);
        let kept = Shared::from_option(holders.clone(), shares.map(Some), || None);
        mailboxes = mailboxes.zip(kept).map(|(mut sums, kept)| {
            kept.inspect(|kept| sums.add_shares(Fp::ONE, kept));
            sums
        });
    }
    let flatten_shares =
        |layout, shares: &[Fp]| Tensor::from_shares(layout, shares.to_vec()).expect("the shares have the layout");
    let values = (!keys.is_empty()).then(|| {
        [
            bodies.as_ref().map(|bodies| flatten_shares(body_layout.get_flat_layout(), bodies.get_shares())),
            mailboxes.as_ref().map(|sums| flatten_shares(mailbox_layout.get_flat_layout(), sums.get_elements())),
        ]
    });
    let (keys, requests): (Vec<_>, Vec<_>) = keys
        .into_iter()
        .zip(values.into_iter().flatten())
        .map(|(keys, values)| TagKeys::request_tags(keys, values))
        .unzip();
    // The tags share the layer of the test only if they need no more dealers than the attempt's other products.
    let is_separate = session.config.is_robust || max_lanes > lanes.product;
    let (separate_requests, requests) = if is_separate { (requests, Vec::new()) } else { (Vec::new(), requests) };
    let mut tags = checks.verify_with_requests(session, requests).await?;
    let transcript = session.get_transcript();
    if !separate_requests.is_empty() {
        // The round commits without tags if this fails.
        tags = run_requests(session, Step::Tags, separate_requests)
            .await
            .map_or_else(|_| Vec::new(), |layer| layer.results);
    }

    let holders = bodies.get_holders().intersection(mailboxes.get_holders());
    let mut row_senders = holders.difference(&session.config.light_servers);
    if row_senders.len() < body_layout.count_first_senders(holders.len(), session.config.threshold) {
        row_senders = holders.clone();
    }
    let shares = bodies.zip(mailboxes).into_held().map(|(bodies, mailboxes)| RoundShares {
        bodies: bodies.into_elements(),
        mailboxes,
        tags: RoundTags::from_results(keys, tags),
    });
    let partition_shares = match partition_update {
        Some(PartitionUpdate::Added) => {
            shares.as_ref().and_then(|own| add_difference(partition, &own.mailboxes, destination.mailboxes.as_ref()))
        }
        _ => reshared_partition.and_then(Shared::into_held),
    };
    Ok(RoundOutput {
        body_layout,
        mailbox_layout,
        partition_update,
        partition_shares,
        holders,
        non_holders,
        row_senders,
        shares,
        transcript,
    })
}
