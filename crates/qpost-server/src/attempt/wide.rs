//! Attempts with wide lanes, whose failure shows only that the network is not healthy.

use std::collections::BTreeMap;

use qpost_mpc::MpcError;
use qpost_protocol::parameters::{WIDE_FAILURE_ROUNDS, WideLanes};
use qpost_protocol::{ServerId, ServerSet};

use super::{Attempt, AttemptError, Manifest};

impl Attempt<'_> {
    fn fit_wide_lanes(&self, participants: &ServerSet, light_servers: &ServerSet) -> Option<WideLanes> {
        WideLanes::choose(self.get_agreed_state().members.len(), self.state.threshold)
            .filter(|wide| wide.has_spare_servers(participants, light_servers))
    }

    /// Returns the wide lanes, if `manifest` is not robust and has their spare servers.
    pub fn find_wide_lanes<Inputs>(&self, manifest: &Manifest<Inputs>) -> Option<WideLanes> {
        self.fit_wide_lanes(&manifest.participants, &manifest.light_servers).filter(|_| !manifest.is_robust)
    }

    /// Returns whether [`Self::find_wide_lanes`] accepts the manifest that this server derives from `reports` now.
    pub fn expects_wide_lanes<Report>(&self, reports: &BTreeMap<ServerId, Report>) -> bool {
        let (participants, light_servers) = self.select_participants(reports);
        self.fit_wide_lanes(&participants, &light_servers).is_some() && !self.expects_deviations()
    }

    /// Marks the attempt as one with wide lanes.
    pub fn record_wide_lanes(&self) {
        *self.has_wide_lanes.lock() = true;
    }

    /// Returns whether an attempt of this pipeline with wide lanes has failed within [`WIDE_FAILURE_ROUNDS`].
    pub fn has_recent_wide_failure(&self) -> bool {
        self.driver.wide_failure_round.lock().is_some_and(|round| self.id.round <= round + WIDE_FAILURE_ROUNDS)
    }

    /// Records the failure of an attempt that had a manifest. One with wide lanes brings a robust attempt closer only if it
    /// has found wrong shares, since its retry is already larger.
    pub(super) fn count_failure(&self, error: &AttemptError) {
        let has_wide_lanes = *self.has_wide_lanes.lock();
        if has_wide_lanes {
            *self.driver.wide_failure_round.lock() = Some(self.id.round);
        }
        let has_wrong_shares =
            matches!(error, AttemptError::Computation(MpcError::NonzeroSyndrome | MpcError::InconsistentShares(_)));
        if has_wrong_shares || !has_wide_lanes {
            let failure_count = &mut *self.driver.failure_count.lock();
            *failure_count = failure_count.saturating_add(1);
        }
    }
}
