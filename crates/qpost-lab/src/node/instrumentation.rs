//! Weakened code and recorders for the simulated nodes of the privacy tests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_client::lab::{Interceptor, Weakness as ClientWeakness};
use qpost_field::Fp;
use qpost_protocol::{ClientId, SubmissionId};
use qpost_runtime::Environment;
use qpost_server::Observer;

/// A protection that a control run lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Weakness {
    Client(ClientWeakness),
    /// Both permutations of the shuffle are the identity.
    NoShuffle,
    /// The tag of a real cell is its sender and its recipient.
    PairTag,
}

impl Weakness {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Client(ClientWeakness::ColumnsByMail) => "columns_by_mail",
            Self::Client(ClientWeakness::WindowsByMail) => "windows_by_mail",
            Self::Client(ClientWeakness::DroppedDummies) => "dropped_dummies",
            Self::Client(ClientWeakness::ContentRetries) => "content_retries",
            Self::NoShuffle => "no_shuffle",
            Self::PairTag => "pair_tag",
        }
    }
}

/// Returns a further observer for one process of the server with an index.
type RecorderFactory = dyn Fn(usize, Environment) -> Arc<dyn Observer> + Send + Sync;

/// The changes to all nodes of one run. The default changes nothing.
#[derive(Default)]
pub(crate) struct Instrumentation {
    pub prefilled_row_count: u64,
    /// Whether clients draw the same nonces in runs with different mail.
    pub has_coupled_entropy: bool,
    pub weakness: Option<Weakness>,
    /// The clients that replace their bodies with ones that do not decrypt.
    pub crafting_clients: BTreeSet<usize>,
    pub create_recorder: Option<Box<RecorderFactory>>,
    /// The recipient of each submission that is no dummy.
    pub recipients: Mutex<BTreeMap<SubmissionId, ClientId>>,
    /// The tag of each submission.
    pub tags: Arc<Mutex<BTreeMap<SubmissionId, u32>>>,
}

impl Interceptor for Instrumentation {
    fn has_weakness(&self, weakness: ClientWeakness) -> bool {
        self.weakness == Some(Weakness::Client(weakness))
    }

    fn count_prefilled_rows(&self) -> u64 {
        self.prefilled_row_count
    }

    fn intercept_body(&self, id: SubmissionId, recipient: Option<ClientId>, body: &mut [Fp]) {
        if let Some(recipient) = recipient.filter(|_| self.weakness == Some(Weakness::PairTag)) {
            body[0] = Fp::new(id.client.0 << 15 | recipient.0);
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
        self.tags.lock().insert(id, body[0].value());
    }
}
