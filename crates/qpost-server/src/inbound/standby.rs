//! Serves guests while the server waits for its first ledger state, or for its disk.

use std::convert::Infallible;
use std::sync::Arc;

use qpost_net::Guest;
use qpost_protocol::codec::decode;
use qpost_protocol::keys::NetworkId;
use qpost_protocol::wire::{Hello, MAX_REQUEST_BYTES};
use qpost_runtime::Clock;
use tokio::time::timeout;

use super::client::{MAX_CONNECTIONS, build_disk_refusal};
use super::quota::{Quotas, Resource};
use super::{GuestError, GuestQueue, SEND_TIMEOUT, dispatch_guests, send_response};
use crate::ServerError;
use crate::ledger::LedgerView;
use crate::membership::Presence;

struct Standby {
    network: NetworkId,
    clock: Clock,
    presence: Arc<Presence>,
    last_view: Option<Arc<LedgerView>>,
    quotas: Quotas,
}

impl Standby {
    async fn serve_guest(self: Arc<Self>, Guest { remote_key, hello, connection }: Guest) -> Result<(), GuestError> {
        let client = match decode(&hello)? {
            Hello::Introduction(member) if self.presence.record_introduction(self.network, remote_key, &member) => {
                return Ok(());
            }
            Hello::Client(client) => client,
            Hello::JoiningClient(admission) => admission.get_id(),
            _ => return Err(GuestError::Stranger),
        };
        let state = &self.last_view.as_ref().ok_or(GuestError::Stranger)?.state;
        let admission = state.directory.find_client(client);
        admission.filter(|admission| admission.keys.value.transport_key == remote_key).ok_or(GuestError::Stranger)?;
        let round = state.get_parameters().get_round_at(self.clock.get_unix_millis());
        if !self.quotas.use_resource(round, Resource::ClientConnection(client), 1, MAX_CONNECTIONS) {
            return Err(GuestError::OverQuota);
        }
        let (mut sender, mut receiver) = connection.split();
        let request = decode(&timeout(SEND_TIMEOUT, receiver.receive_frame(MAX_REQUEST_BYTES)).await??)?;
        send_response(&(), &mut sender, &build_disk_refusal(&self.clock, state, &request)).await
    }
}

/// Records introductions. If `last_view` is the state before a disk failure, it also tells that
/// state's clients of the failure, and disconnects them. All other guests are disconnected at once.
pub async fn serve_guests_in_standby(
    network: NetworkId,
    clock: &Clock,
    presence: &Arc<Presence>,
    last_view: Option<Arc<LedgerView>>,
    guests: &GuestQueue,
) -> Result<Infallible, ServerError> {
    let (clock, presence) = (clock.clone(), presence.clone());
    let standby = Arc::new(Standby { network, clock, presence, last_view, quotas: Quotas::default() });
    dispatch_guests(guests, |guest| standby.clone().serve_guest(guest)).await
}
