//! The roles and the grants on schemas, relations and columns, as one reading of the mirror has them.

use freshet_types::database::View;
use freshet_types::mirror::{Mirror, MirroredRelation};
use freshet_types::rights::{
    DATABASE_OWNER, MAINTAIN, Membership, READ_ALL_DATA, Relationship, Role, RoleId, Roles, WRITE_ALL_DATA,
};
use freshet_types::{Malformed, SqlResult};
use rustc_hash::FxHashMap;

use super::acl::{self, Grant, Privileges, privileges};

/// The system tables that grants are read from.
const TABLES: [&str; 6] = ["pg_roles", "pg_auth_members", "pg_database", "pg_namespace", "pg_class", "pg_attribute"];
/// Relations with lower oids were made by `initdb`, and are catalogs unless they are views.
const FIRST_UNPINNED_OID: u32 = 12_000;
const PG_CATALOG_OID: &str = "11";

/// Who may do what on the source.
#[derive(Default)]
pub struct Grants {
    pub roles: Roles,
    /// One of the tables that the mirror lacks. Whatever rests on it has not been granted.
    pub lacking: Option<&'static str>,
    schemas: FxHashMap<String, Owned>,
    relations: FxHashMap<u32, RelationGrants>,
    /// The oids of the views in `pg_catalog`, by name.
    catalog_views: FxHashMap<String, u32>,
    /// Those that this was read from, of each table.
    sources: Vec<Option<MirroredRelation>>,
}

struct Owned {
    owner: RoleId,
    grants: Vec<Grant>,
}

struct RelationGrants {
    whole: Owned,
    is_catalog: bool,
    columns: Vec<ColumnGrants>,
}

struct ColumnGrants {
    number: i16,
    grants: Vec<Grant>,
}

impl Grants {
    /// Reads the grants of the followed `database`. Beside thousands of tables, that takes tens of milliseconds.
    pub fn read(mirror: &Mirror, database: &str, view: &dyn View) -> SqlResult<Grants> {
        let mut reader = Reader { mirror, view, lacking: None };
        let mut roles = Roles::default();
        reader.scan(
            "pg_roles",
            ["oid", "rolname", "rolsuper", "rolinherit", "rolbypassrls"],
            |[oid, name, flags @ ..]| {
                let [is_superuser, inherits, bypasses] = flags.map(|flag| flag == Some("t"));
                roles.add(number(oid)?, Role::new(name.unwrap_or_default().into(), is_superuser, inherits, bypasses));
                Ok(())
            },
        )?;
        let columns = ["member", "roleid", "admin_option", "inherit_option", "set_option"];
        reader.scan("pg_auth_members", columns, |[member, role, admin, inherit, set]| {
            let (is_admin, inherits, may_set) = (admin == Some("t"), inherit.map(|it| it == "t"), set != Some("f"));
            roles.add_membership(number(member)?, Membership { role: number(role)?, is_admin, inherits, may_set });
            Ok(())
        })?;
        // Before PostgreSQL 16, an owner with NOINHERIT does not inherit from `pg_database_owner` either.
        let members = mirror.relations.get("pg_catalog.pg_auth_members");
        let has_inherit_option = members.is_some_and(|it| it.columns.iter().any(|it| it.name == "inherit_option"));
        reader.scan("pg_database", ["datname", "datdba"], |[name, owner]| {
            if name == Some(database) {
                let inherits = has_inherit_option.then_some(true);
                roles.add_membership(
                    number(owner)?,
                    Membership { role: DATABASE_OWNER, is_admin: false, inherits, may_set: true },
                );
            }
            Ok(())
        })?;

        let owned = |owner: RoleId, list: Option<&str>, letters_of_owner: &str| {
            let grants = match list {
                Some(list) => acl::parse(list, |name| roles.named(name))?,
                None => vec![Grant { grantee: owner, privileges: Privileges::of_letters(letters_of_owner) }],
            };
            SqlResult::Ok(Owned { owner, grants })
        };
        let (mut schemas, mut relations) = (FxHashMap::default(), FxHashMap::default());
        reader.scan("pg_namespace", ["nspname", "nspowner", "nspacl"], |[name, owner, list]| {
            schemas.insert(name.unwrap_or_default().to_owned(), owned(number(owner)?, list, "UC")?);
            Ok(())
        })?;
        let mut catalog_views = FxHashMap::default();
        let columns = ["oid", "relkind", "relowner", "relacl", "relnamespace", "relname"];
        reader.scan("pg_class", columns, |[oid, kind, owner, list, schema, name]| {
            if (schema, kind) == (Some(PG_CATALOG_OID), Some("v")) {
                catalog_views.insert(name.unwrap_or_default().to_owned(), number(oid)?);
            }
            let whole = owned(number(owner)?, list, if kind == Some("S") { "rwU" } else { "arwdDxtm" })?;
            let is_catalog = number::<u32>(oid)? < FIRST_UNPINNED_OID && kind != Some("v") || kind == Some("t");
            relations.insert(number(oid)?, RelationGrants { whole, is_catalog, columns: Vec::new() });
            Ok(())
        })?;
        reader.scan(
            "pg_attribute",
            ["attrelid", "attnum", "attisdropped", "attacl"],
            |[oid, place, dropped, list]| {
                if let Some(list) = list.filter(|_| dropped == Some("f"))
                    && let Some(relation) = relations.get_mut(&number::<u32>(oid)?)
                {
                    let grants = acl::parse(list, |name| roles.named(name))?;
                    relation.columns.push(ColumnGrants { number: number(place)?, grants });
                }
                Ok(())
            },
        )?;
        Ok(Grants { roles, lacking: reader.lacking, schemas, relations, catalog_views, sources: sources_in(mirror) })
    }

    /// Whether reading this mirror would give the same.
    pub fn are_those_of(&self, mirror: &Mirror) -> bool {
        self.sources == sources_in(mirror)
    }

    /// The oid of the view of this name in `pg_catalog`.
    pub fn catalog_view(&self, name: &str) -> Option<u32> {
        self.catalog_views.get(name).copied()
    }

    /// What `role` has on the schema, if there is one of this name.
    pub fn on_schema(&self, roles: &Roles, role: RoleId, schema: &str) -> Option<Privileges> {
        let Owned { owner, grants } = self.schemas.get(schema)?;
        let by_role = Grants::of_built_in_roles(roles, role, &[(READ_ALL_DATA, "U"), (WRITE_ALL_DATA, "U")]);
        Some(privileges(roles, role, *owner, grants) | by_role)
    }

    /// What `role` has on the whole of the relation, if there is one with this oid. See `pg_class_aclmask` in PostgreSQL.
    pub fn on_relation(&self, roles: &Roles, role: RoleId, relation: u32) -> Option<Privileges> {
        let RelationGrants { whole, is_catalog, .. } = self.relations.get(&relation)?;
        let writes = if *is_catalog { "" } else { "awd" };
        let by_role =
            Grants::of_built_in_roles(roles, role, &[(READ_ALL_DATA, "r"), (WRITE_ALL_DATA, writes), (MAINTAIN, "m")]);
        Some(privileges(roles, role, whole.owner, &whole.grants) | by_role)
    }

    /// The numbers of the columns on which `role` has been granted any of `wanted`, beside what it has on the whole relation.
    pub fn columns_with(&self, roles: &Roles, role: RoleId, relation: u32, wanted: Privileges) -> Vec<i16> {
        let Some(RelationGrants { whole, columns, .. }) = self.relations.get(&relation) else { return Vec::new() };
        let granted = columns.iter().filter(|it| privileges(roles, role, whole.owner, &it.grants).has_any(wanted));
        granted.map(|column| column.number).collect()
    }

    fn of_built_in_roles(roles: &Roles, role: RoleId, letters: &[(RoleId, &str)]) -> Privileges {
        let held = letters.iter().filter(|(built_in, _)| roles.relates(role, Relationship::Usage, *built_in));
        held.fold(Privileges::default(), |all, (_, letters)| all | Privileges::of_letters(letters))
    }
}

fn sources_in(mirror: &Mirror) -> Vec<Option<MirroredRelation>> {
    TABLES.iter().map(|table| mirror.relations.get(&format!("pg_catalog.{table}")).cloned()).collect()
}

fn number<T: std::str::FromStr>(text: Option<&str>) -> Result<T, Malformed> {
    text.and_then(|text| text.parse().ok()).ok_or(Malformed("a number in the source's catalog does not parse"))
}

struct Reader<'a> {
    mirror: &'a Mirror,
    view: &'a dyn View,
    lacking: Option<&'static str>,
}

impl Reader<'_> {
    /// Hands over these columns of each row. One that the source's version lacks is NULL.
    fn scan<const N: usize>(
        &mut self,
        table: &'static str,
        columns: [&str; N],
        mut take: impl FnMut([Option<&str>; N]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        // A withheld list would read as NULL, which means the built-in grants.
        let relation = self.mirror.relations.get(&format!("pg_catalog.{table}"));
        let Some(relation) =
            relation.filter(|it| !it.columns.iter().any(|it| it.is_withheld && columns.contains(&&*it.name)))
        else {
            self.lacking = Some(table);
            return Ok(());
        };
        let places = columns.map(|name| relation.columns.iter().position(|column| column.name == name));
        relation.scan(self.view, |row| take(places.map(|place| row[place?])))
    }
}
