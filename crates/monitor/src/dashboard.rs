//! The dashboard's files, from `crates/monitor/dashboard`. They are built into the binary, and the page may load
//! nothing else.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const STYLE: &str = "text/css; charset=utf-8";

const FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/assets/icon.svg", "image/svg+xml", include_str!("../dashboard/icon.svg")),
    ("/assets/style.css", STYLE, include_str!("../dashboard/style.css")),
    ("/assets/main.js", SCRIPT, include_str!("../dashboard/main.js")),
    ("/assets/parts.js", SCRIPT, include_str!("../dashboard/parts.js")),
    ("/assets/chart.js", SCRIPT, include_str!("../dashboard/chart.js")),
    ("/assets/nodes.js", SCRIPT, include_str!("../dashboard/nodes.js")),
    ("/assets/statements.js", SCRIPT, include_str!("../dashboard/statements.js")),
    ("/assets/tables.js", SCRIPT, include_str!("../dashboard/tables.js")),
    ("/assets/transactions.js", SCRIPT, include_str!("../dashboard/transactions.js")),
    ("/assets/uplot.css", STYLE, include_str!("../dashboard/uplot/uPlot.min.css")),
    ("/assets/uplot.js", SCRIPT, include_str!("../dashboard/uplot/uPlot.iife.min.js")),
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |routes, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get((headers, content)))
    })
}
