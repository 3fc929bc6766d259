//! Reduces each input to one sharing, before any syndrome of its shares is opened.
//!
//! Two copies of a client can each build a sharing for one round, and a committee member can give either to any
//! holder. The syndromes of that mix would reveal the difference of the secrets. The nonce identifies a sharing.
//! The nonces of an input are public and a sharing of degree 0, so they are tested and decoded like shares.

use std::collections::BTreeSet;

use qpost_protocol::poll::{NONCE_ELEMENTS, Nonce};

use super::{ClientSharings, Correction, Dealt, decode_sharings};
use crate::error::require_argument;
use crate::layer::open;
use crate::{Channel, MpcError, Session, Step};

/// Returns `nonces` as sharings of the inputs that this server holds in `sharings`.
pub(super) fn share_nonces(sharings: &ClientSharings, nonces: &[Nonce]) -> Result<ClientSharings, MpcError> {
    let has_valid_length = sharings.shares.as_ref().is_none_or(|shares| shares.len() == nonces.len());
    require_argument(has_valid_length, "nonces must have one entry for each of shares")?;
    let held_nonces = (sharings.shares.as_ref())
        .map(|shares| shares.iter().zip(nonces).map(|(share, nonce)| share.as_ref().map(|_| nonce.to_vec())).collect());
    Ok(ClientSharings {
        holders: sharings.holders.clone(),
        degree: 0,
        input_count: sharings.input_count,
        row_count: NONCE_ELEMENTS,
        shares: held_nonces,
        refuted: BTreeSet::new(),
    })
}

/// The result of [`compare_nonces`].
pub(super) enum DealtNonces {
    /// The nonce of each input, or zeros if no dealer has it.
    Equal(Vec<Nonce>),
    /// The present dealers of some input have different nonces.
    Conflicting(Box<Dealt>),
}

/// Tests whether the present dealers of each of `inputs` have dealt equal nonces, and opens those of the first.
pub(super) async fn compare_nonces<C: Channel>(
    session: &mut Session<C>,
    dealt: Dealt,
    inputs: &[usize],
) -> Result<DealtNonces, MpcError> {
    let (decoder, columns) = (&dealt.decoder, (0..inputs.len()).collect());
    let assign_dealers = |min_count| decoder.assign_present_dealers(&columns, decoder.get_dealers(), min_count);
    // Inputs without a dealer quorum are tested too, since an opened polynomial mixes the columns of a tile.
    let tensors = [&decoder.combine_syndromes(&assign_dealers(2)), &decoder.select_first_values(&assign_dealers(1))];
    let [syndromes, values] = open(session, Step::InputNonces, tensors).await?;
    if !syndromes.is_zero() {
        return Ok(DealtNonces::Conflicting(Box::new(dealt)));
    }
    let mut nonces = vec![Nonce::default(); inputs.len()];
    for (column, &input) in inputs.iter().enumerate() {
        nonces[input] = std::array::from_fn(|row| values.get_value(row, 0, column));
    }
    Ok(DealtNonces::Equal(nonces))
}

/// Decodes one of the `dealt` `nonces` for each input, erases this server's shares that have another, and reduces the
/// holders of `sharings` to the dealers. Returns the decoded nonces if this server is one of those.
pub(super) async fn erase_conflicting_shares<C: Channel>(
    session: &mut Session<C>,
    sharings: &mut ClientSharings,
    mut nonces: ClientSharings,
    dealt: Dealt,
    inputs: &[usize],
) -> Result<Option<Vec<Nonce>>, MpcError> {
    let own_nonces = nonces.shares.clone().unwrap_or_default();
    let Correction { invalid, ambiguous, .. } = decode_sharings(session, &mut nonces, dealt, inputs).await?;
    let to_nonce =
        |nonce: &Option<Vec<_>>| nonce.iter().find_map(|nonce| nonce.first_chunk().copied()).unwrap_or_default();
    let output = nonces.shares.as_ref().map(|nonces| nonces.iter().map(to_nonce).collect());
    sharings.holders = nonces.holders;
    sharings.shares = sharings.shares.take().zip(nonces.shares).map(|(mut shares, decoded_nonces)| {
        for (input, share) in shares.iter_mut().enumerate() {
            let is_conflicting = decoded_nonces[input] != own_nonces[input] || invalid.binary_search(&input).is_ok();
            // Unless too few dealers hold the input, two honest ones have different nonces, which the client has caused.
            if share.take_if(|_| is_conflicting).is_some() && ambiguous.binary_search(&input).is_err() {
                sharings.refuted.insert(input);
            }
        }
        shares
    });
    Ok(output)
}
