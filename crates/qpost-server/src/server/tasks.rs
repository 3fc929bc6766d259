//! Builds the server's modules from its disk, and starts their tasks.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use qpost_dropbox::{Dropbox, NetworkLoad, RepairConfig, create_repair_channel, run_repair};
use qpost_net::Pacing;
use qpost_protocol::chain::ChainElement;
use qpost_protocol::schedule::Timeouts;
use qpost_runtime::Environment;
use tokio::sync::{SetOnce, watch};

use super::backlog::MessageBacklog;
use super::routing::{Router, route_backlog};
use super::{Instance, Process, Tasks};
use crate::ServerError;
use crate::attempt::{AttemptDriver, AttemptHistory, EvidenceStore, run_accusations, run_attempts, run_on_thread};
use crate::context::Context;
use crate::entry::{Entry, run_early_forwarding, run_receiver_tracking};
use crate::epochs::{Chain, run_certification, run_signer};
use crate::inbound::{Inbound, serve_connections};
use crate::ledger::{ChainStore, Ledger, LedgerApplication};
use crate::lineage::{
    Fence, Founder, remove_replaced_rows, run_installation, run_pausable_engine, run_served_round_recorder,
};
use crate::membership::{
    EpochKeys, Membership, download_base_view, read_base_view, run_chain_downloads, run_introductions, run_key_escrow,
    run_link_key_derivation, run_membership, run_rendezvous,
};
use crate::migration::{complete_upgrade, initialize_unused_log};
use crate::monitoring::{Monitoring, report_status, run_status_reports};
use crate::pipelines::ResultStore;
use crate::pipelines::poll::{PollPipeline, Polls, run_gateway};
use crate::pipelines::prepare::Preparations;
use crate::pipelines::publish::{Publisher, run_repair_updates, run_row_receiver, run_row_sender, run_settlement};
use crate::pipelines::shuffle::Rounds;
use crate::statements::{Statements, run_statement_offers, run_statement_updates};
use crate::transport::Topic;

/// The most database transactions for saved submissions per round. Acknowledgements that arrive in
/// one interval share an fsync.
const ENTRY_BATCHES_PER_ROUND: u32 = 100;

/// Returns the bytes per second to which a server paces an uplink. A tenth of its speed is left for clients. See journal/pacing.md.
pub fn get_pacing_rate(upload_mbit_per_second: Option<NonZeroU32>, round_duration: Duration) -> u64 {
    const DEFAULT_MBIT_PER_SECOND: f64 = 20.0;
    let default_speed = DEFAULT_MBIT_PER_SECOND * (60.0 / round_duration.as_secs_f64()).max(1.0);
    let mbit_per_second = upload_mbit_per_second.map_or(default_speed, |speed| speed.get().into());
    (0.9 * mbit_per_second * 1e6 / 8.0) as u64
}

pub(super) async fn start_tasks(
    process: &Process,
    environment: Environment,
    tasks: &mut Tasks,
) -> Result<Arc<Instance>, ServerError> {
    let (identity, bootstrap, mesh) = (process.identity.clone(), process.bootstrap.clone(), process.mesh.clone());
    let (id, traffic, inbound_queue) =
        (identity.admission.get_id(), process.traffic.clone(), process.inbound_queue.clone());
    initialize_unused_log(&environment, &identity)?;
    let chain_store = Arc::new(ChainStore::open(environment.disk.clone(), identity.network, identity.checkpoint)?);
    let base_view = match read_base_view(&environment, &identity)? {
        Some(view) => view,
        None => {
            let download =
                download_base_view(&environment, &identity, &chain_store, &bootstrap, &process.presence, &traffic);
            process.run_in_standby(None, download).await?
        }
    };
    let mut application = LedgerApplication::new(environment.clock.clone(), chain_store.clone(), base_view);
    let consensus_store = application.restore_state(&environment).await?;
    let state = application.watch_view().borrow().state.clone();
    let (parameters, fence) = (state.get_parameters().clone(), Fence::open(&environment, identity.network)?);
    if let Some(ChainElement::Start(certificate)) = chain_store.read_root() {
        fence.raise_fence(*certificate).await?;
    }
    mesh.set_scope(state.get_lineage());
    let (consensus, consensus_inbox) = qpost_consensus::create_channel(consensus_store.get_incarnation());
    let (repair_handle, repair_inbox) = create_repair_channel();
    let round_duration = parameters.get_round_duration();
    let timeouts = Timeouts::from_round_duration(round_duration);
    mesh.set_idle_timeout(timeouts.idle_connection);
    let bytes_per_second = get_pacing_rate(process.upload_mbit_per_second, round_duration);
    let pacing = Pacing { bytes_per_second, max_delay: timeouts.pacing };
    mesh.set_pacing(pacing);

    let context = Arc::new(Context {
        id,
        identity,
        timeouts,
        link_bytes_per_second: pacing.bytes_per_second,
        download_bytes_per_second: get_pacing_rate(process.download_mbit_per_second, round_duration),
        prefers_light_work: process.prefers_light_work.clone(),
        observer: process.observer.clone(),
        mesh: mesh.clone(),
        traffic,
        ledger: Ledger::new(&application, consensus),
        lineage: state.get_lineage(),
        fence,
        progress: Default::default(),
        copied_submissions: Default::default(),
        highest_round: Default::default(),
        parameters,
        environment: environment.clone(),
    });
    let (epoch_keys, presence) = (Arc::new(EpochKeys::open(&environment, id)?), process.presence.clone());
    let dropbox = Dropbox::open(&environment, context.parameters.founding_column_count)?;
    let statements = Arc::new(Statements::open(context.clone())?);
    remove_replaced_rows(&*environment.disk, &dropbox, &state.restarts.ancestry.row_writers)?;
    let founder = Arc::new(Founder::open(context.clone(), chain_store.clone()).await?);
    let results = Arc::new(ResultStore::new(&environment));
    let (evidence, history): (Arc<EvidenceStore>, Arc<AttemptHistory>) = Default::default();
    let create_driver = |topic| AttemptDriver::new(context.clone(), topic, evidence.clone(), history.clone());
    let chain = Arc::new(Chain::new(context.clone(), chain_store.clone()));
    let entry = Arc::new(Entry::open(context.clone(), epoch_keys.clone(), presence.clone())?);
    let preparations = Arc::new(Preparations::new(context.clone(), create_driver(Topic::Preparation)));
    let publisher = Arc::new(Publisher::new(context.clone(), entry.clone(), dropbox.clone(), results.clone()));
    let rounds = Arc::new(Rounds {
        context: context.clone(),
        entry: entry.clone(),
        results: results.clone(),
        preparations: preparations.clone(),
        publisher: publisher.clone(),
        driver: create_driver(Topic::Round),
    });
    let polls = Arc::new(Polls::new(context.clone(), epoch_keys.clone(), dropbox.clone(), create_driver(Topic::Poll)));
    let monitoring = Arc::new(Monitoring::new(context.clone(), epoch_keys.clone(), dropbox.clone(), history));
    let membership =
        Arc::new(Membership { context: context.clone(), epoch_keys, presence: presence.clone(), chain_store });
    let inbound = Arc::new(Inbound {
        context: context.clone(),
        presence,
        founder: founder.clone(),
        chain: chain.clone(),
        entry: entry.clone(),
        polls: polls.clone(),
        monitoring: monitoring.clone(),
        results: results.clone(),
        dropbox: dropbox.clone(),
        statements: statements.clone(),
        waiting_joins: Default::default(),
    });

    let consensus_config = qpost_consensus::Config {
        network: context.identity.network,
        own_id: id,
        signing_key: context.identity.seed.get_signing_key(),
        topic: Topic::Consensus as u8,
        timeouts: qpost_consensus::Timeouts {
            propose: timeouts.proposal,
            vote: timeouts.message,
            heartbeat: timeouts.heartbeat,
        },
    };
    let engine = qpost_consensus::run_engine(
        environment.clone(),
        consensus_config,
        mesh.clone(),
        consensus_inbox,
        consensus_store,
        application,
    );

    let (repair_view_sender, repair_view) = watch::channel(context.get_view().state.build_repair_view());
    let get_load = {
        let (context, preparations) = (context.clone(), preparations.clone());
        Box::new(move || NetworkLoad {
            // A round commits during the period of the next one.
            is_round_active: context.get_view().state.get_committed_round() + 1 < context.get_round(),
            is_preparing: preparations.driver.inbox.is_active(),
            light_servers: context.progress.lock().light_servers.clone(),
            prefers_light_work: context.prefers_light_work.load(std::sync::atomic::Ordering::Relaxed),
        })
    };
    let link_bytes_per_second = context.download_bytes_per_second;
    let repair_config = RepairConfig {
        own_id: id,
        topic: Topic::Repair as u8,
        round_duration,
        link_bytes_per_second,
        traffic: context.traffic.clone(),
        get_load,
    };
    let repair = run_repair(environment, repair_config, dropbox.clone(), mesh, repair_inbox, repair_view.clone());
    let upgrade = Arc::new(SetOnce::new());

    let (mailbox_sender, mailboxes) = watch::channel(None);
    let (fetch_sender, fetches) = watch::channel(None);
    macro_rules! spawn_task {
        (|$($handle:ident),+| $task:expr) => {{
            $(let $handle = $handle.clone();)+
            tasks.spawn(async move { $task.await });
        }};
    }
    macro_rules! spawn_after_upgrade {
        (|$($handle:ident),+| $task:expr) => {
            spawn_task!(|upgrade, $($handle),+| async {
                upgrade.wait().await;
                $task.await
            })
        };
    }
    macro_rules! spawn_on_thread {
        (|$($handle:ident),+| $task:expr) => {
            spawn_after_upgrade!(|context, $($handle),+| run_on_thread(&context.environment, async move { $task.await }))
        };
    }
    spawn_task!(|context| run_pausable_engine(&context, &founder.pause, engine));
    spawn_task!(|context| run_installation(&context));
    spawn_task!(|context| run_served_round_recorder(&context));
    spawn_task!(|context, upgrade, repair_view_sender| async {
        complete_upgrade(&context, &results, dropbox).await?;
        repair_view_sender.send_replace(context.get_view().state.build_repair_view());
        _ = upgrade.set(());
        Ok(repair.await?)
    });
    spawn_task!(|context| context.watch_clock());
    spawn_task!(|membership, bootstrap| run_rendezvous(&membership, &bootstrap));
    spawn_task!(|membership| run_membership(&membership, bootstrap));
    spawn_task!(|membership| run_key_escrow(&membership));
    spawn_task!(|membership| run_link_key_derivation(&membership));
    spawn_task!(|membership| run_introductions(&membership));
    spawn_task!(|statements| run_statement_updates(&statements));
    spawn_task!(|statements| run_statement_offers(&statements));
    spawn_task!(|chain| run_signer(&chain));
    spawn_task!(|chain| run_certification(&chain));
    spawn_task!(|membership| run_chain_downloads(&membership));
    spawn_task!(|entry| entry.store.run_writer(round_duration / ENTRY_BATCHES_PER_ROUND));
    spawn_task!(|entry| run_receiver_tracking(&entry));
    spawn_on_thread!(|entry| run_early_forwarding(&entry));
    spawn_after_upgrade!(|publisher, monitoring| async {
        run_settlement(&publisher, mailbox_sender, || report_status(&monitoring)).await
    });
    spawn_on_thread!(|preparations| run_attempts(&preparations.driver, &*preparations));
    spawn_on_thread!(|rounds| run_attempts(&rounds.driver, &*rounds));
    spawn_after_upgrade!(|publisher| run_row_sender(&publisher));
    spawn_after_upgrade!(|publisher| run_row_receiver(&publisher));
    spawn_after_upgrade!(|publisher, monitoring| run_repair_updates(&publisher, repair_view_sender, || report_status(
        &monitoring
    )));
    spawn_task!(|context| run_accusations(&context, &evidence));
    spawn_on_thread!(|polls| async {
        let pipeline = PollPipeline { polls: &polls, opened_fetches: fetch_sender, stored: repair_view };
        pipeline.run_polls().await
    });
    let backlog = Arc::new(MessageBacklog::default());
    spawn_on_thread!(|backlog, entry, polls| async {
        tokio::select! {
            biased;
            result = run_gateway(&polls, mailboxes, fetches) => result,
            never = route_backlog(&backlog, &entry, &polls) => Ok(never),
        }
    });
    tasks.spawn(serve_connections(inbound, inbound_queue));
    spawn_task!(|monitoring| run_status_reports(&monitoring));

    let router =
        Router { context, chain, entry, membership, rounds, polls, statements, repair: repair_handle, backlog };
    let instance = Arc::new(Instance { router, monitoring });
    *process.instance.write() = Arc::downgrade(&instance);
    Ok(instance)
}
