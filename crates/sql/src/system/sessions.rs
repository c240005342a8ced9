//! This node's own sessions, and the settings of the one that asks. As in PostgreSQL, a user who is no superuser sees only that another's exist.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use freshet_types::Value::{self, Null};
use freshet_types::settings::LOG_MIN_DURATION;
use freshet_types::{SqlResult, Timestamp};

use super::names::look_up;
use super::{Index, SystemTable};
use crate::activity::{Activity, Doing, OpenCursor, State};
use crate::rights::Oversight;
use crate::setting::duration;
use crate::statement::Context;

/// In place of another's statement.
pub(super) const HIDDEN: &str = "<insufficient privilege>";

pub const TABLES: &[SystemTable] = &[
    table!(pg_catalog.pg_stat_activity with sessions, |all| for Seen { session, database, datid, application, doing, peer } in all => {
        datid: Oid = datid,
        datname: Text = database,
        pid: Int4 = i64::from(session.pid),
        leader_pid: Int4 = Null,
        usesysid: Oid = session.role.map(i64::from),
        usename: Text = &*session.user,
        application_name: Text = application,
        client_addr: Inet = peer.map(|peer| peer.ip().to_string()),
        client_hostname: Text = Null,
        client_port: Int4 = peer.map(|peer| i64::from(peer.port())),
        backend_start: TimestampTz = doing.as_ref().map(|_| time(session.started)),
        xact_start: TimestampTz = doing.as_ref().and_then(|it| it.transaction_start).map(time),
        query_start: TimestampTz = doing.as_ref().and_then(|it| it.query_start).map(time),
        wait_event_type: Text = is_idle(&doing).then_some("Client"),
        wait_event: Text = is_idle(&doing).then_some("ClientRead"),
        state: Text = doing.as_ref().map(|it| it.state.name()),
        // A session has no such id, and holds back no vacuum of PostgreSQL's.
        backend_xid: Oid = Null,
        backend_xmin: Oid = Null,
        query: Text = doing.as_ref().map_or(HIDDEN, |it| &it.query),
        backend_type: Text = doing.as_ref().map(|_| "client backend"),
    }),
    table!(pg_catalog.pg_settings with Context::all_settings, |all| for (name, (setting, unit)) in
        all.into_iter().map(|(name, shown)| (name.clone(), in_base_unit(&name, shown))) => {
        name: Text = &*name,
        setting: Text = &*setting,
        unit: Text = unit,
        // A node has no descriptions, and monitors cannot read a NULL here.
        short_desc: Text = "",
        vartype: Text = type_of_setting(&name, &setting),
        pending_restart: Bool = false,
    }),
    table!(pg_catalog.pg_cursors with cursors, |all| for cursor in all => {
        name: Text = &*cursor.name,
        statement: Text = &*cursor.statement,
        is_holdable: Bool = cursor.is_held,
        is_binary: Bool = false,
        is_scrollable: Bool = false,
        creation_time: TimestampTz = time(cursor.created),
    }),
];

/// The oid of the session's database. `None` while the catalog is being read, for which statistics do not wait.
pub(super) fn database_oid(context: &Context) -> Option<i64> {
    look_up(Index::of("pg_database", &["datname"], "oid"), context.database_name(), context).ok()??.parse().ok()
}

fn cursors(context: &Context) -> SqlResult<Vec<Arc<OpenCursor>>> {
    Ok(context.session.activity.cursors.lock().iter().filter_map(Weak::upgrade).collect())
}

/// SHOW gives a time or a size in the largest unit that fits, and `pg_settings` in the smallest.
fn in_base_unit(name: &str, shown: String) -> (String, Option<&'static str>) {
    let kilobytes = [("kB", 0), ("MB", 10), ("GB", 20), ("TB", 30)]
        .into_iter()
        .find_map(|(unit, shift)| Some(shown.strip_suffix(unit)?.parse::<u64>().ok()? << shift));
    match (duration(&shown), kilobytes) {
        (Ok(time), _) if name.ends_with("_timeout") || ["max_staleness", "max_source_silence"].contains(&name) => {
            (time.as_millis().to_string(), Some("ms"))
        }
        (time, _) if name == LOG_MIN_DURATION => (time.map_or(shown, |it| it.as_millis().to_string()), Some("ms")),
        (_, Some(size)) if name.ends_with("_mem") => (size.to_string(), Some("kB")),
        (_, Some(size)) if ["effective_cache_size", "temp_buffers"].contains(&name) => {
            ((size / 8).to_string(), Some("8kB"))
        }
        _ => (shown, None),
    }
}

fn type_of_setting(name: &str, value: &str) -> &'static str {
    const ENUMS: &str = "bytea_output client_min_messages default_transaction_isolation IntervalStyle plan_cache_mode \
        synchronous_commit transaction_isolation xmloption";
    const REALS: &str = "cursor_tuple_fraction hash_mem_multiplier random_page_cost seq_page_cost";
    // These may look like anything.
    const STRINGS: &str = "application_name default_text_search_config role search_path session_authorization TimeZone";
    let is_among = |names: &str| names.split(' ').any(|it| it == name);
    match value {
        _ if is_among(ENUMS) => "enum",
        _ if is_among(REALS) => "real",
        _ if is_among(STRINGS) => "string",
        "on" | "off" => "bool",
        _ if value.parse::<i64>().is_ok() => "integer",
        _ => "string",
    }
}

struct Seen<'a> {
    session: Arc<Activity>,
    database: &'a str,
    datid: Option<i64>,
    application: String,
    doing: Option<Doing>,
    peer: Option<SocketAddr>,
}

fn sessions(context: &Context) -> SqlResult<Vec<Seen<'_>>> {
    let (datid, reads_all) = (database_oid(context), context.session.user.reads_all_statistics());
    let seen = |session: Arc<Activity>| {
        let (doing, is_shown) =
            (session.doing.lock().clone(), reads_all || context.session.user.may_oversee(&session, Oversight::See));
        let (application, peer) = (doing.application.clone(), session.peer.parse().ok().filter(|_| is_shown));
        Seen { session, database: context.database_name(), datid, application, doing: is_shown.then_some(doing), peer }
    };
    Ok((context.runtime.activities)().into_iter().map(seen).collect())
}

fn is_idle(doing: &Option<Doing>) -> bool {
    doing.as_ref().is_some_and(|doing| doing.state != State::Active)
}

pub(super) fn time(time: Timestamp) -> Value {
    Value::Timestamp(time.0 as i64)
}
