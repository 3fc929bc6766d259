//! How a leader picks inputs, and the dealers that hold all of them.

use std::collections::BTreeMap;

use qpost_protocol::{ServerId, ServerSet, SubmissionId, SubmissionSet};

/// Returns a superset of the inputs that have `quorum` holders: the union of all holdings but the `quorum - 1`
/// largest. A server that reports more than every honest server thus adds nothing to it.
fn collect_candidates(holdings: &[(ServerId, &SubmissionSet)], quorum: usize) -> SubmissionSet {
    let mut sets: Vec<&SubmissionSet> = holdings.iter().map(|&(_, held)| held).collect();
    sets.sort_by_cached_key(|held| held.len());
    sets.truncate((sets.len() + 1).saturating_sub(quorum));
    sets.dedup();
    sets.into_iter().fold(SubmissionSet::default(), |candidates, held| candidates.union(held))
}

/// Returns a set of inputs and at least `quorum` servers that each hold all of them, or `None` if no
/// input has `quorum` holders. It prefers more inputs to more dealers.
pub fn select_inputs(holdings: &[(ServerId, &SubmissionSet)], quorum: usize) -> Option<(SubmissionSet, ServerSet)> {
    // Nearly all servers report the same set, so each distinct set is counted once.
    let mut classes: Vec<(&SubmissionSet, Vec<ServerId>)> = Vec::new();
    for &(server, held) in holdings {
        match classes.iter_mut().find(|(class_set, _)| *class_set == held) {
            Some((_, servers)) => servers.push(server),
            None => classes.push((held, vec![server])),
        }
    }
    let candidates = collect_candidates(holdings, quorum);
    let mut holder_counts: BTreeMap<SubmissionId, usize> = BTreeMap::new();
    for (held, servers) in &classes {
        held.intersection(&candidates).iter().for_each(|id| *holder_counts.entry(id).or_default() += servers.len());
    }
    let eligible: Vec<SubmissionId> =
        holder_counts.into_iter().filter(|&(_, count)| count >= quorum).map(|(id, _)| id).collect();

    let describe_class = |(held, servers): &(&SubmissionSet, Vec<ServerId>)| Class {
        server_count: servers.len(),
        missing: (0..eligible.len()).filter(|&index| !held.contains(eligible[index])).collect(),
    };
    let spare_count = holdings.len().checked_sub(quorum)?;
    let described: Vec<Class> = classes.iter().map(describe_class).collect();
    // The optimum is NP-hard, and each heuristic does well where the other does not.
    let is_omitted = std::cmp::min_by_key(
        omit_by_count(&described, eligible.len(), quorum),
        omit_by_charge(described, eligible.len(), spare_count),
        |is_omitted| is_omitted.iter().filter(|&&is_omitted| is_omitted).count(),
    );
    let inputs: SubmissionSet =
        eligible.into_iter().zip(is_omitted).filter(|&(_, is_omitted)| !is_omitted).map(|(id, _)| id).collect();
    classes.retain(|(held, _)| inputs.difference(held).is_empty());
    let dealers = classes.into_iter().flat_map(|(_, servers)| servers).collect();
    (!inputs.is_empty()).then_some((inputs, dealers))
}

/// Servers with equal holdings.
struct Class {
    server_count: usize,
    /// The indices of the inputs that they lack.
    missing: Vec<usize>,
}

/// Returns, for each input, whether one of the `quorum` servers that lack the fewest inputs lacks it.
fn omit_by_count(classes: &[Class], input_count: usize, quorum: usize) -> Vec<bool> {
    let mut classes = Vec::from_iter(classes);
    classes.sort_by_key(|class| class.missing.len());
    let (mut is_omitted, mut dealer_count) = (vec![false; input_count], 0);
    for class in classes {
        if dealer_count < quorum {
            class.missing.iter().for_each(|&index| is_omitted[index] = true);
            dealer_count += class.server_count;
        }
    }
    is_omitted
}

/// Returns, for each input, whether it is omitted so that at most `spare_count` servers lack one of the others.
///
/// Each missing input is charged in equal parts to the remaining servers that lack it, and the class with the
/// highest charge per server is removed first. [`omit_by_count`] lets a few clients, whose shares many honest
/// servers lack, make dealers of cheaters that each claim to lack other clients' inputs.
fn omit_by_charge(mut classes: Vec<Class>, input_count: usize, mut spare_count: usize) -> Vec<bool> {
    let (mut lacking_counts, mut is_omitted) = (vec![0; input_count], vec![false; input_count]);
    for class in &classes {
        class.missing.iter().for_each(|&index| lacking_counts[index] += class.server_count);
    }
    loop {
        let compute_charge = |class: &Class| {
            let missing = class.missing.iter().filter(|&&index| !is_omitted[index]);
            missing.map(|&index| u64::from(u32::MAX / lacking_counts[index] as u32)).sum::<u64>()
        };
        let Some((1.., class_index)) = classes.iter().map(compute_charge).zip(0..).max() else { return is_omitted };
        let Class { server_count, missing } = classes.remove(class_index);
        if server_count <= spare_count {
            spare_count -= server_count;
            missing.into_iter().for_each(|index| lacking_counts[index] -= server_count);
        } else {
            missing.into_iter().for_each(|index| is_omitted[index] = true);
        }
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    fn build_set(clients: &[u32]) -> SubmissionSet {
        clients.iter().map(|&client| SubmissionId { round: 7, client: ClientId(client) }).collect()
    }

    fn select_from(held_clients: &[&[u32]], quorum: usize) -> Option<(SubmissionSet, Vec<u16>)> {
        let sets: Vec<_> = held_clients.iter().map(|clients| build_set(clients)).collect();
        let holdings: Vec<_> = (0..).map(ServerId).zip(&sets).collect();
        select_inputs(&holdings, quorum).map(|(inputs, dealers)| (inputs, dealers.iter().map(|id| id.0).collect()))
    }

    #[test]
    fn server_that_lacks_an_eligible_input_is_no_dealer() {
        let selection = select_from(&[&[1, 2], &[1], &[1, 2], &[1, 2]], 3);
        assert_eq!(selection, Some((build_set(&[1, 2]), vec![0, 2, 3])));
    }

    #[test]
    fn input_with_too_few_holders_is_left_out() {
        let selection = select_from(&[&[1, 2], &[1], &[1, 2], &[1]], 3);
        assert_eq!(selection, Some((build_set(&[1]), vec![0, 1, 2, 3])));
    }

    #[test]
    fn inputs_shrink_until_a_quorum_holds_them_all() {
        let selection = select_from(&[&[1, 2, 3], &[1, 2, 3], &[1, 2], &[1, 3]], 3);
        assert_eq!(selection, Some((build_set(&[1, 2]), vec![0, 1, 2])));
    }

    #[test]
    fn nothing_is_selected_below_the_quorum() {
        assert_eq!(select_from(&[&[1], &[1], &[]], 3), None);
    }

    #[test]
    fn invented_inputs_of_one_report_are_no_candidates() {
        let (honest, invented) = (build_set(&[1, 2]), build_set(&Vec::from_iter(0..100_000)));
        let holdings: Vec<_> = (0..).map(ServerId).zip([&invented, &honest, &honest, &honest]).collect();
        assert_eq!(collect_candidates(&holdings, 3), honest);
        assert_eq!(select_inputs(&holdings, 3), Some((honest.clone(), (0..4).map(ServerId).collect())));
    }

    #[test]
    fn colluding_clients_and_servers_cannot_exclude_other_clients() {
        // 30 honest servers lack the inputs of clients 0 to 5. Each of 20 cheaters claims to lack 5 others.
        let list_held = |server: u32| match server {
            0..30 => Vec::from_iter(6..500),
            30..50 => (0..500).filter(|client| client / 5 != server).collect(),
            _ => Vec::from_iter(0..500),
        };
        let held: Vec<Vec<u32>> = (0..100).map(list_held).collect();
        let selection = select_from(&held.iter().map(Vec::as_slice).collect::<Vec<_>>(), 70);
        assert_eq!(selection, Some((build_set(&held[0]), (0..30).chain(50..100).collect())));
    }

    #[test]
    fn one_server_cannot_make_dealers_of_many_that_lack_half_of_the_inputs() {
        let list_held = |server: u32| match server {
            0..30 => Vec::from_iter(0..50),
            30 => Vec::from_iter(3..100),
            _ => Vec::from_iter(0..100),
        };
        let held: Vec<Vec<u32>> = (0..100).map(list_held).collect();
        let selection = select_from(&held.iter().map(Vec::as_slice).collect::<Vec<_>>(), 70);
        assert_eq!(selection, Some((build_set(&held[30]), (30..100).collect())));
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        #[test]
        fn a_quorum_of_dealers_holds_every_input(masks in proptest::collection::vec(0..32u32, 0..12), quorum in 1..10usize) {
            let held: Vec<Vec<u32>> = masks.iter().map(|mask| (0..5).filter(|bit| mask >> bit & 1 == 1).collect()).collect();
            if let Some((inputs, dealers)) = select_from(&held.iter().map(Vec::as_slice).collect::<Vec<_>>(), quorum) {
                assert!(dealers.len() >= quorum);
                assert!(dealers.iter().all(|&id| inputs.difference(&build_set(&held[usize::from(id)])).is_empty()));
            }
        }
    }
}
