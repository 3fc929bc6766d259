//! The steps of a round after the seal: publish the kept bodies, and deliver their positions.

mod deliver;
mod mailbox;
mod rows;
mod select;

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::position::Position;
use qpost_protocol::{Digest, ServerSet};

pub(crate) use self::deliver::Delivery;
pub use self::deliver::get_mailbox_lanes;
pub use self::mailbox::{MailboxLayout, MailboxShares};
use self::rows::{build_rows, request_codewords};
pub(crate) use self::select::get_plane_count;
use self::select::{SealedCells, select_kept_cells};
use crate::coin::Coin;
use crate::error::require_argument;
use crate::open::{OpenedTensor, open_from};
use crate::quorum::Quorum;
use crate::reshare::take_array;
use crate::verify::{reshare_and_verify_degrees, reshare_verified_sources};
use crate::{
    Channel, Layout, MpcError, Request, Session, ShuffledLayout, ShuffledShares, Step, Tensor, balance_lanes, reshare,
};

/// The most bits whose binary number stays below the modulus.
const KEEP_BITS_PER_WORD: usize = 30;

/// The sealed round and the previous mailboxes. Everything but the shares is public, and the same on all
/// participants. A participant without shares, or whose shares do not match the layout, only receives.
pub struct PublishInput {
    /// This server's shares of the sealed round.
    pub shuffled: Option<ShuffledShares>,
    /// The layout in the seal.
    pub shuffled_layout: ShuffledLayout,
    /// The servers that may hold shares of the sealed round.
    pub shuffled_holders: ServerSet,
    /// This server's shares of the previous mailboxes.
    pub mailboxes: Option<MailboxShares>,
    /// The layout of the previous mailboxes, or `None` if they are all zero.
    pub mailbox_layout: Option<MailboxLayout>,
    /// The servers that may hold shares of the previous mailboxes.
    pub mailbox_holders: ServerSet,
    /// The coin in the seal, which orders the kept cells.
    pub coin: Digest,
    /// The number of the first new dropbox row.
    pub first_row: u64,
    /// The lanes of each dropbox code in which the rows are published. There must be at least one.
    pub code_lanes: Vec<usize>,
    /// Replaces the last element of every body. See [`qpost_protocol::index::encode_stamp`].
    pub stamp: Fp,
}

/// The verified outcome of [`publish_cells`].
pub struct Published {
    /// By the lanes of the code, this server's share of each new row: one stored cell for each group in turn.
    pub rows: BTreeMap<usize, Vec<Vec<Fp>>>,
    /// This server's shares of the updated mailboxes.
    pub mailboxes: MailboxShares,
    /// The hash of the attempt's dealer sets, coins and opened values.
    pub transcript: Digest,
}

/// Publishes the kept cells of a sealed round and adds their positions to the mailboxes, with at most
/// `lanes` lanes. Call it only once the ledger has sealed the round.
///
/// Repeating it gives the same rows and mailbox contents, whatever the participants and `lanes`. It needs
/// the product quorum of `lanes`, and a dealer quorum of each of `input.code_lanes`.
pub async fn publish_cells<C: Channel>(
    session: &mut Session<C>,
    parameters: &Parameters,
    lanes: usize,
    input: PublishInput,
) -> Result<Published, MpcError> {
    let result = run_publish(session, parameters, lanes, input).await;
    session.abort_on_error(result)
}

async fn run_publish<C: Channel>(
    session: &mut Session<C>,
    parameters: &Parameters,
    max_lanes: usize,
    input: PublishInput,
) -> Result<Published, MpcError> {
    let PublishInput { shuffled_layout, shuffled_holders: holders, mailbox_layout, mailbox_holders, first_row, .. } =
        input;
    let (Parameters { column_count, client_capacity, .. }, code_lanes) = (parameters.clone(), input.code_lanes);
    require_argument(max_lanes > 0, "lanes must be positive")?;
    require_argument(
        column_count > 0
            && !code_lanes.is_empty()
            && code_lanes.iter().all(|&lanes| column_count.is_multiple_of(lanes)),
        "code_lanes must divide column_count",
    )?;
    require_argument(shuffled_layout.is_valid(), "shuffled_layout is out of range")?;
    require_argument(mailbox_layout.is_none_or(|layout| layout.is_valid()), "mailbox_layout is out of range")?;
    session.extend_transcript(&(
        "publish",
        column_count,
        &code_lanes,
        client_capacity,
        max_lanes,
        input.coin,
        first_row,
        input.stamp,
    ));
    session.extend_transcript(&(shuffled_layout, &holders, mailbox_layout, &mailbox_holders));

    let [keep_layout, ..] = shuffled_layout.get_tensor_layouts();
    let tensors = input.shuffled.filter(|_| holders.contains(session.config.own_id));
    let [keep_bits, cells, permutations] = tensors
        .and_then(|shares| shares.into_tensors(shuffled_layout))
        .map_or([None, None, None], |tensors| tensors.map(Some));
    let keep_words = keep_bits.map(|keep_bits| pack_keep_bits(&keep_bits));
    let (word_layout, own_shares) = (get_word_layout(keep_layout), keep_words.as_ref().map(Tensor::get_shares));
    let [keep_words] = take_array(
        &mut open_from(session, Step::KeepBits, &holders, &[word_layout], own_shares, Quorum::default()).await?,
    );
    let kept = order_kept_cells(&keep_words, keep_layout, Coin(input.coin), column_count)?;
    let positions: Vec<Position> = (0..kept.len())
        .map(|index| Position { row: first_row + (index / column_count) as u64, column: index % column_count })
        .collect();

    let sealed = SealedCells { layout: shuffled_layout, holders, cells, permutations };
    let ([bodies, addresses], slots) = select_kept_cells(session, sealed, &kept, max_lanes).await?;

    let gather_kept = |source: &Tensor, row_count: usize| {
        source.gather_rows(kept.len() / row_count, row_count, |plane, row| Some(slots[plane * row_count + row]))
    };
    let request = Request::transpose(gather_kept(&addresses, kept.len()), balance_lanes(kept.len(), max_lanes));
    let [addresses] = reshare(session, Step::KeptAddresses, [request]).await?;

    let delivery = Delivery::choose(shuffled_layout.get_cell_layout(), client_capacity, kept.len(), max_lanes);
    let previous = mailbox_layout.map(|layout| delivery.request_previous(mailbox_holders, layout, input.mailboxes));
    let requests = previous.into_iter().chain([delivery.request_digits(&addresses)]).collect();
    // The next step reveals the bodies, and an error in a selector would add a chosen cell to one of them.
    let (mut results, check) = reshare_and_verify_degrees(session, Step::Addresses, requests).await?;
    check.finish(session, &[]).await?;

    let [digits] = take_array(&mut results);
    let elements: Vec<Fp> = positions.iter().map(|position| position.to_element(column_count)).collect();
    let request_code = |&lanes: &usize| request_codewords(gather_kept(&bodies, lanes), column_count / lanes);
    let request_mailboxes = delivery.request_updated(&digits, &elements, results.pop());
    let requests = code_lanes.iter().map(request_code).chain([request_mailboxes]).collect();
    drop(bodies);
    let mut codewords = reshare_verified_sources(session, Step::Results, requests).await?;
    let [mailboxes] = take_array(&mut codewords);

    let encode_rows = |(&lanes, codewords)| {
        (lanes, build_rows(codewords, &positions, column_count / lanes, session.get_own_point(), input.stamp))
    };
    Ok(Published {
        rows: code_lanes.iter().zip(&codewords).map(encode_rows).collect(),
        mailboxes: delivery.extract_mailboxes(&mailboxes),
        transcript: session.get_transcript(),
    })
}

pub(crate) fn get_word_layout(keep_layout: Layout) -> Layout {
    Layout { row_count: keep_layout.row_count.div_ceil(KEEP_BITS_PER_WORD), ..keep_layout }
}

/// Combines every [`KEEP_BITS_PER_WORD`] rows of verified bits into one row of binary numbers.
fn pack_keep_bits(keep_bits: &Tensor) -> Tensor {
    Tensor::from_fn(get_word_layout(keep_bits.get_layout()), |tile, plane, word| {
        let bits = keep_bits.get_plane(tile, plane)[word * KEEP_BITS_PER_WORD..].iter().take(KEEP_BITS_PER_WORD);
        bits.rev().fold(Fp::ZERO, |value, &bit| value + value + bit)
    })
}

/// Returns the output position and the block of each kept cell, in the order of their dropbox positions.
fn order_kept_cells(
    keep_words: &OpenedTensor,
    layout: Layout,
    coin: Coin,
    column_count: usize,
) -> Result<Vec<(usize, usize)>, MpcError> {
    let cells = (0..layout.column_count).flat_map(|output| (0..layout.row_count).map(move |block| (output, block)));
    let is_kept = |&(output, block): &(usize, usize)| {
        keep_words.get_value(0, block / KEEP_BITS_PER_WORD, output).value() >> (block % KEEP_BITS_PER_WORD) & 1 == 1
    };
    let mut kept: Vec<_> = cells.filter(is_kept).collect();
    let is_valid = !kept.is_empty() && kept.len().is_multiple_of(column_count);
    require_argument(is_valid, "the sealed keep bits do not fill whole rows of column_count cells")?;
    coin.shuffle_items("dropbox order", &mut kept);
    Ok(kept)
}
