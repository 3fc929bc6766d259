//! Reduces each input to one sharing, before any syndrome of its shares is opened.
//!
//! Two copies of a client can each build a sharing for one round, and a committee member can give either to any
//! holder. The syndromes of that mix would reveal the difference of the secrets. The nonce identifies a sharing.
//! The nonces of an input are public and a sharing of degree 0, so they are tested and decoded like shares.

use std::collections::BTreeSet;

use qpost_protocol::poll::{NONCE_ELEMENTS, Nonce};

use super::decoder::Decoder;
use super::{ClientSharings, Correction, Dealt, decode_sharings};
use crate::error::require_argument;
use crate::layer::Shared;
use crate::{Channel, MpcError, Session};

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

/// Returns this server's shares of values that are zero if the present dealers of each column have dealt equal nonces.
pub(super) fn combine_nonce_syndromes(decoder: &Decoder, column_count: usize) -> Shared {
    // Inputs without a dealer quorum are tested too, since an opened polynomial mixes the columns of a tile.
    decoder.combine_syndromes(&decoder.assign_present_dealers(&(0..column_count).collect(), decoder.get_dealers(), 2))
}

/// Decodes one of the `dealt` `nonces` for each input, erases this server's shares that have another, and reduces the
/// holders of `sharings` to the dealers.
pub(super) async fn erase_conflicting_shares<C: Channel>(
    session: &mut Session<C>,
    sharings: &mut ClientSharings,
    mut nonces: ClientSharings,
    dealt: Dealt,
    inputs: &[usize],
) -> Result<(), MpcError> {
    let own_nonces = nonces.shares.clone().unwrap_or_default();
    let Correction { invalid, ambiguous, .. } = decode_sharings(session, &mut nonces, dealt, inputs).await?;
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
    Ok(())
}
