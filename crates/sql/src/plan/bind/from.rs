//! FROM, and the names that it gives to columns.

use freshet_types::{SqlError, SqlResult};
use freshet_value::locale::Derivation;
use freshet_value::typing::is_collatable;
use sqlparser::ast::{self, JoinConstraint, JoinOperator};

use super::QueryBinder;
use crate::error::{ambiguous_column, check_replicated};
use crate::lookup::{Allowed, Found};
use crate::namespace::{Reference, is_only};
use crate::plan::output::Item;
use crate::plan::reads::TableRead;
use crate::plan::refuse;
use crate::plan::simple_query::Named;
use crate::plan::tree::{Joined, Slot};
use crate::scalar::{Expr, Typed, identifier};

/// In a whole statement. Choosing their order takes time by the square of this.
const TABLES_MAX: usize = 32;

impl QueryBinder<'_> {
    /// Binds FROM into the current level.
    ///
    /// `a, b LEFT JOIN c ON p` becomes `(a CROSS JOIN b) LEFT JOIN c ON p`. That has the same rows,
    /// since `p` cannot name `a`.
    pub(super) fn tables(&mut self, from: &[ast::TableWithJoins]) -> SqlResult<()> {
        for item in from {
            let level = self.level();
            level.hidden_tables = level.tables.len();
            self.add_table(&item.relation, false)?;
            for join in &item.joins {
                use JoinConstraint::On;
                let (is_left_joined, on) = match &join.join_operator {
                    JoinOperator::Join(On(on)) | JoinOperator::Inner(On(on)) => (false, Some(on)),
                    JoinOperator::Left(On(on)) | JoinOperator::LeftOuter(On(on)) => (true, Some(on)),
                    JoinOperator::CrossJoin(JoinConstraint::None) => (false, None),
                    _ => return Err(SqlError::unsupported("this kind of join here")),
                };
                self.add_table(&join.relation, is_left_joined)?;
                let on = self.conditions(on)?;
                self.level().tables.last_mut().expect("it was just added").on = on;
            }
        }
        self.level().hidden_tables = 0;
        Ok(())
    }

    fn add_table(&mut self, factor: &ast::TableFactor, is_left_joined: bool) -> SqlResult<()> {
        let named = Named::of_factor(factor)?;
        refuse(&[
            (named.arguments.is_some(), "a function in FROM here"),
            (named.alias.is_some_and(|alias| alias.at.is_some()), "this alias"),
            (self.reads.len() == TABLES_MAX, "so many tables here"),
        ])?;
        let name = Reference::within(named.name, self.context.database_name())?;
        let Some(Allowed { found: Found::Stored(table), .. }) = name.find(self.context, self.view)? else {
            return Err(SqlError::unsupported("anything but a stored table here"));
        };
        let first = self.slots.len();
        self.slots.resize(first + table.columns.len(), Slot::Column { is_used: false });
        let alias = named.alias.map(|alias| identifier(&alias.name).into_owned());
        let joined =
            Joined { table: table.clone(), alias, slots: first..self.slots.len(), is_left_joined, on: Vec::new() };
        let own_name =
            Reference { schema: None, table: joined.alias.as_deref().map_or(table.names().table, Into::into) };
        refuse(&[
            (!table.children.is_empty() && !is_only(named.name), "a table with descendants here"),
            (table.has_computed_columns(), "a table with computed columns here"),
            (self.level().tables.iter().any(|other| is_named(other, &own_name)), "two tables of one name here"),
        ])?;
        self.level().tables.push(joined);
        self.reads.push((TableRead { name: name.into_owned(), table, is_used: Vec::new() }, first));
        Ok(())
    }

    /// The column that a name means. The innermost query that has the name, or its qualifier, decides.
    pub(super) fn column(&mut self, path: &[ast::Ident]) -> SqlResult<Typed> {
        let (name, qualifier) = path.split_last().expect("a name has a part");
        let qualifier = (!qualifier.is_empty()).then(|| Reference::of_path(qualifier)).transpose()?;
        let name = identifier(name);
        for (depth, level) in self.levels.iter().enumerate().rev() {
            let visible = level.tables.iter().enumerate().skip(level.hidden_tables);
            let tables: Vec<_> =
                visible.filter(|(_, joined)| qualifier.as_ref().is_none_or(|it| is_named(joined, it))).collect();
            let mut found = tables.iter().filter_map(|(index, it)| Some((*index, it.table.column_index(&name)?)));
            match (found.next(), found.next()) {
                (Some(_), Some(_)) => return Err(ambiguous_column(&name)),
                (Some((table, column)), None) => return self.use_column(depth, table, column),
                _ if qualifier.is_some() && !tables.is_empty() => break,
                // On the source the name means that column, and no outer query's.
                _ if tables.iter().any(|(_, it)| it.table.has_excluded(&name)) => break,
                _ => {}
            }
        }
        Err(SqlError::unsupported(format_args!("the name {name} here")))
    }

    /// What `*`, or `table.*`, stands for.
    pub(super) fn star(&mut self, qualifier: Option<&Reference<'_>>) -> SqlResult<Vec<Item>> {
        let (depth, mut items) = (self.levels.len() - 1, Vec::new());
        for index in 0..self.level().tables.len() {
            let joined = &self.level().tables[index];
            if qualifier.is_none_or(|qualifier| is_named(joined, qualifier)) {
                for (column, definition) in joined.table.clone().columns.iter().enumerate() {
                    items.push(Item { name: definition.name.clone(), value: self.use_column(depth, index, column)? });
                }
            }
        }
        refuse(&[(items.is_empty(), "this star here")]).map(|()| items)
    }

    /// Every use of a column passes through here, so that its grant is checked.
    fn use_column(&mut self, depth: usize, table: usize, column: usize) -> SqlResult<Typed> {
        let joined = &self.levels[depth].tables[table];
        let (slot, column) = (joined.slots.start + column, &joined.table.columns[column]);
        check_replicated(column)?;
        let collation = if is_collatable(column.ty) { Derivation::of_column(column) } else { Derivation::Default };
        let value = Typed { collation, declared: column.declared, ..Typed::new(Expr::Column(slot), column.ty) };
        self.slots[slot] = Slot::Column { is_used: true };
        self.levels[depth + 1..].iter_mut().for_each(|level| level.outer_slots.push(slot));
        Ok(value)
    }
}

fn is_named(joined: &Joined, qualifier: &Reference<'_>) -> bool {
    match &joined.alias {
        Some(alias) => qualifier.qualifies(None, alias),
        None => {
            let name = joined.table.names();
            qualifier.qualifies(Some(&name.schema), &name.table)
        }
    }
}
