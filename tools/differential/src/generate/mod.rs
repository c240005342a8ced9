//! Random queries that have only one right answer.
//!
//! Nothing in them depends on the order in which rows happen to come: a LIMIT sorts by every column, and a window that
//! counts rows ends its order with unique columns. A value that may be any of its twins (see [`crate::answers`]) is
//! *chosen*. It is compared and shown, but never given to a function, which might tell the twins apart.

mod expressions;
mod groups;
mod indexed;
mod keyed;
mod nested;
mod routines;
mod selects;
mod traps;
mod wrapped;

use rand::Rng;
use rand::rngs::StdRng;

pub use self::routines::{query_with_calls, routines};
pub use self::wrapped::wrapped_query;
use crate::answers::{Expectation, Leeway};
use crate::families::Family;
use crate::indexes::Index;
use crate::patterns::{expand, pick};
use crate::tables::Table;
use crate::writes::Values;

const LONG_PERCENT: u32 = 2;

#[derive(Clone)]
pub struct Query {
    pub sql: String,
    pub expectation: Expectation,
    /// Whatever can fail in it is guarded, so that no error may blame the data.
    pub is_guarded: bool,
}

#[derive(Clone)]
struct Expr {
    sql: String,
    family: &'static Family,
    is_chosen: bool,
}

#[derive(Clone)]
struct Select {
    sql: String,
    /// Named `x1`, `x2` and so on.
    columns: Vec<Expr>,
    is_ordered: bool,
    /// The source cannot be trusted to sort it.
    is_unsortable: bool,
}

/// What an expression may use.
#[derive(Clone, Default)]
struct Scope {
    columns: Vec<Expr>,
    /// Columns that together tell all rows apart, if there are any.
    unique: Option<Vec<String>>,
    /// How many levels of subqueries may still begin here.
    subqueries: u32,
}

struct Generator<'a> {
    dice: &'a mut StdRng,
    values: &'a Values,
    source_version: i32,
    aliases: u32,
    common_tables: Vec<(String, Select)>,
    /// Only if this is set may the dice be thrown for anything that the plain schedule lacks.
    is_rough: bool,
    /// The table that the query begins with, until it has been used.
    long_table: Option<&'static Table>,
    /// Nothing may then take time by the square of a table's rows.
    is_long: bool,
    /// Every table is then reached by its key.
    is_keyed: bool,
    /// A keyed query may then have more than tables in FROM, and be a union.
    is_nested: bool,
    /// Expressions may then call the source's [drawn functions](routines).
    calls_routines: bool,
}

/// `source_version` is the major version of PostgreSQL, some of whose own faults are stepped around.
/// The rough schedule has a `long_table`.
pub fn query(values: &Values, source_version: i32, long_table: Option<&'static Table>, dice: &mut StdRng) -> Query {
    let is_rough = long_table.is_some();
    let long_table = long_table.filter(|_| dice.random_ratio(LONG_PERCENT, 100));
    let is_long = long_table.is_some();
    let mut generator = Generator { long_table, is_long, is_rough, ..Generator::new(values, source_version, dice) };
    let select = match generator.dice.random_range(0..100) {
        choice if is_long => generator.select(&Scope { subqueries: u32::from(choice < 25), ..Scope::default() }, None),
        _ if is_rough && generator.chance(20) => return generator.trap(),
        0..2 => return generator.statistics(),
        2..6 => generator.in_set_order(),
        6..10 => generator.constants(),
        10..22 => generator.read_by_key(),
        22..65 => generator.select(&Scope::default(), None),
        65..90 => generator.select(&Scope { subqueries: 1, ..Scope::default() }, None),
        90..94 => generator.select(&Scope { subqueries: 2, ..Scope::default() }, None),
        _ => generator.with(),
    };
    select.into_query()
}

/// A query of the keyed schedule.
pub fn keyed_query(values: &Values, source_version: i32, dice: &mut StdRng) -> Query {
    let mut generator = Generator { is_keyed: true, ..Generator::new(values, source_version, dice) };
    let subqueries = generator.pick(&[0, 0, 0, 1, 1, 2]);
    generator.select(&Scope { subqueries, ..Scope::default() }, None).into_query()
}

/// A query of the nested schedule.
pub fn nested_query(values: &Values, source_version: i32, dice: &mut StdRng) -> Query {
    let mut generator = Generator { is_keyed: true, is_nested: true, ..Generator::new(values, source_version, dice) };
    let subqueries = generator.pick(&[0, 0, 0, 1, 1, 2]);
    generator.select(&Scope { subqueries, ..Scope::default() }, None).into_query()
}

/// A query of the indexed schedule.
pub fn indexed_query(values: &Values, source_version: i32, indexes: &[Index], dice: &mut StdRng) -> Query {
    Generator::new(values, source_version, dice).indexed(indexes).into_query()
}

impl<'a> Generator<'a> {
    fn new(values: &'a Values, source_version: i32, dice: &'a mut StdRng) -> Generator<'a> {
        let (aliases, common_tables, is_rough, long_table, is_long, is_keyed) = Default::default();
        Generator {
            dice,
            calls_routines: false,
            values,
            source_version,
            aliases,
            common_tables,
            is_rough,
            long_table,
            is_long,
            is_keyed,
            is_nested: false,
        }
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.dice.random_ratio(percent, 100)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        pick(choices, self.dice).clone()
    }

    fn expand(&mut self, pattern: &str) -> String {
        expand(pattern, self.dice)
    }

    fn several<T>(&mut self, count_max: usize, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.dice.random_range(1..=count_max)).map(|_| make(self)).collect()
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("t{}", self.aliases)
    }
}

impl Expr {
    fn exact(sql: String, family: &'static Family) -> Expr {
        Expr { sql, family, is_chosen: false }
    }

    fn chosen(self) -> Expr {
        Expr { is_chosen: self.family.twins.is_some(), ..self }
    }
}

impl Select {
    fn into_query(self) -> Query {
        let leeway =
            |it: &Expr| if it.is_chosen { Leeway::Choice(it.family.twins) } else { Leeway::Order(it.family.twins) };
        let expectation =
            Expectation { columns: self.columns.iter().map(leeway).collect(), is_ordered: self.is_ordered };
        Query { sql: self.sql, expectation, is_guarded: false }
    }

    fn of(columns: Vec<Expr>, quantifier: &str, clauses: &str) -> Select {
        let named: Vec<_> =
            columns.iter().enumerate().map(|(index, it)| format!("{} AS x{}", it.sql, index + 1)).collect();
        Select {
            sql: format!("SELECT {quantifier}{}{clauses}", named.join(", ")),
            columns,
            is_ordered: false,
            is_unsortable: false,
        }
    }
}

/// The same value, in a form that PostgreSQL's planner cannot simplify away. Each `mark` gives another form.
fn unfoldable(sql: &str, mark: usize) -> String {
    format!("CASE WHEN now() > '{}-01-01' THEN {sql} END", 2000 + mark)
}

fn list(exprs: &[Expr]) -> String {
    exprs.iter().map(|expr| &*expr.sql).collect::<Vec<_>>().join(", ")
}
