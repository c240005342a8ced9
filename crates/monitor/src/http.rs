//! The HTTP port: what the [`Monitor`] knows, for people and for programs. It changes nothing and shows no row data.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, Uri, header};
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
///
/// With `?max_lag=5s` a node that is further behind than that fails the check too.
async fn health(State(monitor): State<Arc<Monitor>>, uri: Uri) -> impl IntoResponse {
    let lag_max = match lag_bound(&uri) {
        Ok(lag_max) => lag_max,
        Err(why) => return (StatusCode::BAD_REQUEST, format!("{why}; give a bound such as max_lag=5s\n")),
    };
    let status = monitor.status();
    let failure = match status.ready {
        true => lag_max.and_then(|lag_max| lag_beyond(&status, lag_max)),
        false => Some(status.cause.clone().unwrap_or("not ready".into())),
    };
    if let Some(why) = failure {
        return (StatusCode::SERVICE_UNAVAILABLE, why + "\n");
    }
    let tables: String = status.tables.not_streaming.iter().map(|table| format!("{table}\n")).collect();
    let columns: String = status.tables.refused_columns.iter().map(|column| format!("{column}\n")).collect();
    (StatusCode::OK, format!("ready\n{tables}{columns}"))
}

/// A misspelt bound is refused, or the check would pass however far behind the node is. Other parameters
/// are ignored, since some load balancers add their own.
fn lag_bound(uri: &Uri) -> Result<Option<Duration>, String> {
    let mut pairs = uri.query().unwrap_or_default().split('&');
    let Some(pair) = pairs.find(|pair| pair.split('=').next().is_some_and(|name| name.to_lowercase().contains("lag")))
    else {
        return Ok(None);
    };
    let value = pair.strip_prefix("max_lag=").ok_or("the parameter is not known")?;
    humantime::parse_duration(value).map(Some).map_err(|why| why.to_string())
}

/// In plain words, how the node fails a bound on its lag, if it does.
fn lag_beyond(status: &NodeStatus, lag_max: Duration) -> Option<String> {
    match status.lag_seconds {
        _ if status.is_leader() => None,
        Some(lag) if lag <= lag_max.as_secs_f64() => None,
        Some(lag) => Some(format!("it is {lag:.3} s behind, which is more than max_lag")),
        None => Some("its lag is not known, so it may be more than max_lag".into()),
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
