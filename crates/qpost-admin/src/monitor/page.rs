//! The status page. It is rendered here, and has no script and no outside resource.

use std::net::Ipv4Addr;
use std::time::Duration;

use axum::Router;
use axum::extract::Path;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use data_encoding::HEXLOWER;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::Secret;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::health::{NetworkHealth, ServerHealth, ServerState};
use super::{Monitor, plot};
use crate::error::{AdminError, IoContext};

/// The bounds of the time between surveys, which is otherwise one round.
const SURVEY_INTERVALS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
const RELOAD_SECONDS: u32 = 15;
const HEADERS: [(header::HeaderName, &str); 3] = [
    (header::CONTENT_SECURITY_POLICY, "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'"),
    (header::CACHE_CONTROL, "no-store"),
    (header::REFERRER_POLICY, "no-referrer"),
];

/// The page's listener on loopback. The path is a random token, which keeps out other users and web sites.
pub struct StatusPage {
    monitor: Monitor,
    health: NetworkHealth,
    listener: TcpListener,
    token: String,
}

impl StatusPage {
    /// Listens on `port` of 127.0.0.1, or on a free port if it is 0, and runs the first survey.
    pub async fn start_listening(mut monitor: Monitor, port: u16) -> Result<Self, AdminError> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_operation(format!("listen on 127.0.0.1:{port}"))?;
        let token =
            HEXLOWER.encode(&Secret::generate(&mut monitor.environment.entropy.create_rng()).expose_bytes()[..16]);
        Ok(Self { health: monitor.query_health().await?, monitor, listener, token })
    }

    /// Returns the address to open in a browser.
    pub fn get_url(&self) -> Result<String, AdminError> {
        Ok(format!("http://{}/{}", self.listener.local_addr().with_operation("read the page's address")?, self.token))
    }

    /// Serves the page, and repeats the survey once per round. It returns only if the listener fails.
    pub async fn serve_page(self) -> Result<(), AdminError> {
        let Self { mut monitor, health, listener, token } = self;
        let interval = Duration::from_millis(health.round_millis).clamp(SURVEY_INTERVALS.0, SURVEY_INTERVALS.1);
        let (sender, receiver) = watch::channel(Ok(health));
        let clock = monitor.environment.clock.clone();
        let handler = move |Path(candidate): Path<String>| async move {
            // The time of a comparison of hashes reveals nothing about the token.
            if hash_value("page token", &candidate) != hash_value("page token", &token) {
                return StatusCode::NOT_FOUND.into_response();
            }
            (HEADERS, Html(render_page(&receiver.borrow(), clock.get_unix_millis()))).into_response()
        };
        let run_surveys = async {
            loop {
                tokio::time::sleep(interval).await;
                _ = sender.send_replace(monitor.query_health().await.map_err(|error| error.to_string()));
            }
        };
        tokio::select! {
            biased;
            result = axum::serve(listener, Router::new().route("/{token}", get(handler))) => {
                result.with_operation("serve the status page")
            }
            never = run_surveys => never,
        }
    }
}

pub(super) fn render_page(result: &Result<NetworkHealth, String>, unix_millis: u64) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content=(RELOAD_SECONDS);
                title { "qpost network status" }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                main {
                    @match result {
                        Ok(health) => (render_health(health, unix_millis)),
                        Err(error) => section.critical { h1 { "The survey failed." } p { (error) } },
                    }
                }
            }
        }
    };
    page.into_string()
}

fn render_health(health: &NetworkHealth, unix_millis: u64) -> Markup {
    let (healthy_servers, other_servers): (Vec<_>, Vec<_>) =
        health.servers.iter().partition(|server| server.state == ServerState::Healthy);
    html! {
        section class=(health.alerts.first().map_or("healthy", |alert| alert.severity.get_label())) {
            h1 { (health.describe_verdict()) }
            p.note { "Surveyed " (unix_millis.saturating_sub(health.unix_millis) / 1000) " s before this page loaded." }
        }
        @for alert in &health.alerts {
            section class=(alert.severity.get_label()) {
                p { strong { (alert.severity.get_label()) ": " (alert.condition) } }
                p.note { "Action: " (alert.action) }
            }
        }
        dl { @for (label, value) in health.describe_figures() { div { dt { (label) } dd { (value) } } } }
        div.plots {
            section {
                h2 { "Seconds from deadline to commit" }
                (render_plot(plot::draw_round_times(health)))
                p.note.legend {
                    span.committed { "committed" } " " span.retried { "after a retry" } " " span.failure { "aborted" }
                }
            }
            section {
                h2 { "Servers in each round" }
                (render_plot(plot::draw_live_servers(health)))
                p.note.legend {
                    span.committed { "took part" } " " span.failure { "quorum" } " " span { "privacy threshold" }
                }
            }
        }
        section {
            h2 { "Servers" }
            @if !other_servers.is_empty() { (render_servers(&other_servers)) }
            details { summary { (healthy_servers.len()) " healthy servers" } (render_servers(&healthy_servers)) }
        }
    }
}

/// The SVG holds only numbers and constants, so it needs no escaping.
fn render_plot(svg: Result<String, impl std::fmt::Display>) -> Markup {
    match svg {
        Ok(svg) => PreEscaped(svg),
        Err(error) => html! { p { "Cannot draw the plot: " (error) } },
    }
}

fn render_servers(servers: &[&ServerHealth]) -> Markup {
    html! {
        table {
            tr { th { "id" } th { "address" } th { "state" } }
            @for server in servers {
                tr { td { (server.id) } td { (server.address.escape_debug()) } td { (server.state) } }
            }
        }
    }
}
