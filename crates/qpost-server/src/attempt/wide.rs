//! Attempts with wide lanes, whose failure shows only that the network is not healthy.

use qpost_mpc::MpcError;
use qpost_protocol::parameters::{WIDE_FAILURE_ROUNDS, WideLanes};

use super::{Attempt, AttemptError, Manifest, Roles};

impl Attempt<'_> {
    /// Returns the wide lanes, if `roles` are not robust and have their spare servers.
    pub fn fit_wide_lanes(&self, roles: &Roles) -> Option<WideLanes> {
        WideLanes::choose(self.get_agreed_state().members.len(), self.state.threshold)
            .filter(|wide| !roles.is_robust && wide.has_spare_servers(&roles.participants, &roles.light_servers))
    }

    /// Like [`Self::fit_wide_lanes`], for the roles of `manifest`.
    pub fn find_wide_lanes<Inputs>(&self, manifest: &Manifest<Inputs>) -> Option<WideLanes> {
        self.fit_wide_lanes(&manifest.get_roles())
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
        if has_wrong_shares {
            // Slices would keep hiding a dealer of wrong products that behaves in each retry.
            *self.driver.slice_failure_round.lock() = Some(self.id.round);
        }
        if has_wrong_shares || !has_wide_lanes {
            *self.driver.has_failed_check.lock() |= has_wrong_shares;
            let failure_count = &mut *self.driver.failure_count.lock();
            *failure_count = failure_count.saturating_add(1);
        }
    }
}
