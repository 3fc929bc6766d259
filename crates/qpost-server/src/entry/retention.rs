//! While a superseded epoch stays open, a key holder keeps only the link keys that a saved submission can still need.
//!
//! So absent members, Byzantine servers and bad clients postpone the erasure only for the clients of their committees. See
//! journal/closing-epochs.md.

use std::collections::BTreeMap;

use qpost_protocol::epoch::{COMMITTEE_CHOICES, Epoch};
use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::{ClientId, ClientSet, Round, ServerId, ServerSet};

use super::Entry;
use super::forward::Batch;
use super::grades::has_unforwarded_grades;
use super::reconstruct::collect_submissions;
use super::release::iter_ended_epochs;
use super::undeliverable::find_silent_members;
use crate::ServerError;
use crate::ledger::{LedgerView, OpenEpoch};

/// The rounds after the first releases in which an epoch usually closes, with all its keys.
const RESTRICTION_DELAY_ROUNDS: Round = 3;
/// The rounds between two further restrictions of a key.
const RESTRICTION_PERIOD_ROUNDS: Round = 8;

/// Returns those of `clients` that have a committee in which enough members to deliver a pending submission of `open` may
/// hold a share of it, according to the `batches` of `round`.
fn find_needed_clients(
    view: &LedgerView,
    (open, holder_index): (&OpenEpoch, usize),
    round: Round,
    batches: &[(ServerId, Batch)],
    clients: &[ClientId],
) -> ClientSet {
    let (epoch, silent) = (&open.epoch, find_silent_members(&view.state, open, batches));
    let mut members_by_client: BTreeMap<ClientId, ServerSet> = BTreeMap::new();
    for (id, received) in collect_submissions(view, (epoch, holder_index), round, batches) {
        let members = members_by_client.entry(id.client).or_default();
        received.members.into_iter().for_each(|member| _ = members.insert(member));
    }
    let deferred: BTreeMap<_, _> = batches.iter().map(|(member, batch)| (*member, &batch.deferred_clients)).collect();
    let (committees, sizes) = (view.get_committees(epoch), epoch.get_committee_sizes());
    let min_count = match has_unforwarded_grades(&view.state, open) {
        true => sizes.get_honest_save_count(epoch.threshold),
        false => sizes.reconstruct_count,
    };
    let is_needed = |&client: &ClientId| {
        let may_hold = |&member: &ServerId| {
            silent.contains(member)
                || members_by_client.get(&client).is_some_and(|members| members.contains(member))
                || deferred.get(&member).is_some_and(|clients| clients.contains(client))
        };
        let count_holding = |choice| committees.get_committee(client, choice).into_iter().filter(may_hold).count();
        (0..COMMITTEE_CHOICES).any(|choice| count_holding(choice) >= min_count)
    };
    clients.iter().copied().filter(is_needed).collect()
}

/// Replaces each epoch key that only long superseded epochs use by the link keys that they need. `round` is that of
/// the latest forwarded batches.
pub async fn restrict_epoch_keys(entry: &Entry, view: &LedgerView, round: Round) -> Result<(), ServerError> {
    let state = &view.state;
    let find_own_key = |epoch: &Epoch| {
        let holder_index = epoch.find_holder_index(entry.context.id)?;
        Some((holder_index, epoch.holders[holder_index].epoch_key))
    };
    let mut epochs_by_key: BTreeMap<ExchangeKey, Vec<_>> = BTreeMap::new();
    let mut old_count = 0;
    // `state.round` does not advance during a stall. The batches of more than t peers then show that `round` has come.
    let peer_count = entry.forwarded_pieces.get_senders(round).iter().filter(|&id| id != entry.context.id).count();
    let proven_round = if peer_count > state.threshold { round } else { state.round };
    for open in iter_ended_epochs(state, round.saturating_sub(RESTRICTION_DELAY_ROUNDS).min(proven_round)) {
        old_count += 1;
        if let Some((holder_index, public_key)) = find_own_key(&open.epoch) {
            epochs_by_key.entry(public_key).or_default().push((open, holder_index));
        }
    }
    let recent_keys = state.iter_open_epochs().skip(old_count).filter_map(|epoch| Some(find_own_key(epoch)?.1));
    let announced_key = state.members.get(&entry.context.id).map(|member| member.epoch_key);
    recent_keys.chain(announced_key).for_each(|public_key| _ = epochs_by_key.remove(&public_key));

    let mut batches = None;
    // A locked key lists no clients, and another thread can unlock it at any time. An unlocked one stays so.
    epochs_by_key.retain(|public_key, _| entry.epoch_keys.find_key(public_key).is_some());
    for (public_key, epochs) in epochs_by_key {
        if entry.epoch_keys.contains_key(&public_key) || round.is_multiple_of(RESTRICTION_PERIOD_ROUNDS) {
            let batches = batches.get_or_insert_with(|| entry.forwarded_pieces.decode_batches(round));
            let clients = entry.epoch_keys.list_clients(&public_key, state);
            let needed = epochs.into_iter().map(|epoch| find_needed_clients(view, epoch, round, batches, &clients));
            let needed = needed.fold(ClientSet::default(), |all, needed| all.union(&needed));
            entry.epoch_keys.restrict_key(&public_key, state, &needed).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::create_genesis_state;

    #[test]
    #[should_panic(expected = "S770")]
    fn stall_keeps_no_link_key_for_one_absent_member() {
        let view = LedgerView::from_unproven_state(create_genesis_state(50));
        let (open, client) = (OpenEpoch::new(view.state.epoch.clone(), 10), ClientId(0));
        let absent = view.get_committees(&open.epoch).get_committee(client, 0)[0];
        let mut batches = Vec::from_iter(view.state.members.keys().map(|&id| (id, Batch::default())));
        batches.iter_mut().for_each(|(_, batch)| batch.latest_epoch = 1);
        assert!(find_needed_clients(&view, (&open, 0), 20, &batches, &[client]).is_empty());
        batches.retain(|&(id, _)| id != absent);
        let needed = find_needed_clients(&view, (&open, 0), 20, &batches, &[client]);
        assert!(needed.is_empty(), "S770: one absent member keeps a link key");
    }
}
