//! Waiting for messages: the clock of one wait, pulls of late messages, and the decision to give up.

use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use qpost_protocol::ServerSet;
use tokio::time::{Instant, Sleep, sleep};

use crate::inbox::Kind;
use crate::{Channel, Session, Step};

/// The most events that are stored before a wait evaluates its condition.
const MAX_BATCHED_EVENTS: usize = 1024;
/// The ticks before the first pull of a wait. TCP repairs a single loss sooner than a pull.
const FIRST_PULL_TICKS: u32 = 3;
/// The longest expected transfer of one step.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(3600);
/// A transfer that outlasts [`Timeouts::step`] counts this many times toward the duration of its attempt.
const LONG_TRANSFER_FACTOR: u32 = 3;

/// The timeouts of a session.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// The interval at which a waiting server reports, pulls and evaluates the other timeouts.
    pub tick: Duration,
    /// How long a step that has its quorum waits for the remaining servers.
    pub straggler: Duration,
    /// The time without progress after which a server votes to end the attempt. A majority of votes ends it.
    pub overdue: Duration,
    /// The time after which a server leaves the attempt, whatever the others do.
    pub step: Duration,
}

/// How long one step waited, and for which servers.
#[derive(Clone, Debug)]
pub struct WaitRecord {
    /// The step.
    pub step: Step,
    /// The time from this server's entry into the step until it continued or failed.
    pub duration: Duration,
    /// The part of `duration` by which timers were late, because the process did not run.
    pub paused_duration: Duration,
    /// The awaited servers without which the step ended.
    pub late_servers: ServerSet,
}

/// The cause of a wake-up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wakeup {
    Event,
    Tick,
    Timeout,
}

/// The clock of one wait. It counts ticks, so a pause of this process is not attributed to the other servers.
pub(crate) struct Wait {
    step: Step,
    start: Instant,
    tick: Duration,
    timer: Pin<Box<Sleep>>,
    transfer_time: Duration,
    elapsed: Duration,
    /// The value of `elapsed` from which the wait counts as idle.
    idle_start: Duration,
    next_pull: Duration,
    pull_interval: Duration,
    /// The value of `elapsed` at the end of the last tick with a busy link.
    congestion_end: Duration,
    paused_duration: Duration,
    overdue_factor: u32,
    has_voted: bool,
    /// Whether only a message of the leader can end the wait.
    pub needs_leader: bool,
}

impl Wait {
    /// Returns the duration of the completed ticks.
    pub fn get_elapsed(&self) -> Duration {
        self.elapsed
    }

    /// Returns the duration of the completed ticks since the expected end of the transfer and the last progress.
    pub fn get_idle_time(&self) -> Duration {
        self.elapsed.saturating_sub(self.idle_start.max(self.transfer_time))
    }

    /// Like [`Self::get_idle_time`], since the link was last busy. Reactions that add traffic wait for this, because
    /// they would worsen a congestion.
    pub fn get_stalled_time(&self) -> Duration {
        self.get_idle_time().min(self.elapsed - self.congestion_end)
    }

    /// Makes the wait overdue only after twice the session's timeout.
    pub fn double_overdue_timeout(&mut self) {
        self.overdue_factor = 2;
    }

    /// Returns whether this server has voted to end the attempt.
    pub fn has_voted(&self) -> bool {
        self.has_voted
    }

    /// Records that an awaited message has arrived.
    pub fn record_progress(&mut self) {
        self.idle_start = self.elapsed + self.tick;
    }
}

impl<C: Channel> Session<C> {
    /// Starts a wait in which each server sends or receives about `transfer_bytes`.
    pub(crate) fn start_wait(&mut self, step: Step, transfer_bytes: usize) -> Wait {
        self.start_wait_at_rate(step, transfer_bytes, u64::MAX)
    }

    /// Like [`Self::start_wait`], if the step also needs a link of `bytes_per_second`.
    pub(crate) fn start_wait_at_rate(&mut self, step: Step, transfer_bytes: usize, bytes_per_second: u64) -> Wait {
        self.update_unresponsive_servers();
        let (tick, timeouts) = (self.config.timeouts.tick, &mut self.config.timeouts);
        let seconds = transfer_bytes as f64 / self.config.min_bytes_per_second.min(bytes_per_second).max(1) as f64;
        // The bytes of proofs are only a bound, which an accuser that sends none must not use up.
        let max_transfer_time = if step == Step::Proofs { timeouts.step } else { MAX_TRANSFER_TIME };
        let transfer_time = Duration::from_secs_f64(seconds).min(max_transfer_time);
        let is_long = transfer_time > timeouts.step;
        if is_long {
            // A late dealer's messages of all later steps are queued behind as many bytes.
            timeouts.straggler = timeouts.straggler.max(transfer_time / 8);
            (timeouts.overdue, timeouts.step) = (timeouts.overdue.max(transfer_time), 2 * transfer_time);
        }
        let counted_time = if is_long { LONG_TRANSFER_FACTOR * transfer_time } else { transfer_time };
        self.transfer_millis.fetch_add(counted_time.as_millis() as u64, Ordering::Relaxed);
        // The others have done the same work as this server, possibly on slower processors.
        let computation_lag = (self.computation_start.elapsed() / 2).min(timeouts.overdue);
        self.pending_wait = Some((step, Instant::now()));
        Wait {
            step,
            start: Instant::now(),
            tick,
            timer: Box::pin(sleep(tick)),
            transfer_time: transfer_time + computation_lag,
            elapsed: Duration::ZERO,
            idle_start: Duration::ZERO,
            next_pull: FIRST_PULL_TICKS * tick,
            pull_interval: tick,
            congestion_end: Duration::ZERO,
            paused_duration: Duration::ZERO,
            overdue_factor: 1,
            has_voted: false,
            needs_leader: false,
        }
    }

    /// Stores the next events in the inbox, or returns at the next tick.
    ///
    /// A server that is overdue alone keeps waiting, since it can follow the attempt from its inbox later.
    pub(crate) async fn wait_for_wakeup(&mut self, wait: &mut Wait) -> Wakeup {
        let latest_wakeup = wait.timer.deadline().max(Instant::now());
        tokio::select! {
            biased;
            event = self.channel.receive() => self.store_event(event),
            () = &mut wait.timer => {}
        }
        for _ in 0..MAX_BATCHED_EVENTS {
            let Some(event) = self.channel.receive().now_or_never() else { break };
            self.store_event(event);
        }
        let now = Instant::now();
        if now < wait.timer.deadline() {
            return Wakeup::Event;
        }
        if now > latest_wakeup + wait.tick {
            wait.paused_duration += now - latest_wakeup;
        }
        wait.timer.as_mut().reset(now + wait.tick);
        wait.elapsed += wait.tick;
        if self.channel.is_congested() {
            wait.congestion_end = wait.elapsed;
        }
        self.update_unresponsive_servers();
        let is_overdue = wait.get_stalled_time() >= wait.overdue_factor * self.config.timeouts.overdue
            || (wait.needs_leader && self.unresponsive_servers.contains(self.config.leader))
            || self.lacks_required_receivers();
        if is_overdue && !std::mem::replace(&mut wait.has_voted, true) {
            self.broadcast_message(Step::Abort, Kind::Overdue, &[]);
        }
        // A mass failure can stop the survivors in two exchanges, of which neither has a majority of the participants.
        let absent_servers = self.inbox.get_departed().union(&self.unresponsive_servers);
        let vote_count = self.inbox.get_senders(Kind::Overdue).union(&absent_servers).len();
        let has_majority = is_overdue && 2 * vote_count > self.config.participants.len();
        let has_expired = wait.elapsed >= wait.transfer_time + self.config.timeouts.step;
        if has_majority || has_expired { Wakeup::Timeout } else { Wakeup::Tick }
    }

    fn update_unresponsive_servers(&mut self) {
        if !self.config.is_robust {
            self.unresponsive_servers = self.channel.get_unresponsive_servers().intersection(&self.config.participants);
        }
    }

    /// Returns whether unresponsive servers leave fewer participants than [`Self::require_receivers`] has set.
    pub(crate) fn lacks_required_receivers(&self) -> bool {
        !self.unresponsive_servers.is_empty()
            && self.config.participants.len() - self.unresponsive_servers.union(self.inbox.get_departed()).len()
                < self.min_receiver_count
    }

    /// Returns whether an honest server has finished the current exchange.
    pub(crate) fn is_behind(&self) -> bool {
        self.inbox.count_later_senders() > self.config.threshold
    }

    /// Pulls from the servers of `awaited` that are not in `arrived`, once their messages are late by comparison.
    pub(crate) fn pull_late_messages(&mut self, wait: &mut Wait, awaited: &ServerSet, arrived: &ServerSet) {
        let missing = awaited.difference(arrived).difference(self.inbox.get_departed());
        let has_stalled = wait.elapsed > wait.idle_start && 2 * missing.len() <= awaited.len();
        if has_stalled || 10 * missing.len() <= awaited.len() {
            self.pull_messages(wait, &missing);
        }
    }

    /// Pulls from `senders`, at intervals that double, unless the link is busy.
    pub(crate) fn pull_messages(&mut self, wait: &mut Wait, senders: &ServerSet) {
        if wait.elapsed >= wait.next_pull && wait.elapsed > wait.congestion_end && !senders.is_empty() {
            wait.next_pull = wait.elapsed + wait.pull_interval;
            wait.pull_interval = (2 * wait.pull_interval).min(self.config.timeouts.overdue / 4);
            senders.iter().filter(|&id| id != self.config.own_id).for_each(|id| self.channel.pull(id));
            // A few late messages are usual on lossy links.
            if 10 * senders.len() > self.config.participants.len()
                || wait.get_stalled_time() >= self.config.timeouts.straggler
            {
                self.channel.probe_servers(senders);
            }
        }
    }

    /// Adds `wait` to the trace.
    pub(crate) fn finish_wait(&mut self, wait: Wait, late_servers: ServerSet) {
        (self.computation_start, self.pending_wait) = (Instant::now(), None);
        self.trace.push(WaitRecord {
            step: wait.step,
            duration: wait.start.elapsed(),
            paused_duration: wait.paused_duration,
            late_servers,
        });
    }
}
