//! Selects the lineage that a restart continues, and its founders.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::admission::Grant;
use qpost_protocol::admission::{Endpoint, ServerAdmission};
use qpost_protocol::keys::Signed;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::parameters::{EffectiveParameters, get_threshold};
use qpost_protocol::restart::{Holdings, LedgerSummary, ServerReport, StateId};
use qpost_protocol::{Round, ServerId};
use qpost_server::ProvenState;
use serde::{Deserialize, Serialize};

use super::plan::{MIN_SURVIVORS, list_unrepairable_rows};
use super::survey::{Reports, SurveyRequest};
use crate::error::AdminError;

/// A lineage counts as committing for this many rounds after the round of its latest commit.
const MAX_COMMIT_AGE_ROUNDS: Round = 4;

/// A lineage that the restart does not continue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonedLineage {
    /// Its latest state.
    pub id: StateId,
    /// The round of that state.
    pub round: Round,
    /// Its parameters.
    pub parameters: EffectiveParameters,
    /// Its [`LedgerSummary::order_serial`].
    pub order_serial: u32,
    /// Its privacy threshold.
    pub threshold: usize,
    /// The number of its retained rows that the base lacks.
    pub lost_row_count: u64,
}

/// The latest state of one lineage.
pub(super) struct Candidate {
    pub summary: LedgerSummary,
    /// `None` if only the agreement of its servers supports it.
    pub proven: Option<ProvenState>,
}

/// A server that may found the restart of a [`Candidate`].
pub(super) struct Founder {
    /// What it holds of the candidate.
    pub holdings: Holdings,
    pub grant: Signed<Grant<ServerId>>,
    /// `None` for a member.
    pub returning_admission: Option<ServerAdmission>,
    pub served_round: Round,
    /// The lineage of its own ledger.
    pub lineage: Lineage,
    pub endpoint: Endpoint,
}

/// What a survey has found among the unrevoked servers.
pub(super) struct Findings<'a> {
    pub request: &'a SurveyRequest,
    pub reports: Reports,
    pub candidates: BTreeMap<Lineage, Candidate>,
}

/// Returns what the server of `report` holds of `base`: the rows with the same writer and code, and the same commit's shares.
pub(super) fn convert_holdings(ServerReport { ledger, holdings, .. }: &ServerReport, base: &LedgerSummary) -> Holdings {
    if (ledger.id.lineage, ledger.stage) == (base.id.lineage, base.stage) {
        return holdings.clone();
    }
    let end_row = ledger.rows.end.min(ledger.row_writers.find_changes(&base.row_writers).first_replaced_row);
    let list_missing_rows = |lanes: usize| {
        let own_gaps = match ledger.reencoding_lanes.iter().rposition(|&own_lanes| own_lanes == lanes) {
            Some(index) => holdings.missing_rows_by_code.get(index),
            None => (ledger.code_lanes == lanes).then_some(&holdings.missing_rows),
        };
        let end_row = own_gaps.map_or(0, |_| end_row);
        let gaps = std::iter::once(0..ledger.rows.start).chain(own_gaps.into_iter().flatten().cloned());
        Vec::from_iter(gaps.filter(|gap| gap.start < end_row).chain(std::iter::once(end_row..u64::MAX)))
    };
    let has_commit = (ledger.commit_digest, ledger.sealed_degree) == (base.commit_digest, base.sealed_degree);
    Holdings {
        incarnation: holdings.incarnation,
        has_sealed_shares: holdings.has_sealed_shares && has_commit,
        has_mailbox_shares: holdings.has_mailbox_shares && has_commit,
        has_tags: holdings.has_tags && has_commit,
        missing_rows: list_missing_rows(base.code_lanes),
        missing_rows_by_code: base.reencoding_lanes.iter().copied().map(list_missing_rows).collect(),
        chain_key: holdings.chain_key,
    }
}

fn count_rows(ranges: impl IntoIterator<Item = Range<u64>>) -> u64 {
    ranges.into_iter().map(|rows| rows.end.saturating_sub(rows.start)).fold(0, u64::saturating_add)
}

impl Findings<'_> {
    /// Returns the servers that `base` admits, and that no proven state has revoked.
    pub fn list_founders(&self, base: &Candidate) -> BTreeMap<ServerId, Founder> {
        let states = Vec::from_iter(self.candidates.values().flat_map(|candidate| &candidate.proven));
        let create_founder = |(endpoint, report): &(Endpoint, ServerReport)| {
            let admission = report.admission.as_ref().filter(|admission| {
                admission.keys.value.endpoint.transport_key == endpoint.transport_key
                    && admission.is_authentic(self.request.network)
                    && !states.iter().any(|state| state.is_server_revoked(admission))
            })?;
            let member = base.summary.members.iter().find(|&&(id, _)| id == admission.get_id());
            let is_allowed = match (&base.proven, member) {
                (_, Some((_, member))) if member.transport_key != endpoint.transport_key => false,
                (_, None) if admission.keys.value.endpoint != *endpoint => false,
                (Some(state), _) => state.is_founder_allowed(admission),
                // A founder accepts a base without a proof only if that is its own state.
                (None, Some(_)) => report.ledger.id.lineage == base.summary.id.lineage,
                (None, None) => report.ledger.id == base.summary.id,
            };
            let founder = Founder {
                holdings: convert_holdings(report, &base.summary),
                grant: admission.grant.clone(),
                returning_admission: member.is_none().then(|| admission.clone()),
                served_round: report.served_round,
                lineage: report.ledger.id.lineage,
                endpoint: endpoint.clone(),
            };
            (is_allowed && report.holdings.chain_key.is_some()).then_some((admission.get_id(), founder))
        };
        self.reports.values().filter_map(create_founder).collect()
    }

    /// Removes and returns the `founders` whose lineages are not `base`, not below `fence_lineage`, and still commit at `unix_millis`,
    /// if enough others remain for a restart. Each commit erases their founder keys, and only a start of the others fences them.
    pub fn extract_committing_servers(
        &self,
        founders: &mut BTreeMap<ServerId, Founder>,
        (base, fence_lineage): (Lineage, Lineage),
        unix_millis: u64,
    ) -> BTreeMap<ServerId, Endpoint> {
        let has_recent_commit = |Candidate { summary, .. }: &Candidate| {
            let min_round = summary.parameters.value.get_round_at(unix_millis).saturating_sub(MAX_COMMIT_AGE_ROUNDS);
            summary.last_committed_round >= Some(min_round)
        };
        let is_committing = |&Founder { lineage, .. }: &Founder| {
            lineage != base && lineage >= fence_lineage && self.candidates.get(&lineage).is_some_and(has_recent_commit)
        };
        let has_enough_others = founders.values().filter(|founder| !is_committing(founder)).count() >= MIN_SURVIVORS;
        let extracted = founders.extract_if(.., |_, founder| has_enough_others && is_committing(founder));
        extracted.map(|(id, founder)| (id, founder.endpoint)).collect()
    }

    /// The highest rank is the default. Seized servers could add rows to a lineage in which they are over t of the signers.
    fn compute_rank(&self, candidate: &Candidate) -> (bool, bool, u64, Lineage) {
        let (ledger, founders) = (&candidate.summary, self.list_founders(candidate));
        let signers = ledger.members.iter().filter(|&&(id, _)| ledger.signer_ids.contains(id));
        let revoked_count = signers.filter(|(_, endpoint)| self.request.is_revoked(endpoint)).count();
        let holdings = Vec::from_iter(founders.values().map(|founder| &founder.holdings));
        let lost_rows = list_unrepairable_rows(ledger, &holdings, get_threshold(founders.len()), ledger.rows.clone());
        let lost_count = count_rows(lost_rows.into_iter().chain(ledger.row_writers.list_voided_rows(0)));
        let row_count = ledger.rows.end.saturating_sub(lost_count);
        (founders.len() >= MIN_SURVIVORS, revoked_count <= ledger.threshold, row_count, ledger.id.lineage)
    }

    /// Returns the candidate of `lineage`, or by default the one with the most recoverable rows.
    pub fn select_base(&self, lineage: Option<Lineage>) -> Result<&Candidate, AdminError> {
        let base = match lineage {
            Some(lineage) => self.candidates.get(&lineage),
            None => self.candidates.values().max_by_key(|candidate| self.compute_rank(candidate)),
        };
        let lineages = self.candidates.keys();
        base.ok_or_else(|| AdminError::InvalidInput(format!("--lineage must be one of the surveyed {lineages:?}")))
    }

    pub fn list_abandoned_lineages(&self, base: &LedgerSummary) -> Vec<AbandonedLineage> {
        let describe_lineage = |Candidate { summary, .. }: &Candidate| {
            let &LedgerSummary { id, round, threshold, ref parameters, ref rows, ref row_writers, .. } = summary;
            // A row that only one of the two has voided counts as replaced in only one direction.
            let changes = [row_writers.find_changes(&base.row_writers), base.row_writers.find_changes(row_writers)];
            let first_lost_row = changes[0].first_replaced_row.max(changes[1].first_replaced_row).min(base.rows.end);
            let lost_row_count = rows.end.saturating_sub(first_lost_row.max(rows.start));
            (lost_row_count > 0 || id.lineage > base.id.lineage).then(|| AbandonedLineage {
                id,
                round,
                parameters: parameters.clone(),
                order_serial: summary.order_serial,
                threshold,
                lost_row_count,
            })
        };
        self.candidates.values().filter_map(describe_lineage).collect()
    }
}
