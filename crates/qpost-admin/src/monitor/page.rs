//! The status page. It is rendered here, and loads no outside resource.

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

use super::health::NetworkHealth;
use super::history::PageAddress;
use super::servers::ServerState;
use super::{Monitor, plot};
use crate::error::{AdminError, IoContext};

/// The bounds of the time between queries, which is otherwise one round.
const QUERY_INTERVALS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
const HEADERS: [(header::HeaderName, &str); 3] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; frame-ancestors 'none'",
    ),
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
    /// Listens on `port` of 127.0.0.1, and runs the first query. Port 0 selects that of the history, or else a free one.
    pub async fn start_listening(mut monitor: Monitor, port: u16) -> Result<Self, AdminError> {
        let PageAddress { port: previous_port, token } = monitor.history.page_address.take().unwrap_or_else(|| {
            let secret = Secret::generate(&mut monitor.environment.entropy.create_rng());
            PageAddress { port, token: HEXLOWER.encode(&secret.expose_bytes()[..16]) }
        });
        let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let listener = match bind_port(if port == 0 { previous_port } else { port }).await {
            Err(_) if port == 0 => bind_port(0).await,
            result => result,
        };
        let listener = listener.with_operation(format!("listen on 127.0.0.1:{port}"))?;
        let port = listener.local_addr().with_operation("read the page's address")?.port();
        monitor.history.page_address = Some(PageAddress { port, token: token.clone() });
        Ok(Self { health: monitor.query_health().await?, monitor, listener, token })
    }

    /// Returns the address to open in a browser.
    pub fn get_url(&self) -> Result<String, AdminError> {
        Ok(format!("http://{}/{}", self.listener.local_addr().with_operation("read the page's address")?, self.token))
    }

    /// Serves the page, and repeats the query once per round. It never returns.
    pub async fn serve_page(self) -> Result<(), AdminError> {
        let Self { mut monitor, health, listener, token } = self;
        let interval = Duration::from_millis(health.round_millis).clamp(QUERY_INTERVALS.0, QUERY_INTERVALS.1);
        let (sender, receiver) = watch::channel(Ok(health));
        let clock = monitor.environment.clock.clone();
        let handler = move |Path(candidate): Path<String>| async move {
            // The time of a comparison of hashes reveals nothing about the token.
            if hash_value("page token", &candidate) != hash_value("page token", &token) {
                return StatusCode::NOT_FOUND.into_response();
            }
            (HEADERS, Html(render_page(&receiver.borrow(), clock.get_unix_millis()))).into_response()
        };
        let script = ([(header::CONTENT_TYPE, "text/javascript")], include_str!("page.js"));
        let router = Router::new().route("/page.js", get(script)).route("/{token}", get(handler));
        let run_queries = async {
            loop {
                tokio::time::sleep(interval).await;
                _ = sender.send_replace(monitor.query_health().await.map_err(|error| error.to_string()));
            }
        };
        tokio::select! {
            biased;
            () = qpost_daemon::serve_connections(listener, router, std::future::pending::<()>()) => Ok(()),
            never = run_queries => never,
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
                title {
                    @if let Some(alert) = result.iter().find_map(|health| health.alerts.first()) {
                        "(" (alert.severity.get_label()) ") "
                    }
                    "qpost network status"
                }
                script type="module" src="/page.js" {}
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                p #stale role="alert" { "This page is out of date, because `qpost network status-page` does not answer." }
                main data-keyed {
                    @match result {
                        Ok(health) => (render_health(health, unix_millis)),
                        Err(error) => section #failure .critical { h1 { "The query failed." } p { (error) } },
                    }
                }
            }
        }
    };
    page.into_string()
}

fn render_health(health: &NetworkHealth, unix_millis: u64) -> Markup {
    html! {
        section #verdict class=(health.alerts.first().map_or("healthy", |alert| alert.severity.get_label())) {
            h1 { (health.describe_verdict()) }
            p.note { "Queried " (unix_millis.saturating_sub(health.unix_millis) / 1000) " s ago." }
        }
        @for (index, alert) in health.alerts.iter().enumerate() {
            section id={ "alert-" (index) } class=(alert.severity.get_label()) {
                p { strong { (alert.severity.get_label()) ": " (alert.condition) } }
                p.note { "Action: " (alert.action) }
            }
        }
        dl #figures { @for (label, value) in health.describe_figures() { div { dt { (label) } dd { (value) } } } }
        div #plots .plots {
            section {
                h2 { "Seconds from deadline to commit" }
                (render_plot(plot::draw_round_times(health)))
                p.note.legend {
                    span.committed { "committed" } " " span.retried { "after a retry" } " " span.failure { "aborted" }
                    " " span.outage { "outage" }
                }
            }
            section {
                h2 { "Servers in each round" }
                (render_plot(plot::draw_live_servers(health)))
                p.note.legend {
                    span.committed { "took part" } " " span.failure { "quorum" } " " span { "privacy threshold" }
                    " " span.outage { "outage" }
                }
            }
        }
        (render_servers(health))
    }
}

/// The SVG holds only numbers and constants, so it needs no escaping.
fn render_plot(svg: Result<String, impl std::fmt::Display>) -> Markup {
    match svg {
        Ok(svg) => PreEscaped(svg),
        Err(error) => html! { p { "Cannot draw the plot: " (error) } },
    }
}

fn render_servers(health: &NetworkHealth) -> Markup {
    let (servers, omitted_count) = health.list_servers_by_urgency();
    html! {
        section #servers data-keyed {
            h2 #servers-title { "Servers" }
            table #servers-table data-keyed {
                thead #servers-head {
                    tr { th { "id" } th { "operator" } th { "address" } th { "state" } th { "last seen" } }
                }
                tbody #servers-body data-keyed {
                    @for server in servers {
                        // A joining server is inactive too, but has never answered.
                        @let is_absent = server.state == ServerState::Inactive && server.last_seen_unix_millis.is_some();
                        @let has_failed = server.state.is_unavailable() || server.state == ServerState::Stopped || is_absent;
                        tr.failed[has_failed] id={ "server-" (server.id) } {
                            td { (server.id) }
                            td { bdi { (server.operator.as_deref().unwrap_or("unknown")) } }
                            td { (server.address.escape_debug()) }
                            td { (server.describe_state()) }
                            td { (health.describe_last_seen(server)) }
                        }
                    }
                }
            }
            @if omitted_count > 0 {
                p #omitted .note { "`qpost network status --json` also lists " (omitted_count) " servers that left earlier." }
            }
        }
    }
}
