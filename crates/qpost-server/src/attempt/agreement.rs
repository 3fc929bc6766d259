//! Applies the rules of [`crate::inputs`] to an attempt.

use std::pin::pin;

use qpost_protocol::{ServerId, ServerSet};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::{Attempt, AttemptError};
use crate::inputs::{InputComparison, InputQuorum, InputReport, ManifestFault, find_objection, iter_holdings};

impl Attempt<'_> {
    /// Returns the requirement of inputs that need `quorum` dealers. An attempt avoids the cost of a correction as
    /// long as a few dealers can be late, and a robust one outlasts `threshold` dealers that go silent.
    pub fn get_input_quorum(&self, quorum: usize) -> InputQuorum {
        let threshold = self.state.threshold;
        InputQuorum {
            quorum,
            threshold,
            spare_count: if self.expects_deviations() { threshold } else { threshold.div_ceil(4) },
        }
    }

    /// Returns `dealers` without up to t servers that have recently caused corrections, as long as t spares remain. They
    /// stay holders and receivers, so a client that frames an honest server does it no harm. A retry needs all its spares.
    pub fn remove_corrected_dealers(&self, dealers: &ServerSet, required: InputQuorum) -> ServerSet {
        let surplus_count = dealers.len().saturating_sub(required.quorum + required.threshold);
        let max_count = if self.id.index == 0 { surplus_count.min(required.threshold) } else { 0 };
        dealers.difference(&self.driver.history.select_corrected_dealers(self.id.round, dealers, max_count))
    }

    async fn compare_inputs<Details: DeserializeOwned>(
        &self,
        mut comparisons: Vec<InputComparison>,
    ) -> Result<(), ManifestFault> {
        if find_objection(&comparisons).is_some() {
            let reports = self.query_reports::<InputReport<Details>>().await;
            for comparison in &mut comparisons {
                let holdings = Vec::from_iter(iter_holdings(&reports, comparison.group).map(|(_, held)| held));
                comparison.apply_holdings(&holdings, self.state.threshold);
            }
        }
        find_objection(&comparisons).map_or(Ok(()), Err)
    }

    /// Runs `work`, unless the manifest of `leader` omits or invents inputs. If it seems to, this server asks the others
    /// for their reports, concurrently with `work`, which therefore must reveal nothing. They have the type of `_own_report`.
    pub async fn run_with_comparison<Details: DeserializeOwned, T>(
        &self,
        leader: ServerId,
        _own_report: &InputReport<Details>,
        comparisons: Vec<InputComparison>,
        work: impl Future<Output = Result<T, AttemptError>>,
    ) -> Result<T, AttemptError> {
        // Invented inputs would make `work` allocate memory for each.
        let is_inflated = |each: &InputComparison| 2 * each.missing.len() > each.selected.len();
        let is_sequential = comparisons.iter().any(is_inflated);
        let comparison = async {
            let verdict = self.compare_inputs::<Details>(comparisons).await;
            verdict.map_err(|reason| AttemptError::ManifestRefused { leader, reason })
        };
        if is_sequential {
            comparison.await?;
            return work.await;
        }
        let (mut comparison, mut work) = (pin!(comparison), pin!(work));
        let result = tokio::select! {
            biased;
            verdict = &mut comparison => {
                verdict?;
                return work.await;
            }
            result = &mut work => result,
        };
        match result {
            Ok(output) => comparison.await.map(|()| output),
            // A refusal is the more useful error.
            Err(error) => Err(timeout(self.context.timeouts.message, comparison)
                .await
                .ok()
                .and_then(Result::err)
                .unwrap_or(error)),
        }
    }
}
