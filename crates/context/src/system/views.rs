//! A PostgreSQL source's views, its system views among them.
//!
//! The stream says which views there are at each commit, and gives a digest of each. The query itself comes in the
//! [mirror](freshet_types::mirror), a moment later. It is used only with the digest that the statement's snapshot has.

use freshet_syntax::check_whole_rows;
use freshet_types::database::View;
use freshet_types::mirror::{Mirror, VIEWS};
use freshet_types::routine::BoundCalls;
use freshet_types::{SqlError, SqlResult, SqlState, TableName, ViewQuery};
use freshet_value::locale::SourceOverrides;

/// One that the database has made for itself.
pub fn source_view(name: &TableName<'_>, overrides: &SourceOverrides, view: &dyn View) -> SqlResult<Option<ViewQuery>> {
    let mut digests = overrides.view_digests(&name.schema, &name.table);
    let Some(digest) = digests.next() else { return Ok(None) };
    let wait = |what| SqlError::new(SqlState::OBJECT_IN_USE, format!("view {name} is being {what}"));
    if digests.next().is_some() {
        return Err(wait("altered on the source").with_hint("Try again shortly."));
    }
    let read = || find(name, Some(&digest.to_string()), &*Mirror::shared(view)?, view);
    let key = || format!("{digest} {}", name.spelled());
    let found = view.memo().map_or_else(read, |memo| memo.source_views.get_or_read(key(), read))?;
    let hint = "Try again shortly. It cannot be read while the source has a table beneath it locked.";
    found.map(Some).ok_or_else(|| wait("read from the source").with_hint(hint))
}

/// A system view has no digest.
pub fn find(
    name: &TableName<'_>,
    digest: Option<&str>,
    mirror: &Mirror,
    view: &dyn View,
) -> SqlResult<Option<ViewQuery>> {
    let (Some(views), mut found) = (mirror.relations.get(VIEWS), None) else { return Ok(None) };
    views.look_up(&[Some(&name.schema), Some(&name.table), digest], view, |row| {
        if let &[_, _, _, Some(options), Some(query), ref later @ ..] = row {
            check_whole_rows(query)?;
            found = Some(ViewQuery {
                sql: query.trim_end_matches(';').to_owned(),
                is_security_invoker: is_on(options, "security_invoker"),
                is_security_barrier: is_on(options, "security_barrier"),
                // An earlier release's mirror has no oids.
                source_oid: later.first().and_then(|&oid| oid?.parse().ok()),
                calls: BoundCalls { oids: later.get(1).and_then(|&it| serde_json::from_str(it?).ok()), executor: None },
                ..ViewQuery::default()
            });
        }
        Ok(())
    })?;
    Ok(found)
}

/// The options are as in `{security_barrier=true,check_option=local}`.
fn is_on(options: &str, name: &str) -> bool {
    let mut settings = options.trim_matches(['{', '}']).split(',').filter_map(|option| option.split_once('='));
    settings.any(|(option, value)| option == name && freshet_syntax::setting::switch(value).unwrap_or(true))
}
