//! Tells which changes of catalog rows may change the source's [overrides](freshet_types::overrides).
//!
//! Overrides are read by SQL, since a view's digest rests on texts that only the server can print.
//! So a commit that may change them still waits for a reading, and all others do not.
//!
//! Invariant: this errs only toward waiting. Its two sets never shrink.

use rustc_hash::FxHashSet;

use crate::pgoutput::Oid;
use crate::system_catalog::rows::{PG_CATALOG, PgType};
use crate::system_catalog::{Row, View};

const PG_REWRITE: Oid = 2618;

/// SQL for the oids of all that the database's own rules use, and so of its views too.
pub const USED_BY_VIEWS: &str = "SELECT coalesce(json_agg(DISTINCT refobjid::int8), '[]') FROM pg_depend
                                 WHERE classid = 'pg_rewrite'::regclass AND objid >= 16384";

#[derive(Default)]
pub(super) struct Meanings {
    used_by_views: FxHashSet<Oid>,
    /// A type with one of these names may hide another, or be hidden. See `type-namesakes.sql`.
    hideable_types: FxHashSet<String>,
}

impl Meanings {
    /// Adds what a reading of the catalog has found.
    pub fn learn(&mut self, view: View, used_by_views: Vec<Oid>) {
        self.used_by_views.extend(used_by_views);
        view.for_each(|it: PgType| self.note_type(&it));
    }

    fn note_type(&mut self, it: &PgType) {
        if it.typtype == b'e' || it.typname == "citext" || it.typnamespace == PG_CATALOG && it.typcategory != b'A' {
            self.hideable_types.insert(it.typname.clone());
        }
    }

    /// Takes an insert, an update or a delete, and tells whether it may change the overrides. Whether
    /// a relation has a namesake is known only at the commit, and is left out.
    pub fn note(&mut self, old: Option<&Row>, new: Option<&Row>) -> bool {
        match new {
            Some(Row::PgType(it)) => self.note_type(it),
            Some(Row::PgDepend(it)) if it.classid == PG_REWRITE => _ = self.used_by_views.insert(it.refobjid),
            _ => {}
        }
        let (is_used, has_views) = (|oid| self.used_by_views.contains(oid), !self.used_by_views.is_empty());
        match (old, new) {
            (Some(Row::PgNamespace(old)), Some(Row::PgNamespace(new))) => old.nspname != new.nspname,
            (Some(Row::PgClass(old)), Some(Row::PgClass(new))) => {
                let is_renamed = (&old.relname, old.relnamespace) != (&new.relname, new.relnamespace);
                // A view's options are in its digest.
                new.relkind == b'v' || is_renamed && is_used(&new.oid)
            }
            (Some(Row::PgAttribute(old)), Some(Row::PgAttribute(new))) => {
                old.attname != new.attname && is_used(&new.attrelid)
            }
            (Some(Row::PgType(old)), Some(Row::PgType(new))) => {
                let may_hide = [old, new].iter().any(|it| self.hideable_types.contains(&it.typname));
                // A function is described by its arguments' types, which the view itself need not use.
                let may_be_described = is_used(&new.oid) || has_views && new.typrelid == 0 && !new.is_array();
                (&old.typname, old.typnamespace) != (&new.typname, new.typnamespace) && (may_hide || may_be_described)
            }
            _ => old.into_iter().chain(new).any(|row| match row {
                Row::PgType(it) => self.hideable_types.contains(&it.typname),
                Row::PgAttribute(it) => is_used(&it.attrelid),
                Row::PgConstraint(it) => is_used(&it.oid),
                Row::PgEnum(_) => has_views,
                Row::PgDepend(it) => it.deptype == b'e',
                Row::PgProc(_) | Row::PgCast(_) | Row::PgCollation(_) | Row::PgExtension(_) => true,
                _ => false,
            }),
        }
    }
}
