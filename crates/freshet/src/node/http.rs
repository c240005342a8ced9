//! The HTTP port: one [`NodeStatus`] in four forms. It changes nothing and shows no row data.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use freshet_types::status::NodeStatus;

use super::metrics;
use crate::monitor::{Heard, Monitor};
use crate::overview::{Overview, Sighting};

/// Serves in the background for the rest of the process's life.
pub fn serve(listener: TcpListener, monitor: Arc<Monitor>) -> io::Result<()> {
    let routes = Router::new()
        .route("/", get(page))
        .route("/health", get(health))
        .route("/status", get(json))
        .route("/metrics", get(prometheus))
        .with_state(monitor);
    listener.set_nonblocking(true)?;
    tokio::spawn(super::http_port::serve(tokio::net::TcpListener::from_std(listener)?, routes));
    Ok(())
}

async fn page(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let seen = |it: Heard| Sighting {
        name: it.bulletin.name,
        http: it.bulletin.http,
        status: Some(it.bulletin.status),
        error: None,
    };
    let nodes = monitor.cluster().await.into_iter().map(seen).collect();
    let page = format!("{}\n\nMore at /status, /metrics and /health.\n", Overview { nodes });
    ([(header::REFRESH, "1")], page)
}

async fn health(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    match monitor.status() {
        NodeStatus { ready: true, .. } => (StatusCode::OK, "ready\n".to_owned()),
        NodeStatus { cause, .. } => (StatusCode::SERVICE_UNAVAILABLE, cause.unwrap_or("not ready".into()) + "\n"),
    }
}

async fn json(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    Json(monitor.status())
}

async fn prometheus(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::encode(&monitor.status()))
}
