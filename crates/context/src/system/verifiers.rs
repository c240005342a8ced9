//! `pg_authid.rolpassword`, which a pooler's `auth_query` reads. The mirror never has it: it comes sealed with the
//! [roles](freshet_types::roles), and only with `--source-passwords`.

use freshet_net::credentials::VerifierKey;
use freshet_types::database::View;
use freshet_types::mirror::MirroredRelation;
use freshet_types::roles::SourceRoles;
use freshet_types::{SqlError, SqlResult, SqlState, TableName, Value};

use crate::Context;
use crate::rights::rights_are_changing;
use crate::user::read_users;

/// Fills in that column during one scan of `pg_authid`.
pub(super) struct Verifiers {
    /// The column's place in a row.
    pub column: usize,
    name_column: usize,
    roles: SourceRoles,
    key: VerifierKey,
}

impl Verifiers {
    /// `None` unless the column is among the `wanted` ones of this relation, and may be shown. It may be to a login that
    /// is held to the source's grants and to nothing else, since those have been checked by now.
    pub fn among(
        name: &TableName<'_>,
        relation: &MirroredRelation,
        wanted: &[usize],
        view: &dyn View,
        context: &Context,
    ) -> SqlResult<Option<Verifiers>> {
        let place = |name| relation.columns.iter().position(|column| column.name == name);
        let (Some(logins), Some(_), None) =
            (&context.runtime.logins, &context.session.user.role, &context.session.user.tables)
        else {
            return Ok(None);
        };
        let columns =
            place("rolpassword").filter(|at| name.table == "pg_authid" && wanted.contains(at)).zip(place("rolname"));
        let Some((column, name_column)) = columns else { return Ok(None) };
        let Some(roles) = SourceRoles::read(view)?.filter(|roles| roles.has_passwords) else { return Ok(None) };
        Ok(Some(Verifiers { column, name_column, roles, key: read_users(logins)?.verifier_key() }))
    }

    /// The verifier of the role in this row of the mirror.
    pub fn of(&self, row: &[Option<&str>]) -> SqlResult<Value> {
        let role =
            row[self.name_column].and_then(|name| self.roles.by_name.get(name)).ok_or_else(rights_are_changing)?;
        let Some(password) = &role.password else { return Ok(Value::Null) };
        self.key.open(role.oid, &password.sealed_verifier).map(Value::Text).ok_or_else(|| {
            SqlError::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                "this node has another users.toml than its decoder",
            )
            .with_hint("Copy one to both, and restart the decoder.")
        })
    }
}
