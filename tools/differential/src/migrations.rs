//! Changes of a table's definition, between queries. Each leaves the table and its view with the names and families of columns
//! that they had, so that any query still fits. What lies behind those names is new.

use rand::Rng;
use rand::rngs::StdRng;

use crate::tables::Table;
use crate::writes::Values;

pub fn migration(table: &Table, values: &Values, dice: &mut StdRng) -> String {
    // The first may be in the key.
    let Some(index) = (table.columns.len() > 1).then(|| dice.random_range(1..table.columns.len())) else {
        return String::new();
    };
    let (name, column, ty) = (&table.name, &table.columns[index].name, table.columns[index].ty);
    let (alter, value) = (format!("ALTER TABLE {name}"), values.cell(table, index, dice).expect("it is no key"));
    let change = match dice.random_range(0..8) {
        0 => format!("{alter} DROP {column}; {alter} ADD {column} {ty} DEFAULT ({value})"),
        1 => format!("{alter} DROP {column}, ADD {column} {ty}; UPDATE {name} SET {column} = {value} WHERE id % 5 = 1"),
        2 => format!(
            "{alter} RENAME {column} TO former; {alter} ADD {column} {ty};
             UPDATE {name} SET {column} = former WHERE id % 3 > 0; {alter} DROP former"
        ),
        3 => format!("{alter} ALTER {column} DROP DEFAULT, ALTER {column} TYPE {}", table.columns[index].family.ty),
        4 => format!(
            "{alter} ALTER {column} DROP DEFAULT, ALTER {column} TYPE {ty} USING CASE WHEN id > 3 THEN {value} END::{ty}"
        ),
        5 => format!(
            "CREATE TABLE next (LIKE {name} INCLUDING ALL); INSERT INTO next SELECT * FROM {name} WHERE id % 4 > 0;
             DROP TABLE {name}; ALTER TABLE next RENAME TO {name}"
        ),
        6 => format!(
            "{alter} ADD passing int DEFAULT 7; UPDATE {name} SET passing = 8 WHERE id < 5; {alter} DROP passing"
        ),
        _ => {
            return format!("{alter} RENAME {column} TO former; {alter} RENAME former TO {column};\n");
        }
    };
    format!("DROP VIEW {}; {change}; {}", table.view(), table.view_definition())
}

/// Makes it as it first was, so that no seed depends on the one before.
pub fn restoration(table: &Table) -> String {
    format!("DROP TABLE {} CASCADE; {}{}", table.name, table.definition(), table.view_definition())
}
