//! Serves inbound connections while the server waits for its first ledger state, or for its disk.

use std::convert::Infallible;
use std::sync::Arc;

use qpost_net::InboundConnection;
use qpost_protocol::codec::decode;
use qpost_protocol::keys::NetworkId;
use qpost_protocol::wire::{Hello, MAX_REQUEST_BYTES};
use qpost_runtime::Clock;
use tokio::time::timeout;

use super::client::{MAX_CONNECTIONS, build_disk_refusal};
use super::quota::{Quotas, Resource};
use super::{InboundError, InboundQueue, SEND_TIMEOUT, dispatch_connections, send_response};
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
    async fn serve_connection(
        self: Arc<Self>,
        InboundConnection { remote_key, hello, connection }: InboundConnection,
    ) -> Result<(), InboundError> {
        let client = match decode(&hello)? {
            Hello::Introduction(member, lineage)
                if self.presence.record_introduction(self.network, remote_key, &member, lineage) =>
            {
                return Ok(());
            }
            Hello::Client(client) => client,
            Hello::JoiningClient(admission) => admission.get_id(),
            _ => return Err(InboundError::Unauthorized),
        };
        let state = &self.last_view.as_ref().ok_or(InboundError::Unauthorized)?.state;
        let admission = state.directory.find_client(client);
        admission
            .filter(|admission| admission.keys.value.transport_key == remote_key)
            .ok_or(InboundError::Unauthorized)?;
        let round = state.get_parameters().get_round_at(self.clock.get_unix_millis());
        if !self.quotas.use_resource(round, Resource::ClientConnection(client), 1, MAX_CONNECTIONS) {
            return Err(InboundError::OverQuota);
        }
        let (mut sender, mut receiver) = connection.split();
        let request = decode(&timeout(SEND_TIMEOUT, receiver.receive_frame(MAX_REQUEST_BYTES)).await??)?;
        send_response(&(), &mut sender, &build_disk_refusal(&self.clock, state, &request)).await
    }
}

/// Records introductions. If `last_view` is the state before a disk failure, it also tells that
/// state's clients of the failure, and disconnects them. All other inbound connections are disconnected at once.
pub async fn serve_connections_in_standby(
    network: NetworkId,
    clock: &Clock,
    presence: &Arc<Presence>,
    last_view: Option<Arc<LedgerView>>,
    inbound_queue: &InboundQueue,
) -> Result<Infallible, ServerError> {
    let (clock, presence) = (clock.clone(), presence.clone());
    let standby = Arc::new(Standby { network, clock, presence, last_view, quotas: Quotas::default() });
    dispatch_connections(inbound_queue, |inbound| standby.clone().serve_connection(inbound)).await
}
