//! The layer that reshares clients' sharings.

use std::collections::BTreeSet;
use std::mem::take;

use qpost_field::Fp;
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::poll::Nonce;

use super::{Layer, Request, Shared, run_requests, try_requests};
use crate::correction::{ClientSharings, Correction, correct_sharings};
use crate::{Channel, MpcError, Session, Step};

/// Clients' sharings with the same degree and number of rows.
pub(crate) struct ClientInputs {
    /// Its holders deal in a correction.
    pub sharings: ClientSharings,
    /// The holders that deal first. One that lacks an input abstains. If there are none, the layer starts with a
    /// correction. The caller must ensure that the honest ones have the same nonce for each input.
    pub dealers: ServerSet,
    /// The nonce of each share, and any value for a missing one. After a correction, all honest dealers have the same.
    pub nonces: Vec<Nonce>,
}

impl ClientInputs {
    /// Corrects the sharings of each of `groups`, whose dealers are then all its holders.
    pub async fn correct_groups<C: Channel>(
        session: &mut Session<C>,
        groups: &mut [Self],
        min_lanes: usize,
    ) -> Result<Vec<Correction>, MpcError> {
        let mut corrections = Vec::new();
        for group in groups {
            let inputs = Vec::from_iter(0..group.sharings.input_count);
            corrections.push(group.correct_remaining_inputs(session, &inputs, min_lanes).await?);
        }
        Ok(corrections)
    }

    /// Corrects `inputs`, which must be all that no correction has covered yet. All holders are then dealers.
    async fn correct_remaining_inputs<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        inputs: &[usize],
        min_lanes: usize,
    ) -> Result<Correction, MpcError> {
        let has_equal_nonces = self.dealers == self.sharings.holders;
        let correction = self.correct_inputs(session, inputs, has_equal_nonces, min_lanes).await?;
        self.dealers = self.sharings.holders.clone();
        Ok(correction)
    }

    /// Corrects the ascending `inputs`, and removes the holders and dealers that take no part.
    async fn correct_inputs<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        inputs: &[usize],
        has_equal_nonces: bool,
        min_lanes: usize,
    ) -> Result<Correction, MpcError> {
        let mut part = self.sharings.take_inputs(inputs);
        let nonces: Option<Vec<Nonce>> = inputs.iter().map(|&input| self.nonces.get(input).copied()).collect();
        let nonces = nonces.unwrap_or_default();
        let mut correction =
            correct_sharings(session, &mut part, (!has_equal_nonces).then_some(&nonces), min_lanes).await?;
        self.sharings.restore_inputs(inputs, part);
        self.dealers = self.dealers.intersection(&self.sharings.holders);
        if let Some(nonces) = correction.nonces.take() {
            self.nonces.resize(self.sharings.input_count, Nonce::default());
            inputs.iter().zip(nonces).for_each(|(&input, nonce)| self.nonces[input] = nonce);
        }
        Ok(correction.map_inputs(|index| inputs[index]))
    }

    /// Passes the dealers' shares of each input of each of `groups` to `operation`.
    pub fn map_shares<T>(groups: &[Self], operation: impl FnOnce(&[Shared<Vec<&[Fp]>>]) -> T) -> T {
        let zeros = vec![Fp::ZERO; groups.iter().map(|group| group.sharings.row_count).max().unwrap_or(0)];
        let shares = groups.iter().map(|Self { sharings, dealers, .. }| {
            let create_placeholder = || vec![&zeros[..sharings.row_count]; sharings.input_count];
            Shared::from_option(dealers.clone(), sharings.get_complete_shares(), create_placeholder)
        });
        operation(&Vec::from_iter(shares))
    }
}

/// Runs the requests that `create_requests` derives from this server's shares of each input of each of `groups`.
///
/// It first corrects the `incomplete` inputs of each group, which its dealers may lack, and all inputs of a group with too few
/// dealers. A nonzero syndrome may be the fault of a client or of a dealer. The other inputs are then corrected too, and the
/// layer is repeated. A correction sets the inputs that do not decode to zero. Returns one [`Correction`] for each group.
pub(crate) async fn run_input_layer<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    (groups, incomplete): (&mut [ClientInputs], &[BTreeSet<usize>]),
    min_lanes: usize,
    create_requests: impl Fn(&[Shared<Vec<&[Fp]>>]) -> Vec<Request>,
) -> Result<(Layer, Vec<Correction>), MpcError> {
    groups.iter().try_for_each(|group| group.sharings.check_lengths())?;
    // The correction of each group so far, and the inputs that it does not cover.
    let mut states = Vec::new();
    for (group, incomplete) in groups.iter_mut().zip(incomplete) {
        let (first, mut remaining): (Vec<_>, Vec<_>) =
            (0..group.sharings.input_count).partition(|input| incomplete.contains(input) || group.dealers.is_empty());
        let mut correction = Correction::default();
        if !first.is_empty() {
            correction = group.correct_inputs(session, &first, false, min_lanes).await?;
            let quorum = get_dealer_quorum(session.config.threshold, group.sharings.degree);
            if remaining.is_empty() {
                group.dealers = group.sharings.holders.clone();
            } else if group.dealers.len() < quorum {
                correction.merge(group.correct_remaining_inputs(session, &take(&mut remaining), min_lanes).await?);
            }
        }
        states.push((correction, remaining));
    }
    let request_inputs = |groups: &[ClientInputs]| ClientInputs::map_shares(groups, &create_requests);
    let is_corrected = !states.is_empty() && states.iter().all(|(_, remaining)| remaining.is_empty());
    if !is_corrected && let Some(layer) = try_requests(session, step, request_inputs(groups)).await? {
        return Ok((layer, states.into_iter().map(|(correction, _)| correction).collect()));
    }
    for (group, (correction, remaining)) in groups.iter_mut().zip(&mut states) {
        if !remaining.is_empty() {
            correction.merge(group.correct_remaining_inputs(session, remaining, min_lanes).await?);
        }
    }
    let layer = run_requests(session, step, request_inputs(groups)).await?;
    Ok((layer, states.into_iter().map(|(correction, _)| correction).collect()))
}
