//! The event loop, which connects the pool, the voter, the store and the mesh.

mod abstention;
mod catch_up;
mod gate;
mod incarnation;
mod receive;
mod send;

use std::convert::Infallible;
use std::sync::Arc;

use qpost_net::Mesh;
use qpost_protocol::ServerSet;
use qpost_protocol::certificate::{VoteKind, VoteStatus};
use qpost_runtime::{Environment, Rng};
use tokio::time::Instant;

use self::abstention::Abstention;
use self::catch_up::FetchTimers;
use self::gate::Gate;
use crate::fetcher::{Fetcher, RetryTimer};
use crate::peers::Peers;
use crate::pool::Pool;
use crate::validators::ValidatorSet;
use crate::voter::Voter;
use crate::wire::Decision;
use crate::{Application, Config, Error, Inbox, Status, Store};

/// The number of blocks between snapshots.
pub const SNAPSHOT_INTERVAL: u64 = 32;

/// The messages that are handled between two runs of the voter.
const MESSAGES_PER_ITERATION: usize = 128;

/// The state of the height that is being decided.
struct Instance {
    pool: Pool,
    /// The status of this server's votes.
    status: VoteStatus,
    /// `None` if this server is not a validator.
    voter: Option<Voter>,
    /// The peers that sent an invalid signature. Their votes and proposals are not verified again.
    faulty_peers: ServerSet,
    fetch_timers: FetchTimers,
    resend_timer: RetryTimer,
}

impl Instance {
    fn new(config: &Arc<Config>, application: &impl Application, store: &Store) -> Result<Self, Error> {
        let validators = ValidatorSet::new(config.network, application.get_height() + 1, application.get_validators())?;
        let own_entry = (config.own_id, config.signing_key.get_verifying_key());
        let pool = Pool::new(validators);
        let is_recorded = application.get_recorded_incarnation(config.own_id) == store.get_incarnation();
        let status = if is_recorded { VoteStatus::Recorded } else { VoteStatus::Provisional };
        Ok(Self {
            status,
            voter: pool.validators.members.contains(&own_entry).then(|| Voter::new(config.clone(), &pool, status)),
            pool,
            faulty_peers: ServerSet::default(),
            fetch_timers: FetchTimers::new(&config.timeouts),
            resend_timer: send::create_resend_timer(&config.timeouts),
        })
    }
}

struct Engine<A> {
    config: Arc<Config>,
    application: A,
    mesh: Mesh,
    store: Store,
    rng: Rng,
    /// The connected servers, this one included.
    connected: ServerSet,
    peers: Peers,
    gate: Gate,
    /// `Some` while this server abstains because its log may lack votes from before the start.
    abstention: Option<Abstention>,
    fetcher: Fetcher,
    instance: Instance,
    heartbeat_time: Instant,
}

/// Replicates `application`, which [`crate::restore_application`] restored from `store`, until the
/// future is dropped. Dropping it at any point is as safe as a crash.
///
/// # Errors
///
/// Fails if the disk fails, or on a bug in `application` or the engine. The server must then stop.
pub async fn run_engine(
    environment: Environment,
    config: Config,
    mesh: Mesh,
    inbox: Inbox,
    store: Store,
    application: impl Application,
) -> Result<Infallible, Error> {
    let config = Arc::new(config);
    let mut connections = mesh.watch_connected();
    let mut engine = Engine {
        rng: environment.entropy.create_rng(),
        connected: ServerSet::from_iter([config.own_id]),
        peers: Peers::default(),
        gate: Gate::new(config.own_id, config.timeouts.vote),
        abstention: Some(Abstention::new(config.own_id, &config.timeouts)),
        fetcher: Fetcher::default(),
        instance: Instance::new(&config, &application, &store)?,
        heartbeat_time: Instant::now() + config.timeouts.heartbeat,
        config,
        application,
        mesh,
        store,
    };
    engine.peers.set_own_height(engine.get_height());
    engine.replay_log().await?;
    loop {
        let connected = connections.borrow_and_update().clone();
        engine.update_connections(connected);
        let deadline = engine.run_iteration(&inbox).await?;
        inbox.publish_status(engine.build_status());
        tokio::task::yield_now().await;
        if let Some(deadline) = deadline {
            tokio::select! {
                biased;
                () = inbox.wait_for_input() => {}
                Ok(()) = connections.changed() => {}
                () = tokio::time::sleep_until(deadline) => {}
            }
        }
    }
}

impl<A: Application> Engine<A> {
    /// Returns the height of the last applied block.
    fn get_height(&self) -> u64 {
        self.instance.pool.validators.height - 1
    }

    fn build_status(&self) -> Status {
        let (height, incarnation) = (self.get_height(), self.store.get_incarnation());
        let is_log_lost = self.instance.status == VoteStatus::Provisional;
        let has_precommitted =
            self.get_own_votes().iter().any(|vote| vote.kind == VoteKind::Precommit && vote.value_id.is_some());
        Status { height, is_caught_up: self.gate.is_caught_up(), has_precommitted, is_log_lost, incarnation }
    }

    /// Returns the connected servers, except those that have voted at neither the previous height nor this one, and a
    /// current proposer that lacks the work.
    fn find_responsive_servers(&self) -> ServerSet {
        let validators = &self.instance.pool.validators;
        let mut voters = self.peers.get_recent_voters().intersection(&validators.ids);
        voters.insert(self.config.own_id);
        // A server that fetched the previous block has not seen who voted.
        let mut responsive = if validators.exceeds_two_thirds(voters.len()) {
            voters.intersection(&self.connected)
        } else {
            self.connected.clone()
        };
        let proposer = validators.select_proposer(self.instance.pool.get_round());
        if self.application.lacks_work(proposer) {
            responsive.remove(proposer);
        }
        responsive
    }

    /// Handles queued messages and expired timers. Returns the time of the next timer, or `None` if
    /// a new height needs another iteration at once.
    async fn run_iteration(&mut self, inbox: &Inbox) -> Result<Option<Instant>, Error> {
        let initial_height = self.get_height();
        if inbox.take_change() {
            self.instance.pool.invalidate_endorsements();
        }
        if let Some(snapshot) = inbox.take_snapshot() {
            self.import_snapshot(self.config.own_id, snapshot).await?;
        }
        for (from, payload) in std::iter::from_fn(|| inbox.take_message()).take(MESSAGES_PER_ITERATION) {
            self.receive_payload(from, &payload).await?;
        }
        self.check_fetched_votes().await?;
        let update_time = Instant::now();
        self.gate.update_state(&self.instance.pool.validators, &self.peers);
        if self.gate.is_caught_up() {
            let Instance { pool, status, .. } = &self.instance;
            let has_work = || pool.is_started() || self.application.has_work();
            self.abstention.take_if(|abstention| {
                !abstention.update_abstention(&pool.validators, *status, &self.connected, has_work())
            });
        }
        self.advance_height().await?;
        if self.get_height() > initial_height {
            self.gate.update_state(&self.instance.pool.validators, &self.peers);
            return Ok(None);
        }
        self.poll_fetch_timers();
        self.poll_send_timers();
        let Instance { pool, voter, fetch_timers, resend_timer, .. } = &self.instance;
        let voter =
            voter.as_ref().filter(|_| self.abstention.is_none() && self.gate.is_voting_allowed(&pool.validators));
        let deadlines = [
            voter.and_then(|voter| voter.get_deadline(pool, &self.find_responsive_servers())),
            self.gate.get_deadline(update_time),
            self.abstention.as_ref().and_then(Abstention::get_deadline).filter(|&deadline| deadline > update_time),
            fetch_timers.get_deadline(),
            resend_timer.get_deadline(),
        ];
        Ok(Some(deadlines.into_iter().flatten().fold(self.heartbeat_time, Instant::min)))
    }

    /// Runs the voter, makes its messages durable, publishes them, and applies a decision.
    ///
    /// The voter adds its messages to the pool, from which requests are served. No request is
    /// handled before this function returns, so none of them leaves the server before the fsync.
    async fn advance_height(&mut self) -> Result<(), Error> {
        let responsive = self.find_responsive_servers();
        let Instance { pool, voter, .. } = &mut self.instance;
        let mut outbox = None;
        if let Some(voter) = voter
            && self.abstention.is_none()
            && self.gate.is_voting_allowed(&pool.validators)
        {
            outbox = voter.advance_machine(pool, &mut self.application, &responsive)?;
        }
        let decision = pool.find_decision();
        // The log holds the votes of a decided height too, since the decision's record can be damaged later.
        if let Some(outbox) = &outbox {
            self.store.append_batch(outbox.batch.clone()).await?;
        }
        if let Some(decision) = &decision {
            self.store.append_decision(decision.clone()).await?;
        }
        if let Some(outbox) = outbox {
            self.publish_outbox(outbox);
        }
        match decision {
            Some(decision) => self.apply_decision(&decision).await,
            None => Ok(()),
        }
    }

    /// Applies a durable decision, and starts the next height.
    async fn apply_decision(&mut self, Decision { certificate, block }: &Decision) -> Result<(), Error> {
        let height = certificate.height;
        self.application.apply_block(block, certificate);
        if self.application.get_height() != height {
            return Err(Error::Application { height, reason: "apply_block did not advance get_height by 1" });
        }
        tracing::debug!(height, round = certificate.consensus_round, block_bytes = block.len(), "applied a block");
        // The offset spreads the snapshots of servers that share a disk over all heights.
        if (height + u64::from(self.config.own_id.0)).is_multiple_of(SNAPSHOT_INTERVAL) {
            self.store.write_snapshot(height, self.application.export_snapshot().into()).await?;
        }
        self.start_instance()
    }

    fn start_instance(&mut self) -> Result<(), Error> {
        self.instance = Instance::new(&self.config, &self.application, &self.store)?;
        for (from, message) in self.peers.set_own_height(self.get_height()) {
            self.receive_consensus_message(from, message);
        }
        Ok(())
    }
}
