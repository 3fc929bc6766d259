//! The adapter from the states and snapshots of `qpost-legacy` to the current ones.
//!
//! Validators sign the hash of the imported state, and later releases replay the checkpoint to it. So the import copies
//! data, and calls no current formula.

use std::sync::Arc;

use qpost_dropbox::V1Code;
use qpost_legacy::{BaseProof as V3Proof, ChainState as V3Chain, LedgerState as V3State, Snapshot as V3Snapshot};
use qpost_mpc::{BodyLayout, MailboxLayout};
use qpost_protocol::ServerId;
use qpost_protocol::chain::ChainElement;
use qpost_protocol::code::DropboxCodes;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Signed;
use qpost_protocol::lineage::Ancestry;
use qpost_protocol::mailbox::SumSet;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::row_writers::{RowWriters, V3RestartRecord};
use qpost_protocol::table::{CommitLines, LineIndex};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ledger::budget_code::Budget;
use crate::ledger::chain::ChainState;
use crate::ledger::closing::OpenEpoch;
use crate::ledger::commits::{Commits, CommittedRound, V1SealedRound};
use crate::ledger::confirmations::{CommittedRounds, MailboxReset, Submissions};
use crate::ledger::epochs::Epochs;
use crate::ledger::exclusions::{Dispute, Exclusions};
use crate::ledger::holders::{RowHolders, RowReport};
use crate::ledger::members::{Departures, Member};
use crate::ledger::reencoding::Reencoding;
use crate::ledger::restart::Restarts;
use crate::ledger::retention::Retention;
use crate::ledger::revocations::Revocations;
use crate::ledger::slots::Slots;
use crate::ledger::snapshot::{BaseProof, DecidedBlock, History};
use crate::ledger::stalls::Stalls;
use crate::ledger::state::{LedgerState, Rules};

/// Converts between an old and a current type that have the same encoding, as every signed value does.
pub(super) fn convert_value<T: DeserializeOwned>(value: &impl Serialize) -> T {
    decode(&encode(value))
        .unwrap_or_else(|error| panic!("{} has another encoding: {error}", std::any::type_name::<T>()))
}

/// Decodes a snapshot of a release up to 0.3.0.
pub fn import_snapshot(record: &[u8]) -> Option<History> {
    let V3Snapshot { base, proof, blocks } = V3Snapshot::decode_snapshot(record)?;
    let proof = match proof {
        V3Proof::None => BaseProof::None,
        V3Proof::Statement(element, certificate) => {
            BaseProof::Statement(convert_value(&element), convert_value(&certificate))
        }
        V3Proof::Restart(order) => BaseProof::V3Restart(encode(&order).into()),
    };
    let blocks = blocks.into_iter().map(|(bytes, certificate)| {
        Arc::new(DecidedBlock { bytes: bytes.into(), certificate: convert_value(&certificate) })
    });
    Some(History { base: base.into(), proof, blocks: blocks.collect() })
}

/// Returns the current state that continues `old`, at the same height.
pub(super) fn import_state(old: &V3State) -> LedgerState {
    let old = &old.export_state();
    let (extension, activation) = (&old.extension, &old.activation);
    let v1_codes = extension.v1_codes.iter().map(|code| V1Code {
        column_count: code.column_count,
        lanes: code.lanes,
        first_row: code.first_row,
        row_count: code.row_count,
    });
    let mut state = LedgerState {
        partition_records: Box::default(),
        rules: Rules::V4,
        network: convert_value(&old.network),
        height: old.height,
        round: old.round,
        stage: old.stage,
        parameters: convert_value::<Signed<Parameters>>(&old.parameters).into(),
        parameter_order: convert_value(&activation.parameter_order),
        rendezvous: None,
        announcers: Default::default(),
        threshold: old.threshold,
        chain: import_chain(&old.chain),
        members: import_members(old).collect(),
        member_peak: Default::default(),
        departures: Departures {
            servers: convert_value(&old.departed_servers),
            grants: convert_value(&extension.former_grants),
            retention_rounds: convert_value(&activation.departure_retention_rounds),
            pruned_servers: convert_value(&activation.pruned_servers),
        },
        slots: Slots {
            assignments: convert_value(&extension.slot_assignments),
            admissions: convert_value(&activation.slot_admissions),
            delegations: Arc::default(),
            operator_keys: Arc::default(),
        },
        exclusions: import_exclusions(old),
        directory: Arc::new(old.directory.admissions.iter().map(convert_value).collect()),
        revocations: import_revocations(old),
        epoch: convert_value(&old.epoch),
        epochs: import_epochs(old),
        sealed: old.sealed.as_ref().map(|sealed| V1SealedRound {
            stage: sealed.stage,
            digest: sealed.digest,
            round: sealed.seal.round,
            accepted: convert_value(&sealed.seal.accepted),
            layout: convert_value(&sealed.seal.layout),
        }),
        committed: import_latest_commit(old),
        commits: import_commits(old),
        submissions: Submissions {
            delivered: convert_value(&old.delivered),
            rejected: convert_value(&old.rejected),
            committed_rounds: CommittedRounds::from_v3(
                convert_value(&extension.committed_rounds),
                convert_value(&activation.cell_ids),
            ),
            backlog_cursor: activation.backlog_cursor,
            idle_epochs: Default::default(),
        },
        rows: old.rows.clone(),
        lines: Arc::new(LineIndex::from_legacy_rows(old.rows.end)),
        codes: DropboxCodes {
            polled_lanes: old.codes.polled_lanes,
            target_lanes: old.codes.target_lanes,
            stored_lanes: old.codes.stored_lanes.clone(),
            first_target_row: old.codes.first_target_row,
        },
        v1_codes: v1_codes.collect(),
        reencoding: Reencoding {
            start_stage: old.reencoding.start_stage,
            complete_members: convert_value(&old.reencoding.complete_members),
            quorum_commit_count: old.reencoding.quorum_commit_count,
        },
        retention: Retention {
            row_checkpoints: old.row_checkpoints.clone(),
            budget_expiries: extension.budget_expiries.clone(),
            expiry_round: activation.expiry_round,
            skipped_round_count: activation.skipped_round_count,
        },
        budget: Budget {
            lanes: activation.budget_lanes,
            fallback_lanes: activation.fallback_lanes,
            threshold: activation.budget_threshold,
            threshold_order: Default::default(),
            peak_member_count: old.members.len(),
            earlier_lanes: activation.earlier_budgets.clone(),
        },
        row_holders: import_row_holders(old),
        // The first commit deals the slots. The spare decoders have the caches of earlier releases.
        decoder_slots: Default::default(),
        stalls: Stalls { probe_rounds: activation.probe_rounds, outage_stage: activation.outage_stage },
        restarts: import_restarts(old),
    };
    state.rebuild_revocation_index();
    state
}

/// The chain continues. Its signers may have erased their keys for a pending handover, and can then sign nothing else.
fn import_chain(old: &V3Chain) -> ChainState {
    ChainState {
        element: convert_value(&old.element),
        signer_ids: convert_value(&old.signer_ids),
        element_round: old.element_round,
        refill_round: old.refill_round,
        kept_key_signers: Default::default(),
        announcements: convert_value(&old.announcements),
        pending: convert_value(&old.pending),
        successor: convert_value(&old.successor),
        certified: convert_value(&old.certified),
        certificate: convert_value(&old.certificate),
    }
}

fn import_members(old: &V3State) -> impl Iterator<Item = (ServerId, Member)> {
    old.members.iter().map(|(id, member)| {
        let member = Member {
            admission: convert_value(&member.admission),
            incarnation_record: Default::default(),
            epoch_key: convert_value(&member.epoch_key),
            announcement_round: member.announcement_round,
            departure_round: member.departure_round,
            is_current_key_lost: member.is_current_key_lost,
            missed_commit_count: member.missed_commit_count,
        };
        (ServerId(id.0), member)
    })
}

/// Omits the exclusions of 0.1.0 that are no convictions.
fn import_exclusions(old: &V3State) -> Exclusions {
    let disputes = old.exclusions.disputes.iter();
    Exclusions {
        disputes: disputes
            .map(|old| Dispute { parties: convert_value(&old.parties), end_round: old.end_round })
            .collect(),
        convictions: convert_value(&old.exclusions.convictions),
        backoffs: convert_value(&old.exclusions.backoffs),
    }
}

fn import_revocations(old: &V3State) -> Revocations {
    Revocations {
        servers: convert_value(&old.revoked_servers),
        clients: convert_value(&old.revoked_clients),
        client_orders: convert_value(&old.client_revocations),
        client_order_targets: Arc::default(),
        client_rounds: convert_value(&old.activation.revocation_rounds),
        targets: convert_value(&old.extension.revoked_targets),
        operator_keys: convert_value(&old.activation.revoked_operator_keys),
        invitation_keys: convert_value(&old.activation.revoked_invitation_keys),
        online_order_counts: convert_value(&old.extension.online_order_counts),
        online_key_cutoff_unix_millis: old.activation.online_key_cutoff_unix_millis,
        online_key_times: convert_value(&old.activation.online_key_times),
        // The old rules made every revocation permanent.
        reversible: Arc::default(),
        reinstatements: Arc::default(),
        repeatable_orders: convert_value(&old.activation.repeatable_orders),
    }
}

/// The current epoch is stale, so the current rules replace it.
fn import_epochs(old: &V3State) -> Epochs {
    let earlier = old.earlier_epochs.iter().map(|open| OpenEpoch {
        epoch: convert_value(&open.epoch),
        end_round: open.end_round,
        released: convert_value(&open.released),
        seal_count: open.seal_count,
    });
    Epochs {
        earlier: earlier.collect(),
        lost_key_holders: convert_value(&old.activation.lost_key_holders),
        is_snapshot_full: old.activation.is_snapshot_full,
        is_current_stale: true,
    }
}

fn import_latest_commit(old: &V3State) -> Option<CommittedRound> {
    let committed = old.committed.as_ref()?;
    let layout = committed.mailbox_layout;
    Some(CommittedRound {
        stage: committed.stage,
        digest: committed.digest,
        round: committed.round,
        attempt_count: committed.attempt_count,
        participants: convert_value(&committed.participants),
        non_holders: Default::default(),
        delivered: convert_value(&committed.delivered),
        mailbox_layout: MailboxLayout {
            client_count: layout.client_count,
            lanes: layout.lanes,
            degree: layout.degree,
            sum_set: SumSet::Legacy,
        },
    })
}

fn import_commits(old: &V3State) -> Commits {
    Commits {
        coin: old.coin,
        threshold: old.committed_threshold,
        wiped_servers: Default::default(),
        directory_length: old.directory.admissions.len() as u32,
        revoked_count: old.activation.committed_revoked_count,
        body_layout: old.extension.body_layout.map(|layout| BodyLayout {
            block_count: layout.block_count,
            block_size: layout.block_size,
            lanes: layout.lanes,
            degree: layout.degree,
            lines: CommitLines::default(),
        }),
        row_senders: convert_value(&old.extension.row_senders),
        first_retained_row: old.extension.first_retained_row,
        preparation_serial: old.extension.preparation_serial,
        repeated_failure_round: old.extension.repeated_failure_round,
        recent_rounds: old.recent_seal_rounds.clone(),
        stranded_end_round: 0,
        narrow_commit_count: qpost_protocol::parameters::HEALTHY_COMMIT_COUNT,
    }
}

fn import_row_holders(old: &V3State) -> RowHolders {
    let reports = old.activation.row_reports.values().map(|report| {
        let (server, complete_lanes) = (ServerId(report.server.0), report.complete_lanes);
        (server, RowReport { server, round: report.round, generation: report.generation, complete_lanes })
    });
    RowHolders { reports: reports.collect(), repaired_servers: convert_value(&old.activation.repaired_servers) }
}

fn import_ancestry(old: &V3State) -> Ancestry {
    let lineage = convert_value::<ChainElement>(&old.chain.element).get_signers().position.generation;
    let mut records: Vec<V3RestartRecord> =
        old.activation.v2_restart.iter().chain(&old.activation.restarts).map(convert_value).collect();
    if records.last().map_or(0, |record| record.0) != lineage {
        records.push((lineage, 0, 0..0, 0));
    }
    records.extend(old.extension.voided_rows.iter().map(|rows| (0, 0, rows.clone(), 0)));
    Ancestry { lineage, permit: None, row_writers: RowWriters::from_v3_records(&records) }
}

fn import_restarts(old: &V3State) -> Restarts {
    let reset = old.activation.mailbox_reset;
    Restarts {
        ancestry: import_ancestry(old),
        mailbox_first_row: old.mailbox_first_row,
        mailbox_reset: MailboxReset {
            generation: reset.generation,
            discarded_id_end: reset.discarded_id_end,
            row: reset.row,
            directory_length: reset.directory_length,
            first_new_id: reset.first_new_id,
        },
        invitation_extensions: old.activation.invitation_extensions.clone(),
        ..Restarts::default()
    }
}
