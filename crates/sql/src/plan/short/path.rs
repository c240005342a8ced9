//! One of the alternatives that a [way](super::way) has: the primary key, an index, or several of
//! those for an OR.

use std::sync::Arc;

use freshet_types::Table;
use freshet_types::database::View;
use freshet_value::compare::Comparison;

use crate::indexes::TableIndexes;
use crate::plan::access::{Access, IsKnown};
use crate::plan::search::{OPTIONS_MAX, Ordered, Search, Used};
use crate::plan::walk::{conjuncts, each_part, is_same};
use crate::quote::quote_name;
use crate::scalar::Expr;
use crate::statement::Context;

/// Plans are kept while tables grow, so every table is planned as though it had this many rows.
const TABLE_ROWS: f64 = 1e6;
/// Each optional condition has every index matched again.
const OPTIONAL_MAX: usize = 16;

/// The session and the snapshot for which a plan is made.
#[derive(Clone, Copy)]
pub struct Planning<'a> {
    pub context: &'a Context,
    pub view: &'a dyn View,
}

/// A table that a loop is to read.
pub struct Target<'a> {
    pub table: &'a Arc<Table>,
    /// The slot of the table's first column.
    pub first: usize,
    /// Every row that is wanted meets all of these.
    pub conditions: &'a [&'a Expr],
    pub is_known: IsKnown<'a>,
    pub planning: Planning<'a>,
}

/// Some reads that together find all of a target's rows.
#[derive(Default)]
pub struct Path {
    /// The path has each row that any of these finds, once.
    pub legs: Vec<Leg>,
    /// The conditions that narrow it.
    pub used: Used,
    /// About how many rows it has for typical values.
    pub rows: f64,
    pub sequence: Sequence,
    /// Whether its entries may be counted, once one has met the conditions.
    pub is_countable: bool,
    /// An execution for which any of these is true cannot take it.
    pub unless: Vec<Expr>,
}

/// One read of a path.
pub enum Leg {
    Key(Access),
    Index(Search),
}

/// How a path's rows get into the order that its way has promised.
#[derive(Default)]
pub enum Sequence {
    /// None has been promised.
    #[default]
    Any,
    ByKey,
    ByIndex(Ordered),
    /// They are all read first, and sorted.
    Sorted,
}

/// A condition that a parameter can switch off, such as `$1 IS NULL OR id > $1`.
struct Optional {
    /// Among the target's conditions.
    position: usize,
    condition: Expr,
    /// Any of these switches it off.
    unless: Vec<Expr>,
}

impl Optional {
    fn of(position: usize, condition: &Expr, is_known: IsKnown<'_>) -> Option<Optional> {
        let (unless, mut rest): (Vec<_>, Vec<_>) = match condition {
            Expr::Or(options) if options.len() <= OPTIONAL_MAX => options.iter().cloned().partition(is_known),
            // `column = coalesce($1, column)`
            Expr::Compare { comparison: Comparison::Equal, operands }
                if let [column, Expr::Coalesce(values)] = &**operands
                    && let [value, otherwise] = &values[..]
                    && is_same(column, otherwise)
                    && is_known(value) =>
            {
                let operands = Box::new([column.clone(), value.clone()]);
                (
                    vec![Expr::IsNull(Box::new(value.clone()))],
                    vec![Expr::Compare { comparison: Comparison::Equal, operands }],
                )
            }
            _ => return None,
        };
        let condition = if rest.len() > 1 { Expr::Or(rest) } else { rest.pop()? };
        (!unless.is_empty()).then_some(Optional { position, condition, unless })
    }
}

impl Path {
    /// The path by the primary key, and then one for each index that has all the target's rows.
    pub fn each_simple(target: &Target<'_>, indexes: Option<&TableIndexes>) -> Vec<Path> {
        let Target { table, first, conditions, is_known, planning } = *target;
        let mut paths = vec![Path::by_key(target)];
        if matches!(&paths[0].legs[0], Leg::Key(access) if access.is_one_key()) {
            return paths;
        }
        for index in indexes.iter().flat_map(|indexes| indexes.kept()) {
            if let Some(search) = Search::plan(index, table, first, conditions, is_known) {
                let (used, rows) =
                    (search.used, search.typical_rows(planning.view, table, TABLE_ROWS, &planning.context.interrupt));
                let skipping = search.skipping(conditions, is_known);
                paths.push(Path { legs: vec![Leg::Index(search)], used, rows, ..Path::default() });
                // It may turn out impossible, so it is weighed last, and no join is ordered by it.
                paths.extend(skipping.map(|it| Path {
                    used: it.used,
                    rows: TABLE_ROWS * 0.95,
                    legs: vec![Leg::Index(it)],
                    ..Path::default()
                }));
            }
        }
        paths
    }

    fn by_key(target: &Target<'_>) -> Path {
        let Target { table, first, conditions, is_known, .. } = *target;
        let access = Access::choose(table, first, conditions, is_known);
        let (key, mut used) = (&table.primary_key[..access.key_columns()], Used::default());
        for (position, condition) in conditions.iter().enumerate() {
            let (mut reads_key, mut reads_others) = (false, false);
            each_part(condition, &mut |node| match *node {
                Expr::Column(slot) if key.iter().any(|column| first + column == slot) => reads_key = true,
                Expr::Column(slot) => reads_others |= (first..first + table.columns.len()).contains(&slot),
                _ => {}
            });
            if reads_key && !reads_others {
                used.add(position);
            }
        }
        Path { used, rows: access.guessed_rows(TABLE_ROWS), legs: vec![Leg::Key(access)], ..Path::default() }
    }

    /// If the condition at `position` is an OR, and each option has a narrow path, the union of those.
    pub fn union(position: usize, target: &Target<'_>, indexes: Option<&TableIndexes>) -> Option<Path> {
        let Expr::Or(options) = target.conditions[position] else { return None };
        if options.len() > OPTIONS_MAX {
            return None;
        }
        let mut union = Path::default();
        union.used.add(position);
        for option in options {
            let (mut conditions, mut own) = (conjuncts(option), Used::default());
            (0..conditions.len()).for_each(|position| own.add(position));
            conditions.extend(target.conditions.iter().filter(|other| !matches!(other, Expr::Or(_))));
            let paths = Path::each_simple(&Target { conditions: &conditions, ..*target }, indexes);
            let narrowed = paths.into_iter().filter(|path| path.used.overlaps(own));
            let best = narrowed.min_by(|left, right| left.rows.total_cmp(&right.rows))?;
            union.legs.extend(best.legs);
            union.rows += best.rows;
        }
        Some(union)
    }

    /// The paths that are open to an execution in which some optional conditions apply: each of them
    /// by itself, and all together.
    pub fn each_optional(target: &Target<'_>, indexes: Option<&TableIndexes>) -> Vec<Path> {
        let conditions = target.conditions.iter().enumerate();
        let all: Vec<_> =
            conditions.filter_map(|(at, it)| Optional::of(at, it, target.is_known)).take(OPTIONAL_MAX).collect();
        let mut paths = Vec::new();
        for applied in all.chunks(1).chain((all.len() > 1).then_some(&all[..])) {
            let (mut conditions, mut origins) = (target.conditions.to_vec(), Vec::new());
            for optional in applied {
                for conjunct in conjuncts(&optional.condition) {
                    origins.push((conditions.len(), optional));
                    conditions.push(conjunct);
                }
            }
            for mut path in Path::each_simple(&Target { conditions: &conditions, ..*target }, indexes) {
                let used = path.used;
                path.used = used.before(target.conditions.len());
                origins.iter().filter(|(at, _)| used.has(*at)).for_each(|(_, it)| path.used.add(it.position));
                path.unless = applied.iter().flat_map(|optional| optional.unless.clone()).collect();
                paths.extend(applied.iter().all(|optional| path.used.has(optional.position)).then_some(path));
            }
        }
        paths
    }

    /// The expressions that are evaluated when it is opened.
    pub fn values(&self) -> impl Iterator<Item = &Expr> {
        self.legs.iter().flat_map(Leg::values).chain(&self.unless)
    }

    fn is_conditional(&self) -> bool {
        !self.unless.is_empty()
            || self.legs.iter().any(|leg| matches!(leg, Leg::Index(search) if search.is_conditional()))
    }

    /// The search, if the path goes by one index.
    pub fn search(&self) -> Option<&Search> {
        if let [Leg::Index(search)] = &self.legs[..] { Some(search) } else { None }
    }

    /// Whether it reads any index.
    pub fn uses_index(&self) -> bool {
        self.legs.iter().any(|leg| matches!(leg, Leg::Index(_)))
    }

    /// Whether its rows come in the promised order as they are read.
    pub fn is_ordered(&self) -> bool {
        matches!(self.sequence, Sequence::ByKey | Sequence::ByIndex(_))
    }

    /// Whether every execution can use it, and will find one row at most.
    pub fn finds_one_row(&self) -> bool {
        self.search().is_some_and(Search::finds_one_row) && !self.is_conditional()
    }

    /// Whether this path is as good as `other` for any values, so that no execution need weigh that.
    pub fn supersedes(&self, other: &Path) -> bool {
        let is_loose = self.legs.len() > 1 || self.search().is_some_and(|search| search.is_loose);
        self.finds_one_row()
            || !self.is_conditional()
                && !is_loose
                && self.used.includes(other.used)
                && self.sortedness() >= other.sortedness()
    }

    /// How many of the sort keys its rows come by.
    fn sortedness(&self) -> usize {
        match &self.sequence {
            Sequence::Sorted => 0,
            Sequence::ByIndex(ordered) if !ordered.has_all_keys => ordered.parts.len(),
            _ => usize::MAX,
        }
    }

    /// The path in EXPLAIN. `on` names the table.
    pub fn describe(&self, table: &Table, on: &str) -> String {
        let is_backward = matches!(&self.sequence, Sequence::ByIndex(ordered) if ordered.is_backward);
        let describe =
            |(number, leg): (usize, &Leg)| leg.describe(table, if number == 0 { on } else { "" }, is_backward);
        let legs = Vec::from_iter(self.legs.iter().enumerate().map(describe)).join(" + ");
        match &self.sequence {
            Sequence::Sorted => legs + ", sorted",
            Sequence::ByIndex(ordered) if !ordered.has_all_keys => legs + ", ties sorted",
            _ => legs,
        }
    }
}

impl Leg {
    fn values(&self) -> Vec<&Expr> {
        match self {
            Leg::Key(access) => access.values().collect(),
            Leg::Index(search) => search.values(),
        }
    }

    fn describe(&self, table: &Table, on: &str, is_backward: bool) -> String {
        let direction = |is_backward| if is_backward { " Backward" } else { "" };
        match self {
            Leg::Index(search) => {
                let kind = if search.skips() { "Index Skip Scan" } else { "Index Scan" };
                format!("{kind}{} using {}{on}", direction(is_backward), quote_name(&search.index.name))
            }
            Leg::Key(access) => {
                let key = table.primary_key.iter().take(access.key_columns());
                let names: Vec<_> = key.map(|&column| quote_name(&table.columns[column].name)).collect();
                let columns = if names.is_empty() { String::new() } else { format!(" ({})", names.join(", ")) };
                format!("{}{}{on}{columns}", access.name(), direction(access.descending))
            }
        }
    }
}
