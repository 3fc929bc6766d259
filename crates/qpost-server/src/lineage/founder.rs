//! A founder's answers to the submission of a restart order, and its installation of the start that it has signed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use qpost_protocol::chain::ChainPosition;
use qpost_protocol::keys::{Signature, SigningKey, VerifyingKey};
use qpost_protocol::lineage::{Lineage, RestartPermit, Start};
use qpost_protocol::restart::{
    PauseReport, RestartOrder, RestartRefusal, RestartRequest, RestartResponse, StateProof, get_pause_duration,
};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::{Pause, find_founder_seed, install_lineage};
use crate::ServerError;
use crate::context::Context;
use crate::ledger::{ChainStore, LedgerState, LedgerView, ReplicatedState};
use crate::storage::{read_replaceable_record, write_record};

const START_FILE: &str = "signed-start.bin";
const START_VERSION: u8 = 1;

/// The latest start that this server has signed, with all that its installation needs apart from the certificate.
#[derive(Serialize, Deserialize)]
struct SignedStart {
    start: Start,
    order: RestartOrder,
    base: ReplicatedState,
    /// The lineage and the stage of this server's ledger at that time.
    own_stage: (Lineage, u64),
    /// The Unix time of the signature.
    unix_millis: u64,
}

impl From<ServerError> for RestartRefusal {
    fn from(error: ServerError) -> Self {
        tracing::warn!(%error, "cannot take part in the restart");
        Self::Unavailable
    }
}

async fn read_signed_start(context: &Context) -> Result<Option<SignedStart>, ServerError> {
    let disk = context.environment.disk.clone();
    context.environment.run_blocking(move || read_replaceable_record(&*disk, START_FILE, START_VERSION)).await
}

pub struct Founder {
    context: Arc<Context>,
    chain_store: Arc<ChainStore>,
    pub pause: Pause,
    /// The latest prepared order and its base. The lock also serializes the signatures.
    prepared: Mutex<Option<(RestartOrder, Arc<LedgerState>)>>,
}

impl Founder {
    /// Continues the pause of a signature that precedes a crash.
    pub async fn open(context: Arc<Context>, chain_store: Arc<ChainStore>) -> Result<Self, ServerError> {
        let signed = read_signed_start(&context).await?.filter(|signed| signed.start.lineage > context.lineage);
        let remaining_duration = signed.and_then(|signed| {
            let elapsed_millis = context.environment.clock.get_unix_millis().abs_diff(signed.unix_millis);
            get_pause_duration(&context.parameters).checked_sub(Duration::from_millis(elapsed_millis))
        });
        Ok(Self { context, chain_store, pause: Pause::new(remaining_duration), prepared: Mutex::default() })
    }

    /// Answers the holder of the activation key of the authentic `permit`.
    pub async fn handle_request(
        &self,
        permit: &RestartPermit,
        request: RestartRequest,
    ) -> Result<RestartResponse, RestartRefusal> {
        let Context { environment, fence, lineage, .. } = &*self.context;
        if environment.clock.get_unix_millis() > permit.expiry_unix_millis {
            return Err(RestartRefusal::Expired);
        }
        Ok(match request {
            RestartRequest::GetStatus => RestartResponse::Status(*lineage, fence.find_higher_certificate(0)),
            RestartRequest::Pause(key) => RestartResponse::Paused(self.pause_ledger(key).await?),
            RestartRequest::GetState => RestartResponse::State(self.read_state_proof().await),
            RestartRequest::Prepare(order, proof) => {
                self.prepare_base(permit, *order, proof).await.map(|()| RestartResponse::Accepted)?
            }
            RestartRequest::Sign(start) => {
                RestartResponse::Signature(self.sign_start(permit, start).await?, self.build_report().await?)
            }
            RestartRequest::Activate(certificate) => {
                fence.raise_fence(*certificate).await.map(|()| RestartResponse::Accepted)?
            }
        })
    }

    async fn read_key(&self, key: VerifyingKey) -> Result<SigningKey, RestartRefusal> {
        let environment = self.context.environment.clone();
        let seed = self.context.environment.run_blocking(move || find_founder_seed(&environment, key)).await?;
        Ok(SigningKey::from_seed(&seed.ok_or(RestartRefusal::Stale)?))
    }

    async fn pause_ledger(&self, key: VerifyingKey) -> Result<PauseReport, RestartRefusal> {
        self.read_key(key).await?;
        self.pause.start_pause(get_pause_duration(&self.context.parameters)).await;
        self.build_report().await
    }

    async fn build_report(&self) -> Result<PauseReport, RestartRefusal> {
        let context = &self.context;
        let (state, status) =
            (context.get_view().state.build_outline(), *context.ledger.consensus.watch_status().borrow());
        Ok(PauseReport {
            has_precommitted: status.has_precommitted,
            is_log_lost: status.is_log_lost || status.height != state.id.height,
            state,
            signed_lineage: read_signed_start(context).await?.map_or(0, |signed| signed.start.lineage),
        })
    }

    async fn read_state_proof(&self) -> StateProof {
        let (view, chain_store) = (self.context.get_view(), self.chain_store.clone());
        let read_proof = move || {
            let first_page = chain_store.read_page(&view.state, ChainPosition::default());
            let pages = std::iter::successors(first_page, |page| {
                chain_store.read_page(&view.state, page.elements.last()?.get_signers().position.get_successor())
            });
            StateProof {
                pages: pages.filter(|page| !page.elements.is_empty()).collect(),
                snapshot: view.encode_snapshot(),
            }
        };
        self.context.environment.run_blocking(read_proof).await
    }

    async fn prepare_base(
        &self,
        permit: &RestartPermit,
        order: RestartOrder,
        proof: Option<StateProof>,
    ) -> Result<(), RestartRefusal> {
        let (own_state, order_digest) = (self.context.get_view().state.clone(), permit.order_digest);
        let verify_base = move || {
            (order.compute_digest() == order_digest).then_some(())?;
            let base = match proof {
                Some(proof) => LedgerView::verify_state_proof(own_state.network, &proof).ok()?.state,
                None => own_state,
            };
            base.admit_founders(&order).map(|_| (order, base))
        };
        let prepared = self.context.environment.run_blocking(verify_base).await;
        *self.prepared.lock().await = Some(prepared.ok_or(RestartRefusal::InvalidBase)?);
        Ok(())
    }

    async fn sign_start(&self, permit: &RestartPermit, start: Start) -> Result<Signature, RestartRefusal> {
        let (context, prepared) = (&self.context, self.prepared.lock().await);
        let (order, base) = prepared.clone().ok_or(RestartRefusal::Unavailable)?;
        if (order.compute_digest(), base.compute_id()) != (permit.order_digest, start.base)
            || !permit.contains_lineage(start.lineage)
            || !self.pause.extend_pause(get_pause_duration(&context.parameters))
        {
            return Err(RestartRefusal::Unavailable);
        }
        let own_key = order.founders.iter().zip(&order.founder_keys).find(|&(id, _)| id == context.id);
        let key = self.read_key(*own_key.ok_or(RestartRefusal::InvalidBase)?.1).await?;
        let (state, earlier) = (context.get_view().state.clone(), read_signed_start(context).await?);
        if (context.lineage == start.base.lineage && state.height > start.base.height)
            || start.lineage <= state.height.max(context.fence.get_lineage())
            || earlier.is_some_and(|earlier| earlier.start.lineage >= start.lineage && earlier.start != start)
        {
            return Err(RestartRefusal::Superseded);
        }
        if !start.are_submissions_rejected
            && (order.has_abandoned_commits || context.fence.get_lineage() > start.base.lineage)
        {
            return Err(RestartRefusal::SubmissionsKept);
        }
        let unix_millis = context.environment.clock.get_unix_millis();
        let (base, disk) = (ReplicatedState::Current(base), context.environment.disk.clone());
        let signed = SignedStart { start, order, base, own_stage: (context.lineage, state.stage), unix_millis };
        context.environment.run_blocking(move || write_record(&*disk, START_FILE, START_VERSION, &signed)).await?;
        Ok(key.sign_bytes(&start.compute_message(state.network, permit)))
    }
}

/// Installs the start that this server has signed, once its certificate is the fence. A ledger that has committed since
/// the signature keeps its rows, and the server joins like any other.
pub async fn run_installation(context: &Context) -> Result<Infallible, ServerError> {
    let mut known_lineage = context.lineage;
    loop {
        let certificate = context.fence.wait_for_higher_certificate(known_lineage).await;
        known_lineage = certificate.start.lineage;
        if let Some(SignedStart { start, order, base, own_stage, .. }) = read_signed_start(context).await?
            && start == certificate.start
            && own_stage == (context.lineage, context.get_view().state.stage)
            && let Ok(view) =
                context.environment.run_blocking(move || LedgerView::start_lineage(base, order, *certificate)).await
        {
            return install_lineage(context, view).await;
        }
    }
}
