//! Access control lists, from the text in which PostgreSQL prints them: `{ann=r*w/owner,=r/owner}`.

use std::ops::BitOr;

use freshet_types::rights::{PUBLIC, RoleId, Roles};
use freshet_types::{Malformed, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::Array;
use freshet_value::format::parse_printed;

/// Each privilege's letter and name. Its place here is its bit.
const PRIVILEGES: [(char, &str); 13] = [
    ('r', "SELECT"),
    ('a', "INSERT"),
    ('w', "UPDATE"),
    ('d', "DELETE"),
    ('D', "TRUNCATE"),
    ('x', "REFERENCES"),
    ('t', "TRIGGER"),
    ('m', "MAINTAIN"),
    ('X', "EXECUTE"),
    ('U', "USAGE"),
    ('C', "CREATE"),
    ('T', "TEMPORARY"),
    ('c', "CONNECT"),
];
const GRANT_OPTION_SHIFT: u32 = 16;

/// A set of privileges, and of the options to grant them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Privileges(u32);

impl Privileges {
    pub const SELECT: Privileges = Privileges(1);
    pub const ALL: Privileges = Privileges(u32::MAX);
    pub const GRANT_OPTIONS: Privileges = Privileges(u32::MAX << GRANT_OPTION_SHIFT);

    /// Reads letters as a list has them, where a star follows each that may be granted. Unknown ones are skipped.
    pub fn of_letters(letters: &str) -> Privileges {
        let (mut bits, mut last) = (0, 0);
        for letter in letters.chars() {
            last = match letter {
                '*' => last << GRANT_OPTION_SHIFT,
                _ => PRIVILEGES.iter().position(|&(known, _)| known == letter).map_or(0, |place| 1 << place),
            };
            bits |= last;
        }
        Privileges(bits)
    }

    /// Reads the last argument of `has_table_privilege` and its kin, which may name only the privileges in `possible`.
    pub fn of_names(names: &str, possible: Privileges) -> SqlResult<Privileges> {
        names.split(',').map(str::trim).try_fold(Privileges::default(), |all, given| {
            let upper = given.to_ascii_uppercase();
            let (name, shift) =
                upper.strip_suffix(" WITH GRANT OPTION").map_or((&*upper, 0), |it| (it, GRANT_OPTION_SHIFT));
            let name = if name == "TEMP" { "TEMPORARY" } else { name };
            let place = PRIVILEGES.iter().position(|&(_, known)| known == name);
            let bit = place.map(|place| 1 << place).filter(|bit| possible.0 & bit != 0);
            Ok(all | Privileges(bit.ok_or_else(|| unrecognized(given))? << shift))
        })
    }

    /// Whether the two sets have a member in common.
    pub fn has_any(self, wanted: Privileges) -> bool {
        self.0 & wanted.0 != 0
    }
}

impl BitOr for Privileges {
    type Output = Privileges;

    fn bitor(self, other: Privileges) -> Privileges {
        Privileges(self.0 | other.0)
    }
}

/// PostgreSQL's error for a word that names no privilege of the object.
pub fn unrecognized(privilege: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized privilege type: \"{privilege}\"")).certain()
}

/// One entry of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub grantee: RoleId,
    pub privileges: Privileges,
}

/// What `role` has by a list, on an object of `owner`'s. An owner can always grant, even what it has revoked from itself.
pub fn privileges(roles: &Roles, role: RoleId, owner: RoleId, grants: &[Grant]) -> Privileges {
    if roles.is_superuser(role) {
        return Privileges::ALL;
    }
    let own = if roles.is_among(role, &[owner]) { Privileges::GRANT_OPTIONS } else { Privileges::default() };
    grants.iter().filter(|it| roles.is_among(role, &[it.grantee])).fold(own, |all, grant| all | grant.privileges)
}

/// Reads a list. An entry is left out if `role_named` does not know its grantee, who was made or renamed during the reading.
pub fn parse(list: &str, role_named: impl Fn(&str) -> Option<RoleId>) -> SqlResult<Vec<Grant>> {
    let mut grants = Vec::new();
    let array = parse_printed(list, Type::array_of(Type::Text))?;
    Array::decode(&array)?.map(|entry| {
        let text = if let Value::Text(text) = &entry { split(text) } else { None };
        let (name, letters) = text.ok_or(Malformed("an access control list does not parse"))?;
        let grantee = if name.is_empty() { Some(PUBLIC) } else { role_named(&name) };
        grants.extend(grantee.map(|grantee| Grant { grantee, privileges: Privileges::of_letters(letters) }));
        Ok(Value::Null)
    })?;
    Ok(grants)
}

/// Takes the grantee and the letters out of `grantee=letters/grantor`. A quoted name may hold any character.
fn split(entry: &str) -> Option<(String, &str)> {
    let mut is_quoted = false;
    let end = entry.find(|it| {
        is_quoted ^= it == '"';
        it == '=' && !is_quoted
    })?;
    let name = &entry[..end];
    let name = name.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(name);
    Some((name.replace("\"\"", "\""), entry[end + 1..].split_once('/')?.0))
}
