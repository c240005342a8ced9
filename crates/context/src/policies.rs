//! Makes one condition of the policies that bind a reader of a table, as `get_row_security_policies` does in PostgreSQL.
//!
//! ```text
//! POLICY own USING (owner = current_user)
//! POLICY shared TO staff USING (is_shared)             for a member of staff:
//! POLICY live AS RESTRICTIVE USING (NOT is_deleted)    (NOT is_deleted) AND ((owner = CURRENT_USER) OR (is_shared))
//! ```
//!
//! Each executor binds that over the table, behind a barrier that only plain comparisons pass. The text comes
//! [as a view's does](crate::system::views), and is used only with the digest that the statement's snapshot has.

use std::sync::Arc;

use freshet_syntax::setting::switch;
use freshet_syntax::{check_whole_rows, lexemes};
use freshet_types::database::View;
use freshet_types::overrides::has_kept_version;
use freshet_types::rights::{POLICIES_SCHEMA, Policy, RoleId, Roles};
use freshet_types::routine::BoundCalls;
use freshet_types::{Malformed, SqlError, SqlResult, SqlState, Table, TableName, ViewQuery};
use freshet_value::locale::SourceOverrides;

use crate::Context;
use crate::system::views::source_view;
use crate::table_wait::TableWait;

/// A table with row security.
pub(crate) struct Guarded<'a> {
    pub name: &'a TableName<'a>,
    pub oid: u32,
}

impl Guarded<'_> {
    /// The condition that `reader` is held to, with the role whose rights count within it.
    pub fn condition_for(
        &self,
        reader: RoleId,
        roles: &Roles,
        context: &Context,
        view: &dyn View,
    ) -> SqlResult<ViewQuery> {
        if !context.setting("row_security").map_or(Ok(true), switch)? {
            let message =
                format!("query would be affected by row-level security policy for table \"{}\"", self.name.table);
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).certain());
        }
        let policies = self.policies(&context.locale.overrides, view)?;
        let binding = Vec::from_iter(policies.iter().filter(|it| roles.is_among(reader, &it.roles)));
        let conditions = |is_permissive| {
            let of_kind = binding.iter().filter(|it| it.is_permissive == is_permissive);
            Vec::from_iter(of_kind.map(|policy| format!("({})", policy.condition)))
        };
        let oids: Option<Vec<_>> = binding.iter().map(|policy| policy.calls.as_deref()).collect();
        let calls = BoundCalls { oids: oids.map(|oids| oids.concat().into()), executor: None };
        let (permissive, mut all) = (conditions(true), conditions(false));
        all.push(format!("({})", permissive.join(" OR ")));
        let sql = if permissive.is_empty() { "false".to_owned() } else { all.join(" AND ") };
        check_whole_rows(&sql)?;
        let is_overloaded = |word: &str| context.locale.overrides.routines_named(word.trim_matches('"')).count() > 1;
        let mut overloading = binding.iter().filter(|policy| {
            policy.calls.as_ref().is_some_and(|it| !it.is_empty()) && lexemes(&policy.condition).any(is_overloaded)
        });
        let are_separate = binding.len() > 1 && !permissive.is_empty() && overloading.nth(1).is_some();
        let separate_policies = binding.iter().filter(|_| are_separate).map(|&policy| policy.clone()).collect();
        Ok(ViewQuery {
            sql,
            source_oid: Some(self.oid),
            reader: Some(reader),
            calls,
            separate_policies,
            ..ViewQuery::default()
        })
    }

    /// Fails if a `later` view than the statement's has other policies for the table.
    pub fn check_unchanged(&self, context: &Context, later: &dyn View) -> SqlResult<()> {
        let (ours, name) = (&context.locale.overrides, self.oid.to_string());
        let are_same = ours.are_those_of(later)?
            || has_kept_version(
                ours.view_digests(POLICIES_SCHEMA, &name),
                SourceOverrides::read(later)?.view_digests(POLICIES_SCHEMA, &name),
            );
        if are_same { Ok(()) } else { Err(self.changing()) }
    }

    fn policies(&self, overrides: &SourceOverrides, view: &dyn View) -> SqlResult<Arc<[Policy]>> {
        let read = || {
            let listed = source_view(&TableName::new(POLICIES_SCHEMA, self.oid.to_string()), overrides, view);
            let listed = listed.map_err(|error| if TableWait::may_help(&error) { self.changing() } else { error })?;
            let policies = listed.map_or(Ok(Vec::new()), |listed| serde_json::from_str(&listed.sql));
            Ok(Some(policies.map_err(|_| Malformed("a table's policies do not decode"))?.into()))
        };
        // What is kept serves other statements, so it must be by the view's own overrides.
        if !overrides.are_those_of(view)? {
            return Err(self.changing());
        }
        Ok(view.memo().map_or_else(read, |memo| memo.policies.get_or_read(self.oid, read))?.unwrap_or_default())
    }

    fn changing(&self) -> SqlError {
        SqlError::new(
            SqlState::OBJECT_IN_USE,
            format!("the policies of table {} are being read from the source", self.name),
        )
        .with_hint("Try again shortly. They cannot be read while the source has the table locked.")
    }
}

/// Fails if `table` lacks an excluded column, and a policy among the `texts` that read it may use its whole row. That
/// could let through a row which the source hides. The source prints any whole row as `name.*`.
pub(crate) fn check_rows_are_whole<'a>(table: &Table, mut texts: impl Iterator<Item = &'a ViewQuery>) -> SqlResult<()> {
    if table.excluded_columns.is_empty() || !texts.any(|text| text.reader.is_some() && text.sql.contains(".*")) {
        return Ok(());
    }
    Err(SqlError::unsupported(format_args!("a whole row in a policy, beside the excluded columns of {},", table.name)))
}
