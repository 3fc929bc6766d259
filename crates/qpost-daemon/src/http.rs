//! The middleware of the local API that concerns HTTP itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, Request};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use qpost_client::escape_json;

/// The timeout of a request's header, of its body, of a blocked write, and of an idle connection.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// An extension of each request: whether its connection has shown a credential.
#[derive(Clone, Default)]
pub struct AuthenticationFlag(Arc<AtomicBool>);

impl AuthenticationFlag {
    pub fn mark_authenticated(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_authenticated(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Receives the whole body within [`REQUEST_TIMEOUT`], before the handler starts.
pub async fn receive_body(request: Request, next: Next) -> Response {
    let (parts, body) = request.into_parts();
    match tokio::time::timeout(REQUEST_TIMEOUT, Bytes::from_request(Request::from_parts(parts.clone(), body), &()))
        .await
    {
        Ok(Ok(bytes)) => next.run(Request::from_parts(parts, bytes.into())).await,
        Ok(Err(rejection)) => rejection.into_response(),
        Err(_) => StatusCode::REQUEST_TIMEOUT.into_response(),
    }
}

/// Escapes a JSON body, which a tool such as `curl` may print on a terminal.
pub async fn escape_response(response: Response) -> Response {
    if response.headers().get(header::CONTENT_TYPE).is_none_or(|value| value != "application/json") {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let Ok(bytes) = axum::body::to_bytes(body, usize::MAX).await else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    parts.headers.remove(header::CONTENT_LENGTH);
    Response::from_parts(parts, Body::from(escape_json(&String::from_utf8_lossy(&bytes))))
}
