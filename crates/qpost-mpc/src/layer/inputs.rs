//! The layer that reshares clients' sharings.

use qpost_field::Fp;
use qpost_protocol::ServerSet;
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
        for Self { sharings, dealers, nonces } in groups {
            let dealt_nonces = (*dealers != sharings.holders).then_some(&nonces[..]);
            let mut correction = correct_sharings(session, sharings, dealt_nonces, min_lanes).await?;
            if let Some(corrected_nonces) = correction.nonces.take() {
                *nonces = corrected_nonces;
            }
            corrections.push(correction);
            *dealers = sharings.holders.clone();
        }
        Ok(corrections)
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
/// A nonzero syndrome may be the fault of a client or of a dealer. The sharings are then corrected, which sets those
/// that do not decode to zero, and the layer is repeated. Returns one [`Correction`] for each group.
pub(crate) async fn run_input_layer<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    groups: &mut [ClientInputs],
    min_lanes: usize,
    create_requests: impl Fn(&[Shared<Vec<&[Fp]>>]) -> Vec<Request>,
) -> Result<(Layer, Vec<Correction>), MpcError> {
    groups.iter().try_for_each(|group| group.sharings.check_lengths())?;
    let request_inputs = |groups: &[ClientInputs]| ClientInputs::map_shares(groups, &create_requests);
    if groups.iter().all(|group| !group.dealers.is_empty())
        && let Some(layer) = try_requests(session, step, request_inputs(groups)).await?
    {
        return Ok((layer, groups.iter().map(|_| Correction::default()).collect()));
    }
    let corrections = ClientInputs::correct_groups(session, groups, min_lanes).await?;
    Ok((run_requests(session, step, request_inputs(groups)).await?, corrections))
}
