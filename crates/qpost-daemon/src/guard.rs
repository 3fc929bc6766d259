//! Who may use the local API: the Host, Origin and token checks, and the page's one-time login codes.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use qpost_client::Client;
use qpost_protocol::keys::Secret;
use qpost_runtime::{Clock, Entropy};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::time::Instant;

use crate::ApiEndpoint;
use crate::api::create_error_response;
use crate::http::AuthenticationFlag;
use crate::page_session::{PageSession, PageSessions, ResumeRequest};

const CODE_LIFETIME: Duration = Duration::from_secs(300);
const MAX_CODE_COUNT: usize = 16;

/// Trusted Types makes the browser refuse every assignment of a string to an HTML or script sink.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const RESPONSE_HEADERS: [(&str, &str); 6] = [
    ("cache-control", "no-store"),
    ("content-security-policy", CONTENT_SECURITY_POLICY),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
];

/// The address of the page, with a login code.
#[derive(Serialize, Deserialize)]
pub struct PageLink {
    pub url: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoginRequest {
    code: String,
}

#[derive(Serialize)]
struct LoginResponse {
    token: String,
    session: PageSession,
}

/// The credentials of one daemon.
pub struct Guard {
    endpoint: ApiEndpoint,
    entropy: Entropy,
    clock: Clock,
    sessions: PageSessions,
    /// The unused login codes and their expiry times, the oldest first. The monotonic clock stops during a
    /// suspension, and the wall clock can be set back, so both count.
    codes: Mutex<VecDeque<(String, Instant, u64)>>,
}

fn is_equal_secret(actual: &[u8], expected: &str) -> bool {
    actual.ct_eq(expected.as_bytes()).into()
}

impl Guard {
    pub fn new(endpoint: ApiEndpoint, client: &Client) -> Arc<Self> {
        let (environment, sessions) = (client.get_environment(), PageSessions::new(client.clone()));
        Arc::new(Self {
            endpoint,
            entropy: environment.entropy.clone(),
            clock: environment.clock.clone(),
            sessions,
            codes: Mutex::default(),
        })
    }

    fn create_code(&self) -> String {
        let code = hex::encode(&Secret::generate(&mut self.entropy.create_rng()).expose_bytes()[..16]);
        let mut codes = self.codes.lock();
        if codes.len() == MAX_CODE_COUNT {
            codes.pop_front();
        }
        codes.push_back((
            code.clone(),
            Instant::now() + CODE_LIFETIME,
            self.clock.get_unix_millis() + CODE_LIFETIME.as_millis() as u64,
        ));
        code
    }

    /// Invalidates `code`, and returns whether it was valid.
    fn redeem_code(&self, code: &str) -> bool {
        let mut codes = self.codes.lock();
        let index = codes.iter().position(|(expected, ..)| is_equal_secret(code.as_bytes(), expected));
        index.and_then(|index| codes.remove(index)).is_some_and(|(_, expiry, expiry_unix_millis)| {
            Instant::now() < expiry && self.clock.get_unix_millis() < expiry_unix_millis
        })
    }
}

/// The Host check stops DNS rebinding, and the Origin check stops other sites' pages.
fn check_origin(address: SocketAddr, headers: &HeaderMap) -> Result<(), &'static str> {
    let get_header = |name| headers.get(name).map(HeaderValue::as_bytes);
    let own_hosts = [address.to_string(), format!("localhost:{}", address.port())];
    let Some(host) = own_hosts.iter().find(|host| get_header(header::HOST) == Some(host.as_bytes())) else {
        return Err("the Host header does not name this API");
    };
    match get_header(header::ORIGIN).is_none_or(|origin| origin == format!("http://{host}").as_bytes()) {
        true => Ok(()),
        false => Err("the Origin header names another site"),
    }
}

/// Refuses other sites, and adds [`RESPONSE_HEADERS`] to every response.
pub async fn require_own_origin(State(address): State<SocketAddr>, request: Request, next: Next) -> Response {
    let mut response = match check_origin(address, request.headers()) {
        Ok(()) => next.run(request).await,
        Err(error) => create_error_response(StatusCode::FORBIDDEN, error),
    };
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// The token is never a cookie, because a browser sends cookies to every port of a host.
pub async fn require_token(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let token =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    match token.is_some_and(|token| is_equal_secret(token, &guard.endpoint.token)) {
        true => {
            request.extensions().get().map(AuthenticationFlag::mark_authenticated);
            next.run(request).await
        }
        false => create_error_response(
            StatusCode::UNAUTHORIZED,
            "the Authorization header lacks the bearer token of api.json",
        ),
    }
}

/// A URL ends up in the terminal and the browser's history, so it has a one-time code instead of the token.
pub async fn create_page_link(State(guard): State<Arc<Guard>>) -> Json<PageLink> {
    Json(PageLink { url: format!("http://{}/#{}", guard.endpoint.address, guard.create_code()) })
}

/// Exchanges a login code for the token.
pub async fn log_in(State(guard): State<Arc<Guard>>, Json(request): Json<LoginRequest>) -> Response {
    match guard.redeem_code(&request.code) {
        true => {
            let session = guard.sessions.create_session().await;
            Json(LoginResponse { token: guard.endpoint.token.clone(), session }).into_response()
        }
        false => create_error_response(StatusCode::UNAUTHORIZED, "the login code is used, expired or unknown"),
    }
}

/// Returns the token, encrypted under the key of a page's session.
pub async fn resume_session(State(guard): State<Arc<Guard>>, Json(request): Json<ResumeRequest>) -> Response {
    match guard.sessions.encrypt_token(&request, guard.endpoint.address.port(), &guard.endpoint.token).await {
        Some(response) => Json(response).into_response(),
        None => create_error_response(StatusCode::UNAUTHORIZED, "the session has expired; run `qpost web`"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_login_code_works_once_and_expires() {
        let endpoint = ApiEndpoint { address: ([127, 0, 0, 1], 0).into(), token: "token".to_owned() };
        let environment = qpost_runtime::Environment::from_disk(Arc::new(qpost_runtime::MemoryDisk::new()));
        crate::tests::create_client(&environment, 0);
        let guard = Guard::new(endpoint, &Client::open(environment, Arc::new(())).unwrap());
        let [evicted, used, expired] = [(); 3].map(|()| guard.create_code());
        (2..MAX_CODE_COUNT).for_each(|_| drop(guard.create_code()));
        assert_eq!(
            [&evicted, "", "token", &used, &used].map(|code| guard.redeem_code(code)),
            [false, false, false, true, false]
        );
        tokio::time::advance(CODE_LIFETIME).await;
        assert!(!guard.redeem_code(&expired));

        // A suspension advances only the wall clock.
        let (code, mut guard) = (guard.create_code(), Arc::into_inner(guard).unwrap());
        guard.clock = guard.clock.with_offset(2 * CODE_LIFETIME.as_millis() as i64);
        assert!(!guard.redeem_code(&code));
    }
}
