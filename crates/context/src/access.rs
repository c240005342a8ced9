//! Holds a statement to the [source's rights](freshet_types::rights) on the relations that it names.
//!
//! The rights are those of the statement's snapshot. A transaction that keeps one snapshot goes by the node's latest
//! instead, as it would on the source. Relations are known by oid and columns by number, so those fit the older tables
//! however names have been swapped. Policies, views and functions are text, and would not. They are part of a right, so if
//! one that a statement uses has changed, the transaction must start again.

use std::sync::Arc;

use freshet_syntax::lexemes;
use freshet_syntax::names::truncated;
use freshet_types::database::View;
use freshet_types::mirror::Mirror;
use freshet_types::overrides::{has_kept_version, version_of};
use freshet_types::rights::{PUBLIC, READ_ALL_DATA, RelationRights, RoleId, SourceRights};
use freshet_types::roles::SourceRoles;
use freshet_types::routine::{Routine, RoutineEntry};
use freshet_types::{SqlError, SqlResult, SqlState, TableName, ViewQuery};
use freshet_value::locale::{Revoked, SourceOverrides};

use crate::Context;
use crate::namespace::{Reference, SearchPath, is_reserved};
use crate::policies;
use crate::rights::{BoundRole, Grants, Privileges, later_view, rights_are_changing};
use crate::system::{Age, being_read};

/// Which columns of a relation a statement may use.
#[derive(Clone, Default)]
pub enum Readable {
    #[default]
    All,
    /// Only those with these numbers on the source. The use of any other fails with `denial`.
    Columns { numbers: Vec<i16>, denial: Arc<SqlError> },
}

impl Readable {
    /// The error for using the column with this number, if it may not be used.
    pub fn denial_of(&self, number: i16) -> Option<&Arc<SqlError>> {
        match self {
            Readable::Columns { numbers, denial } if !numbers.contains(&number) => Some(denial),
            _ => None,
        }
    }
}

/// What a statement may read of a relation. The default is all of it.
#[derive(Default)]
pub(crate) struct Permit {
    pub readable: Readable,
    pub policy: Option<Arc<ViewQuery>>,
}

/// A statement's use of a relation.
pub(crate) struct Request<'a> {
    pub name: &'a TableName<'a>,
    /// `table` or `view`, for errors.
    pub kind: &'static str,
    /// The view or policy in whose text the name stands, if it does.
    pub within: Option<&'a ViewQuery>,
}

/// The rights that count for one statement.
pub struct RightsInForce<'a> {
    pub rights: Arc<SourceRights>,
    snapshot: &'a dyn View,
    /// The view that `rights` are of, if that is later than the snapshot.
    latest: Option<Arc<dyn View>>,
}

impl<'a> RightsInForce<'a> {
    /// `None` if there is no source, or the store has no rights yet.
    pub fn of(context: &Context, snapshot: &'a dyn View) -> SqlResult<Option<RightsInForce<'a>>> {
        let latest =
            if context.may_have_old_snapshot() { later_view(&*context.runtime.database, snapshot)? } else { None };
        let rights = SourceRights::read(latest.as_deref().unwrap_or(snapshot))?;
        Ok(rights.map(|rights| RightsInForce { rights, snapshot, latest }))
    }

    /// The view that the rights are of.
    fn newest(&self) -> &dyn View {
        self.latest.as_deref().unwrap_or(self.snapshot)
    }

    /// The rights on a relation, unless there is none with this oid.
    pub fn find(&self, oid: u32) -> SqlResult<Option<Arc<RelationRights>>> {
        RelationRights::read(oid, self.newest())
    }

    /// Fails unless the snapshot's definition of an object `is_among` the latest ones.
    fn check_definition(
        &self,
        kind: &str,
        name: &str,
        context: &Context,
        is_among: impl FnOnce(&SourceOverrides) -> bool,
    ) -> SqlResult<()> {
        let Some(latest) = &self.latest else { return Ok(()) };
        // A superuser who has taken on no other role could read what any definition shows.
        let reads_all = context.session.user.assumed_role.is_none()
            && context.session.user.current_role().is_some_and(|role| self.rights.roles.is_superuser(role))
            && context.session.user.tables.is_none();
        if reads_all
            || context.locale.overrides.are_those_of(&**latest)?
            || is_among(&SourceOverrides::read(&**latest)?)
        {
            return Ok(());
        }
        Err(SqlError::new(SqlState::OBJECT_IN_USE, format!("{kind} {name} has been altered on the source")))
    }

    fn on(&self, relation: Option<u32>) -> SqlResult<Arc<RelationRights>> {
        let oid =
            relation.filter(|oid| !self.rights.changing.relations.contains(oid)).ok_or_else(rights_are_changing)?;
        self.find(oid)?.ok_or_else(rights_are_changing)
    }

    /// A view that has been dropped since the snapshot keeps the owner that it had there.
    fn owner_of(&self, view: Option<u32>) -> SqlResult<RoleId> {
        let mut rights = self.on(view);
        if let (Err(_), Some(oid), Some(_)) = (&rights, view, &self.latest) {
            rights = RelationRights::read(oid, self.snapshot)?.ok_or_else(rights_are_changing);
        }
        rights.map(|it| it.owner)
    }
}

impl Request<'_> {
    /// Fails unless some of the relation may be read. `oid` gives its oid on the source, and is called only if that matters.
    pub fn check(
        &self,
        oid: impl FnOnce() -> SqlResult<Option<u32>>,
        context: &Context,
        view: &dyn View,
    ) -> SqlResult<Permit> {
        if !context.has_source() || context.session.user.bypasses_row_security {
            return Ok(Permit::default());
        }
        let in_force = RightsInForce::of(context, view)?;
        let permit = match (&context.session.user.role, &in_force) {
            (Some(login), Some(in_force)) => self.check_grants(oid, login, in_force, context)?,
            (None, _) if is_reserved(&self.name.schema) => Permit::default(),
            (None, Some(in_force)) => self.check_unguarded(oid()?, in_force).map(|()| Permit::default())?,
            // A store that only 0.1.0 has filled has no rows that it must hide.
            (None, None) if SourceRoles::read(view)?.is_none() => Permit::default(),
            (_, None) => return Err(rights_are_changing()),
        };
        if let Some(in_force) = in_force.filter(|_| self.kind == "view") {
            let TableName { schema, table } = self.name;
            in_force.check_definition(self.kind, table, context, |latest| {
                has_kept_version(
                    context.locale.overrides.view_digests(schema, table),
                    latest.view_digests(schema, table),
                )
            })?;
        }
        Ok(permit)
    }

    fn check_grants(
        &self,
        oid: impl FnOnce() -> SqlResult<Option<u32>>,
        login: &BoundRole,
        in_force: &RightsInForce<'_>,
        context: &Context,
    ) -> SqlResult<Permit> {
        note_use_in_function(context);
        let (view, current) = (in_force.snapshot, context.session.user.current_role().unwrap_or(login.oid));
        let reader = match self.within {
            Some(ViewQuery { reader: Some(reader), .. }) => *reader,
            Some(within) if !within.is_security_invoker => in_force.owner_of(within.source_oid)?,
            _ => current,
        };
        let (rights, roles) = (&*in_force.rights, &in_force.rights.roles);
        check_settled(reader, rights)?;
        check_settled(login.oid, rights)?;
        if roles.is_superuser(reader) {
            return Ok(Permit::default());
        }
        // The names in a view or a policy were resolved when it was made.
        if self.within.is_none() {
            check_schema(&self.name.schema, reader, rights)?;
        }
        if only_describes(context) {
            return Ok(Permit::default());
        }
        let (oid, reads_all_data) = (oid()?, roles.is_among(reader, &[READ_ALL_DATA]));
        if is_reserved(&self.name.schema) {
            let readable =
                if reads_all_data { Readable::All } else { self.of_catalog(login, reader, oid, in_force, context)? };
            return Ok(Permit { readable, policy: None });
        }
        let relation = in_force.on(oid)?;
        let mut permit = Permit::default();
        if !reads_all_data && !roles.is_among(reader, &relation.readers) {
            let granted = relation.column_readers.iter().filter(|(_, readers)| roles.is_among(reader, readers));
            permit.readable = self.only(granted.map(|(&number, _)| number).collect())?;
        }
        if let Some(oid) = oid.filter(|&oid| relation.binds(oid, reader, roles)) {
            let table = policies::Guarded { name: self.name, oid };
            in_force.latest.iter().try_for_each(|latest| table.check_unchanged(context, &**latest))?;
            permit.policy = Some(Arc::new(table.condition_for(reader, roles, context, view)?));
        }
        Ok(permit)
    }

    /// No policy says which rows a login may see that is no role, so it sees none, even through a view.
    fn check_unguarded(&self, oid: Option<u32>, in_force: &RightsInForce<'_>) -> SqlResult<()> {
        let oid = oid.filter(|oid| !in_force.rights.changing.guards.contains(oid)).ok_or_else(rights_are_changing)?;
        let in_snapshot = RelationRights::read(oid, in_force.snapshot)?.ok_or_else(rights_are_changing)?;
        if !in_snapshot.is_guarded && !in_force.find(oid)?.is_some_and(|latest| latest.is_guarded) {
            return Ok(());
        }
        Err(denied(self.kind, &self.name.table)
            .with_detail("It may hold rows that are under row security, and this login is none of the source's roles.")
            .with_hint("Log in under the name of one."))
    }

    fn of_catalog(
        &self,
        login: &BoundRole,
        reader: RoleId,
        oid: Option<u32>,
        in_force: &RightsInForce<'_>,
        context: &Context,
    ) -> SqlResult<Readable> {
        let grants = catalog_grants(login, in_force.newest(), context)?;
        let oid = oid.ok_or_else(rights_are_changing)?;
        let roles = &in_force.rights.roles;
        if grants.on_relation(roles, reader, oid).is_some_and(|it| it.has_any(Privileges::SELECT)) {
            return Ok(Readable::All);
        }
        self.only(grants.columns_with(roles, reader, oid, Privileges::SELECT)).map_err(|denial| match grants.lacking {
            Some(table) => {
                denial.with_detail(format!("This replica lacks the source's {table}. `freshet status` says why."))
            }
            None => denial,
        })
    }

    fn only(&self, numbers: Vec<i16>) -> SqlResult<Readable> {
        let denial = denied(self.kind, &self.name.table);
        if numbers.is_empty() { Err(denial) } else { Ok(Readable::Columns { numbers, denial: Arc::new(denial) }) }
    }
}

/// The session's search path without the schemas that its role may not use, if it has any such. PostgreSQL skips those.
///
/// Fails if the session has set a role that its login may set no longer, or goes by a name that its role has lost.
pub fn narrower_path(context: &Context, view: &dyn View) -> SqlResult<Option<SearchPath>> {
    let user = &context.session.user;
    let (Some(RightsInForce { rights, .. }), Some(login), Some(role)) =
        (RightsInForce::of(context, view)?, &user.role, user.current_role())
    else {
        return check_is_no_role(context, view).map(|()| None);
    };
    check_name(login.oid, &user.name, &rights)?;
    if let Some(assumed) = user.assumed_role.as_ref().filter(|it| !it.is_definer) {
        check_name(assumed.oid, &assumed.name, &rights)?;
        let hint = "The source has withdrawn it from this login since. Run SET ROLE NONE.";
        login.check_may_set(assumed, &rights).map_err(|error| error.with_hint(hint))?;
    }
    // What is in doubt stays, so that a name which is found there waits.
    let is_in_doubt = |schema| check_settled(role, &rights).is_err() || rights.changing.schemas.contains::<str>(schema);
    let unusable =
        context.session.search_path.named().filter(|it| rights.may_use(role, it) == Some(false) && !is_in_doubt(it));
    let unusable: Vec<_> = unusable.collect();
    Ok((!unusable.is_empty()).then(|| context.session.search_path.filtered(|schema| !unusable.contains(schema))))
}

/// Fails unless the current role may call the function, and use its schema if the call `is_named` by the client. A login that
/// is no role is held to no grant.
pub fn check_execute(routine: &Routine, is_named: bool, context: &Context, view: &dyn View) -> SqlResult<()> {
    if routine.is_event_trigger() {
        // A trigger needs no grant.
        let is_fired = context.session.user.is_logging_in && context.frame.depth == 0;
        return if is_fired { Ok(()) } else { Err(SqlError::unsupported("calling the function of a trigger")) };
    }
    let Some(role) = context.session.user.current_role() else { return Ok(()) };
    note_use_in_function(context);
    let in_force = RightsInForce::of(context, view)?.ok_or_else(rights_are_changing)?;
    in_force.check_definition("function", &routine.name, context, |latest| {
        is_unchanged_for(role, routine, latest, &in_force.rights)
    })?;
    if let Some(catalog) = context.catalog.as_ref().filter(|_| may_read_tables(routine, context)) {
        catalog.note_reading(Age::Tables)?;
    }
    let rights = in_force.rights;
    check_settled(role, &rights)?;
    if is_named {
        check_schema(&routine.schema, role, &rights)?;
    }
    if only_describes(context) || rights.roles.is_among(role, &routine.executors) {
        Ok(())
    } else {
        Err(denied("function", &routine.name))
    }
}

/// Fails if a client's `name` of a type, a collation or the like begins with a schema that the current role may not use.
/// This follows `LookupExplicitNamespace` in PostgreSQL. A schema that does not exist is left to the caller.
pub fn check_usage(name: &Reference<'_>, context: &Context, view: &dyn View) -> SqlResult<()> {
    let Some((schema, role)) = name.schema.as_deref().zip(context.session.user.current_role()) else { return Ok(()) };
    match RightsInForce::of(context, view)? {
        Some(RightsInForce { rights, .. }) if rights.may_use(role, schema) == Some(false) => {
            check_settled(role, &rights).and_then(|()| check_schema(schema, role, &rights))
        }
        _ => Ok(()),
    }
}

/// Whether the `latest` overrides have this version of `routine`, and give `role` the same right to call it.
fn is_unchanged_for(role: RoleId, routine: &Routine, latest: &SourceOverrides, rights: &SourceRights) -> bool {
    let entries = latest.routines_named(&routine.name);
    let mut same = entries.clone().filter(|entry| version_of(entry.digest) == version_of(routine.digest));
    // While a digest changes, both ends of the change are listed.
    let is_changing = entries.clone().any(|entry| entry.digest == RoutineEntry::CHANGING);
    let may_call = |executors| rights.roles.is_among(role, executors);
    same.clone().count() > usize::from(is_changing)
        && (routine.executors.contains(&PUBLIC)
            || same.all(|it| may_call(&it.executors) == may_call(&routine.executors)))
}

/// Whether a function's result may rest on a table, and so must not meet a mirror from before that table's last change.
fn may_read_tables(routine: &Routine, context: &Context) -> bool {
    let is_function = |name: &str| context.locale.overrides.routines_named(name).next().is_some();
    let may_lead_to_table = |word: &str| {
        let folded = word.to_ascii_lowercase();
        ["from", "table", "execute"].contains(&&*folded) || is_function(&folded) || is_function(word.trim_matches('"'))
    };
    routine.volatility != 'i' && lexemes(&routine.body).any(may_lead_to_table)
}

/// The built-in functions that the current role has lost, by the rights in force at `view`. Fails unless a binder can
/// tell each use of them.
pub fn revoked_built_ins(context: &Context, view: &dyn View) -> SqlResult<Revoked> {
    let Some(role) = context.session.user.current_role().filter(|_| !only_describes(context)) else {
        return Ok(Revoked::default());
    };
    let Some(in_force) = RightsInForce::of(context, view)? else { return Ok(Revoked::default()) };
    let (known, newest) = (&*context.locale.overrides, in_force.newest());
    let later = if known.are_those_of(newest)? { None } else { Some(SourceOverrides::read(newest)?) };
    let (closed, rights) = (later.as_ref().unwrap_or(known).closed_functions(), &in_force.rights);
    let revoked: Revoked = closed.iter().filter(|it| !rights.roles.is_among(role, &it.executors)).cloned().collect();
    revoked.check_all_are_named().map(|()| revoked)
}

/// The grants on PostgreSQL's own relations. The stream does not follow those, so a wait for a mirror that covers its
/// migrations would make them no surer. They are those of the newest mirror that the statement may go by.
fn catalog_grants(login: &BoundRole, newest: &dyn View, context: &Context) -> SqlResult<Arc<Grants>> {
    login.mirrored_grants.of(&Mirror::read(newest)?.ok_or_else(being_read)?, context.database_name(), newest)
}

/// The oid of a view in the source's `pg_catalog`, for a login that is a role.
pub(crate) fn catalog_view_oid(name: &str, context: &Context, view: &dyn View) -> SqlResult<Option<u32>> {
    let (Some(login), Some(in_force)) = (&context.session.user.role, RightsInForce::of(context, view)?) else {
        return Ok(None);
    };
    Ok(catalog_grants(login, in_force.newest(), context)?.catalog_view(name))
}

/// Fails if the role has another name by now. A policy could take `current_user` for the next role that has this one.
fn check_name(role: RoleId, name: &str, rights: &SourceRights) -> SqlResult<()> {
    if rights.roles.get(role).is_none_or(|role| role.name == name) {
        return Ok(());
    }
    Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, format!("role \"{name}\" has been renamed"))
        .with_hint("Use its new name, in SET ROLE or to connect again."))
}

/// Fails if a login that was no role has the name of one by now. Its session ends soon, and must read nothing until then.
fn check_is_no_role(context: &Context, view: &dyn View) -> SqlResult<()> {
    let (user, name) = (&context.session.user, truncated(&context.session.user.name));
    if user.bypasses_row_security || SourceRights::read(view)?.is_none_or(|rights| rights.roles.named(name).is_none()) {
        return Ok(());
    }
    let message = format!("the source has made a role \"{name}\" since this session began");
    Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message).with_hint("Connect again."))
}

/// Whether the name stands in a statement that is [only described](crate::User::only_describes). One in a
/// function's body does not, since that is bound when it runs.
fn only_describes(context: &Context) -> bool {
    context.session.user.only_describes && context.frame.depth == 0
}

/// Tells a cursor that a function's body is being bound. That goes by the role and the search path of the moment.
fn note_use_in_function(context: &Context) {
    if context.frame.depth > 0 && context.session.user.fetcher.is_some() {
        context.session.user.note_reading_role();
        context.setting("search_path");
    }
}

/// Fails if the role is changing, or not known. A login hears of a new role by another way, which may be the quicker.
pub fn check_settled(role: RoleId, rights: &SourceRights) -> SqlResult<()> {
    if rights.roles.get(role).is_none() || rights.is_changing(role) { Err(rights_are_changing()) } else { Ok(()) }
}

fn check_schema(schema: &str, role: RoleId, rights: &SourceRights) -> SqlResult<()> {
    match rights.may_use(role, schema).filter(|_| !rights.changing.schemas.contains(schema)) {
        Some(true) => Ok(()),
        Some(false) => Err(denied("schema", schema)),
        None => Err(rights_are_changing()),
    }
}

/// A role, and one state of all memberships. What was allowed while a plan was made holds for as long as this is the same.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RoleStamp {
    role: RoleId,
    roles_digest: Option<u64>,
    /// Nothing was checked, so the plan holds for no execution.
    only_describes: bool,
}

impl RoleStamp {
    /// `None` for a login that is no role.
    pub fn of(context: &Context, view: Option<&dyn View>) -> Option<RoleStamp> {
        let role = context.session.user.current_role()?;
        let in_force = view.and_then(|view| RightsInForce::of(context, view).ok()?);
        Some(RoleStamp {
            role,
            roles_digest: in_force.map(|it| it.rights.roles_digest),
            only_describes: context.session.user.only_describes,
        })
    }
}

pub(crate) fn denied(kind: &str, name: &str) -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {kind} {name}"))
        .certain()
        .with_hint("This session has the rights of one of the source's roles. Run a GRANT there.")
}
