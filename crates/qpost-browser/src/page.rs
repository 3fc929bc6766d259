//! The requests of the page. A message is one line of JSON with the head of a request or a response, and then its body.

use std::collections::BTreeMap;
use std::fmt::Display;

use http::header::CONTENT_TYPE;
use http::{Request, StatusCode};
use qpost_daemon::EmbeddedApi;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::host::Channel;

/// The identifier of the message that reports the client's exit.
pub const EXIT_ID: u32 = 0;

pub type Requests = mpsc::Receiver<(u32, Request<Vec<u8>>)>;

#[derive(Deserialize)]
struct RequestHead {
    method: String,
    path: String,
    headers: BTreeMap<String, String>,
}

fn parse_request(mut message: Vec<u8>) -> Option<Request<Vec<u8>>> {
    let body = message.split_off(message.iter().position(|&byte| byte == b'\n')? + 1);
    let RequestHead { method, path, headers } = serde_json::from_slice(&message).ok()?;
    let builder = Request::builder().method(&*method).uri(path);
    headers.into_iter().fold(builder, |builder, (name, value)| builder.header(name, value)).body(body).ok()
}

fn send_response(id: u32, status: StatusCode, media_type: &str, body: &[u8]) {
    let head = json!({ "status": status.as_u16(), "headers": { "Content-Type": media_type } });
    Channel::Page.send_message(id, &[format!("{head}\n").as_bytes(), body].concat());
}

pub fn send_result(id: u32, result: Result<Value, impl Display>) {
    let (status, body) = match result {
        Ok(value) => (StatusCode::OK, value),
        Err(error) => (StatusCode::BAD_REQUEST, json!({ "error": error.to_string() })),
    };
    send_response(id, status, "application/json", body.to_string().as_bytes());
}

/// Starts the thread that receives the page's requests.
pub fn start_receiving() -> Requests {
    let (sender, requests) = mpsc::channel(16);
    std::thread::spawn(move || {
        loop {
            let (id, message) = Channel::Page.receive_message();
            match parse_request(message) {
                // After the client's exit, the page ends this program.
                Some(request) => _ = sender.blocking_send((id, request)),
                None => send_result(id, Err("the request is malformed")),
            }
        }
    });
    requests
}

/// Answers `requests` until `shutdown` completes, and then finishes those in progress.
pub async fn serve_requests(mut requests: Requests, api: EmbeddedApi, mut shutdown: oneshot::Receiver<()>) {
    let mut tasks = JoinSet::new();
    loop {
        let (id, request) = tokio::select! {
            biased;
            _ = &mut shutdown => break,
            Some(_) = tasks.join_next() => continue,
            Some(request) = requests.recv() => request,
        };
        let api = api.clone();
        tasks.spawn(async move {
            match api.answer_request(request.map(Into::into)).await {
                Ok(response) => {
                    let media_type = response.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
                    send_response(id, response.status(), media_type.unwrap_or_default(), response.body());
                }
                Err(error) => send_result(id, Err(error)),
            }
        });
    }
    tasks.join_all().await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_keeps_its_body_and_a_malformed_one_is_refused() {
        let message = b"{\"method\":\"PUT\",\"path\":\"/v1/a?b=c\",\"headers\":{\"Name\":\"value\"}}\nfirst\nsecond";
        let request = parse_request(message.to_vec()).unwrap();
        assert_eq!((request.uri().query(), &request.body()[..]), (Some("b=c"), &b"first\nsecond"[..]));
        assert_eq!(request.headers()["name"], "value");
        for message in ["", "{}\n", "{\"method\":\"GET\",\"path\":\"a b\",\"headers\":{}}\n"] {
            assert!(parse_request(message.into()).is_none(), "{message}");
        }
    }
}
