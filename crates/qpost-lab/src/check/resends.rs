//! Checks that no sender puts a second copy of a saved or delivered message into its recipient's mailbox.

use std::collections::{BTreeMap, BTreeSet};

use super::{Conversations, Health, Presence, Promise, Verdict};
use crate::history::{Entry, History};
use crate::workload::Action;

/// The rounds after a commit in which a client can still get a mailbox reply that precedes it.
const STALE_REPLY_ROUNDS: u64 = 1;

/// Reports each resend of a delivered message, unless its pair has a restored client, or it has lacked a receipt for half
/// of a retention period.
pub(super) fn check_resends(history: &History, conversations: &Conversations, verdict: &mut Verdict) {
    let restores = history.iter_events().filter(|event| matches!(event.action, Action::ClientRestore { .. }));
    let restored: BTreeSet<usize> = restores.filter_map(|event| event.action.get_client()).collect();
    let pairs = conversations.iter().filter(|((from, to), _)| !restored.contains(from) && !restored.contains(to));
    let timeout_rounds = history.header.retention_rounds.map_or(u64::MAX, |rounds| rounds / 2);
    let forbidden_rounds = BTreeMap::from_iter(pairs.flat_map(|(_, messages)| messages).filter_map(|message| {
        Some((
            message.id,
            message.delivered?.saturating_add(STALE_REPLY_ROUNDS + 1)..message.queued.saturating_add(timeout_rounds),
        ))
    }));
    for entry in &history.entries {
        if let Entry::Resend { round, id } = entry
            && forbidden_rounds.get(id).is_some_and(|rounds| rounds.contains(round))
        {
            verdict.add_violation(Promise::ExactlyOnce, format!("in round {round}, delivered message {id} was resent"));
        }
    }
}

/// Reports each resend between `saved` and `delivered`, unless a fault or an absence of the sender lies in between. Each
/// earlier restore of the recipient excuses one resend of each message, because its session request causes that.
pub(super) fn check_saved_resends(history: &History, health: &Health, presence: &Presence, verdict: &mut Verdict) {
    let count_restores = |client, round| {
        let events = history.iter_events().filter(|event| event.round <= round);
        events.filter(|event| event.action == Action::ClientRestore { client }).count()
    };
    let (mut pairs, mut saved_rounds, mut resend_counts) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for entry in &history.entries {
        match *entry {
            Entry::Queued { id, from, to, .. } => _ = pairs.insert(id, (from, to)),
            Entry::Saved { round, id } => _ = saved_rounds.insert(id, round),
            Entry::Delivered { id, .. } => _ = pairs.remove(&id),
            Entry::Resend { round, id } => {
                let Some((&(from, to), saved_round)) = pairs.get(&id).zip(saved_rounds.remove(&id)) else { continue };
                if saved_round < round
                    && (saved_round..=round).all(|round| health.can_fetch(presence, from, round))
                    && *resend_counts.entry(id).and_modify(|count| *count += 1).or_insert(1) > count_restores(to, round)
                {
                    verdict.add_violation(
                        Promise::ExactlyOnce,
                        format!("in round {round}, saved message {id} was resent"),
                    );
                }
            }
            _ => {}
        }
    }
}
