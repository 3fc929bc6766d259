//! The receiver's side of an opening: it decodes from the first quorum of consistent shares.

use qpost_field::{
    Fp, Matrix, compute_interpolation_matrix, compute_parity_matrix, encode_elements, locate_errors_from_syndromes,
};
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::get_dealer_quorum;
use rand_chacha::ChaCha20Rng;

use super::Shared;
use super::collection::Collection;
use super::dealing::ABSTENTION;
use crate::coin::CHALLENGE_COUNT;
use crate::inbox::Kind;
use crate::session::{get_server_points, select_servers};
use crate::wait::Wakeup;
use crate::{Channel, Layout, MpcError, OpenedTensor, Session, Step};

/// Sends `shares` to all participants. A holder that lacks them abstains, so that nobody waits for it.
pub(super) fn broadcast_shares<C: Channel>(session: &mut Session<C>, step: Step, shares: Shared<Vec<Fp>>) {
    if shares.get_holders().contains(session.config.own_id) {
        session.broadcast_message(step, Kind::Shares, &encode_shares(shares.into_held().as_deref()));
    }
}

/// Returns the body of an opening, or an abstention.
pub(super) fn encode_shares(shares: Option<&[Fp]>) -> Vec<u8> {
    let Some(shares) = shares else { return ABSTENTION.to_vec() };
    let mut body = Vec::new();
    encode_elements(shares, &mut body);
    body
}

/// The result of an opening.
pub(super) struct Decoded {
    pub tensors: Vec<OpenedTensor>,
    /// The senders whose shares are off the decoded polynomials.
    pub wrong_senders: ServerSet,
}

/// The opening of some tensors in the current exchange.
pub(super) struct Opening {
    step: Step,
    layouts: Vec<Layout>,
    /// The number of consistent shares that it needs.
    required: usize,
    collection: Collection,
}

impl Opening {
    /// Prepares to decode tensors of `layouts` from `degree + 1 + threshold` consistent shares of `holders`.
    pub fn new<C: Channel>(session: &Session<C>, step: Step, holders: &ServerSet, layouts: Vec<Layout>) -> Self {
        let degree = layouts.iter().map(|layout| layout.degree).max().unwrap_or(0);
        let holders = holders.intersection(&session.config.participants);
        let collection = Collection::new(Kind::Shares, &holders, layouts.iter().map(Layout::get_share_count).sum());
        Self { step, layouts, required: get_dealer_quorum(session.config.threshold, degree), collection }
    }

    /// Requires at least `count` consistent shares.
    pub fn with_min_count(self, count: usize) -> Self {
        Self { required: self.required.max(count), ..self }
    }

    /// Returns the holders that have sent shares under this server's transcript.
    pub fn get_senders(&self) -> &ServerSet {
        &self.collection.senders
    }

    /// Waits for the holders that are no stragglers, so that the decoding finds the wrong shares of all of them.
    pub async fn wait_for_all<C: Channel>(&mut self, session: &mut Session<C>) {
        self.collection.wait_for_all(session, self.step, session.config.timeouts.straggler).await;
    }

    /// Waits until the shares decode.
    pub async fn receive_shares<C: Channel>(&mut self, session: &mut Session<C>) -> Result<Decoded, MpcError> {
        let (step, required) = (self.step, self.required);
        let (mut wait, mut wakeup) = (self.collection.start_wait(session, step), Wakeup::Event);
        // The number of shares that have failed to decode.
        let mut failed_count = 0;
        loop {
            self.collection.accept_messages(session, &mut wait);
            let (count, outstanding) = (self.collection.senders.len(), self.collection.get_outstanding(session));
            let is_final = outstanding.is_empty() || wakeup == Wakeup::Timeout;
            if count >= required && count > failed_count && (failed_count == 0 || is_final || wakeup == Wakeup::Tick) {
                if let Some(decoded) = self.decode_tensors(&mut session.rng) {
                    session.finish_wait(wait, ServerSet::default());
                    #[cfg(feature = "lab")]
                    for tensor in &decoded.tensors {
                        session.channel.get_interceptor().observe_opening(
                            session.config.label,
                            step.get_name(),
                            tensor.values.as_slice(),
                        );
                    }
                    return Ok(decoded);
                }
                failed_count = count;
            }
            let available = count + outstanding.len();
            if is_final || available < required {
                session.finish_wait(wait, outstanding);
                return Err(match () {
                    () if count >= required => MpcError::InconsistentShares(step),
                    () if available < required => MpcError::QuorumLost { step, required, available },
                    () => MpcError::Timeout { step, required, available: count },
                });
            }
            if wakeup == Wakeup::Tick {
                let arrived = self.collection.senders.union(&self.collection.refused);
                session.pull_late_messages(&mut wait, &self.collection.holders, &arrived);
            }
            wakeup = session.wait_for_wakeup(&mut wait).await;
        }
    }

    /// Removes the senders of wrong shares, and interpolates if enough remain.
    fn decode_tensors(&self, rng: &mut ChaCha20Rng) -> Option<Decoded> {
        let (mut senders, mut end) = (self.collection.senders.clone(), 0);
        let decode_tensor = |&layout: &Layout| {
            let range = end..end + layout.get_share_count();
            end = range.end;
            // No sender knows these weights.
            let weights = Matrix::from_fn(range.len(), CHALLENGE_COUNT, |_, _| Fp::random(rng));
            loop {
                let points = get_server_points(&senders);
                let codewords = self.collection.get_shares(&senders, range.clone()).multiply(&weights);
                let syndromes = compute_parity_matrix(&points, layout.degree).multiply(&codewords).transpose();
                let mut rows = (0..CHALLENGE_COUNT).map(|challenge| syndromes.row(challenge));
                let Some(syndromes) = rows.find(|row| row.iter().any(|&syndrome| syndrome != Fp::ZERO)) else {
                    let basis = self.collection.get_shares(&senders.iter().take(layout.degree + 1).collect(), range);
                    let interpolation =
                        compute_interpolation_matrix(&points[..=layout.degree], &layout.list_lane_points());
                    return Some(OpenedTensor { layout, values: interpolation.multiply(&basis) });
                };
                let errors = locate_errors_from_syndromes(&points, syndromes).filter(|errors| !errors.is_empty())?;
                senders = senders.difference(&select_servers(&senders, &errors));
                if senders.len() < self.required {
                    return None;
                }
            }
        };
        let tensors = self.layouts.iter().map(decode_tensor).collect::<Option<_>>()?;
        Some(Decoded { tensors, wrong_senders: self.collection.senders.difference(&senders) })
    }
}
