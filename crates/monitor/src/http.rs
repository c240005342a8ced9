//! The HTTP port: what the [`Monitor`] knows, for people and for programs. It changes nothing and shows no row data.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use freshet_net::status::NodeStatus;

use super::{dashboard, metrics};
use crate::Monitor;
use crate::overview::ClusterReports;

/// Serves in the background for the rest of the process's life.
pub fn serve(listener: TcpListener, monitor: Arc<Monitor>) -> io::Result<()> {
    let routes = dashboard::routes()
        .route("/health", get(health))
        .route("/leader", get(leader))
        .route("/status", get(json))
        .route("/cluster", get(cluster))
        .route("/metrics", get(prometheus))
        .with_state(monitor);
    listener.set_nonblocking(true)?;
    tokio::spawn(super::http_port::serve(tokio::net::TcpListener::from_std(listener)?, routes));
    Ok(())
}

/// A table that is not streaming is named, and does not fail the check: every replica lacks it alike, and would be
/// taken out of service together.
async fn health(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    match monitor.status() {
        NodeStatus { ready: true, tables, .. } => {
            let tables: String = tables.not_streaming.iter().map(|table| format!("{table}\n")).collect();
            (StatusCode::OK, format!("ready\n{tables}"))
        }
        NodeStatus { cause, .. } => (StatusCode::SERVICE_UNAVAILABLE, cause.unwrap_or("not ready".into()) + "\n"),
    }
}

/// For a load balancer that is to send writes to the leader.
async fn leader(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    match monitor.status().is_leader() {
        true => (StatusCode::OK, "leader\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "this node takes no writes\n"),
    }
}

async fn json(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    Json(monitor.status())
}

async fn cluster(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    Json(ClusterReports { nodes: monitor.cluster().await })
}

async fn prometheus(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::encode(&monitor))
}
