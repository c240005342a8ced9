//! Finds the table or view that a name means, in a statement's view. This is where a user's access to it is checked.

use std::fmt::Display;
use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::mirror::Mirror;
use freshet_types::rights::SourceRights;
use freshet_types::{Malformed, SqlError, SqlResult, SqlState, Table, TableName, ViewQuery};
use sqlparser::ast::ObjectName;

use crate::Context;
use crate::access::{Permit, Readable, Request, RightsInForce, catalog_view_oid, denied, narrower_path};
use crate::namespace::{INFORMATION_SCHEMA, PG_CATALOG, Reference, SearchPath};
use crate::policies;
use crate::rights::{Privileges, latest_view, rights_are_changing};
use crate::system::names::{RELATIONS, kind_of_relation};
use crate::system::{self, Age, SystemRelation, current_mirror, views};

/// The source's views that a node answers by itself. Each has the function that it calls there, and its count of arguments.
const NODE_VIEWS: [(&str, &str, usize); 7] = [
    ("pg_stat_activity", "pg_stat_get_activity", 1),
    ("pg_settings", "pg_show_all_settings", 0),
    ("pg_cursors", "pg_cursor", 0),
    ("pg_locks", "pg_lock_status", 0),
    ("pg_stat_wal_receiver", "pg_stat_get_wal_receiver", 0),
    ("pg_stat_replication", "pg_stat_get_wal_senders", 0),
    ("pg_replication_origin_status", "pg_show_replication_origin_status", 0),
];

/// The source's functions that a node answers with a table of the same name. They take no arguments.
const NODE_FUNCTIONS: [&str; 2] = ["pg_control_checkpoint", "pg_ls_waldir"];

/// The tables in which the mirror has the rows of a function.
const MIRRORED_FUNCTIONS: [&str; 2] = ["pg_get_keywords", "pg_get_available_extensions"];

/// The extension's view of a server's statements. Behind it stands the node's own, whether or not the source has that.
const STATEMENTS: &str = "pg_stat_statements";
/// The name of the node's own.
const OWN_STATEMENTS: &str = "freshet_statements";

pub enum Found {
    Stored(Arc<Table>),
    System(SystemRelation),
    View(TableName<'static>, ViewQuery),
}

/// A relation that the statement may read, in whole or in part.
pub struct Allowed {
    pub found: Found,
    pub readable: Readable,
    /// The condition that row security puts on a stored table. No other row may reach the statement.
    pub policy: Option<Arc<ViewQuery>>,
}

impl Reference<'_> {
    /// What it means to the session's user, who must have access to that.
    pub fn find(&self, context: &Context, view: &dyn View) -> SqlResult<Option<Allowed>> {
        let yields = self.means_table_of_source(context, view)?;
        for name in self.candidates(&context.session.search_path).filter(|it| !yields || it.schema != PG_CATALOG) {
            self.check_unambiguous(&name.schema, context)?;
            if let Some(found) = find_exactly(&name, None, context, view)? {
                return Ok(Some(found));
            }
            if self.schema.is_none() && context.locale.overrides.have_relation(&name.schema, &name.table) {
                if context.locale.overrides.may_lack_tables() {
                    return Err(tables_are_changing(&name));
                }
                let message =
                    format!("relation \"{self}\" means {name} on the source, which this replica does not have");
                return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message)
                    .with_hint("If you mean another, give its schema."));
            }
        }
        // It comes last, so that it hides no table of that name.
        if self.table == STATEMENTS && self.schema.as_deref().is_none_or(|schema| schema == PG_CATALOG) {
            check_may_read_statements(context, view)?;
            return Ok(Some(Allowed { found: own_statements(context), readable: Readable::All, policy: None }));
        }
        self.check_independent_of_path(context).map(|()| None)
    }

    /// Whether this is the bare name of a table that only a replica has in `pg_catalog`, and the source has another of
    /// that name in the search path.
    fn means_table_of_source(&self, context: &Context, view: &dyn View) -> SqlResult<bool> {
        let table = &*self.table;
        let is_only_here =
            table.starts_with("freshet_") || NODE_FUNCTIONS.contains(&table) || MIRRORED_FUNCTIONS.contains(&table);
        if !is_only_here || self.schema.is_some() || !context.has_source() {
            return Ok(false);
        }
        for name in self.candidates(&context.session.search_path).filter(|it| it.schema != PG_CATALOG) {
            let overrides = &context.locale.overrides;
            if view.table(&name.spelled())?.is_some()
                || overrides.have_relation(&name.schema, table)
                || overrides.have_view_named(table) && overrides.schemas_with_view(table).any(|it| it == name.schema)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What it means in the query of the view `within`, or else to the session's user.
    pub fn find_within(
        &self,
        within: Option<&ViewQuery>,
        context: &Context,
        view: &dyn View,
    ) -> SqlResult<Option<Allowed>> {
        within.map_or_else(|| self.find(context, view), |within| self.find_for_view(within, context, view))
    }

    /// Fails if the name has no schema, and the search path is hidden.
    pub fn check_independent_of_path(&self, context: &Context) -> SqlResult<()> {
        if self.schema.is_none() { context.session.search_path.check_known() } else { Ok(()) }
    }

    /// Fails if a hidden search path could lead to another relation of this name than the one in `schema`.
    pub fn check_unambiguous(&self, schema: &str, context: &Context) -> SqlResult<()> {
        let is_shared = schema != PG_CATALOG && context.locale.overrides.is_shared_name(&self.table);
        if is_shared { self.check_independent_of_path(context) } else { Ok(()) }
    }

    /// What it meant when the view was made. A source prints every name of a view with its schema.
    pub fn find_for_view(&self, within: &ViewQuery, context: &Context, view: &dyn View) -> SqlResult<Option<Allowed>> {
        for name in self.candidates(&SearchPath::of(within.search_path.clone())) {
            let was_read = within.reads.iter().any(|(read, _)| *read == name.spelled());
            if (was_read || context.has_source() || system::is_reserved(&name.schema))
                && let Some(found) = find_exactly(&name, Some(within), context, view)?
            {
                return Ok(Some(found));
            }
        }
        // Only a report reads sequences.
        if context.catalog.is_some() { self.find_sequence_within(Some(within), context) } else { Ok(None) }
    }

    /// If the name means one of the source's sequences, a view that reads it. It needs the rights that a table does.
    pub fn find_sequence(&self, context: &Context) -> SqlResult<Option<Allowed>> {
        self.find_sequence_within(None, context)
    }

    fn find_sequence_within(&self, within: Option<&ViewQuery>, context: &Context) -> SqlResult<Option<Allowed>> {
        // Only the mirror can find a sequence, and a mistyped table must not wait for that.
        let may_be_one = context.locale.overrides.may_have_sequence(&self.table);
        let kind = kind_of_relation(self, context).or_else(|error| if may_be_one { Err(error) } else { Ok(None) })?;
        let found = kind.filter(|kind| kind == "S").map(|_| RELATIONS.find(self, context)).transpose()?;
        let Some((schema, oid)) = found.flatten() else { return Ok(None) };
        let name = TableName::new(schema, self.table.to_string());
        let (catalog, oid) =
            (context.catalog()?, oid.to_string().parse().map_err(|_| Malformed("a sequence's oid does not parse"))?);
        let request = Request { name: &name, kind: "sequence", within };
        check_listed(&request, context)?;
        let Permit { readable, .. } = request.check(|| Ok(Some(oid)), context, catalog.view())?;
        let ticket = (context.runtime.random.next_u64() >> 1) as i64;
        catalog.sequence_tickets.lock().insert(ticket, oid);
        let sql = format!(
            r#"SELECT "sequence value"({ticket}) AS last_value, 0::int8 AS log_cnt, "sequence is called"({ticket}) AS is_called"#
        );
        Ok(Some(Allowed {
            found: Found::View(name, ViewQuery { sql, ..ViewQuery::default() }),
            readable,
            policy: None,
        }))
    }

    /// [`Reference::undefined`], unless the source has a relation of this name that replicas lack.
    pub fn missing(&self, context: &Context) -> SqlError {
        let error = self.undefined();
        let kind = || kind_of_relation(self, context).ok()?;
        match context.has_source().then(kind).flatten().as_deref() {
            _ if error.state != SqlState::UNDEFINED_TABLE => error,
            Some(_) if self.table.starts_with("pg_") => SqlError::unsupported(format_args!("the system table {self}")),
            _ if context.locale.overrides.may_lack_tables() => tables_are_changing(self),
            Some(_) => error.with_detail("The source has it, but it is not replicated."),
            None => error,
        }
    }
}

/// Fails unless the session's role may read or write the whole of each table, as `LockTableAclCheck` in PostgreSQL does. The
/// transaction takes no snapshot for this. A relation that replicas lack passes, since `pg_dump` locks those too.
pub fn check_may_lock(tables: &[ObjectName], context: &Context) -> SqlResult<()> {
    if context.session.user.role.is_none() {
        return Ok(());
    }
    let (view, mut context) = (latest_view(&*context.runtime.database)?, context.clone());
    context.session.user.tables = None;
    if let Some(path) = narrower_path(&context, &*view)? {
        context.session.search_path = path.into();
    }
    for table in tables {
        let name = Reference::within(table, context.database_name())?;
        let denial = match name.find(&context, &*view) {
            Ok(Some(Allowed { readable: Readable::Columns { denial, .. }, .. })) => SqlError::clone(&denial),
            // Row security has the same code, and no say in a lock.
            Err(error) if error.message.starts_with("permission denied") => error,
            _ => continue,
        };
        if denial.message.starts_with("permission denied for schema") || !may_lock_as_writer(&name, &context, &*view)? {
            return Err(denial);
        }
    }
    Ok(())
}

/// From PostgreSQL 16 a grant that allows a stronger lock allows the weakest too. Only the mirror has those grants.
fn may_lock_as_writer(name: &Reference<'_>, context: &Context, view: &dyn View) -> SqlResult<bool> {
    let user = &context.session.user;
    let (Some(login), Some(role), 16..) = (&user.role, user.current_role(), context.locale.conventions.major_version)
    else {
        return Ok(false);
    };
    let mut unchecked = context.clone();
    unchecked.session.user.bypasses_row_security = true;
    let Ok(Some(Allowed { found: Found::Stored(table), .. })) = name.find(&unchecked, view) else { return Ok(false) };
    let (Some(oid), Some(mirror), Some(rights)) =
        (Mirror::table_oid(table.id, view)?, Mirror::read(view)?, SourceRights::read(view)?)
    else {
        return Ok(false);
    };
    let granted =
        login.mirrored_grants.of(&mirror, context.database_name(), view)?.on_relation(&rights.roles, role, oid);
    Ok(granted.is_some_and(|granted| granted.has_any(Privileges::of_letters("awdDm"))))
}

/// Between two readings of the catalog, no name is known to be missing, or to be there.
fn tables_are_changing(name: &dyn Display) -> SqlError {
    let message = format!("the source's tables are changing, and it may have one named \"{name}\"");
    SqlError::new(SqlState::OBJECT_IN_USE, message).with_hint("Try again once this replica has caught up.")
}

/// `within` is the view in whose query the name stands, if it does.
fn find_exactly(
    name: &TableName<'_>,
    within: Option<&ViewQuery>,
    context: &Context,
    view: &dyn View,
) -> SqlResult<Option<Allowed>> {
    let is_system = system::is_reserved(&name.schema);
    let found = if is_system { find_in_system(name, context, view)? } else { find_in_catalog(name, context, view)? };
    let Some(found) = found else { return Ok(None) };
    let kind = if matches!(found, Found::View(..)) { "view" } else { "table" };
    let request = Request { name, kind, within };
    if !is_system {
        check_listed(&request, context)?;
        context.catalog.as_ref().map_or(Ok(()), |catalog| catalog.note_reading(Age::Tables))?;
    }
    let Permit { readable, policy } = match &found {
        Found::Stored(table) => {
            let permit = request.check(|| Mirror::table_oid(table.id, view), context, view)?;
            policies::check_rows_are_whole(table, permit.policy.as_deref().into_iter().chain(within))?;
            view.check_available(table).map(|()| permit)?
        }
        Found::View(_, query) => request.check(|| Ok(query.source_oid), context, view)?,
        // It is a function on the source, whose rows the mirror has.
        Found::System(_) if name.table == "pg_get_keywords" => Permit::default(),
        Found::System(_) if name.table == "pg_get_available_extensions" => {
            context.locale.revoked.check_call("pg_available_extensions", 0).map(|()| Permit::default())?
        }
        Found::System(_) if NODE_FUNCTIONS.contains(&&*name.table) => {
            context.locale.revoked.check_call(&name.table, 0).map(|()| Permit::default())?
        }
        Found::System(table) if table.oid().is_some() => request.check(|| Ok(table.oid()), context, view)?,
        // It stands in for a view of the source's, whose columns have other numbers.
        Found::System(_) if name.table.starts_with("pg_") => {
            if let Some((_, function, arguments)) = NODE_VIEWS.iter().find(|(view, ..)| *view == name.table) {
                context.locale.revoked.check_call(function, *arguments)?;
            }
            match request.check(|| catalog_view_oid(&name.table, context, view), context, view)?.readable {
                Readable::All => Permit::default(),
                Readable::Columns { denial, .. } => return Err(SqlError::clone(&denial)),
            }
        }
        Found::System(_) if name.table == OWN_STATEMENTS => {
            check_may_read_statements(context, view).map(|()| Permit::default())?
        }
        // It describes this node, and the source has no say in that.
        Found::System(_) => Permit::default(),
    };
    match (&found, &readable) {
        (Found::View(_, query), Readable::All) if name.table == STATEMENTS && is_of_extension(query) => {
            check_may_call_statements(context, view)?;
            Ok(Some(Allowed { found: own_statements(context), readable, policy }))
        }
        _ => Ok(Some(Allowed { found, readable, policy })),
    }
}

fn is_of_extension(query: &ViewQuery) -> bool {
    query.sql.contains("pg_stat_statements(true)")
}

/// Holds the node's record of statements, under any name, to the grants of the extension's view, if the source has that.
fn check_may_read_statements(context: &Context, view: &dyn View) -> SqlResult<()> {
    let overrides = &context.locale.overrides;
    for schema in context.session.user.role.iter().flat_map(|_| overrides.schemas_with_view(STATEMENTS)) {
        let name = TableName::new(schema, STATEMENTS);
        let Some(query) = views::source_view(&name, overrides, view)?.filter(is_of_extension) else { continue };
        let request = Request { name: &name, kind: "view", within: None };
        if let Readable::Columns { denial, .. } = request.check(|| Ok(query.source_oid), context, view)?.readable {
            return Err(SqlError::clone(&denial));
        }
        check_may_call_statements(context, view)?;
    }
    Ok(())
}

/// The extension's view calls a function of its own name, which may be closed too.
fn check_may_call_statements(context: &Context, view: &dyn View) -> SqlResult<()> {
    let Some(role) = context.session.user.current_role() else { return Ok(()) };
    let rights = RightsInForce::of(context, view)?.ok_or_else(rights_are_changing)?.rights;
    let mut functions = context.locale.overrides.routines_named(STATEMENTS);
    match functions.all(|it| it.executors.is_empty() || rights.roles.is_among(role, &it.executors)) {
        true => Ok(()),
        false => Err(denied("function", STATEMENTS)),
    }
}

/// The node's record of statements, under the name that PostgreSQL's has.
fn own_statements(context: &Context) -> Found {
    let table = context.runtime.planner.system_tables().find(&TableName::new(PG_CATALOG, OWN_STATEMENTS));
    let mut table = SystemRelation::computed(table.expect("every node has this table"));
    table.name.table = STATEMENTS.into();
    Found::System(table)
}

/// Fails if the user is held to a list of tables, which lacks this one.
fn check_listed(&Request { name, kind, within }: &Request<'_>, context: &Context) -> SqlResult<()> {
    if within.is_some_and(|within| !within.is_security_invoker) || context.session.user.may_read(name) {
        return Ok(());
    }
    Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {kind} {}", name.table))
        .with_hint("An operator can allow it, with `freshet user set --tables`."))
}

fn find_in_catalog(name: &TableName<'_>, context: &Context, view: &dyn View) -> SqlResult<Option<Found>> {
    let query = match view.table(&name.spelled())? {
        Some(table) if table.view.is_none() => return Ok(Some(Found::Stored(table))),
        Some(table) => table.view.clone(),
        None => views::source_view(name, &context.locale.overrides, view)?,
    };
    Ok(query.map(|query| Found::View(name.clone().into_owned(), query)))
}

/// The schema must be a reserved one.
fn find_in_system(name: &TableName<'_>, context: &Context, view: &dyn View) -> SqlResult<Option<Found>> {
    // Every name with no schema is first looked for here.
    if name.schema == PG_CATALOG && !name.table.starts_with("pg_") && !name.table.starts_with("freshet_") {
        return Ok(None);
    }
    if !context.has_source()
        || name.table.starts_with("freshet_")
        || context.runtime.planner.system_tables().of_node().any(|table| table.name == name.table)
    {
        return Ok(context.runtime.planner.system_tables().find(name).map(SystemRelation::computed).map(Found::System));
    }
    let mut of_standby = context.runtime.planner.system_tables().of_standby.iter();
    if let Some(table) = of_standby.find(|table| table.name == name.table && table.schema == name.schema) {
        return Ok(Some(Found::System(SystemRelation::computed(table))));
    }
    let mirror = current_mirror(view, context)?;
    if let Some(table) = SystemRelation::mirrored(name, &mirror) {
        return Ok(Some(Found::System(table)));
    }
    let Some(mut query) = views::find(name, None, &mirror, view)? else { return Ok(None) };
    // These views show keys and definitions only to members of the owner. A login that is no role of the source is a member
    // of none, so one that may read everything is shown them as though it were.
    let reads_everything = context.session.user.role.is_none() && context.session.user.tables.is_none();
    if reads_everything && name.schema == INFORMATION_SCHEMA && !name.table.ends_with("_roles") {
        query.sql = query.sql.replace("pg_has_role(", "\"sees objects of\"(");
    }
    Ok(Some(Found::View(name.clone().into_owned(), query)))
}
