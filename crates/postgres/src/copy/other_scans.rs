//! Asks the source's planner where a table's rows come from.
//!
//! A copy reads a table's own pages. An extension that we do not know may answer a query from elsewhere, by a custom
//! scan or from another relation, and `freshet verify` would then compare the same wrong rows twice. To read every row
//! through the planner would keep the table locked throughout. Its plan shows as much, and takes no time.
//!
//! A table is set aside as its copy begins if the plan reads another relation. A custom scan alone fails only
//! `freshet verify`, since some merely read the table's own pages faster, or a cache of them.

use freshet_translate::schema::{Obstacle, TableSchema};
use postgres_protocol::escape::escape_literal;

use crate::catalog::sql_name;

/// Gives the number of other scans that the last [`block`] has found.
pub(super) const COUNT: &str = "SELECT current_setting('freshet.other_scans')";

const OTHER_SCANS: &str = r#"strict $.** ? (@."Node Type" == "Custom Scan" || @."Node Type" == "Foreign Scan" || @."Relation Name" != $table)"#;

const OTHER_RELATIONS: &str = r#"strict $.** ? (@."Node Type" == "Foreign Scan" || @."Relation Name" != $table)"#;

/// A statement that plans a query of the table, which must be locked.
pub(super) fn block(table: &TableSchema, allows_custom_scans: bool) -> String {
    let (name, oid) = (sql_name(table), table.oid);
    // Extensions may leave a query with ONLY alone. But a child that is newer than the snapshot must not be planned,
    // since nobody has looked at its code. The lock shows whether there is one.
    let is_alone = match (table.is_materialized_view, table.children.is_empty()) {
        (false, true) => format!(
            "LOCK {name} IN ACCESS SHARE MODE;
             is_alone := NOT EXISTS (SELECT FROM pg_lock_status() WHERE pid = pg_backend_pid() AND relation >= 16384 AND relation <> {oid})"
        ),
        (_, is_alone) => format!("is_alone := {is_alone}"),
    };
    let path = if allows_custom_scans { OTHER_RELATIONS } else { OTHER_SCANS };
    let [name, table, path] = [&*name, &table.table, path].map(escape_literal);
    let body = format!(
        "DECLARE is_alone bool; plan jsonb;
         BEGIN
             {is_alone};
             EXECUTE concat('EXPLAIN (FORMAT JSON, COSTS OFF) SELECT FROM ', CASE WHEN NOT is_alone THEN 'ONLY ' END, {name}) INTO plan;
             plan := jsonb_path_query_array(plan, {path}, jsonb_build_object('table', {table}));
             PERFORM set_config('freshet.other_scans', jsonb_array_length(plan)::text, true);
         END"
    );
    format!("DO {}", escape_literal(&body))
}

pub(super) fn obstacle() -> Obstacle {
    Obstacle {
        reason: "the source answers a query of it from other than its own pages, so replicas may have other rows"
            .into(),
        remedy: "exclude it, or take it from the extension that keeps its rows".into(),
    }
}
