//! Hooks and weakened code for the controls of the privacy tests. They exist only in the lab's build of this crate.

use std::sync::Arc;

use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::poll::FetchHeader;
use qpost_rounds::Rounds;
pub use qpost_rounds::lab::{Interceptor, Weakness};
pub use qpost_rounds::schedule::{PublicInputs, Schedule};

use crate::Client;
use crate::creation::derive_message_secret;
use crate::polling::Backlog;

impl Client {
    /// Installs `interceptor`, unless the client has one.
    pub fn set_interceptor(&self, interceptor: Arc<dyn Interceptor>) {
        let secret = derive_message_secret(&self.identity);
        self.rounds.set_interceptor(interceptor, Box::new(move |body| secret.decrypt_body(body).is_some()));
    }
}

pub(crate) fn weaken_header(rounds: &Rounds, mut header: FetchHeader, backlog: &Backlog) -> FetchHeader {
    let Some(position) = backlog.find_oldest_cell(header.window.get_rows()) else { return header };
    if rounds.has_weakness(Weakness::WindowsByMail) {
        header.window.start = position.row;
    }
    if rounds.has_weakness(Weakness::WindowsByMail) || rounds.has_weakness(Weakness::ColumnsByMail) {
        header.is_upper_half = position.column >= FETCH_CELLS;
    }
    header
}
