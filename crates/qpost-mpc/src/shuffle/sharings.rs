//! The clients' sharings of all epochs, and their correction.

use std::mem::take;

use qpost_protocol::parameters::{CellLayout, get_degree};
use qpost_protocol::poll::Nonce;

use super::InputGroup;
use crate::correction::{ClientSharings, Decoding, correct_sharings};
use crate::error::require_argument;
use crate::{Channel, MpcError, Session};

/// The sharings of each group that has submissions.
pub(super) struct Sharings {
    pub groups: Vec<ClientSharings>,
    /// This server's nonces of each group, unless all of its holders are dealers, whose nonces are equal.
    nonces: Vec<Option<Vec<Nonce>>>,
    /// The submissions that do not decode, as indices into the concatenated groups. `None` before the correction.
    pub invalid: Option<Vec<usize>>,
    /// The invalid submissions whose clients may be honest.
    pub ambiguous: Vec<usize>,
    /// The invalid submissions that could be valid with more holders.
    pub unproven: Vec<usize>,
    max_ambiguous_count: usize,
}

impl Sharings {
    /// Takes the shares out of `groups`.
    pub fn new(groups: &mut [InputGroup], max_ambiguous_count: usize) -> Result<Self, MpcError> {
        let take_sharings = |group: &mut InputGroup| {
            require_argument(group.lanes > 0, "the lanes of an input group must be positive")?;
            let sharings = ClientSharings {
                holders: group.holders.clone(),
                degree: get_degree(group.threshold, group.lanes),
                input_count: group.submission_count,
                row_count: CellLayout::from_capacity(group.client_capacity).get_element_count().div_ceil(group.lanes),
                shares: group.shares.take(),
                refuted: group.refuted.clone(),
            };
            sharings.check_lengths().map(|()| sharings)
        };
        let take_nonces = |group: &mut InputGroup| (group.dealers != group.holders).then(|| take(&mut group.nonces));
        Ok(Self {
            nonces: groups.iter_mut().map(take_nonces).collect(),
            groups: groups.iter_mut().map(take_sharings).collect::<Result<_, _>>()?,
            invalid: None,
            ambiguous: Vec::new(),
            unproven: Vec::new(),
            max_ambiguous_count,
        })
    }

    /// Corrects the holders' shares of every group. Those of an invalid submission become zero.
    pub async fn correct_groups<C: Channel>(&mut self, session: &mut Session<C>, lanes: usize) -> Result<(), MpcError> {
        let (mut invalid, mut submission_count) = (Vec::new(), 0);
        for (sharings, nonces) in self.groups.iter_mut().zip(&self.nonces) {
            let correction = correct_sharings(session, sharings, nonces.as_deref(), Decoding::Verified, lanes).await?;
            invalid.extend(correction.invalid.iter().map(|index| submission_count + index));
            self.ambiguous.extend(correction.ambiguous.iter().map(|index| submission_count + index));
            self.unproven.extend(correction.unproven.iter().map(|index| submission_count + index));
            submission_count += sharings.input_count;
        }
        // Each rejection that dealers may have caused shrinks the anonymity set.
        let (rejected_count, limit) = (self.ambiguous.len(), self.max_ambiguous_count);
        if rejected_count > limit {
            return Err(MpcError::TooManyRejections { rejected_count, limit });
        }
        self.invalid = Some(invalid);
        Ok(())
    }
}
