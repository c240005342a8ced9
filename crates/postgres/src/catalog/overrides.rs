//! Reads the source's [`Overrides`], and after a change only those that it bears on. Every catalog
//! row that they rest on must be in the [fingerprint](super::fingerprint).

use std::collections::{BTreeMap, BTreeSet};

use freshet_translate::judge::namesakes;
use freshet_translate::pgoutput::Oid;
use freshet_translate::system_catalog::{SystemTable, Touched, View};
use freshet_types::overrides::Overrides;

use super::routines::Routines;
use crate::connection::{Connection, array};
use crate::{Result, Source};

pub(crate) const VIEWS: &str = include_str!("views.sql");

/// By a view's oid: its schema, its name and its digest.
type Views = BTreeMap<Oid, (String, String, i64)>;

/// What is needed to keep overrides up to date.
#[derive(Default)]
pub(crate) struct OverrideWatch {
    views: Views,
    routines: Routines,
}

impl OverrideWatch {
    /// Reads all overrides. `view` shows the same as the connection's snapshot.
    pub async fn read_all(&mut self, sql: &mut Connection, source: &Source, view: View<'_>) -> Result<Overrides> {
        let mut overrides = Overrides::default();
        read_overloads(sql, &mut overrides).await?;
        self.views = read_views(sql, "true").await?;
        overrides.views = self.views.values().cloned().collect();
        self.routines = Routines::read_all(sql).await?;
        overrides.routines = self.routines.by_name();
        namesakes::find_all(&mut overrides, view, &source.own_publication());
        Ok(overrides)
    }

    /// The overrides after a change, unless they are sure to be those `before` it. `affected` are
    /// the relations that it [bears on](Touched::affected).
    pub async fn read_changed(
        &mut self,
        sql: &mut Connection,
        source: &Source,
        view: View<'_>,
        before: &Overrides,
        touched: &Touched,
        affected: &BTreeSet<Oid>,
    ) -> Result<Option<Overrides>> {
        let mut after = None;
        let is_wide = touched.has_changed_routine || touched.has_renamed_schema;
        if is_wide || touched.type_names.contains("citext") {
            read_overloads(sql, after.insert(before.clone())).await?;
        }
        let bears_on_all = is_wide || touched.catalogs.contains(&SystemTable::PgEnum);
        if bears_on_all {
            self.routines = Routines::read_all(sql).await?;
        }
        if bears_on_all
            || self.routines.read_users(sql, |oid| affected.contains(oid) || touched.types.contains(oid)).await?
        {
            after.get_or_insert_with(|| before.clone()).routines = self.routines.by_name();
        }
        let (old, new) = if bears_on_all {
            (std::mem::take(&mut self.views), read_views(sql, "true").await?)
        } else {
            let new = read_views(sql, &uses_any_of(affected.iter().chain(&touched.types))).await?;
            (affected.iter().chain(new.keys()).filter_map(|oid| self.views.remove_entry(oid)).collect(), new)
        };
        let are_views_changed = old != new;
        self.views.extend(new);
        if are_views_changed {
            after.get_or_insert_with(|| before.clone()).views = self.views.values().cloned().collect();
        }
        if namesakes::may_have_changed(touched) {
            namesakes::update(after.get_or_insert_with(|| before.clone()), view, &source.own_publication(), touched);
        }
        Ok(after)
    }
}

/// All overrides but the namesakes, which follow from the catalog's rows.
pub(crate) async fn read_printed(sql: &mut Connection) -> Result<Overrides> {
    let mut overrides =
        Overrides { views: read_views(sql, "true").await?.into_values().collect(), ..Overrides::default() };
    overrides.routines = Routines::read_all(sql).await?.by_name();
    read_overloads(sql, &mut overrides).await.map(|()| overrides)
}

async fn read_overloads(sql: &mut Connection, overrides: &mut Overrides) -> Result<()> {
    let parts = [
        include_str!("overloads.sql"),
        include_str!("casts.sql"),
        include_str!("own-collations.sql"),
        include_str!("altered-text-search.sql"),
        include_str!("closed-functions.sql"),
    ];
    let query = sql.of_own_objects(&format!("SELECT json_build_array(({}))", parts.join("), ("))).await?;
    (
        overrides.overloads,
        overrides.casts,
        overrides.collations,
        overrides.other_names.altered_text_search,
        overrides.other_names.closed_functions,
    ) = sql.ask_names(&query).await?;
    Ok(())
}

/// `condition` is SQL over a view's `oid`.
async fn read_views(sql: &mut Connection, condition: &str) -> Result<Views> {
    let entries = "coalesce(json_object_agg(oid, json_build_array(schema, name, digest)), '{}')";
    let views = sql.of_own_objects(VIEWS).await?;
    sql.ask_names(&format!("SELECT {entries} FROM ({views}) AS views WHERE {condition}")).await
}

/// SQL for whether the view `oid` is one of these relations or types, or names one.
fn uses_any_of<'a>(objects: impl Iterator<Item = &'a Oid>) -> String {
    let objects = array(objects);
    format!(
        "oid = ANY ({objects}::oid[] || ARRAY(
             SELECT CASE classid WHEN 'pg_policy'::regclass THEN (SELECT polrelid FROM pg_policy WHERE pg_policy.oid = objid)
                 ELSE (SELECT ev_class FROM pg_rewrite WHERE pg_rewrite.oid = objid) END
             FROM pg_depend
             WHERE refclassid IN ('pg_class'::regclass, 'pg_type'::regclass) AND refobjid = ANY ({objects})
                 AND classid IN ('pg_rewrite'::regclass, 'pg_policy'::regclass)
         ))"
    )
}
