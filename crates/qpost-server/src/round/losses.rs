//! Bounds the submissions that an attempt loses although their clients may be honest.
//!
//! Bad clients can produce the same reports and syndromes as cheating servers with delayed messages. Aborting for
//! every loss would let those clients stop all rounds, and accepting any would let the servers choose the anonymity
//! set. So a round's first attempt tolerates few losses, and no attempt tolerates more than half.

use qpost_mpc::MpcError;
use qpost_protocol::SubmissionSet;

use super::manifest::Inputs;
use crate::attempt::MIN_TOLERATED_OMISSIONS;

/// Returns the most ambiguous rejections with which the shuffle of attempt `attempt_index` continues.
pub fn get_max_ambiguous_count(inputs: &Inputs, attempt_index: u8) -> usize {
    let count: usize = inputs.values().map(|selection| selection.inputs.len()).sum();
    if attempt_index == 0 { MIN_TOLERATED_OMISSIONS.max(count / 10) } else { count }
}

/// Fails if over half of `current` is lost: this round's submissions that this server holds. `omitted_count` of them
/// are not in `inputs`, and `ambiguous` has ascending indices into `inputs`.
pub fn check_losses(
    current: &SubmissionSet,
    omitted_count: usize,
    inputs: &Inputs,
    ambiguous: &[usize],
) -> Result<(), MpcError> {
    let submissions = inputs.values().flat_map(|selection| selection.inputs.iter()).zip(0..);
    let rejected = submissions.filter(|(id, index)| current.contains(*id) && ambiguous.binary_search(index).is_ok());
    let (rejected_count, limit) = (omitted_count + rejected.count(), MIN_TOLERATED_OMISSIONS.max(current.len() / 2));
    if rejected_count > limit { Err(MpcError::TooManyRejections { rejected_count, limit }) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::{ClientId, SubmissionId};

    use super::*;
    use crate::attempt::Selection;

    fn create_set(round: u64, client_count: u32) -> SubmissionSet {
        (0..client_count).map(|client| SubmissionId { round, client: ClientId(client) }).collect()
    }

    #[test]
    fn omissions_and_rejections_together_leave_half_of_the_round() {
        // The manifest has 100 older submissions, which come first, and 70 of this round's 100.
        let selection = Selection { inputs: create_set(6, 100).union(&create_set(7, 70)), ..Selection::default() };
        let (inputs, current) = (Inputs::from([(0, selection)]), create_set(7, 100));
        assert_eq!(check_losses(&current, 30, &inputs, &Vec::from_iter(0..120)), Ok(()));
        let expected = MpcError::TooManyRejections { rejected_count: 51, limit: 50 };
        assert_eq!(check_losses(&current, 30, &inputs, &Vec::from_iter(100..121)), Err(expected));
        assert_eq!([0, 1].map(|index| get_max_ambiguous_count(&inputs, index)), [17, 170]);
    }
}
