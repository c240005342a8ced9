//! `pg_has_role`, `has_table_privilege` and their kin.
//!
//! Of a source's role they say what the source would, by its [grants](freshet_context::rights). A login that is no such role is a
//! member of none, and has what `users.toml` gives it. Either way a session has no privilege on a table that it cannot read
//! here, so tools leave that out of their lists. A statement that reads tables gets the source's answer, since a policy may rest on it.

use std::sync::Arc;

use freshet_context::Context;
use freshet_context::access::{RightsInForce, check_settled};
use freshet_context::rights::rights_are_changing;
use freshet_context::rights::{
    Grant, Grants, PUBLIC, Privileges, Relationship, RoleId, parse_acl, privileges, unrecognized,
};
use freshet_context::system::names::{RELATIONS, look_up, schema_name};
use freshet_context::system::{Catalog, Cell, Index, is_reserved};
use freshet_types::Type::{Bool, Int2, Text};
use freshet_types::rights::{Roles, SourceRights};
use freshet_types::{OidKind, SqlError, SqlResult, SqlState, Value};
use freshet_value::format::oid::OID;

use super::names::existing_oid;
use super::{Arguments, CLASS, Function, reader};

/// Each function asks about the session's user, or about a role that its first argument gives by name or by oid.
macro_rules! readers {
    ($($name:literal ($($ty:expr),*) $body:expr;)*) => {
        &[$(
            reader($name, &[$($ty,)* Text], Bool, |a| $body(Question::new(a, 0)?).map(Cell::value)),
            reader($name, &[Text, $($ty,)* Text], Bool, |a| $body(Question::new(a, 1)?).map(Cell::value)),
            reader($name, &[OID, $($ty,)* Text], Bool, |a| $body(Question::new(a, 1)?).map(Cell::value)),
        )* reader("row_security_active", &[CLASS], Bool, |a| is_under_policies(a).map(Value::Bool))]
    };
}

pub(super) static READERS: &[Function] = readers! {
    "has_table_privilege"(CLASS) on_table;
    "has_any_column_privilege"(CLASS) on_any_column;
    "has_column_privilege"(CLASS, Int2) on_column;
    "has_column_privilege"(CLASS, Text) on_column;
    "has_sequence_privilege"(CLASS) on_sequence;
    "has_schema_privilege"(OID) on_schema;
    "has_schema_privilege"(Text) on_schema;
    "has_database_privilege"(OID) |q| on_object(q, &DATABASE);
    "has_database_privilege"(Text) |q| on_object(q, &DATABASE);
    "has_server_privilege"(OID) |q| on_object(q, &SERVER);
    "has_server_privilege"(Text) |q| on_object(q, &SERVER);
    "has_foreign_data_wrapper_privilege"(OID) |q| on_object(q, &WRAPPER);
    "has_foreign_data_wrapper_privilege"(Text) |q| on_object(q, &WRAPPER);
    "has_language_privilege"(OID) |q| on_object(q, &LANGUAGE);
    "has_language_privilege"(Text) |q| on_object(q, &LANGUAGE);
    "has_tablespace_privilege"(OID) |q| on_object(q, &TABLESPACE);
    "has_tablespace_privilege"(Text) |q| on_object(q, &TABLESPACE);
    "has_type_privilege"(OID) on_type;
    "has_type_privilege"(Text) on_type;
    "has_function_privilege"(OID) on_function;
    "has_function_privilege"(Text) on_function;
    "pg_has_role"(OID) has_role;
    "pg_has_role"(Text) has_role;
};

/// Objects whose grants are read from the mirror when they are asked about.
struct Kind {
    noun: &'static str,
    table: &'static str,
    name: &'static [&'static str; 1],
    owner: &'static str,
    list: &'static str,
    /// The letters of all its privileges, and of those that everybody has unless it has a list.
    all: &'static str,
    public: &'static str,
}

macro_rules! kind {
    ($noun:literal, $table:literal, $prefix:literal, $owner:literal, $all:literal, $public:literal) => {
        Kind {
            noun: $noun,
            table: $table,
            name: &[concat!($prefix, "name")],
            owner: $owner,
            list: concat!($prefix, "acl"),
            all: $all,
            public: $public,
        }
    };
}

const DATABASE: Kind = kind!("database", "pg_database", "dat", "datdba", "CTc", "Tc");
const SERVER: Kind = kind!("server", "pg_foreign_server", "srv", "srvowner", "U", "");
const WRAPPER: Kind = kind!("foreign-data wrapper", "pg_foreign_data_wrapper", "fdw", "fdwowner", "U", "");
const LANGUAGE: Kind = kind!("language", "pg_language", "lan", "lanowner", "U", "U");
const TABLESPACE: Kind = kind!("tablespace", "pg_tablespace", "spc", "spcowner", "C", "");
const TYPE: Kind = kind!("type", "pg_type", "typ", "typowner", "U", "U");
const FUNCTION: Kind = kind!("function", "pg_proc", "pro", "proowner", "X", "X");

/// One call, and whom it asks about.
struct Question<'a> {
    a: Arguments<'a>,
    /// The place of the argument that gives the object.
    first: usize,
    /// Whether it asks about the session's user.
    is_own: bool,
    /// `None` if that user is no role of a source.
    role: Option<(RoleId, Arc<SourceRights>)>,
}

impl<'a> Question<'a> {
    fn new(a: Arguments<'a>, first: usize) -> SqlResult<Question<'a>> {
        let (context, own) = (a.context, a.context.session.user.current_role());
        context.session.user.note_reading_role();
        let is_own = match &a.values[0] {
            _ if first == 0 => true,
            Value::Text(name) => name == context.session.user.current_name(),
            _ => own.map(i64::from) == Some(a.integer(0)?),
        };
        if is_own && own.is_none() {
            return Ok(Question { a, first, is_own, role: None });
        }
        let rights = RightsInForce::of(context, context.catalog()?.view())?.map(|in_force| in_force.rights);
        let rights = rights.ok_or_else(|| match context.has_source() {
            true => rights_are_changing(),
            false => SqlError::unsupported("asking for another user's privileges"),
        })?;
        let role = match (own, &a.values[0]) {
            (Some(own), _) if is_own => own,
            (_, Value::Text(name)) if name == "public" => PUBLIC,
            (_, Value::Text(name)) => rights.roles.named(name).ok_or_else(|| undefined("role", name))?,
            _ => a.integer(0)? as RoleId,
        };
        Ok(Question { a, first, is_own, role: Some((role, rights)) })
    }

    /// The role that is asked about, with the memberships and the grants in force. The mirror's own memberships may be
    /// of a moment between two readings of a polled catalog, which no mark outdates.
    fn grants(&self) -> SqlResult<Option<(RoleId, &Roles, Arc<Grants>)>> {
        self.role
            .as_ref()
            .map(|(role, rights)| Ok((*role, &*rights.roles, self.catalog()?.grants(self.a.context)?)))
            .transpose()
    }

    /// [`Question::grants`], for an answer that rests on those in this system table, of one `object` or of all.
    fn grants_in(
        &self,
        table: &str,
        object: Option<u32>,
        are_marked: bool,
    ) -> SqlResult<Option<(RoleId, &Roles, Arc<Grants>)>> {
        let grants = self.grants()?;
        if grants.is_some() {
            self.catalog()?.note_grants(table, object, are_marked, self.a.context);
        }
        Ok(grants)
    }

    /// The catalog that has the grants in force. A superuser needs none, so a dump waits for no later one.
    fn catalog(&self) -> SqlResult<&'a Catalog> {
        let (context, catalog) = (self.a.context, self.a.context.catalog()?);
        let is_superuser = self.role.as_ref().is_some_and(|(role, rights)| rights.roles.is_superuser(*role));
        if is_superuser { Ok(catalog) } else { catalog.in_force(context) }
    }

    fn privileges(&self) -> SqlResult<&str> {
        self.a.text(self.a.values.len() - 1)
    }

    /// The privileges that are asked for, which must be among these letters.
    fn wanted(&self, letters: &str) -> SqlResult<Privileges> {
        Privileges::of_names(self.privileges()?, Privileges::of_letters(letters))
    }

    /// The object's name, unless it is given by its oid.
    fn name(&self) -> Option<&str> {
        if let Value::Text(name) = &self.a.values[self.first] { Some(name) } else { None }
    }

    fn oid(&self) -> SqlResult<u32> {
        Ok(self.a.integer(self.first)? as u32)
    }

    /// The answer for a login that is no role of a source.
    fn by_access(&self, wanted: Privileges) -> bool {
        self.a.context.session.user.may_write || wanted.has_any(Privileges::of_letters("rUcX"))
    }
}

fn undefined(noun: &str, name: &str) -> SqlError {
    let state = match noun {
        "database" => SqlState::INVALID_CATALOG_NAME,
        "schema" => SqlState::INVALID_SCHEMA_NAME,
        _ => SqlState::UNDEFINED_OBJECT,
    };
    SqlError::new(state, format!("{noun} \"{name}\" does not exist")).certain()
}

fn major_version(context: &Context) -> u32 {
    context.locale.conventions.major_version
}

fn on_table(q: Question<'_>) -> SqlResult<Option<bool>> {
    let wanted = q.wanted(if major_version(q.a.context) >= 17 { "arwdDxtm" } else { "arwdDxt" })?;
    on_relation(&q, wanted, |_| false)
}

fn on_any_column(q: Question<'_>) -> SqlResult<Option<bool>> {
    on_relation(&q, q.wanted("arwx")?, |_| true)
}

fn on_column(q: Question<'_>) -> SqlResult<Option<bool>> {
    let (context, relation, wanted) = (q.a.context, q.oid()?, q.wanted("arwx")?);
    let Some(name) = RELATIONS.name(&relation.to_string(), context)? else { return Ok(None) };
    let of_column = |key, value, column: &str| {
        look_up(Index::of("pg_attribute", key, value), &format!("{relation} {column}"), context)
    };
    let number = match &q.a.values[q.first + 1] {
        Value::Text(column) => of_column(&["attrelid", "attname"], "attnum", column)?.ok_or_else(|| {
            let message = format!("column \"{column}\" of relation \"{}\" does not exist", name.table);
            SqlError::new(SqlState::UNDEFINED_COLUMN, message)
        })?,
        _ => q.a.integer(q.first + 1)?.to_string(),
    };
    if of_column(&["attrelid", "attnum"], "attisdropped", &number)?.as_deref() != Some("f") {
        return Ok(None);
    }
    on_relation(&q, wanted, |granted| number.parse() == Ok(granted))
}

/// A grant on a column suffices if `counts` accepts its number.
fn on_relation(q: &Question<'_>, wanted: Privileges, counts: impl Fn(i16) -> bool) -> SqlResult<Option<bool>> {
    let (context, oid) = (q.a.context, q.oid()?);
    let Some(name) = RELATIONS.name(&oid.to_string(), context)? else { return Ok(None) };
    let may_guard_rows = q.role.is_some() && (context.frame.depth > 0 || context.catalog()?.reads_tables());
    let is_view = context.locale.overrides.view_digests(&name.schema, &name.table).next().is_some();
    let is_replicated = || SqlResult::Ok(is_view || context.catalog()?.view().table(&name.spelled())?.is_some());
    if q.is_own && !may_guard_rows && !is_reserved(&name.schema) {
        let is_here = is_replicated()? || is_sequence(oid, context)?;
        if !(is_here && context.session.user.may_read(&name)) {
            return Ok(Some(false));
        }
    }
    let are_marked = wanted == Privileges::of_letters("r") && is_replicated()?;
    q.grants_in("pg_attribute", Some(oid), are_marked)?;
    let Some((role, roles, grants)) = &q.grants_in("pg_class", Some(oid), are_marked)? else {
        return Ok(Some(q.by_access(wanted)));
    };
    let is_gone = grants.on_relation(roles, *role, oid).is_none();
    let oid = if is_gone { present_oid(q, &name)?.unwrap_or(oid) } else { oid };
    if is_gone {
        q.grants_in("pg_attribute", Some(oid), are_marked)?;
        q.grants_in("pg_class", Some(oid), are_marked)?;
    }
    let on_a_column = || grants.columns_with(roles, *role, oid, wanted).into_iter().any(&counts);
    Ok(grants.on_relation(roles, *role, oid).map(|whole| whole.has_any(wanted) || on_a_column()))
}

/// The relation that has a name by now. In an old snapshot too, the source looks names up in its latest catalog.
fn present_oid(q: &Question<'_>, name: &freshet_types::TableName<'_>) -> SqlResult<Option<u32>> {
    let (catalog, context) = (q.catalog()?, q.a.context);
    let schema = catalog.look_up(Index::of("pg_namespace", &["nspname"], "oid"), &name.schema, context)?.flatten();
    let key = format!("{} {}", schema.unwrap_or_default(), name.table);
    let oid = catalog.look_up(Index::of("pg_class", &["relnamespace", "relname"], "oid"), &key, context)?;
    Ok(oid.flatten().and_then(|oid| oid.parse().ok()))
}

/// `row_security_active`. A login that is no role passes no policy.
fn is_under_policies(a: Arguments<'_>) -> SqlResult<bool> {
    a.context.session.user.note_reading_role();
    let Some(in_force) = RightsInForce::of(a.context, a.context.catalog()?.view())? else { return Ok(false) };
    let (oid, role) = (a.integer(0)? as u32, a.context.session.user.current_role().unwrap_or(PUBLIC));
    Ok(in_force.find(oid)?.is_some_and(|relation| relation.binds(oid, role, &in_force.rights.roles)))
}

fn is_sequence(oid: u32, context: &Context) -> SqlResult<bool> {
    Ok(look_up(Index::of("pg_class", &["oid"], "relkind"), &oid.to_string(), context)?.as_deref() == Some("S"))
}

fn on_sequence(q: Question<'_>) -> SqlResult<Option<bool>> {
    let (context, oid, wanted) = (q.a.context, q.oid()?, q.wanted("rwU")?);
    let Some(name) = RELATIONS.name(&oid.to_string(), context)? else { return Ok(None) };
    if !is_sequence(oid, context)? {
        return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not a sequence", name.table)));
    }
    Ok(match &q.grants_in("pg_class", Some(oid), false)? {
        Some((role, roles, grants)) => grants.on_relation(roles, *role, oid).map(|it| it.has_any(wanted)),
        // Were this false for one who reads everything, `pg_sequences` would show NULL for a value, and not refuse.
        None => Some(context.session.user.tables.is_none()),
    })
}

fn on_schema(q: Question<'_>) -> SqlResult<Option<bool>> {
    let wanted = q.wanted("UC")?;
    let in_force = q.grants_in("pg_namespace", None, wanted == Privileges::of_letters("U"))?;
    let Some((role, roles, grants)) = &in_force else { return Ok(Some(q.by_access(wanted))) };
    let privileges = match q.name() {
        Some(name) => Some(grants.on_schema(roles, *role, name).ok_or_else(|| undefined("schema", name))?),
        None => schema_name(&q.oid()?.to_string(), q.a.context)?.and_then(|name| grants.on_schema(roles, *role, &name)),
    };
    Ok(privileges.map(|it| it.has_any(wanted)))
}

fn on_object(q: Question<'_>, kind: &Kind) -> SqlResult<Option<bool>> {
    let named = |name: &str| {
        look_up(Index::of(kind.table, kind.name, "oid"), name, q.a.context)?.ok_or_else(|| undefined(kind.noun, name))
    };
    by_list(&q, kind, || q.name().map_or_else(|| Ok(q.oid()?.to_string()), named))
}

fn on_function(q: Question<'_>) -> SqlResult<Option<bool>> {
    by_list(&q, &FUNCTION, || oid_or_named(&q, OidKind::Procedure))
}

/// An array has the grants of its element. From PostgreSQL 17, a multirange has those of its range.
fn on_type(q: Question<'_>) -> SqlResult<Option<bool>> {
    by_list(&q, &TYPE, || {
        let (context, oid) = (q.a.context, oid_or_named(&q, OidKind::Type)?);
        let oid = look_up(Index::of("pg_type", &["typarray"], "oid"), &oid, context)?.unwrap_or(oid);
        let range = look_up(Index::of("pg_range", &["rngmultitypid"], "rngtypid"), &oid, context)?;
        Ok(range.filter(|_| major_version(context) >= 17).unwrap_or(oid))
    })
}

fn oid_or_named(q: &Question<'_>, kind: OidKind) -> SqlResult<String> {
    let oid = q.name().map_or_else(|| q.oid().map(i64::from), |name| existing_oid(name, kind, q.a.context))?;
    Ok(oid.to_string())
}

fn by_list(q: &Question<'_>, kind: &Kind, oid: impl FnOnce() -> SqlResult<String>) -> SqlResult<Option<bool>> {
    let wanted = q.wanted(kind.all)?;
    let Some((role, roles, grants)) = &q.grants()? else { return Ok(Some(q.by_access(wanted))) };
    let (oid, catalog) = (oid()?, q.catalog()?);
    let [owner, list] = [kind.owner, kind.list]
        .map(|it| catalog.look_up(Index::of(kind.table, &["oid"], it), &oid, q.a.context).map(Option::flatten));
    let Some(owner) = owner?.and_then(|owner| owner.parse().ok()) else { return Ok(None) };
    let list = match list? {
        Some(list) => parse_acl(&list, |name| grants.roles.named(name))?,
        None => [(owner, kind.all), (PUBLIC, kind.public)]
            .map(|(grantee, letters)| Grant { grantee, privileges: Privileges::of_letters(letters) })
            .into(),
    };
    Ok(Some(privileges(roles, *role, owner, &list).has_any(wanted)))
}

fn has_role(q: Question<'_>) -> SqlResult<Option<bool>> {
    let context = q.a.context;
    let relationship = |given: &str| {
        let upper = given.trim().to_ascii_uppercase();
        let option = [" WITH ADMIN OPTION", " WITH GRANT OPTION"].iter().find_map(|it| upper.strip_suffix(it));
        let plain = match option.unwrap_or(&upper) {
            "MEMBER" => Relationship::Member,
            "USAGE" => Relationship::Usage,
            "SET" if major_version(context) >= 16 => Relationship::Set,
            _ => return Err(unrecognized(given.trim())),
        };
        Ok(if option.is_some() { Relationship::Admin } else { plain })
    };
    let wanted = q.privileges()?.split(',').map(relationship).collect::<SqlResult<Vec<_>>>()?;
    let Some((member, rights)) = &q.role else {
        let of_role = |key, value, given: &str| look_up(Index::of("pg_roles", key, value), given, context);
        let name = match q.name() {
            Some(name) if *name == *context.session.user.name => Some(name.to_owned()),
            Some(name) => Some(of_role(&["rolname"], "rolname", name)?.ok_or_else(|| undefined("role", name))?),
            None => of_role(&["oid"], "rolname", &q.oid()?.to_string())?,
        };
        let is_itself = name.as_deref() == Some(&context.session.user.name);
        // Behind our own primary, a user who may write is a superuser.
        let is_superuser = context.session.user.may_write && !context.has_source();
        return Ok(Some(is_superuser || is_itself && wanted.iter().any(|it| !matches!(it, Relationship::Admin))));
    };
    if q.first == 1 && q.a.values[0] == Value::Text("public".into()) {
        return Err(undefined("role", "public"));
    }
    let role =
        q.name().map_or_else(|| q.oid(), |name| rights.roles.named(name).ok_or_else(|| undefined("role", name)))?;
    if rights.roles.get(*member).is_some() {
        check_settled(*member, rights)?;
    }
    Ok(Some(wanted.into_iter().any(|relationship| rights.roles.relates(*member, relationship, role))))
}
