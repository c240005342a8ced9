//! To plan any query of a table, PostgreSQL computes parts of its indexes' and statistics' expressions, with the functions that
//! they call. No check can rule those out, since neither waits for a reader's lock, and a function can undo `SET ROLE`.
//!
//! Invariant: where [it can be](owners), a table whose owner lacks our user's rights is queried with that owner's, as by `ANALYZE`.
//! A temporary `SECURITY DEFINER` procedure plans the query and runs it to its end, and we fetch only what it has stored.

use std::collections::BTreeMap;

use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::{Obstacle, TableSchema};
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use tracing::warn;

use crate::Result;
use crate::catalog::sql_name;
use crate::connection::{Connection, array};
use crate::publication::event_triggers;

pub(super) const NOT_ALLOWED: &str = "42501";
pub(super) const FETCH: &str = "FETCH ALL FROM copied";

/// An owner who may use every schema can alter the procedure, though not its body. So that relies on no search path, and goes on
/// only if it runs as a definer, which is the one way to be neither the session's user nor its role.
const BODY: &str = "
    BEGIN
        IF current_user OPERATOR(pg_catalog.=) session_user OR current_user OPERATOR(pg_catalog.=) pg_catalog.current_setting('role') THEN
            RAISE insufficient_privilege;
        END IF;
        PERFORM pg_catalog.set_config('search_path', 'pg_catalog', true), pg_catalog.set_config('standard_conforming_strings', 'on', true);
        EXECUTE $1;
    END";
/// Those who may call a procedure that our user has just made, and the session's process.
const CALLERS: &str = "
    SELECT json_build_array(concat_ws(', ', 'PUBLIC', string_agg(grantee::regrole::text, ', ')), pg_backend_pid())
    FROM pg_default_acl, aclexplode(defaclacl)
    WHERE defaclrole = quote_ident(current_user)::regrole AND defaclobjtype = 'f' AND grantee NOT IN (0, defaclrole)";

/// A procedure's body begins with a comment that has the process of its session.
const ORPHANS: &str = "
    SELECT to_json(ARRAY(
        SELECT concat(nspname, '.', proname, '(pg_catalog.text)') FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace
        WHERE proname ~ '^freshet_reads_as_[0-9]+$' AND nspname ~ '^pg_temp_[0-9]+$' AND NOT pg_is_in_recovery()
            AND has_schema_privilege(pronamespace, 'USAGE')
            AND NOT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE starts_with(prosrc, concat('/* ', pid, ' */')))))";

/// A role's oid, and its name as SQL spells it.
#[derive(Clone, Deserialize)]
pub(crate) struct Owner(pub Oid, String);

/// SQL for whether the table in a row of `pg_class` is to be read as its owner.
pub(crate) const IS_READ_SO: &str =
    concat!(include_str!("is-read-as-owner.sql"), " AND\n", include_str!("may-bring-code.sql"));

/// For those of these tables that are to be read so.
pub(crate) async fn owners(sql: &mut Connection, tables: impl Iterator<Item = Oid>) -> Result<BTreeMap<Oid, Owner>> {
    let query = format!(
        "SELECT json_build_array(oid::int8, json_build_array(relowner::int8, relowner::regrole)) FROM pg_class
         WHERE oid = ANY ({}::oid[]) AND {IS_READ_SO}",
        array(tables)
    );
    let mut owners = BTreeMap::new();
    sql.ask_rows_of_names(&query, |(table, owner)| drop(owners.insert(table, owner))).await?;
    Ok(owners)
}

/// Drops the procedures of sessions that a crash has ended. PostgreSQL leaves them until their temporary schema is used
/// again, and their owners cannot be dropped meanwhile. Only a superuser may use another session's schema.
pub(crate) async fn drop_orphans(sql: &mut Connection) -> Result<()> {
    for procedure in sql.ask::<Vec<String>>(ORPHANS).await? {
        let ddl = format!("DROP PROCEDURE IF EXISTS {procedure}");
        if let Some(refusal) = event_triggers::attempt(sql, "SET LOCAL lock_timeout = '100ms'", &ddl, "").await? {
            warn!("cannot drop {procedure}, which a crash has left: {}", refusal.message);
        }
    }
    Ok(())
}

impl Owner {
    /// Makes the procedure, outside a transaction. Returns `false` if a privilege or an event trigger stands in the way.
    pub async fn lend_rights(&self, sql: &mut Connection) -> Result<bool> {
        self.make_procedure(sql, "").await
    }

    /// Whether [`Owner::lend_rights`] would succeed. It leaves nothing behind.
    pub async fn would_lend_rights(&self, sql: &mut Connection) -> Result<bool> {
        self.make_procedure(sql, "ROLLBACK").await
    }

    async fn make_procedure(&self, sql: &mut Connection, after: &str) -> Result<bool> {
        let (Owner(_, name), procedure) = (self, self.procedure());
        let (callers, process): (String, u32) = sql.ask_names(CALLERS).await?;
        let ddl = format!(
            "CREATE PROCEDURE {procedure}(pg_catalog.text) SECURITY DEFINER LANGUAGE plpgsql AS {};
             REVOKE ALL ON PROCEDURE {procedure} FROM {callers}; ALTER PROCEDURE {procedure} OWNER TO {name}",
            escape_literal(&format!("/* {process} */{BODY}"))
        );
        let (spelling, before) = (sql.spelling().await?, "SET LOCAL check_function_bodies = off");
        let refusal = event_triggers::attempt(sql, before, &spelling.statements(&ddl), after).await?;
        match refusal.map(|refusal| spelling.refusal(&ddl, refusal)) {
            None => Ok(true),
            Some(refusal) if refusal.is_in_function || refusal.code == NOT_ALLOWED => {
                warn!("the tables of {name} cannot be read with that role's rights: {}", refusal.message);
                Ok(false)
            }
            Some(refusal) => Err(refusal.into()),
        }
    }

    /// A statement after which [`FETCH`] answers as `select` does. `DECLARE` makes the cursor only after the plan. With `OPEN`, a function could close
    /// it meanwhile, and give its name to one that we would then run.
    pub fn run(&self, select: &str) -> String {
        let store = format!(
            "DECLARE copied SCROLL CURSOR FOR WITH stored AS MATERIALIZED ({select}) TABLE stored;
             MOVE FORWARD ALL IN copied; MOVE ABSOLUTE 0 IN copied"
        );
        self.execute(&store)
    }

    /// A statement that runs these with the owner's rights.
    pub fn execute(&self, statements: &str) -> String {
        format!("CALL {}({})", self.procedure(), escape_literal(statements))
    }

    pub fn obstacle(&self, table: &TableSchema, message: &str) -> Obstacle {
        Obstacle {
            reason: format!("it is copied with the rights of its owner, who may not read it ({message})"),
            remedy: format!("grant {} that, as well as SELECT on {} and USAGE on its schema", self.1, sql_name(table)),
        }
    }

    fn procedure(&self) -> String {
        format!("pg_temp.freshet_reads_as_{}", self.0)
    }
}
