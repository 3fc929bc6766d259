//! The highest round in which this server has served clients while its ledger recorded none.
//!
//! A client uses no round twice. If the clocks were ahead, a restart must therefore continue after this round.

use std::convert::Infallible;

use qpost_protocol::Round;
use qpost_runtime::Disk;

use crate::ServerError;
use crate::context::Context;
use crate::storage::{read_replaceable_record, write_record};

const ROUND_FILE: &str = "served-round.bin";
const ROUND_VERSION: u8 = 1;
/// The rounds after the ledger's that every restart leaves out.
const UNRECORDED_ROUNDS: Round = 2;

/// Returns the stored round, or 0. Blocks.
pub fn read_served_round(disk: &dyn Disk) -> Result<Round, ServerError> {
    Ok(read_replaceable_record(disk, ROUND_FILE, ROUND_VERSION)?.unwrap_or(0))
}

pub async fn run_served_round_recorder(context: &Context) -> Result<Infallible, ServerError> {
    loop {
        let (round, state, disk) =
            (context.get_round(), context.get_view().state.clone(), context.environment.disk.clone());
        // Clients use no expired certificate, which also bounds the effect of a wrong clock.
        if round.saturating_sub(state.round) > UNRECORDED_ROUNDS && state.has_current_certificate(round) {
            let write_round = move || match read_served_round(&*disk)? < round {
                true => write_record(&*disk, ROUND_FILE, ROUND_VERSION, &round),
                false => Ok(()),
            };
            context.environment.run_blocking(write_round).await?;
        }
        drop(state);
        tokio::time::sleep(context.parameters.get_round_duration()).await;
    }
}
