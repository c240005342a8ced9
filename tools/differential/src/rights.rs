//! Random roles, memberships, grants and policies, which change between queries.
//!
//! Most tables stay readable by most roles, since a denied query tries nothing else. Most keep a policy that lets most rows
//! through for everybody, too, since a join with an emptied table tries little.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::patterns::pick;
use crate::tables::{TABLES, Table};

/// A role may be a member only of a later one, so that no grant makes a circle. All are members of `readers`.
const ROLES: [&str; 5] = ["ann", "bob", "eve", "clerks", "staff"];
/// Beside `main`.
const POLICIES_MAX: u32 = 4;
const CHANGES_AT_ONCE: usize = 12;

/// Makes what [`Rights`] needs, or takes away all that an earlier seed has drawn.
pub const FRESH_START: &str = include_str!("rights.sql");

/// Draws the statements of one seed.
pub struct Rights<'a> {
    /// The tables whose columns come and go. No policy may rest on those, but for `id` in their own.
    pub migrated: &'a [&'a Table],
    pub has_views: bool,
}

impl Rights<'_> {
    /// Gives every table its main policy, and most of them row security.
    pub fn first(&self, dice: &mut StdRng) -> String {
        let mut statements = String::new();
        for table in TABLES.iter().chain(self.migrated.iter().copied()) {
            statements += &(self.main_policy(table, dice) + ";\n");
        }
        for table in TABLES.choose_multiple(dice, TABLES.len() * 2 / 3).chain(self.migrated.iter().copied()) {
            statements +=
                &format!("ALTER TABLE {} ENABLE ROW LEVEL SECURITY; {};\n", table.name, self.of_table(table, dice));
        }
        statements
    }

    /// A few changes of tables and of roles.
    pub fn changes(&self, dice: &mut StdRng) -> String {
        let change = |_| {
            let statement = match (dice.random_range(0..4), self.migrated.choose(dice)) {
                (0, _) => of_roles(dice),
                (1, Some(table)) => self.of_table(table, dice),
                _ => self.of_table(pick(&TABLES, dice), dice),
            };
            statement + ";\n"
        };
        (0..CHANGES_AT_ONCE).map(change).collect()
    }

    fn of_table(&self, table: &Table, dice: &mut StdRng) -> String {
        let (name, view, role) = (&table.name, table.view(), pick(&ROLES, dice));
        let policy = format!("p{} ON {name}", dice.random_range(0..POLICIES_MAX));
        match dice.random_range(0..if self.has_views { 20 } else { 16 }) {
            0..5 => format!(
                "DROP POLICY IF EXISTS {policy}; CREATE POLICY {policy} AS {} FOR {} TO {} USING ({})",
                pick(&["PERMISSIVE", "PERMISSIVE", "RESTRICTIVE"], dice),
                pick(&["ALL", "SELECT", "SELECT", "DELETE"], dice),
                pick(&["PUBLIC", role], dice),
                self.condition(table, dice)
            ),
            5 if dice.random_ratio(1, 6) => format!("DROP POLICY IF EXISTS main ON {name}"),
            5 => self.main_policy(table, dice),
            6 => format!("DROP POLICY IF EXISTS {policy}"),
            7..10 => {
                let action = pick(&["ENABLE", "DISABLE", "FORCE", "NO FORCE"], dice);
                format!("ALTER TABLE {name} {action} ROW LEVEL SECURITY")
            }
            10 | 11 => format!("ALTER TABLE {name} OWNER TO {role}"),
            12 => format!("REVOKE SELECT ON {name} FROM readers; GRANT SELECT ON {name} TO {role}"),
            13 => {
                let columns = table.columns.iter().filter(|_| dice.random_ratio(3, 4));
                let columns: String = columns.map(|column| format!(", {}", column.name)).collect();
                format!("REVOKE SELECT ON {name} FROM readers; GRANT SELECT (id{columns}) ON {name} TO readers")
            }
            14 | 15 => format!("GRANT SELECT ON {name} TO readers"),
            16 | 17 => format!("ALTER VIEW {view} OWNER TO {role}"),
            _ => format!("ALTER VIEW {view} SET (security_invoker = {})", dice.random_ratio(3, 4)),
        }
    }

    fn main_policy(&self, table: &Table, dice: &mut StdRng) -> String {
        let (name, condition) = (&table.name, self.condition(table, dice));
        format!("DROP POLICY IF EXISTS main ON {name}; CREATE POLICY main ON {name} USING ({condition})")
    }

    /// A policy's condition, which cannot fail.
    fn condition(&self, table: &Table, dice: &mut StdRng) -> String {
        let is_steady = |table: &Table| self.migrated.iter().all(|it| it.name != table.name);
        let (name, number, other) = (&table.name, dice.random_range(4..9), pick(&TABLES, dice));
        match dice.random_range(0..12) {
            0 => format!("id NOT BETWEEN {number} AND {number} + 2"),
            1 => "id % 6 <> current_setting('app.tenant')::int".into(),
            2 => format!("id <> coalesce(current_setting('app.absent', true), '{number}')::int"),
            3 => format!("current_user = '{}' OR id % 5 <> 0", pick(&ROLES, dice)),
            4 => format!("pg_has_role('{}', 'USAGE') OR id % 5 <> 1", pick(&ROLES, dice)),
            5 => "id % 8 IN (SELECT share FROM shares WHERE holder = current_user)".into(),
            6 => format!("EXISTS (SELECT FROM shares WHERE holder = current_user AND share = {name}.id % 8)"),
            7 => "id >= (SELECT min(share) FROM shares WHERE holder = current_user)".into(),
            8 if is_steady(table) => format!("{} IS NOT NULL", pick(&table.columns, dice).name),
            9 if is_steady(other) && other.name < *name => {
                format!("id % 5 <> 2 OR NOT EXISTS (SELECT FROM {} other WHERE other.id = {name}.id)", other.name)
            }
            _ => format!("id % {number} <> 0"),
        }
    }
}

fn of_roles(dice: &mut StdRng) -> String {
    let first = dice.random_range(0..ROLES.len() - 1);
    let (member, role) = (ROLES[first], pick(&ROLES[first + 1..], dice));
    match dice.random_range(0..12) {
        0..4 => format!("GRANT {role} TO {member}"),
        4..8 => format!("REVOKE {role} FROM {member}"),
        8 => format!("ALTER ROLE {member} BYPASSRLS"),
        _ => format!("ALTER ROLE {member} NOBYPASSRLS"),
    }
}

/// What a superuser's session runs to become one of the readers.
pub fn session(dice: &mut StdRng) -> String {
    format!("SET ROLE {}; SELECT set_config('app.tenant', '{}', false)", pick(&ROLES, dice), dice.random_range(0..3))
}
