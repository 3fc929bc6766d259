//! The two encodings of an [`Epoch`].
//!
//! Statements certify the hashes of old epochs, and clients, backups, registries and signed tokens contain them. An old
//! epoch therefore keeps its bytes. Those start with its number, and a current encoding starts with [`CURRENT_MARKER`].

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Epoch, KeyHolder};
use crate::admission::Endpoint;
use crate::keys::{ExchangeKey, Signed};
use crate::parameters::Parameters;
use crate::{Digest, Round, ServerId};

/// No epoch has this number, since none exceeds its first round.
const CURRENT_MARKER: u64 = u64::MAX;

/// The fields of an epoch of 0.3.0 after its number.
#[derive(Serialize, Deserialize)]
struct V3Fields {
    first_round: Round,
    parameters: Signed<Parameters>,
    threshold: usize,
    input_lanes: usize,
    code_lanes: usize,
    holders: Vec<(ServerId, Endpoint, ExchangeKey)>,
    committee_coin: Digest,
}

impl V3Fields {
    fn from_epoch(epoch: &Epoch) -> Self {
        let Epoch { first_round, parameters, threshold, input_lanes, code_lanes, holders, committee_coin, .. } =
            epoch.clone();
        let holders = holders.into_iter().map(|holder| (holder.id, holder.endpoint, holder.epoch_key)).collect();
        Self {
            first_round,
            parameters: parameters.to_signed(),
            threshold,
            input_lanes,
            code_lanes,
            holders,
            committee_coin,
        }
    }

    fn into_epoch(self, number: u64) -> Epoch {
        let Self { first_round, parameters, threshold, input_lanes, code_lanes, holders, committee_coin } = self;
        let holders =
            holders.into_iter().map(|(id, endpoint, epoch_key)| KeyHolder { id, endpoint, epoch_key }).collect();
        Epoch {
            number,
            first_round,
            parameters: parameters.into(),
            threshold,
            input_lanes,
            code_lanes,
            holders,
            committee_coin,
            ancestry: Default::default(),
            rendezvous: None,
            announcers: Default::default(),
            is_v3: true,
        }
    }
}

#[derive(Serialize)]
struct BorrowedFields<'a>(#[serde(serialize_with = "Epoch::serialize")] &'a Epoch);

#[derive(Deserialize)]
struct OwnedFields(#[serde(deserialize_with = "Epoch::deserialize")] Epoch);

impl Serialize for Epoch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.is_v3 {
            true => (self.number, V3Fields::from_epoch(self)).serialize(serializer),
            false => (CURRENT_MARKER, BorrowedFields(self)).serialize(serializer),
        }
    }
}

struct EpochVisitor;

impl<'de> Visitor<'de> for EpochVisitor {
    type Value = Epoch;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an epoch")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Epoch, A::Error> {
        let epoch = match elements.next_element()? {
            Some(CURRENT_MARKER) => elements.next_element()?.map(|OwnedFields(epoch)| epoch),
            Some(number) => elements.next_element()?.map(|fields: V3Fields| fields.into_epoch(number)),
            None => None,
        };
        epoch.ok_or_else(|| Error::custom("the epoch is truncated"))
    }
}

impl<'de> Deserialize<'de> for Epoch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, EpochVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};
    use crate::fixtures::Fixture;

    #[test]
    fn fuzz_epochs_of_both_encodings_round_trip() {
        let epochs = [false, true].map(|is_v3| Epoch { is_v3, ..Fixture::new(7).epoch });
        assert_ne!(epochs[0].compute_digest(), epochs[1].compute_digest());
        qpost_simulation::fuzz_values(&epochs, 600, |epoch| assert_eq!(decode(&encode(&epoch)), Ok(epoch)));
    }
}
