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
use crate::overview::{Overview, Sighting};

#[derive(Clone)]
struct Source {
    address: String,
    status: Arc<dyn Fn() -> NodeStatus + Send + Sync>,
}

/// Serves in the background for the rest of the process's life.
pub fn serve(listener: TcpListener, status: impl Fn() -> NodeStatus + Send + Sync + 'static) -> io::Result<()> {
    let source = Source { address: listener.local_addr()?.to_string(), status: Arc::new(status) };
    let routes = Router::new()
        .route("/", get(page))
        .route("/health", get(health))
        .route("/status", get(json))
        .route("/metrics", get(prometheus))
        .with_state(source);
    listener.set_nonblocking(true)?;
    tokio::spawn(super::http_port::serve(tokio::net::TcpListener::from_std(listener)?, routes));
    Ok(())
}

async fn page(State(source): State<Source>) -> impl IntoResponse {
    let status = Some((source.status)());
    let node = Sighting { name: source.address.clone(), http: source.address, status, error: None };
    let page = format!("{}\n\nMore at /status, /metrics and /health.\n", Overview { nodes: vec![node] });
    ([(header::REFRESH, "1")], page)
}

async fn health(State(source): State<Source>) -> impl IntoResponse {
    match (source.status)() {
        NodeStatus { ready: true, .. } => (StatusCode::OK, "ready\n".to_owned()),
        NodeStatus { cause, .. } => (StatusCode::SERVICE_UNAVAILABLE, cause.unwrap_or("not ready".into()) + "\n"),
    }
}

async fn json(State(source): State<Source>) -> impl IntoResponse {
    Json((source.status)())
}

async fn prometheus(State(source): State<Source>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::encode(&(source.status)()))
}
