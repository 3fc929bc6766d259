//! A fetch on its way from the client, through its gateway, to the key holders.

mod admission;
mod gateways;
mod scheme;
#[cfg(test)]
mod tests;

use qpost_field::{Elements, Fp};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

pub use self::admission::{
    Demand, IDLE_NICENESS, LongRequest, PriorityLimit, ROUTINE_NICENESS, SELECTOR_ELEMENT_COST, get_answer_rank,
    get_batch_budget, get_long_budget, get_routine_budget, select_deferred_fetches, select_excess_fetches,
};
pub use self::gateways::list_gateways;
pub(crate) use self::scheme::MIN_SHORT_SELECTOR_LENGTH;
pub use self::scheme::{
    FetchHeader, FetchScheme, FetchWidth, HALF_ROW_PERIOD, LONG_POLL_ELEMENTS, PollBatch, derive_selector_length,
    get_next_poll_round, is_poll_scheduled,
};
use crate::codec::hash_value;
use crate::epoch::Epoch;
use crate::input::{InputSharing, generate_nonce};
pub use crate::input::{NONCE_ELEMENTS, Nonce};
use crate::keys::LinkKey;
use crate::parameters::COLUMN_COUNT;
use crate::reply::PadSyndromes;
use crate::selector::{get_entry_pair, write_digits};
use crate::table::Page;
use crate::window::PageKind;
pub use crate::window::Window;
use crate::{Round, SubmissionId};

/// 31 bits. A holder verifies one part per client, candidate gateway and attempt. A right guess gives that holder a
/// wrong share, which any client can do to its own fetch, and whose effect does not depend on the polled row.
pub const FETCH_MAC_ELEMENTS: usize = 1;
/// The most bytes of an encoded [`FetchHeader`], valid or not.
pub const MAX_HEADER_BYTES: usize = 157;

/// What one poll reads from its column. It is secret.
#[derive(Clone, Copy, PartialEq, Eq, Zeroize)]
pub enum PollTarget {
    /// The cell in this row.
    Cell(u64),
    /// A page of the sender table.
    Page(Page),
    /// The [legacy](crate::legacy) index page with this index.
    IndexPage(u64),
}

impl PollTarget {
    /// Returns its entry in a fetch of `round`, if `window` covers it.
    pub fn find_entry(self, scheme: &FetchScheme, window: &Window, round: Round) -> Option<u64> {
        match self {
            Self::Cell(row) => window.find_row_entry(&scheme.levels, round, row),
            Self::Page(page) => window.list_pages(scheme, round).find_table_entry(page),
            Self::IndexPage(index) => window.list_pages(scheme, round).find_entry(PageKind::Index, index),
        }
    }
}

/// Everything to which the MACs of a fetch and the pads of its replies are bound. It is public.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct FetchContext {
    /// The round and the client.
    pub id: SubmissionId,
    /// Makes the PRF streams unique.
    pub nonce: Nonce,
    /// The parameters of the client's epoch.
    pub scheme: FetchScheme,
    /// The client's choices.
    pub header: FetchHeader,
}

/// What a client sends to its gateway. Its size depends only on the epoch, and on whether it has polls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchUpload {
    nonce: Nonce,
    #[serde(with = "fixed_width_header")]
    header: FetchHeader,
    pub(crate) pad_syndromes: PadSyndromes,
    /// Whether the gateway sends the [second part](crate::reply::PollReply) of the reply. Key holders do not learn it, since
    /// it can show that the fetch has a canary.
    pub has_second_part: bool,
    /// The envelopes, and then zeros.
    #[serde(with = "qpost_field::dense")]
    envelopes: Elements,
}

/// What a gateway forwards to one key holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchPart {
    nonce: Nonce,
    header: FetchHeader,
    #[serde(with = "qpost_field::dense")]
    envelope: Elements,
}

/// A key holder's authenticated view of a fetch. A malicious client can give holders different views.
#[derive(Clone)]
pub struct FetchShare {
    /// The public part.
    pub context: FetchContext,
    /// One share for each of the [input rows](FetchScheme::get_input_rows).
    pub shares: Vec<Fp>,
}

/// What a client keeps in order to open the replies to a fetch.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct FetchSecrets {
    #[zeroize(skip)]
    pub(crate) context: FetchContext,
    /// The seeds of the checksums of the first gateway's replies, and of the second's.
    pub(crate) challenge_seeds: [[u8; 32]; 2],
    #[zeroize(skip)]
    second_syndromes: PadSyndromes,
    pub(crate) polls: [Option<PollSecret>; COLUMN_COUNT],
}

#[derive(Clone, Zeroize)]
pub(crate) struct PollSecret {
    pub target: PollTarget,
    /// The two nonzero elements of the selector.
    pub factors: [Fp; 2],
}

impl PollSecret {
    /// Writes the selector, or its digits, to the zeros in `elements`.
    fn write_selector(&self, context: &FetchContext, elements: &mut [Fp]) {
        let (scheme, window) = (&context.scheme, &context.header.window);
        let entry =
            self.target.find_entry(scheme, window, context.id.round).expect("a target must be in header.window");
        if window.is_long() {
            write_digits(entry, self.factors, elements);
        } else {
            get_entry_pair(entry).into_iter().zip(self.factors).for_each(|(index, factor)| elements[index] = factor);
        }
    }
}

/// Returns the rows of the sharing of a fetch with `header`, whose window must be valid, and the rows to which its upload is padded.
fn count_input_rows(scheme: &FetchScheme, header: &FetchHeader) -> [usize; 2] {
    if header.is_mailbox_only { [0; 2] } else { [scheme.get_input_rows(&header.window), scheme.get_max_input_rows()] }
}

fn describe_sharing(epoch: &Epoch, id: SubmissionId, row_count: usize) -> InputSharing<'_> {
    let lanes = FetchScheme::from_epoch(epoch).input_lanes;
    InputSharing { epoch, id, domain: "fetch", mac_length: FETCH_MAC_ELEMENTS, lanes, row_count }
}

/// Shares one poll for each column among the key holders, unless `header.is_mailbox_only`. A target of `None` is a dummy.
///
/// Each selector is scaled by secret factors, so an altered reply is a uniformly random one. Panics unless
/// `header.window` is valid and contains the row of each target, and `keys` is parallel to `epoch.holders`.
pub fn split_fetch(
    epoch: &Epoch,
    id: SubmissionId,
    keys: &[LinkKey],
    header: FetchHeader,
    targets: &[Option<PollTarget>; COLUMN_COUNT],
    rng: &mut impl CryptoRng,
) -> (FetchUpload, FetchSecrets) {
    let context = FetchContext { id, nonce: generate_nonce(rng), scheme: FetchScheme::from_epoch(epoch), header };
    assert!(header.window.is_valid(&context.scheme.levels), "header.window {:?} is invalid", header.window);
    let polls = targets.map(|target| {
        let factors = std::array::from_fn(|_| Fp::random_nonzero(rng));
        target.filter(|_| !header.is_mailbox_only).map(|target| PollSecret { target, factors })
    });
    let packing = context.scheme.get_packing(&header.window);
    let poll_length = packing.segment_count * packing.segment_length / COLUMN_COUNT;
    let mut elements = Zeroizing::new(vec![Fp::ZERO; COLUMN_COUNT * poll_length]);
    for (poll, elements) in polls.iter().zip(elements.chunks_mut(poll_length)) {
        poll.iter().for_each(|poll| poll.write_selector(&context, elements));
    }
    let seed: [u8; 32] = rng.random();
    let challenge_seeds = [0u8, 1].map(|index| hash_value("gateway seed", &(seed, index)));
    let [syndromes, second_syndromes] = PadSyndromes::from_seeds(epoch, &context, keys, challenge_seeds);
    let upload = FetchUpload::with_syndromes(epoch, &context, keys, &elements, syndromes);
    (upload, FetchSecrets { context, challenge_seeds, second_syndromes, polls })
}

impl FetchSecrets {
    /// Returns the public part of the fetch.
    pub fn get_context(&self) -> &FetchContext {
        &self.context
    }

    /// Returns `upload` for a second gateway. It has other checksums, since a Byzantine gateway can reveal its own to
    /// key holders, whose errors would then pass the other gateway's test.
    pub fn build_second_upload(&self, upload: &FetchUpload) -> FetchUpload {
        FetchUpload { pad_syndromes: self.second_syndromes.clone(), ..upload.clone() }
    }
}

impl FetchUpload {
    /// Shares `elements`: for each poll its selector, or its digits if the window is long.
    ///
    /// `context.nonce` must be fresh, and `challenge_seed` secret. Panics if `elements` or `keys` has a wrong length.
    pub fn new(
        epoch: &Epoch,
        context: &FetchContext,
        keys: &[LinkKey],
        elements: &[Fp],
        challenge_seed: [u8; 32],
    ) -> Self {
        let [pad_syndromes] = PadSyndromes::from_seeds(epoch, context, keys, [challenge_seed]);
        Self::with_syndromes(epoch, context, keys, elements, pad_syndromes)
    }

    fn with_syndromes(
        epoch: &Epoch,
        context: &FetchContext,
        keys: &[LinkKey],
        elements: &[Fp],
        pad_syndromes: PadSyndromes,
    ) -> Self {
        let FetchContext { id, nonce, scheme, header } = *context;
        let secrets = Zeroizing::new(scheme.get_packing(&header.window).pack_elements(elements));
        let [row_count, padded_row_count] = count_input_rows(&scheme, &header);
        let sharing = describe_sharing(epoch, id, row_count);
        let mut envelopes = sharing.seal_envelopes(
            keys,
            &nonce,
            context,
            &secrets,
            scheme.get_first_input_lane(id.client, &header.window),
        );
        envelopes.resize(describe_sharing(epoch, id, padded_row_count).get_total_length(), Fp::ZERO);
        Self { nonce, header, pad_syndromes, has_second_part: !header.is_mailbox_only, envelopes: envelopes.into() }
    }

    /// Returns whether the lengths are right and the window is valid.
    pub fn is_well_formed(&self, epoch: &Epoch, id: SubmissionId) -> bool {
        let scheme = FetchScheme::from_epoch(epoch);
        self.header.window.is_valid(&scheme.levels)
            && self.envelopes.len()
                == describe_sharing(epoch, id, count_input_rows(&scheme, &self.header)[1]).get_total_length()
            && self.pad_syndromes.is_well_formed(&scheme, &self.header)
    }

    /// Returns the client's public choices.
    pub fn get_header(&self) -> FetchHeader {
        self.header
    }

    /// Returns the part of one holder, without the padding. Unless the upload is well formed, the part may not open.
    pub fn get_part(&self, epoch: &Epoch, id: SubmissionId, holder_index: usize) -> FetchPart {
        let (scheme, window) = (FetchScheme::from_epoch(epoch), &self.header.window);
        let row_count = if window.is_valid(&scheme.levels) { count_input_rows(&scheme, &self.header)[0] } else { 0 };
        let envelope = self.envelopes.get(describe_sharing(epoch, id, row_count).get_envelope_range(holder_index));
        FetchPart { nonce: self.nonce, header: self.header, envelope: envelope.unwrap_or_default().to_vec().into() }
    }
}

impl FetchPart {
    /// Verifies the window and the MAC, and decrypts the holder's share.
    pub fn open_part(&self, epoch: &Epoch, id: SubmissionId, holder_index: usize, key: &LinkKey) -> Option<FetchShare> {
        let (nonce, header, scheme) = (self.nonce, self.header, FetchScheme::from_epoch(epoch));
        let context = header.window.is_valid(&scheme.levels).then_some(FetchContext { id, nonce, scheme, header })?;
        let sharing = describe_sharing(epoch, id, count_input_rows(&scheme, &header)[0]);
        Some(FetchShare {
            context,
            shares: sharing.open_envelope(holder_index, key, &nonce, &context, &self.envelope)?,
        })
    }
}

/// Pads a header to [`MAX_HEADER_BYTES`], so that the size of an upload does not depend on it.
mod fixed_width_header {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{FetchHeader, MAX_HEADER_BYTES};
    use crate::codec::encode;

    pub fn serialize<S: Serializer>(header: &FetchHeader, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = encode(header);
        bytes.resize(bytes.len().max(MAX_HEADER_BYTES), 0);
        bytes.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<FetchHeader, D::Error> {
        postcard::from_bytes(&Vec::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
