//! The Prometheus endpoint. It exports the server's status, all of which is public information.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use qpost_daemon::serve_connections;
use qpost_server::ServerStatus;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::findings::find_reachability;

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves `GET /metrics` from the latest status of `receiver`.
pub(super) async fn serve_metrics(listener: TcpListener, receiver: watch::Receiver<Option<ServerStatus>>) {
    let handler =
        move || async move { ([(CONTENT_TYPE, OPENMETRICS_TYPE)], format_metrics(receiver.borrow().as_ref())) };
    serve_connections(listener, Router::new().route("/metrics", get(handler)), std::future::pending::<()>()).await;
}

fn format_metrics(status: Option<&ServerStatus>) -> String {
    let mut registry = Registry::with_prefix("qpost");
    if let Some(status) = status {
        register_status(&mut registry, status);
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

fn register_status(registry: &mut Registry, status: &ServerStatus) {
    if let Some(offset_millis) = status.contacts.clock_offset_millis {
        let help = "How far this server's clock is ahead of the others'";
        registry.register("clock_offset_seconds", help, ConstGauge::new(offset_millis as f64 / 1000.0));
    }
    let other_version_count = status.contacts.other_versions.len() as u64;
    let gauges = [
        ("round", "The current round", Some(status.round)),
        ("last_committed_round", "The latest committed round", status.last_committed_round),
        ("ledger_height", "The height of the ledger", Some(status.ledger_height)),
        ("epoch", "The current epoch", Some(status.epoch)),
        ("caught_up", "1 if the server has caught up with the ledger", Some(status.is_caught_up.into())),
        ("member", "1 if the server is in the membership", Some(status.is_member.into())),
        ("key_holder", "1 if the server is a key holder of the epoch", Some(status.is_key_holder.into())),
        ("members", "The size of the membership", Some(status.member_count as u64)),
        ("connected_members", "The connected members", Some(status.connected_count as u64)),
        ("quorum", "The fewest servers with which a round commits", Some(status.quorum as u64)),
        ("privacy_threshold", "The largest coalition that learns nothing", Some(status.threshold as u64)),
        ("retained_rows", "The dropbox rows within retention", Some(status.retained_row_count)),
        ("missing_rows", "The retained rows that this server lacks", Some(status.missing_row_count)),
        ("code_lanes", "The lanes of the dropbox code", Some(status.code_lanes as u64)),
        (
            "rows_to_reencode",
            "The rows that this server lacks in a new dropbox code",
            Some(status.reencoding.map_or(0, |progress| progress.missing_row_count)),
        ),
        ("disk_failed", "1 while the disk is full or failing", Some(status.disk_failure.is_some().into())),
        ("reachable", "1 if other servers dial this one", find_reachability(status).map(u64::from)),
        ("other_versions", "The probed servers with another protocol version", Some(other_version_count)),
    ];
    for (name, help, value) in gauges {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value as f64));
        }
    }
    let counters = [
        ("rounds_served", "The committed rounds that this process took part in", status.rounds_served),
        ("sent_bytes", "The bytes sent at the sockets", status.socket_bytes.sent),
        ("received_bytes", "The bytes received at the sockets", status.socket_bytes.received),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    let step_bytes = Family::<[(&str, String); 1], Counter>::default();
    for (step, &bytes) in &status.sent_bytes_by_step {
        step_bytes.get_or_create(&[("step", step.clone())]).inc_by(bytes);
    }
    registry.register("step_sent_bytes", "The payload bytes sent in each protocol step", step_bytes);
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::test_support::create_healthy_status;

    #[tokio::test]
    async fn endpoint_serves_the_latest_status() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (sender, receiver) = watch::channel(None);
        tokio::spawn(serve_metrics(listener, receiver));
        sender.send_replace(Some(create_healthy_status()));

        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        for line in
            ["qpost_quorum 7.0", "qpost_rounds_served_total 9", "qpost_step_sent_bytes_total{step=\"shuffle\"} 600"]
        {
            assert!(response.lines().any(|actual| actual == line), "{line} is not in {response}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connection_is_closed() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(serve_metrics(listener, watch::channel(None).1));
        // Virtual time can pass while the kernel delivers the close, so there are many short waits.
        for _ in 0..100_000 {
            if tokio::time::timeout(std::time::Duration::from_secs(1), stream.read_u8()).await.is_ok() {
                return;
            }
        }
        panic!("the idle connection is still open");
    }
}
