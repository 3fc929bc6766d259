//! The dealings that one server has received in one layer.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use qpost_field::{Fp, Matrix};
use qpost_protocol::{ServerId, ServerSet};

use super::dealing::SeedOrder;
use super::request::{Dealings, Part};
use super::signatures::{DealingId, Purpose, SessionKeys};
use crate::{Channel, Session};

/// The first valid dealing of each dealer.
pub(super) struct ReceivedDealings<'a> {
    parts: &'a [Part],
    seed_order: SeedOrder,
    /// The keys that verify dealings, in a robust session.
    keys: Option<Arc<SessionKeys>>,
    /// Identifies this server's dealing to itself.
    own_dealing: DealingId,
    /// This server's shares of each part of each dealer in turn.
    shares: BTreeMap<ServerId, Vec<Fp>>,
    /// The dealings with their signatures, in a robust session.
    pub signed_dealings: BTreeMap<ServerId, Bytes>,
    pub dealers: ServerSet,
}

impl<'a> ReceivedDealings<'a> {
    /// Prepares to receive `parts` in the current exchange.
    pub fn new<C: Channel>(session: &Session<C>, parts: &'a [Part], skipped: &ServerSet) -> Self {
        let (config, transcript) = (&session.config, session.get_transcript());
        Self {
            parts,
            seed_order: SeedOrder::new(config, skipped),
            keys: config.is_robust.then(|| config.keys.clone()),
            own_dealing: DealingId { transcript, dealer: config.own_id, receiver: config.own_id },
            shares: BTreeMap::new(),
            signed_dealings: BTreeMap::new(),
            dealers: ServerSet::default(),
        }
    }

    pub fn get_id(&self, dealer: ServerId, receiver: ServerId) -> DealingId {
        DealingId { dealer, receiver, ..self.own_dealing }
    }

    /// Returns the shares of `receiver` in `dealing`, or `None` if it is malformed or lacks a required signature.
    pub fn decode_dealing(&self, dealer: ServerId, receiver: ServerId, dealing: &[u8]) -> Option<Vec<Fp>> {
        let body = match &self.keys {
            Some(keys) => self.get_id(dealer, receiver).verify_body(keys, Purpose::Dealing, dealing)?,
            None => dealing,
        };
        self.seed_order.decode_dealing(self.parts, dealer, receiver, body)
    }

    /// Returns whether `dealing` is valid. It never replaces an earlier one, which a nonce may already cover.
    pub fn accept_dealing(&mut self, dealer: ServerId, dealing: Bytes) -> bool {
        let Some(shares) = self.decode_dealing(dealer, self.own_dealing.receiver, &dealing) else { return false };
        if self.parts[0].holders.contains(dealer) && self.dealers.insert(dealer) {
            self.shares.insert(dealer, shares);
            self.signed_dealings.extend(self.keys.is_some().then_some((dealer, dealing)));
        }
        true
    }

    /// Returns the dealings of `dealers` for each part. Only a robust session, which can agree again, keeps a copy.
    pub fn take_dealings(&mut self, dealers: &ServerSet) -> Vec<Dealings> {
        let dealings = assemble_dealings(self.parts, dealers, &self.shares);
        if self.keys.is_none() {
            self.shares.clear();
        }
        dealings
    }
}

/// Returns the dealings of `dealers` for each of `parts`. The shares of a dealer that is missing in `shares` are zero.
pub(super) fn assemble_dealings(
    parts: &[Part],
    dealers: &ServerSet,
    shares: &BTreeMap<ServerId, Vec<Fp>>,
) -> Vec<Dealings> {
    let mut unread: BTreeMap<ServerId, &[Fp]> = shares.iter().map(|(&dealer, shares)| (dealer, &shares[..])).collect();
    let assemble_part = |part: &Part| {
        let dealers = dealers.intersection(&part.holders);
        let mut shares = Matrix::zeros(dealers.len(), part.sharing_count);
        for (index, dealer) in dealers.iter().enumerate() {
            if let Some(row) = unread.get_mut(&dealer).and_then(|unread| unread.split_off(..part.sharing_count)) {
                shares.row_mut(index).copy_from_slice(row);
            }
        }
        Dealings { dealers, shares }
    };
    parts.iter().map(assemble_part).collect()
}
