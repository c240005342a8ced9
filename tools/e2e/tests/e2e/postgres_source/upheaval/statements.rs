//! The statements to draw from. Every table has the columns `id`, `n`, `body` and `mood`, and others come and go.

use rand::prelude::*;
use tokio_postgres::Client;

use super::WRITERS;
use super::record::Rows;

pub const TABLES: [&str; 8] = ["t0", "t1", "t2", "t3", "t4", "t5", "t6", "t7"];
/// A row keeps to its writer's range of ids.
const IDS_PER_WRITER: u64 = 2000;
const IDS: u64 = WRITERS * IDS_PER_WRITER;
const MOODS_MAX: usize = 20;
const OTHER_COLUMNS: [&str; 4] = ["a", "b", "c", "d"];

/// How the source identifies a table's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    PrimaryKey,
    UniqueIndex,
    FullWithKey,
    /// With equal rows among the others.
    FullWithoutKey,
    /// By a primary key, in two partitions.
    Partitioned,
    None,
}

impl Identity {
    pub const ALL: [Identity; 6] = {
        use Identity::*;
        [PrimaryKey, UniqueIndex, FullWithKey, FullWithoutKey, Partitioned, None]
    };
}

pub struct Description {
    pub identity: Identity,
    /// Those of [`OTHER_COLUMNS`] that it has, but for the generated ones.
    plain: Vec<String>,
    generated: Vec<String>,
    /// The labels of its enum, in order.
    moods: Vec<String>,
}

/// It reads only the catalog, and so takes no lock on the table.
pub async fn describe(client: &Client, table: &str) -> Option<Description> {
    let columns = "SELECT string_agg(attname, ' ') FROM pg_attribute WHERE attrelid = c.oid AND length(attname) = 1 AND attname <> 'n'";
    let query = format!(
        "SELECT relkind::text || relreplident::text || (SELECT count(*) FROM pg_index WHERE indrelid = c.oid),
                ({columns} AND attgenerated = ''), ({columns} AND attgenerated <> ''),
                (SELECT string_agg(enumlabel, ' ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = '{table}_mood'::regtype)
         FROM pg_class c WHERE relname = '{table}'"
    );
    let row = Rows::of(client, &query).await.unwrap().rows.pop()?;
    let words = |column: usize| row[column].iter().flat_map(|all| all.split(' ')).map(str::to_owned).collect();
    let identity = match row[0].as_deref().unwrap() {
        "rd1" => Identity::PrimaryKey,
        "ri1" => Identity::UniqueIndex,
        "rf1" => Identity::FullWithKey,
        "rf0" => Identity::FullWithoutKey,
        "pd1" => Identity::Partitioned,
        "rd0" => Identity::None,
        other => panic!("{table} is of the kind {other}"),
    };
    Some(Description { identity, plain: words(1), generated: words(2), moods: words(3) })
}

pub fn types() -> String {
    let types = TABLES.iter().map(|table| format!("CREATE TYPE {table}_mood AS ENUM ('low', 'high');"));
    types.chain(["CREATE SCHEMA elsewhere;".into()]).collect()
}

/// Rows for the ids `g`. One in ten has a body that is stored out of line.
fn values(table: &str, salt: u32) -> String {
    format!(
        "g, {salt}, repeat(md5((g + {salt})::text), CASE g % 10 WHEN 0 THEN 70 ELSE 1 END), enum_first(NULL::{table}_mood)"
    )
}

fn fill(table: &str, into: &str, rows: u64) -> String {
    let values = values(table, rows as u32);
    format!(
        "INSERT INTO {into} (id, n, body, mood) SELECT {values} FROM generate_series(0, {IDS} - 1, {}) g;",
        IDS / rows
    )
}

pub fn create(table: &str, identity: Identity) -> String {
    create_as(table, table, identity, 500, 0)
}

pub fn create_any(table: &str, dice: &mut StdRng) -> String {
    create_as(table, table, *Identity::ALL.choose(dice).unwrap(), dice.random_range(10..2000), dice.random())
}

/// `serial` keeps the names of indexes and partitions apart from those of an earlier table.
fn create_as(table: &str, name: &str, identity: Identity, rows: u64, serial: u32) -> String {
    let (partitioning, rest) = match identity {
        Identity::Partitioned => (
            "PARTITION BY RANGE (id)",
            format!(
                "ALTER TABLE {name} ADD PRIMARY KEY (id);
                 CREATE TABLE {table}_low_{serial} PARTITION OF {name} FOR VALUES FROM (0) TO (3000);
                 CREATE TABLE {table}_high_{serial} PARTITION OF {name} FOR VALUES FROM (3000) TO (MAXVALUE);"
            ),
        ),
        _ => ("", identify(table, name, identity, serial)),
    };
    format!(
        "CREATE TABLE {name} (id int NOT NULL, n int, body text, mood {table}_mood) {partitioning};
         ALTER TABLE {name} ALTER body SET STORAGE EXTERNAL; {rest} {}",
        fill(table, name, rows)
    )
}

/// For a table that has no index, and no equal ids.
fn identify(table: &str, name: &str, identity: Identity, serial: u32) -> String {
    let index = format!("{table}_key_{serial}");
    let alteration = match identity {
        Identity::PrimaryKey => format!("ADD CONSTRAINT {index} PRIMARY KEY (id), REPLICA IDENTITY DEFAULT"),
        Identity::UniqueIndex => {
            format!("ADD CONSTRAINT {index} UNIQUE (id); ALTER TABLE {name} REPLICA IDENTITY USING INDEX {index}")
        }
        Identity::FullWithKey => format!("ADD CONSTRAINT {index} PRIMARY KEY (id), REPLICA IDENTITY FULL"),
        Identity::FullWithoutKey => "REPLICA IDENTITY FULL".into(),
        Identity::Partitioned | Identity::None => return String::new(),
    };
    format!("ALTER TABLE {name} {alteration};")
}

pub fn write(table: &str, found: &Description, writer: u64, is_job: bool, dice: &mut StdRng) -> String {
    let (rows, salt) =
        (if is_job { dice.random_range(300..1000) } else { dice.random_range(1..60) }, dice.random_range(0..1000));
    let first = writer * IDS_PER_WRITER + dice.random_range(0..IDS_PER_WRITER / 2 - rows + 1);
    let (last, half) = (first + rows - 1, IDS_PER_WRITER / 2);
    let ([these, those], mood) =
        ([0, half].map(|by| format!("id BETWEEN {} AND {}", first + by, last + by)), found.moods.choose(dice).unwrap());
    let is_keyless = matches!(found.identity, Identity::FullWithoutKey | Identity::None);
    match (dice.random_range(0..12), found.plain.choose(dice)) {
        (0..3, _) => format!(
            "INSERT INTO {table} (id, n, body, mood) SELECT {} FROM generate_series({first}, {last}) g
             WHERE g NOT IN (SELECT id FROM {table} WHERE {these})",
            values(table, salt)
        ),
        (3, _) if is_keyless => {
            format!("INSERT INTO {table} (id, n, body) SELECT {first}, 0, 'equal' FROM generate_series(1, 3)")
        }
        (4, _) if is_keyless => {
            format!("DELETE FROM {table} WHERE ctid IN (SELECT min(ctid) FROM {table} WHERE {these} GROUP BY id)")
        }
        (4 | 5, _) => format!("DELETE FROM {table} WHERE {these}"),
        (6, _) => format!("DELETE FROM {table} WHERE {those}; UPDATE {table} SET id = id + {half} WHERE {these}"),
        (7, _) => {
            format!("DELETE FROM {table} WHERE {these}; UPDATE {table} SET id = id - {half}, n = {salt} WHERE {those}")
        }
        (8, _) => {
            format!("UPDATE {table} SET body = repeat(md5('{salt}'), 1 + id % 3 * 40), mood = '{mood}' WHERE {these}")
        }
        (9, Some(column)) => format!("UPDATE {table} SET {column} = '{salt}' WHERE {these}"),
        _ => format!("UPDATE {table} SET n = n + 1 WHERE {these} OR {those}"),
    }
}

pub fn migration(table: &str, found: &Description, dice: &mut StdRng) -> String {
    let is_free = |name: &&&str| !found.plain.iter().chain(&found.generated).any(|taken| taken == **name);
    let (new, old) = (OTHER_COLUMNS.iter().filter(is_free).choose(dice), found.plain.choose(dice));
    let (ty, serial) =
        (["int", "bigint", "text", "varchar(20)", "numeric(12, 2)"].choose(dice).unwrap(), dice.random::<u32>());
    let alter = format!("ALTER TABLE {table}");
    let has_index = matches!(found.identity, Identity::PrimaryKey | Identity::UniqueIndex | Identity::FullWithKey);
    match (dice.random_range(0..28), new, old) {
        (0, Some(new), _) => format!("{alter} ADD {new} {ty}"),
        (1, Some(new), _) => format!("{alter} ADD {new} {ty} DEFAULT '{}'", serial % 100),
        (2, Some(new), _) => format!("{alter} ADD {new} int DEFAULT (random() * 100)::int"),
        (3 | 4, Some(new), _) => format!("{alter} ADD {new} {ty}; UPDATE {table} SET {new} = id"),
        (5, Some(new), _) => format!("{alter} ADD {new} int GENERATED ALWAYS AS (n * 2 + length(body)) STORED"),
        (6, Some(new), Some(old)) => format!("{alter} RENAME {old} TO {new}"),
        (7, _, Some(old)) => format!("{alter} DROP {old}, ADD {old} {ty}"),
        (8, _, Some(old)) => format!("{alter} ALTER {old} DROP DEFAULT, ALTER {old} TYPE {ty} USING id + 1"),
        (9, _, Some(old)) => format!("{alter} ALTER {old} DROP DEFAULT, ALTER {old} TYPE text"),
        (10, _, Some(old)) => format!("{alter} ALTER {old} SET DEFAULT '{}'", serial % 100),
        (11, ..) if found.plain.len() >= 2 => {
            let (one, other) = (&found.plain[0], &found.plain[1]);
            format!("{alter} RENAME {one} TO z; {alter} RENAME {other} TO {one}; {alter} RENAME z TO {other}")
        }
        (12, ..) => format!("TRUNCATE {table}; {}", fill(table, table, dice.random_range(10..2000))),
        (13, ..) => {
            let create = create_as(table, &format!("{table}_new"), *Identity::ALL.choose(dice).unwrap(), 1000, serial);
            format!("{create} DROP TABLE {table}; ALTER TABLE {table}_new RENAME TO {table}")
        }
        (14, ..) => format!("DROP TABLE {table}"),
        (15, ..) => format!("ALTER TYPE {table}_mood RENAME VALUE '{}' TO 'm{serial}'", found.moods.choose(dice).unwrap()),
        (16, ..) => format!("{alter} RENAME TO {table}_away; UPDATE {table}_away SET n = -n; ALTER TABLE {table}_away RENAME TO {table}"),
        (20, Some(new), _) => {
            let long: String = (0..300).map(|_| format!("{:08x}", dice.random::<u32>())).collect();
            format!("DELETE FROM {table} WHERE id % 16 > 0; {alter} ADD {new} text DEFAULT '{long}'")
        }
        (21, ..) => format!("{alter} SET SCHEMA elsewhere; DELETE FROM elsewhere.{table} WHERE id % 7 = 0; ALTER TABLE elsewhere.{table} SET SCHEMA public"),
        (25, ..) if has_index => with_its_index(table, &format!("CLUSTER {table} USING %I")),
        (26, ..) if found.identity == Identity::PrimaryKey => {
            let (drop_key, load) = (with_its_index(table, &format!("{alter} DROP CONSTRAINT %I")), fill(table, table, 2000));
            format!("TRUNCATE {table}; {drop_key}; {load} {}", identify(table, table, Identity::PrimaryKey, serial))
        }
        (27, ..) => format!("TRUNCATE {table}; {} TRUNCATE {table}; {}", fill(table, table, 2000), fill(table, table, 700)),
        (17..20, ..) if found.identity == Identity::Partitioned => change_partition(table, serial, dice),
        (17 | 18, ..) => format!(
            "DO $$ DECLARE key name; BEGIN
                 {alter} REPLICA IDENTITY FULL;
                 FOR key IN SELECT conname FROM pg_constraint WHERE conrelid = '{table}'::regclass AND contype IN ('p', 'u')
                 LOOP EXECUTE format('{alter} DROP CONSTRAINT %I', key); END LOOP;
             END $$;
             DELETE FROM {table} WHERE id IN (SELECT id FROM {table} GROUP BY id HAVING count(*) > 1); {}",
            identify(table, table, *Identity::ALL[..4].choose(dice).unwrap(), serial)
        ),
        _ => match found.plain.iter().chain(&found.generated).choose(dice) {
            Some(column) => format!("{alter} DROP {column}"),
            None => format!("{alter} ALTER n SET STATISTICS {}", serial % 100),
        },
    }
}

/// Runs `statement` with the name of the table's only index in place of its `%I`.
fn with_its_index(table: &str, statement: &str) -> String {
    format!(
        "DO $$ BEGIN EXECUTE (SELECT format('{statement}', relname) FROM pg_index JOIN pg_class ON oid = indexrelid
                              WHERE indrelid = '{table}'::regclass); END $$"
    )
}

/// What cannot share a transaction with writes to the table.
pub fn maintenance(table: &str, found: &Description, dice: &mut StdRng) -> String {
    match dice.random_range(0..4) {
        0 if found.moods.len() < MOODS_MAX => {
            let (new, old) = (dice.random::<u32>(), found.moods.choose(dice).unwrap());
            format!("ALTER TYPE {table}_mood ADD VALUE 'm{new}' BEFORE '{old}'")
        }
        1 => format!("REINDEX TABLE {table}"),
        _ => format!("VACUUM FULL {table}"),
    }
}

/// Of the lower of its two partitions.
fn change_partition(table: &str, serial: u32, dice: &mut StdRng) -> String {
    let bounds = "FOR VALUES FROM (0) TO (3000)";
    let change = match dice.random_range(0..3) {
        0 => "TRUNCATE %1$s".to_owned(),
        1 => format!("DROP TABLE %1$s; CREATE TABLE {table}_low_{serial} PARTITION OF {table} {bounds}"),
        _ => format!(
            "ALTER TABLE {table} DETACH PARTITION %1$s; UPDATE %1$s SET n = n + 100; ALTER TABLE {table} ATTACH PARTITION %1$s {bounds}"
        ),
    };
    format!(
        "DO $$ BEGIN EXECUTE (SELECT format('{change}', inhrelid::regclass) FROM pg_inherits
                              WHERE inhparent = '{table}'::regclass AND inhrelid::regclass::text LIKE '%low%'); END $$"
    )
}
