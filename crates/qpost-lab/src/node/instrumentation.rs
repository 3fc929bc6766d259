//! Weakened code and recorders for the simulated nodes of the privacy tests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_client::lab::{IndexCache, Interceptor, Weakness as ClientWeakness};
use qpost_field::{Fp, Prf};
use qpost_protocol::codec::encode;
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, MASK_INDEX, TAG_INDEX};
use qpost_protocol::{ClientId, SubmissionId};
use qpost_runtime::Environment;
use qpost_server::Observer;

/// A protection that a control run lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Weakness {
    Client(ClientWeakness),
    /// Both permutations of the shuffle are the identity.
    NoShuffle,
    /// The tag of a real cell, and the start of its ciphertext, are its sender and its recipient.
    PairTag,
    /// An attempt opens the entries before its commit.
    EarlyEntries,
    /// The tag of a real cell does not depend on its round.
    TagWithoutRound,
    /// It does not depend on its sending mailbox.
    TagWithoutMailbox,
    /// The tag of a dummy is zero.
    ZeroDummyTag,
    /// A published body contains its tag.
    TagInBody,
}

impl Weakness {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Client(ClientWeakness::PollsByMail) => "polls_by_mail",
            Self::Client(ClientWeakness::SecondPartByMail) => "second_part_by_mail",
            Self::Client(ClientWeakness::CanaryWithMail) => "canary_with_mail",
            Self::Client(ClientWeakness::WindowsByMail) => "windows_by_mail",
            Self::Client(ClientWeakness::DroppedDummies) => "dropped_dummies",
            Self::Client(ClientWeakness::ContentRetries) => "content_retries",
            Self::Client(ClientWeakness::SumsByMail) => "sums_by_mail",
            Self::Client(ClientWeakness::SumsByGroup) => "sums_by_group",
            Self::Client(ClientWeakness::AnnouncementAfterMail) => "announcement_after_mail",
            Self::NoShuffle => "no_shuffle",
            Self::PairTag => "pair_tag",
            Self::EarlyEntries => "early_entries",
            Self::TagWithoutRound => "tag_without_round",
            Self::TagWithoutMailbox => "tag_without_mailbox",
            Self::ZeroDummyTag => "zero_dummy_tag",
            Self::TagInBody => "tag_in_body",
        }
    }
}

/// Returns a further observer for one process of the server with an index.
type RecorderFactory = dyn Fn(usize, Environment) -> Arc<dyn Observer> + Send + Sync;

/// The elements of a submitted body that the privacy tests look for.
#[derive(Clone, Copy)]
pub(crate) struct SubmittedBody {
    /// The first element of the ciphertext, which identifies the published body.
    pub identifier: u32,
    pub tag: Fp,
    pub mask: Fp,
}

/// The changes to all nodes of one run. The default changes nothing.
#[derive(Default)]
pub(crate) struct Instrumentation {
    pub prefilled_row_count: u64,
    pub shared_index_cache: Option<Arc<IndexCache>>,
    /// Whether clients draw the same nonces in runs with different mail.
    pub has_coupled_entropy: bool,
    /// Whether a text is refused if its client may not write to the group yet. It would otherwise delay later commands.
    pub refuses_early_texts: bool,
    pub weakness: Option<Weakness>,
    /// The clients that replace their bodies with ones that do not decrypt.
    pub crafting_clients: BTreeSet<usize>,
    pub create_recorder: Option<Box<RecorderFactory>>,
    /// The recipient of each submission that is no dummy.
    pub recipients: Mutex<BTreeMap<SubmissionId, ClientId>>,
    pub bodies: Mutex<BTreeMap<SubmissionId, SubmittedBody>>,
}

impl Interceptor for Instrumentation {
    fn has_weakness(&self, weakness: ClientWeakness) -> bool {
        self.weakness == Some(Weakness::Client(weakness))
    }

    fn count_prefilled_rows(&self) -> u64 {
        self.prefilled_row_count
    }

    fn find_shared_index_cache(&self) -> Option<Arc<IndexCache>> {
        self.shared_index_cache.clone()
    }

    fn intercept_body(&self, id: SubmissionId, recipient: Option<ClientId>, body: &mut [Fp]) {
        let derive_tag = |input: u64| Prf::new(&[1; 32], &encode(&(recipient, input))).next_element();
        match (self.weakness, recipient) {
            (Some(Weakness::PairTag), Some(recipient)) => {
                body[TAG_INDEX] = Fp::new(id.client.0 << 15 | recipient.0);
                body[CIPHERTEXT_ELEMENTS.start] = body[TAG_INDEX];
            }
            (Some(Weakness::TagWithoutRound), Some(_)) => body[TAG_INDEX] = derive_tag(id.client.0.into()),
            (Some(Weakness::TagWithoutMailbox), Some(_)) => body[TAG_INDEX] = derive_tag(id.round),
            (Some(Weakness::ZeroDummyTag), None) => body[TAG_INDEX] = Fp::ZERO,
            (Some(Weakness::TagInBody), _) => body[TAG_INDEX - 1] = body[TAG_INDEX],
            _ => {}
        }
        if self.crafting_clients.contains(&(id.client.0 as usize)) {
            // A body of zeros, one that only starts with zeros, a constant, and a forged ciphertext.
            match id.round % 4 {
                0 => body.fill(Fp::ZERO),
                1 => body[..8].fill(Fp::ZERO),
                2 => body.fill(-Fp::ONE),
                _ => body[100] += Fp::ONE,
            }
        }
        self.recipients.lock().extend(recipient.map(|recipient| (id, recipient)));
        let identifier = body[CIPHERTEXT_ELEMENTS.start].value();
        self.bodies.lock().insert(id, SubmittedBody { identifier, tag: body[TAG_INDEX], mask: body[MASK_INDEX] });
    }
}
