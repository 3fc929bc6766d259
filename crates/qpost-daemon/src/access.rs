//! Blocking access to a client directory, through the daemon if one runs and directly otherwise.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use qpost_client::{
    Cancellation, Client, ClientStatus, ContactCard, CopyCancellation, InboxFilter, InboxMessage, KeyApproval,
    KeystoreError, MessageCopy, OutboxMessage, Passphrase, PassphraseSource, SearchResult, check_text_length,
    read_protected_identity,
};
use qpost_protocol::ClientId;
use serde::de::DeserializeOwned;
use ureq::http::Request;

use crate::api::{ErrorResponse, ReloadRequest, SendRequest};
use crate::command::{CancelResponse, Command, OutboxResponse, SendResponse, execute_command};
use crate::conversations::BlockRequest;
use crate::error::{DaemonError, Result};
use crate::guard::PageLink;
use crate::lease::{IdentityCache, LeasedIdentity, run_and_zeroize_stack};
use crate::lock::{ACTIVITY_HEADER, LOCKED_STATUS, LockStatus};
use crate::{API_FILE, ApiEndpoint, STORE_LOCK_FILE, add_path, is_acquired, open_environment, open_private_file};

/// The longest wait for the store's lock or the daemon's answer.
pub const ACCESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Keeps a URL below 64 KiB.
const MAX_IDS_PER_REQUEST: usize = 2048;
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// A client directory that other processes may use at the same time. Do not call it from async code.
pub struct LocalClient {
    pub(crate) directory: PathBuf,
    pub(crate) timeout: Duration,
    agent: ureq::Agent,
    passphrase_source: PassphraseSource,
    identity: IdentityCache,
    /// Only the first request counts as activity, so that a command that waits does not keep the daemon unlocked.
    has_sent_request: AtomicBool,
}

/// The method of a request.
#[derive(Clone, Copy)]
pub enum Method<'a> {
    Get,
    /// With its body.
    Post(&'a [u8]),
    Delete,
}

impl<'a> From<Option<&'a [u8]>> for Method<'a> {
    fn from(body: Option<&'a [u8]>) -> Self {
        body.map_or(Self::Get, Self::Post)
    }
}

pub(crate) fn parse_json<T: DeserializeOwned>(bytes: Vec<u8>) -> Result<T> {
    serde_json::from_slice(&bytes).map_err(DaemonError::OtherRelease)
}

pub(crate) fn encode_parameter(value: &str) -> String {
    form_urlencoded::byte_serialize(value.as_bytes()).collect()
}

impl LocalClient {
    /// Refers to the client in `directory`. Each call locks it only for its own duration.
    pub fn new(directory: &Path) -> Self {
        Self::with_timeout(directory, ACCESS_TIMEOUT)
    }

    pub(crate) fn with_timeout(directory: &Path, timeout: Duration) -> Self {
        let config = ureq::Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
        let config = config.max_idle_connections(0).timeout_global(Some(timeout));
        Self {
            directory: directory.to_owned(),
            timeout,
            agent: config.build().into(),
            passphrase_source: Passphrase::refuse_request,
            identity: IdentityCache::default(),
            has_sent_request: AtomicBool::new(false),
        }
    }

    /// Sets the source of the passphrase. It is called by the first operation that finds no daemon.
    pub fn with_passphrase_source(self, passphrase_source: PassphraseSource) -> Self {
        Self { passphrase_source, ..self }
    }

    /// Returns the keys, for which the first call uses `passphrase_source`. It fails once the client has been locked, stopped or
    /// wiped since then. Those wait until the result is dropped, so do not keep it during a prompt.
    pub fn load_identity(
        &self,
        passphrase_source: impl FnOnce() -> Result<Passphrase, KeystoreError>,
    ) -> Result<Arc<LeasedIdentity>> {
        self.identity.load_identity(|| LeasedIdentity::unlock(&self.directory, passphrase_source))
    }

    /// See [`Client::queue_message`].
    pub fn queue_message(&self, recipient: &str, text: &str) -> Result<u64> {
        Ok(self.queue_messages(recipient, &[], text, false)?[0])
    }

    /// See [`Client::queue_messages`], whose `names` are `recipient` and `also_to`.
    pub fn queue_messages(
        &self,
        recipient: &str,
        also_to: &[String],
        text: &str,
        allow_longer_lifetime: bool,
    ) -> Result<Vec<u64>> {
        check_text_length(text.len())?;
        let request = SendRequest {
            to: recipient.to_owned(),
            also_to: also_to.to_vec(),
            text: text.to_owned(),
            allow_longer_lifetime,
        };
        let body = serde_json::to_vec(&request).map_err(io::Error::from)?;
        let SendResponse { id, other_ids } = self.call("outbox", Some(&body), request.into())?;
        Ok([vec![id], other_ids].concat())
    }

    /// See [`Client::cancel_message`].
    pub fn cancel_message(&self, id: u64) -> Result<bool> {
        Ok(self.cancel_messages(id, false)?.may_arrive)
    }

    /// See [`Client::cancel_messages`].
    pub fn cancel_messages(&self, id: u64, includes_successors: bool) -> Result<Cancellation> {
        let route = format!("outbox/{id}/cancel?with_successors={includes_successors}");
        let CancelResponse { may_arrive, is_caption_saved, successor_ids } =
            self.call(&route, Some(&[]), Command::CancelMessages { id, includes_successors })?;
        Ok(Cancellation { outbox_ids: [vec![id], successor_ids].concat(), may_arrive, is_caption_saved })
    }

    /// See [`Client::cancel_copies`].
    pub fn cancel_copies(&self, id: u64, includes_successors: bool) -> Result<Vec<CopyCancellation>> {
        let route = format!("outbox/{id}/cancel-copies?with_successors={includes_successors}");
        self.call(&route, Some(&[]), Command::CancelCopies { id, includes_successors })
    }

    /// See [`Client::list_copies`].
    pub fn list_copies(&self, id: u64) -> Result<Vec<MessageCopy>> {
        Ok(self.call::<OutboxResponse>(&format!("outbox/{id}"), None, Command::GetOutboxMessage(id))?.copies)
    }

    /// See [`Client::reveal_messages`].
    pub fn reveal_messages(&self, peer: ClientId) -> Result<()> {
        self.call(&format!("conversations/{}/reveal", peer.0), Some(&[]), Command::RevealMessages(peer))
    }

    /// See [`Client::search_messages`].
    pub fn search_messages(&self, query: &str, limit: usize) -> Result<Vec<SearchResult>> {
        self.call(
            &format!("messages?query={}&limit={limit}", encode_parameter(query)),
            None,
            Command::SearchMessages { query: query.to_owned(), limit },
        )
    }

    /// See [`Client::set_blocked`].
    pub fn set_blocked(&self, id: ClientId, is_blocked: bool) -> Result<ContactCard> {
        let body = serde_json::to_vec(&BlockRequest { is_blocked }).map_err(io::Error::from)?;
        self.call(&format!("contacts/{}/block", id.0), Some(&body), Command::SetBlocked { id, is_blocked })
    }

    /// See [`Client::list_inbox`].
    pub fn list_inbox(&self, start_index: u64) -> Result<Vec<InboxMessage>> {
        self.filter_inbox(InboxFilter { start_index, ..InboxFilter::default() })
    }

    /// See [`Client::filter_inbox`].
    pub fn filter_inbox(&self, filter: InboxFilter) -> Result<Vec<InboxMessage>> {
        let mut query = form_urlencoded::Serializer::new(String::new());
        let InboxFilter { start_index, from, is_unread, limit, is_peek, is_follower } = &filter;
        query.append_pair("start_index", &start_index.to_string());
        query.extend_pairs(Some(("from", from)).filter(|_| !from.is_empty()));
        query.extend_pairs(is_unread.then_some(("unread", "true")));
        query.extend_pairs(is_peek.then_some(("peek", "true")));
        query.extend_pairs(is_follower.then_some(("follow", "true")));
        query.extend_pairs(limit.map(|limit| ("limit", limit.to_string())));
        self.call(&format!("inbox?{}", query.finish()), None, Command::FilterInbox(filter))
    }

    /// See [`Client::list_outbox`].
    pub fn list_outbox(&self) -> Result<Vec<OutboxMessage>> {
        self.call("outbox", None, Command::ListOutbox)
    }

    /// See [`Client::get_outbox_message`].
    pub fn get_outbox_message(&self, id: u64) -> Result<OutboxMessage> {
        self.call(&format!("outbox/{id}"), None, Command::GetOutboxMessage(id))
    }

    /// See [`Client::get_status`].
    pub fn get_status(&self) -> Result<ClientStatus> {
        self.call("status", None, Command::GetStatus)
    }

    /// See [`Client::search_contacts`].
    pub fn search_contacts(&self, query: &str) -> Result<Vec<ContactCard>> {
        self.call(
            &format!("contacts?query={}", encode_parameter(query)),
            None,
            Command::SearchContacts { query: query.to_owned(), limit: usize::MAX },
        )
    }

    /// See [`Client::get_contact`].
    pub fn get_contact(&self, id: ClientId) -> Result<ContactCard> {
        self.call(&format!("contacts/{}", id.0), None, Command::GetContact(id))
    }

    /// See [`Client::list_contacts`].
    pub fn list_contacts(&self, ids: &[ClientId]) -> Result<Vec<ContactCard>> {
        let mut cards = Vec::new();
        for ids in ids.chunks(MAX_IDS_PER_REQUEST) {
            let route =
                format!("contacts/by-id?ids={}", Vec::from_iter(ids.iter().map(|id| id.0.to_string())).join(","));
            cards.extend(self.call::<Vec<ContactCard>>(&route, None, Command::ListContacts(ids.to_vec()))?);
        }
        Ok(cards)
    }

    /// See [`Client::resolve_contact`].
    pub fn resolve_contact(&self, name: &str) -> Result<ContactCard> {
        self.call(
            &format!("contacts/by-name?name={}", encode_parameter(name)),
            None,
            Command::ResolveContact(name.to_owned()),
        )
    }

    /// See [`Client::list_notices`].
    pub fn list_notices(&self) -> Result<Vec<ContactCard>> {
        self.call("notices", None, Command::ListNotices)
    }

    /// See [`Client::approve_key`].
    pub fn approve_key(&self, id: ClientId, approval: KeyApproval) -> Result<ContactCard> {
        let body = serde_json::to_vec(&approval).map_err(io::Error::from)?;
        self.call(&format!("contacts/{}/approval", id.0), Some(&body), Command::ApproveKey { id, approval })
    }

    /// Returns a URL that opens the daemon's web page once.
    pub fn create_page_link(&self) -> Result<String> {
        Ok(self.call_daemon::<PageLink>("page-links", Some(&[]))?.url)
    }

    /// Like [`Self::call`], for a route that only a running daemon has.
    pub(crate) fn call_daemon<T: DeserializeOwned>(&self, route: &str, body: Option<&[u8]>) -> Result<T> {
        let response = self.find_endpoint()?.map(|endpoint| self.send_request(&endpoint, route, body.into()));
        match response.transpose()?.flatten() {
            Some(bytes) => parse_json(bytes),
            // A daemon keeps running after the drive with its identity file is removed.
            None => open_environment(&self.directory).and(Err(DaemonError::NotRunning)),
        }
    }

    /// See [`Client::reload_identity`]. A daemon gets the key that `passphrase` derives, and not the passphrase.
    pub fn reload_identity(&self, passphrase: Option<&Passphrase>) -> Result<()> {
        let key = read_protected_identity(&open_environment(&self.directory)?)?.derive_key(passphrase)?;
        let body =
            zeroize::Zeroizing::new(serde_json::to_vec(&ReloadRequest { key: key.clone() }).map_err(io::Error::from)?);
        let reload_key = || self.call("identity/reload", Some(&body), Command::ReloadIdentity { key: key.clone() });
        match reload_key() {
            // It has locked since the user entered the passphrase. Until it has the new key, the old passphrase unlocks it.
            Err(DaemonError::Refused { status: LOCKED_STATUS, .. }) => {
                self.unlock_client(&passphrase.cloned().map_or_else(|| Passphrase::new("removed"), Ok)?)?;
                reload_key()
                    .and(passphrase.map_or(Ok(()), |_| self.call_daemon::<LockStatus>("lock", Some(&[])).map(drop)))
            }
            result => result,
        }
    }

    /// Parses the output of [`Self::run_command`].
    pub(crate) fn call<T: DeserializeOwned>(&self, route: &str, body: Option<&[u8]>, command: Command) -> Result<T> {
        parse_json(self.run_command(route, body, command)?)
    }

    /// Returns the output of `command`. A running daemon gets it as a request for `route`, a POST if it has a `body`.
    pub(crate) fn run_command(&self, route: &str, body: Option<&[u8]>, command: Command) -> Result<Vec<u8>> {
        self.run_request(route, body.into(), command)
    }

    /// Like [`Self::run_command`], with any `method`.
    pub(crate) fn run_request(&self, route: &str, method: Method, command: Command) -> Result<Vec<u8>> {
        let environment = open_environment(&self.directory)?;
        let lock_path = self.directory.join(STORE_LOCK_FILE);
        // A lock needs no write access. A read-only directory without the file has no daemon.
        let open_lock = || {
            open_private_file(&lock_path).or_else(|error| {
                File::open(if lock_path.exists() { &lock_path } else { &self.directory }).or(Err(error))
            })
        };
        let (mut store_lock, mut deadline) = (open_lock()?, Instant::now() + ACCESS_TIMEOUT);
        let keys = loop {
            if is_acquired(store_lock.try_lock())? {
                if let Some(keys) = self.identity.find_identity()? {
                    break keys;
                }
                // A prompt must not block other processes. Closing the file ends its lock.
                drop(store_lock);
                let _keys = self.load_identity(self.passphrase_source)?;
                (store_lock, deadline) = (open_lock()?, Instant::now() + ACCESS_TIMEOUT);
                continue;
            }
            if let Some(endpoint) = self.find_endpoint()?
                && let Some(bytes) = self.send_request(&endpoint, route, method)?
            {
                return Ok(bytes);
            }
            // The holder of the store can be a wipe that waits for this command's lease.
            self.identity.find_identity()?;
            if Instant::now() > deadline {
                return Err(DaemonError::LockTimeout);
            }
            std::thread::sleep(RETRY_DELAY);
        };
        run_and_zeroize_stack(|| {
            let client = Client::open_unlocked(environment, keys.identity.clone(), Arc::new(()))?;
            let runtime = tokio::runtime::Builder::new_current_thread().build()?;
            Ok(runtime.block_on(execute_command(&client, command))?.into_bytes())
        })
    }

    /// Returns the API's endpoint if a daemon is listening on it.
    fn find_endpoint(&self) -> io::Result<Option<ApiEndpoint>> {
        let path = self.directory.join(API_FILE);
        let read_endpoint = || match File::open(&path) {
            Ok(file) if is_acquired(qpost_runtime::platform::try_lock_file(&file, true))? => Ok(None),
            Ok(file) => Ok(Some(serde_json::from_reader(BufReader::new(file))?)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        };
        read_endpoint().map_err(|error| add_path(error, &path))
    }

    /// Returns `None` if the daemon did not answer and the request is safe to repeat.
    fn send_request(&self, endpoint: &ApiEndpoint, route: &str, method: Method) -> Result<Option<Vec<u8>>> {
        let (url, authorization) =
            (format!("http://{}/v1/{route}", endpoint.address), format!("Bearer {}", endpoint.token));
        let mut request = Request::builder().uri(url).header("Authorization", authorization);
        if !self.has_sent_request.swap(true, Ordering::Relaxed) {
            request = request.header(ACTIVITY_HEADER, "1");
        }
        let response = match method {
            Method::Get => request.body(()).map(|request| self.agent.run(request)),
            Method::Delete => request.method("DELETE").body(()).map(|request| self.agent.run(request)),
            Method::Post(body) => request
                .method("POST")
                .header("Content-Type", "application/json")
                .body(body)
                .map(|request| self.agent.run(request)),
        };
        let response = response.map_err(io::Error::other)?;
        let response =
            response.and_then(|mut response| Ok((response.status(), response.body_mut().with_config().read_to_vec()?)));
        match response {
            Ok((status, bytes)) if status.is_success() => Ok(Some(bytes)),
            Ok((status, bytes)) => {
                let response = serde_json::from_slice::<ErrorResponse>(&bytes);
                let message = response.map_or_else(|_| format!("the daemon answered {status}"), |body| body.error);
                Err(DaemonError::Refused { status: status.as_u16(), message })
            }
            Err(ureq::Error::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused => Ok(None),
            Err(_) if matches!(method, Method::Get) => Ok(None),
            Err(error) => Err(DaemonError::UnknownOutcome(error.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use qpost_runtime::Rng;
    use qpost_simulation::mutate_json;
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn mutated_api_file_and_responses_cause_no_panic() {
        let (directory, mut rng) = (tempfile::tempdir().unwrap(), Rng::seed_from_u64(1));
        let (client, path) = (LocalClient::new(directory.path()), directory.path().join(API_FILE));
        let file = File::create(&path).unwrap();
        file.lock().unwrap();
        let endpoint = ApiEndpoint { address: ([127, 0, 0, 1], 7).into(), token: "token".into() };
        let (endpoint, response) = (serde_json::to_vec(&endpoint).unwrap(), br#"{"id":7,"error":"cause"}"#);
        let mut parsed_counts = [0; 3];
        for _ in 0..500 {
            std::fs::write(&path, mutate_json(&mut rng, &endpoint)).unwrap();
            parsed_counts[0] += usize::from(matches!(client.find_endpoint(), Ok(Some(_))));
            parsed_counts[1] += usize::from(parse_json::<SendResponse>(mutate_json(&mut rng, response)).is_ok());
            parsed_counts[2] += usize::from(parse_json::<ErrorResponse>(mutate_json(&mut rng, response)).is_ok());
        }
        assert!(parsed_counts.iter().all(|count| (50..450).contains(count)), "{parsed_counts:?}");
    }
}
