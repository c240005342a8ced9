//! Tells which changes of catalog rows may change the source's [overrides](freshet_types::overrides).
//!
//! Views, policies, functions, overloads, casts and collations are read by SQL, since they rest on texts that only the server can print.
//! So a commit that may change them still waits for a reading, and all others do not.
//!
//! Invariant: this errs only toward waiting. What a view or a function has once used is never forgotten.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::pgoutput::Oid;
use crate::system_catalog::rows::FIRST_UNPINNED_OID;
use crate::system_catalog::{Row, SystemTable};

const PG_REWRITE: Oid = 2618;
const PG_POLICY: Oid = 3256;

/// SQL for the oids of all that the database's own rules and policies use, and so of its views too. The types and
/// relations that its functions use count likewise, and so does every composite type's relation. `$FIRST_OWN` stands for
/// the lowest oid that `initdb` has not given out.
pub const USED_BY_VIEWS: &str = "SELECT coalesce(json_agg(oid::int8), '[]') FROM (
    SELECT refobjid FROM pg_depend WHERE classid IN ('pg_rewrite'::regclass, 'pg_policy'::regclass) AND objid >= $FIRST_OWN
    UNION SELECT refobjid FROM pg_depend
    WHERE classid = 'pg_proc'::regclass AND objid >= $FIRST_OWN AND refclassid IN ('pg_type'::regclass, 'pg_class'::regclass)
    UNION SELECT oid FROM pg_class WHERE relkind = 'c'
) AS used (oid)";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Meanings {
    used_by_views: FxHashSet<Oid>,
}

impl Meanings {
    /// Takes the answer to [`USED_BY_VIEWS`].
    pub fn learn(&mut self, used_by_views: Vec<Oid>) {
        self.used_by_views.extend(used_by_views);
    }

    /// Takes an insert, an update or a delete, and tells whether it may change what SQL reads of the overrides.
    pub fn note(&mut self, old: Option<&Row>, new: Option<&Row>) -> bool {
        self.used_by_views.extend(match new {
            Some(Row::PgDepend(it)) if matches!(it.classid, PG_REWRITE | PG_POLICY) => Some(it.refobjid),
            Some(Row::PgDepend(it)) if it.classid == SystemTable::PgProc.oid() && it.refobjid >= FIRST_UNPINNED_OID => {
                Some(it.refobjid)
            }
            Some(Row::PgClass(it)) if it.relkind == b'c' => Some(it.oid),
            _ => None,
        });
        let (is_used, has_views) = (|oid| self.used_by_views.contains(oid), !self.used_by_views.is_empty());
        match (old, new) {
            (Some(Row::PgNamespace(old)), Some(Row::PgNamespace(new))) => old.nspname != new.nspname,
            (Some(Row::PgClass(old)), Some(Row::PgClass(new))) => {
                let is_renamed = (&old.relname, old.relnamespace) != (&new.relname, new.relnamespace);
                // A view's options are in its digest.
                new.relkind == b'v' || is_renamed && is_used(&new.oid)
            }
            (Some(Row::PgAttribute(old)), Some(Row::PgAttribute(new))) => {
                let [old_type, new_type] = [old, new].map(|it| (it.atttypid, it.atttypmod, it.attcollation));
                (old.attname != new.attname || old_type != new_type) && is_used(&new.attrelid)
            }
            (Some(Row::PgType(old)), Some(Row::PgType(new))) => {
                // A function is described by its arguments' types, which no view need use itself.
                let may_be_described = is_used(&new.oid) || new.typrelid == 0 && !new.is_array();
                let is_renamed = (&old.typname, old.typnamespace) != (&new.typname, new.typnamespace);
                // A domain's constraints are in the digests of functions.
                new.typtype == b'd' || is_renamed && may_be_described
            }
            _ => old.into_iter().chain(new).any(|row| match row {
                Row::PgAttribute(it) => is_used(&it.attrelid),
                Row::PgConstraint(it) => it.conrelid == 0 || is_used(&it.oid),
                Row::PgEnum(_) => has_views,
                Row::PgDepend(it) => it.deptype == b'e',
                Row::PgProc(_) | Row::PgCast(_) | Row::PgCollation(_) | Row::PgExtension(_) => true,
                _ => false,
            }),
        }
    }
}
