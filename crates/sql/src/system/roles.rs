//! Who may log in, as psql's `\du` reads it. A user who may write is a superuser.

use freshet_net::credentials::Access;
use freshet_types::SqlResult;
use freshet_types::Value::Null;

use super::{OWNER, SystemTable, read_users};
use crate::statement::Context;

/// Users other than the owner are numbered from here, in the order of their names.
const FIRST_OID: i64 = 100;

pub const TABLES: &[SystemTable] = &[
    table!(pg_catalog.pg_roles with users, |users| for ((name, access), oid) in users.into_iter().zip(FIRST_OID..) => {
        oid: Oid = if name == OWNER.1 { OWNER.0 } else { oid },
        rolname: Text = name,
        rolsuper: Bool = access == Access::ReadWrite,
        rolinherit: Bool = true,
        rolcreaterole: Bool = false,
        rolcreatedb: Bool = false,
        rolcanlogin: Bool = true,
        rolreplication: Bool = false,
        rolconnlimit: Int4 = -1,
        rolvaliduntil: TimestampTz = Null,
        rolbypassrls: Bool = false,
    }),
];

/// Without credentials any name will do, and only the owner's is shown.
fn users(context: &Context) -> SqlResult<Vec<(String, Access)>> {
    let Some(logins) = &context.runtime.logins else { return Ok(vec![(OWNER.1.to_owned(), Access::ReadWrite)]) };
    Ok(read_users(logins)?.list().map(|(name, access)| (name.to_owned(), access)).collect())
}
