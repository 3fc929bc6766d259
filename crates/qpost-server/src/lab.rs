//! What the lab's checks of recovery read of a server. It exists only in the lab's build of this crate, and in its tests.

use qpost_dropbox::Dropbox;
use qpost_field::Fp;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::ChainElement;
use qpost_protocol::code::Code;
use qpost_protocol::restart::StateId;
use qpost_protocol::{ClientSet, Digest, ServerSet, SubmissionSet};

use crate::context::Context;
use crate::ledger::LedgerState;

/// Identifies the history that the genesis or a restart has started. A later restart has a greater value.
pub type LineageId = u64;

/// The latest commit of a ledger.
#[derive(Clone)]
pub struct CommitFacts {
    /// Identifies the result.
    pub digest: Digest,
    /// The submissions that it has published.
    pub delivered: SubmissionSet,
}

/// A summary of one state of the ledger.
#[derive(Clone)]
pub struct LedgerFacts {
    /// With `height`, it identifies the state.
    pub lineage: LineageId,
    /// The height.
    pub height: u64,
    /// The hash of the state.
    pub digest: Digest,
    /// The members.
    pub members: ServerSet,
    /// The members, and the other servers that they dial.
    pub known_endpoints: Vec<Endpoint>,
    /// The privacy threshold.
    pub threshold: usize,
    /// The latest commit, which may precede the lineage.
    pub commit: Option<CommitFacts>,
    /// Until the first handover after a restart, the base and the founders that have signed it.
    pub start: Option<(StateId, ServerSet)>,
    /// The stored dropbox rows.
    pub rows: std::ops::Range<u64>,
    /// The code in which polls are answered.
    pub code: Code,
    /// The revoked servers.
    pub revoked_servers: ServerSet,
    /// The permanently revoked clients.
    pub revoked_clients: ClientSet,
    /// The clients that are refused until the organizer decides.
    pub suspended_clients: ClientSet,
}

/// Reads a server's state on demand.
pub struct LedgerProbe<'a> {
    state: &'a LedgerState,
    dropbox: &'a Dropbox,
}

pub(crate) fn report_ledger(context: &Context, dropbox: &Dropbox) {
    context.observer.observe_ledger(&LedgerProbe { state: &context.get_view().state, dropbox });
}

impl LedgerProbe<'_> {
    /// Summarizes the current state.
    pub fn build_facts(&self) -> LedgerFacts {
        let state = self.state;
        let targets = state.revocations.reversible.keys().filter(|target| state.revocations.is_suspended(target));
        let suspended_clients = ClientSet::from_iter(targets.map(|target| target.id));
        let start = match &*state.chain.element {
            ChainElement::Start(certificate) => {
                let signatures = state.chain.signer_ids.iter().zip(&certificate.signatures);
                Some((
                    certificate.start.base,
                    signatures.filter_map(|(id, signature)| signature.and(Some(id))).collect(),
                ))
            }
            _ => None,
        };
        LedgerFacts {
            start,
            lineage: state.get_lineage(),
            height: state.height,
            digest: state.compute_digest(),
            members: state.get_member_set(),
            known_endpoints: (state.members.values().map(|member| member.get_endpoint()))
                .chain(state.iter_departed_endpoints())
                .chain(state.restarts.omitted_endpoints.iter())
                .cloned()
                .collect(),
            threshold: state.threshold,
            commit: (state.committed.as_ref())
                .map(|commit| CommitFacts { digest: commit.digest, delivered: commit.delivered.clone() }),
            rows: state.rows.clone(),
            code: Code::from_lanes(state.codes.polled_lanes),
            revoked_servers: state.revocations.servers.clone(),
            revoked_clients: state.revocations.clients.difference(&suspended_clients),
            suspended_clients,
        }
    }

    /// Returns this server's share of `row` in `code`, if it holds one.
    pub fn read_row(&self, code: Code, row: u64) -> Option<Vec<Fp>> {
        let store = Some(self.dropbox.open_code(code)).filter(|store| store.has_rows(row..row + 1))?;
        store.read_rows(row..row + 1).ok()
    }
}
