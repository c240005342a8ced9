//! EXPLAIN's options, and its formats. Both executors describe a plan in indented lines.

use std::time::Duration;

use freshet_types::{SqlError, SqlResult, Type, Value};
use serde_json::json;
use sqlparser::ast::{self, Statement};

use crate::scalar::identifier;
use crate::statement::OutputColumn;

/// How a client has asked for a query to be explained.
#[derive(Clone, Copy)]
pub struct Explain {
    /// Whether the query is also run.
    pub analyzes: bool,
    is_json: bool,
    has_summary: bool,
}

impl Explain {
    /// The query of a statement, and its options if the statement is an EXPLAIN. Those that only
    /// add or hide detail change nothing.
    pub fn of(statement: &Statement) -> SqlResult<(&ast::Query, Option<Explain>)> {
        let (analyze, statement, options) = match statement {
            Statement::Query(query) => return Ok((query, None)),
            Statement::Explain { analyze, statement, format: None, options, .. } => (analyze, statement, options),
            _ => return Err(SqlError::unsupported("this statement")),
        };
        let Statement::Query(query) = &**statement else {
            return Err(SqlError::unsupported("EXPLAIN of anything but a query"));
        };
        let mut explain = Explain { analyzes: *analyze, is_json: false, has_summary: true };
        for option in options.iter().flatten() {
            let setting = option.arg.as_ref().map(|arg| arg.to_string().to_lowercase());
            let is_on = |setting| !matches!(setting, Some("false" | "off" | "0"));
            match (&*identifier(&option.name), setting.as_deref().map(|setting| setting.trim_matches('\''))) {
                ("analyze", setting) => explain.analyzes = is_on(setting),
                ("summary", setting) => explain.has_summary = is_on(setting),
                ("format", Some(format @ ("text" | "json"))) => explain.is_json = format == "json",
                ("verbose" | "costs" | "buffers" | "timing" | "settings", _) => {}
                _ => return Err(SqlError::unsupported(format_args!("EXPLAIN ({option})"))),
            }
        }
        Ok((query, Some(explain)))
    }

    /// The one column of the answer.
    pub fn columns(self) -> Vec<OutputColumn> {
        vec![OutputColumn { name: "QUERY PLAN".to_owned(), ty: if self.is_json { Type::Json } else { Type::Text } }]
    }

    /// The answer for a plan that has these `lines`, and that gave `rows_given` if it was run by row. `time` is all
    /// that the statement has taken: its planning, its waits, and any run that was given up.
    ///
    /// JSON has the outline of PostgreSQL's, with each line as a `Node Type`. As there, the plans of
    /// subqueries are among those of the first node.
    pub fn rows(
        self,
        lines: impl IntoIterator<Item = String>,
        rows_given: Option<u64>,
        time: Duration,
    ) -> Vec<Vec<Value>> {
        let millis = (self.analyzes && self.has_summary).then(|| time.as_micros() as f64 / 1e3);
        if !self.is_json {
            let lines = lines.into_iter().chain(millis.map(|millis| format!("Execution Time: {millis:.3} ms")));
            let lines = lines.chain(rows_given.map(|rows| format!("Rows: {rows}")));
            return lines.map(|line| vec![Value::Text(line)]).collect();
        }
        let mut plan = node(&Vec::from_iter(lines));
        if let Some(rows) = rows_given {
            plan["Actual Rows"] = rows.into();
        }
        let mut whole = json!({ "Plan": plan });
        if let Some(millis) = millis {
            whole["Execution Time"] = millis.into();
        }
        vec![vec![Value::Text(format!("{:#}", json!([whole])))]]
    }
}

/// The first of `lines` as a node, with the others beneath it.
fn node(lines: &[String]) -> serde_json::Value {
    let indentation = |line: &String| line.len() - line.trim_start().len();
    let Some((first, mut rest)) = lines.split_first() else { return json!({}) };
    let (mut own, mut children) = (json!({ "Node Type": first.trim() }), Vec::new());
    while let Some((next, later)) = rest.split_first() {
        let child;
        (child, rest) =
            rest.split_at(1 + later.iter().take_while(|line| indentation(line) > indentation(next)).count());
        children.push(node(child));
    }
    if !children.is_empty() {
        own["Plans"] = children.into();
    }
    own
}
