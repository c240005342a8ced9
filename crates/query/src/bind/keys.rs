//! What GROUP BY groups by. ROLLUP, CUBE and GROUPING SETS group by several subsets of the keys.

use datafusion::logical_expr::Expr;
use freshet_sql::error::syntax_error;
use freshet_sql::plan::clauses::grouping_sets;
use freshet_sql::statement::check_width;
use freshet_types::{SqlError, SqlResult, Type};
use sqlparser::ast::{self, GroupByExpr};

use super::limits::{GROUPING_SETS_MAX, at_most};
use super::order::named_output;
use super::relation::{Attribute, Typed};
use super::scope::Clause;
use super::spelling::{is_name_or_literal, spelling, two_spellings};
use super::unnest::has_subquery;
use super::{Binder, aggregate, identifier, window};
use crate::functions::numbered_copy::numbered_copy;

/// `grouping` gives one bit of an int for each.
const GROUPING_ARGUMENTS_MAX: usize = 31;

pub struct GroupKeys {
    pub keys: Vec<Key>,
    /// Indexes into `keys`.
    pub sets: Vec<Vec<usize>>,
    /// Values that are several keys. Only those keys' own outputs may use them.
    pub ambiguous: Vec<Expr>,
    /// The outputs that it names, by their place or their name.
    pub named: Vec<usize>,
}

#[derive(PartialEq)]
pub struct Key {
    pub value: Typed,
    /// The output that it is, if any. In `SELECT k AS a, k AS b … GROUP BY a, ROLLUP (b)` one value is two keys.
    output: Option<usize>,
}

impl GroupKeys {
    /// All rows are one group.
    pub fn none() -> GroupKeys {
        GroupKeys { keys: Vec::new(), sets: vec![Vec::new()], ambiguous: Vec::new(), named: Vec::new() }
    }

    fn index_of(&mut self, key: Key) -> SqlResult<usize> {
        let index = self.keys.iter().position(|known| *known == key).unwrap_or_else(|| {
            self.keys.push(key);
            self.keys.len() - 1
        });
        check_width(self.keys.len()).map(|()| index)
    }

    /// Leaves no two keys with the same expression. Under one grouping set such keys are as good as one. Under several, one
    /// may be NULL where another is not, so each becomes a copy of its own, and so does its output.
    fn separate(&mut self, outputs: &mut [(String, Typed)]) -> SqlResult<()> {
        let exprs: Vec<_> = self.keys.iter().map(|key| key.value.expr.clone()).collect();
        if let [set] = &mut self.sets[..] {
            let mut is_first = exprs.iter().enumerate().map(|(index, expr)| !exprs[..index].contains(expr));
            self.keys.retain(|_| is_first.next() == Some(true));
            *set = (0..self.keys.len()).collect();
            return Ok(());
        }
        for Key { value, output } in &mut self.keys {
            if exprs.iter().filter(|expr| **expr == value.expr).count() > 1 {
                let output = output.ok_or_else(ambiguous_key)?;
                self.ambiguous.push(value.expr.clone());
                value.expr = numbered_copy(value.expr.clone(), output);
                outputs[output].1.expr = value.expr.clone();
            }
        }
        Ok(())
    }
}

pub fn ambiguous_key() -> SqlError {
    SqlError::unsupported("another use of a value that is two keys of grouping sets")
        .with_hint("Give each key a name of its own in a subquery.")
}

impl Binder<'_> {
    /// `None` if there is no GROUP BY.
    pub fn group_keys(
        &mut self,
        group_by: &GroupByExpr,
        outputs: &mut [(String, Typed)],
    ) -> SqlResult<Option<GroupKeys>> {
        let items = match group_by {
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            _ => return Err(SqlError::unsupported(group_by)),
        };
        let mut keys = GroupKeys::none();
        let mut written = Vec::new();
        let bind = |exprs: &[ast::Expr]| -> SqlResult<Vec<usize>> {
            let indexes = exprs.iter().map(|expr| {
                let key = self.group_key(expr, outputs, &mut keys.named)?;
                keys.index_of(key)
            });
            let indexes = indexes.collect::<SqlResult<Vec<_>>>()?;
            written.extend(indexes.iter().copied().zip(exprs.iter().cloned()));
            Ok(indexes)
        };
        keys.sets = grouping_sets(items, bind, |count| at_most(count, GROUPING_SETS_MAX, "grouping sets"))?;
        // `k` and `+k` would be two keys. A name or a number may only stand for an output.
        for (index, expr) in written.iter().filter(|(_, expr)| keys.sets.len() > 1 && !is_name_or_literal(expr)) {
            if written.iter().any(|(other, it)| other == index && spelling(it.clone()) != spelling(expr.clone())) {
                return Err(two_spellings());
            }
        }
        // No two subqueries are bound alike, so the same one in the select list would not become NULL with its key.
        if keys.sets.len() > 1 && keys.keys.iter().any(|key| key.output.is_none() && has_subquery(&key.value.expr)) {
            return Err(SqlError::unsupported("a subquery as a key of grouping sets")
                .with_hint("Put it in the select list, and group by its position."));
        }
        keys.separate(outputs)?;
        Ok((!items.is_empty()).then_some(keys))
    }

    /// Here a bare name is a column's before it is an output's.
    fn group_key(
        &mut self,
        expr: &ast::Expr,
        outputs: &[(String, Typed)],
        all_named: &mut Vec<usize>,
    ) -> SqlResult<Key> {
        let mut bare = expr;
        while let ast::Expr::Nested(inner) = bare {
            bare = inner;
        }
        let is_column = matches!(bare, ast::Expr::Identifier(name)
            if self.may_mean_excluded(&identifier(name))
                || self.scope().attributes.iter().any(|column| !column.is_later && column.name == identifier(name)));
        let named = if is_column { None } else { named_output(expr, outputs, "GROUP BY")? };
        let named = named.or_else(|| self.repeated_output(expr).filter(|&index| index < outputs.len()));
        all_named.extend(named);
        let value = match named {
            Some(index) => outputs[index].1.clone(),
            None => self.in_clause(Clause::Rows("GROUP BY"), |binder| binder.expr(expr))?,
        };
        let used = value.expr.column_refs();
        let uses = |calls: &[(Attribute, Expr)]| calls.iter().any(|(result, _)| used.contains(&result.id));
        if uses(&self.scope().aggregates) {
            return Err(aggregate::misplaced("GROUP BY"));
        }
        if uses(&self.scope().windows) {
            return Err(window::misplaced("GROUP BY"));
        }
        Ok(Key { output: named.or_else(|| outputs.iter().position(|output| output.1 == value)), value })
    }

    /// `grouping(a, b)`, which says which keys a row's set leaves out.
    pub fn grouping(&mut self, args: &[&ast::Expr]) -> SqlResult<Typed> {
        if let Clause::Rows(clause) = self.scope().clause {
            return Err(aggregate::misplaced(clause));
        }
        if !(1..=GROUPING_ARGUMENTS_MAX).contains(&args.len()) {
            return Err(syntax_error(format!("GROUPING takes 1 to {GROUPING_ARGUMENTS_MAX} arguments")));
        }
        let args = args.iter().map(|arg| Ok(self.expr(arg)?.expr)).collect::<SqlResult<_>>()?;
        let result = self.attribute("grouping", Type::Int4);
        self.scope().groupings.push((result.clone(), args));
        Ok(result.typed())
    }
}
