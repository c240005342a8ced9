//! What `freshet backup` needs to make each view of the built-in primary's again.
//!
//! A view remembers which relations its names meant, and how many columns each had. `freshet_view_queries` has
//! its query with a schema on each name, and `freshet_view_reads` has those widths. The query has the view's
//! meaning in any session, if it is bound while the relations are that wide.

use std::collections::BTreeMap;

use freshet_types::{SqlResult, TableName, ViewQuery};
use sqlparser::ast::{Ident, ObjectName};

use super::old_views::parse_view;
use super::{Kind, SystemTable};
use crate::namespace::{Reference, SearchPath};
use crate::plan::each_relation_named_in;
use crate::statement::Context;
use crate::syntax::printed;

pub const TABLES: &[SystemTable] = &[
    table!(pg_catalog.freshet_view_queries with queries, |all| for (oid, query) in all => {
        oid: Oid = oid,
        query: Text = query,
    }),
    table!(pg_catalog.freshet_view_reads with reads, |all| for (oid, relation, width) in all => {
        oid: Oid = oid,
        relation: Oid = relation,
        width: Int4 = width,
    }),
];

/// What `describe` makes of each of the users' views and its oid.
fn each_view<T>(context: &Context, describe: impl Fn(i64, &ViewQuery) -> T) -> SqlResult<Vec<T>> {
    let relations = context.relations()?;
    let views = relations.of_kind(Kind::View).filter(|it| !super::is_reserved(&it.name.schema));
    Ok(views.filter_map(|it| Some(describe(it.oid, it.definition.view.as_ref()?))).collect())
}

fn queries(context: &Context) -> SqlResult<Vec<(i64, String)>> {
    // One view that cannot be parsed must not cost a backup the others.
    each_view(context, |oid, view| (oid, qualified_query(view).unwrap_or_default()))
}

fn reads(context: &Context) -> SqlResult<Vec<(i64, i64, i64)>> {
    let relations = context.relations()?;
    let readable = relations.relations().filter(|it| it.kind != Kind::Index);
    let oids: BTreeMap<&str, i64> = readable.map(|it| (&*it.definition.name, it.oid)).collect();
    let reads = each_view(context, |oid, view| {
        let widths = view.reads.iter().filter_map(|(name, width)| Some((*oids.get(&**name)?, *width as i64)));
        Vec::from_iter(BTreeMap::from_iter(widths).into_iter().map(|(relation, width)| (oid, relation, width)))
    })?;
    Ok(reads.concat())
}

fn qualified_query(view: &ViewQuery) -> SqlResult<String> {
    let (mut query, path) = (parse_view(view)?, SearchPath::of(view.search_path.clone()));
    let was_meant = |name: &TableName<'_>| {
        super::computed(name).is_some() || view.reads.iter().any(|(read, _)| *read == name.spelled())
    };
    each_relation_named_in(&mut query, |name| {
        let qualify = |it: TableName<'_>| [it.schema, it.table].map(|part| Ident::with_quote('"', part)).to_vec();
        let meant = Reference::of(name).ok().and_then(|it| it.candidates(&path).find(was_meant).map(qualify));
        if let Some(parts) = meant {
            *name = ObjectName::from(parts);
        }
    });
    Ok(printed(&query))
}
