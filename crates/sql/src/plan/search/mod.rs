//! Which entries of an index a query's conditions can match.
//!
//! ```text
//! index     (shop, placed, id) WHERE state = 'open'
//! query     shop = $1 AND (placed, id) < ($2, $3) AND state = $4
//!
//! branches  shop = $1, placed < $2      shop = $1, placed = $2, id < $3
//! guard     the predicate holds of $4
//! ```
//!
//! A search is planned once, and gives [ranges](ranges) for each execution's values. As with
//! [keys](super::access), those need only *include* the rows that match.

mod counting;
mod estimate;
mod guard;
mod matching;
mod ordering;
mod patterns;
mod predicate;
mod ranges;
mod terms;
mod wanted;

use std::sync::Arc;

use freshet_types::Table;
use freshet_types::database::View;
use freshet_types::index::Interruptible;
use freshet_value::compare::Comparison;

use self::guard::Guard;
use self::matching::Matcher;
pub use self::ordering::Ordered;
pub use self::ranges::Contents;
use self::terms::{Bound, Needle, Question, Test};
use super::access::IsKnown;
use super::walk::{conjuncts, is_same};
use crate::indexes::{Form, KeptIndex, Kind, Part};
use crate::scalar::Expr;

/// An OR with more options than this is left to the filter, unless it is a list of one part's values.
pub const OPTIONS_MAX: usize = 128;

/// A set of conditions, by their positions. Those past its width share the last bit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Used(u128);

impl Used {
    /// Adds the condition at `position`.
    pub fn add(&mut self, position: usize) {
        self.0 |= 1 << position.min(127);
    }

    /// Whether it has every condition that `other` has.
    pub fn includes(self, other: Used) -> bool {
        self.0 & other.0 == other.0
    }

    /// Whether it has any condition that `other` has.
    pub fn overlaps(self, other: Used) -> bool {
        self.0 & other.0 != 0
    }

    /// Whether it has the condition at `position`.
    pub fn has(self, position: usize) -> bool {
        self.0 >> position.min(127) & 1 == 1
    }

    /// Those of its conditions that come before `position`.
    pub fn before(self, position: usize) -> Used {
        Used(self.0 & ((1 << position.min(127)) - 1))
    }

    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

/// A planned search of one index.
#[derive(Clone)]
pub struct Search {
    pub index: Arc<KeptIndex>,
    /// The slot of the table's first column.
    first: usize,
    sought: Sought,
    /// The index has all the rows that are wanted only in an execution for which these hold.
    guards: Vec<Guard>,
    /// How many of the index's first parts have one value in all the rows that are wanted.
    constant_parts: usize,
    /// The conditions that narrow it.
    pub used: Used,
    /// Whether it uses only a part of one of those, which is an OR.
    pub is_loose: bool,
}

#[derive(Clone)]
enum Sought {
    /// The entries that any of these has. There is at least one.
    Branches(Vec<Branch>),
    /// The rows that meet all of these. There is at least one.
    Tokens(Vec<Question>),
}

/// What some conditions, which an AND connects, say of an index's parts.
#[derive(Clone, Default)]
struct Branch {
    /// For each of the first parts, the values that it may have.
    leading: Vec<Vec<Needle>>,
    /// On the part after those.
    bounds: Vec<Bound>,
    /// One of the first parts that may have any value. It has no needles.
    skipped: Option<usize>,
}

/// A branch for each option of an OR.
struct Split {
    branches: Vec<Branch>,
    /// Whether some option has a condition that its branch does not use.
    is_loose: bool,
}

impl Search {
    /// Plans the search for the rows that meet all of `conditions`, in which the table's columns are
    /// numbered from `first`. `None` if the index may lack some of them.
    pub fn plan(
        index: &Arc<KeptIndex>,
        table: &Table,
        first: usize,
        conditions: &[&Expr],
        is_known: IsKnown<'_>,
    ) -> Option<Search> {
        let mut matcher = Matcher { index, first, is_known, guards: Vec::new() };
        let (mut used, mut constant_parts, mut is_loose) = (Used::default(), 0, false);
        for required in &index.predicate {
            used.add(matcher.implying(required, table, conditions)?);
        }
        let sought = if index.kind == Kind::Sorted {
            let plain = Branch::default().extended(&mut matcher, conditions, &mut used);
            constant_parts = plain.leading.iter().take_while(|needles| Needle::is_one(needles)).count();
            let split = conditions.iter().enumerate().find_map(|(position, condition)| {
                Some((position, plain.split_at(condition, &mut matcher, conditions)?))
            });
            Sought::Branches(split.map_or(vec![plain], |(position, split)| {
                used.add(position);
                is_loose = split.is_loose;
                split.branches
            }))
        } else {
            Sought::Tokens(Some(questions(&mut matcher, conditions, &mut used)).filter(|it| !it.is_empty())?)
        };
        Some(Search { index: index.clone(), first, sought, guards: matcher.guards, constant_parts, used, is_loose })
    }

    /// If no condition limits the next part, but one limits the part after that: a search that goes
    /// through each value of the former, as PostgreSQL 18's skip scan does.
    pub fn skipping(&self, conditions: &[&Expr], is_known: IsKnown<'_>) -> Option<Search> {
        let Sought::Branches(branches) = &self.sought else { return None };
        let [branch] = &branches[..] else { return None };
        if !branch.bounds.is_empty() || branch.leading.len() + 2 > self.index.parts.len() {
            return None;
        }
        let mut matcher = Matcher { index: &self.index, first: self.first, is_known, guards: self.guards.clone() };
        let (mut branch, mut used) = (Branch { skipped: Some(branch.leading.len()), ..branch.clone() }, self.used);
        branch.leading.push(Vec::new());
        let sought = Sought::Branches(vec![branch.extended(&mut matcher, conditions, &mut used)]);
        (used != self.used).then(|| Search { index: self.index.clone(), sought, guards: matcher.guards, used, ..*self })
    }

    /// Whether it has to ask the store for the values of one part.
    pub fn skips(&self) -> bool {
        matches!(&self.sought, Sought::Branches(branches) if branches[0].skipped.is_some())
    }

    /// Whether some executions cannot use it.
    pub fn is_conditional(&self) -> bool {
        !self.guards.is_empty() || matches!(self.sought, Sought::Tokens(_)) || self.skips()
    }

    /// Whether it asks for one whole key of a unique index.
    pub fn finds_one_row(&self) -> bool {
        let Sought::Branches(branches) = &self.sought else { return false };
        self.index.is_unique
            && self.constant_parts == self.index.parts.len()
            && branches[0].leading.iter().flatten().all(|needle| !needle.may_be_null())
    }

    /// The expressions that an execution evaluates.
    pub fn values(&self) -> Vec<&Expr> {
        let mut values: Vec<_> = self.guards.iter().flat_map(Guard::values).collect();
        match &self.sought {
            Sought::Tokens(questions) => values.extend(questions.iter().flat_map(Question::values)),
            Sought::Branches(branches) => {
                for Branch { leading, bounds, .. } in branches {
                    values.extend(leading.iter().flatten().filter_map(Needle::value));
                    values.extend(bounds.iter().filter_map(Bound::value));
                }
            }
        }
        values
    }

    /// About how many rows it finds for typical values, in a table that is taken to have `table_rows`.
    pub fn typical_rows(&self, view: &dyn View, table: &Table, table_rows: f64, interrupt: &dyn Interruptible) -> f64 {
        const ROWS_PER_KEY: f64 = 20.0;
        const LIST_LENGTH: f64 = 4.0;
        let branches = match &self.sought {
            Sought::Branches(branches) => branches,
            Sought::Tokens(questions) => {
                let rows = |question: &Question| match &question.test {
                    Test::Within(bounds) => table_rows * bounds.iter().map(Bound::typical_share).product::<f64>(),
                    Test::Among(_) | Test::Operator(..) => 2.0 * ROWS_PER_KEY,
                };
                return questions.iter().map(rows).fold(table_rows, f64::min);
            }
        };
        if self.used.is_empty() {
            return table_rows;
        }
        let rows = |Branch { leading, bounds, .. }: &Branch| {
            let has_nulls = leading.iter().flatten().any(Needle::may_be_null);
            let sampled =
                || self.index.statistics.rows_per_key(self.index.clone(), leading.len(), view, table, interrupt);
            let per_key = match leading.len() {
                0 if self.index.predicate.is_empty() => table_rows,
                0 => sampled().unwrap_or(table_rows / 100.0),
                _ if leading.iter().flatten().all(Needle::may_be_null) => table_rows / 10.0,
                parts if parts == self.index.parts.len() && self.index.is_unique && !has_nulls => 1.0,
                parts => 1.0 + sampled().unwrap_or(ROWS_PER_KEY / parts as f64),
            };
            let lists = leading.iter().filter(|needles| !Needle::is_one(needles)).count();
            let share: f64 = bounds.iter().map(Bound::typical_share).product();
            (per_key * share).max(1.0) * LIST_LENGTH.powi(lists as i32)
        };
        branches.iter().map(rows).sum()
    }
}

impl Branch {
    /// Matches conditions to the next parts in order: values for as long as they last, and then bounds.
    fn extended(mut self, matcher: &mut Matcher<'_>, conditions: &[&Expr], used: &mut Used) -> Branch {
        for part in &matcher.index.parts[self.leading.len()..] {
            match test_of(part, matcher, conditions, used) {
                Some(Test::Among(needles)) => self.leading.push(needles),
                Some(Test::Within(bounds)) => return Branch { bounds, ..self },
                _ => break,
            }
        }
        self
    }

    /// If `condition` is an OR of which every option narrows this branch, a branch for each.
    fn split_at(&self, condition: &Expr, matcher: &mut Matcher<'_>, conditions: &[&Expr]) -> Option<Split> {
        let Expr::Or(options) = condition else { return None };
        if !(1..=OPTIONS_MAX).contains(&options.len()) {
            return None;
        }
        let tie = tie_after(&options[0], conditions);
        let narrowness = |branch: &Branch| (branch.leading.len(), branch.bounds.len());
        let mut is_loose = false;
        let narrowed = |(number, option): (usize, &Expr)| {
            let own = conjuncts(option).into_iter().chain(tie.as_ref().filter(|_| number > 0));
            let all: Vec<_> = conditions.iter().copied().chain(own).collect();
            let mut used = Used::default();
            let branch = Branch::default().extended(matcher, &all, &mut used);
            is_loose |= !(conditions.len()..all.len()).all(|position| used.has(position));
            Some(branch).filter(|it| narrowness(it) > narrowness(self))
        };
        let branches = options.iter().enumerate().map(narrowed).collect::<Option<_>>()?;
        Some(Split { branches, is_loose })
    }
}

/// What the conditions say of a part that is taken whole: its values if they can, and else its bounds.
fn test_of(part: &Part, matcher: &mut Matcher<'_>, conditions: &[&Expr], used: &mut Used) -> Option<Test> {
    let lists = conditions.iter().enumerate().filter_map(|(at, it)| Some((at, matcher.needles(part, it)?)));
    if let Some((position, needles)) = lists.min_by_key(|(_, needles)| !Needle::is_one(needles)) {
        used.add(position);
        return Some(Test::Among(needles));
    }
    let bounds = conditions.iter().enumerate().filter_map(|(at, it)| matcher.bound(part, it).inspect(|_| used.add(at)));
    Some(Vec::from_iter(bounds)).filter(|bounds| !bounds.is_empty()).map(Test::Within)
}

/// All that the conditions ask of an inverted index, whose parts are independent.
fn questions(matcher: &mut Matcher<'_>, conditions: &[&Expr], used: &mut Used) -> Vec<Question> {
    let mut questions = Vec::new();
    for (number, part) in matcher.index.parts.iter().enumerate() {
        let question = |test| Question { part: number, test };
        let Form::Tokens(tokens) = part.form else {
            questions.extend(test_of(part, matcher, conditions, used).map(question));
            continue;
        };
        for (position, condition) in conditions.iter().enumerate() {
            questions.extend(matcher.operator(part, tokens, condition).inspect(|_| used.add(position)).map(question));
        }
    }
    questions
}

/// `(a, b) < (x, y)` is bound as `a <= x AND (a < x OR b < y)`. Given the option `a < x`, this finds
/// that the others matter only where `a = x`.
fn tie_after(option: &Expr, conditions: &[&Expr]) -> Option<Expr> {
    let Expr::Compare { comparison, operands } = option else { return None };
    let with = |comparison| Expr::Compare { comparison, operands: operands.clone() };
    let or_equal = match comparison {
        Comparison::Less => with(Comparison::LessOrEqual),
        Comparison::Greater => with(Comparison::GreaterOrEqual),
        _ => return None,
    };
    conditions.iter().any(|condition| is_same(condition, &or_equal)).then(|| with(Comparison::Equal))
}
