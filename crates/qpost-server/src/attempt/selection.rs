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
    let mut inputs: SubmissionSet =
        holder_counts.into_iter().filter(|&(_, count)| count >= quorum).map(|(id, _)| id).collect();

    classes.sort_by_cached_key(|(held, _)| inputs.difference(held).len());
    let mut dealers = ServerSet::default();
    for (held, servers) in classes {
        if dealers.len() < quorum {
            inputs = inputs.intersection(held);
        }
        if inputs.difference(held).is_empty() {
            dealers = dealers.union(&servers.into_iter().collect());
        }
    }
    (!inputs.is_empty()).then_some((inputs, dealers))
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
}
